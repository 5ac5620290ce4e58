#include <gmock/gmock.h>

#include "unit/coordinator/storage_cluster.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

// worker-3 fetches blobs one after another, as a ranking task does. Returns the virtual time.
Duration MeasureSequentialFetches(const std::function<void(SimulatedLinks&)>& inject_fault) {
  StorageCluster cluster(4, 4);
  std::vector<Digest> digests;
  for (char letter = 'A'; letter <= 'z'; ++letter) {
    digests.push_back(
        cluster.Store(std::string(10'000, letter), {"worker-0", "worker-1", "worker-2"}));
  }
  const auto reference = cluster.leader->blobs.AddReference(digests, /*is_urgent=*/false);
  cluster.simulator.RunFor(1s);
  inject_fault(cluster.links);
  const TimePoint start_time = cluster.simulator.GetTime();
  for (const Digest& digest : digests) {
    bool is_fetched = false;
    const auto fetch = cluster.processes.at("worker-3").blobs.Fetch(digest, [&](const Buffer&) {
      is_fetched = true;
    });
    EXPECT_TRUE(cluster.simulator.RunUntil([&] { return is_fetched; }, 60s));
  }
  return cluster.simulator.GetTime() - start_time;
}

TEST(BlobSourceTest, EachUnreachableSourceDelaysOneFetch) {
  const Duration duration = MeasureSequentialFetches([](SimulatedLinks& links) {
    for (const char* source : {"worker-0", "worker-1"}) {
      links.blocked.emplace(source, "worker-3");
      links.blocked.emplace("worker-3", source);
    }
  });
  EXPECT_LT(ToSeconds(duration), 10);
}

TEST(BlobSourceTest, ASourceThatLosesLargePacketsDelaysOneFetch) {
  const Duration duration = MeasureSequentialFetches(
      [](SimulatedLinks& links) { links.max_packet_bytes[{"worker-0", "worker-3"}] = 400; });
  EXPECT_LT(ToSeconds(duration), 15);
}

}  // namespace
}  // namespace dsgd
