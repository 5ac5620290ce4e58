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

// The keys of the partitions cover the input and its options. This one covers the encoding, and
// what ingest adds to a recorded row: the hash of its user, and whether its pair is held out.
SnapshotLabel CreateSnapshotLabel(const IngestHostContext& context) {
  SnapshotLabel label;
  label.set_key(fmt::format("{} {} {}", shuffle::kSnapshotFormatVersion, context.options.seed,
                            context.options.validation_fraction));
  label.set_model(context.definition.model());
  return label;
}

// Returns the worker on which `slot` has started, where the next job probably starts it too, and
// the preceding worker on another host, if possible. That is usually a standby of the slot's
// segment, so the segment stays there if that worker has to run the slot.
std::vector<Address> ListSnapshotHolders(const Placement& placement, uint32_t slot) {
  const auto slot_count = static_cast<uint32_t>(ListSlotHosts(placement).size());
  const proto::job::Node& first = GetNode(placement, slot);
  if (slot_count == 1) return {first.address()};
  const auto get_node = [&](uint32_t distance) -> const proto::job::Node& {
    return GetNode(placement, (slot + slot_count - distance) % slot_count);
  };
  const uint32_t distance = std::ranges::min(
      std::views::iota(1U, slot_count), {},
      [&](uint32_t candidate) { return get_node(candidate).host_id() == first.host_id(); });
  return {first.address(), get_node(distance).address()};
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
  for (auto& [index, slot] : slots_) {
    if (!placement_->segments().empty()) slot.block_sender->Stop();  // The copies have begun.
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
  std::optional<CacheSpec> cache;
  if (!definition.omits_cache()) {
    cache = {context_.worker.segments.GetLimitBytes(), TimeWindow::FromOptions(input),
             ParseHalfLife(input)};
  }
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
          .cache = cache,
          .keeps_trained_pairs = true};
}

void IngestHost::StartSlot(uint32_t index, const std::vector<uint32_t>& replacements) {
  IngestSpec spec = CreateSpec(index);
  spec.replacements = replacements;
  Slot& slot = slots_[index];
  slot.since_generation = hosts_[index].since_generation;
  slot.block_sender.emplace(context_.worker.loop, context_.worker.copy_executor,
                            std::bind_front(&IngestHost::SendBatch, this, index));
  spec.on_blocks_built =
      [&loop = context_.worker.loop,
       send = slot.scope.Bind(std::bind_front(&IngestHost::SendEarlyBlocks, this, std::ref(slot)))](
          const Grid& grid, uint32_t stripe, const Buffer& blocks) {
        loop.Post(std::bind_front(send, grid, stripe, blocks));
      };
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
  callbacks.list_snapshots = std::bind_front(&IngestHost::ListSnapshots, this, index);
  callbacks.on_cache_overflow = [this] {
    if (!AbandonSharedSlots()) context_.on_cache_overflow();
  };
  callbacks.on_finished = [this, &slot](IngestResult result) {
    slot.heap_reservation.reset();
    slot.shard_fetches.clear();
    slot.pending_shards.clear();
    merge_reservation_.reset();
    if (result.segment) {
      slot.page_reservation = ReserveReplicaPages(
          *result.segment, GetRowBytes(context_.options), context_.definition.replica_count(),
          early_blocks_.CountBytes(), context_.worker.link.GetIdentity().memory_limit_bytes,
          context_.executor);
    }
    slot.result = std::move(result);
    StoreSnapshots();
    context_.on_state_changed();
  };
  callbacks.on_failed = [this](const Error& error) {
    if (error.GetCode() != ErrorCode::kResourceExhausted || !AbandonSharedSlots())
      context_.on_failed(error);
  };
  if (context_.worker.reserve_ingest_heap)
    slot.heap_reservation = context_.worker.reserve_ingest_heap();
  slot.ingest = std::make_unique<Ingest>(std::move(spec), context_.worker.loop, context_.executor,
                                         std::move(callbacks));
}

// Slots that share a worker have only a part of its memory, unlike those of the next attempt. That
// includes the slot that was there first.
bool IngestHost::AbandonSharedSlots() {
  if (assigned_count_ <= 1) return false;
  is_abandoned_ = true;
  context_.on_state_changed();
  return true;
}

void IngestHost::ListSnapshots(uint32_t index,
                               const std::function<void(std::vector<StoredSnapshot>)>& on_listed) {
  const auto convert = [=, this](const std::vector<SegmentStore::ListedSnapshot>& listing) {
    std::vector<StoredSnapshot> snapshots;
    for (const SegmentStore::ListedSnapshot& listed : listing) {
      if (unreadable_snapshots_.contains(listed.name)) continue;
      if (listed.is_of_model == listing.front().is_of_model) {
        snapshot_bytes_ = std::max(snapshot_bytes_, listed.byte_count);
        cached_slots_.insert(listed.slot);
      }
      snapshots.push_back({listed.header, listed.byte_count, listed.is_copy,
                           std::bind_front(&IngestHost::LoadSnapshot, this, index, listed.name,
                                           listed.byte_count)});
    }
    on_listed(std::move(snapshots));
    if (!listing.empty()) context_.on_state_changed();
  };
  // No snapshot has the empty key.
  context_.worker.segments.ListSnapshots(
      context_.definition.reuses_partitions() ? CreateSnapshotLabel(context_) : SnapshotLabel(),
      slots_.at(index).scope.Bind(convert));
}

