#include "node/process_setup.h"

#include <malloc.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <fstream>

#include "base/cgroups.h"
#include "base/cpu_time.h"
#include "base/release_handle.h"
#include "node/json_log.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTrimInterval = 1s;
// An interval with less CPU time is idle. Heartbeats and the scrub of blobs stay below it.
constexpr Duration kIdleCpuTime = 50ms;

constexpr Duration kNoticePollInterval = 50ms;

// For the signal handler.
std::atomic<int32_t> termination_grace_seconds = 0;
std::atomic<bool> has_termination_notice = false;

void HandleTermination(int number) {
  if (number != SIGTERM || termination_grace_seconds == 0 || has_termination_notice.exchange(true))
    _exit(0);
  if (termination_grace_seconds > 0) alarm(static_cast<uint32_t>(termination_grace_seconds) + 1);
}

void PollNotice(EventLoop& loop, std::function<void()> on_notice) {
  if (has_termination_notice) return on_notice();
  loop.PostAfter(kNoticePollInterval,
                 [&loop, on_notice = std::move(on_notice)] { PollNotice(loop, on_notice); });
}

void ReserveHeapInSmallSteps() {
  mallopt(M_TOP_PAD, 128 << 10);
  mallopt(M_MMAP_THRESHOLD, 2 << 20);
}

void ConfigureAllocator() {
  // Each arena keeps up to the trim threshold of free memory, which malloc_trim does not release.
  // Left to itself, glibc raises that threshold to 64 MB and uses 8 arenas per CPU.
  mallopt(M_ARENA_MAX, 8);
  mallopt(M_TRIM_THRESHOLD, 2 << 20);
  ReserveHeapInSmallSteps();
  // Arrow's own allocator keeps tens of megabytes after a read. In Arrow 25.0.0 it also crashes
  // once the thread that loaded the library has exited (apache/arrow issue 50471).
  setenv("ARROW_DEFAULT_MEMORY_POOL", "system", /*overwrite=*/1);
}

void ScheduleTrim(EventLoop& loop, Executor& executor, Duration cpu_time_at_trim) {
  loop.PostAfter(kTrimInterval, [&loop, &executor, cpu_time_at_trim, start = GetProcessCpuTime()] {
    const Duration now = GetProcessCpuTime();
    const bool should_trim = now - start < kIdleCpuTime && now - cpu_time_at_trim > kIdleCpuTime;
    if (should_trim) executor.Submit([] { malloc_trim(0); });
    ScheduleTrim(loop, executor, should_trim ? now : cpu_time_at_trim);
  });
}

}  // namespace

void SetUpNodeProcess(const std::string& node_name) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("node"));
  spdlog::set_formatter(MakeJsonLogFormatter(node_name));
  spdlog::cfg::load_env_levels();
  // The failed write reports the error instead.
  for (const int number : {SIGPIPE, SIGXFSZ}) std::signal(number, SIG_IGN);
  for (const int number : {SIGTERM, SIGINT, SIGALRM}) std::signal(number, HandleTermination);
  RaiseDescriptorLimit();
  ConfigureAllocator();
}

void DeferTermination(EventLoop& loop, int32_t grace_seconds, std::function<void()> on_notice) {
  termination_grace_seconds = grace_seconds;
  PollNotice(loop, std::move(on_notice));
}

void RaiseDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

ReleaseHandle ReserveHeapInLargeSteps() {
  mallopt(M_TOP_PAD, 64 << 20);
  mallopt(M_MMAP_THRESHOLD, 32 << 20);  // M_TOP_PAD stops the adjustment of this threshold.
  return MakeReleaseHandle(ReserveHeapInSmallSteps);
}

void TrimHeapWhenIdle(EventLoop& loop, Executor& executor) { ScheduleTrim(loop, executor, 0s); }

uint64_t GetHostMemoryBytes(const std::filesystem::path& cgroup_file,
                            const std::filesystem::path& cgroup_root) {
  uint64_t bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  for (const auto& directory : ListCgroupDirectories(cgroup_file, cgroup_root, "memory")) {
    for (const char* name : {"memory.max", "memory.limit_in_bytes"}) {
      uint64_t limit = 0;
      if (std::ifstream(directory / name) >> limit) bytes = std::min(bytes, limit);
    }
  }
  return bytes;
}

std::filesystem::path GetExecutablePath() {
  return std::filesystem::read_symlink("/proc/self/exe");
}

}  // namespace dsgd
