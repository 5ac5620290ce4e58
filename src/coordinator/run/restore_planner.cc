#include "coordinator/run/restore_planner.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <tuple>
#include <utility>
#include <vector>

#include "base/json.h"
#include "coordinator/run/host_order.h"
#include "coordinator/run/ledger.h"
#include "coordinator/run/worker_selection.h"
#include "ingest/grid_size.h"
#include "model/held_out_users.h"
#include "model/schedule/warm_start.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using proto::job::Dataset;
using proto::job::InputState;
using proto::job::RestoreOrder;
using proto::job::RestoreStatus;
using Node = WorkerView::Node;

// A worker that has not listed its segments by then counts as having none.
constexpr Duration kListTimeout = 3s;
// How long a job that has lost its input waits for the workers with its missing segments.
constexpr Duration kMissingWorkerTimeout = 5min;
constexpr Duration kCheckpointTimeout = 10s;
// The number of spares varies by up to this ratio as the speeds of the same workers change.
constexpr int64_t kSegmentsPerSpare = 12;

// It clears the options that ingest does not read, so a new option is part of the key by default.
std::string ComputeDatasetKey(const JobRunSpec& spec) {
  const TrainingOptions defaults;
  TrainingOptions options = spec.options;
  if (spec.warm_start_shards.empty()) options.rank = defaults.rank;
  options.epochs = defaults.epochs;
  options.learning_rate = defaults.learning_rate;
  options.regularization = defaults.regularization;
  options.item_precision = defaults.item_precision;
  options.early_stopping_epochs = defaults.early_stopping_epochs;
  std::string text =
      std::to_string(kRunFormatVersion) + Json(options).dump() + Json(spec.input).dump();
  // A restoration replaces a version's shards, and keeps its factors and its digest.
  if (spec.warm_start_metadata) text += spec.warm_start_metadata->digest;
  if (!spec.warm_start_shards.empty() && !MayContinueTraining(spec.options)) text += "no users";
  if (spec.gate.NeedsComparison()) {
    text += "previous" + spec.gate.previous->metadata.digest;
    for (const Digest& blob : spec.gate.previous->trained_pair_blobs) text += blob.ToHex();
  }
  // The ingest of such a job refuses an empty list.
  if (spec.input.exclude_user_file && spec.gate.previous &&
      spec.gate.previous->metadata.dataset.excluded_user_count > 0) {
    text += "excluded users";
  }
  if (MaySampleHoldout(spec.options)) text += "sampled holdout";
  if (spec.keeps_known_items) text += "known items";
  return Digest::Compute(text).ToHex();
}

// Returns null unless `node` has reported in this run.
const RestoreStatus* FindRestoreStatus(const WorkerView& workers, const Node& node) {
  const WorkerView::Status* status = workers.FindStatus(node);
  return status != nullptr ? &status->restore() : nullptr;
}

bool MayLoadOtherJobsSegments(const JobRunSpec& spec, const RunState& state) {
  return spec.reuses_segments && state.summary_json().empty();
}

struct Holder {
  uint32_t node;
  bool was_owner;
};

struct StoredCandidate {
  bool IsComplete() const { return holders.size() == dataset.segment_count(); }

  Dataset dataset;
  std::map<uint32_t, std::vector<Holder>> holders;  // By segment.
};

class RestorePlanner {
 public:
  RestorePlanner(const JobRunSpec& spec, const RunState& state, const WorkerView& workers,
                 Duration step_time)
      : spec_(spec), state_(state), workers_(workers), step_time_(step_time) {}

  std::optional<AttemptStep> PlanFurtherJob() {
    CollectCandidates();
    const bool needs_input = state_.restore().step() == RestoreOrder::LIST_WITH_INPUT;
    if (!needs_input && !has_deferring_worker_) return std::nullopt;
    if (needs_input && IsLost(GetFirstNode())) return EndAfterLoss(GetFirstNode());
    const InputState* input = FindInput();
    if (needs_input && input == nullptr) return AttemptStep();
    if (!MayLoadOtherJobsSegments(spec_, state_)) return StartStep(RestoreOrder::INGEST);
    if (IsAnyListMissing()) return AttemptStep();
    std::erase_if(candidates_, [&](const auto& entry) {
      const Dataset& dataset = entry.second.dataset;
      const auto summary = ParseJsonText(dataset.summary_json()).get<DatasetSummary>();
      const int64_t planned_count =
          PlanGrid(PlaceIngest(summary.grid_size), summary.grid_size, spec_.replica_count)
              .segment_count;
      return !entry.second.IsComplete() ||
             std::abs(planned_count - dataset.segment_count()) > planned_count / kSegmentsPerSpare;
    });
    if (candidates_.empty() || IsLost(GetFirstNode())) return StartStep(RestoreOrder::INGEST);
    if (input == nullptr) return AttemptStep();
    for (const auto& [id, candidate] : candidates_) {
      if (candidate.dataset.input_version() != input->version()) continue;
      if (auto step = StartLoad(candidate)) return step;
    }
    return StartStep(RestoreOrder::INGEST);
  }

