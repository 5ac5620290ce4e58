#include "simulation/reference_model.h"

#include <optional>

#include "engine/segment_engine.h"
#include "ingest/ingest.h"
#include "model/refit.h"
#include "model/schedule/schedule.h"
#include "model/shard.h"
#include "support/first_pass.h"
#include "support/simulation/simulator.h"

namespace dsgd {
namespace {

constexpr Duration kTimeout = std::chrono::hours(1);

std::shared_ptr<const SegmentData> IngestSegment(IngestSpec spec, const std::vector<Buffer>& shards,
                                                 Simulator& simulator, SimulatedProcess& process) {
  std::shared_ptr<const SegmentData> segment;
  std::optional<Error> failure;
  IngestCallbacks callbacks;
  callbacks.fetch_initial_shard = [&](uint32_t index, std::function<void(Buffer)> on_fetched) {
    process.Post(
        [on_fetched = std::move(on_fetched), shard = shards[index]] { on_fetched(shard); });
  };
  callbacks.on_finished = [&](const IngestResult& result) { segment = result.segment; };
  callbacks.on_failed = [&](const Error& error) { failure = error; };
  spec.initial_shard_count = shards.size();
  const Ingest ingest(std::move(spec), process, process, std::move(callbacks));
  DSGD_CHECK(simulator.RunUntil([&] { return segment || failure; }, kTimeout));
  if (failure) throw Error(*failure);
  return segment;
}

}  // namespace

ReferenceModel ReferenceModel::Train(const TrainingOptions& options,
                                     std::shared_ptr<const InputSource> source,
                                     uint64_t min_item_pairs, const ReferenceModel* warm_start) {
  Simulator simulator(0);
  SimulatedProcess process(simulator);
  const ReferenceModel initial = warm_start != nullptr ? *warm_start : ReferenceModel();
  const auto segment = IngestSegment(
      {.options = options, .source = std::move(source), .min_item_pairs = min_item_pairs},
      initial.shards, simulator, process);
  ReferenceModel model;
  model.dislike_count = segment->summary.dislike_count;
  SegmentEngine engine(options, segment, process, [] {});
  PassSpec pass = CreateFirstPassFromJson(options, segment->summary, initial.metadata);
  while (!pass.is_final) {
    engine.StartPass(pass);
    engine.SetSubEpochLimits(std::vector(segment->grid.size, segment->grid.size));
    simulator.RunFor(kTimeout);
    const EngineUpdate update = engine.TakeUpdate();
    if (update.error) throw Error(*update.error);
    if (pass.trained_epoch > 0) {
      model.training_counts.push_back(GetPassSummary(segment->summary, pass).training_count);
    }
    pass = CreateNextPass(options, segment->summary, pass, update.report.value().statistics);
  }
  model.shards = engine.EncodeShards(pass);
  model.metadata = DescribeModel(options, segment->summary, pass);
  std::vector<Digest> digests;
  digests.reserve(model.shards.size());
  for (const Buffer& shard : model.shards) digests.push_back(Digest::Compute(shard.AsText()));
  model.digest = ComputeModelDigest(digests).ToHex();
  return model;
}

}  // namespace dsgd
