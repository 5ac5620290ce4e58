#include "worker/transfer/transfer_service.h"

#include <nlohmann/json.hpp>

#include "base/json.h"
#include "base/proto.h"
#include "io/arrow_library.h"
#include "io/factor_source.h"
#include "io/location.h"
#include "io/model_layout.h"
#include "io/model_verification.h"
#include "io/versioned_location.h"
#include "model/metadata.h"
#include "protocol/transfer.pb.h"
#include "protocol/transfer_limits.h"
#include "worker/transfer/ranking_task.h"

namespace dsgd {
namespace {

using proto::transfer::Task;

constexpr Duration kProgressReportInterval = std::chrono::seconds(10);

// A restriction that is not found, or a directory that is not writable, may be on a mount that only
// this worker lacks.
bool IsRetryable(const Error& error, const Task& task) {
  const ErrorCode code = error.GetCode();
  return code == ErrorCode::kIo || code == ErrorCode::kUnavailable ||
         code == ErrorCode::kResourceExhausted ||
         (code == ErrorCode::kNotFound && task.kind() == Task::READ_ELIGIBILITY) ||
         (code == ErrorCode::kPermissionDenied && task.kind() == Task::PREPARE &&
          !IsS3Location(task.location()));
}

std::unique_ptr<FactorSource> OpenImportSource(const std::string& location,
                                               const AllowedRoots& roots,
                                               const TransferRuntime& runtime) {
  auto source = runtime.open_model(location, roots);
  if (source->GetMetadata().contains("shard")) {
    throw Error(ErrorCode::kInvalidInput, "{} holds only one --shard of the model", location);
  }
  const auto metadata = source->GetMetadata().get<ModelMetadata>();  // Throws if a key is missing.
  if (metadata.dataset.grid_size > kMaxGridSize) {
    throw Error(ErrorCode::kInvalidInput, "model.json has grid_size {}, and the limit is {}",
                metadata.dataset.grid_size, kMaxGridSize);
  }
  VerifyMetadata(source->GetMetadata());
  return source;
}

// Stripes are alike, except for smaller ones that hold a heavy id, so a sample suffices.
uint64_t EstimateMaxStripeRowCount(const FactorSource& source) {
  constexpr uint32_t kSampledStripeCount = 8;
  const uint32_t sample_count = std::min(kSampledStripeCount, source.GetPartCount());
  uint64_t row_count = source.FactorSource::EstimateRowCount(0);
  for (uint32_t index = 0; index < sample_count; ++index) {
    row_count =
        std::max(row_count, source.EstimateRowCount(index * source.GetPartCount() / sample_count));
  }
  return row_count;
}

Buffer ReadPairBlob(const Task& task, const AllowedRoots& roots) {
  const std::string path = GetPairDirectory(task.location()) + "/" + task.shard_digest();
  const std::string content =
      GetArrowLibrary().read_whole_file(ResolveLocation(path, roots), roots);
  if (Digest::Compute(content).ToHex() != task.shard_digest())
    throw Error(ErrorCode::kCorruption, "{} does not match the digest in its name", path);
  return Buffer::CopyFrom(content);
}

}  // namespace

struct TransferService::Operation {
  void SetError(const Error& error) {
    result.set_error(error.what());
    result.set_is_retryable(IsRetryable(error, task));
  }

