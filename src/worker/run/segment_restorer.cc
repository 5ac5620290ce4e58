#include "worker/run/segment_restorer.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/json.h"
#include "ingest/memory_estimate.h"
#include "ingest/memory_limit.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using proto::job::RestoreOrder;
using proto::job::RestoreStatus;

constexpr Duration kScanPollInterval = 20ms;

// Passes the state of each listing to a callback, on the listing thread.
class ObservedSource final : public InputSource {
 public:
  ObservedSource(std::shared_ptr<const InputSource> source,
                 std::function<void(proto::job::InputState)> on_listed)
      : source_(std::move(source)), on_listed_(std::move(on_listed)) {}

  InputListing ListSplits() const override {
    InputListing listing = source_->ListSplits();
    uint64_t row_count = 0;
    for (const InputSplit& split : listing.splits) {
      if (!split.is_validation) row_count += split.estimated_row_count;
    }
    proto::job::InputState state;
    state.set_estimated_row_count(row_count);
    state.set_fingerprint(listing.fingerprint);
    if (listing.has_file_versions) state.set_version(listing.ComputeVersion());
    on_listed_(std::move(state));
    return listing;
  }

  SplitSummary ReadSplit(const InputSplit& split,
                         const std::function<void(const RatingBatch&)>& consume) const override {
    return source_->ReadSplit(split, consume);
  }

  bool HasExcludedUsers() const override { return source_->HasExcludedUsers(); }

  std::shared_ptr<const IdList> ReadExcludedUsers() const override {
    return source_->ReadExcludedUsers();
  }

 private:
  const std::shared_ptr<const InputSource> source_;
  const std::function<void(proto::job::InputState)> on_listed_;
};

TrainingOptions ParseOptions(const proto::job::RunDefinition& definition) {
  return Json::parse(definition.options_json()).get<TrainingOptions>();
}

}  // namespace

SegmentRestorer::SegmentRestorer(const WorkerContext& context, Executor& executor,
                                 const proto::job::RunDefinition& definition,
                                 std::optional<uint32_t> local_node,
                                 std::function<void()> on_status_changed)
    : context_(context),
      executor_(executor),
      definition_(definition),
      order_(definition.restore()),
      local_node_(local_node),
      on_status_changed_(std::move(on_status_changed)) {
  const RestoreOrder::Step step = order_.step();
  if (step == RestoreOrder::INGEST ||
      (step == RestoreOrder::INGEST_UNLESS_STORED && ListUsableDatasets().empty())) {
    if (local_node_) context_.segments.CancelWrites();
    return;
  }
  status_.set_state(RestoreStatus::BUSY);
  context_.loop.Post(scope_.Bind([this, step] {
    if (step == RestoreOrder::LOAD) return LoadOwnSegments();
    ListSegments();
    if (step != RestoreOrder::LIST && local_node_ == 0) ListInput();
  }));
}

std::shared_ptr<const InputSource> SegmentRestorer::OpenInput() {
  auto source = context_.open_input(Json::parse(definition_.input_json()).get<InputOptions>(),
                                    ParseOptions(definition_).objective, context_.allowed_roots);
  if (local_node_ != 0) return source;
  const auto record_state = scope_.Bind([this](const proto::job::InputState& state) {
    if (status_.has_input()) return;
    *status_.mutable_input() = state;
    on_status_changed_();
  });
  return std::make_shared<ObservedSource>(
      std::move(source), [&loop = context_.loop, record_state](proto::job::InputState state) {
        loop.Post(std::bind_front(record_state, std::move(state)));
      });
}

std::vector<proto::job::StoredDataset> SegmentRestorer::ListUsableDatasets() const {
  auto datasets = context_.segments.ListDatasets(order_.key());
  // A job that was admitted is not refused later. For any other, ingest names the missing memory.
  std::erase_if(datasets, [&](const proto::job::StoredDataset& stored) {
    const proto::job::Dataset& dataset = stored.dataset();
    if (!order_.dataset_id().empty()) return dataset.id() != order_.dataset_id();
    return dataset.input_version().empty() ||
           EstimateTrainingBytes(dataset) > context_.link.GetIdentity().memory_limit_bytes;
  });
  return datasets;
}

void SegmentRestorer::CheckMemoryBesideTransfer() const {
  if (order_.step() != RestoreOrder::LOAD || definition_.transfer_bytes() == 0) return;
  for (const proto::job::StoredDataset& stored : context_.segments.ListDatasets(order_.key())) {
    if (stored.dataset().id() != order_.dataset_id()) continue;
    CheckMemoryLimit(EstimateTrainingBytes(stored.dataset()),
                     context_.GetJobMemoryLimit(definition_.transfer_bytes()));
  }
}

JobSize SegmentRestorer::DescribeJobSize(const proto::job::Dataset& dataset) const {
  const auto summary = ParseJsonText(dataset.summary_json()).get<DatasetSummary>();
  JobSize size = GetJobSize(summary, ParseOptions(definition_));
  size.worker_count = dataset.segment_count();
  size.max_stripe_count = dataset.max_stripe_count();
  size.replicas_per_worker =
      std::min(definition_.replicas_per_worker(), definition_.replica_count());
  size.is_warm_start = definition_.initial_shards_size() > 0;
  size.has_initial_users |= order_.resumes_checkpoint();
  size.previous_rank = definition_.previous_rank();
  size.keeps_known_items = definition_.keeps_known_items();
  return size;
}

