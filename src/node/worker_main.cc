#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/cpu_time.h"
#include "ingest/memory_guard.h"
#include "ingest/spill_space.h"
#include "node/node_main.h"
#include "node/node_runtime.h"
#include "node/process_setup.h"
#include "node/progress_trace.h"
#include "node/worker_metrics.h"
#include "worker/departure.h"
#include "worker/transfer/transfer_service.h"
#include "worker/worker.h"

namespace dsgd {

void RunWorkerNode(const NodeConfig& config) {
  SetUpNodeProcess(config.name);
  if (!config.token.empty()) {
    spdlog::warn(
        "{} has the API token, which no worker needs: run `dsgd cluster replace-credentials`",
        config.GetPath().string());
  }
  NodeRuntime runtime(config);
  SetProcessMemoryLimit(runtime.identity.memory_limit_bytes);
  // With its own threads, so that it never delays a blob: one for a write, and the others for
  // reads, which also verify digests.
  ThreadPool segment_pool(1 + runtime.compute_pool.GetThreadCount());
  const uint64_t cache_bytes = config.segment_cache_bytes < 0
                                   ? runtime.identity.memory_limit_bytes
                                   : static_cast<uint64_t>(config.segment_cache_bytes);
  SetSpillSpace(config.GetDataDirectory(), cache_bytes);
  const auto prefetch_file = [directory = config.GetDataDirectory() / "segments"](
                                 const std::string& name) { PosixDisk(directory).ReadFile(name); };
  SegmentStore segments(runtime.loop, runtime.blob_disk, segment_pool,
                        {cache_bytes, DSGD_VERSION, prefetch_file});
  // Four threads encode and decode about 2 GB/s.
  ThreadPool copy_pool(std::min<size_t>(runtime.identity.thread_count, 4));
  const Worker worker(
      {.loop = runtime.loop,
       .network = runtime.network,
       .executor = runtime.compute_pool,
       .copy_executor = copy_pool,
       .link = runtime.link,
       .blobs = runtime.blobs,
       .segments = segments,
       .allowed_roots = config.allowed_roots,
       .on_progress = OpenProgressTrace(config),
       .on_visit = OpenVisitTrace(config),
       .get_cpu_time = [&runtime] { return runtime.compute_pool.GetCpuTime(); },
       .get_loop_time = GetThreadCpuTime,
       .replace_busy_threads = [&runtime] { runtime.compute_pool.ReplaceBusyThreads(); },
       .reserve_ingest_heap = ReserveHeapInLargeSteps});
  TransferService transfers(runtime.loop, runtime.link, runtime.blobs, config.allowed_roots);
  RegisterWorkerMetricsRoute(runtime);
  DeferTermination(runtime.loop, config.shutdown_grace_seconds, [&] {
    std::optional<Duration> grace_period;
    if (config.shutdown_grace_seconds >= 0)
      grace_period = std::chrono::seconds(config.shutdown_grace_seconds);
    StartDeparture(runtime.loop, runtime.link, grace_period, [] { _exit(0); });
  });
  runtime.Serve();
}

}  // namespace dsgd
