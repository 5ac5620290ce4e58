// Times ingest from the input to finished segments. All workers run in this process and pass
// packets in memory, so the figures leave out the network but count its bytes.
#include <absl/time/civil_time.h>
#include <malloc.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/proto.h"
#include "base/thread_pool.h"
#include "ingest/cache/snapshot.h"
#include "ingest/ingest.h"
#include "ingest/shuffle/shuffle.pb.h"
#include "net/asio_event_loop.h"
#include "worker/replica/parted_buffers.h"

namespace dsgd {
namespace {

struct BenchmarkOptions {
  InputOptions input;
  TrainingOptions training;
  uint32_t worker_count = 1;
  size_t thread_count = GetAvailableCpuCount();
  bool keeps_known_items = false;
  int night_count = 0;
  uint32_t rotation = 0;
  std::filesystem::path snapshot_directory;
};

struct Measurement {
  std::vector<IngestResult> results;
  uint64_t sent_bytes = 0;
  std::map<uint32_t, uint64_t> round_bytes;  // Without the packets' headers.
  double seconds = 0;
};

void CountPacket(const Packet& packet, Measurement& measurement) {
  measurement.sent_bytes += packet.header.size();
  const auto header = ParseProto<proto::ingest::PacketHeader>(packet.header);
  for (int index = 0; const Buffer& bytes : packet.attachments) {
    measurement.sent_bytes += bytes.size();
    measurement.round_bytes[header.entries(index++).round()] += bytes.size();
  }
}

using Snapshots = std::vector<std::vector<Buffer>>;  // By worker.

// Without `snapshots`, there is no cache.
Measurement RunIngest(const BenchmarkOptions& options, Snapshots snapshots = {}) {
  AsioEventLoop loop;
  ThreadPool pool(options.thread_count);
  Measurement measurement = {.results = std::vector<IngestResult>(options.worker_count)};
  std::vector<std::unique_ptr<Ingest>> workers;
  uint32_t finished_count = 0;
  std::optional<Error> failure;
  const auto source = OpenInputSource(options.input, options.training.objective, {});
  for (uint32_t index = 0; index < options.worker_count; ++index) {
    IngestCallbacks callbacks;
    callbacks.send = [&, index](uint32_t peer, Packet packet, std::function<void()> on_delivered) {
      CountPacket(packet, measurement);
      workers[peer]->Receive(index, std::move(packet));
      loop.Post(std::move(on_delivered));
    };
    callbacks.on_finished = [&, index](IngestResult result) {
      measurement.results[index] = std::move(result);
      if (++finished_count == options.worker_count) loop.Stop();
    };
    callbacks.on_failed = [&](const Error& error) {
      failure = error;
      loop.Stop();
    };
    IngestSpec spec = {.options = options.training,
                       .source = source,
                       .min_item_pairs = options.input.min_item_pairs,
                       .worker_count = options.worker_count,
                       .worker_index = index,
                       .keeps_known_items = options.keeps_known_items,
                       .keeps_trained_pairs = true};
    if (!snapshots.empty()) {
      spec.cache = {UINT64_MAX, TimeWindow::FromOptions(options.input),
                    ParseHalfLife(options.input)};
      callbacks.list_snapshots = [&, index](const auto& on_listed) {
        std::vector<Buffer>& buffers = snapshots[(index + options.rotation) % snapshots.size()];
        if (buffers.empty()) return on_listed({});
        on_listed({{buffers[0], shuffle::CountBytes(buffers), /*is_copy=*/false,
                    [&buffers](const auto& on_loaded) { on_loaded(std::exchange(buffers, {})); }}});
      };
    }
    workers.push_back(std::make_unique<Ingest>(std::move(spec), loop, pool, std::move(callbacks)));
  }
  const TimePoint start = loop.GetTime();
  loop.Run();
  measurement.seconds = ToSeconds(loop.GetTime() - start);
  if (failure) throw *failure;
  return measurement;
}

// Covers every user and training rating, so it shows that runs on any cluster agree.
uint64_t ComputeChecksum(const std::vector<IngestResult>& results) {
  uint64_t checksum = 0;
  for (const IngestResult& result : results) {
    if (!result.segment) continue;
    for (const StripeData& stripe : result.segment->stripes) {
      checksum = HashBytes(stripe.user_ids.data(), stripe.user_ids.size(), checksum);
      checksum = HashBytes(stripe.item_ids.data(), stripe.item_ids.size(), checksum);
      stripe.training.VisitAllRatings([&](uint32_t, uint32_t user, float value) {
        checksum = checksum * 31 + (uint64_t{user} << 32 | std::bit_cast<uint32_t>(value));
      });
    }
  }
  return checksum;
}

// Prints what a standby holds and fetches.
void PrintSegmentBytes(const std::vector<IngestResult>& results) {
  std::map<std::string, size_t> sizes;
  for (const IngestResult& result : results) {
    if (!result.segment) continue;
    const std::vector<Buffer> buffers = result.segment->Encode();
    for (const Buffer& buffer : buffers) sizes["all"] += buffer.size();
    PartedBuffers parts(buffers);
    for (uint32_t index = 0; index < parts.GetPartCount(); ++index)
      sizes["fetched"] += shuffle::CountBytes(parts.EncodePart(index).slices);
    for (const Routes* routes : {&result.segment->routes, &result.segment->evaluation_routes}) {
      sizes["routes"] += routes->previous_hops.size() + routes->next_hops.size();
    }
    sizes["item hashes"] += result.segment->item_hashes.size();
    for (const StripeData& stripe : result.segment->stripes) {
      sizes["training"] += stripe.training.entries.size();
      sizes["held out"] += stripe.validation.entries.size() + stripe.refit.entries.size() +
                           stripe.untrained.entries.size();
      sizes["ids"] += stripe.user_ids.size() + stripe.item_ids.size();
    }
  }
  fmt::print("segment bytes per rating:");
  for (const auto& [name, size] : sizes) {
    fmt::print(" {} {:.2f};", name,
               static_cast<double>(size) / static_cast<double>(results[0].summary.rating_count));
  }
  fmt::print("\n");
}

double ConvertToSeconds(const timeval& time) {
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) * 1e-6;
}

rusage GetUsage() {
  rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  return usage;
}

void PrintReport(const Measurement& measurement, const rusage& start = {}) {
  const rusage usage = GetUsage();
  const double user_seconds = ConvertToSeconds(usage.ru_utime) - ConvertToSeconds(start.ru_utime);
  const double system_seconds = ConvertToSeconds(usage.ru_stime) - ConvertToSeconds(start.ru_stime);
  const DatasetSummary& summary = measurement.results[0].summary;
  const auto row_count = static_cast<double>(summary.input_row_count);
  const uint64_t checksum = ComputeChecksum(measurement.results);
  fmt::print("{} ratings, {} users, {} items, grid size {}, checksum {:016x}\n",
             summary.rating_count, summary.user_count, summary.item_count, summary.grid_size,
             checksum);
  fmt::print("largest block {}, forced {}\n", summary.largest_block_ratings,
             summary.forced_block_ratings);
  PrintSegmentBytes(measurement.results);
  fmt::print("MB sent by round:");
  for (const auto [round, size] : measurement.round_bytes)
    fmt::print(" {}: {:.1f};", round, static_cast<double>(size) / 1e6);
  fmt::print("\nbytes per row: {:.1f} peak resident, {:.1f} sent\n",
             static_cast<double>(usage.ru_maxrss) * 1024 / row_count,
             static_cast<double>(measurement.sent_bytes) / row_count);
  fmt::print("{:.3f} s, {:.2f} s user, {:.2f} s system, {:.1f}M rows per CPU second\n",
             measurement.seconds, user_seconds, system_seconds,
             row_count / 1e6 / (user_seconds + system_seconds));
}

std::filesystem::path GetBufferPath(const BenchmarkOptions& options, size_t worker, size_t index) {
  return options.snapshot_directory / fmt::format("{}-{}", worker, index);
}

Snapshots LoadSnapshots(const BenchmarkOptions& options) {
  Snapshots snapshots(options.worker_count);
  if (options.snapshot_directory.empty()) return snapshots;
  for (size_t worker = 0; std::vector<Buffer>& buffers : snapshots) {
    for (std::filesystem::path path;
         std::filesystem::exists(path = GetBufferPath(options, worker, buffers.size()));) {
      const std::span bytes =
          buffers.emplace_back(Buffer::Allocate(std::filesystem::file_size(path)))
              .AsMutableSpan<char>();
      std::ifstream(path, std::ios::binary).read(bytes.data(), std::ssize(bytes));
    }
    ++worker;
  }
  return snapshots;
}

void SaveSnapshots(const BenchmarkOptions& options, const Snapshots& snapshots) {
  for (size_t worker = 0; worker < snapshots.size(); ++worker) {
    for (size_t index = 0; const Buffer& buffer : snapshots[worker])
      std::ofstream(GetBufferPath(options, worker, index++), std::ios::binary) << buffer.AsText();
  }
}

// Each night moves the window by one day, and has the snapshots of the previous one.
void RunNights(BenchmarkOptions options) {
  Snapshots snapshots = LoadSnapshots(options);
  for (int night = 0; night < options.night_count; ++night) {
    const rusage start = GetUsage();
    Measurement measurement = RunIngest(options, std::exchange(snapshots, {}));
    PrintReport(measurement, start);
    size_t byte_count = 0;
    for (IngestResult& result : measurement.results)
      byte_count += shuffle::CountBytes(snapshots.emplace_back(std::move(result.snapshot)));
    fmt::print("{} partitions reused, {:.1f} MB of snapshots\n\n",
               measurement.results[0].reused_partition_count,
               static_cast<double>(byte_count) / 1e6);
    if (!options.snapshot_directory.empty() &&
        std::filesystem::create_directory(options.snapshot_directory))
      SaveSnapshots(options, snapshots);
    InputOptions& input = options.input;
    for (auto* bound : {&input.since, &input.until, &input.validation_after}) {
      absl::CivilDay day;
      if (*bound && absl::ParseCivilTime(**bound, &day)) *bound = absl::FormatCivilTime(day + 1);
    }
  }
}

}  // namespace
}  // namespace dsgd

