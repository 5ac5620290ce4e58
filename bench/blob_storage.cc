// Measures blob storage: durable writes to a directory under TMPDIR, and the coordinator's
// bookkeeping for a large simulated cluster. See journal/design/blob-storage.md.
#include <benchmark/benchmark.h>
#include <unistd.h>

#include <deque>
#include <filesystem>

#include "base/thread_pool.h"
#include "blob/blob_directory.h"
#include "blob/blob_service.h"
#include "blob/blob_store.h"
#include "coordinator/membership/membership.h"
#include "net/asio_event_loop.h"
#include "protocol/coordinator_link.h"
#include "support/simulation/simulated_meta_store.h"
#include "support/simulation/simulated_network.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// Arguments: the number of blobs, KiB per blob and disk threads.
struct WriteWorkload {
  explicit WriteWorkload(const benchmark::State& state) : threads(state.range(2)) {
    for (int64_t index = 0; index < state.range(0); ++index) {
      std::string content(state.range(1) << 10, 'x');
      content.replace(0, 20, fmt::format("{:020}", index));
      blobs.emplace_back(Digest::Compute(content), Buffer::CopyFrom(content));
    }
  }
  ~WriteWorkload() { std::filesystem::remove_all(directory); }

  const std::string directory =
      std::filesystem::temp_directory_path() / fmt::format("dsgd_blob_storage_{}", getpid());
  PosixDisk disk{directory};
  std::vector<std::pair<Digest, Buffer>> blobs;
  ThreadPool threads;
};

// The alternative to BlobStore's batching: each blob syncs the directory itself.
void WriteWithOwnDirectorySync(benchmark::State& state) {
  WriteWorkload workload(state);
  while (state.KeepRunning()) {
    RunParallelFor(workload.threads, workload.blobs.size(), [&](size_t index) {
      const std::string name = Digest::Compute(workload.blobs[index].second.AsText()).ToHex();
      workload.disk.WriteFile(name + ".tmp", workload.blobs[index].second);
      workload.disk.SyncFile(name + ".tmp");
      workload.disk.RenameFile(name + ".tmp", name);
      workload.disk.SyncDirectory();
    });
  }
}

void WriteWithBlobStore(benchmark::State& state) {
  AsioEventLoop loop;
  WriteWorkload workload(state);
  size_t stored_count = 0;
  const auto count_copies = [&](const std::vector<BlobCopy>& copies) {
    stored_count += copies.size();
    if (stored_count == workload.blobs.size()) loop.Stop();
  };
  BlobStore store(loop, workload.disk, workload.threads,
                  {count_copies, [](const Digest&) {}, [](const std::string&) {}, [] {}});
  while (state.KeepRunning()) {
    for (const auto& [digest, content] : workload.blobs) store.Write(digest, content);
    loop.Run();
  }
}

// Lists blobs without storing them. They are so large that a read which never ends is no fault.
class ListingDisk : public Disk {
 public:
  void WriteFile(const std::string&, const Buffer&) override {}
  void SyncFile(const std::string&) override {}
  void RenameFile(const std::string&, const std::string&) override {}
  void RemoveFile(const std::string&) override {}
  void SyncDirectory() override {}
  uint64_t GetFreeBytes() override { return UINT64_MAX; }

  Buffer ReadFile(const std::string&) override { return {}; }

  std::vector<FileEntry> ListFiles() override {
    std::vector<FileEntry> files;
    files.reserve(blob_indices.size());
    for (const uint32_t index : blob_indices)
      files.push_back({GetBlobName(index), uint64_t{1} << 40});
    return files;
  }

  static Digest GetDigest(uint32_t index) { return Digest::Compute(std::to_string(index)); }
  static std::string GetBlobName(uint32_t index) { return GetDigest(index).ToHex() + ".blob"; }

  std::vector<uint32_t> blob_indices;
};

struct ReportingNode {
  ReportingNode(SimulatedLinks& links, const std::string& name)
      : process(links.simulator),
        network(links, process, name),
        link({.name = name, .failure_domain = name, .address = name}, {"meta"}, process, network),
        disk_executor(links.simulator) {}

