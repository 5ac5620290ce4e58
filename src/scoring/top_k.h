// The order of every ranking: by descending score, and then by ascending id.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/id.h"

namespace dsgd {

inline constexpr double kLowestScore = -std::numeric_limits<double>::infinity();

// The ascending order of an exported id column of `type`.
inline bool IsIdLess(IdView left, IdView right, IdType type) {
  if (type == IdType::kInt64) {
    return static_cast<int64_t>(left.bits) < static_cast<int64_t>(right.bits);
  }
  if (type == IdType::kUint64) return left.bits < right.bits;
  if (left.kind == IdKind::kText && right.kind == IdKind::kText) return left.text < right.text;
  return left.ToText() < right.ToText();
}

// An item that is identified by its index in an IdColumn.
struct ScoredRow {
  bool operator==(const ScoredRow&) const = default;

  double score = 0;
  uint32_t row = 0;
};

// An item that owns its id.
class ScoredItem {
 public:
  ScoredItem(double item_score, IdView id)
      : score(item_score), kind_(id.kind), bits_(id.bits), text_(id.text) {}

  IdView GetId() const { return {kind_, bits_, text_}; }

  double score;

 private:
  IdKind kind_;
  uint64_t bits_;
  std::string text_;
};

// Returns whether `left` is ranked before `right`. No score is NaN.
struct RankingOrder {
  template <typename Entry>
  bool operator()(const Entry& left, const Entry& right) const {
    if (left.score != right.score) return left.score > right.score;
    return IsIdLess(GetId(left), GetId(right), id_type);
  }

  IdView GetId(const ScoredRow& entry) const { return (*row_ids)[entry.row]; }
  static IdView GetId(const ScoredItem& entry) { return entry.GetId(); }

  IdType id_type = IdType::kInt64;
  const IdColumn* row_ids = nullptr;  // Only ScoredRow needs it.
};

// Keeps the `capacity` best of some ScoredRows or ScoredItems, in memory that grows with the number
// kept. It appends entries and selects among them in bulk, because the comparisons of a heap are
// mispredicted too often.
template <typename Entry>
class TopEntries {
 public:
  // `capacity` must be positive. Entries below `min_score` are ignored.
  TopEntries(size_t capacity, RankingOrder order, double min_score = kLowestScore)
      : capacity_(capacity), order_(order), threshold_(min_score) {}

  // An entry with a lower score would not be kept.
  double GetThreshold() const { return threshold_; }

  // Ignores an entry whose score is NaN.
  void Add(Entry entry) {
    if (!(entry.score >= threshold_)) return;
    if (entries_.empty()) entries_.reserve(kMinBufferSize);
    entries_.push_back(std::move(entry));
    if (!best_scores_.empty()) {
      TrackScore(entries_.back().score);
    } else if (entries_.size() == capacity_ && capacity_ <= kMaxTrackedCount) {
      best_scores_.assign(capacity_, threshold_);
      for (const Entry& kept : entries_) TrackScore(kept.score);
    }
    if (entries_.size() >= kMinBufferSize && entries_.size() / 2 >= capacity_) DropWorstEntries();
  }

  // Returns the entries, best first.
  std::vector<Entry> TakeSorted() && {
    DropWorstEntries();
    std::ranges::sort(entries_, order_);
    return std::move(entries_);
  }

 private:
  static constexpr size_t kMinBufferSize = 48;
  static constexpr size_t kMaxTrackedCount = 64;

  // Inserts `score` into best_scores_ without a branch, so that the threshold is always tight.
  void TrackScore(double score) {
    double limit = score;
    for (double& best_score : best_scores_) {
      const double previous = best_score;
      best_score = std::max(previous, limit);
      limit = std::min(previous, score);
    }
    threshold_ = best_scores_.back();
  }

  void DropWorstEntries() {
    std::erase_if(entries_, [&](const Entry& entry) { return entry.score < threshold_; });
    if (entries_.size() <= capacity_) return;
    const auto last = entries_.begin() + static_cast<ptrdiff_t>(capacity_ - 1);
    std::ranges::nth_element(entries_, last, order_);
    threshold_ = last->score;
    entries_.erase(last + 1, entries_.end());
  }

  size_t capacity_;
  RankingOrder order_;
  double threshold_;
  // Descending. Empty before capacity_ entries were added, and if that exceeds kMaxTrackedCount.
  std::vector<double> best_scores_;
  std::vector<Entry> entries_;
};

// Ranks items by a count that is the same for every user: the popularity baseline.
class PopularityRanking {
 public:
  // `counts` is by row of order.row_ids. Only the best `max_row_count` rows are kept.
  PopularityRanking(std::span<const uint64_t> counts, RankingOrder order,
                    size_t max_row_count = SIZE_MAX);

  // Returns the best `top_k` rows that are not among the ascending `excluded_rows`, and whose count
  // is at least `min_count`.
  std::vector<ScoredRow> SelectRows(size_t top_k, std::span<const uint32_t> excluded_rows,
                                    double min_count = 0) const;

 private:
  std::vector<ScoredRow> rows_;
};

}  // namespace dsgd
