#include "io/input_source.h"

#include <algorithm>

#include "base/error.h"
#include "io/arrow_library.h"
#include "io/rated_source.h"
#include "io/synthetic/synthetic_dataset.h"
#include "model/objectives/objective.h"

namespace dsgd {
namespace {

using proto::input::SplitDescriptor;

// A synthetic source has about this many splits, of at most kMaxChunksPerSplit chunks each.
constexpr uint64_t kSyntheticSplitCount = 1024;
constexpr uint64_t kMaxChunksPerSplit = 32;

void ListSyntheticSplits(const SyntheticSpec& spec, bool is_validation, InputListing& listing) {
  const SyntheticDataset dataset(spec);
  const uint64_t chunk_count = dataset.GetChunkCount();
  const uint64_t step =
      std::clamp<uint64_t>(chunk_count / kSyntheticSplitCount, 1, kMaxChunksPerSplit);
  SplitDescriptor descriptor;
  descriptor.set_location(FormatSyntheticSpec(spec));
  for (uint64_t begin = 0; begin < chunk_count; begin += step) {
    descriptor.set_begin(begin);
    descriptor.set_end(std::min(begin + step, chunk_count));
    listing.splits.push_back({is_validation, dataset.EstimateRowCount(begin, descriptor.end()),
                              descriptor.SerializeAsString()});
  }
  listing.fingerprint += descriptor.location();
}

class CombinedSource : public InputSource {
 public:
  CombinedSource(InputOptions options, Objective objective, AllowedRoots roots)
      : options_(std::move(options)), objective_(objective), roots_(std::move(roots)) {}

  InputListing ListSplits() const override {
    InputListing listing;
    listing.pair_rules = {ParseHalfLife(options_), options_.min_user_pairs};
    listing.has_validation_time = options_.validation_after.has_value();
    listing.has_distinct_pairs = options_.min_user_pairs == 0 && options_.min_item_pairs == 0 &&
                                 options_.inputs.size() == 1 &&
                                 IsSyntheticInput(options_.inputs[0]) &&
                                 std::ranges::all_of(options_.validation_inputs, IsSyntheticInput);
    ListInputs(options_.inputs, /*is_validation=*/false, listing);
    listing.fingerprint += "validation\n";
    ListInputs(options_.validation_inputs, /*is_validation=*/true, listing);
    listing.fingerprint = Digest::Compute(listing.fingerprint).ToHex();
    return listing;
  }

  SplitSummary ReadSplit(const InputSplit& split,
                         const std::function<void(const RatingBatch&)>& consume) const override {
    SplitDescriptor descriptor;
    if (!descriptor.ParseFromString(split.descriptor)) {
      throw Error(ErrorCode::kCorruption, "malformed split descriptor");
    }
    if (!IsSyntheticInput(descriptor.location())) {
      return GetArrowLibrary().ReadFileSplit(descriptor, options_, objective_, roots_, consume);
    }
    const SyntheticDataset dataset(ParseSyntheticSpec(descriptor.location(), objective_));
    for (uint64_t chunk = descriptor.begin(); chunk < descriptor.end(); ++chunk) {
      consume(dataset.GenerateChunk(chunk));
    }
    return {};
  }

  ReleaseHandle CountSteps(std::atomic<uint64_t>& step_count) const override {
    const bool is_synthetic = std::ranges::all_of(options_.inputs, IsSyntheticInput) &&
                              std::ranges::all_of(options_.validation_inputs, IsSyntheticInput);
    return is_synthetic ? nullptr : GetArrowLibrary().CountSteps(step_count);
  }

 private:
  void ListInputs(const std::vector<std::string>& inputs, bool is_validation,
                  InputListing& listing) const {
    std::vector<std::string> locations;
    for (const std::string& input : inputs) {
      if (IsSyntheticInput(input)) {
        ListSyntheticSplits(ParseSyntheticSpec(input, objective_), is_validation, listing);
      } else {
        locations.push_back(input);
      }
    }
    if (!locations.empty())
      GetArrowLibrary().ListFileSplits(locations, is_validation, options_, objective_, roots_,
                                       listing);
  }

  InputOptions options_;
  Objective objective_;
  AllowedRoots roots_;
};

}  // namespace

void CheckInputObjective(const InputOptions& options, Objective objective) {
  if (!options.ratings.inputs.empty() && !GetTraits(objective).has_dislikes) {
    throw Error(ErrorCode::kInvalidArgument,
                "--with-ratings needs --objective plays; a model of ratings takes them as INPUT");
  }
}

std::shared_ptr<const InputSource> OpenInputSource(const InputOptions& options, Objective objective,
                                                   const AllowedRoots& roots) {
  ValidateInputOptions(options);
  CheckInputObjective(options, objective);
  auto source = std::make_shared<CombinedSource>(options, objective, roots);
  if (options.ratings.inputs.empty()) return source;
  // Only the rules of plays allow rows without a value.
  const bool has_values = options.ratings.value_column != "none";
  return CreateRatedSource(
      std::move(source),
      std::make_shared<CombinedSource>(GetRatingsOptions(options),
                                       has_values ? Objective::kRatings : objective, roots),
      static_cast<float>(options.ratings.neutral_rating.value_or(0)));
}

}  // namespace dsgd
