// Runs the protocol of item epochs on modelled clusters (journal/design/visits.md), and prints each
// epoch's time over the larger of two bounds: its blocks on the cores, or its columns on the links.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/hash.h"
#include "support/visit_cluster.h"

namespace dsgd {
namespace {

struct Case {
  const char* name;
  uint32_t worker_count;
  uint32_t grid_size;
  double pair_count;
  double item_count;
  double pair_seconds;  // On all threads of a worker.
  double link_bytes_per_second;
};

constexpr double kRowBytes = 110;
constexpr double kAuditFraction = 0.01;

// A quarter of the workers is at half speed, and the quarter changes every 2 s.
double GetSlowdown(uint32_t worker, double seconds) {
  return (worker + HashCounter(worker / 4, static_cast<uint64_t>(seconds / 2))) % 4 == 0 ? 2 : 1;
}

void RunCase(const Case& test_case) {
  const double workers = test_case.worker_count;
  const double grid_size = test_case.grid_size;
  VisitClusterShape shape{
      .worker_count = test_case.worker_count,
      .grid_size = test_case.grid_size,
      .audit_fraction = kAuditFraction,
      .block_seconds = test_case.pair_count * test_case.pair_seconds / grid_size / grid_size,
      .column_seconds =
          test_case.item_count / grid_size * kRowBytes / test_case.link_bytes_per_second};
  const double core_seconds = test_case.pair_count * test_case.pair_seconds / workers;
  const double link_seconds = (workers / 3 + 2) * grid_size / workers * shape.column_seconds;
  fmt::print("{:22} cores {:6.2f} s, links {:6.2f} s", test_case.name, core_seconds, link_seconds);
  const auto run = [&](const char* name, const VisitClusterShape& variant) {
    VisitCluster cluster(variant);
    const double seconds = cluster.RunEpoch();
    const auto copy_count = static_cast<double>(
        cluster.trainer_copy_count + cluster.final_copy_count + cluster.witness_copy_count);
    fmt::print(" | {} {:.2f}x, {:.2f} tables, {:2.0f}% witnesses", name,
               seconds / std::max(core_seconds, link_seconds), copy_count / grid_size / workers,
               100 * static_cast<double>(cluster.witness_copy_count) / copy_count);
  };
  run("clean", shape);
  VisitClusterShape slow = shape;
  slow.get_slowdown = GetSlowdown;
  run("slow", slow);
  shape.delay_seconds = 0.02;
  run("40 ms", shape);
  fmt::print("\n");
}

}  // namespace
}  // namespace dsgd

int main() {
  for (const dsgd::Case& test_case : {
           dsgd::Case{"40 x 8, 150 MB/s", 40, 2048, 25e9, 60e6, 2.5e-9, 150e6},
           dsgd::Case{"40 x 8, 1 GB/s", 40, 2048, 25e9, 60e6, 2.5e-9, 1e9},
           dsgd::Case{"40 x 8, 10 GB/s", 40, 2048, 25e9, 60e6, 2.5e-9, 10e9},
           dsgd::Case{"128 x 8, 150 MB/s", 128, 3072, 52e9, 100e6, 2.5e-9, 150e6},
           dsgd::Case{"16 x 8, 150 MB/s", 16, 1024, 10e9, 20e6, 2.5e-9, 150e6},
           dsgd::Case{"16 x 1, local", 16, 128, 400e6, 2e6, 20e-9, 2e9},
           dsgd::Case{"8 x 8, 150 MB/s", 8, 512, 3e9, 8e6, 2.5e-9, 150e6},
           dsgd::Case{"8 x 1, local", 8, 128, 400e6, 2e6, 20e-9, 2e9},
           dsgd::Case{"4 x 8, 150 MB/s", 4, 256, 1e9, 4e6, 2.5e-9, 150e6},
           dsgd::Case{"4 x 1, local", 4, 64, 100e6, 1e6, 20e-9, 2e9},
       }) {
    dsgd::RunCase(test_case);
  }
}
