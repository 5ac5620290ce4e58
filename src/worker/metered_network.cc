#include "worker/metered_network.h"

#include <algorithm>
#include <utility>

namespace dsgd {
namespace {

bool IsMetered(Channel channel) {
  return channel == Channel::kIngest || channel == Channel::kTraining ||
         channel == Channel::kRepair;
}

}  // namespace

void MeteredNetwork::Link::AdvanceTo(TimePoint now) {
  if (!undelivered_counts.empty()) busy_time += now - updated_at;
  updated_at = now;
}

void MeteredNetwork::Send(const Address& peer, Channel channel, Packet packet,
                          std::function<void()> on_delivered) {
  if (!IsMetered(channel) || peer == GetLocalAddress()) {
    return network_.Send(peer, channel, std::move(packet), std::move(on_delivered));
  }
  Link& link = links_[peer];
  link.AdvanceTo(clock_.GetTime());
  ++link.undelivered_counts[channel];
  AdvanceBusyTime();
  ++undelivered_count_;
  uint64_t byte_count = packet.header.size();
  for (const Buffer& attachment : packet.attachments) byte_count += attachment.size();
  link.sent_bytes += byte_count;
  network_.Send(
      peer, channel, std::move(packet),
      scope_.Bind([this, &link, channel, byte_count, on_delivered = std::move(on_delivered)] {
        ConfirmPacket(link, channel, byte_count);
        if (on_delivered) on_delivered();
      }));
}

void MeteredNetwork::ConfirmPacket(Link& link, Channel channel, uint64_t byte_count) {
  link.AdvanceTo(clock_.GetTime());
  if (--link.undelivered_counts.at(channel) == 0) link.undelivered_counts.erase(channel);
  AdvanceBusyTime();
  --undelivered_count_;
  delivered_bytes_ += byte_count;
  if (busy_time_ > Duration::zero()) {
    peak_rate_ =
        std::max(peak_rate_, static_cast<double>(delivered_bytes_) / ToSeconds(busy_time_));
  }
}

void MeteredNetwork::AdvanceBusyTime() {
  const TimePoint now = clock_.GetTime();
  if (undelivered_count_ > 0) busy_time_ += now - updated_at_;
  updated_at_ = now;
}

void MeteredNetwork::ResetRate() {
  updated_at_ = clock_.GetTime();
  delivered_bytes_ = 0;
  busy_time_ = {};
  peak_rate_ = 0;
}

void MeteredNetwork::Disconnect(const Address& peer, Channel channel) {
  network_.Disconnect(peer, channel);
  const auto entry = links_.find(peer);
  if (entry == links_.end()) return;
  // The unreported usage belongs to an attempt or a placement that has ended.
  Link& link = entry->second;
  link.AdvanceTo(clock_.GetTime());
  AdvanceBusyTime();
  if (const auto counts = link.undelivered_counts.extract(channel))
    undelivered_count_ -= counts.mapped();
  link.sent_bytes = 0;
  link.busy_time = {};
}

std::vector<MeteredNetwork::LinkUsage> MeteredNetwork::TakeBusiestLinks(size_t max_count) {
  std::vector<LinkUsage> usages;
  const TimePoint now = clock_.GetTime();
  for (auto& [peer, link] : links_) {
    link.AdvanceTo(now);
    if (link.busy_time > Duration::zero()) {
      usages.push_back({peer, link.sent_bytes, link.busy_time});
    }
  }
  std::ranges::stable_sort(usages, std::greater(), &LinkUsage::busy_time);
  usages.resize(std::min(usages.size(), max_count));
  for (const LinkUsage& usage : usages) {
    Link& link = links_.at(usage.peer);
    link.sent_bytes = 0;
    link.busy_time = {};
  }
  return usages;
}

}  // namespace dsgd
