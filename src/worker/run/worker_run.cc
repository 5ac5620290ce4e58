#include "worker/run/worker_run.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/background_release.h"
#include "base/json.h"
#include "base/proto.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinStatusInterval = 200ms;
constexpr Duration kStatusIntervalPerNode = 1ms;
// A peer that acknowledges nothing for this long is reported; the coordinator decides what follows.
constexpr Duration kStallTimeout = 500ms;
constexpr size_t kMaxReportedLinkCount = 8;  // Per status.

proto::job::Report DescribeFailure(const Error& error) {
  proto::job::Report report;
  switch (error.GetCode()) {
    case ErrorCode::kCorruption:
      report.set_corruption(error.what());
      break;
    case ErrorCode::kConflict:
      report.set_conflict(error.what());
      break;
    case ErrorCode::kInvalidArgument:
    case ErrorCode::kInvalidInput:
    case ErrorCode::kDiverged:
      report.set_failure(error.what());
      break;
    case ErrorCode::kResourceExhausted:
      report.set_memory_failure(error.what());
      break;
    default:
      report.set_local_failure(error.what());
  }
  return report;
}

}  // namespace

WorkerRun::WorkerRun(const WorkerContext& context, MeteredExecutor& executor,
                     MeteredNetwork& network, proto::job::RunId id,
                     proto::job::RunDefinition definition)
    : context_(context),
      executor_(executor),
      network_(network),
      id_(std::move(id)),
      definition_(std::move(definition)),
      options_(ParseJsonText(definition_.options_json()).get<TrainingOptions>()) {
  network_.ResetRate();
  Placement placement;
  *placement.mutable_nodes() = definition_.ingest_nodes();
  placement_ = std::make_shared<const Placement>(std::move(placement));
  const std::optional<uint32_t> index = FindLocalNode();
  restorer_.emplace(context_, executor_, definition_, index, [this] { SendStatus(); });
  try {
    restorer_->CheckMemoryBesideTransfer();
    if (!definition_.input_json().empty()) {
      CreateIngestHost();
      ingest_->SetPlacement(placement_, index, restorer_->ShouldIngest());
    }
  } catch (...) {
    Fail(GetCurrentError());
  }
  context_.loop.Post(scope_.Bind([this] { RunTick(); }));
}

WorkerRun::~WorkerRun() { ingest_.reset(); }

std::optional<uint32_t> WorkerRun::FindLocalNode() const {
  const NodeIdentity& identity = context_.link.GetIdentity();
  for (int index = 0; index < placement_->nodes_size(); ++index) {
    const proto::job::Node& node = placement_->nodes(index);
    if (node.incarnation() == identity.incarnation && node.name() == identity.name) return index;
  }
  return std::nullopt;
}

void WorkerRun::CreateIngestHost() {
  const auto on_state_changed = [this] {
    if (host_) host_->AddIngestedSegments(ingest_->ListSegments());
    SendStatus();
  };
  const auto on_cache_overflow = [this] {
    slot_failure_.emplace().set_cache_overflow(true);
    ResendReports();
  };
  ingest_.emplace(IngestHostContext{.worker = context_,
                                    .executor = executor_,
                                    .network = network_,
                                    .run = id_,
                                    .definition = definition_,
                                    .options = options_,
                                    .open_input = [this] { return restorer_->OpenInput(); },
                                    .on_state_changed = on_state_changed,
                                    .on_failed = [this](const Error& error) { FailIngest(error); },
                                    .on_cache_overflow = on_cache_overflow});
}

