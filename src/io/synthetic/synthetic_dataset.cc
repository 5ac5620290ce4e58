#include "io/synthetic/synthetic_dataset.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "io/synthetic/planted_rows.h"
#include "io/synthetic/random_streams.h"

namespace dsgd {
namespace {

constexpr uint64_t kMaxChunkRows = 65536;
constexpr uint64_t kTrainingRowsPerTestRow = 10;
// Small data sets get more users and items than the requested means imply, to stay this sparse.
constexpr double kMaxDensity = 0.3;
constexpr uint64_t kMaxUserRows = 10'000;
// The users with the lowest ids are 1 / (1 - kActivityTrend) times as active as the mean.
constexpr double kActivityTrend = 0.4;
// The item of popularity rank r is drawn with probability proportional to 1 / (r + kZipfOffset).
constexpr double kZipfOffset = 3;
constexpr uint64_t kMaxClusterCount = 32;  // A power of two.
constexpr uint64_t kMinItemsPerCluster = 32;
constexpr uint64_t kOwnClusterDrawsIn256 = 154;
// SyntheticShape::kSpectrum has flatter hits, and its clusters are the leaves of a binary tree. A
// user has several. A draw takes one of them, and then an item under one of its ancestors.
constexpr double kSpectrumZipfOffset = 50;
constexpr uint64_t kMaxLeafCount = 128;
constexpr uint64_t kLeavesPerUser = 4;
constexpr std::array<int, 8> kAncestorDepths = {0, 3, 5, 6, 7, 7, 7, 7};  // Equally likely.

uint64_t ScaleByFraction(uint64_t value, uint64_t numerator, uint64_t denominator) {
  return static_cast<unsigned __int128>(value) * numerator / denominator;
}

uint64_t ComputeUserCount(const SyntheticSpec& spec) {
  const double users_per_item =
      static_cast<double>(spec.ratings_per_item) / static_cast<double>(spec.ratings_per_user);
  const auto minimum = static_cast<uint64_t>(
      std::ceil(std::sqrt(static_cast<double>(spec.rating_count) * users_per_item / kMaxDensity)));
  const uint64_t maximum = spec.rating_count / (spec.rating_count > kMaxChunkRows ? 2 : 1);
  return std::min(maximum, std::max(spec.rating_count / spec.ratings_per_user, minimum));
}

uint64_t ComputeItemCount(const SyntheticSpec& spec, uint64_t user_count) {
  const auto minimum = static_cast<uint64_t>(std::ceil(
      static_cast<double>(spec.rating_count) / (kMaxDensity * static_cast<double>(user_count))));
  return std::min(user_count, std::max(spec.rating_count / spec.ratings_per_item, minimum));
}

}  // namespace

// The distinct items of one user, in insertion order. An item whose slot is taken by another is
// dropped too, which affects few draws and avoids an unpredictable branch. Items below the slot
// count never share a slot, so a user can always fill the set.
class SyntheticDataset::ItemSet {
 public:
  // Afterwards the set can hold 2 * training_count items.
  void Reset(size_t training_count) {
    size_ = 0;
    items_.resize(std::max(items_.size(), 2 * training_count));
    slots_.assign(std::bit_ceil(32 * training_count), Slot::kFree);
  }

  void Insert(uint64_t item) {
    Slot& slot = slots_[(item ^ item >> std::countr_zero(slots_.size())) & (slots_.size() - 1)];
    items_[size_] = item;
    size_ += slot == Slot::kFree;
    slot = Slot::kUsed;
  }

  std::span<const uint64_t> GetItems() const { return {items_.data(), size_}; }

 private:
  enum class Slot : uint8_t { kFree, kUsed };

