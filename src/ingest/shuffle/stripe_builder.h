// Turns the rating groups of one stripe into its user table and blocks.
#pragma once

#include <cstdint>
#include <vector>

#include "ingest/shuffle/block_sorter.h"
#include "ingest/shuffle/rating_group.h"
#include "ingest/shuffle/shuffle.pb.h"
#include "ingest/shuffle/user_sample.h"
#include "ingest/shuffle/value_statistics.h"
#include "model/dataset.h"

namespace dsgd::shuffle {

// What the stripes of one segment share.
struct StripeContext {
  const DatasetSummary& summary;  // With the value statistics.
  Executor& executor;             // Its idle threads help with a stripe.
  uint64_t user_hash_key;
  ItemPositions items;
  bool is_refit = false;
  bool clips_outliers = false;
  std::vector<bool> is_new_item;  // For a refit, by dictionary index: it has no training rating.
  Objective objective = Objective::kRatings;
  bool keeps_known_items = false;
};

struct BuiltStripe {
  StripeData data;  // Without the home column, the samples and the initial shard.
  proto::ingest::StripeStatistics statistics;
};

// Throws kInvalidArgument if `user_count` does not fit into BlockEntry.
void CheckStripeUserCount(uint64_t user_count);

// Each UserTraits::group of `groups` must be a GroupIndex.
// Users are indexed in (hash, id) order. Validation ratings of users and items without a training
// rating are dropped. Values are converted, and outliers are clipped.
BuiltStripe BuildStripe(uint32_t stripe, StripeGroups groups, const StripeContext& context);

}  // namespace dsgd::shuffle
