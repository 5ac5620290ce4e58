// A job whose records exceed a transaction of the meta store fails, and the leader continues.
#include <gmock/gmock.h>

#include <memory>

#include "simulation/script.h"

namespace dsgd {
namespace {

class LongWarningInputSource final : public InputSource {
 public:
  LongWarningInputSource(std::shared_ptr<const InputSource> source, size_t warning_bytes)
      : source_(std::move(source)), warning_bytes_(warning_bytes) {}

  InputListing ListSplits() const override {
    InputListing listing = source_->ListSplits();
    listing.warnings.emplace_back(warning_bytes_, 'x');
    return listing;
  }

  SplitSummary ReadSplit(const InputSplit& split,
                         const std::function<void(const RatingBatch&)>& consume) const override {
    return source_->ReadSplit(split, consume);
  }

 private:
  const std::shared_ptr<const InputSource> source_;
  const size_t warning_bytes_;
};

void ExpectFailureForSize(size_t warning_bytes, const std::string& expected_error) {
  ExpectScriptToPass(
      [&](Script& script) {
        EXPECT_THAT(script.WaitForJob().at("error").dump(), testing::HasSubstr(expected_error));
      },
      [&](Scenario& scenario) {
        JobPlan& job = scenario.jobs.front();
        job.request.options.epochs = 1;
        scenario.expected_job_error = expected_error;
        auto& source = scenario.inputs.at(job.request.input.inputs.front());
        source = std::make_shared<LongWarningInputSource>(source, warning_bytes);
      },
      /*seed_count=*/1);
}

TEST(RecordSize, AModelThatExceedsItsCommitFailsItsJob) {
  ExpectFailureForSize(2 << 20, "the model's description is too large");
}

TEST(RecordSize, ARunStateThatExceedsATransactionFailsItsJob) {
  ExpectFailureForSize(9 << 20, "a transaction of the catalog is too large");
}

}  // namespace
}  // namespace dsgd