  uint32_t size_ = 0;
  std::vector<uint64_t> items_;
  std::vector<Slot> slots_;
};

SyntheticDataset::SyntheticDataset(const SyntheticSpec& spec)
    : spec_(spec),
      key_(HashCounter(0x73796e7468657469, spec.seed)),
      user_count_(ComputeUserCount(spec)),
      item_count_(ComputeItemCount(spec, user_count_)),
      cluster_count_(std::bit_floor(std::clamp<uint64_t>(
          item_count_ / kMinItemsPerCluster, 1, HasSpectrum() ? kMaxLeafCount : kMaxClusterCount))),
      training_chunk_count_((spec.rating_count + kMaxChunkRows - 1) / kMaxChunkRows) {
  const double offset = HasSpectrum() ? kSpectrumZipfOffset : kZipfOffset;
  double ratio = (static_cast<double>(item_count_) + offset) / offset;
  for (int bit = 0; bit < kQuantileBits; ++bit) ratio = std::sqrt(ratio);
  double shifted_rank = offset;
  for (double& quantile : rank_quantiles_) {
    quantile = shifted_rank - offset;
    shifted_rank *= ratio;
  }
}

uint64_t SyntheticDataset::GetChunkCount() const {
  if (!spec_.is_test_split) return training_chunk_count_;
  const uint64_t limit = spec_.test_rating_count * kTrainingRowsPerTestRow / kMaxChunkRows;
  return std::clamp<uint64_t>(limit, 1, training_chunk_count_);
}

uint64_t SyntheticDataset::EstimateRowCount(uint64_t begin, uint64_t end) const {
  const uint64_t count = GetFirstRow(end) - GetFirstRow(begin);
  return spec_.is_test_split ? count / kTrainingRowsPerTestRow + 1 : count;
}

uint64_t SyntheticDataset::GetFirstRow(uint64_t training_chunk) const {
  return ScaleByFraction(spec_.rating_count, training_chunk, training_chunk_count_);
}

uint64_t SyntheticDataset::GetFirstUser(uint64_t training_chunk) const {
  const double position =
      static_cast<double>(training_chunk) / static_cast<double>(training_chunk_count_);
  return static_cast<uint64_t>(static_cast<double>(user_count_) * position *
                               (1 - kActivityTrend * (1 - position)));
}

// Divides the chunk's rows among its users by heavy-tailed weights. Each user gets at least one.
std::vector<uint32_t> SyntheticDataset::ComputeUserRowCounts(uint64_t training_chunk) const {
  const uint64_t first_user = GetFirstUser(training_chunk);
  std::vector<int64_t> weights(GetFirstUser(training_chunk + 1) - first_user);
  for (size_t index = 0; index < weights.size(); ++index) {
    const double weight =
        ToHeavyTailed(GetRandomBits(key_, RandomStream::kActivity, first_user + index));
    weights[index] = 1 + static_cast<int64_t>(1024 * std::min(weight, 400.0));
  }
  const auto max_extra_rows =
      static_cast<int64_t>(std::clamp<uint64_t>(item_count_ * 2 / 3, 1, kMaxUserRows) - 1);
  int64_t remaining_weight = std::reduce(weights.begin(), weights.end());
  int64_t remaining_users = std::ssize(weights);
  int64_t remaining_rows = static_cast<int64_t>(GetFirstRow(training_chunk + 1) -
                                                GetFirstRow(training_chunk) - remaining_users);
  std::vector<uint32_t> counts;
  for (const int64_t weight : weights) {
    const int64_t share = (remaining_rows * weight + remaining_weight / 2) / remaining_weight;
    const int64_t min_extra_rows = remaining_rows - --remaining_users * max_extra_rows;
    const int64_t extra_rows = std::min(std::max(share, min_extra_rows), max_extra_rows);
    counts.push_back(1 + extra_rows);
    remaining_rows -= extra_rows;
    remaining_weight -= weight;
  }
  return counts;
}

uint64_t SyntheticDataset::GetUserCluster(uint64_t user) const {
  return ReduceToRange(GetRandomBits(key_, RandomStream::kCluster, user), cluster_count_);
}

// An item's index is its popularity rank, and the low bits of the index are its cluster.
inline uint64_t SyntheticDataset::DrawItem(uint64_t random_bits, uint64_t cluster,
                                           uint64_t cluster_mask) const {
  const double* quantile = &rank_quantiles_[random_bits >> (64 - kQuantileBits)];
  const double fraction = ToUniform(random_bits << kQuantileBits);
  const uint64_t rank = static_cast<int64_t>(quantile[0] + fraction * (quantile[1] - quantile[0]));
  const uint64_t item = (rank & ~cluster_mask) | (cluster & cluster_mask);
  return item < item_count_ ? item : std::min(rank, item_count_ - 1);
}

void SyntheticDataset::DrawUserItems(uint64_t user, uint32_t training_count, uint32_t count,
                                     ItemSet& items) const {
  items.Reset(training_count);
  // This puts every item in the training split.
  if (user < item_count_) items.Insert(user);
  const double hit_probability =
      spec_.hit_share * static_cast<double>(spec_.rating_count) / static_cast<double>(user_count_);
  if (items.GetItems().size() < training_count &&
      ToUniform(GetRandomBits(key_, RandomStream::kHit, user)) < hit_probability) {
    items.Insert(item_count_);
  }
  const uint64_t cluster = GetUserCluster(user);
  const uint64_t leaves = GetRandomBits(key_, RandomStream::kLeaves, user);  // One per byte.
  const uint64_t draw_key = GetRandomBits(key_, RandomStream::kDraws, user);
  for (uint64_t draw = 0; items.GetItems().size() < count; ++draw) {
    const uint64_t bits = HashCounter(draw_key, draw);
    if (HasSpectrum()) {
      const uint64_t leaf = leaves >> 8 * (bits % kLeavesPerUser);
      const int depth = kAncestorDepths[bits / kLeavesPerUser % kAncestorDepths.size()];
      items.Insert(DrawItem(bits, leaf, (cluster_count_ - 1) & ((uint64_t{1} << depth) - 1)));
    } else {
      items.Insert(
          DrawItem(bits, cluster, (cluster_count_ - 1) * ((bits & 255) < kOwnClusterDrawsIn256)));
    }
  }
}

// A test chunk continues the item sequences of the users of one training chunk.
RatingBatch SyntheticDataset::GenerateChunk(uint64_t chunk) const {
  const uint64_t training_chunk =
      ScaleByFraction(training_chunk_count_, 2 * chunk + 1, 2 * GetChunkCount());
  std::vector<uint64_t> user_ids;
  std::vector<uint64_t> item_ids;
  std::vector<float> values;
  const uint64_t row_count = EstimateRowCount(chunk, chunk + 1);
  user_ids.reserve(row_count);
  item_ids.reserve(row_count);
  values.reserve(row_count);
  ItemSet items;
  uint64_t user = GetFirstUser(training_chunk);
  for (const uint32_t training_count : ComputeUserRowCounts(training_chunk)) {
    const uint32_t test_count = (training_count - 1) / kTrainingRowsPerTestRow + 1;
    const uint32_t begin = spec_.is_test_split ? training_count : 0;
    const uint32_t end = training_count + (spec_.is_test_split ? test_count : 0);
    DrawUserItems(user, training_count, end, items);
    const size_t first_row = values.size();
    user_ids.insert(user_ids.end(), end - begin, GetPlantedUserId(key_, user));
    item_ids.insert(item_ids.end(), items.GetItems().begin() + begin, items.GetItems().end());
    values.resize(item_ids.size());
    ComputePlantedRatings(spec_, key_, user, GetUserCluster(user),
                          std::span(item_ids).subspan(first_row), values.data() + first_row);
    ++user;
  }
  return {IdColumn(std::move(user_ids)), IdColumn(std::move(item_ids)), std::move(values)};
}

}  // namespace dsgd
