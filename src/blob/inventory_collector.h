// Requests the nodes' inventories a few pages at a time, since all of them together can take the
// leader a minute. Meanwhile it queries the nodes for the blobs that are needed at once.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/release_handle.h"
#include "protocol/blob.pb.h"
#include "protocol/membership_view.h"

namespace dsgd {

// It only sends requests. The replies are ordinary reports, which the caller applies.
class InventoryCollector {
 public:
  explicit InventoryCollector(MembershipView& membership) : membership_(membership) {}

  // Until the handle is released, every node reports these blobs ahead of its other ones.
  [[nodiscard]] ReleaseHandle AddQuery(const std::vector<Digest>& digests);

  void HandleReport(const std::string& node_name, const proto::blob::Report& report);
  // The node's session has ended.
  void RemoveNode(const std::string& node_name);

  bool IsComplete() const { return partial_inventories_.empty(); }
  bool IsComplete(const std::string& node_name) const {
    return !partial_inventories_.contains(node_name);
  }
  bool AreQueriesAnswered() const;

 private:
  struct PartialInventory {
    uint64_t remaining_copy_count = 0;
    uint64_t requested_copy_count = 0;
    uint32_t pending_query_count = 0;
  };

  void SendQuery(const std::string& node_name, const Buffer& digests);
  void RequestPages();

  MembershipView& membership_;
  std::map<std::string, PartialInventory> partial_inventories_;  // By node.
  uint64_t requested_copy_count_ = 0;
  std::map<Digest, std::weak_ptr<Buffer>> queries_;  // By the digest of their content.
};

}  // namespace dsgd
