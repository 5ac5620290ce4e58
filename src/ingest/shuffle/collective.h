// All-to-all exchanges and tree reductions with bounded fan-out, which outlast the loss of workers.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "ingest/shuffle/bundle.h"
#include "net/network.h"

namespace dsgd::shuffle {

// The exchange of the input's rows. Any worker can read any split, so a replacement adds to what
// every worker sends in it. In all other rounds a replaced worker sends again what it sent before.
inline constexpr uint32_t kReadRound = 0;

// The communication of one worker, in numbered rounds that may overlap. Not thread-safe.
//
// Up to max_direct_count workers exchange bundles directly, each as its own relay. More are
// divided into about sqrt(worker_count) groups, and a bundle goes through a relay in the group of
// its destination. The bundles of one round, relay and destination are a stream.
//
// Each replacement of a worker starts a generation, and every message has the generation in which
// its source sent it. A replacement at any end of a stream restarts it: the destination discards it
// unless it is complete, and its sources send their retained bundles again.
class Collective {
 public:
  struct Transmission {
    uint32_t peer = 0;
    Packet packet;
    uint64_t byte_count = 0;
    uint32_t generation = 0;
  };

  // `replacements` lists the workers that have been replaced so far, in order.
  Collective(uint32_t worker_count, uint32_t worker_index, uint32_t round_count,
             uint32_t max_direct_count, std::span<const uint32_t> replacements = {});

  uint32_t GetGeneration() const { return generation_; }
  // `replacements` extends the previous list by other workers than this one. Requires CanResend().
  void SetReplacements(std::span<const uint32_t> replacements);

  bool CanResend() const { return retains_bundles_; }
  uint64_t GetRetainedByteCount() const { return retained_bytes_; }
  // Returns the retained bundles, and retains no further ones.
  std::vector<Bundle> StopRetaining();

  // Throws kCorruption, and changes nothing, if `packet` is malformed or from a later generation.
  void Receive(uint32_t sender, Packet packet);

  // Combines what is queued into one packet for each peer that has little in flight. Bundles
  // alone wait until they fill a packet, or for the end marker that follows them.
  std::vector<Transmission> TakeTransmissions();
  void MarkDelivered(uint32_t peer, uint64_t byte_count, uint32_t generation);
  uint64_t GetUndeliveredByteCount() const { return undelivered_bytes_; }

  // Assignments, requests and read totals count only in the generation in which they are sent.
  void SendAssignment(uint32_t destination, Buffer assignment);
  std::vector<Buffer> TakeAssignments();
  void SendSplitRequest(Buffer request);
  std::vector<Buffer> TakeSplitRequests();
  // Sends `totals` to worker 0 and to every replacement, and ends kReadRound for this generation.
  void EndReading(const Buffer& totals);
  // Returns those of every worker, or none, once kReadRound has all bundles.
  std::vector<Buffer> TakeReadTotals();

  void SendBundle(uint32_t round, Bundle bundle);
  // Declares that this worker has sent all its bundles of `round`.
  void EndBundles(uint32_t round);
  bool HasAllBundles(uint32_t round) const { return rounds_[round].is_complete; }
  // Of the bundles that TakeBundles would return.
  uint64_t CountReceivedBytes(uint32_t round) const;
  // Call it once the round has all bundles. Those of kReadRound may also be taken earlier. If that
  // round is incomplete when generation 0 ends, all of them arrive again. Later generations repeat
  // only some, so the round must then be complete before the next one.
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
    uint32_t generation = 0;
    Buffer bytes;
  };
  struct Peer {
    std::vector<Message> queue;
    uint64_t queued_bytes = 0;
    uint64_t in_flight_bytes = 0;
  };
  struct Stream {
    std::vector<Buffer> bundles;
    uint64_t byte_count = 0;
  };
  struct Round {
    // As a source.
    std::vector<Bundle> sent_bundles;
    bool is_sent = false;
    std::optional<Buffer> subtree_totals;
    // As a relay, in this generation.
    std::set<uint32_t> ended_sources;
    // As a destination.
    std::map<uint32_t, Stream> streams;  // By relay.
    std::set<uint32_t> ended_relays;
    bool is_complete = false;
    std::map<uint32_t, Buffer> child_totals;
    std::optional<Buffer> global_totals;
  };

  uint32_t GetGroup(uint32_t worker) const;
  uint32_t GetFirstMember(uint32_t group) const;
  uint32_t GetRelay(uint32_t source, uint32_t group) const;
  void ConnectToPeers();
  // Returns the generation in which the stream was last restarted.
  uint32_t GetStreamStart(uint32_t round, uint32_t relay, uint32_t destination) const;
  bool IsExpected(uint32_t sender, const Message& message) const;

  void RecordReplacements(std::span<const uint32_t> replacements);
  void DiscardRestartedStreams(uint32_t round, uint32_t previous_generation);
  void ResendRound(uint32_t round, uint32_t previous_generation);

  void SendThroughRelay(int kind, uint32_t round, uint32_t destination, Buffer bytes);
  void SendMessage(uint32_t peer, Message message);
  void HandleMessage(uint32_t sender, Message message);
  void HandleData(uint32_t relay, Message message);
  void HandleRelayEnd(uint32_t relay, const Message& message);

  const uint32_t worker_count_;
  const uint32_t worker_index_;
  const uint32_t group_count_;
  const uint32_t group_;
  uint32_t source_count_ = 0;  // The workers for which this one is a relay, itself included.
  uint32_t generation_ = 0;
  // By worker: the generation in which it was last replaced, and the latest such generation among
  // the sources for which it is the relay.
  std::vector<uint32_t> replaced_in_;
  std::vector<uint32_t> source_replaced_in_;
  std::vector<Round> rounds_;
  std::vector<Buffer> assignments_;
  std::vector<Buffer> split_requests_;
  std::vector<Buffer> read_totals_;
  bool retains_bundles_ = true;
  uint64_t retained_bytes_ = 0;
  std::map<uint32_t, Peer> peers_;
  std::set<uint32_t> queued_peers_;
  uint64_t undelivered_bytes_ = 0;
};

}  // namespace dsgd::shuffle
