#include "ingest/shuffle/collective.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <utility>

#include "base/proto.h"
#include "base/reduction_tree.h"
#include "ingest/shuffle/byte_stream.h"
#include "ingest/shuffle/shuffle.pb.h"

namespace dsgd::shuffle {
namespace {

using proto::ingest::PacketHeader;

// Messages for a peer with this much in flight wait, and are combined into packets of this size.
constexpr uint64_t kPeerWindowBytes = uint64_t{8} << 20;

// A relay would otherwise forward each packet as one small packet per group member. The bundles
// that wait for this size count as undelivered, so their sum stays well below the amount that stops
// readers.
constexpr uint64_t kMinPacketBytes = 192 << 10;
constexpr uint64_t kMaxWaitingBytes = 12 << 20;

}  // namespace

Collective::Collective(uint32_t worker_count, uint32_t worker_index, uint32_t round_count,
                       uint32_t max_direct_count, std::span<const uint32_t> replacements)
    : worker_count_(worker_count),
      worker_index_(worker_index),
      group_count_(
          worker_count <= max_direct_count ? 1 : static_cast<uint32_t>(std::sqrt(worker_count))),
      group_(GetGroup(worker_index)),
      replaced_in_(worker_count),
      source_replaced_in_(worker_count),
      rounds_(round_count) {
  for (uint32_t source = 0; source < worker_count; ++source) {
    source_count_ += GetRelay(source, group_) == worker_index ? 1 : 0;
  }
  RecordReplacements(replacements);
  ConnectToPeers();
}

// All handshakes then overlap with the listing, instead of delaying each hop of each first message.
void Collective::ConnectToPeers() {
  for (uint32_t peer = 0; peer < worker_count_; ++peer) {
    if (GetGroup(peer) == group_ || GetRelay(worker_index_, GetGroup(peer)) == peer ||
        IsTreeParent(worker_index_, peer) || IsTreeParent(peer, worker_index_)) {
      SendMessage(peer, {.kind = PacketHeader::CONNECT});
    }
  }
}

uint32_t Collective::GetGroup(uint32_t worker) const {
  return static_cast<uint32_t>(((uint64_t{worker} + 1) * group_count_ - 1) / worker_count_);
}

uint32_t Collective::GetFirstMember(uint32_t group) const {
  return static_cast<uint32_t>(uint64_t{group} * worker_count_ / group_count_);
}

uint32_t Collective::GetRelay(uint32_t source, uint32_t group) const {
  if (GetGroup(source) == group) return source;
  return GetFirstMember(group) + source % (GetFirstMember(group + 1) - GetFirstMember(group));
}

uint32_t Collective::GetStreamStart(uint32_t round, uint32_t relay, uint32_t destination) const {
  const uint32_t start = std::max(source_replaced_in_[relay], replaced_in_[destination]);
  return round == kReadRound && generation_ > 0 ? std::max(start, 1U) : start;
}

void Collective::RecordReplacements(std::span<const uint32_t> replacements) {
  for (const uint32_t worker : replacements.subspan(generation_)) {
    RequireValid(worker < worker_count_, kIngestSubject, "replaced worker");
    replaced_in_[worker] = ++generation_;
    for (uint32_t group = 0; group < group_count_; ++group) {
      source_replaced_in_[GetRelay(worker, group)] = generation_;
    }
  }
}

void Collective::SetReplacements(std::span<const uint32_t> replacements) {
  const uint32_t previous_generation = generation_;
  RecordReplacements(replacements);
  if (generation_ == previous_generation) return;
  for (auto& [index, peer] : peers_) {
    if (replaced_in_[index] <= previous_generation) continue;
    for (const Message& message : peer.queue) undelivered_bytes_ -= message.bytes.size();
    undelivered_bytes_ -= std::exchange(peer, {}).in_flight_bytes;
    queued_peers_.erase(index);
  }
  assignments_.clear();
  split_requests_.clear();
  rounds_[kReadRound].is_sent = false;
  for (uint32_t round = 0; round < rounds_.size(); ++round) {
    DiscardRestartedStreams(round, previous_generation);
    ResendRound(round, previous_generation);
  }
}

void Collective::DiscardRestartedStreams(uint32_t round, uint32_t previous_generation) {
  Round& state = rounds_[round];
  state.ended_sources.clear();
  if (state.is_complete) return;
  if (round == kReadRound) {
    state.ended_relays.clear();
    read_totals_.clear();
  }
  std::erase_if(state.streams, [&](const auto& entry) {
    return !state.ended_relays.contains(entry.first) &&
           GetStreamStart(round, entry.first, worker_index_) > previous_generation;
  });
}

void Collective::ResendRound(uint32_t round, uint32_t previous_generation) {
  Round& state = rounds_[round];
  const auto is_new = [&](uint32_t worker) { return replaced_in_[worker] > previous_generation; };
  // The totals of a later round prove that every worker of generation 0 had completed this one.
  const bool is_known_complete =
      std::ranges::any_of(std::span(rounds_).subspan(round + 1),
                          [](const Round& later) { return later.global_totals.has_value(); });
  for (const auto& [destination, bytes] : state.sent_bundles) {
    if (is_known_complete && replaced_in_[destination] == 0) continue;
    const uint32_t relay = GetRelay(worker_index_, GetGroup(destination));
    if (GetStreamStart(round, relay, destination) > previous_generation) {
      SendThroughRelay(PacketHeader::BUNDLE, round, destination, bytes);
    }
  }
  if (state.is_sent) EndBundles(round);
  if (state.subtree_totals && worker_index_ > 0 && is_new(GetTreeParent(worker_index_))) {
    SendSubtreeTotals(round, *state.subtree_totals);
  }
  if (!state.global_totals) return;
  for (const uint32_t child : ListTreeChildren(worker_index_, worker_count_)) {
    if (!is_new(child)) continue;
    SendMessage(
        child,
        {.kind = PacketHeader::GLOBAL_TOTALS, .round = round, .bytes = *state.global_totals});
  }
}

std::vector<Bundle> Collective::StopRetaining() {
  retains_bundles_ = false;
  retained_bytes_ = 0;
  std::vector<Bundle> bundles;
  for (Round& round : rounds_)
    std::ranges::move(std::exchange(round.sent_bundles, {}), std::back_inserter(bundles));
  return bundles;
}

bool Collective::IsExpected(uint32_t sender, const Message& message) const {
  if (sender >= worker_count_ || sender == worker_index_ || message.round >= rounds_.size() ||
      message.generation > generation_) {
    return false;
  }
  const bool is_source = GetRelay(sender, group_) == worker_index_;
  const bool is_relay = GetGroup(sender) == group_;
  const bool is_routed = is_relay ? message.destination == worker_index_
                                  : is_source && message.destination < worker_count_ &&
                                        GetGroup(message.destination) == group_;
  switch (message.kind) {
    case PacketHeader::BUNDLE:
      return is_routed && message.bytes.size() >= kPaddingBytes;
    case PacketHeader::ASSIGNMENT:
    case PacketHeader::SPLIT_REQUEST:
    case PacketHeader::READ_TOTALS:
      return is_routed && message.round == kReadRound;
    case PacketHeader::CONNECT:
      return true;
    case PacketHeader::SOURCE_END:
      return is_source;
    case PacketHeader::RELAY_END:
      return is_relay;
    case PacketHeader::SUBTREE_TOTALS:
      return IsTreeParent(worker_index_, sender);
    case PacketHeader::GLOBAL_TOTALS:
      return IsTreeParent(sender, worker_index_);
    default:
      return false;
  }
}

void Collective::Receive(uint32_t sender, Packet packet) {
  const auto header = ParseProto<PacketHeader>(packet.header);
  RequireValid(!packet.attachments.empty() &&
                   std::cmp_equal(header.entries_size(), packet.attachments.size()),
               kIngestSubject, "attachment count");
  std::vector<Message> messages;
  for (const PacketHeader::Entry& entry : header.entries()) {
    messages.push_back({entry.kind(), entry.round(), entry.destination(), entry.generation(),
                        std::move(packet.attachments[messages.size()])});
    RequireValid(IsExpected(sender, messages.back()), kIngestSubject,
                 "sender, round, kind or destination");
  }
  for (Message& message : messages) HandleMessage(sender, std::move(message));
}

void Collective::HandleMessage(uint32_t sender, Message message) {
  Round& round = rounds_[message.round];
  switch (message.kind) {
    case PacketHeader::CONNECT:
      break;
    case PacketHeader::SOURCE_END:
      if (message.generation == generation_ && round.ended_sources.insert(sender).second &&
          round.ended_sources.size() == source_count_) {
        for (uint32_t peer = GetFirstMember(group_); peer < GetFirstMember(group_ + 1); ++peer) {
          SendMessage(peer, {PacketHeader::RELAY_END, message.round, peer, generation_});
        }
      }
      break;
    case PacketHeader::RELAY_END:
      HandleRelayEnd(sender, message);
      break;
    case PacketHeader::SUBTREE_TOTALS:
      if (!round.subtree_totals) round.child_totals.try_emplace(sender, std::move(message.bytes));
      break;
    case PacketHeader::GLOBAL_TOTALS:
      if (round.global_totals) break;
      for (const uint32_t child : ListTreeChildren(worker_index_, worker_count_)) {
        SendMessage(child, message);
      }
      round.global_totals = std::move(message.bytes);
      break;
    default:
      HandleData(GetGroup(sender) == group_ ? sender : worker_index_, std::move(message));
  }
}

void Collective::HandleData(uint32_t relay, Message message) {
  const uint32_t destination = message.destination;
  const bool is_bundle = message.kind == PacketHeader::BUNDLE;
  if (message.generation <
      (is_bundle ? GetStreamStart(message.round, relay, destination) : generation_))
    return;
  if (destination != worker_index_) return SendMessage(destination, std::move(message));
  Round& round = rounds_[message.round];
  if (message.kind == PacketHeader::ASSIGNMENT) {
    assignments_.push_back(std::move(message.bytes));
  } else if (message.kind == PacketHeader::SPLIT_REQUEST) {
    split_requests_.push_back(std::move(message.bytes));
  } else if (round.is_complete || round.ended_relays.contains(relay)) {
    return;
  } else if (is_bundle) {
    Stream& stream = round.streams[relay];
    stream.byte_count += message.bytes.size();
    stream.bundles.push_back(std::move(message.bytes));
  } else {
    read_totals_.push_back(std::move(message.bytes));
  }
}

void Collective::HandleRelayEnd(uint32_t relay, const Message& message) {
  // The streams of kReadRound hold each split once only if all of them ended in one generation.
  const uint32_t min_generation = message.round == kReadRound
                                      ? generation_
                                      : GetStreamStart(message.round, relay, worker_index_);
  Round& round = rounds_[message.round];
  if (round.is_complete || message.generation < min_generation) return;
  round.ended_relays.insert(relay);
  round.is_complete =
      round.ended_relays.size() == GetFirstMember(group_ + 1) - GetFirstMember(group_);
}

void Collective::SendThroughRelay(int kind, uint32_t round, uint32_t destination, Buffer bytes) {
  SendMessage(GetRelay(worker_index_, GetGroup(destination)),
              {kind, round, destination, generation_, std::move(bytes)});
}

void Collective::SendMessage(uint32_t peer, Message message) {
  if (peer == worker_index_) return HandleMessage(peer, std::move(message));
  undelivered_bytes_ += message.bytes.size();
  Peer& state = peers_[peer];
  state.queued_bytes += message.bytes.size();
  if (message.kind != PacketHeader::BUNDLE ||
      state.queued_bytes >= std::min(kMinPacketBytes, kMaxWaitingBytes / peers_.size())) {
    queued_peers_.insert(peer);
  }
  state.queue.push_back(std::move(message));
}

std::vector<Collective::Transmission> Collective::TakeTransmissions() {
  std::vector<Transmission> transmissions;
  for (const uint32_t index : std::exchange(queued_peers_, {})) {
    Peer& peer = peers_[index];
    if (peer.in_flight_bytes >= kPeerWindowBytes) {
      queued_peers_.insert(index);
      continue;
    }
    Transmission& transmission =
        transmissions.emplace_back(Transmission{.peer = index, .generation = generation_});
    PacketHeader header;
    size_t sent_count = 0;
    while (sent_count < peer.queue.size() && transmission.byte_count < kPeerWindowBytes) {
      Message& message = peer.queue[sent_count++];
      PacketHeader::Entry& entry = *header.add_entries();
      entry.set_kind(static_cast<PacketHeader::Kind>(message.kind));
      entry.set_round(message.round);
      entry.set_destination(message.destination);
      entry.set_generation(message.generation);
      transmission.byte_count += message.bytes.size();
      transmission.packet.attachments.push_back(std::move(message.bytes));
    }
    transmission.packet.header = header.SerializeAsString();
    peer.queue.erase(peer.queue.begin(), peer.queue.begin() + static_cast<ptrdiff_t>(sent_count));
    if (!peer.queue.empty()) queued_peers_.insert(index);
    peer.queued_bytes -= transmission.byte_count;
    peer.in_flight_bytes += transmission.byte_count;
  }
  return transmissions;
}

void Collective::MarkDelivered(uint32_t peer, uint64_t byte_count, uint32_t generation) {
  if (generation < replaced_in_[peer]) return;
  peers_[peer].in_flight_bytes -= byte_count;
  undelivered_bytes_ -= byte_count;
}

void Collective::SendAssignment(uint32_t destination, Buffer assignment) {
  SendThroughRelay(PacketHeader::ASSIGNMENT, kReadRound, destination, std::move(assignment));
}

std::vector<Buffer> Collective::TakeAssignments() { return std::exchange(assignments_, {}); }

void Collective::SendSplitRequest(Buffer request) {
  SendThroughRelay(PacketHeader::SPLIT_REQUEST, kReadRound, 0, std::move(request));
}

std::vector<Buffer> Collective::TakeSplitRequests() { return std::exchange(split_requests_, {}); }

void Collective::EndReading(const Buffer& totals) {
  for (uint32_t worker = 0; worker < worker_count_; ++worker) {
    if (worker == 0 || replaced_in_[worker] > 0) {
      SendThroughRelay(PacketHeader::READ_TOTALS, kReadRound, worker, totals);
    }
  }
  EndBundles(kReadRound);
}

std::vector<Buffer> Collective::TakeReadTotals() { return std::exchange(read_totals_, {}); }

void Collective::SendBundle(uint32_t round, Bundle bundle) {
  if (retains_bundles_) {
    retained_bytes_ += bundle.bytes.size();
    rounds_[round].sent_bundles.push_back(bundle);
  }
  SendThroughRelay(PacketHeader::BUNDLE, round, bundle.destination, std::move(bundle.bytes));
}

void Collective::EndBundles(uint32_t round) {
  rounds_[round].is_sent = true;
  for (uint32_t group = 0; group < group_count_; ++group) {
    SendMessage(GetRelay(worker_index_, group),
                {.kind = PacketHeader::SOURCE_END, .round = round, .generation = generation_});
  }
}

uint64_t Collective::CountReceivedBytes(uint32_t round) const {
  uint64_t byte_count = 0;
  for (const auto& [relay, stream] : rounds_[round].streams) byte_count += stream.byte_count;
  return byte_count;
}

std::vector<Buffer> Collective::TakeBundles(uint32_t round) {
  std::vector<Buffer> all;
  for (auto& [relay, stream] : std::exchange(rounds_[round].streams, {})) {
    std::ranges::move(stream.bundles, std::back_inserter(all));
  }
  return all;
}

bool Collective::HasChildTotals(uint32_t round) const {
  return rounds_[round].child_totals.size() ==
         ListTreeChildren(worker_index_, worker_count_).size();
}

std::vector<Buffer> Collective::TakeChildTotals(uint32_t round) {
  std::vector<Buffer> totals;
  for (auto& [child, bytes] : rounds_[round].child_totals) totals.push_back(std::move(bytes));
  return totals;
}

void Collective::SendSubtreeTotals(uint32_t round, Buffer totals) {
  rounds_[round].subtree_totals = totals;
  const bool is_root = worker_index_ == 0;
  SendMessage(is_root ? 0 : GetTreeParent(worker_index_),
              {.kind = is_root ? PacketHeader::GLOBAL_TOTALS : PacketHeader::SUBTREE_TOTALS,
               .round = round,
               .bytes = std::move(totals)});
}

}  // namespace dsgd::shuffle
