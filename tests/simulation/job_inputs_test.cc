// What a job depends on changes while it runs, and then a node fails.
#include <gmock/gmock.h>

#include <atomic>
#include <memory>

#include "simulation/script.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

// Each listing after the first read has a further split, as if a file had arrived.
class GrowingInputSource final : public InputSource {
 public:
  explicit GrowingInputSource(std::shared_ptr<const InputSource> source)
      : source_(std::move(source)) {}

  InputListing ListSplits() const override {
    InputListing listing = source_->ListSplits();
    if (read_count == 0) return listing;
    ++late_listing_count;
    listing.fingerprint += " and an empty file";
    listing.splits.emplace_back();
    return listing;
  }

  SplitSummary ReadSplit(const InputSplit& split,
                         const std::function<void(const RatingBatch&)>& consume) const override {
    ++read_count;
    return split.descriptor.empty() ? SplitSummary() : source_->ReadSplit(split, consume);
  }

  mutable std::atomic<size_t> read_count = 0;
  mutable std::atomic<size_t> late_listing_count = 0;

 private:
  const std::shared_ptr<const InputSource> source_;
};

void RunWithGrowingInput(
    const std::function<void(Script&, const GrowingInputSource&)>& run_script) {
  std::shared_ptr<GrowingInputSource> input;
  ExpectScriptToPass([&](Script& script) { run_script(script, *input); },
                     [&](Scenario& scenario) {
                       scenario.max_task_delay = 300ms;
                       scenario.jobs.front().request.options.epochs = 1;
                       auto& source =
                           scenario.inputs.at(scenario.jobs.front().request.input.inputs.front());
                       source = input = std::make_shared<GrowingInputSource>(source);
                     });
}

TEST(NewInputFile, TheListingSurvivesTwoCrashes) {
  for (const char* second_worker : {"worker-1", "worker-2"}) {
    RunWithGrowingInput([=](Script& script, const GrowingInputSource& input) {
      script.WaitUntil([&] { return input.read_count > 0; }, "the first read");
      script.RunFor(400ms);
      for (const char* name : {"worker-0", second_worker}) script.faults.CrashFor(name, 500ms);
      const Json status = script.WaitForJob();
      EXPECT_EQ(status.at("state"), "committed");
      EXPECT_EQ(status.at("attempt"), 1);
      EXPECT_EQ(input.late_listing_count, 0);
    });
  }
}

TEST(NewInputFile, IngestRestartsIfTheListingIsLost) {
  RunWithGrowingInput([](Script& script, const GrowingInputSource& input) {
    script.WaitUntil([&] { return input.read_count > 0; }, "the first read");
    script.RunFor(400ms);
    for (const char* name : {"worker-0", "worker-1", "worker-2"})
      script.faults.CrashFor(name, 100ms);
    EXPECT_EQ(script.WaitForJob().at("state"), "committed");
  });
}

TEST(NewInputFile, ARestartBeforeTheFirstPassListsAgain) {
  RunWithGrowingInput([](Script& script, const GrowingInputSource& /*input*/) {
    script.WaitUntil([&] { return script.history.IsTraining(); }, "the first placement");
    for (const char* name : {"worker-0", "worker-1", "worker-2"}) script.faults.CrashFor(name, 20s);
    const Json status = script.WaitForJob();
    EXPECT_EQ(status.at("state"), "committed");
    EXPECT_EQ(status.at("attempt"), 2);
  });
}

}  // namespace
}  // namespace dsgd
