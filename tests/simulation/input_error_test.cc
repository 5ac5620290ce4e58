// One worker cannot read the input while the others are away.
#include <gmock/gmock.h>

#include <memory>

#include "simulation/script.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

class UnmountedInputSource final : public InputSource {
 public:
  explicit UnmountedInputSource(std::shared_ptr<const InputSource> source)
      : source_(std::move(source)) {}

  InputListing ListSplits() const override {
    if (is_mounted) return source_->ListSplits();
    ++error_count;
    throw Error(ErrorCode::kIo, "the input is not mounted");
  }

  SplitSummary ReadSplit(const InputSplit& split,
                         const std::function<void(const RatingBatch&)>& consume) const override {
    return source_->ReadSplit(split, consume);
  }

  bool is_mounted = false;
  mutable size_t error_count = 0;

 private:
  const std::shared_ptr<const InputSource> source_;
};

// `process_count` successive processes of worker-0 get the error before the other workers return.
void ExpectCommitAfterInputErrors(size_t process_count) {
  std::shared_ptr<UnmountedInputSource> input;
  ExpectScriptToPass(
      [&](Script& script) {
        script.RunFor(3s);
        for (const std::string& name : script.cluster.worker_names) {
          if (name != "worker-0") script.faults.CrashFor(name, 100s);
        }
        script.faults.CutOffFor({"worker-0"}, {}, 100s);  // Counts the failure.
        for (size_t index = 0; index < process_count; ++index) {
          if (index > 0) script.faults.CrashFor("worker-0", 1s);
          script.RunFor(25s);
          ASSERT_GT(input->error_count, index);
          ASSERT_FALSE(script.HasJobEnded());
        }
        input->is_mounted = true;
        EXPECT_EQ(script.WaitForJob().at("state"), "committed");
      },
      [&](Scenario& scenario) {
        scenario.jobs.front().submit_delay = 5s;
        auto& source = scenario.inputs.at(scenario.jobs.front().request.input.inputs.front());
        source = input = std::make_shared<UnmountedInputSource>(source);
      },
      /*seed_count=*/2);
}

TEST(InputError, AJobWaitsForTheOtherWorkers) { ExpectCommitAfterInputErrors(1); }

TEST(InputError, ARestartedWorkerCountsOnce) { ExpectCommitAfterInputErrors(3); }

}  // namespace
}  // namespace dsgd
