#include "ranking/segment_ranking.h"

#include <algorithm>
#include <atomic>
#include <memory>

#include "base/error.h"
#include "ingest/memory_guard.h"
#include "ranking/grouped_values.h"
#include "ranking/item_stream.h"
#include "ranking/row_group_ranker.h"
#include "ranking/shard_scan.h"
#include "scoring/tasks.h"

namespace dsgd {
namespace {

// Larger groups of items gain nothing, since a user's cost per group is that of scanning a few
// tiles.
constexpr uint64_t kMaxItemGroupBytes = uint64_t{512} << 20;
constexpr uint64_t kItemGroupBudgetDivisor = 6;

struct StripeUsers {
  Shard shard;
  UserItems known_items;           // Indices in RouteItems::hashes.
  std::vector<GroupIndex> groups;  // By user.
};

struct UserRowGroup {
  const StripeUsers* stripe;
  size_t first_row;
  size_t row_count;
  std::unique_ptr<RowGroupRanker> ranker;  // Null until the row group is ranked.
};

class SegmentRanker {
 public:
  SegmentRanker(const SegmentBlobs& segment, const proto::ranking::ItemCatalog& catalog,
                const SegmentRankingOptions& options, Executor& executor)
      : segment_(segment),
        options_(options),
        executor_(executor),
        mean_user_{{catalog.mean_user_features().begin(), catalog.mean_user_features().end()},
                   catalog.mean_user_bias()},
        spec_{.model = ModelInfo::Parse(segment.metadata),
              .get_mean_user = [this]() -> const FactorRow& { return mean_user_; }},
        items_(segment, catalog,
               std::min(kMaxItemGroupBytes, options.memory_budget_bytes / kItemGroupBudgetDivisor),
               executor) {
    DSGD_CHECK(mean_user_.features.size() == spec_.model.rank);
    spec_.top_k = std::clamp<size_t>(items_.GetItemCount(), 1, options.top_k);
    IdLengthCounts id_lengths;
    for (const auto& entry : catalog.id_lengths()) id_lengths[entry.length()] += entry.count();
    spec_.max_ranking_text_bytes = ComputeMaxRankingTextBytes(id_lengths, spec_.top_k);
  }

  SegmentRankingSummary WriteParts() {
    const DatasetSummary& dataset = spec_.model.dataset;
    const uint64_t user_count = CountGroups(dataset.user_count, dataset.grid_size);
    for (uint32_t first = 0; first < segment_.GetStripeCount();) {
      // The first stripe gives the size of the others, whose ids may be of any length.
      std::vector<StripeUsers> stripes;
      stripes.push_back(LoadStripe(first));
      const uint64_t stripe_bytes = CountStripeBytes(stripes[0]) + user_count * EstimateUserBytes();
      stripes.resize(std::clamp<uint64_t>(GetUnusedBytes(0) / stripe_bytes, 1,
                                          segment_.GetStripeCount() - first));
      RunParallelFor(executor_, stripes.size() - 1,
                     [&](size_t index) { stripes[index + 1] = LoadStripe(first + index + 1); });
      WriteStripes(stripes);
      first += stripes.size();
    }
    return {pass_count_, items_.GetFetchedItemCount(), has_empty_ranking_};
  }

 private:
  static uint64_t CountStripeBytes(const StripeUsers& stripe) {
    uint64_t byte_count = std::span(stripe.known_items.values).size_bytes() +
                          std::span(stripe.known_items.offsets).size_bytes();
    for (const ShardTable* table : {&stripe.shard.users, &stripe.shard.items}) {
      // The ids are in the blob and in their column.
      byte_count += table->rows.size() +
                    2 * (table->ids.size() * sizeof(uint64_t) + table->ids.GetTextBytes());
    }
    return byte_count;
  }

  // Returns the memory of a user while it is being ranked.
  uint64_t EstimateUserBytes() const {
    constexpr uint64_t kQueryBytes = 128;
    const size_t rank = spec_.model.rank;
    return rank * sizeof(float) + PadRank(rank) + kQueryBytes +
           spec_.top_k * (sizeof(ScoredItem) + sizeof(uint64_t)) + spec_.GetRowTextBytes();
  }

  uint64_t GetUnusedBytes(uint64_t stripe_bytes) const {
    const uint64_t budget = options_.memory_budget_bytes;
    return budget - std::min(budget, items_.EstimateMemoryBytes() + stripe_bytes);
  }

  StripeUsers LoadStripe(size_t index) const {
    const uint32_t grid_size = spec_.model.dataset.grid_size;
    StripeUsers stripe{Shard::Decode(segment_.FetchBlob(segment_.shards.at(index)))};
    auto pairs =
        StripePairs::Decode(segment_.FetchBlob(segment_.known_items[index + 1]), grid_size);
    if (!segment_.excludes_validation_pairs) pairs.validation = {};
    const size_t user_count = stripe.shard.users.ids.size();
    if (options_.uses_groups) {
      const auto groups = pairs.user_groups.AsSpan<GroupIndex>();
      if (groups.size() != user_count) throw Error(ErrorCode::kConflict, "{}", kNoUserGroupsError);
      stripe.groups.assign(groups.begin(), groups.end());
    }
    stripe.groups.resize(user_count);
    const std::span<const uint64_t> offsets = items_.GetRouteOffsets();
    stripe.known_items = UserItems::Create(user_count, [&](const auto& visit) {
      for (uint32_t column = 0; column < grid_size; ++column) {
        const uint64_t first_item = offsets[column];
        const uint64_t item_count = offsets[column + 1] - first_item;
        const auto visit_rating = [&](uint32_t item, uint32_t user, float /*value*/) {
          if (item >= item_count || user >= user_count) {
            throw Error(ErrorCode::kCorruption, "a known item of column {} is out of range",
                        column);
          }
          visit(user, static_cast<uint32_t>(first_item + item));
        };
        VisitRatings(pairs.training.DecodeBlock(column), visit_rating);
        VisitRatings(pairs.validation.DecodeBlock(column), visit_rating);
      }
    });
    options_.report_progress();
    return stripe;
  }

