#include "io/rated_source.h"

#include <algorithm>
#include <cfloat>
#include <utility>

#include "base/hash.h"
#include "base/proto.h"
#include "io/split.pb.h"

namespace dsgd {
namespace {

class RatedSource : public InputSource {
 public:
  RatedSource(std::shared_ptr<const InputSource> plays, std::shared_ptr<const InputSource> ratings,
              float neutral_rating)
      : plays_(std::move(plays)), ratings_(std::move(ratings)), neutral_rating_(neutral_rating) {}

  InputListing ListSplits() const override {
    InputListing listing = plays_->ListSplits();
    InputListing ratings;
    RunWithRatingsOptionNames([&] { ratings = ratings_->ListSplits(); });
    for (InputSplit& split : ratings.splits) {
      auto descriptor = ParseProto<proto::input::SplitDescriptor>(split.descriptor);
      descriptor.set_is_rating(true);
      split.descriptor = descriptor.SerializeAsString();
      listing.splits.push_back(std::move(split));
    }
    listing.fingerprint = Digest::Compute(listing.fingerprint + ratings.fingerprint).ToHex();
    listing.has_distinct_pairs = false;
    std::ranges::transform(ratings.warnings, std::back_inserter(listing.warnings),
                           RenameToRatingsOptions);
    return listing;
  }

  SplitSummary ReadSplit(const InputSplit& split,
                         const std::function<void(const RatingBatch&)>& consume) const override {
    if (!ParseProto<proto::input::SplitDescriptor>(split.descriptor).is_rating()) {
      return plays_->ReadSplit(split, consume);
    }
    SplitSummary summary;
    RunWithRatingsOptionNames([&] {
      summary = ratings_->ReadSplit(split, [&](const RatingBatch& batch) {
        const RatingBatch centered = SubtractNeutralRating(batch);
        if (!centered.values.empty()) consume(centered);
      });
    });
    return summary;
  }

  // All file sources share one counter per thread, and a synthetic source has none.
  ReleaseHandle CountSteps(std::atomic<uint64_t>& step_count) const override {
    if (ReleaseHandle handle = plays_->CountSteps(step_count)) return handle;
    return ratings_->CountSteps(step_count);
  }

 private:
  RatingBatch SubtractNeutralRating(const RatingBatch& batch) const {
    RatingBatch result = {.is_validation = batch.is_validation, .is_rating = true};
    for (size_t row = 0; row < batch.values.size(); ++row) {
      if (batch.values[row] == neutral_rating_) continue;
      result.users.Append(batch.users[row]);
      result.items.Append(batch.items[row]);
      result.values.push_back(std::clamp(batch.values[row] - neutral_rating_, -FLT_MAX, FLT_MAX));
      if (!batch.times.empty()) result.times.push_back(batch.times[row]);
    }
    return result;
  }

  const std::shared_ptr<const InputSource> plays_;
  const std::shared_ptr<const InputSource> ratings_;
  const float neutral_rating_;
};

}  // namespace

std::shared_ptr<const InputSource> CreateRatedSource(std::shared_ptr<const InputSource> plays,
                                                     std::shared_ptr<const InputSource> ratings,
                                                     float neutral_rating) {
  return std::make_shared<RatedSource>(std::move(plays), std::move(ratings), neutral_rating);
}

}  // namespace dsgd
