#include "blob/blob_locations.h"

#include <algorithm>

#include "protocol/blob_key.h"

namespace dsgd {

void BlobLocations::ApplyReport(const NodeRecord& node, const proto::blob::Report& report) {
  if (report.has_remaining_copy_count())
    index_.GetInventory(node.identity.name).is_complete = report.remaining_copy_count() == 0;
  index_.GetInventory(node.identity.name).is_writing = report.is_writing();
  bool has_stall_ended = false;
  for (const auto& copy : report.added()) {
    const Digest digest = DecodeBlobKey(copy.key());
    BlobEntry& blob = index_.AddCopy(node, copy);
    has_stall_ended |= repair_.RecordCopy(node, digest, blob);
    references_.Review(digest, blob);
  }
  if (report.has_capacity_bytes())
    index_.GetInventory(node.identity.name).capacity_bytes = report.capacity_bytes();
  repair_.GetSpace().UpdateRoom(node);
  if (has_stall_ended) on_stall_ended_();
  deletion_.RemoveUnneededCopies(node, {report.unusable().begin(), report.unusable().end()},
                                 /*are_references_known=*/references_.IsSettled());
  for (const auto& key : report.lost()) {
    index_.RemoveCopy(node, DecodeBlobKey(key));
    index_.Review(DecodeBlobKey(key));
  }
  for (const auto& key : report.verified()) {
    BlobEntry* blob = index_.FindBlob(DecodeBlobKey(key));
    if (blob == nullptr) continue;
    for (ReportedCopy& copy : blob->copies) {
      if (copy.node == &node) copy.verified_at = loop_.GetTime();
    }
  }
  for (const auto& copy : report.partial()) {
    orders_.RecordProgress(node.identity.name, DecodeBlobKey(copy.key()), copy.size());
  }
  for (const auto& key : report.locate()) SendLocation(node, DecodeBlobKey(key));
}

void BlobLocations::SendLocation(const NodeRecord& node, const Digest& digest) {
  proto::blob::Location* location = orders_.GetPendingOrders(node.identity.name).add_locations();
  EncodeBlobKey(digest, location->mutable_key());
  NodeList holders = ListHolders(digest);
  repair_.ExcludeFirstCopySenders(holders);
  for (const NodeRecord* holder : holders) {
    proto::blob::Source* source = location->add_sources();
    source->set_address(holder->identity.address);
    source->set_incarnation(holder->identity.incarnation);
    source->set_is_writing(index_.GetInventory(holder->identity.name).is_writing);
  }
}

NodeList BlobLocations::ListHolders(const Digest& digest) {
  const BlobEntry* blob = index_.FindBlob(digest);
  if (blob == nullptr) return {};
  NodeList holders = blob->ListHolders();
  std::erase_if(holders, [](const auto* node) { return !node->is_live; });
  std::ranges::stable_partition(holders, [](const auto* node) { return node->fault.empty(); });
  return holders;
}

}  // namespace dsgd
