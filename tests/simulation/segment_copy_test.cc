// A source of a segment's ratings crashes between two parts of a copy.
#include <gtest/gtest.h>

#include <memory>
#include <optional>
#include <set>

#include "base/proto.h"
#include "simulation/script.h"
#include "support/memory_input_source.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr int kSegment = 2;
constexpr uint64_t kSeedCount = 2;
constexpr uint64_t kPartBytes = 256 << 10;  // Before compression.

enum class SourceRole : uint8_t { kOwner, kOtherMember };

// Long ids give each segment about 10 parts, with few ratings to train.
void EnlargeSegments(Scenario& scenario) {
  constexpr int kUserCount = 15'000;
  JobRequest& request = scenario.jobs.front().request;
  request.options = {.rank = 4};
  request.options.epochs = 8;
  request.options.grid_size = 12;
  request.input = {.inputs = request.input.inputs};
  std::vector<TestRating> ratings;
  ratings.reserve(kUserCount);
  for (int user = 0; user < kUserCount; ++user) {
    ratings.push_back({fmt::format("{:u<1000}", user), std::to_string(user % 50),
                       static_cast<float>(1 + user % 5)});
  }
  scenario.inputs[request.input.inputs.front()] =
      std::make_shared<MemoryInputSource>(std::move(ratings));
  scenario.max_task_delay = 40ms;  // The job outlasts a repair.
}

// Crashes a source with `role` as soon as it has delivered a part of kSegment to a member that then
// has at least two parts and at most three quarters of the bytes.
void CrashSourceBetweenParts(const Script& script, SourceRole role) {
  struct Observation {
    std::map<Address, uint64_t> received_bytes;
    std::optional<Address> source;
  };
  const auto observation = std::make_shared<Observation>();
  SimulatedLinks::Observer& observer = script.cluster.links.on_deliver;
  observer = [=, previous_observer = observer](const Address& sender, const Address& receiver,
                                               Channel channel, Packet& packet) {
    if (previous_observer) previous_observer(sender, receiver, channel, packet);
    if (observation->source || channel != Channel::kRepair) return;
    const auto message = ParseProto<proto::job::PeerMessage>(packet.header);
    if (!message.has_ratings_reply() || message.ratings_reply() != kSegment) return;
    uint64_t& received_bytes = observation->received_bytes[receiver];
    const bool is_first_part = received_bytes == 0;
    received_bytes += kPartBytes;
    uint64_t total_bytes = 0;
    for (const uint64_t size : message.ratings_buffer_sizes()) total_bytes += size;
    const bool is_owner = sender == script.ListMembers(kSegment).front();
    if (!is_first_part && received_bytes <= total_bytes / 4 * 3 &&
        is_owner == (role == SourceRole::kOwner)) {
      observation->source = sender;
    }
  };
  script.WaitUntil([&] { return observation->source.has_value(); }, "an incomplete copy");
  script.faults.CrashFor(*observation->source, 60s);
}

void ExpectCommitInFirstAttempt(const Script& script) {
  const Json status = script.WaitForJob();
  EXPECT_EQ(status.at("state"), "committed");
  EXPECT_EQ(status.at("attempt"), 1);
}

using SegmentCopy = testing::TestWithParam<SourceRole>;

TEST_P(SegmentCopy, TheFirstReplicationSurvivesACrashOfASource) {
  ExpectScriptToPass(
      [](Script& script) {
        CrashSourceBetweenParts(script, GetParam());
        ExpectCommitInFirstAttempt(script);
      },
      EnlargeSegments, kSeedCount);
}

TEST_P(SegmentCopy, ARepairSurvivesACrashOfASource) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(1);
        script.faults.CrashFor(script.ListMembers(kSegment).back(), 60s);
        CrashSourceBetweenParts(script, GetParam());
        script.WaitUntil(
            [&] {
              const Placement& placement = script.history.state.placement();
              const auto is_live_replica = [&](const Member& member) {
                return IsInSync(placement, kSegment, member.node()) &&
                       script.cluster.IsRunning(GetNode(placement, member.node()).name());
              };
              return placement.segments_size() > kSegment &&
                     std::ranges::count_if(placement.segments(kSegment).members(),
                                           is_live_replica) == 3;
            },
            "three synchronized replicas");
        ExpectCommitInFirstAttempt(script);
      },
      EnlargeSegments, kSeedCount);
}

// Returns how many copies of segments omit early blocks.
size_t CountCopiesWithEarlyBlocks(const Script& script) {
  const auto standbys = std::make_shared<std::set<std::pair<Address, uint32_t>>>();
  SimulatedLinks::Observer& observer = script.cluster.links.on_send;
  observer = [=, previous_observer = observer](const Address& sender, const Address& receiver,
                                               Channel channel, Packet& packet) {
    if (previous_observer) previous_observer(sender, receiver, channel, packet);
    if (channel != Channel::kRepair) return;
    const auto message = ParseProto<proto::job::PeerMessage>(packet.header);
    if (message.has_ratings_request() && !message.omitted_buffers().empty())
      standbys->emplace(sender, message.ratings_request());
  };
  // The placement then leaves the blocks time to arrive.
  for (const std::string& name : script.cluster.meta_names)
    script.cluster.links.send_delays[name] = 100ms;
  script.WaitForEpoch(1);
  script.cluster.links.send_delays.clear();
  return standbys->size();
}

void EnlargeSegmentsWithShortTasks(Scenario& scenario) {
  EnlargeSegments(scenario);
  scenario.max_task_delay = 1ms;
}

TEST(EarlyBlocks, EveryStandbyOmitsThemFromItsCopy) {
  ExpectScriptToPass(
      [](Script& script) {
        const size_t copy_count = CountCopiesWithEarlyBlocks(script);
        EXPECT_EQ(copy_count, 2 * script.history.state.placement().segments_size());
        ExpectCommitInFirstAttempt(script);
      },
      EnlargeSegmentsWithShortTasks, kSeedCount);
}

TEST(EarlyBlocks, AreAlsoSentAfterAWorkerHasRestartedDuringIngest) {
  ExpectScriptToPass(
      [](Script& script) {
        const auto has_sent = std::make_shared<bool>();
        SimulatedLinks::Observer& observer = script.cluster.links.on_send;
        observer = [=, previous_observer = observer](const Address& sender, const Address& receiver,
                                                     Channel channel, Packet& packet) {
          if (previous_observer) previous_observer(sender, receiver, channel, packet);
          *has_sent |= channel == Channel::kIngest && sender == "worker-1";
        };
        script.WaitUntil([&] { return *has_sent; }, "a packet of ingest");
        script.faults.CrashFor("worker-1", 100ms);
        const size_t copy_count = CountCopiesWithEarlyBlocks(script);
        EXPECT_GE(copy_count, script.history.state.placement().segments_size());
        EXPECT_TRUE(script.record.path_counts.contains("slot moved during ingest"));
        ExpectCommitInFirstAttempt(script);
      },
      EnlargeSegmentsWithShortTasks, kSeedCount);
}

INSTANTIATE_TEST_SUITE_P(Simulation, SegmentCopy,
                         testing::Values(SourceRole::kOwner, SourceRole::kOtherMember),
                         [](const testing::TestParamInfo<SourceRole>& parameter) {
                           return parameter.param == SourceRole::kOwner ? "Owner" : "OtherMember";
                         });

}  // namespace
}  // namespace dsgd
