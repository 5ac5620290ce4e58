#include "ranking/eligibility_table.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <map>
#include <mutex>
#include <set>

#include "base/buffer_concatenation.h"
#include "base/error.h"
#include "base/validation.h"
#include "io/csv_id.h"
#include "io/id_spelling.h"
#include "io/query_input.h"
#include "ranking/grouped_values.h"
#include "ranking/id_index.h"

namespace dsgd {
namespace {

constexpr size_t kEligibilityBucketCount = 64;
constexpr size_t kMinBlobItemCount = size_t{1} << 20;
constexpr size_t kMaxReportedGroupCount = 10;

uint64_t HashListedItem(IdView item) { return item.ComputeHash(MixBits(2)); }
size_t GetEligibilityBucket(uint64_t hash) { return ReduceToRange(hash, kEligibilityBucketCount); }

// The users of its rows are the names of the groups.
InputOptions GetGroupItemOptions(const std::vector<std::string>& group_items,
                                 bool has_literal_ids = false) {
  return {.inputs = group_items,
          .user_column = "group",
          .has_literal_ids = has_literal_ids,
          .is_value_optional = true,
          .table = TableKind::kGroupItems};
}

// Returns what the spellings of a name have in common: de, "DE " and 'DE', or 7, 07 and 7.0.
std::string NormalizeGroupName(std::string_view name) {
  std::string result = absl::AsciiStrToLower(RemoveZeroFraction(ReplaceInvisibleSpaces(name)));
  std::erase_if(result, [](char byte) {
    return std::string_view(" \t\"'._-").find(byte) != std::string_view::npos;
  });
  return result.erase(0, result.find_first_not_of('0'));
}

// Followed by the output of ConcatenateBuffers for an IdColumn and its flags. Those have one more
// row, for the items that no blob lists.
struct EligibilityPreamble {
  std::array<uint64_t, 2> section_sizes{};
  std::array<uint64_t, 6> padding{};
};
static_assert(sizeof(EligibilityPreamble) == GetPaddedBufferSize(1));

Buffer EncodeEligibility(const IdColumn& ids, std::vector<uint8_t> flags) {
  const Buffer encoded_ids = ids.Encode();
  const EligibilityPreamble preamble{{encoded_ids.size(), flags.size()}};
  return ConcatenateBuffers(std::vector{Buffer::CopyFrom(&preamble, sizeof(preamble)), encoded_ids,
                                        Buffer::FromVector(std::move(flags))});
}

}  // namespace

void CheckGroupItems(const std::vector<std::string>& group_items, const AllowedRoots& roots) {
  if (group_items.empty()) return;
  RunWithTableErrors(TableKind::kGroupItems, [&] {
    QueryInput(GetGroupItemOptions(group_items), Objective::kPlays, roots).ListSplits();
  });
}

class EligibilityTable::Builder {
 public:
  Builder(const EligibilitySpec& spec, EligibilityTable& table)
      : spec_(spec), table_(table), has_rows_(spec.group_names.size() + 1) {
    for (size_t group = 0; group < spec.group_names.size(); ++group)
      groups_[IdView::FromText(spec.group_names[group])] = static_cast<GroupIndex>(group);
    for (const std::string& name : spec.group_names) spellings_[NormalizeGroupName(name)];
    table.unlisted_flags_.resize(spec.group_names.size() / 8 + 1);
    for (Bucket& bucket : table.buckets_) bucket.flags.row_bytes = table.unlisted_flags_.size();
  }

  void ReadGroupItems(Executor& executor) {
    const bool has_text_items = spec_.dataset.item_text_bytes > 0;
    ReadRows(/*has_literal_ids=*/has_text_items, executor);
    // If no item is spelled like 7.0, such a field has matched nothing, and stands for 7.
    if (has_text_items && has_zero_fraction_ && !spec_.dataset.has_zero_fraction_items)
      ReadRows(/*has_literal_ids=*/false, executor);
  }

  // A misspelled group would otherwise lift its users' restriction without a sign.
  void CheckGroups() const {
    if (std::ranges::count(has_rows_, true) == 0) {
      if (unknown_groups_.empty()) throw Error(ErrorCode::kInvalidInput, "it has no rows");
      throw Error(ErrorCode::kInvalidInput,
                  "none of its groups, such as {:?}, is one of the users'",
                  *unknown_groups_.begin());
    }
    for (size_t group = 0; group < spec_.group_names.size(); ++group) {
      const std::string& spelling = spellings_.at(NormalizeGroupName(spec_.group_names[group]));
      if (has_rows_[group] || spelling.empty()) continue;
      throw Error(ErrorCode::kInvalidInput,
                  "it has the group {:?}, but no row for the users' group {:?}, which would get "
                  "all items; spell the group alike in both tables",
                  spelling, spec_.group_names[group]);
    }
    for (const std::string& name : unknown_groups_) {
      table_.warnings_.push_back(
          fmt::format("--group-items has the group {:?}, which is none of the users'", name));
    }
  }

