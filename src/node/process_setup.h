// Process-wide settings of a node, and the resources of its host.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "base/event_loop.h"
#include "base/release_handle.h"

namespace dsgd {

// Sets up logging, signals, the descriptor limit and the allocator. SIGTERM and SIGINT then exit at
// once, which a node survives like a crash.
void SetUpNodeProcess(const std::string& node_name);

// From now on, the first SIGTERM calls `on_notice` on `loop` instead. The process exits at a second
// signal, and a second after `grace_seconds` even if `loop` hangs, unless that is negative.
void DeferTermination(EventLoop& loop, int32_t grace_seconds, std::function<void()> on_notice);

// Raises RLIMIT_NOFILE to its hard limit.
void RaiseDescriptorLimit();

// Until the result is released, heaps grow in large steps and keep their free pages. By default a
// thread's heap grows in thousands of mprotect calls, each of which waits for the page faults of
// all other threads (journal/design/ingest-shuffle.md).
[[nodiscard]] ReleaseHandle ReserveHeapInLargeSteps();

// From now on, returns free heap memory to the system whenever the process becomes idle.
void TrimHeapWhenIdle(EventLoop& loop, Executor& executor);

// Returns the host's RAM, or the lowest limit of this process's cgroups if that is less. The
// parameters are for tests.
uint64_t GetHostMemoryBytes(const std::filesystem::path& cgroup_file = "/proc/self/cgroup",
                            const std::filesystem::path& cgroup_root = "/sys/fs/cgroup");

std::filesystem::path GetExecutablePath();

}  // namespace dsgd
