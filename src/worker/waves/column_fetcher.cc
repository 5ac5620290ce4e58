#include "worker/waves/column_fetcher.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include "base/hash.h"
#include "base/validation.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

// Of tables. In packed rows they are about 5 and 30 MB: StripedNetwork's window for one peer, and
// what a link of 3 Gbit/s carries in a round trip of 80 ms.
constexpr uint64_t kMaxBytesPerServer = 16 << 20;
constexpr uint64_t kMaxOutstandingBytes = 96 << 20;

constexpr Duration kInitialReplyTime = 1s;
constexpr Duration kMinReplyTimeout = 20ms;
constexpr int kReplyTimeDecayCount = 8;  // Each reply lowers the longest time by this part.
// If more servers are late, the cause is probably this worker's link, which repeats would load.
constexpr size_t kMaxLateServerCount = 2;

}  // namespace

void ColumnFetcher::SetPlacement(const Placement& placement) {
  placement_ = &placement;
  servers_.clear();
  unsent_cancellations_.clear();
  for (PendingFetch& pending : fetches_) pending.nodes.clear();
}

void ColumnFetcher::CancelFetches() {
  fetches_.clear();
  servers_.clear();
}

void ColumnFetcher::AddFetch(ColumnFetch fetch) {
  // A worker's run may be created again within a generation, so the id covers the content too.
  const std::string content = fetch.request.SerializeAsString();
  fetch.request.set_id(HashCounter(HashBytes(content.data(), content.size()), fetch_count_++));
  fetches_.push_back({std::move(fetch)});
}

void ColumnFetcher::ReceiveReply(PeerBatch reply) {
  const uint32_t node = reply.message.sender();
  const uint64_t id = reply.message.column_reply();
  Server& server = servers_[node];
  const auto request = server.requests.extract(id);
  if (!request) return;
  server.table_bytes -= request.mapped().table_bytes;
  const auto pending = std::ranges::find(
      fetches_, id, [](const PendingFetch& entry) { return entry.fetch.request.id(); });
  if (pending == fetches_.end()) return;
  RequireValid(std::cmp_equal(reply.attachments.size(), pending->fetch.request.columns_size()),
               "a column reply", "number of columns");
  const Duration reply_time = context_.loop.GetTime() - request.mapped().sent_at;
  const Duration previous = max_reply_time_.value_or(reply_time);
  max_reply_time_ = std::max(reply_time, previous - previous / kReplyTimeDecayCount);
  for (const uint32_t other : pending->nodes) {
    if (other != node) unsent_cancellations_[other].push_back(id);
  }
  const auto on_received = std::move(pending->fetch.on_received);
  fetches_.erase(pending);
  on_received(std::move(reply.attachments));
}

Duration ColumnFetcher::GetReplyTimeout() const {
  return kMinReplyTimeout + 2 * max_reply_time_.value_or(kInitialReplyTime);
}

// Among nearly equal servers it prefers the previous one, and then the last standby, which also
// has the next two home segments in the order of the waves. So a worker has few peers.
std::optional<uint32_t> ColumnFetcher::ChooseServer(const PendingFetch& pending,
                                                    const PassLag& lag) {
  std::vector<uint32_t> nodes =
      ListFeeders(*placement_, pending.fetch.segment, context_.local_node);
  std::erase_if(nodes, [&](uint32_t node) { return std::ranges::count(pending.nodes, node) > 0; });
  const auto is_late = std::bind_front(IsLateNode, std::cref(lag));
  if (!std::ranges::all_of(nodes, is_late)) std::erase_if(nodes, is_late);
  std::erase_if(nodes,
                [&](uint32_t node) { return servers_[node].table_bytes >= kMaxBytesPerServer; });
  if (nodes.empty()) return std::nullopt;
  const TimePoint overdue_time = context_.loop.GetTime() - GetReplyTimeout();
  return std::ranges::min(nodes | std::views::reverse, {}, [&](uint32_t node) {
    const Server& server = servers_[node];
    const bool is_overdue = std::ranges::any_of(
        server.requests, [&](const auto& entry) { return entry.second.sent_at <= overdue_time; });
    return std::tuple(is_overdue, server.table_bytes / ColumnFetch::kMaxTableBytes,
                      node != last_server_);
  });
}

size_t ColumnFetcher::CountAwaitedServers() const {
  std::set<uint32_t> nodes;
  for (const PendingFetch& pending : fetches_) {
    if (!pending.nodes.empty()) nodes.insert(pending.nodes.front());
    if (nodes.size() > kMaxLateServerCount) break;
  }
  return nodes.size();
}

void ColumnFetcher::Poll(const PassLag& lag) {
  PeerBatches batches;
  const TimePoint now = context_.loop.GetTime();
  std::optional<TimePoint> next_timeout;
  const bool may_repeat = CountAwaitedServers() <= kMaxLateServerCount;
  uint64_t byte_count = 0;
  for (PendingFetch& pending : fetches_) {
    if (byte_count >= kMaxOutstandingBytes) break;
    const ColumnFetch& fetch = pending.fetch;
    const bool is_due =
        pending.nodes.empty() || (may_repeat && now >= pending.requested_at + GetReplyTimeout());
    if (const std::optional<uint32_t> node = is_due ? ChooseServer(pending, lag) : std::nullopt) {
      *batches[*node].message.add_column_requests() = fetch.request;
      Server& server = servers_[last_server_ = *node];
      server.table_bytes += fetch.table_bytes;
      server.requests[fetch.request.id()] = {fetch.table_bytes, now};
      pending.nodes.push_back(*node);
      pending.requested_at = now;
    }
    if (pending.nodes.empty()) continue;
    byte_count += fetch.table_bytes;
    const TimePoint timeout = pending.requested_at + GetReplyTimeout();
    if (timeout > now) next_timeout = std::min(timeout, next_timeout.value_or(timeout));
  }
  if (next_timeout) ScheduleTimeout(*next_timeout);
  for (const auto& [node, ids] : std::exchange(unsent_cancellations_, {})) {
    batches[node].message.mutable_cancelled_column_requests()->Assign(ids.begin(), ids.end());
  }
  for (auto& [node, batch] : batches) context_.send(node, Channel::kProgress, std::move(batch), {});
}

void ColumnFetcher::ScheduleTimeout(TimePoint time) {
  if (scheduled_timeout_ && *scheduled_timeout_ <= time) return;
  scheduled_timeout_ = time;
  scope_.CancelAll();
  context_.loop.PostAfter(time - context_.loop.GetTime(), scope_.Bind([this] {
    scheduled_timeout_.reset();
    context_.request_poll();
  }));
}

}  // namespace dsgd