void WorkerRun::ReceiveCommand(const proto::job::Command& command, const Buffer& body) {
  if (command.kind() == proto::job::Command::SET_PLACEMENT) {
    restorer_->SetDataset(command.dataset());
    SetPlacement(ParseProto<Placement>(body.AsText()));
    if (ingest_ && !placement_->segments().empty()) ingest_->SetDatasetId(command.dataset().id());
  } else if (command.kind() == proto::job::Command::START_PASS) {
    AddPass(body, command.is_checkpoint());
    SetLag(command.lag());
    // The pass cannot end early until the coordinator knows that the late workers have it.
    if (const auto node = FindLocalNode(); node && IsLateNode(command.lag(), *node)) SendStatus();
  } else if (command.kind() == proto::job::Command::SET_LAG) {
    SetLag(command.lag());
  } else if (command.kind() == proto::job::Command::SAVE_PASS && host_) {
    host_->SetHeldPass({PassSpec::Decode(body), body, /*is_checkpoint=*/true});
  } else if (command.kind() == proto::job::Command::END_INGEST) {
    ingest_.reset();
  } else if (command.kind() == proto::job::Command::SEND_PASS) {
    SendPass(command.pass_digest());
  } else if (command.kind() == proto::job::Command::SAVE_AGAIN && host_) {
    host_->SaveShardsAgain();
  } else if (command.kind() == proto::job::Command::SET_CUT && host_) {
    host_->ReceiveCut(ParseProto<proto::visit::ColumnInventory>(body.AsText()));
  }
}

void WorkerRun::ReceiveFromPeer(PeerBatch batch) {
  if (!batch.message.ingest_header().empty() || batch.message.has_early_buffer_key()) {
    if (ingest_) ingest_->Receive(std::move(batch));
  } else if (host_) {
    host_->Receive(std::move(batch));
  } else {
    early_batches_.push_back(std::move(batch));
  }
}

void WorkerRun::SetPlacement(Placement placement) {
  if (placement.generation() <= placement_->generation()) return;
  // A run that was dropped and created again starts without nodes. It cannot tell which slots it
  // has begun, and their packets must not be sent twice.
  const bool knows_its_slots = !placement_->nodes().empty();
  placement_ = std::make_shared<const Placement>(std::move(placement));
  const std::optional<uint32_t> index = FindLocalNode();
  if (ingest_) ingest_->SetPlacement(placement_, index, knows_its_slots);
  if (!placement_->segments().empty()) {
    const std::vector<std::shared_ptr<SegmentData>> loaded_segments = restorer_->TakeSegments();
    if (!host_ && index) CreateHost(*index, loaded_segments);
  }
  if (!host_) return;
  host_->SetPlacement(placement_);
  if (ingest_) host_->AddIngestedSegments(ingest_->ListSegments());
  for (PeerBatch& batch : std::exchange(early_batches_, {})) host_->Receive(std::move(batch));
}

void WorkerRun::CreateHost(uint32_t local_node,
                           const std::vector<std::shared_ptr<SegmentData>>& segments) {
  ReplicaContext replica{
      .loop = context_.loop,
      .executor = executor_,
      .options = options_,
      .local_node = local_node,
      .replicas_per_worker = definition_.replicas_per_worker(),
      .memory_limit_bytes = context_.GetJobMemoryLimit(definition_.transfer_bytes()),
      .replica_count = definition_.replica_count()};
  if (definition_.has_audit_fraction()) replica.audit_fraction = definition_.audit_fraction();
  replica.column_part_count = context_.column_part_count;
  replica.store_blob = std::bind_front(&BlobService::Store, &context_.blobs);
  replica.send_report = [this](proto::job::Report report, std::vector<Buffer> attachments) {
    if (report.has_saved_shards()) SendStatus();  // The job's final counters.
    SendReport(std::move(report), std::move(attachments));
  };
  replica.on_failed = [this](const Error& error) { Fail(error); };
  const auto add_run = [this](const auto& trace) {
    return [this, &trace](auto event) {
      event.job_id = definition_.job_id();
      std::tie(event.run_term, event.run_sequence) = GetRunOrder(id_);
      trace(event);
    };
  };
  if (context_.on_progress) replica.on_progress = add_run(context_.on_progress);
  if (context_.on_visit) replica.on_visit = add_run(context_.on_visit);
  host_ = std::make_unique<ReplicaHost>(
      ReplicaHostContext{
          .replica = std::move(replica),
          .network = network_,
          .copy_executor = context_.copy_executor,
          .cache = *restorer_,
          .passes = passes_,
          .run = id_,
          .has_lease = [this] { return context_.link.HasLease(); },
          .get_busy_time = [this] { return executor_.GetTaskTime() / executor_.GetThreadCount(); },
          .on_replicas_changed = [this] { SendStatus(); },
          .find_early_keys =
              [this](uint32_t segment, const std::vector<Buffer>& buffers) {
                return ingest_ ? ingest_->FindEarlyKeys(segment, buffers)
                               : std::map<uint32_t, uint64_t>();
              },
          .take_early_buffer =
              [this](uint64_t key) { return ingest_ ? ingest_->TakeEarlyBuffer(key) : Buffer(); }},
      segments);
}

