#include <CLI/CLI.hpp>
#include <chrono>
#include <nlohmann/json.hpp>

#include "base/event_loop.h"
#include "base/thread_pool.h"
#include "cli/commands.h"
#include "cli/job_display.h"
#include "cli/model_directory_options.h"
#include "cli/shared_options.h"
#include "engine/buffer_limits.h"
#include "ingest/memory_guard.h"
#include "ingest/memory_limit.h"
#include "ingest/spill_space.h"
#include "io/factor_source.h"
#include "io/model_writer.h"
#include "local/local_training.h"
#include "model/pass.h"
#include "node/process_setup.h"
#include "ranking/temporary_file.h"

namespace dsgd {
namespace {

using Clock = std::chrono::steady_clock;

struct TrainArguments {
  LocalTrainingSpec spec;
  std::string output_location;
  bool overwrites = false;
  std::string warm_start_location;
  bool allows_unverified = false;
  size_t thread_count = 0;
  ProgressFormat progress_format = ProgressFormat::kAuto;
};

void TrainModel(const TrainArguments& arguments, JobStatus& status) {
  ReleaseHandle heap_reservation = ReserveHeapInLargeSteps();
  SetProcessMemoryLimit(arguments.spec.memory_limit_bytes);
  SetSpillSpace(GetTemporaryDirectory(), arguments.spec.memory_limit_bytes);
  const auto model_output =
      ModelOutput::Open(arguments.output_location, {.overwrites = arguments.overwrites});
  ThreadPool pool(arguments.thread_count);
  // With large steps, every thread's heap would keep the pages of the matrices that it once held.
  if (GetMaxFinishingStripeCount(arguments.spec.options.rank, 0) < pool.GetThreadCount())
    heap_reservation.reset();
  ProgressDisplay display(arguments.progress_format);
  display.Update(status);

  LocalTrainingSpec spec = arguments.spec;
  if (!arguments.warm_start_location.empty()) {
    const auto warm_start =
        OpenVerifiedModelDirectory(arguments.warm_start_location, arguments.allows_unverified);
    spec.warm_start_metadata = warm_start->GetMetadata().get<ModelMetadata>();
    const ModelMetadata& metadata = *spec.warm_start_metadata;
    CheckMemoryLimit(
        (metadata.dataset.user_count + metadata.dataset.item_count) * GetRowBytes(metadata.options),
        spec.memory_limit_bytes);
    spec.initial_shards = RebuildShards(*warm_start, pool);
  }
  LocalModel model = RunLocalTraining(spec, pool, status, [&] { display.Update(status); });

  const TimePoint commit_start = Clock::now();
  status.state = JobState::kCommitting;
  display.Update(status);
  const auto take_shard = [&](uint32_t stripe) { return std::move(model.shards[stripe]); };
  WriteModel(model.metadata, model.metadata.dataset.grid_size, take_shard, {}, pool, *model_output);
  status.SetCommitted(model.metadata);
  status.seconds.commit = ToSeconds(Clock::now() - commit_start);
  display.Update(status);
}

void RunTrain(const TrainArguments& arguments, const Output& output) {
  ValidateOptions(arguments.spec.options);
  ValidateInputOptions(arguments.spec.input);
  const TimePoint start = Clock::now();
  JobStatus status{
      .job_id = "local", .state = JobState::kIngesting, .output = arguments.output_location};
  try {
    TrainModel(arguments, status);
  } catch (...) {
    const Error error = GetCurrentError();
    if (error.GetCode() == ErrorCode::kInvalidArgument) throw;
    status.SetFailed(error.what());
  }
  status.seconds.total = ToSeconds(Clock::now() - start);
  if (!PrintJobStatus(status, output)) throw ReportedFailure();
}

}  // namespace

void AddTrainCommand(CLI::App& app) {
  auto arguments = std::make_shared<TrainArguments>();
  CLI::App& command =
      AddCommand(app, "train", "Train in this process, to the same bits as a cluster",
                 BindArguments(RunTrain, arguments));
  AddTrainingOptions(command, arguments->spec.input, arguments->spec.options);
  command.add_option("--output", arguments->output_location, "Model directory or s3:// prefix")
      ->required();
  AddOverwriteFlag(command, arguments->overwrites);
  command.add_option("--warm-start", arguments->warm_start_location,
                     "Align with this model directory; ratings also start from its rows");
  AddAllowUnverifiedFlag(command, arguments->allows_unverified);
  command
      .add_option("--memory-limit", arguments->spec.memory_limit_bytes,
                  "Fail if training needs more memory than this, such as 16GiB")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true));
  AddThreadsOption(command, arguments->thread_count);
  AddProgressOption(command, arguments->progress_format);
}

}  // namespace dsgd
