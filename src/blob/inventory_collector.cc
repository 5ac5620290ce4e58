#include "blob/inventory_collector.h"

#include <algorithm>
#include <utility>

namespace dsgd {
namespace {

// These bound the work that any other message can have ahead of it on the leader.
constexpr uint64_t kMaxCopiesPerPage = 2048;
constexpr uint64_t kMaxRequestedCopies = 4 * kMaxCopiesPerPage;

}  // namespace

ReleaseHandle InventoryCollector::AddQuery(const std::vector<Digest>& digests) {
  std::erase_if(queries_, [](const auto& query) { return query.second.expired(); });
  auto content = std::make_shared<Buffer>(Buffer::FromVector(std::vector(digests)));
  const auto [query, is_new] = queries_.try_emplace(Digest::Compute(content->AsText()), content);
  if (!is_new) return query->second.lock();
  for (const auto& [name, inventory] : partial_inventories_) SendQuery(name, *content);
  return content;
}

void InventoryCollector::HandleReport(const std::string& node_name,
                                      const proto::blob::Report& report) {
  if (report.answers_query() && !IsComplete(node_name)) {
    --partial_inventories_.at(node_name).pending_query_count;
  }
  if (!report.has_remaining_copy_count()) return;
  if (report.remaining_copy_count() == 0) return RemoveNode(node_name);
  const auto [entry, is_new] = partial_inventories_.try_emplace(node_name);
  entry->second.remaining_copy_count = report.remaining_copy_count();
  requested_copy_count_ -= std::exchange(entry->second.requested_copy_count, 0);
  for (const auto& [digest, query] : queries_) {
    if (is_new && !query.expired()) SendQuery(node_name, *query.lock());
  }
  RequestPages();
}

void InventoryCollector::RemoveNode(const std::string& node_name) {
  const auto entry = partial_inventories_.extract(node_name);
  if (!entry) return;
  requested_copy_count_ -= entry.mapped().requested_copy_count;
  RequestPages();
}

bool InventoryCollector::AreQueriesAnswered() const {
  return std::ranges::all_of(partial_inventories_, [](const auto& entry) {
    return entry.second.pending_query_count == 0;
  });
}

void InventoryCollector::SendQuery(const std::string& node_name, const Buffer& digests) {
  ++partial_inventories_.at(node_name).pending_query_count;
  membership_.Send(node_name, Topic::kBlobs, {.attachments = {digests}});
}

void InventoryCollector::RequestPages() {
  for (auto& [name, inventory] : partial_inventories_) {
    if (requested_copy_count_ >= kMaxRequestedCopies) return;
    if (inventory.requested_copy_count > 0) continue;
    inventory.requested_copy_count = std::min(inventory.remaining_copy_count, kMaxCopiesPerPage);
    requested_copy_count_ += inventory.requested_copy_count;
    proto::blob::Orders orders;
    orders.set_inventory_page_size(inventory.requested_copy_count);
    membership_.Send(name, Topic::kBlobs, {orders.SerializeAsString()});
  }
}

}  // namespace dsgd