void WorkerRun::AddPass(const Buffer& encoded_spec, bool is_checkpoint) {
  if (!training_start_) {
    training_start_ = {context_.loop.GetTime(), executor_.GetTaskTime(), GetTrainingByteCount()};
  }
  PassOrder order{PassSpec::Decode(encoded_spec), encoded_spec, is_checkpoint};
  if (page_cache_ && GetPass() && order.spec.index > GetPass()->spec.index)
    ReleaseInBackground(executor_, std::move(page_cache_));
  passes_.AddPass(std::move(order));
}

void WorkerRun::SetLag(const PassLag& lag) {
  passes_.SetLag(lag);
  if (host_) host_->RequestPoll();
}

void WorkerRun::SendPass(const std::string& digest) {
  const auto send = [this](Buffer encoded_spec) {
    proto::job::Report report;
    report.set_pass_spec(true);
    SendReport(std::move(report), {std::move(encoded_spec)});
  };
  if (!digest.empty()) {
    pass_fetch_ = context_.blobs.Fetch(Digest::ParseHex(digest), send, &executor_);
  } else if (GetPass()) {
    send(GetPass()->encoded_spec);
  }
}

void WorkerRun::ResendReports() {
  if (failure_) SendReport(DescribeFailure(*failure_));
  if (slot_failure_) SendReport(*slot_failure_);
  SendStatus();
  if (host_) host_->ResendReports();
}

void WorkerRun::RunTick() {
  SendStatus(Urgency::kPeriodic);
  if (host_) host_->RequestPoll();  // The lease may have ended or resumed.
  context_.loop.PostAfter(
      std::max(kMinStatusInterval, kStatusIntervalPerNode * placement_->nodes_size()),
      scope_.Bind([this] { RunTick(); }));
}

void WorkerRun::SendStatus(Urgency urgency) {
  proto::job::Report report;
  proto::job::WorkerStatus& status = *report.mutable_status();
  if (ingest_) ingest_->DescribeState(status);
  status.set_has_stalled_read(has_stalled_read_);
  *status.mutable_restore() = restorer_->GetStatus();
  status.set_generation(placement_->generation());
  if (GetPass()) status.set_pass(GetPass()->spec.index);
  if (host_) host_->DescribeReplicas(status);
  AddStalledNodes(status);
  AddLinkUsage(status);
  const TimePoint now = context_.loop.GetTime();
  const Duration task_time = executor_.GetTaskTime();
  status.set_elapsed_seconds(ToSeconds(now.time_since_epoch()));
  status.set_task_seconds(ToSeconds(task_time));
  status.set_cpu_seconds(ToSeconds(context_.get_cpu_time()));
  status.set_loop_seconds(ToSeconds(context_.get_loop_time()));
  status.set_activity(MeasureActivity(status));
  if (training_start_) {
    status.set_training_bytes_sent(GetTrainingByteCount() - training_start_->byte_count);
    status.set_training_seconds(ToSeconds(now - training_start_->time));
    status.set_waiting_seconds(status.training_seconds() -
                               ToSeconds(task_time - training_start_->task_time) /
                                   static_cast<double>(executor_.GetThreadCount()));
  }
  SendReport(std::move(report), {}, urgency);
}

