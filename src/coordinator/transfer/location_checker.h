// Asks a worker whether a publication's location would be refused. A meta node cannot tell, since
// it need not have the workers' mounts or credentials.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "coordinator/transfer/transfer_attempt.h"

namespace dsgd {

// Receives the reason for a refusal, if there is one.
using RefusalCallback = std::function<void(const std::optional<Error>&)>;

class LocationChecker {
 public:
  LocationChecker(EventLoop& loop, MembershipView& membership)
      : loop_(loop), membership_(membership) {}

  // Only a worker's definite answer refuses. After an error that a retry might not have, or without
  // a timely answer, the publication itself decides. `on_checked` may run before this call returns.
  // A second worker, if possible of another host, confirms a refusal: the first may lack a mount.
  void CheckLocation(const std::string& location, const TransferModel& model,
                     RefusalCallback on_checked);
  void HandleResult(const proto::transfer::Result& result);

 private:
  struct Check {
    RefusalCallback on_checked;
    std::string second_worker;  // If not empty, it gets `packet` after a refusal.
    Packet packet;
  };

  void FinishCheck(const std::string& check_id, const std::optional<Error>& refusal);

  EventLoop& loop_;
  MembershipView& membership_;
  uint64_t check_count_ = 0;
  std::map<std::string, Check> checks_;  // By check id.
  CallbackScope scope_;
};

}  // namespace dsgd