  Task task;
  MemoryAdmission::Reservation reservation;
  std::string catalog_id;  // Identifies the owner of a versioned root.
  Buffer metadata_text;
  Buffer shard;                     // The blob that a task writes to a location, or has read.
  Buffer item_catalog;              // The output of SPLIT_ITEMS, or the input of RANK_SEGMENT.
  std::vector<Buffer> item_chunks;  // The output of SPLIT_ITEMS.
  std::function<void()> check_cancellation;  // Thread-safe.
  proto::transfer::Result result;
  std::atomic<bool> has_progressed = false;
  bool is_finished = false;
};

TransferService::TransferService(EventLoop& loop, CoordinatorLink& link, BlobService& blobs,
                                 AllowedRoots roots, TransferRuntime runtime)
    : loop_(loop),
      link_(link),
      blobs_(blobs),
      roots_(std::move(roots)),
      runtime_(std::move(runtime)) {
  link_.SetHandler(Topic::kTransfers, {[this] {
                                         check_scope_.CancelAll();
                                         CancelTasks();
                                       },
                                       [this](const Packet& packet) { ReceiveTask(packet); }});
}

TransferService::~TransferService() { link_.SetHandler(Topic::kTransfers, {}); }

void TransferService::ReceiveTask(const Packet& packet) {
  const auto operation = std::make_shared<Operation>();
  const Task& task = operation->task = ParseProto<Task>(packet.header);
  operation->catalog_id = link_.GetCatalogId();
  if (!packet.attachments.empty()) operation->metadata_text = packet.attachments.front();
  if (packet.attachments.size() > 1) operation->item_catalog = packet.attachments[1];
  if (task.kind() == Task::CHECK) return StartCheck(operation);
  if (task.kind() == Task::CANCEL) return CancelTasks();
  if (std::exchange(attempt_id_, task.attempt_id()) != task.attempt_id()) CancelTasks();
  if (task.memory_bytes() == 0) return FetchInput(operation);
  admission_.AddRequest(
      {task.memory_bytes(),
       [this, operation](MemoryAdmission::Reservation reservation) {
         operation->reservation = std::move(reservation);
         FetchInput(operation);
       },
       [this, operation](const Error& error) {
         operation->SetError(error);
         operation->result.set_lacks_memory(error.GetCode() == ErrorCode::kResourceExhausted);
         operation->result.set_exceeds_memory_limit(!operation->result.lacks_memory());
         SendResult(*operation);
       }});
}

void TransferService::FetchInput(const OperationPointer& operation) {
  const Task& task = operation->task;
  if (task.kind() != Task::WRITE_STRIPE && task.kind() != Task::WRITE_PAIRS)
    return StartOperation(operation);
  fetch_handles_.push_back(blobs_.Fetch(Digest::ParseHex(task.shard_digest()),
                                        scope_.Bind([this, operation](Buffer shard) {
                                          operation->shard = std::move(shard);
                                          StartOperation(operation);
                                        })));
}

// A running task cannot be interrupted, and may be blocked on an unresponsive mount.
void TransferService::CancelTasks() {
  ++cancellation_count_;
  scope_.CancelAll();
  admission_.CancelRequests();
  fetch_handles_.clear();
  if (pool_) pool_->ReplaceBusyThreads();
}

// A check waits neither for a transfer nor for an earlier check that hangs.
Executor& TransferService::GetExecutor(bool is_check) {
  if (runtime_.executor != nullptr) return *runtime_.executor;
  std::unique_ptr<ThreadPool>& pool = is_check ? check_pool_ : pool_;
  if (!pool) pool = std::make_unique<ThreadPool>(is_check ? 1 : kMaxTransferTasksPerWorker);
  if (is_check) pool->ReplaceBusyThreads();
  return *pool;
}

void TransferService::StartCheck(const OperationPointer& operation) {
  RunInBackground(
      GetExecutor(/*is_check=*/true), loop_, [this, operation] { RunOperation(*operation, [] {}); },
      check_scope_.Bind([this, operation](const std::optional<Error>& error) {
        if (error) operation->SetError(*error);
        SendResult(*operation);
      }));
}

void TransferService::StartOperation(const OperationPointer& operation) {
  // Without a lease, the task may be one that the coordinator has given to another worker.
  if (!link_.HasLease()) {
    return loop_.PostAfter(kHeartbeatInterval,
                           scope_.Bind([this, operation] { StartOperation(operation); }));
  }
  operation->check_cancellation = [this, count = cancellation_count_.load()] {
    if (count != cancellation_count_) throw Error(ErrorCode::kUnavailable, "cancelled");
  };
  const auto run_operation = [this, operation] {
    const auto report_progress = [&] {
      operation->check_cancellation();
      operation->has_progressed = true;
    };
    report_progress();
    RunOperation(*operation, report_progress);
  };
  const auto finish_operation = [this, operation](const std::optional<Error>& error) {
    operation->is_finished = true;
    Buffer shard = std::exchange(operation->shard, {});
    if (error) {
      operation->SetError(*error);
    } else if (!operation->result.shard_digest().empty()) {
      return blobs_.Store(Digest::ParseHex(operation->result.shard_digest()), std::move(shard),
                          scope_.Bind([this, operation] { SendResult(*operation); }));
    } else if (!operation->item_chunks.empty()) {
      return StoreItemChunks(operation);
    }
    SendResult(*operation);
  };
  RunInBackground(GetExecutor(/*is_check=*/false), loop_, run_operation,
                  scope_.Bind(finish_operation));
  if (operation->task.has_segment() || operation->task.kind() == Task::READ_ELIGIBILITY)
    ScheduleProgressReport(operation);
}

void TransferService::StoreItemChunks(const OperationPointer& operation) {
  const auto unwritten_count = std::make_shared<size_t>(operation->item_chunks.size());
  for (int index = 0; Buffer& chunk : std::exchange(operation->item_chunks, {})) {
    blobs_.Store(Digest::ParseHex(operation->result.chunk_digests(index++)), std::move(chunk),
                 scope_.Bind([this, operation, unwritten_count] {
                   if (--*unwritten_count == 0) SendResult(*operation);
                 }));
  }
}

void TransferService::ScheduleProgressReport(const OperationPointer& operation) {
  loop_.PostAfter(kProgressReportInterval, scope_.Bind([this, operation] {
    if (operation->is_finished) return;
    ScheduleProgressReport(operation);
    if (!operation->has_progressed.exchange(false)) return;
    proto::transfer::Result result;
    *result.mutable_task() = operation->task;
    result.set_is_unfinished(true);
    link_.Send(Topic::kTransfers, {result.SerializeAsString()});
  }));
}

void TransferService::RunOperation(Operation& operation,
                                   const std::function<void()>& report_progress) const {
  const Task& task = operation.task;
  if (task.kind() == Task::INSPECT) {
    const std::string location = ResolveLocation(
        FindModelDirectory(ResolveLocation(task.location(), roots_), roots_), roots_);
    operation.result.set_model_directory(location);
    const auto source = OpenImportSource(location, roots_, runtime_);
    const Buffer text = Buffer::CopyFrom(source->GetMetadata().dump());
    if (text.size() > kMaxImportedManifestBytes) {
      throw Error(ErrorCode::kInvalidInput,
                  "model.json is too large: it has {} bytes, and the limit is {}", text.size(),
                  kMaxImportedManifestBytes);
    }
    operation.metadata_text = text;
    operation.result.set_max_stripe_row_count(EstimateMaxStripeRowCount(*source));
    return;
  }
  const Json metadata = ParseJsonText(std::exchange(operation.metadata_text, {}).AsText());
  const RankingTaskContext ranking{task,   metadata,        link_.GetIdentity(),         loop_,
                                   blobs_, report_progress, operation.check_cancellation};
  if (task.kind() == Task::READ_ELIGIBILITY)
    return RunEligibilityTask(ranking, roots_, operation.result);
  if (task.kind() == Task::CHECK) {
    CheckItemRestrictions(task, roots_);
    // Whether the location has this version's table depends on the eligibility_id.
    if (!metadata.is_null() && (task.has_exclude_file() || !task.group_items().empty())) return;
  }
  if (task.kind() == Task::SPLIT_ITEMS) {
    ItemChunks chunks = RunSplitTask(ranking);
    for (const auto& chunk : chunks.catalog.chunks())
      operation.result.add_chunk_digests(chunk.digest());
    operation.item_catalog = Buffer::CopyFrom(chunks.catalog.SerializeAsString());
    operation.item_chunks = std::move(chunks.blobs);
    return;
  }
  if (task.kind() == Task::READ_PAIRS) {
    operation.shard = ReadPairBlob(task, roots_);
    operation.result.set_shard_digest(task.shard_digest());
    return;
  }
  if (task.kind() == Task::READ_STRIPE) {
    const auto source = OpenImportSource(task.location(), roots_, runtime_);
    if (source->GetMetadata() != metadata) {
      throw Error(ErrorCode::kUnavailable, "{} was replaced during the import", task.location());
    }
    RebuiltShard shard = RebuildShard(*source, task.stripe(), operation.check_cancellation);
    operation.result.set_shard_digest(Digest::Compute(shard.encoded.AsText()).ToHex());
    operation.result.set_is_exact(shard.is_exact);
    for (const Side side : {Side::kUsers, Side::kItems}) {
      auto& part = *(side == Side::kUsers ? operation.result.mutable_users()
                                          : operation.result.mutable_items());
      part.set_row_count(shard.summary[static_cast<size_t>(side)].row_count);
      part.set_hash(shard.summary[static_cast<size_t>(side)].hash);
    }
    operation.shard = std::move(shard.encoded);
    return;
  }
  if (task.kind() == Task::PREPARE) {
    operation.result.set_model_directory(ResolveLocation(task.location(), roots_));
  }
  const auto output =
      runtime_.open_output({task.location(),
                            task.attempt_id(),
                            metadata,
                            task.top_k(),
                            task.model(),
                            task.version(),
                            task.last_version(),
                            task.keep_versions(),
                            task.overwrites(),
                            operation.catalog_id,
                            task.eligibility_id(),
                            report_progress,
                            {task.kept_digests().begin(), task.kept_digests().end()}},
                           roots_);
  if (task.kind() == Task::CHECK) output->Check();
  if (task.kind() == Task::PREPARE) output->Prepare();
  if (task.kind() == Task::PROBE) output->Probe();
  if (task.kind() == Task::WRITE_STRIPE) {
    output->WriteStripe(task.stripe(), Shard::Decode(operation.shard));
  }
  if (task.kind() == Task::WRITE_PAIRS)
    output->WritePairBlob(Digest::ParseHex(task.shard_digest()), operation.shard);
  if (task.kind() == Task::RANK_SEGMENT) {
    RunRankingTask(ranking, std::exchange(operation.item_catalog, {}), *output, operation.result);
  }
  if (task.kind() == Task::COMMIT) {
    for (const std::string& warning : output->Commit()) operation.result.add_warnings(warning);
  }
  if (task.kind() == Task::DISCARD) output->Discard();
}

void TransferService::SendResult(Operation& operation) {
  proto::transfer::Result result = operation.result;
  *result.mutable_task() = operation.task;
  link_.Send(Topic::kTransfers,
             {result.SerializeAsString(), {operation.metadata_text, operation.item_catalog}});
  operation.reservation.reset();
  admission_.AdmitRequests();
}

}  // namespace dsgd
