#include "ingest/shuffle/partitioner.h"

#include <algorithm>
#include <array>
#include <functional>
#include <numeric>
#include <set>
#include <tuple>
#include <utility>

#include "ingest/shuffle/byte_stream.h"
#include "io/csv_id.h"

namespace dsgd::shuffle {
namespace {

// A row is heavy if it has more ratings than the average bucket.
constexpr uint32_t kBucketsPerPart = 64;
// The cost of an update, in units of an item row that moves between stripes. A larger share for
// moves would let the column of a hit item exceed the others by more than 1/8 in ratings.
constexpr uint64_t kUpdateCost = 8;

struct HeavyRow {
  uint64_t cost;
  uint64_t hash;
  IdView id;
};

std::vector<HeavyRow> SortHeavyRows(const RowWeights& weights, uint64_t hash_key) {
  std::vector<HeavyRow> rows;
  for (const auto& row : weights.heavy_rows()) {
    RequireValid(row.id_kind() <= static_cast<uint32_t>(IdKind::kText), kIngestSubject, "id kind");
    const IdView id = {static_cast<IdKind>(row.id_kind()), row.id_bits(), row.id_text()};
    rows.push_back({row.cost(), id.ComputeHash(hash_key), id});
  }
  std::ranges::sort(rows, std::greater(),
                    [](const HeavyRow& row) { return std::tie(row.cost, row.hash, row.id); });
  return rows;
}

std::vector<uint64_t> SumBucketCosts(const RowWeights& weights, size_t bucket_count) {
  RequireValid(weights.buckets_size() == weights.bucket_costs_size(), kIngestSubject,
               "bucket count");
  std::vector<uint64_t> costs(bucket_count);
  for (int index = 0; index < weights.buckets_size(); ++index) {
    RequireValid(weights.buckets(index) < bucket_count, kIngestSubject, "bucket");
    costs[weights.buckets(index)] += weights.bucket_costs(index);
  }
  return costs;
}

// Returns the mean cost of the parts that no single row overfills.
uint64_t ComputeFillLevel(const std::vector<HeavyRow>& heavy_rows, uint64_t light_cost,
                          uint32_t part_count) {
  uint64_t cost = light_cost;
  for (const HeavyRow& row : heavy_rows) cost += row.cost;
  for (const HeavyRow& row : heavy_rows) {
    if (row.cost <= cost / part_count) break;
    cost -= row.cost;
    --part_count;
  }
  return cost / part_count;
}

// The cost assigned to each part so far.
class PartLoads {
 public:
  PartLoads(uint32_t part_count, uint64_t capacity) : loads_(part_count), capacity_(capacity) {
    for (uint32_t part = 0; part < part_count; ++part) by_load_.emplace(0, part);
  }

  bool TryAdd(uint32_t part, uint64_t cost) {
    if (loads_[part] + cost > capacity_) return false;
    loads_[part] += cost;
    return true;
  }

  uint32_t AddToLightest(uint64_t cost) {
    // TryAdd leaves outdated entries, which are too low.
    while (true) {
      const auto [load, part] = *by_load_.begin();
      const bool is_current = load == loads_[part];
      if (is_current) loads_[part] += cost;
      by_load_.erase(by_load_.begin());
      by_load_.emplace(loads_[part], part);
      if (is_current) return part;
    }
  }