  AttemptStep PlanResumption() {
    CollectCandidates();
    if (nodes_.empty() || IsLost(GetFirstNode())) return EndAfterLoss(GetFirstNode());
    if (IsAnyListMissing()) return {};
    const auto own = candidates_.find(state_.dataset().id());
    const bool is_complete = own != candidates_.end() && own->second.IsComplete();
    if (auto step = is_complete ? StartLoad(own->second) : std::nullopt) return *std::move(step);
    const bool has_every_list =
        !has_unlisted_worker_ && nodes_.size() >= std::max<size_t>(state_.dataset().worker_count(),
                                                                   workers_.CountExpectedWorkers());
    std::optional<AttemptStep> retiring_load = PlanLoadOnRetiringWorkers();
    if (!HasTrained(state_) || (has_every_list && !retiring_load) ||
        step_time_ > kMissingWorkerTimeout) {
      return StartStep(RestoreOrder::INGEST);
    }
    if (state_.restore().step() == RestoreOrder::LIST) {
      return StartStep(RestoreOrder::LIST_WITH_INPUT);
    }
    const InputState* input = FindInput();
    if (input == nullptr) return {};
    if (input->fingerprint() == state_.fingerprint()) return StartStep(RestoreOrder::INGEST);
    if (retiring_load) return *std::move(retiring_load);
    if (is_complete) {
      return AttemptWait{fmt::format(
          "the input has changed or cannot be listed, and the stored segments do not fit into the "
          "memory of their {} workers; the job waits up to {:.0f} s for the missing workers",
          nodes_.size(), ToSeconds(kMissingWorkerTimeout))};
    }
    const size_t segment_count = state_.dataset().segment_count();
    return AttemptWait{fmt::format(
        "the input has changed or cannot be listed, and {} of {} segments are stored on no worker "
        "in service; the job waits up to {:.0f} s for the missing workers",
        segment_count - (own != candidates_.end() ? own->second.holders.size() : 0), segment_count,
        ToSeconds(kMissingWorkerTimeout))};
  }

  // The last resort of a job whose input has changed. Healthy workers then copy those segments.
  std::optional<AttemptStep> PlanLoadOnRetiringWorkers() const {
    const std::vector<Node> retiring = workers_.ListRetiringWorkers();
    if (retiring.empty()) return std::nullopt;
    RestorePlanner planner(spec_, state_, workers_, step_time_);
    planner.CollectCandidates(retiring);
    if (planner.IsAnyListMissing()) return AttemptStep();
    const auto own = planner.candidates_.find(state_.dataset().id());
    if (own == planner.candidates_.end() || !own->second.IsComplete()) return std::nullopt;
    return planner.StartLoad(own->second);
  }

  AttemptStep AwaitLoad(const BlobView& blobs) const {
    bool is_loaded = true;
    for (const uint32_t loader : state_.restore().loaders()) {
      const Node& node = GetNode(state_.placement(), loader);
      if (IsLost(node)) return EndAfterLoss(node);
      const RestoreStatus* status = FindRestoreStatus(workers_, node);
      const RestoreStatus::State load_state = status ? status->state() : RestoreStatus::BUSY;
      if (load_state == RestoreStatus::LOAD_FAILED) return RestartListing();
      is_loaded &= load_state == RestoreStatus::LOADED;
    }
    if (is_loaded) return PlaceSegments();
    if (state_.has_resumed_checkpoint() && step_time_ > kCheckpointTimeout &&
        !blobs.AreReadable(ListInitialShards(spec_, state_))) {
      return AttemptEnd{"a shard of the checkpoint has no readable copy"};
    }
    return {};
  }