int main(int argc, char** argv) {
  dsgd::BenchmarkOptions options;
  CLI::App app("Times ingest");
  app.add_option("input", options.input.inputs)->required();
  app.add_option("--workers", options.worker_count)->check(CLI::PositiveNumber);
  app.add_option("--threads", options.thread_count, "Shared by all workers");
  app.add_option("--grid-size", options.training.grid_size);
  app.add_option("--validation-fraction", options.training.validation_fraction);
  app.add_option("--time-column", options.input.time_column);
  app.add_option("--since", options.input.since);
  app.add_option("--until", options.input.until);
  app.add_option("--nights", options.night_count, "Consecutive windows, with the cache");
  app.add_option("--rotation", options.rotation, "Each night moves all workers this far");
  app.add_option("--snapshot-directory", options.snapshot_directory,
                 "The first night starts from its snapshots, or creates it for its own");
  app.add_option("--user-groups", options.input.user_groups);
  app.add_option("--half-life", options.input.half_life);
  app.add_option("--validation-after", options.input.validation_after);
  app.add_option("--min-item-pairs", options.input.min_item_pairs);
  app.add_flag("--refit", options.training.refit);
  app.add_flag("--known-items", options.keeps_known_items, "As a job with --publish-top-k");
  app.add_flag_callback("--plays", [&] { options.training.objective = dsgd::Objective::kPlays; });
  app.add_flag_callback("--equal-width",
                        [&] { options.training.partitioning = dsgd::Partitioning::kEqualWidth; });
  app.add_flag_callback("--log-rounds", [] { spdlog::set_level(spdlog::level::debug); });
  CLI11_PARSE(app, argc, argv);
  // As ReserveHeapInLargeSteps does on a worker.
  mallopt(M_TOP_PAD, 64 << 20);
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  if (options.night_count == 0) dsgd::PrintReport(dsgd::RunIngest(options));
  dsgd::RunNights(options);
}
