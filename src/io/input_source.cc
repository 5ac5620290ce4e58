#include "io/input_source.h"

#include <algorithm>
#include <cfloat>
#include <map>

#include "base/error.h"
#include "base/proto.h"
#include "io/arrow_library.h"
#include "io/content_evidence.h"
#include "io/id_list.h"
#include "io/input_partitions.h"
#include "io/location.h"
#include "io/synthetic/synthetic_source.h"
#include "model/objectives/objective.h"
#include "model/recent_popularity.h"

namespace dsgd {
namespace {

using proto::input::SplitDescriptor;

InputListing ListInputs(const SourceSpec& spec) {
  InputListing listing;
  for (const bool is_validation : {false, true}) {
    if (is_validation) listing.fingerprint += "validation\n";
    std::vector<std::string> files;
    for (const auto& input : is_validation ? spec.options.validation_inputs : spec.options.inputs) {
      if (IsSyntheticInput(input)) {
        ListSyntheticSplits(input, is_validation, spec, listing);
      } else {
        files.push_back(input);
      }
    }
    if (!files.empty()) GetArrowLibrary().list_file_splits(files, is_validation, spec, listing);
  }
  listing.fingerprint = Digest::Compute(listing.fingerprint).ToHex();
  return listing;
}

SplitSummary ReadInputSplit(const SplitDescriptor& split, const SourceSpec& spec,
                            const std::function<void(const RatingBatch&)>& consume) {
  if (IsSyntheticInput(split.location())) return ReadSyntheticSplit(split, spec, consume);
  return GetArrowLibrary().read_file_split(split, spec, consume);
}

// Passes on the likes and dislikes, and then the rows with exactly `neutral_rating`.
void SubtractNeutralRating(const RatingBatch& batch, float neutral_rating,
                           const std::function<void(const RatingBatch&)>& consume) {
  RatingBatch centered = {.is_validation = batch.is_validation, .is_rating = true};
  RatingBatch neutral = {.is_rating = true, .is_neutral = true};
  for (size_t row = 0; row < batch.values.size(); ++row) {
    RatingBatch& result = batch.values[row] == neutral_rating ? neutral : centered;
    result.users.Append(batch.users[row]);
    result.items.Append(batch.items[row]);
    result.values.push_back(std::clamp(batch.values[row] - neutral_rating, -FLT_MAX, FLT_MAX));
    if (!batch.times.empty() && !result.is_neutral) result.times.push_back(batch.times[row]);
  }
  for (const RatingBatch* result : {&centered, &neutral}) {
    if (!result->values.empty()) consume(*result);
  }
}

// Appends the splits of `other`, each with a flag set in its descriptor.
void AppendSplits(const InputListing& other, void (SplitDescriptor::*set_flag)(bool),
                  InputListing& listing) {
  listing.has_file_versions &= other.has_file_versions;
  listing.estimated_bytes += other.estimated_bytes;
  listing.fingerprint = Digest::Compute(listing.fingerprint + other.fingerprint).ToHex();
  listing.changed_at_ms = std::max(listing.changed_at_ms, other.changed_at_ms);
  for (const InputSplit& split : other.splits) {
    auto descriptor = ParseProto<SplitDescriptor>(split.descriptor);
    (descriptor.*set_flag)(true);
    listing.splits.emplace_back(split).descriptor = descriptor.SerializeAsString();
  }
}

// A file may have both plays and ratings only as a table with a column for each. One location must
// name it for both, or --value-column must select the column of the plays.
void RefuseRatingsAmongPlays(const InputListing& plays, const InputListing& ratings,
                             const InputOptions& options) {
  const auto get_value_column = [](const SplitDescriptor& split) {
    constexpr int kValueRole = 2;
    const auto& names = split.layout().column_names();
    return names.size() > kValueRole ? names[kValueRole] : "";
  };
  std::map<std::string, SplitDescriptor> rating_files;
  for (const InputSplit& split : ratings.splits) {
    const auto descriptor = ParseProto<SplitDescriptor>(split.descriptor);
    if (!IsSyntheticInput(descriptor.location()))
      rating_files.try_emplace(descriptor.location(), descriptor);
  }
  for (const InputSplit& split : plays.splits) {
    const auto descriptor = ParseProto<SplitDescriptor>(split.descriptor);
    const auto file = rating_files.find(descriptor.location());
    if (file == rating_files.end()) continue;
    const bool is_one_table =
        file->second.input_directory_size() == descriptor.input_directory_size() ||
        (options.value_column && !get_value_column(descriptor).empty());
    if (is_one_table && get_value_column(file->second) != get_value_column(descriptor)) continue;
    throw Error(ErrorCode::kInvalidInput,
                "{}: both an input and --with-ratings include this file, so its ratings would "
                "count as plays too; give separate locations, or for a table that has both, "
                "different columns as --value-column and --ratings-value-column",
                descriptor.location());
  }
}

PairRules GetPairRules(const SourceSpec& spec) {
  const InputOptions& options = spec.options;
  PairRules rules = {ParseHalfLife(options), options.min_user_pairs, options.until.has_value()};
  if (!options.until && !options.validation_after) return rules;
  const TimeWindow window = TimeWindow::FromOptions(options);
  rules.validation_after = window.validation_after;
  if (IsValidatedByRanking(spec.objective)) {
    const RowTime end = std::min(window.until, window.validation_after);
    rules.recent_since = end - kRecentDayCount * kMicrosecondsPerDay;
    rules.latest_since =
        end - std::max(options.until ? window.until - end : 0, kMicrosecondsPerDay);
  }
  if (!options.user_groups.empty()) {
    rules.newest_since =
        options.until ? window.until - kMicrosecondsPerDay : window.validation_after;
  }
  return rules;
}

class CombinedSource : public InputSource {
 public:
  // Only the rules of plays allow ratings without a value.
  explicit CombinedSource(const SourceSpec& spec)
      : spec_(spec),
        ratings_spec_{
            GetRatingsOptions(spec.options),
            spec.options.ratings.value_column == "none" ? spec.objective : Objective::kRatings,
            spec.roots, spec.check_listing},
        groups_spec_{GetUserGroupOptions(spec.options), Objective::kPlays, spec.roots,
                     spec.check_listing} {}

