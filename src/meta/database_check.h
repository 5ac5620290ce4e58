// Verifies the checksum of every chunk in the database of one etcd member, which may be a learner.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/error.h"
#include "meta/etcd_client.h"

namespace dsgd {

class DatabaseCheck {
 public:
  // The error is kCorruption for a damaged chunk, and kUnavailable if the member did not answer.
  // The callback may destroy the check.
  using ResultCallback = std::function<void(const std::optional<Error>&)>;

  DatabaseCheck(EtcdClient& client, std::string endpoint, ResultCallback on_result);

 private:
  void ReadPage(const std::string& first_key);

  EtcdClient& client_;
  const std::string endpoint_;
  const ResultCallback on_result_;
  RequestHandle request_;
};

}  // namespace dsgd