  // A group without rows may have every item that is not excluded.
  void FinishFlags() {
    std::vector<uint8_t>& unlisted_flags = table_.unlisted_flags_;
    for (size_t group = 0; group < has_rows_.size(); ++group) {
      if (!has_rows_[group]) SetFlag(unlisted_flags, group);
    }
    for (Bucket& bucket : table_.buckets_) {
      for (size_t row = 0; row < bucket.table.size(); ++row) {
        const std::span<uint8_t> flags = bucket.flags.GetRow(row);
        std::ranges::transform(flags, unlisted_flags, flags.begin(), std::bit_or());
      }
    }
    for (size_t row = 0; row < spec_.excluded_ids.size(); ++row) {
      const IdView item = spec_.excluded_ids[row];
      std::ranges::fill(InsertItem(item, HashListedItem(item)), 0);
    }
  }

 private:
  struct Row {
    IdView item;
    uint64_t hash;
    GroupIndex group;
  };

  void ReadRows(bool has_literal_ids, Executor& executor) {
    const QueryInput source(GetGroupItemOptions(spec_.group_items, has_literal_ids),
                            Objective::kPlays, spec_.roots);
    const InputListing listing = source.ListSplits();
    const std::vector<InputSplit>& splits = listing.splits;
    table_.warnings_ = listing.warnings;
    RunParallelFor(executor, splits.size(), [&](size_t split) {
      source.ReadSplit(splits[split], [&](const RatingBatch& batch) {
        spec_.report_progress();
        AddBatch(batch, split);
      });
    });
    source.CheckTableIds(spec_.dataset.item_id_type);
  }

  static void SetFlag(std::span<uint8_t> flags, size_t group) {
    flags[group / 8] |= 1 << group % 8;
  }

  std::span<uint8_t> InsertItem(IdView item, uint64_t hash) {
    Bucket& bucket = table_.buckets_[GetEligibilityBucket(hash)];
    const uint32_t row = bucket.table.Insert(item, hash);
    bucket.flags.bytes.resize(bucket.table.size() * bucket.flags.row_bytes);
    return bucket.flags.GetRow(row);
  }

  void RecordSpelling(const std::string& name) {
    const auto entry = spellings_.find(NormalizeGroupName(name));
    if (entry != spellings_.end()) entry->second = std::max(entry->second, name);
  }

  // Returns the rows of the users' groups, and records all groups.
  std::vector<Row> SelectRows(const RatingBatch& batch) {
    std::vector<Row> rows;
    std::vector<bool> has_rows(has_rows_.size());
    std::set<IdView> unknown_groups;
    auto group = groups_.end();
    bool has_zero_fraction = false;
    for (size_t row = 0; row < batch.values.size(); ++row) {
      const IdView name = batch.users[row];
      if (row == 0 || name != batch.users[row - 1]) group = groups_.find(name);
      if (group == groups_.end()) {
        unknown_groups.insert(name);
        continue;
      }
      const IdView item = batch.items[row];
      rows.push_back({item, HashListedItem(item), group->second});
      has_rows[group->second] = true;
      has_zero_fraction |= HasZeroFraction(item.text);
    }
    const std::lock_guard lock(group_mutex_);
    has_zero_fraction_ |= has_zero_fraction;
    for (size_t index = 0; index < has_rows.size(); ++index) {
      if (!has_rows[index] || has_rows_[index]) continue;
      has_rows_[index] = true;
      RecordSpelling(spec_.group_names[index]);
    }
    for (const IdView name : unknown_groups) {
      RecordSpelling(name.ToText());
      unknown_groups_.insert(name.ToText());
      if (unknown_groups_.size() > kMaxReportedGroupCount)
        unknown_groups_.erase(std::prev(unknown_groups_.end()));
    }
    return rows;
  }

  // Splits start at different buckets, so that they seldom wait for each other.
  void AddBatch(const RatingBatch& batch, size_t split) {
    const std::vector<Row> rows = SelectRows(batch);
    const auto sorted = GroupedValues<const Row*>::Create(mutexes_.size(), [&](const auto& visit) {
      for (const Row& row : rows) visit(GetEligibilityBucket(row.hash), &row);
    });
    for (size_t step = 0; step < mutexes_.size(); ++step) {
      const size_t bucket = (MixBits(split) + step) % mutexes_.size();
      const std::lock_guard lock(mutexes_[bucket]);
      for (const Row* row : sorted.GetGroup(bucket))
        SetFlag(InsertItem(row->item, row->hash), row->group);
    }
  }

