// The output of all workers in a form that does not depend on their number.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "ingest/ingest.h"

namespace dsgd {

using IdPair = std::pair<std::string, std::string>;  // User and item.

struct DecodedStripe {
  bool operator==(const DecodedStripe&) const = default;

  std::vector<std::string> users;
  std::vector<std::string> items;
  std::vector<uint64_t> user_rating_counts;
  std::vector<uint64_t> item_rating_counts;
  std::map<IdPair, float> training;
  std::map<IdPair, float> validation;
  std::vector<std::pair<uint32_t, uint32_t>> sampled_users;             // Slot and user index.
  std::vector<std::tuple<uint32_t, uint32_t, uint32_t>> sampled_pairs;  // As in SampledPair.
  std::string initial_shard;
  std::vector<uint32_t> ranked_users;  // The fields of each RankedUser.
  std::vector<uint32_t> new_items;
  std::vector<GroupIndex> user_groups;
};

struct DecodedDataset {
  DatasetSummary summary;
  std::string summary_json;
  std::vector<DecodedStripe> stripes;
  uint64_t largest_block_ratings = 0;
  uint64_t stop_count = 0;
  uint64_t relay_count = 0;  // Stops that are neither at home nor at a rating.
  uint64_t evaluation_relay_count =
      0;  // Arrivals on evaluation routes without a validation rating.
};

// Identifies item rows as training does: it moves them from their home along the routes. Throws
// std::logic_error if the routes disagree, or a block is unsorted or repeats a pair.
DecodedDataset DecodeDataset(const std::vector<IngestResult>& results);

std::vector<std::string> ToTexts(const IdColumn& ids);

}  // namespace dsgd