  InputListing ListSplits() const override {
    const InputOptions& options = spec_.options;
    InputListing listing = ListInputs(spec_);
    listing.pair_rules = GetPairRules(spec_);
    listing.has_validation_time = options.validation_after.has_value();
    listing.has_distinct_pairs = options.min_user_pairs == 0 && options.min_item_pairs == 0 &&
                                 options.inputs.size() == 1 && options.user_groups.empty() &&
                                 options.ratings.inputs.empty() && IsSynthetic() &&
                                 !ParseSyntheticSpec(options.inputs[0], spec_.objective).HasDays();
    if (!options.ratings.inputs.empty()) AddRatingSplits(listing);
    if (!options.user_groups.empty()) AddGroupSplits(listing);
    if (HasExcludedUsers()) {
      listing.has_distinct_pairs = false;
      listing.excluded_user_digest = ReadExcludedUsers()->ComputeDigest();
      listing.fingerprint =
          Digest::Compute(listing.fingerprint + std::to_string(listing.excluded_user_digest))
              .ToHex();
    }
    AssignPartitions(options, spec_.objective, listing);
    return listing;
  }

  SplitSummary ReadSplit(const InputSplit& split,
                         const std::function<void(const RatingBatch&)>& consume) const override {
    const auto descriptor = ParseProto<SplitDescriptor>(split.descriptor);
    if (descriptor.is_group()) return ReadGroupSplit(descriptor, consume);
    if (!descriptor.is_rating()) return ReadInputSplit(descriptor, spec_, consume);
    const auto neutral = static_cast<float>(spec_.options.ratings.neutral_rating.value_or(0));
    SplitSummary summary;
    RunWithRatingsOptionNames([&] {
      summary = ReadInputSplit(descriptor, ratings_spec_, [&](const RatingBatch& batch) {
        SubtractNeutralRating(batch, neutral, consume);
      });
    });
    return summary;
  }