 private:
  std::vector<uint64_t> loads_;
  std::set<std::pair<uint64_t, uint32_t>> by_load_;
  uint64_t capacity_;
};

// Returns the buckets that do not fit into their own part, by descending cost. Each part keeps its
// most costly buckets, so that the small ones fill the gaps elsewhere.
std::vector<uint32_t> FillOwnParts(const std::vector<uint64_t>& costs, PartLoads& loads) {
  const auto get_priority = [&](uint32_t bucket) { return std::pair(~costs[bucket], bucket); };
  std::vector<uint32_t> remaining;
  for (uint32_t part = 0; part < costs.size() / kBucketsPerPart; ++part) {
    const auto own_costs = costs.begin() + ptrdiff_t{part} * kBucketsPerPart;
    if (loads.TryAdd(part, std::reduce(own_costs, own_costs + kBucketsPerPart))) continue;
    std::array<uint32_t, kBucketsPerPart> buckets;
    std::iota(buckets.begin(), buckets.end(), part * kBucketsPerPart);
    std::ranges::sort(buckets, {}, get_priority);
    for (const uint32_t bucket : buckets) {
      if (costs[bucket] > 0 && !loads.TryAdd(part, costs[bucket])) remaining.push_back(bucket);
    }
  }
  std::ranges::sort(remaining, {}, get_priority);
  return remaining;
}

}  // namespace

RowWeigher::RowWeigher(Side side, uint32_t grid_size, uint64_t training_count)
    : side_(side),
      grid_size_(grid_size),
      max_light_count_(training_count / (size_t{grid_size} * kBucketsPerPart)) {}

void RowWeigher::AddRow(const IdView& id, uint64_t hash, uint64_t rating_count) {
  weights_.set_row_count(weights_.row_count() + 1);
  weights_.set_max_rating_count(std::max(weights_.max_rating_count(), rating_count));
  weights_.set_text_bytes(weights_.text_bytes() + id.text.size());
  if (id.kind == IdKind::kText) weights_.set_has_text_id(true);
  if (side_ == Side::kItems && HasZeroFraction(id.text)) weights_.set_has_zero_fraction_id(true);
  if (id.kind == IdKind::kNegative) weights_.set_has_negative_id(true);
  if (id.kind == IdKind::kUnsigned && id.bits > INT64_MAX) weights_.set_has_id_above_int64(true);

  const uint64_t move_count =
      side_ == Side::kItems ? std::min<uint64_t>(rating_count, grid_size_) : 0;
  const uint64_t cost = rating_count * kUpdateCost + move_count;
  if (rating_count > max_light_count_) {
    auto& row = *weights_.add_heavy_rows();
    row.set_id_kind(static_cast<uint32_t>(id.kind));
    row.set_id_bits(id.bits);
    row.set_id_text(id.text);
    row.set_cost(cost);
    return;
  }
  const uint64_t bucket = ReduceToRange(hash, size_t{grid_size_} * kBucketsPerPart);
  if (bucket_costs_.empty()) first_bucket_ = bucket;
  if (bucket < first_bucket_) {
    bucket_costs_.insert(bucket_costs_.begin(), first_bucket_ - bucket, 0);
    first_bucket_ = bucket;
  }
  bucket_costs_.resize(std::max(bucket_costs_.size(), bucket - first_bucket_ + 1));
  bucket_costs_[bucket - first_bucket_] += cost;
}

RowWeights RowWeigher::Finish() {
  for (size_t index = 0; index < bucket_costs_.size(); ++index) {
    if (bucket_costs_[index] == 0) continue;
    weights_.add_buckets(first_bucket_ + index);
    weights_.add_bucket_costs(bucket_costs_[index]);
  }
  return std::move(weights_);
}

void MergeRowWeights(const RowWeights& weights, RowWeights& total) {
  const uint64_t row_count = total.row_count() + weights.row_count();
  const uint64_t text_bytes = total.text_bytes() + weights.text_bytes();
  const uint64_t max_rating_count = std::max(total.max_rating_count(), weights.max_rating_count());
  total.MergeFrom(weights);  // Concatenates the lists and keeps every flag that is set.
  total.set_row_count(row_count);
  total.set_text_bytes(text_bytes);
  total.set_max_rating_count(max_rating_count);
}

Partition::Partition(const RowWeights& weights, uint32_t grid_size, uint64_t hash_key,
                     Partitioning partitioning)
    : bucket_parts_(size_t{grid_size} * kBucketsPerPart) {
  for (size_t bucket = 0; bucket < bucket_parts_.size(); ++bucket) {
    bucket_parts_[bucket] = bucket / kBucketsPerPart;
  }
  // The hash alone is the random permutation of textbook DSGD, cut into equal widths. It saves
  // moving a few percent of the ratings, but it is off because it doubles the largest block. Use it
  // only as a comparison (journal/design/partitioner.md).
  if (partitioning == Partitioning::kEqualWidth) return;

  const std::vector<HeavyRow> heavy_rows = SortHeavyRows(weights, hash_key);
  const std::vector<uint64_t> costs = SumBucketCosts(weights, bucket_parts_.size());
  const uint64_t level =
      ComputeFillLevel(heavy_rows, std::reduce(costs.begin(), costs.end()), grid_size);
  PartLoads loads(grid_size, level + level / kBucketsPerPart);
  for (const HeavyRow& row : heavy_rows) {
    heavy_ids_.Insert(row.id, row.hash);
    heavy_parts_.push_back(loads.AddToLightest(row.cost));
  }
  for (const uint32_t bucket : FillOwnParts(costs, loads)) {
    bucket_parts_[bucket] = loads.AddToLightest(costs[bucket]);
  }
}

}  // namespace dsgd::shuffle