uint64_t SegmentRestorer::EstimateTrainingBytes(const proto::job::Dataset& dataset) const {
  return EstimateWorkerMemory(DescribeJobSize(dataset)).training_bytes;
}

void SegmentRestorer::SetDataset(const proto::job::Dataset& dataset) {
  const bool is_new = !dataset_ || dataset_->id() != dataset.id();
  dataset_ = dataset;
  if (!is_new || dataset.segment_count() == 0) return;
  JobSize size = DescribeJobSize(dataset);
  size.replicas_per_worker = definition_.replicas_per_worker();
  context_.segments.SetExpectedBlobBytes(EstimateVersionBytes(size));
}

void SegmentRestorer::ListSegments() {
  if (!context_.segments.IsScanned()) {
    return context_.loop.PostAfter(kScanPollInterval, scope_.Bind([this] { ListSegments(); }));
  }
  for (proto::job::StoredDataset& stored : ListUsableDatasets()) {
    *status_.add_datasets() = std::move(stored);
  }
  status_.set_state(RestoreStatus::LISTED);
  on_status_changed_();
}

// Ingest reports any error, if the job turns out to need its input.
void SegmentRestorer::ListInput() {
  const auto report_failure = [this] {
    status_.mutable_input();
    on_status_changed_();
  };
  try {
    RunInBackground(
        executor_, context_.loop, [source = OpenInput()] { source->ListSplits(); },
        scope_.Bind([report_failure](const std::optional<Error>& error) {
          if (error) report_failure();
        }));
  } catch (const Error&) {
    report_failure();
  }
}

void SegmentRestorer::LoadOwnSegments() {
  context_.segments.CancelWrites(order_.dataset_id());
  load_task_count_ = 1;
  for (int segment = 0; segment < order_.loaders_size(); ++segment) {
    if (order_.loaders(segment) != local_node_) continue;
    ++load_task_count_;
    context_.segments.LoadSegment(
        order_.dataset_id(), segment,
        scope_.Bind([this](std::shared_ptr<SegmentData> data) { AcceptSegment(std::move(data)); }));
  }
  FinishLoadTask();
}

// A checkpoint has the grid and the row order of the dataset, so its shards need no shuffle.
void SegmentRestorer::AcceptSegment(std::shared_ptr<SegmentData> data) {
  if (!data) {
    status_.set_state(RestoreStatus::LOAD_FAILED);
    return on_status_changed_();
  }
  if (order_.resumes_checkpoint()) {
    for (StripeData& stripe : data->stripes) {
      ++load_task_count_;
      ++pending_fetch_count_;
      stripe.initial_shard = {};
      const std::string& digest = definition_.initial_shards(static_cast<int>(stripe.index));
      shard_fetches_.push_back(context_.blobs.Fetch(
          Digest::ParseHex(digest),
          [this, &stripe](Buffer shard) {
            stripe.initial_shard = std::move(shard);
            --pending_fetch_count_;
            FinishLoadTask();
          },
          &executor_));
    }
  }
  segments_.push_back(std::move(data));
  FinishLoadTask();
}

void SegmentRestorer::FinishLoadTask() {
  if (--load_task_count_ > 0) return;
  status_.set_state(RestoreStatus::LOADED);
  on_status_changed_();
}

std::vector<std::shared_ptr<SegmentData>> SegmentRestorer::TakeSegments() {
  scope_.CancelAll();
  shard_fetches_.clear();
  load_task_count_ = pending_fetch_count_ = 0;
  status_.Clear();
  return std::exchange(segments_, {});
}

void SegmentRestorer::StoreSegment(const SegmentData& data, bool is_owner) {
  // The source of a late replica has released its training blocks, and earlier its initial shards.
  const bool lacks_blocks = std::ranges::any_of(data.stripes, [](const StripeData& stripe) {
    return stripe.training_count > 0 && stripe.training.entries.empty();
  });
  if (!dataset_ || lacks_blocks) return;
  SegmentData stored = data;
  if (order_.resumes_checkpoint()) {
    for (StripeData& stripe : stored.stripes) stripe.initial_shard = {};
  }
  proto::job::StoredSegment segment;
  segment.set_segment(data.segment);
  segment.set_was_owned(is_owner);
  segment.set_has_warm_start_rows(!stored.stripes.front().initial_shard.empty());
  context_.segments.StoreSegment(*dataset_, segment, stored);
}

bool SegmentRestorer::TryLoadSegment(uint32_t segment,
                                     std::function<void(std::shared_ptr<SegmentData>)> on_loaded) {
  if (!dataset_ || !context_.segments.HasSegment(dataset_->id(), segment)) return false;
  context_.segments.LoadSegment(dataset_->id(), segment, std::move(on_loaded));
  return true;
}

bool SegmentRestorer::IsDurable(uint32_t segment) const {
  return dataset_ && context_.segments.IsDurable(dataset_->id(), segment);
}

bool SegmentRestorer::IsWriting(uint32_t segment) const {
  return dataset_ && context_.segments.HasSegment(dataset_->id(), segment) && !IsDurable(segment);
}

}  // namespace dsgd