 private:
  const Node& GetFirstNode() const { return state_.placement().nodes(0); }
  // Returns null until the first node has listed the input.
  const InputState* FindInput() const {
    const RestoreStatus* status = FindRestoreStatus(workers_, GetFirstNode());
    return status != nullptr && status->has_input() ? &status->input() : nullptr;
  }
  bool IsLost(const Node& node) const {
    return workers_.GetHealth(node) >= NodeHealth::kUnreachable;
  }
  static AttemptEnd EndAfterLoss(const Node& node) {
    return {fmt::format("worker {} was lost during ingest", node.name())};
  }
  bool IsAnyListMissing() const { return has_unlisted_worker_ && step_time_ < kListTimeout; }

  // Includes workers that have joined since the step started.
  void CollectCandidates(const std::vector<Node>& extra_nodes = {}) {
    nodes_ = workers_.ListHealthyWorkers();
    nodes_.insert(nodes_.end(), extra_nodes.begin(), extra_nodes.end());
    const bool needs_warm_start_rows =
        !spec_.warm_start_shards.empty() && !state_.has_resumed_checkpoint();
    for (const Node& node : state_.placement().nodes()) {
      const RestoreStatus* status = FindRestoreStatus(workers_, node);
      has_deferring_worker_ |= status != nullptr && status->state() != RestoreStatus::INGESTING;
    }
    for (uint32_t node = 0; node < nodes_.size(); ++node) {
      const RestoreStatus* status = FindRestoreStatus(workers_, nodes_[node]);
      has_unlisted_worker_ |= status == nullptr || status->state() == RestoreStatus::BUSY;
      if (status == nullptr) continue;
      for (const proto::job::StoredDataset& stored : status->datasets()) {
        StoredCandidate& candidate = candidates_[stored.dataset().id()];
        candidate.dataset = stored.dataset();
        for (const proto::job::StoredSegment& segment : stored.segments()) {
          if (needs_warm_start_rows && !segment.has_warm_start_rows()) continue;
          candidate.holders[segment.segment()].push_back({node, segment.was_owned()});
        }
      }
    }
  }

  uint32_t PredictGridSize() const {
    if (!state_.summary_json().empty()) return ParseSummary(state_).grid_size;
    const InputState* input = FindInput();
    const uint64_t row_count = input != nullptr ? input->estimated_row_count() : 0;
    return spec_.options.grid_size.value_or(row_count > 0 ? GetDefaultGridSize(row_count)
                                                          : kMaxGridSize);
  }

  Placement PlaceIngest(uint32_t grid_size) const {
    const std::vector<Node> nodes = ArrangeSharedHosts(SelectIngestWorkers(spec_, state_, workers_),
                                                       grid_size, spec_.replica_count);
    Placement placement;
    placement.mutable_nodes()->Assign(nodes.begin(), nodes.end());
    return placement;
  }

  RunState CreateStepState(RestoreOrder::Step step) const {
    RunState next = state_;
    next.mutable_restore()->set_step(step);
    next.mutable_placement()->mutable_nodes()->Assign(nodes_.begin(), nodes_.end());
    if (step != RestoreOrder::INGEST) return next;
    next.mutable_restore()->set_key(ComputeDatasetKey(spec_));
    *next.mutable_placement() = PlaceIngest(PredictGridSize());
    return next;
  }

  AttemptStep StartStep(RestoreOrder::Step step) const {
    if (nodes_.empty()) return EndAfterLoss(GetFirstNode());
    return NewAttempt{CreateStepState(step)};
  }

  // The worker has dropped the segment, so another holder or ingest follows.
  AttemptStep RestartListing() const {
    RunState next = state_;
    StartRestore(spec_, next);
    return NewAttempt{std::move(next)};
  }

  // Former owners load their segments, and the other segments go to their least loaded holders.
  // Returns nullopt if they lack the memory.
  std::optional<AttemptStep> StartLoad(const StoredCandidate& candidate) const {
    RunState next = CreateStepState(RestoreOrder::LOAD);
    *next.mutable_dataset() = candidate.dataset;
    RestoreOrder& order = *next.mutable_restore();
    order.set_dataset_id(candidate.dataset.id());
    RunState loaded = next;
    loaded.set_summary_json(candidate.dataset.summary_json());
    const std::vector<uint64_t> capacities = ListReplicaCapacities(spec_, loaded, workers_);
    std::vector<uint32_t> loads(nodes_.size());
    const auto is_full = [&](uint32_t node) { return loads[node] >= capacities[node]; };
    std::map<uint32_t, uint32_t> loaders;
    for (const bool requires_idle_owner : {true, false}) {
      for (const auto& [segment, holders] : candidate.holders) {
        const Holder best = std::ranges::min(holders, {}, [&](const Holder& holder) {
          return std::tuple(is_full(holder.node), loads[holder.node], !holder.was_owner);
        });
        if (requires_idle_owner && (!best.was_owner || loads[best.node] > 0)) continue;
        if (!loaders.emplace(segment, best.node).second) continue;
        if (is_full(best.node)) return std::nullopt;
        ++loads[best.node];
      }
    }
    for (const auto& [segment, node] : loaders) order.add_loaders(node);
    return NewAttempt{std::move(next)};
  }

