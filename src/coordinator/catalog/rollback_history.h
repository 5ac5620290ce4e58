// The rollback requests whose versions are deleted, so that repeating one changes nothing.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/json.h"
#include "meta/meta_store.h"

namespace dsgd {

inline constexpr size_t kDeletedRollbackCount = 2000;

class RollbackHistory {
 public:
  explicit RollbackHistory(const KeyValueMap& snapshot);

  // Returns the reply to that request, or null.
  Json FindReply(const std::string& model, const std::string& request_id) const;

  // Appends the request's write, and the one that forgets the oldest request, to `writes`.
  void AddRequest(const std::string& model, const std::string& request_id, const Json& reply,
                  std::vector<MetaWrite>& writes);

 private:
  std::map<uint64_t, Json> records_;  // By the order of deletion.
};

}  // namespace dsgd
