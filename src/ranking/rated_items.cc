#include "ranking/rated_items.h"

#include <algorithm>
#include <utility>

#include "ranking/id_index.h"

namespace dsgd {
namespace {

constexpr size_t kMaxBufferedPairCount = size_t{1} << 20;  // Per thread.

}  // namespace

RatedItems::RatedItems(const InputSource& source, std::vector<IdColumn> part_users,
                       const FactorTable& items, const std::set<IdView>& excluded_items,
                       Executor& executor)
    : first_users_{0}, extents_(part_users.size()) {
  for (const IdColumn& part : part_users) first_users_.push_back(first_users_.back() + part.size());
  const IdColumn user_ids = ConcatenateIds(std::move(part_users));
  const IdIndex user_index(user_ids, &executor);
  const std::vector<InputSplit> splits = source.ListSplits().splits;
  RunParallelFor(executor, splits.size(), [&](size_t split) {
    std::vector<Pair> pairs;
    source.ReadSplit(splits[split], [&](const RatingBatch& batch) {
      const std::vector<uint32_t> user_rows = user_index.FindRows(batch.users);
      const std::vector<uint32_t> item_rows = items.FindRows(batch.items);
      const size_t previous_count = pairs.size();
      size_t known_item_count = 0;
      size_t excluded_item_count = 0;
      size_t excluded_pair_count = 0;
      for (size_t row = 0; row < user_rows.size(); ++row) {
        if (item_rows[row] == IdIndex::kNoRow) {
          const bool is_excluded = excluded_items.contains(batch.items[row]);
          excluded_item_count += is_excluded;
          excluded_pair_count += is_excluded && user_rows[row] != IdIndex::kNoRow;
          continue;
        }
        ++known_item_count;
        if (user_rows[row] != IdIndex::kNoRow) pairs.push_back({user_rows[row], item_rows[row]});
      }
      std::unique_lock lock(mutex_);
      row_counts_.total += user_rows.size();
      row_counts_.with_known_item += known_item_count;
      row_counts_.with_known_pair += pairs.size() - previous_count;
      row_counts_.with_excluded_item += excluded_item_count;
      row_counts_.with_excluded_pair += excluded_pair_count;
      lock.unlock();
      if (pairs.size() < kMaxBufferedPairCount) return;
      WritePairs(pairs);
      pairs.clear();
    });
    WritePairs(pairs);
  });
}

void RatedItems::WritePairs(const std::vector<Pair>& pairs) {
  size_t current_part = 0;
  const auto find_part = [&](size_t user) {
    if (user < first_users_[current_part] || user >= first_users_[current_part + 1]) {
      current_part = std::ranges::upper_bound(first_users_, user) - first_users_.begin() - 1;
    }
    return current_part;
  };
  const auto sorted = GroupedValues<Pair>::Create(extents_.size(), [&](const auto& visit) {
    for (const Pair pair : pairs) visit(find_part(pair.user), pair);
  });
  const uint64_t offset = file_.Append(std::as_bytes(std::span(sorted.values)));
  const std::lock_guard lock(mutex_);
  for (size_t part = 0; part < extents_.size(); ++part) {
    if (const size_t count = sorted.GetGroup(part).size(); count > 0) {
      extents_[part].push_back({offset + sorted.offsets[part] * sizeof(Pair), count});
    }
  }
}

UserItems RatedItems::ReadPart(size_t part) const {
  const size_t first_user = first_users_[part];
  std::vector<Pair> pairs;
  const auto visit_pairs = [&](const auto& visit) {
    for (const Extent& extent : extents_[part]) {
      pairs.resize(extent.pair_count);
      file_.Read(extent.offset, std::as_writable_bytes(std::span(pairs)));
      for (const Pair pair : pairs) visit(pair.user - first_user, pair.item);
    }
  };
  return UserItems::Create(first_users_[part + 1] - first_user, visit_pairs);
}

}  // namespace dsgd
