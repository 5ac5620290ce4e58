#include "ingest/shuffle/collective.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/proto.h"
#include "ingest/shuffle/byte_stream.h"
#include "ingest/shuffle/shuffle.pb.h"

namespace dsgd::shuffle {
namespace {

using proto::ingest::PacketHeader;

constexpr uint32_t kTreeDegree = 8;
// Messages for a peer with this much in flight wait and are combined.
constexpr uint64_t kPeerWindowBytes = uint64_t{8} << 20;

uint32_t GetParent(uint32_t worker) { return (worker - 1) / kTreeDegree; }

}  // namespace

Collective::Collective(uint32_t worker_count, uint32_t worker_index, uint32_t round_count)
    : worker_count_(worker_count),
      worker_index_(worker_index),
      group_count_(worker_count <= kMaxDirectWorkerCount
                       ? 1
                       : static_cast<uint32_t>(std::sqrt(worker_count))),
      group_(GetGroup(worker_index)),
      rounds_(round_count) {
  for (uint32_t source = 0; source < worker_count; ++source) {
    source_count_ += GetRelay(source, group_) == worker_index;
  }
}

uint32_t Collective::GetGroup(uint32_t worker) const {
  return ((uint64_t{worker} + 1) * group_count_ - 1) / worker_count_;
}

uint32_t Collective::GetFirstMember(uint32_t group) const {
  return uint64_t{group} * worker_count_ / group_count_;
}

uint32_t Collective::GetRelay(uint32_t source, uint32_t group) const {
  if (GetGroup(source) == group) return source;
  return GetFirstMember(group) + source % (GetFirstMember(group + 1) - GetFirstMember(group));
}

uint32_t Collective::GetChildCount() const {
  const uint32_t first_child = worker_index_ * kTreeDegree + 1;
  return first_child < worker_count_ ? std::min(kTreeDegree, worker_count_ - first_child) : 0;
}

bool Collective::IsExpected(uint32_t sender, const Message& message) const {
  if (sender >= worker_count_ || sender == worker_index_ || message.round >= rounds_.size()) {
    return false;
  }
  const bool is_source = GetRelay(sender, group_) == worker_index_;
  const bool is_relay = GetGroup(sender) == group_;
  switch (message.kind) {
    case PacketHeader::BUNDLE:
      return message.bytes.size() >= kPaddingBytes &&
             (is_relay ? message.destination == worker_index_
                       : is_source && message.destination < worker_count_ &&
                             GetGroup(message.destination) == group_);
    case PacketHeader::SOURCE_END:
      return is_source;
    case PacketHeader::RELAY_END:
      return is_relay;
    case PacketHeader::SUBTREE_TOTALS:
      return sender > 0 && GetParent(sender) == worker_index_;
    case PacketHeader::GLOBAL_TOTALS:
      return worker_index_ > 0 && GetParent(worker_index_) == sender;
    default:
      return false;
  }
}

void Collective::Receive(uint32_t sender, Packet packet) {
  const auto header = ParseProto<PacketHeader>(packet.header);
  RequireValid(!packet.attachments.empty() &&
                   std::cmp_equal(header.entries_size(), packet.attachments.size()),
               "attachment count");
  std::vector<Message> messages;
  for (const PacketHeader::Entry& entry : header.entries()) {
    messages.push_back({entry.kind(), entry.round(), entry.destination(),
                        std::move(packet.attachments[messages.size()])});
    RequireValid(IsExpected(sender, messages.back()), "sender, round, kind or destination");
  }
  for (Message& message : messages) HandleMessage(sender, std::move(message));
}

void Collective::HandleMessage(uint32_t sender, Message message) {
  Round& round = rounds_[message.round];
  switch (message.kind) {
    case PacketHeader::BUNDLE:
      if (const uint32_t destination = message.destination; destination != worker_index_) {
        SendMessage(destination, std::move(message));
      } else {
        round.received_bytes += message.bytes.size();
        round.bundles.push_back(std::move(message.bytes));
      }
      break;
    case PacketHeader::SOURCE_END:
      if (round.ended_sources.insert(sender).second &&
          round.ended_sources.size() == source_count_) {
        for (uint32_t peer = GetFirstMember(group_); peer < GetFirstMember(group_ + 1); ++peer) {
          SendMessage(peer, {.kind = PacketHeader::RELAY_END, .round = message.round});
        }
      }
      break;
    case PacketHeader::RELAY_END:
      round.ended_relays.insert(sender);
      break;
    case PacketHeader::SUBTREE_TOTALS:
      round.child_totals[sender] = std::move(message.bytes);
      break;
    default:
      for (uint32_t child = 0; child < GetChildCount(); ++child) {
        SendMessage(worker_index_ * kTreeDegree + 1 + child, message);
      }
      round.global_totals = std::move(message.bytes);
  }
}

void Collective::SendMessage(uint32_t peer, Message message) {
  if (peer == worker_index_) return HandleMessage(peer, std::move(message));
  undelivered_bytes_ += message.bytes.size();
  peers_[peer].queue.push_back(std::move(message));
  queued_peers_.insert(peer);
}

std::vector<Collective::Transmission> Collective::TakeTransmissions() {
  std::vector<Transmission> transmissions;
  for (const uint32_t index : std::exchange(queued_peers_, {})) {
    Peer& peer = peers_[index];
    if (peer.in_flight_bytes >= kPeerWindowBytes) {
      queued_peers_.insert(index);
      continue;
    }
    Transmission& transmission = transmissions.emplace_back(Transmission{.peer = index});
    PacketHeader header;
    for (Message& message : std::exchange(peer.queue, {})) {
      PacketHeader::Entry& entry = *header.add_entries();
      entry.set_kind(static_cast<PacketHeader::Kind>(message.kind));
      entry.set_round(message.round);
      entry.set_destination(message.destination);
      transmission.byte_count += message.bytes.size();
      transmission.packet.attachments.push_back(std::move(message.bytes));
    }
    transmission.packet.header = header.SerializeAsString();
    peer.in_flight_bytes += transmission.byte_count;
  }
  return transmissions;
}

void Collective::MarkDelivered(uint32_t peer, uint64_t byte_count) {
  peers_[peer].in_flight_bytes -= byte_count;
  undelivered_bytes_ -= byte_count;
}

void Collective::SendBundle(uint32_t round, Bundle bundle) {
  SendMessage(GetRelay(worker_index_, GetGroup(bundle.destination)),
              {PacketHeader::BUNDLE, round, bundle.destination, std::move(bundle.bytes)});
}

void Collective::EndBundles(uint32_t round) {
  for (uint32_t group = 0; group < group_count_; ++group) {
    SendMessage(GetRelay(worker_index_, group), {.kind = PacketHeader::SOURCE_END, .round = round});
  }
}

bool Collective::HasAllBundles(uint32_t round) const {
  return rounds_[round].ended_relays.size() == GetFirstMember(group_ + 1) - GetFirstMember(group_);
}

std::vector<Buffer> Collective::TakeBundles(uint32_t round) {
  return std::exchange(rounds_[round].bundles, {});
}

bool Collective::HasChildTotals(uint32_t round) const {
  return rounds_[round].child_totals.size() == GetChildCount();
}

std::vector<Buffer> Collective::TakeChildTotals(uint32_t round) {
  std::vector<Buffer> totals;
  for (auto& [child, bytes] : rounds_[round].child_totals) totals.push_back(std::move(bytes));
  return totals;
}

void Collective::SendSubtreeTotals(uint32_t round, Buffer totals) {
  const bool is_root = worker_index_ == 0;
  SendMessage(is_root ? 0 : GetParent(worker_index_),
              {.kind = is_root ? PacketHeader::GLOBAL_TOTALS : PacketHeader::SUBTREE_TOTALS,
               .round = round,
               .bytes = std::move(totals)});
}

}  // namespace dsgd::shuffle