// A slot whose snapshot is unreadable ends, so the coordinator starts it again as a replacement.
// Beside another slot, the cause may be the memory.
void IngestHost::LoadSnapshot(uint32_t index, const std::string& name, uint64_t byte_count,
                              const SegmentStore::BufferCallback& on_loaded) {
  Slot& slot = slots_.at(index);
  slot.is_loading_snapshot = true;
  context_.worker.segments.LoadSnapshot(
      name, slot.scope.Bind([=, this, &slot](std::vector<Buffer> buffers) {
        slot.is_loading_snapshot = false;
        if (buffers.empty()) {
          if (AbandonSharedSlots()) return;
          unreadable_snapshots_.insert(name);
          slots_.erase(index);
          return context_.on_state_changed();
        }
        // Merging needs at least this many further bytes, and reading leaves threads idle.
        if (!slot.result && !merge_reservation_) {
          merge_reservation_ = ReservePages(
              byte_count, context_.worker.link.GetIdentity().memory_limit_bytes / 2,
              (context_.executor.GetThreadCount() + 1) / 2, context_.worker.copy_executor);
        }
        on_loaded(std::move(buffers));
      }));
}

void IngestHost::SetDatasetId(std::string dataset_id) {
  dataset_id_ = std::move(dataset_id);
  StoreSnapshots();
}

void IngestHost::StoreSnapshots() {
  for (auto& [index, slot] : slots_) {
    if (dataset_id_.empty() || !slot.result || slot.result->snapshot.empty()) continue;
    SnapshotLabel label = CreateSnapshotLabel(context_);
    for (const Address& holder : ListSnapshotHolders(*placement_, index)) label.add_holders(holder);
    context_.worker.segments.StoreSnapshot(dataset_id_, index, label,
                                           std::exchange(slot.result->snapshot, {}));
  }
}

// The standbys are usually the preceding slots. As in SegmentFetcher, the one with the lower index
// gets the first half from the owner.
void IngestHost::SendEarlyBlocks(Slot& slot, const Grid& grid, uint32_t stripe,
                                 const Buffer& blocks) {
  const uint32_t segment = grid.GetSegment(stripe);
  const uint32_t replica_count = std::min(context_.definition.replica_count(), grid.segment_count);
  if (replica_count < 2) return;
  const auto get_standby = [&](uint32_t distance) {
    return (segment + grid.segment_count - distance) % grid.segment_count;
  };
  const auto [first, second] = std::minmax({get_standby(1), get_standby(replica_count - 1)});
  const bool is_in_first_half =
      2 * (stripe - grid.GetFirstStripe(segment)) < grid.GetStripeCount(segment);
  const uint32_t receiver = is_in_first_half ? first : second;
  // A worker with two slots has no memory to spare.
  if (std::ranges::count(hosts_, hosts_.at(receiver).node, &SlotHost::node) > 1) return;
  // The slot's previous host may have sent some parts of this stripe.
  slot.block_sender->SendBuffer(receiver, slot.since_generation << 32 | stripe, blocks);
}

std::map<uint32_t, uint64_t> IngestHost::FindEarlyKeys(uint32_t segment,
                                                       const std::vector<Buffer>& buffers) const {
  if (!slots_.contains(segment)) return {};
  return slots_.at(segment).block_sender->FindKeys(buffers);
}

void IngestHost::Send(uint32_t sender, uint32_t receiver, Packet packet,
                      std::function<void()> on_delivered) {
  PeerBatch batch{.attachments = std::move(packet.attachments)};
  batch.message.set_ingest_header(std::move(packet.header));
  SendBatch(sender, receiver, std::move(batch), std::move(on_delivered));
}

void IngestHost::SendBatch(uint32_t sender, uint32_t receiver, PeerBatch batch,
                           std::function<void()> on_delivered) {
  proto::job::PeerMessage& message = batch.message;
  *message.mutable_run() = context_.run;
  message.set_generation(placement_->generation());
  message.set_sender(sender);
  message.set_ingest_receiver(receiver);
  const Address& peer = *peers_.insert(GetNode(*placement_, hosts_[receiver].node).address()).first;
  context_.network.Send(peer, Channel::kIngest,
                        {message.SerializeAsString(), std::move(batch.attachments)},
                        std::move(on_delivered));
}

void IngestHost::Receive(PeerBatch batch) {
  proto::job::PeerMessage& message = batch.message;
  if (message.generation() > placement_->generation())
    return early_batches_.push_back(std::move(batch));
  const auto slot = slots_.find(message.ingest_receiver());
  if (is_abandoned_ || slot == slots_.end()) return;
  if (message.has_early_buffer_key()) return early_blocks_.Receive(batch);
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

bool IngestHost::IsLoadingSnapshot() const {
  return std::ranges::any_of(slots_,
                             [](const auto& entry) { return entry.second.is_loading_snapshot; });
}

void IngestHost::DescribeState(proto::job::WorkerStatus& status) const {
  using Status = proto::job::WorkerStatus;
  status.set_snapshot_bytes(snapshot_bytes_);
  status.mutable_cached_slots()->Assign(cached_slots_.begin(), cached_slots_.end());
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
  status.set_cache_miss_reason(result.cache_miss_reason);
}

}  // namespace dsgd
