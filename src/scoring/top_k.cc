#include "scoring/top_k.h"

namespace dsgd {

PopularityRanking::PopularityRanking(std::span<const uint64_t> counts, RankingOrder order,
                                     size_t max_row_count) {
  rows_.reserve(counts.size());
  for (uint32_t row = 0; row < counts.size(); ++row) {
    rows_.push_back({static_cast<double>(counts[row]), row});
  }
  if (max_row_count < rows_.size()) {
    std::ranges::partial_sort(rows_, rows_.begin() + static_cast<ptrdiff_t>(max_row_count), order);
    rows_.resize(max_row_count);
  } else {
    std::ranges::sort(rows_, order);
  }
}

std::vector<ScoredRow> PopularityRanking::SelectRows(size_t top_k,
                                                     std::span<const uint32_t> excluded_rows,
                                                     double min_count) const {
  std::vector<ScoredRow> selected;
  for (const ScoredRow& entry : rows_) {
    if (selected.size() == top_k || entry.score < min_count) break;
    if (!std::ranges::binary_search(excluded_rows, entry.row)) selected.push_back(entry);
  }
  return selected;
}

}  // namespace dsgd
