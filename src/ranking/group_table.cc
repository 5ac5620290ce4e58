#include "ranking/group_table.h"

#include <map>
#include <mutex>
#include <utility>

#include "io/query_input.h"
#include "ranking/id_index.h"
#include "ranking/model_ids.h"

namespace dsgd {
namespace {

constexpr GroupIndex kNoGroup = UINT16_MAX;

// Numbers the groups in the order of their arrival, until Finish.
class GroupTableBuilder {
 public:
  explicit GroupTableBuilder(size_t user_count) : groups_(user_count, kNoGroup) {}

  // Thread-safe. `rows` are those of batch.users.
  void AddBatch(const RatingBatch& batch, const std::vector<uint32_t>& rows) {
    std::map<IdView, GroupIndex> numbers;
    const std::lock_guard lock(mutex_);
    for (size_t index = 0; index < rows.size(); ++index) {
      const auto [entry, is_new] = numbers.try_emplace(batch.items[index]);
      if (is_new) entry->second = NumberGroup(entry->first.ToText());
      if (rows[index] == IdIndex::kNoRow) continue;
      const GroupIndex previous = std::exchange(groups_[rows[index]], entry->second);
      if (previous != kNoGroup && previous != entry->second)
        RefuseUserInTwoGroups(batch.users[index].ToText(), names_[previous], names_[entry->second]);
    }
  }

  GroupTable Finish() && {
    GroupTable table{.user_counts = std::vector<uint64_t>(names_.size() + 1),
                     .groups = std::move(groups_)};
    std::vector<GroupIndex> indices(names_.size());
    for (const auto& [name, number] : numbers_) {
      indices[number] = table.names.size();
      table.names.push_back(name);
    }
    for (GroupIndex& group : table.groups) {
      group = group == kNoGroup ? indices.size() : indices[group];
      ++table.user_counts[group];
    }
    return table;
  }

 private:
  GroupIndex NumberGroup(const std::string& name) {
    const auto [entry, is_new] = numbers_.try_emplace(name, names_.size());
    if (is_new) names_.push_back(name);
    CheckGroupLimits(names_.size(), name);
    return entry->second;
  }

  std::mutex mutex_;
  std::vector<GroupIndex> groups_;
  std::vector<std::string> names_;
  std::map<std::string, GroupIndex> numbers_;
};

// Returns whether `model` has one of `users`.
bool HasAnyUser(const FactorSource& model, const IdColumn& users, Executor& executor) {
  std::set<IdView> ids;
  for (size_t row = 0; row < users.size(); ++row) ids.insert(users[row]);
  return !FindRows(model, Side::kUsers, ids, executor).empty();
}

}  // namespace

GroupTable GroupTable::Read(const InputOptions& input, const FactorSource& model, size_t user_count,
                            const RowFinder& find_rows, Executor& executor) {
  GroupTableBuilder builder(user_count);
  if (input.user_groups.empty()) return std::move(builder).Finish();
  InputListing listing;
  IdColumn sampled_users;  // Those of one batch.
  std::once_flag sampling;
  RunWithTableErrors(TableKind::kUserGroups, [&] {
    const QueryInput source(GetUserGroupOptions(input), Objective::kPlays);
    listing = source.ListSplits();
    RunParallelFor(executor, listing.splits.size(), [&](size_t split) {
      source.ReadSplit(listing.splits[split], [&](const RatingBatch& batch) {
        std::call_once(sampling, [&] { sampled_users = batch.users; });
        builder.AddBatch(batch, find_rows(batch.users));
      });
    });
    source.CheckTableIds(model.GetInfo().dataset.user_id_type);
  });
  GroupTable table = std::move(builder).Finish();
  table.warnings = std::move(listing.warnings);
  if (table.names.empty() || table.user_counts.back() < user_count) return table;
  if (user_count >= model.GetInfo().dataset.user_count) RefuseGroupsWithoutUsers();
  // No selected user has a group. The sample usually shows that another user has one.
  if (HasAnyUser(model, sampled_users, executor)) return table;
  const IdColumn users = ListModelIds(model, Side::kUsers, executor);
  const IdIndex index(users, &executor);
  Read(
      input, model, std::max<size_t>(users.size(), model.GetInfo().dataset.user_count),
      [&](const IdColumn& ids) { return index.FindRows(ids); }, executor);
  return table;
}

}  // namespace dsgd
