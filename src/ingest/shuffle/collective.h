// All-to-all exchanges and tree reductions with bounded fan-out.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "ingest/shuffle/bundle.h"
#include "net/network.h"

namespace dsgd::shuffle {

// The communication of one worker, in numbered rounds that may overlap. Not thread-safe.
//
// Up to kMaxDirectWorkerCount workers exchange bundles directly. More are divided into about
// sqrt(worker_count) groups, and a bundle goes through a relay in the group of its destination.
class Collective {
 public:
  static constexpr uint32_t kMaxDirectWorkerCount = 80;

  struct Transmission {
    uint32_t peer = 0;
    Packet packet;
    uint64_t byte_count = 0;
  };

  Collective(uint32_t worker_count, uint32_t worker_index, uint32_t round_count);

  // Throws kCorruption, and changes nothing, if `packet` is malformed.
  void Receive(uint32_t sender, Packet packet);

  // Combines what is queued into one packet for each peer that has little in flight.
  std::vector<Transmission> TakeTransmissions();
  void MarkDelivered(uint32_t peer, uint64_t byte_count);
  uint64_t GetUndeliveredByteCount() const { return undelivered_bytes_; }

  void SendBundle(uint32_t round, Bundle bundle);
  // Declares that this worker has sent all its bundles of `round`.
  void EndBundles(uint32_t round);
  bool HasAllBundles(uint32_t round) const;
  uint64_t GetReceivedByteCount(uint32_t round) const { return rounds_[round].received_bytes; }
  std::vector<Buffer> TakeBundles(uint32_t round);

  bool HasChildTotals(uint32_t round) const;
  std::vector<Buffer> TakeChildTotals(uint32_t round);
  // `totals` covers this worker and its children.
  void SendSubtreeTotals(uint32_t round, Buffer totals);
  // Returns the root's totals once they have arrived.
  const std::optional<Buffer>& GetGlobalTotals(uint32_t round) const {
    return rounds_[round].global_totals;
  }

 private:
  struct Message {
    int kind = 0;  // A PacketHeader::Kind.
    uint32_t round = 0;
    uint32_t destination = 0;
    Buffer bytes;
  };
  struct Peer {
    std::vector<Message> queue;
    uint64_t in_flight_bytes = 0;
  };
  struct Round {
    std::vector<Buffer> bundles;
    uint64_t received_bytes = 0;
    std::set<uint32_t> ended_sources;
    std::set<uint32_t> ended_relays;
    std::map<uint32_t, Buffer> child_totals;
    std::optional<Buffer> global_totals;
  };

  uint32_t GetGroup(uint32_t worker) const;
  uint32_t GetFirstMember(uint32_t group) const;
  uint32_t GetRelay(uint32_t source, uint32_t group) const;
  uint32_t GetChildCount() const;
  bool IsExpected(uint32_t sender, const Message& message) const;
  void SendMessage(uint32_t peer, Message message);
  void HandleMessage(uint32_t sender, Message message);

  const uint32_t worker_count_;
  const uint32_t worker_index_;
  const uint32_t group_count_;
  const uint32_t group_;
  uint32_t source_count_ = 0;  // The workers for which this one is a relay, itself included.
  std::vector<Round> rounds_;
  std::map<uint32_t, Peer> peers_;
  std::set<uint32_t> queued_peers_;
  uint64_t undelivered_bytes_ = 0;
};

}  // namespace dsgd::shuffle
