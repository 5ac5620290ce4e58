#include "ingest/shuffle/outliers.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>
#include <vector>

#include "model/blocks/weighted_value.h"

namespace dsgd::shuffle {
namespace {

using proto::ingest::Concentration;

constexpr uint32_t kFixedPointScale = 1 << 20;
// The values of fewer users are consistent because they have one source, such as a faulty client.
constexpr uint64_t kMinUserCount = 5;
constexpr double kMinStandardScore = 4;

Concentrations CreateConcentrations(const ValueClusters& clusters) {
  Concentrations concentrations;
  for (size_t cluster = 0; cluster < clusters.distant.size(); ++cluster) concentrations.Add();
  return concentrations;
}

// Adds a row with `value_count` values, of which each cluster has one of `member_counts`.
void AddOutlierRow(uint64_t value_count, std::span<const uint64_t> member_counts,
                   Concentrations& sums) {
  for (auto sum = sums.begin(); const uint64_t member_count : member_counts) {
    Concentration& cluster = *sum++;
    cluster.set_member_row_count(cluster.member_row_count() + (member_count > 0 ? 1 : 0));
    if (value_count < 2) continue;
    const auto members = static_cast<double>(member_count);
    const double predicted_count = members * (members - 1) / static_cast<double>(value_count - 1);
    cluster.set_row_count(cluster.row_count() + 1);
    cluster.set_value_count(cluster.value_count() + value_count);
    cluster.set_member_count(cluster.member_count() + member_count);
    cluster.set_scaled_predicted_count(cluster.scaled_predicted_count() +
                                       std::llround(predicted_count * kFixedPointScale));
  }
}

// A one-way analysis of variance of the membership in a cluster, whose distance from the main one
// is `relative_gap` times that one's range. The rows must explain more of it than chance does, and
// the error that they leave in the mean rating must not itself have the size of an outlier.
bool IsPredictable(const Concentration& cluster, double relative_gap) {
  if (cluster.member_count() == 0) return false;
  const auto value_count = static_cast<double>(cluster.value_count());
  const auto member_count = static_cast<double>(cluster.member_count());
  const double share = member_count / value_count;
  const double predicted_count =
      static_cast<double>(cluster.scaled_predicted_count()) / kFixedPointScale;
  // An upper bound for randomly placed members. The 1 covers coincidences among very few of them.
  const double variance = 4 * static_cast<double>(cluster.row_count()) * share * share + 1;
  const double error_rate = (member_count - predicted_count) / value_count;
  return predicted_count - share * member_count > kMinStandardScore * std::sqrt(variance) &&
         relative_gap * std::sqrt(error_rate) <= kMinOutlierGap;
}

// Returns whether the magnitude is a conventional code for a missing value: 98, 99, 998, 999 etc.
bool IsSentinelValue(float value) {
  for (int power = 100; power <= 10'000'000; power *= 10) {
    const float difference = static_cast<float>(power) - std::abs(value);
    if (difference == 1 || difference == 2) return true;
  }
  return false;
}

}  // namespace

Concentrations MeasureUserConcentrations(const RatingGroup& group, bool has_rating_weights,
                                         const ValueClusters& clusters, const SharedIdTable& items,
                                         uint64_t item_hash_key, const Grid& grid,
                                         const Outbox& outbox) {
  Concentrations concentrations = CreateConcentrations(clusters);
  if (concentrations.empty()) return concentrations;
  std::vector<ByteWriter> lists(grid.size);
  std::vector<uint64_t> member_counts;
  for (const uint32_t user : group.active_users) {
    member_counts.assign(clusters.distant.size(), 0);
    for (const ItemValue rating : group.training.GetRatings(user)) {
      const float value = has_rating_weights ? RemoveRatingWeight(rating.value) : rating.value;
      if (clusters.main.Contains(value)) continue;
      size_t cluster = 0;
      while (!clusters.distant.at(cluster).Contains(value)) ++cluster;
      ++member_counts[cluster];
      const IdView id = items.GetId(rating.item);
      lists[ReduceToRange(id.ComputeHash(item_hash_key), grid.size)].AppendCountedId(id, cluster);
    }
    AddOutlierRow(group.training.GetRatings(user).size(), member_counts, concentrations);
  }
  SendStripeStreams(grid, lists, outbox);
  return concentrations;
}

Concentrations MeasureItemConcentrations(const MergedItems& items, const ValueClusters& clusters,
                                         const Pieces& pieces, uint64_t item_hash_key) {
  Concentrations concentrations = CreateConcentrations(clusters);
  if (concentrations.empty()) return concentrations;
  const size_t cluster_count = clusters.distant.size();
  const IdTable table = IndexIds(items.ids, item_hash_key);
  std::vector<uint64_t> member_counts(items.ids.size() * cluster_count);
  for (const Buffer& piece : pieces) {
    for (ByteReader reader(piece.AsText()); !reader.IsAtEnd();) {
      const auto [id, cluster] = reader.ReadCountedId();
      const uint32_t item = table.Find(id, id.ComputeHash(item_hash_key)).value_or(UINT32_MAX);
      RequireValid(item < items.ids.size() && cluster < cluster_count, kIngestSubject,
                   "distant value");
      ++member_counts[item * cluster_count + cluster];
    }
  }
  for (size_t item = 0; item < items.ids.size(); ++item) {
    AddOutlierRow(items.counts[item], {&member_counts[item * cluster_count], cluster_count},
                  concentrations);
  }
  return concentrations;
}

void MergeConcentrations(const Concentrations& concentrations, Concentrations& sum) {
  for (int cluster = 0; cluster < concentrations.size(); ++cluster) {
    const Concentration& part = concentrations[cluster];
    Concentration& total = cluster < sum.size() ? sum[cluster] : *sum.Add();
    total.set_member_row_count(total.member_row_count() + part.member_row_count());
    total.set_row_count(total.row_count() + part.row_count());
    total.set_value_count(total.value_count() + part.value_count());
    total.set_member_count(total.member_count() + part.member_count());
    total.set_scaled_predicted_count(total.scaled_predicted_count() +
                                     part.scaled_predicted_count());
  }
}

ValueRange FindInlierRange(const ValueClusters& clusters, const Concentrations& by_user,
                           const Concentrations& by_item, std::optional<OutlierPolicy> policy) {
  RequireValid(
      std::cmp_equal(by_user.size(), clusters.distant.size()) && by_item.size() == by_user.size(),
      kIngestSubject, "cluster count");
  const double low = clusters.main.min;
  const double high = clusters.main.max;
  ValueRange inliers = clusters.main;
  if (policy == OutlierPolicy::kClip) return inliers;
  for (int index = 0; index < by_user.size(); ++index) {
    if (by_user[index].member_row_count() < kMinUserCount) continue;
    const DistantCluster cluster = clusters.distant[index];
    const double gap = std::max(cluster.min - high, low - cluster.max) / (high - low);
    // One constant in place of all values of its users says nothing about any item.
    const bool is_placeholder =
        cluster.min == cluster.max &&
        by_user[index].scaled_predicted_count() == by_user[index].member_count() * kFixedPointScale;
    const bool is_predictable = !is_placeholder && (IsPredictable(by_user[index], gap) ||
                                                    IsPredictable(by_item[index], gap));
    // A mainly positive scale does not continue far below 0.
    const bool has_other_sign = cluster.max < 0 && low + high > 0;
    // Real values can have any distribution, so only the value itself identifies a code.
    if ((cluster.is_discrete || cluster.max - cluster.min <= 1) && IsSentinelValue(cluster.min) &&
        IsSentinelValue(cluster.max) &&
        (has_other_sign || (!is_predictable && !cluster.is_frequent))) {
      continue;
    }
    if (!is_predictable || (cluster.is_discrete && gap > kMinCodeGap)) {
      throw Error(ErrorCode::kInvalidInput,
                  "{} users have values such as {}, far from the others' range of {} to {}; pass "
                  "--outliers clip if those are codes or errors, or --outliers keep if they are "
                  "real",
                  by_user[index].member_row_count(), cluster.max, clusters.main.min,
                  clusters.main.max);
    }
    inliers = {std::min(inliers.min, cluster.min), std::max(inliers.max, cluster.max)};
  }
  return inliers;
}

}  // namespace dsgd::shuffle