  const EligibilitySpec& spec_;
  EligibilityTable& table_;
  std::map<IdView, GroupIndex> groups_;
  std::array<std::mutex, kEligibilityBucketCount> mutexes_;  // By bucket.
  std::mutex group_mutex_;                                   // Guards the fields below.
  std::vector<bool> has_rows_;                               // By GroupIndex.
  bool has_zero_fraction_ = false;                           // In a text id, such as 7.0.
  std::set<std::string> unknown_groups_;                     // The first ones by name.
  // By the normalized name of each of the users' groups: a name in the input, or "".
  std::map<std::string, std::string> spellings_;
};

EligibilityTable::EligibilityTable(const EligibilitySpec& spec, Executor& executor)
    : buckets_(kEligibilityBucketCount) {
  Builder builder(spec, *this);
  RunWithTableErrors(TableKind::kGroupItems, [&] {
    if (spec.group_items.empty()) return;
    builder.ReadGroupItems(executor);
    builder.CheckGroups();
  });
  builder.FinishFlags();
}

std::span<const uint8_t> EligibilityTable::FindFlags(IdView item) const {
  const uint64_t hash = HashListedItem(item);
  const Bucket& bucket = buckets_[GetEligibilityBucket(hash)];
  const std::optional<uint32_t> row = bucket.table.Find(item, hash);
  return row ? bucket.flags.GetRow(*row) : unlisted_flags_;
}

GroupFlags EligibilityTable::FindFlags(const IdColumn& items) const {
  GroupFlags flags{.row_bytes = unlisted_flags_.size()};
  for (size_t row = 0; row < items.size(); ++row) flags.AppendRows(FindFlags(items[row]));
  return flags;
}

std::vector<Buffer> EligibilityTable::Encode(Executor& executor) const {
  std::vector<std::vector<uint32_t>> orders(buckets_.size());
  RunParallelFor(executor, buckets_.size(), [&](size_t index) {
    orders[index] = shuffle::SortIds(buckets_[index].table.GetIds(), MixBits(3));
  });
  std::vector<Buffer> blobs;
  IdColumn ids;
  GroupFlags flags;
  for (size_t index = 0; index < buckets_.size(); ++index) {
    for (const uint32_t row : orders[index]) {
      ids.Append(buckets_[index].table.GetIds()[row]);
      flags.AppendRows(buckets_[index].flags.GetRow(row));
    }
    if (ids.size() < kMinBlobItemCount && index + 1 < buckets_.size()) continue;
    flags.AppendRows(unlisted_flags_);
    blobs.push_back(EncodeEligibility(std::exchange(ids, {}), std::exchange(flags.bytes, {})));
  }
  return blobs;
}

GroupFlags FindEncodedFlags(size_t blob_count, const std::function<Buffer(size_t)>& load_blob,
                            const IdColumn& items) {
  GroupFlags result;
  if (blob_count == 0) return result;
  const IdIndex item_index(items);
  for (size_t index = 0; index < blob_count; ++index) {
    const Buffer blob = load_blob(index);
    EligibilityPreamble preamble;
    std::memcpy(&preamble, blob.Slice(0, sizeof(preamble)).data(), sizeof(preamble));
    const std::vector<Buffer> sections = SplitBuffers(
        blob.Slice(sizeof(preamble), blob.size() - sizeof(preamble)), preamble.section_sizes);
    const IdColumn ids = IdColumn::Decode(sections[0]);
    const auto flags = sections[1].AsSpan<uint8_t>();
    if (index == 0) {
      result.row_bytes = flags.size() / (ids.size() + 1);
      for (size_t row = 0; row < items.size(); ++row)
        result.AppendRows(flags.last(result.row_bytes));
    }
    RequireValid(!flags.empty() && flags.size() == (ids.size() + 1) * result.row_bytes,
                 "a table of eligible items", "size");
    const std::vector<uint32_t> rows = item_index.FindRows(ids);
    for (size_t entry = 0; entry < rows.size(); ++entry) {
      if (rows[entry] == IdIndex::kNoRow) continue;
      std::ranges::copy(flags.subspan(entry * result.row_bytes, result.row_bytes),
                        result.GetRow(rows[entry]).begin());
    }
  }
  return result;
}

std::string ComputeEligibilityId(const std::vector<Buffer>& blobs) {
  std::string digests;
  for (const Buffer& blob : blobs) digests += Digest::Compute(blob.AsText()).ToHex();
  return Digest::Compute(digests).ToHex().substr(0, 16);
}

}  // namespace dsgd