  bool HasExcludedUsers() const override { return spec_.options.exclude_user_file.has_value(); }

  std::shared_ptr<const IdList> ReadExcludedUsers() const override {
    const std::optional<std::string>& file = spec_.options.exclude_user_file;
    if (!file) return nullptr;
    auto list = std::make_shared<IdList>(IdList::Open(*file, spec_.roots));
    list->ApplyOptions(spec_.options);
    return list;
  }

  ReleaseHandle CountSteps(std::atomic<uint64_t>& step_count) const override {
    if (IsSynthetic() && !IsS3Location(spec_.options.exclude_user_file.value_or(""))) return {};
    return GetArrowLibrary().count_steps(step_count);
  }

 private:
  bool IsSynthetic() const {
    return std::ranges::all_of(spec_.options.inputs, IsSyntheticInput) &&
           std::ranges::all_of(spec_.options.validation_inputs, IsSyntheticInput) &&
           std::ranges::all_of(spec_.options.ratings.inputs, IsSyntheticInput) &&
           std::ranges::all_of(spec_.options.user_groups, IsSyntheticInput);
  }

  void AddRatingSplits(InputListing& listing) const {
    InputListing ratings;
    RunWithRatingsOptionNames([&] { ratings = ListInputs(ratings_spec_); });
    RefuseRatingsAmongPlays(listing, ratings, spec_.options);
    AppendSplits(ratings, &SplitDescriptor::set_is_rating, listing);
    std::ranges::transform(ratings.warnings, std::back_inserter(listing.warnings),
                           RenameToRatingsOptions);
  }

  void AddGroupSplits(InputListing& listing) const {
    InputListing groups;
    RunWithTableErrors(TableKind::kUserGroups, [&] { groups = ListInputs(groups_spec_); });
    listing.warnings.insert(listing.warnings.end(), groups.warnings.begin(), groups.warnings.end());
    for (InputSplit& split : groups.splits) split.is_validation = split.is_group = true;
    AppendSplits(groups, &SplitDescriptor::set_is_group, listing);
  }

  SplitSummary ReadGroupSplit(const SplitDescriptor& split,
                              const std::function<void(const RatingBatch&)>& consume) const {
    SplitSummary summary;
    RunWithTableErrors(TableKind::kUserGroups, [&] {
      summary = ReadInputSplit(split, groups_spec_, [&](RatingBatch batch) {
        batch.is_group = true;
        consume(batch);
      });
    });
    // The table must not change the type of the model's ids.
    auto evidence = ParseProto<ContentEvidence>(summary.content_evidence);
    evidence.clear_users();
    evidence.clear_items();
    evidence.clear_unused_columns();
    evidence.clear_unnamed_user_location();
    return {.content_evidence = evidence.SerializeAsString(),
            .depends_on_other_files = summary.depends_on_other_files};
  }

  const SourceSpec spec_;
  const SourceSpec ratings_spec_;  // Of InputOptions::ratings, as an input of its own.
  const SourceSpec groups_spec_;
};

}  // namespace

std::string InputListing::ComputeVersion() const {
  size_t size = fingerprint.size();
  for (const InputSplit& split : splits) size += split.descriptor.size();
  std::string descriptors = fingerprint;
  descriptors.reserve(size);
  for (const InputSplit& split : splits) descriptors += split.descriptor;
  return Digest::Compute(descriptors).ToHex();
}

void CheckInputObjective(const InputOptions& options, Objective objective) {
  if (!options.ratings.inputs.empty() && !GetTraits(objective).has_dislikes) {
    throw Error(ErrorCode::kInvalidArgument,
                "--with-ratings needs --objective plays; a model of ratings takes them as INPUT");
  }
}

std::shared_ptr<const InputSource> OpenInputSource(const InputOptions& options, Objective objective,
                                                   const AllowedRoots& roots,
                                                   ListingCheck check_listing) {
  ValidateInputOptions(options);
  CheckInputObjective(options, objective);
  const SourceSpec spec{options, objective, roots, std::move(check_listing)};
  return std::make_shared<CombinedSource>(spec);
}

}  // namespace dsgd