  SimulatedProcess process;
  SimulatedNetwork network;
  CoordinatorLink link;
  ListingDisk disk;
  SimulatedProcess disk_executor;
  BlobService blobs{process, network, link, disk, disk_executor};
};

// Returns the seconds that the simulation takes until `is_done`, and its longest event.
std::pair<double, double> TimeSimulation(Simulator& simulator,
                                         const std::function<bool()>& is_done) {
  const TimePoint start = Clock::now();
  TimePoint previous = start;
  Duration longest{};
  DSGD_CHECK(simulator.RunUntil(
      [&] {
        const TimePoint now = Clock::now();
        longest = std::max(longest, now - std::exchange(previous, now));
        return is_done();
      },
      10min));
  return {ToSeconds(previous - start), ToSeconds(longest)};
}

// A new leader of 1,000 nodes learns of range(0) versions of range(1) shards, then loses a node.
// A job needs one of the versions at once. The times include the work of the nodes.
void TakeOverDirectory(benchmark::State& state) {
  constexpr size_t kNodeCount = 1000;
  Simulator simulator(0);
  SimulatedLinks links{simulator};
  SimulatedEtcd etcd{simulator};
  std::deque<ReportingNode> nodes;
  for (size_t index = 0; index < kNodeCount; ++index)
    nodes.emplace_back(links, std::to_string(index));
  std::vector<std::vector<Digest>> versions(state.range(0));
  for (uint32_t index = 0; index < state.range(0) * state.range(1); ++index) {
    versions[index / state.range(1)].push_back(ListingDisk::GetDigest(index));
    for (size_t copy = 0; copy < 3; ++copy) {
      nodes[(index + copy) % kNodeCount].disk.blob_indices.push_back(index);
    }
  }
  simulator.RunFor(1s);  // The nodes list their disks. They scrub nothing.
  for (ReportingNode& node : nodes) node.disk_executor.Pause();
  SimulatedProcess process(simulator);
  SimulatedNetwork network(links, process, "meta");
  SimulatedMetaStore store(etcd, process);
  Membership membership(1, process, network);
  BlobDirectory directory(process, membership, [&store](auto on_confirmed) {
    store.Commit({}, std::move(on_confirmed));
  });
  std::vector<ReleaseHandle> references = {directory.AddReference(versions.back(), false)};
  // As VersionCatalog does, it references one version per read of the store.
  ReleaseHandle deferral = directory.DeferSettling();
  const std::function<void()> reference_next_version = [&] {
    if (references.size() > versions.size()) return deferral.reset();
    references.push_back(directory.AddVersionReference(versions[references.size() - 1]));
    store.Commit({}, reference_next_version);
  };
  while (state.KeepRunning()) {
    reference_next_version();
    const auto job =
        TimeSimulation(simulator, [&] { return directory.AreDurable(versions.back()); });
    const auto rest = TimeSimulation(simulator, [&] {
      return directory.IsSettled() && directory.CountUnderReplicatedBlobs() == 0;
    });
    state.counters["job_located_s"] = job.first;
    state.counters["inventories_s"] = job.first + rest.first;
    state.counters["longest_event_s"] = std::max(job.second, rest.second);
    simulator.RunFor(20s);  // The review of all blobs ends.
    nodes.pop_back();
    state.counters["node_loss_event_s"] =
        TimeSimulation(simulator, [&] { return directory.CountUnderReplicatedBlobs() > 0; }).second;
  }
}

void ConfigureWrites(benchmark::Benchmark* benchmark) {
  benchmark->ArgNames({"blobs", "KiB", "threads"})
      ->Args({96, 64, 1})
      ->Args({96, 64, 4})
      ->Args({96, 4096, 1})
      ->Args({96, 4096, 4})
      ->Iterations(1)
      ->UseRealTime()
      ->Unit(benchmark::kMillisecond);
}

BENCHMARK(WriteWithOwnDirectorySync)->Apply(ConfigureWrites);
BENCHMARK(WriteWithBlobStore)->Apply(ConfigureWrites);
BENCHMARK(TakeOverDirectory)
    ->Args({30, 2048})
    ->Args({1000, 2048})
    ->Args({1000, 4096})
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace dsgd

BENCHMARK_MAIN();
