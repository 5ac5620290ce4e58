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
  for (const auto& copy : report.unusable()) {
    BlobEntry* blob = copy.is_failed_write() ? index_.FindBlob(DecodeBlobKey(copy.key())) : nullptr;
    if (blob != nullptr && blob->copies.empty()) blob->size = copy.size();
  }
  deletion_.RemoveUnneededCopies(node, {report.unusable().begin(), report.unusable().end()},
                                 references_.IsSettled(), /*are_pending=*/false);
  RecordPendingWrites(node, report);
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

void BlobLocations::RecordPendingWrites(const NodeRecord& node, const proto::blob::Report& report) {
  if (report.is_writing() && report.pending().empty()) return;
  DigestSet digests;
  for (const auto& write : report.pending()) digests.insert(DecodeBlobKey(write.key()));
  index_.SetPendingWrites(node, std::move(digests));
  for (const auto& write : report.pending()) {
    const Digest digest = DecodeBlobKey(write.key());
    BlobEntry* blob = node.fault.empty() ? nullptr : index_.FindBlob(digest);
    if (blob == nullptr || !blob->copies.empty()) continue;
    blob->size = write.size();
    references_.Review(digest, *blob);
  }
  deletion_.RemoveUnneededCopies(node, {report.pending().begin(), report.pending().end()},
                                 references_.IsSettled(), /*are_pending=*/true);
}

void BlobLocations::SendLocation(const NodeRecord& node, const Digest& digest) {
  proto::blob::Location* location = orders_.GetPendingOrders(node.identity.name).add_locations();
  EncodeBlobKey(digest, location->mutable_key());
  NodeList holders = ListHolders(digest);
  repair_.ExcludeFirstCopySenders(holders);
  NodeList idle_sources = holders;  // They need not read behind their own writes.
  std::erase_if(idle_sources, [this](const NodeRecord* holder) {
    return !holder->fault.empty() || index_.GetInventory(holder->identity.name).is_writing;
  });
  for (const NodeRecord* writer : index_.ListWriters(digest)) {
    if (writer == &node || std::ranges::count(holders, writer) > 0) continue;
    holders.push_back(writer);
    idle_sources.push_back(writer);
  }
  const NodeRecord* assigned = orders_.AssignSource(node.identity.name, digest, idle_sources);
  for (const NodeRecord* holder : holders) {
    proto::blob::Source* source = location->add_sources();
    source->set_address(holder->identity.address);
    source->set_incarnation(holder->identity.incarnation);
    source->set_is_writing(index_.GetInventory(holder->identity.name).is_writing &&
                           std::ranges::count(idle_sources, holder) == 0);
    source->set_is_assigned(holder == assigned);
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
