#include "ranking/group_table.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <utility>

#include "io/id_spelling.h"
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

// Calls `consume` from several threads, and returns the table's warnings.
std::vector<std::string> ScanTable(const InputOptions& input, const FactorSource& model,
                                   const std::function<void(const RatingBatch&)>& consume,
                                   Executor& executor) {
  InputListing listing;
  RunWithTableErrors(TableKind::kUserGroups, [&] {
    const QueryInput source(GetUserGroupOptions(input), Objective::kPlays);
    listing = source.ListSplits();
    RunParallelFor(executor, listing.splits.size(),
                   [&](size_t split) { source.ReadSplit(listing.splits[split], consume); });
    source.CheckTableIds(model.GetInfo().dataset.user_id_type);
  });
  return std::move(listing.warnings);
}

// Throws if one of `users` has no group in `table`, but another spelling of its id has a row and is
// no user of `model`.
void CheckSpellings(const InputOptions& input, const FactorSource& model, const IdColumn& users,
                    const GroupTable& table, Executor& executor) {
  const auto normalize = [&](IdView id) {
    std::optional<std::string> text = NormalizeIdSpelling(id, input.has_literal_ids);
    return text ? *std::move(text) : id.ToText();
  };
  absl::flat_hash_map<std::string, IdView> ungrouped_users;  // By normalized spelling.
  for (size_t row = 0; row < users.size(); ++row) {
    if (table.groups[row] == table.names.size())
      ungrouped_users.emplace(normalize(users[row]), users[row]);
  }
  std::mutex mutex;
  std::map<std::string, IdView> similar_users;  // By the table's id.
  const auto find_similar_users = [&](const RatingBatch& batch) {
    for (size_t row = 0; row < batch.users.size(); ++row) {
      const auto user = ungrouped_users.find(normalize(batch.users[row]));
      if (user == ungrouped_users.end()) continue;
      const std::lock_guard lock(mutex);
      similar_users.emplace(batch.users[row].ToText(), user->second);
    }
  };
  ScanTable(input, model, find_similar_users, executor);
  if (similar_users.empty()) return;
  std::set<IdView> table_ids;
  for (const auto& [text, user] : similar_users) table_ids.insert(IdView::FromText(text));
  const auto known_rows = FindRows(model, Side::kUsers, table_ids, executor);
  for (const auto& [text, user] : similar_users) {
    const IdView table_id = IdView::FromText(text);
    if (!known_rows.contains(table_id)) RefuseMisspelledUser(user, table_id);
  }
}

}  // namespace

GroupTable GroupTable::Read(const InputOptions& input, const FactorSource& model,
                            const IdColumn& users, const RowFinder& find_rows, Executor& executor) {
  GroupTableBuilder builder(users.size());
  if (input.user_groups.empty()) return std::move(builder).Finish();
  IdColumn sampled_users;  // Those of one batch.
  std::once_flag sampling;
  std::atomic<bool> has_text_ids = users.GetTextBytes() > 0;
  const auto add_batch = [&](const RatingBatch& batch) {
    std::call_once(sampling, [&] { sampled_users = batch.users; });
    if (batch.users.GetTextBytes() > 0) has_text_ids = true;
    builder.AddBatch(batch, find_rows(batch.users));
  };
  std::vector<std::string> warnings = ScanTable(input, model, add_batch, executor);
  GroupTable table = std::move(builder).Finish();
  table.warnings = std::move(warnings);
  if (table.names.empty()) return table;
  if (has_text_ids && table.user_counts.back() > 0)
    CheckSpellings(input, model, users, table, executor);
  if (table.user_counts.back() < users.size()) return table;
  if (users.size() >= model.GetInfo().dataset.user_count) RefuseGroupsWithoutUsers();
  // No selected user has a group. The sample usually shows that another user has one.
  if (HasAnyUser(model, sampled_users, executor)) return table;
  const IdColumn model_users = ListModelIds(model, Side::kUsers, executor);
  const IdIndex index(model_users, &executor);
  std::atomic<bool> has_model_user = false;
  const auto find_model_user = [&](const RatingBatch& batch) {
    const std::vector<uint32_t> rows = index.FindRows(batch.users);
    if (std::ranges::count(rows, IdIndex::kNoRow) < std::ssize(rows)) has_model_user = true;
  };
  ScanTable(input, model, find_model_user, executor);
  if (!has_model_user) RefuseGroupsWithoutUsers();
  return table;
}

}  // namespace dsgd
