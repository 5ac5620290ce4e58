// The requests of a user epoch.
#include <gtest/gtest.h>

#include "base/proto.h"
#include "fuzz/mutation.h"
#include "model/schedule/schedule.h"
#include "support/memory_input_source.h"
#include "unit/ingest/simulated_ingest.h"
#include "worker/waves/column_server.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

const TrainingOptions kOptions{
    .objective = Objective::kPlays, .rank = 4, .epochs = 1, .grid_size = 4};

// Returns segment 0 of 2 in a user epoch.
std::shared_ptr<const LentSegment> LendSegment(Simulator& simulator, SimulatedProcess& process) {
  std::vector<TestRating> plays(200);
  for (uint64_t index = 0; index < plays.size(); ++index) {
    plays[index] = {std::to_string(index % 30), std::to_string(MixBits(index) % 150), 1};
  }
  const IngestSpec ingest{
      .options = kOptions,
      .source = std::make_shared<MemoryInputSource>(plays, std::vector<TestRating>(), 50),
      .worker_count = 2};
  const std::shared_ptr<const SegmentData> data = SimulatedIngest(ingest, 0).Run()[0].segment;
  SegmentEngine engine(kOptions, data, process, [] {}, {.runs_waves = true});
  for (PassSpec spec = CreateFirstPass(kOptions, data->summary, nullptr);;) {
    engine.StartPass(spec);
    simulator.RunFor(1s);
    const EngineUpdate update = engine.TakeUpdate();
    if (update.lent) return update.lent;
    spec = CreateNextPass(kOptions, data->summary, spec, update.report.value().statistics);
  }
}

TEST(WireDecoderTest, ColumnRequest) {
  Simulator simulator(0);
  SimulatedProcess process(simulator);
  const std::shared_ptr<const LentSegment> lent = LendSegment(simulator, process);
  proto::job::PeerMessage message;
  proto::job::ColumnRequest& request = *message.add_column_requests();
  request.set_pass(lent->pass_index);
  for (const uint32_t column : {0, 1}) request.add_columns(column);
  request.add_bitmaps("");
  request.add_bitmaps(std::string("\x15\0\0\0\0\0\0\0", sizeof(uint64_t)));
  const std::string valid = message.SerializeAsString();
  std::optional<Error> failure;
  const WaveContext context{.loop = process,
                            .executor = process,
                            .send = [](auto&&...) {},
                            .request_poll = [] {},
                            .on_failed = [&](const Error& error) { failure = error; }};
  RunMutations(5000, [&](Mutator& mutator) {
    failure.reset();
    ColumnServer server(context);
    server.Receive(1, ParseProto<proto::job::PeerMessage>(mutator.Mutate(valid).AsText()));
    server.Poll(lent->pass_index, {{0, lent}});
    simulator.RunFor(1s);
    if (failure) throw *failure;
  });
}

}  // namespace
}  // namespace dsgd
