// Runs the protocol of item epochs on modelled clusters (journal/design/visits.md), and prints each
// epoch's time over the larger of two bounds: its blocks on the cores, or its columns on the links.
// Then follow the item tables that a worker receives, and the share of witness copies.
//
//   visit_schedule [PREFIX [PARTS]]    PREFIX selects cases, and PARTS replaces CountColumnParts.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <optional>
#include <string>
#include <string_view>

#include "base/hash.h"
#include "engine/visit_policy.h"
#include "support/visit_cluster.h"

namespace dsgd {
namespace {

struct Case {
  const char* name;
  uint32_t worker_count;
  uint32_t thread_count;
  uint32_t grid_size;
  double pair_count;
  double item_count;
  double link_bytes_per_second;
  double pair_bytes_per_second = INFINITY;
};

constexpr double kRowBytes = 110;
constexpr double kPairSeconds = 50e-9;  // On one thread, with the codec and the network.
constexpr double kAuditFraction = 0.01;

// A quarter of the workers is at half speed, and the quarter changes every 2 s.
double GetSlowdown(uint32_t worker, double seconds) {
  return (worker + HashCounter(worker / 4, static_cast<uint64_t>(seconds / 2))) % 4 == 0 ? 2 : 1;
}

// The item of rank r is in column r, and has 1 / (r + 4) of 0.4% of the pairs.
double GetPartWeight(const ColumnPart& part, double grid_size) {
  const double item_weight = 0.004 * grid_size / (part.column + 4);
  return std::max(0.0, 1 - item_weight) + (part.index == 0 ? item_weight * part.count : 0);
}

// As on shared hosts: a tenth of the workers is much slower than the median, and a quarter slower.
VisitClusterShape MakeWorkersUneven(VisitClusterShape shape) {
  std::vector<double> slowdowns;
  for (uint32_t worker = 0; worker < shape.worker_count; ++worker) {
    const uint64_t percentile = HashCounter(1, worker) % 100;
    const double slowdown = percentile < 10   ? 2.8
                            : percentile < 35 ? 1.5
                            : percentile < 75 ? 1
                                              : 0.6;
    shape.link_slowdowns.push_back(slowdown);
    shape.receiver_delays.push_back(std::max(0.0, slowdown - 1) * 0.012);
    slowdowns.push_back(std::max(1.0, 0.9 * slowdown));
  }
  shape.get_slowdown = [slowdowns](uint32_t worker, double) { return slowdowns[worker]; };
  return shape;
}

void RunCase(const Case& test_case, std::optional<uint32_t> part_count) {
  const double workers = test_case.worker_count;
  const double grid_size = test_case.grid_size;
  const double total_seconds = test_case.pair_count * kPairSeconds / test_case.thread_count;
  VisitClusterShape shape{
      .worker_count = test_case.worker_count,
      .grid_size = test_case.grid_size,
      .part_count =
          part_count.value_or(CountColumnParts({test_case.grid_size, test_case.worker_count},
                                               static_cast<uint64_t>(test_case.pair_count))),
      .thread_count = test_case.thread_count,
      .visit_thread_count = 1,
      .audit_fraction = kAuditFraction,
      .block_seconds = total_seconds / grid_size / grid_size,
      .column_seconds =
          test_case.item_count / grid_size * kRowBytes / test_case.link_bytes_per_second,
      .pair_column_seconds =
          test_case.item_count / grid_size * kRowBytes / test_case.pair_bytes_per_second,
      .delay_seconds = test_case.thread_count > 1 ? 1e-3 : 1e-4};
  const double core_seconds = total_seconds / workers;
  const double link_seconds = (workers / 3 + 2) * grid_size / workers * shape.column_seconds;
  fmt::print("{:21} {:2} parts, cores {:5.2f} s, links {:5.2f} s", test_case.name, shape.part_count,
             core_seconds, link_seconds);
  const auto run = [&](const char* name, const VisitClusterShape& variant) {
    VisitCluster cluster(variant);
    const double seconds = cluster.RunEpoch();
    const auto copy_count = static_cast<double>(
        cluster.trainer_copy_count + cluster.final_copy_count + cluster.witness_copy_count);
    fmt::print(" | {} {:.2f}x {:.2f} {:2.0f}%", name,
               seconds / std::max(core_seconds, link_seconds),
               copy_count / shape.part_count / grid_size / workers,
               100 * static_cast<double>(cluster.witness_copy_count) / copy_count);
  };
  run("clean", shape);
  VisitClusterShape variant = shape;
  variant.get_slowdown = GetSlowdown;
  run("slow", variant);
  variant = shape;
  variant.get_part_weight = [&](const ColumnPart& part) { return GetPartWeight(part, grid_size); };
  run("hits", variant);
  run("uneven", MakeWorkersUneven(shape));
  shape.delay_seconds = 0.02;
  run("40 ms", shape);
  fmt::print("\n");
}

}  // namespace
}  // namespace dsgd

int main(int argument_count, char** arguments) {
  std::optional<uint32_t> part_count;
  const std::string prefix = argument_count > 1 ? arguments[1] : "";
  if (argument_count > 2) part_count = std::stoi(arguments[2]);
  for (const dsgd::Case& test_case : {
           dsgd::Case{"64 x 8, 300 MB/s, 125", 64, 8, 2048, 27e9, 55e6, 300e6, 125e6},
           dsgd::Case{"64 x 8, 300 MB/s", 64, 8, 2048, 27e9, 55e6, 300e6},
           dsgd::Case{"16 x 8, 300 MB/s, 125", 16, 8, 512, 1.5e9, 11e6, 300e6, 125e6},
           dsgd::Case{"128 x 8, 200 MB/s", 128, 8, 3072, 52e9, 100e6, 200e6},
           dsgd::Case{"128 x 8, 3 GB/s", 128, 8, 3072, 52e9, 100e6, 3e9},
           dsgd::Case{"40 x 8, 400 MB/s", 40, 8, 2048, 25e9, 60e6, 400e6},
           dsgd::Case{"40 x 8, 3 GB/s", 40, 8, 2048, 25e9, 60e6, 3e9},
           dsgd::Case{"16 x 4, 200 MB/s", 16, 4, 416, 2e9, 6e6, 200e6},
           dsgd::Case{"16 x 1, local", 16, 1, 192, 400e6, 2e6, 2e9},
           dsgd::Case{"8 x 8, 200 MB/s", 8, 8, 512, 3e9, 8e6, 200e6},
           dsgd::Case{"8 x 1, local", 8, 1, 192, 400e6, 2e6, 2e9},
           dsgd::Case{"4 x 8, 200 MB/s", 4, 8, 320, 1e9, 4e6, 200e6},
       }) {
    if (std::string_view(test_case.name).starts_with(prefix)) dsgd::RunCase(test_case, part_count);
  }
}
