#include "simulation/known_pairs.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "ingest/shuffle/partitioner.h"
#include "ingest/shuffle/row_batch.h"

namespace dsgd {
namespace {

using Pair = std::pair<std::string, std::string>;  // The user's id and the item's.

struct JobPairs {
  bool HasTrainedIds(const Pair& pair) const {
    return std::ranges::count(std::views::keys(training), pair.first) > 0 &&
           std::ranges::count(std::views::values(training), pair.second) > 0;
  }

  std::set<Pair> training;
  std::set<Pair> validation;
  std::set<Pair> disliked;
};

// Omits the pairs that ingest may drop: those with a dislike, and items below min_item_pairs.
JobPairs ReadPairs(const Scenario& scenario, const JobRequest& job) {
  const InputSource& source = *scenario.inputs.at(job.input.inputs[0]);
  const shuffle::HoldOut hold_out(job.options.validation_fraction);
  const auto hash_id = [&](IdView id, Side side) {
    return id.ComputeHash(shuffle::GetHashKey(job.options.seed, side));
  };
  JobPairs pairs;
  for (const InputSplit& split : source.ListSplits().splits) {
    source.ReadSplit(split, [&](const RatingBatch& batch) {
      for (size_t row = 0; row < batch.values.size(); ++row) {
        const uint64_t hash = HashCounter(hash_id(batch.users[row], Side::kUsers),
                                          hash_id(batch.items[row], Side::kItems));
        const Pair pair(batch.users[row].ToText(), batch.items[row].ToText());
        if (batch.values[row] < 0) pairs.disliked.insert(pair);
        (split.is_validation || hold_out.Contains(hash) ? pairs.validation : pairs.training)
            .insert(pair);
      }
    });
  }
  for (const Pair& pair : pairs.disliked) {
    pairs.training.erase(pair);
    pairs.validation.erase(pair);
  }
  std::map<std::string, uint64_t> item_pair_counts;
  for (const Pair& pair : pairs.training) ++item_pair_counts[pair.second];
  std::erase_if(pairs.training, [&](const Pair& pair) {
    return item_pair_counts.at(pair.second) < job.input.min_item_pairs;
  });
  return pairs;
}

}  // namespace

bool HasKnownValidationPair(const Scenario& scenario, const JobRequest& job,
                            const JobRequest& previous_job) {
  const JobPairs pairs = ReadPairs(scenario, job);
  const JobPairs previous_pairs = ReadPairs(scenario, previous_job);
  return std::ranges::any_of(pairs.validation, [&](const Pair& pair) {
    const bool was_trained =
        previous_pairs.training.contains(pair) || previous_pairs.disliked.contains(pair) ||
        (previous_job.options.refit && previous_pairs.validation.contains(pair));
    return !was_trained && !pairs.training.contains(pair) && pairs.HasTrainedIds(pair) &&
           previous_pairs.HasTrainedIds(pair);
  });
}

}  // namespace dsgd