  // A node has one position in the ring. Its further segments have a position whose node is gone,
  // as after a failure.
  NewPlacement PlaceSegments() const {
    RunState next = state_;
    if (MayLoadOtherJobsSegments(spec_, state_))
      next.set_reused_partition_count(next.dataset().partition_count());
    next.set_summary_json(next.dataset().summary_json());
    next.set_fingerprint(next.dataset().fingerprint());
    next.set_content_digest(next.dataset().content_digest());
    Placement& placement = *next.mutable_placement();
    std::vector<bool> has_position(placement.nodes_size());
    for (const uint32_t loader : state_.restore().loaders()) {
      if (has_position[loader]) {
        next.add_ring(placement.nodes_size());
        placement.add_nodes();
      } else {
        next.add_ring(loader);
        has_position[loader] = true;
      }
      AddFirstOwner(placement, loader);
    }
    return {std::move(next)};
  }

  const JobRunSpec& spec_;
  const RunState& state_;
  const WorkerView& workers_;
  const Duration step_time_;
  std::vector<Node> nodes_;                            // The workers that Holder::node indexes.
  std::map<std::string, StoredCandidate> candidates_;  // By dataset id.
  bool has_deferring_worker_ = false;
  bool has_unlisted_worker_ = false;
};

}  // namespace

void StartRestore(const JobRunSpec& spec, RunState& state) {
  // A dataset becomes the job's own when its segments have been loaded.
  if (state.summary_json().empty()) state.clear_dataset();
  RestoreOrder& order = *state.mutable_restore() = {};
  order.set_key(ComputeDatasetKey(spec));
  order.set_resumes_checkpoint(state.has_resumed_checkpoint());
  if (state.has_dataset()) {
    order.set_step(RestoreOrder::LIST);
    order.set_key(state.dataset().key());
    order.set_dataset_id(state.dataset().id());
  } else if (const auto& nodes = state.placement().nodes();
             GetMaxWorkersPerHost({nodes.begin(), nodes.end()}) > 1) {
    order.set_step(RestoreOrder::LIST_WITH_INPUT);  // Their order depends on the grid size.
  } else if (MayLoadOtherJobsSegments(spec, state)) {
    order.set_step(RestoreOrder::INGEST_UNLESS_STORED);
  }
}

void RecordDataset(const WorkerView& workers, RunState& state) {
  const Placement& placement = state.placement();
  Dataset& dataset = *state.mutable_dataset() = {};
  // The nodes' incarnations are random.
  dataset.set_id(
      Digest::Compute(state.run().SerializeAsString() + placement.SerializeAsString()).ToHex());
  dataset.set_key(state.restore().key());
  // A paused node 0 may have listed the input after its replacement had read it.
  const RestoreStatus* first = FindRestoreStatus(workers, placement.nodes(0));
  if (first != nullptr && placement.slot_moves().empty()) {
    dataset.set_input_version(first->input().version());
  }
  dataset.set_fingerprint(state.fingerprint());
  dataset.set_content_digest(state.content_digest());
  dataset.set_summary_json(state.summary_json());
  dataset.set_segment_count(placement.segments_size());
  dataset.set_worker_count(placement.slot_count());
}

std::optional<AttemptStep> PlanRestoreStep(const JobRunSpec& spec, const RunState& state,
                                           const WorkerView& workers, const BlobView& blobs,
                                           Duration step_time) {
  RestorePlanner planner(spec, state, workers, step_time);
  switch (state.restore().step()) {
    case RestoreOrder::INGEST_UNLESS_STORED:
      return planner.PlanFurtherJob();
    case RestoreOrder::LIST:
    case RestoreOrder::LIST_WITH_INPUT:
      return state.has_dataset() ? planner.PlanResumption() : planner.PlanFurtherJob();
    case RestoreOrder::LOAD:
      return planner.AwaitLoad(blobs);
    default:
      return std::nullopt;
  }
}

}  // namespace dsgd