  // If not all users fit into memory together, the parts are written in turn, and each ranks its
  // next row groups when it reaches them.
  void WriteStripes(const std::vector<StripeUsers>& stripes) {
    const size_t row_group_size = spec_.GetRowGroupSize();
    std::vector<UserRowGroup> row_groups;
    uint64_t stripe_bytes = 0;
    for (const StripeUsers& stripe : stripes) {
      stripe_bytes += CountStripeBytes(stripe);
      const size_t user_count = stripe.shard.users.ids.size();
      for (size_t first = 0; first < user_count; first += row_group_size) {
        row_groups.push_back({&stripe, first, std::min(row_group_size, user_count - first)});
      }
    }
    const uint64_t max_user_count = GetUnusedBytes(stripe_bytes) / EstimateUserBytes();
    const bool is_complete = RankLeadingRowGroups(row_groups, max_user_count) == row_groups.size();
    const RankingTableSchema schema = spec_.GetSchema();
    RunInTasks(is_complete ? &executor_ : nullptr, stripes.size(), 1, [&](size_t stripe_index) {
      const StripeUsers& stripe = stripes[stripe_index];
      options_.write_part(stripe.shard.header.stripe, schema, [&](const RankingConsumer& consume) {
        for (auto row_group = row_groups.begin(); row_group != row_groups.end(); ++row_group) {
          if (row_group->stripe != &stripe) continue;
          if (!row_group->ranker)
            RankLeadingRowGroups({row_group, row_groups.end()}, max_user_count);
          const RankingBatch batch = row_group->ranker->TakeBatch();
          if (batch.HasEmptyRanking()) has_empty_ranking_ = true;
          consume(batch);
          options_.report_progress();
        }
      });
    });
  }

  // Ranks the first row group and those that fit beside it, and returns their number.
  size_t RankLeadingRowGroups(std::span<UserRowGroup> row_groups, uint64_t max_user_count) {
    size_t count = 0;
    for (uint64_t user_count = 0; count < row_groups.size(); ++count) {
      user_count += row_groups[count].row_count;
      if (count > 0 && user_count > max_user_count) break;
    }
    // The rankings of the last pass may have been in the heaps of other threads.
    if (pass_count_ > 0) ReleaseFreePages();
    RunParallelFor(executor_, count, [&](size_t index) { CreateRanker(row_groups[index]); });
    const auto is_needed = [&](ItemBounds bounds) {
      return std::ranges::any_of(row_groups.first(count), [&](const UserRowGroup& row_group) {
        return row_group.ranker->CanImprove(bounds);
      });
    };
    items_.VisitGroups(is_needed, [&](const ItemIndex& items, const GroupMasks& masks,
                                      std::span<const uint32_t> rows) {
      RunParallelFor(executor_, count,
                     [&](size_t index) { SearchItems(row_groups[index], items, masks, rows); });
    });
    ++pass_count_;
    return count;
  }

  void CreateRanker(UserRowGroup& row_group) const {
    const size_t first = row_group.first_row;
    row_group.ranker = std::make_unique<RowGroupRanker>(spec_, first, row_group.row_count);
    const auto add_rows = [&](const FactorBatch& batch) {
      for (size_t row = 0; row < batch.size(); ++row) {
        row_group.ranker->AddRow(batch.GetId(row), batch.GetFeatures(row), batch.biases[row],
                                 row_group.stripe->groups[batch.first_id + row]);
      }
    };
    ScanShardRows(row_group.stripe->shard, Side::kUsers, first, first + row_group.row_count,
                  add_rows);
  }

  void SearchItems(const UserRowGroup& row_group, const ItemIndex& items, const GroupMasks& masks,
                   std::span<const uint32_t> route_rows) const {
    const auto list_known_rows = [&](size_t user, std::vector<uint32_t>& rows) {
      const std::span<const uint32_t> known_items = row_group.stripe->known_items.GetGroup(user);
      size_t row_count = rows.size();
      rows.resize(row_count + known_items.size());
      for (const uint32_t item : known_items) {  // Without a branch, so that cache misses overlap.
        const uint32_t row = rows[row_count] = route_rows[item];
        row_count += row != ItemStream::kNoRow ? 1 : 0;
      }
      rows.resize(row_count);
    };
    row_group.ranker->SearchItems(items, masks, list_known_rows, executor_);
    options_.report_progress();
  }

  const SegmentBlobs& segment_;
  const SegmentRankingOptions& options_;
  Executor& executor_;
  const FactorRow mean_user_;
  RankingSpec spec_;
  ItemStream items_;
  uint64_t pass_count_ = 0;
  std::atomic<bool> has_empty_ranking_ = false;
};

}  // namespace

SegmentRankingSummary RankSegment(const SegmentBlobs& segment,
                                  const proto::ranking::ItemCatalog& catalog,
                                  const SegmentRankingOptions& options, Executor& executor) {
  return SegmentRanker(segment, catalog, options, executor).WriteParts();
}

}  // namespace dsgd
