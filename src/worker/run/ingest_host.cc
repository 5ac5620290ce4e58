#include "worker/run/ingest_host.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>
#include <utility>

#include "base/json.h"
#include "engine/segment_plan.h"
#include "ingest/cache/snapshot.h"
#include "model/pass.h"
#include "model/schedule/warm_start.h"
#include "worker/run/page_reserve.h"

namespace dsgd {
namespace {

// The bundles that a slot retains for replacements may take this part of the memory limit. They are
// released before the rows of training are allocated (journal/design/recovery.md).
constexpr uint64_t kRetainedMemoryDivisor = 8;
// The same for the snapshot that a slot loads. It is released while the pairs are merged.
constexpr uint64_t kSnapshotMemoryDivisor = 3;

// The keys of the partitions cover the input and its options. This one covers the encoding, and
// what ingest adds to a recorded row: the hash of its user, and whether its pair is held out.
SnapshotLabel CreateSnapshotLabel(const IngestHostContext& context) {
  SnapshotLabel label;
  label.set_key(fmt::format("{} {} {}", shuffle::kSnapshotFormatVersion, context.options.seed,
                            context.options.validation_fraction));
  const auto input = ParseJsonText(context.definition.input_json()).get<InputOptions>();
  label.set_inputs_digest(Digest::Compute(Json(input.inputs).dump()).ToHex());
  label.set_model(context.definition.model());
  return label;
}

// Returns the initial shards, followed by the previous model's unless they are the same, and
// by the alignment shards.
std::vector<std::string> ListFetchedShards(const proto::job::RunDefinition& definition) {
  std::vector shards(definition.initial_shards().begin(), definition.initial_shards().end());
  const auto& previous = definition.previous_shards();
  // The shards of a version that is also the warm start are fetched once.
  if (std::ranges::mismatch(shards, previous).in1 == shards.end()) shards.clear();
  shards.insert(shards.end(), previous.begin(), previous.end());
  shards.insert(shards.end(), definition.alignment_shards().begin(),
                definition.alignment_shards().end());
  return shards;
}

}  // namespace

IngestHost::~IngestHost() {
  slots_.clear();
  for (const Address& peer : peers_) context_.network.Disconnect(peer, Channel::kIngest);
}

void IngestHost::SetPlacement(std::shared_ptr<const Placement> placement,
                              std::optional<uint32_t> local_node, bool starts_slots) {
  const std::optional<uint64_t> previous_generation =
      placement_ ? std::optional(placement_->generation()) : std::nullopt;
  placement_ = std::move(placement);
  hosts_ = ListSlotHosts(*placement_);
  std::erase_if(slots_, [&](const auto& entry) {
    return entry.first >= hosts_.size() ||
           hosts_[entry.first].since_generation != entry.second.since_generation;
  });
  DisconnectFormerHosts(previous_generation.value_or(0));
  std::vector<uint32_t> replacements;
  for (const auto& move : placement_->slot_moves()) replacements.push_back(move.slot());
  for (auto& [index, slot] : slots_) is_abandoned_ |= !slot.ingest->SetReplacements(replacements);
  assigned_count_ = std::ranges::count(hosts_, local_node, &SlotHost::node);
  for (uint32_t index = 0; starts_slots && index < hosts_.size(); ++index) {
    if (hosts_[index].node == local_node && hosts_[index].since_generation > previous_generation) {
      StartSlot(index, replacements);
    }
  }
  for (PeerBatch& batch : std::exchange(early_batches_, {})) Receive(std::move(batch));
}

// Only a slot that has stayed where it was needs the packets that are queued for its address.
void IngestHost::DisconnectFormerHosts(uint64_t previous_generation) {
  std::set<Address> addresses;
  for (const SlotHost& host : hosts_) {
    if (host.since_generation <= previous_generation)
      addresses.insert(GetNode(*placement_, host.node).address());
  }
  std::erase_if(peers_, [&](const Address& peer) {
    if (addresses.contains(peer)) return false;
    context_.network.Disconnect(peer, Channel::kIngest);
    return true;
  });
}

IngestSpec IngestHost::CreateSpec(uint32_t index) const {
  const proto::job::RunDefinition& definition = context_.definition;
  // A slot that joins another one has room for its own segment, in its share of the memory.
  // The slot of a spare builds none.
  const auto building_count =
      std::ranges::count(hosts_ | std::views::take(CountSegmentWorkers(ListSpeeds(*placement_))),
                         hosts_[index].node, &SlotHost::node);
  const uint64_t memory_limit_bytes =
      context_.worker.GetJobMemoryLimit(definition.transfer_bytes()) /
      std::max<size_t>(building_count, 1);
  const auto previous_count = static_cast<uint32_t>(definition.previous_shards_size());
  const auto alignment_count = static_cast<uint32_t>(definition.alignment_shards_size());
  const auto input = ParseJsonText(definition.input_json()).get<InputOptions>();
  return {.options = context_.options,
          .source = context_.open_input(),
          .max_skipped_rows = input.max_skipped_rows,
          .min_item_pairs = input.min_item_pairs,
          .has_literal_ids = input.has_literal_ids,
          .previous_excluded_user_count = definition.previous_excluded_user_count(),
          .worker_count = static_cast<uint32_t>(hosts_.size()),
          .worker_index = index,
          .worker_speeds = ListSpeeds(*placement_),
          .replica_count = definition.replica_count(),
          .replicas_per_worker = assigned_count_ > 1 ? 1 : definition.replicas_per_worker(),
          .memory_limit_bytes = memory_limit_bytes,
          .expected_fingerprint = definition.expected_fingerprint(),
          .earlier_release_listed_after_ms = definition.earlier_release_listed_after_ms(),
          .initial_shard_count = static_cast<uint32_t>(definition.initial_shards_size()),
          .needs_initial_users =
              definition.restore().resumes_checkpoint() || MayContinueTraining(context_.options),
          .previous_shards = {static_cast<uint32_t>(ListFetchedShards(definition).size()) -
                                  alignment_count - previous_count,
                              previous_count, definition.previous_rank()},
          .max_retained_bytes = hosts_.size() > 1 ? memory_limit_bytes / kRetainedMemoryDivisor : 0,
          .keeps_known_items = definition.keeps_known_items(),
          .resumes_checkpoint = definition.restore().resumes_checkpoint(),
          .alignment_shard_count = alignment_count,
          .fetched_versions = {definition.fetched_sent_bytes(), definition.fetched_task_bytes()},
          .cache = CacheSpec{context_.worker.segments.GetLimitBytes(),
                             TimeWindow::FromOptions(input), ParseHalfLife(input),
                             context_.worker.segments.GetRecordingPolicy().DecideToDecline(
                                 definition.job_id(), definition.model(),
                                 definition.reuses_partitions(), context_.worker.loop.GetTime())},
          .keeps_trained_pairs = true};
}

void IngestHost::StartSlot(uint32_t index, const std::vector<uint32_t>& replacements) {
  IngestSpec spec = CreateSpec(index);
  spec.replacements = replacements;
  Slot& slot = slots_[index];
  slot.since_generation = hosts_[index].since_generation;
  IngestCallbacks callbacks;
  callbacks.send = std::bind_front(&IngestHost::Send, this, index);
  callbacks.fetch_initial_shard = [this, &slot, shards = ListFetchedShards(context_.definition)](
                                      uint32_t shard, std::function<void(Buffer)> on_fetched) {
    slot.pending_shards.insert(shard);
    slot.shard_fetches[shard] = context_.worker.blobs.Fetch(
        Digest::ParseHex(shards[shard]),
        [&slot, shard, on_fetched = std::move(on_fetched)](Buffer content) {
          slot.pending_shards.erase(shard);
          on_fetched(std::move(content));
        },
        &context_.executor);
  };
  callbacks.load_snapshots = std::bind_front(&IngestHost::LoadSnapshots, this,
                                             context_.definition.reuses_partitions()
                                                 ? spec.memory_limit_bytes / kSnapshotMemoryDivisor
                                                 : 0);
  // The snapshots of a worker serve only its first slot.
  if (slots_.size() > 1) callbacks.load_snapshots = [](const auto& on_loaded) { on_loaded({}); };
  callbacks.on_recording_failed = [this] {
    context_.worker.segments.GetRecordingPolicy().RecordFailure(context_.definition.job_id());
    context_.on_failed(
        Error(ErrorCode::kConflict,
              "the rows for the cache of partitions do not fit into memory, so ingest "
              "starts again without it"));
  };
  callbacks.on_finished = [this, &slot](IngestResult result) {
    slot.heap_reservation.reset();
    slot.shard_fetches.clear();
    slot.pending_shards.clear();
    merge_reservation_.reset();
    context_.worker.segments.GetRecordingPolicy().RecordSuccess(
        context_.definition.job_id(), context_.definition.model(), context_.worker.loop.GetTime());
    if (result.segment) {
      slot.page_reservation = ReserveReplicaPages(
          *result.segment, GetRowBytes(context_.options), context_.definition.replica_count(),
          context_.worker.link.GetIdentity().memory_limit_bytes, context_.executor);
    }
    slot.result = std::move(result);
    StoreSnapshots();
    context_.on_state_changed();
  };
  callbacks.on_failed = [this, is_shared = assigned_count_ > 1](const Error& error) {
    if (!is_shared || error.GetCode() != ErrorCode::kResourceExhausted)
      return context_.on_failed(error);
    is_abandoned_ = true;
    context_.on_state_changed();
  };
  if (context_.worker.reserve_ingest_heap)
    slot.heap_reservation = context_.worker.reserve_ingest_heap();
  slot.ingest = std::make_unique<Ingest>(std::move(spec), context_.worker.loop, context_.executor,
                                         std::move(callbacks));
}

void IngestHost::LoadSnapshots(uint64_t max_bytes,
                               const SegmentStore::SnapshotCallback& on_loaded) {
  context_.worker.segments.LoadSnapshots(
      CreateSnapshotLabel(context_), max_bytes,
      scope_.Bind([this, on_loaded](std::vector<std::vector<Buffer>> snapshots) {
        snapshot_bytes_ = 0;
        for (const auto& buffers : snapshots) snapshot_bytes_ += shuffle::CountBytes(buffers);
        // Merging needs at least this many further bytes, and reading leaves threads idle.
        merge_reservation_ = ReservePages(
            snapshot_bytes_, context_.worker.link.GetIdentity().memory_limit_bytes / 2,
            (context_.executor.GetThreadCount() + 1) / 2, context_.worker.copy_executor);
        on_loaded(std::move(snapshots));
      }));
}

void IngestHost::SetDatasetId(std::string dataset_id) {
  dataset_id_ = std::move(dataset_id);
  StoreSnapshots();
}

void IngestHost::StoreSnapshots() {
  for (auto& [index, slot] : slots_) {
    if (dataset_id_.empty() || !slot.result || slot.result->snapshot.empty()) continue;
    context_.worker.segments.StoreSnapshot(dataset_id_, index, CreateSnapshotLabel(context_),
                                           std::exchange(slot.result->snapshot, {}));
  }
}

void IngestHost::Send(uint32_t sender, uint32_t receiver, Packet packet,
                      std::function<void()> on_delivered) {
  proto::job::PeerMessage message;
  *message.mutable_run() = context_.run;
  message.set_generation(placement_->generation());
  message.set_sender(sender);
  message.set_ingest_receiver(receiver);
  message.set_ingest_header(std::move(packet.header));
  const Address& peer = *peers_.insert(GetNode(*placement_, hosts_[receiver].node).address()).first;
  context_.network.Send(peer, Channel::kIngest,
                        {message.SerializeAsString(), std::move(packet.attachments)},
                        std::move(on_delivered));
}

void IngestHost::Receive(PeerBatch batch) {
  proto::job::PeerMessage& message = batch.message;
  if (message.generation() > placement_->generation())
    return early_batches_.push_back(std::move(batch));
  const auto slot = slots_.find(message.ingest_receiver());
  if (is_abandoned_ || slot == slots_.end()) return;
  slot->second.ingest->Receive(message.sender(), {std::move(*message.mutable_ingest_header()),
                                                  std::move(batch.attachments)});
}

std::vector<std::shared_ptr<SegmentData>> IngestHost::ListSegments() const {
  std::vector<std::shared_ptr<SegmentData>> segments;
  for (const auto& [index, slot] : slots_) {
    if (slot.result && slot.result->segment) segments.push_back(slot.result->segment);
  }
  return segments;
}

bool IngestHost::IsFetching() const {
  return std::ranges::any_of(
      slots_, [](const auto& entry) { return !entry.second.pending_shards.empty(); });
}

void IngestHost::DescribeState(proto::job::WorkerStatus& status) const {
  using Status = proto::job::WorkerStatus;
  status.set_snapshot_bytes(snapshot_bytes_);
  if (is_abandoned_) return status.set_ingest_state(Status::ABANDONED);
  if (slots_.empty() || slots_.size() < assigned_count_) return;
  if (!std::ranges::all_of(slots_,
                           [](const auto& entry) { return entry.second.result.has_value(); })) {
    return status.set_ingest_state(Status::RUNNING);
  }
  status.set_ingest_state(Status::FINISHED);
  const IngestResult& result = *slots_.begin()->second.result;
  status.set_content_digest(result.content_digest);
  status.set_partition_count(result.partition_count);
  status.set_reused_partition_count(result.reused_partition_count);
  if (!placement_->segments().empty()) return;
  status.set_summary_json(Json(result.summary).dump());
  status.set_fingerprint(result.fingerprint);
}

}  // namespace dsgd