// Reads of the input and of stored segments count as progress, since they have their own timeouts.
proto::job::WorkerStatus::Activity WorkerRun::MeasureActivity(
    const proto::job::WorkerStatus& status) {
  using Status = proto::job::WorkerStatus;
  const bool has_tasks = executor_.HasUnfinishedTasks();
  const uint64_t task_count = executor_.CountFinishedTasks();
  const bool has_finished_task = std::exchange(finished_task_count_, task_count) < task_count;
  const bool has_used_cpu =
      std::exchange(cpu_seconds_, status.cpu_seconds()) < status.cpu_seconds();
  if (has_finished_task || (has_tasks && has_used_cpu) || is_reading_ || restorer_->IsLoading() ||
      (ingest_ && ingest_->IsLoadingSnapshot()) ||
      std::ranges::any_of(status.links(), [](const auto& link) { return link.sent_bytes() > 0; })) {
    return Status::PROGRESSING;
  }
  const bool is_fetching =
      restorer_->IsFetching() || (ingest_ && ingest_->IsFetching()) || (pass_fetch_ && !GetPass());
  return has_tasks || is_fetching ? Status::BLOCKED : Status::IDLE;
}

std::optional<uint32_t> WorkerRun::FindNode(const Address& address) const {
  for (int index = placement_->nodes_size() - 1; index >= 0; --index) {
    if (placement_->nodes(index).address() == address) return index;
  }
  return std::nullopt;
}

void WorkerRun::AddLinkUsage(proto::job::WorkerStatus& status) {
  status.set_send_rate(static_cast<float>(network_.GetPeakRate()));
  for (const MeteredNetwork::LinkUsage& usage : network_.TakeBusiestLinks(kMaxReportedLinkCount)) {
    const std::optional<uint32_t> node = FindNode(usage.peer);
    if (!node) continue;
    proto::job::LinkUsage& link = *status.add_links();
    link.set_node(*node);
    link.set_sent_bytes(usage.sent_bytes);
    link.set_busy_seconds(ToSeconds(usage.busy_time));
  }
}

void WorkerRun::AddStalledNodes(proto::job::WorkerStatus& status) const {
  std::set<Address> addresses;
  for (const Channel channel : kPeerChannels) {
    for (Address& address : network_.ListStalledPeers(channel, kStallTimeout)) {
      addresses.insert(std::move(address));
    }
  }
  for (const Address& address : addresses) {
    if (const std::optional<uint32_t> node = FindNode(address)) status.add_stalled_nodes(*node);
  }
}

uint64_t WorkerRun::GetTrainingByteCount() const {
  return network_.GetSentByteCount(Channel::kTraining) +
         network_.GetSentByteCount(Channel::kProgress) +
         network_.GetSentByteCount(Channel::kRepair);
}

void WorkerRun::SendReport(proto::job::Report report, std::vector<Buffer> attachments,
                           Urgency urgency) {
  *report.mutable_run() = id_;
  context_.link.Send(Topic::kJob, {report.SerializeAsString(), std::move(attachments)}, urgency);
}

void WorkerRun::FailIngest(const Error& error) {
  proto::job::Report report = DescribeFailure(error);
  // This worker's mount may be empty or outdated, so the coordinator lets another worker try.
  if (error.GetCode() == ErrorCode::kInvalidInput) report.set_input_failure(error.what());
  if (!report.has_local_failure() && !report.has_input_failure()) return Fail(error);
  spdlog::error("the ingest of job {} failed on this worker: {}", definition_.job_id(),
                error.what());
  report.set_slot_generation(placement_->generation());
  slot_failure_ = std::move(report);
  ResendReports();
}

void WorkerRun::Fail(const Error& error) {
  if (failure_) return;
  spdlog::error("job {} failed on this worker: {}", definition_.job_id(), error.what());
  failure_ = error;
  ResendReports();
}

}  // namespace dsgd
