// The entries of "Known issues" in README.md. Each test expects its violation, so it fails once the
// bug is fixed.
#include <gtest/gtest.h>

#include <memory>
#include <vector>

#include "simulation/job_sequence_test.h"
#include "simulation/memory_limits.h"
#include "simulation/script.h"
#include "support/memory_input_source.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

// journal/bugs/memory/no-memory-for-repairs.md
TEST(KnownIssue, TheFirstJobOfAModelKeepsNoSparesForRepairs) {
  EXPECT_EQ(CountAttemptsAfterThreeFailures(FindLimitOfThreeReplicas(), /*job_index=*/0), 2);
}

// journal/bugs/training/unexplained-stalls-and-flaky-tests.md
// The links between all workers deliver nothing for 4 s, as in TCP's retransmission backoff, while
// heartbeats arrive. No worker is faulty, so none should lose a replica.
TEST(KnownIssue, CongestionExcludesHealthyWorkers) {
  ExpectScriptToPass(
      [](Script& script) {
        script.WaitForEpoch(2);
        const std::vector<std::string>& workers = script.cluster.worker_names;
        ASSERT_EQ(script.ListFewestReplicas().size(), 3);
        for (const std::string& worker : workers) script.faults.CutOffFor({worker}, workers, 4s);
        script.RunFor(4s);
        EXPECT_LT(script.ListFewestReplicas().size(), 3);
      },
      [](Scenario& scenario) {
        scenario.jobs.front().request.options.objective = Objective::kRatings;
        scenario.jobs.front().request.options.epochs = 40;
      });
}

// A directory with `file_count` files. It refuses to read a later one.
class PartialInputSource final : public MemoryInputSource {
 public:
  explicit PartialInputSource(size_t file_count)
      : MemoryInputSource(CreateRatings(file_count), {}, kRowsPerFile), file_count_(file_count) {}

  SplitSummary ReadSplit(const InputSplit& split,
                         const std::function<void(const RatingBatch&)>& consume) const override {
    if (std::stoull(split.descriptor) >= file_count_ * kRowsPerFile)
      throw Error(ErrorCode::kNotFound, "not found");
    return MemoryInputSource::ReadSplit(split, consume);
  }

 private:
  static constexpr size_t kRowsPerFile = 100;

  static std::vector<TestRating> CreateRatings(size_t file_count) {
    std::vector<TestRating> ratings(file_count * kRowsPerFile);
    for (size_t index = 0; index < ratings.size(); ++index)
      ratings[index] = {std::to_string(index % 97), std::to_string(index % 101), 3};
    return ratings;
  }

  const size_t file_count_;
};

// Its first listing has files that are deleted before they are read.
class ShrinkingInputSource final : public InputSource {
 public:
  InputListing ListSplits() const override {
    return (listing_count_++ == 0 ? original_ : remaining_).ListSplits();
  }

  SplitSummary ReadSplit(const InputSplit& split,
                         const std::function<void(const RatingBatch&)>& consume) const override {
    return remaining_.ReadSplit(split, consume);
  }

 private:
  const PartialInputSource original_{21};
  const PartialInputSource remaining_{20};
  mutable size_t listing_count_ = 0;
};

using KnownIssueTest = JobSequenceTest;

// journal/design/faulty-machines.md
TEST_F(KnownIssueTest, TheFirstWorkersCopyOfTheInputDecidesTheJob) {
  scenario.inputs["/ratings"] = std::make_shared<PartialInputSource>(20);
  StartCluster(6);
  auto& first_input = cluster->nodes.at("worker-0").input;
  first_input = std::make_shared<PartialInputSource>(60);
  EXPECT_EQ(RunJob(CreateRequest("/ratings")).at("error"), "not found");
  first_input = std::make_shared<PartialInputSource>(10);
  EXPECT_EQ(RunJob(CreateRequest("/ratings")).at("dataset").at("rating_count"), 1000);
}

// journal/design/faulty-machines.md
TEST_F(KnownIssueTest, ADeletedFileLeavesOneOfThreeWorkersTraining) {
  scenario.inputs["/ratings"] = std::make_shared<ShrinkingInputSource>();
  StartCluster(3);
  const Json status = RunJob(CreateRequest("/ratings"));
  ASSERT_EQ(status.at("state"), "committed") << status.at("error");
  EXPECT_EQ(status.at("workers").size(), 1);
}

}  // namespace
}  // namespace dsgd
