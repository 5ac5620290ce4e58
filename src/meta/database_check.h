// Verifies the checksum of every chunk in the database of one etcd member, which may be a learner.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/error.h"
#include "meta/etcd_client.h"
#include "meta/key_digest.h"

namespace dsgd {

class DatabaseCheck {
 public:
  // The error is kCorruption for a damaged chunk, and kUnavailable if the member did not answer.
  // The callback may destroy the check.
  using ResultCallback = std::function<void(const std::optional<Error>&)>;

  // Given a new `key_digest`, it also verifies the stored digest of the keys.
  DatabaseCheck(EtcdClient& client, std::string endpoint, ResultCallback on_result,
                std::optional<KeyDigest> key_digest = std::nullopt);

 private:
  void ReadPage(const std::string& first_key);

  EtcdClient& client_;
  const std::string endpoint_;
  const ResultCallback on_result_;
  std::optional<KeyDigest> key_digest_;
  uint64_t revision_ = 0;  // Of all pages, if there is a `key_digest_`. 0 selects the latest.
  RequestHandle request_;
};

}  // namespace dsgd
