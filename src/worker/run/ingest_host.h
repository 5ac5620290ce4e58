// The slots of one attempt's ingest that run on this worker, and their packets. It lives until the
// first pass, since a lost slot needs what the others have sent.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/release_handle.h"
#include "ingest/ingest.h"
#include "protocol/ingest_slots.h"
#include "worker/replica/early_blocks.h"
#include "worker/replica/peer_batch.h"
#include "worker/worker.h"

namespace dsgd {

struct IngestHostContext {
  const WorkerContext& worker;
  Executor& executor;
  Network& network;
  const proto::job::RunId& run;
  const proto::job::RunDefinition& definition;
  const TrainingOptions& options;
  std::function<std::shared_ptr<const InputSource>()> open_input;
  std::function<void()> on_state_changed;  // A slot has finished, or ingest is abandoned.
  std::function<void(const Error&)> on_failed;
  std::function<void()> on_cache_overflow;  // As in IngestCallbacks.
};

class IngestHost {
 public:
  explicit IngestHost(IngestHostContext context) : context_(std::move(context)) {}
  ~IngestHost();

  // Stops the slots that have left `local_node`. If `starts_slots`, it starts those that have come
  // to it since the previous placement. It throws Error if the input cannot be opened.
  void SetPlacement(std::shared_ptr<const Placement> placement, std::optional<uint32_t> local_node,
                    bool starts_slots);
  // The slots' snapshots are stored under this dataset. Call it once segments are placed.
  void SetDatasetId(std::string dataset_id);
  // Throws kCorruption if the message is malformed.
  void Receive(PeerBatch batch);

  // Returns the segments that the slots have built.
  std::vector<std::shared_ptr<SegmentData>> ListSegments() const;
  // As EarlyBlockSender::FindKeys and EarlyBlockReceiver::TakeBuffer.
  std::map<uint32_t, uint64_t> FindEarlyKeys(uint32_t segment,
                                             const std::vector<Buffer>& buffers) const;
  Buffer TakeEarlyBuffer(uint64_t key) { return early_blocks_.TakeBuffer(key); }
  void DescribeState(proto::job::WorkerStatus& status) const;
  bool IsFetching() const;
  bool IsLoadingSnapshot() const;

 private:
  struct Slot {
    uint64_t since_generation = 0;
    std::unique_ptr<Ingest> ingest;
    std::optional<IngestResult> result;
    std::optional<EarlyBlockSender> block_sender;
    CallbackScope scope;
    ReleaseHandle heap_reservation;
    ReleaseHandle page_reservation;
    std::map<uint32_t, ReleaseHandle> shard_fetches;
    std::set<uint32_t> pending_shards;
    bool is_loading_snapshot = false;
  };

  IngestSpec CreateSpec(uint32_t index) const;
  void StartSlot(uint32_t index, const std::vector<uint32_t>& replacements);
  // Call it when a slot lacks memory. Returns false if that slot has the worker to itself.
  bool AbandonSharedSlots();
  void ListSnapshots(uint32_t index,
                     const std::function<void(std::vector<StoredSnapshot>)>& on_listed);
  void LoadSnapshot(uint32_t index, const std::string& name, uint64_t byte_count,
                    const SegmentStore::BufferCallback& on_loaded);
  void StoreSnapshots();
  void DisconnectFormerHosts(uint64_t previous_generation);
  void SendEarlyBlocks(Slot& slot, const Grid& grid, uint32_t stripe, const Buffer& blocks);
  void Send(uint32_t sender, uint32_t receiver, Packet packet, std::function<void()> on_delivered);
  void SendBatch(uint32_t sender, uint32_t receiver, PeerBatch batch,
                 std::function<void()> on_delivered);

  const IngestHostContext context_;
  // The first pass waits for the copies to the standbys, but not for the stored segments.
  const ReleaseHandle write_pause_ = context_.worker.segments.PauseWrites();
  std::shared_ptr<const Placement> placement_;
  std::vector<SlotHost> hosts_;
  std::map<uint32_t, Slot> slots_;
  EarlyBlockReceiver early_blocks_{context_.worker.loop, context_.worker.copy_executor};
  size_t assigned_count_ = 0;    // The slots that the placement gives to this worker.
  uint64_t snapshot_bytes_ = 0;  // These two are as in WorkerStatus.
  std::set<uint32_t> cached_slots_;
  std::set<std::string> unreadable_snapshots_;  // They are not offered again.
  bool is_abandoned_ = false;
  std::set<Address> peers_;
  std::vector<PeerBatch> early_batches_;  // Of later generations.
  std::string dataset_id_;
  ReleaseHandle merge_reservation_;
};

}  // namespace dsgd
