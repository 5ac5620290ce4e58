#include "ranking/eligibility_table.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstring>
#include <limits>
#include <map>
#include <mutex>
#include <set>

#include "base/buffer_concatenation.h"
#include "base/error.h"
#include "base/validation.h"
#include "ingest/memory_guard.h"
#include "io/csv_id.h"
#include "io/id_list.h"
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

Buffer EncodeEligibility(IdColumn ids, std::vector<uint8_t> flags) {
  const Buffer encoded_ids = std::exchange(ids, {}).Encode();
  ReleaseFreePages();
  const ReleaseHandle reservation = ReserveProcessMemory(encoded_ids.size() + flags.size());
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

// A vector leaves half of its size in the heap when it grows.
uint64_t EligibilityTable::Bucket::EstimateByteCount() const {
  constexpr uint64_t kSlotBytes = 16;
  constexpr uint64_t kIdBytes = 9;
  return std::bit_ceil(table.size() / 5 * 8) * kSlotBytes +
         (table.size() * kIdBytes + table.GetIds().GetTextBytes() + flags.bytes.size()) * 3 / 2;
}

// An assignment would keep the capacity of the ids' text.
void EligibilityTable::Bucket::Clear() {
  Bucket empty;
  empty.flags.row_bytes = flags.row_bytes;
  std::swap(*this, empty);
}

// Fills consecutive buckets in each pass over the input.
class EligibilityTable::Builder {
 public:
  Builder(const EligibilitySpec& spec, uint64_t budget_bytes, EligibilityTable& table)
      : spec_(spec),
        budget_bytes_(budget_bytes),
        table_(table),
        has_rows_(spec.group_names.size() + 1) {
    for (size_t group = 0; group < spec.group_names.size(); ++group)
      groups_[IdView::FromText(spec.group_names[group])] = static_cast<GroupIndex>(group);
    for (const std::string& name : spec.group_names) spellings_[NormalizeGroupName(name)];
    table.unlisted_flags_.resize(spec.group_names.size() / 8 + 1);
    for (Bucket& bucket : table.buckets_) bucket.flags.row_bytes = table.unlisted_flags_.size();
  }

  // Fills at least one bucket after those of the previous pass, and returns the end of their range.
  size_t RunPass(Executor& executor) {
    const size_t bucket_count =
        end_bucket_ == 0 ? kEligibilityBucketCount : end_bucket_ - first_bucket_;
    first_bucket_ = end_bucket_;
    end_bucket_ = std::min(kEligibilityBucketCount, first_bucket_ + bucket_count);
    byte_count_ = 0;
    RunWithTableErrors(TableKind::kGroupItems, [&] {
      if (spec_.group_items.empty()) return;
      const bool has_text_items = spec_.dataset.item_text_bytes > 0;
      ReadRows(/*has_literal_ids=*/has_text_items, executor);
      // If no item is spelled like 7.0, such a field has matched nothing, and stands for 7.
      if (has_text_items && has_zero_fraction_ && !spec_.dataset.has_zero_fraction_items)
        ReadRows(/*has_literal_ids=*/false, executor);
      if (first_bucket_ == 0) CheckGroups();
    });
    AddUnrestrictedGroups();
    if (spec_.excluded_list != nullptr) ExcludeItems();
    return end_bucket_;
  }

  // Returns the memory for one bucket and two copies of its blob, if the rows that have not been
  // read bring new items at the same rate. Any previous pass has read them all.
  uint64_t EstimateMinBytes() const {
    uint64_t row_count = 0;
    for (const auto& [has_literal_ids, input] : inputs_) {
      for (const InputSplit& split : input.listing.splits) row_count += split.estimated_row_count;
    }
    if (spec_.excluded_list != nullptr)
      spec_.excluded_list->VisitEntries([&](const ListEntry&) { ++row_count; });
    const double growth =
        std::max(1.0, static_cast<double>(row_count) / static_cast<double>(read_row_count_ + 1));
    const double bucket_bytes = growth * static_cast<double>(first_bucket_bytes_);
    const double item_count = growth * static_cast<double>(first_bucket_size_ + 1);
    return static_cast<uint64_t>(bucket_bytes * 2 * (1 + kMinBlobItemCount / item_count));
  }

 private:
  struct Row {
    IdView item;
    uint64_t hash;
    GroupIndex group;  // With kExcluded, the row clears all flags.
  };
  static constexpr GroupIndex kExcluded = std::numeric_limits<GroupIndex>::max();

  // All passes read the same listing.
  struct Input {
    Input(const EligibilitySpec& spec, bool has_literal_ids)
        : source(GetGroupItemOptions(spec.group_items, has_literal_ids), Objective::kPlays,
                 spec.roots),
          listing(source.ListSplits()) {}

    const QueryInput source;
    const InputListing listing;
  };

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
  void AddUnrestrictedGroups() {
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
  }

  void ExcludeItems() {
    constexpr size_t kBatchSize = 1 << 16;
    IdColumn items;
    const auto add_items = [&] {
      std::vector<Row> rows;
      rows.reserve(items.size());
      for (size_t row = 0; row < items.size(); ++row)
        rows.push_back({items[row], HashListedItem(items[row]), kExcluded});
      AddRows(rows, 0);
      items = {};
    };
    spec_.excluded_list->VisitEntries([&](const ListEntry& entry) {
      if (++read_row_count_ % kBatchSize == 0) spec_.report_progress();
      if (IsInPass(HashListedItem(entry.id))) items.Append(entry.id);
      if (items.size() == kBatchSize) add_items();
    });
    add_items();
  }

  bool IsInPass(uint64_t hash) const {
    const size_t bucket = GetEligibilityBucket(hash);
    return bucket >= first_bucket_ && bucket < end_bucket_;
  }

  void ReadRows(bool has_literal_ids, Executor& executor) {
    const Input& input = inputs_.try_emplace(has_literal_ids, spec_, has_literal_ids).first->second;
    const QueryInput& source = input.source;
    const std::vector<InputSplit>& splits = input.listing.splits;
    if (first_bucket_ == 0) table_.warnings_ = input.listing.warnings;
    RunParallelFor(executor, splits.size(), [&](size_t split) {
      source.ReadSplit(splits[split], [&](const RatingBatch& batch) {
        spec_.report_progress();
        read_row_count_ += batch.values.size();
        AddRows(SelectRows(batch), split);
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

  // Returns this pass's rows of the users' groups. The first pass records all groups.
  std::vector<Row> SelectRows(const RatingBatch& batch) {
    std::vector<Row> rows;
    std::vector<bool> has_rows(has_rows_.size());
    std::set<IdView> unknown_groups;
    auto group = groups_.end();
    std::optional<IdView> previous_name;
    bool has_zero_fraction = false;
    for (size_t row = 0; row < batch.values.size(); ++row) {
      const IdView item = batch.items[row];
      const uint64_t hash = HashListedItem(item);
      if (first_bucket_ > 0 && !IsInPass(hash)) continue;
      const IdView name = batch.users[row];
      if (std::exchange(previous_name, name) != name) group = groups_.find(name);
      if (group == groups_.end()) {
        unknown_groups.insert(name);
        continue;
      }
      if (IsInPass(hash)) rows.push_back({item, hash, group->second});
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
  void AddRows(const std::vector<Row>& rows, size_t split) {
    const auto sorted = GroupedValues<const Row*>::Create(mutexes_.size(), [&](const auto& visit) {
      for (const Row& row : rows) visit(GetEligibilityBucket(row.hash), &row);
    });
    for (size_t step = 0; step < mutexes_.size(); ++step) {
      const size_t bucket = (MixBits(split) + step) % mutexes_.size();
      const std::lock_guard lock(mutexes_[bucket]);
      if (bucket >= end_bucket_) continue;
      const uint64_t previous_bytes = table_.buckets_[bucket].EstimateByteCount();
      for (const Row* row : sorted.GetGroup(bucket)) {
        const std::span<uint8_t> flags = InsertItem(row->item, row->hash);
        if (row->group == kExcluded) {
          std::ranges::fill(flags, 0);
        } else {
          SetFlag(flags, row->group);
        }
      }
      byte_count_ += table_.buckets_[bucket].EstimateByteCount() - previous_bytes;
    }
    EnforceBudget();
  }

  // Leaves the last buckets to the next pass.
  void EnforceBudget() {
    const std::lock_guard range_lock(range_mutex_);
    while (byte_count_ > budget_bytes_ && end_bucket_ > first_bucket_ + 1) {
      const std::lock_guard lock(mutexes_[--end_bucket_]);
      Bucket& bucket = table_.buckets_[end_bucket_];
      byte_count_ -= bucket.EstimateByteCount() - Bucket().EstimateByteCount();
      bucket.Clear();
    }
    if (first_bucket_ == 0) {
      const std::lock_guard lock(mutexes_[0]);
      first_bucket_bytes_ = table_.buckets_[0].EstimateByteCount();
      first_bucket_size_ = table_.buckets_[0].table.size();
    }
    CheckProcessMemory();
  }

  const EligibilitySpec& spec_;
  const uint64_t budget_bytes_;
  EligibilityTable& table_;
  std::map<IdView, GroupIndex> groups_;
  std::map<bool, Input> inputs_;  // By has_literal_ids.
  size_t first_bucket_ = 0;
  std::atomic<size_t> end_bucket_ = 0;
  std::atomic<uint64_t> byte_count_ = 0;  // Of the buckets between them.
  std::atomic<uint64_t> read_row_count_ = 0;
  std::mutex range_mutex_;  // For lowering end_bucket_, and for the next two fields.
  uint64_t first_bucket_bytes_ = 0;
  size_t first_bucket_size_ = 0;
  std::array<std::mutex, kEligibilityBucketCount> mutexes_;  // By bucket.
  std::mutex group_mutex_;                                   // Guards the fields below.
  std::vector<bool> has_rows_;                               // By GroupIndex.
  bool has_zero_fraction_ = false;                           // In a text id, such as 7.0.
  std::set<std::string> unknown_groups_;                     // The first ones by name.
  // By the normalized name of each of the users' groups: a name in the input, or "".
  std::map<std::string, std::string> spellings_;
};

EligibilityTable::EligibilityTable() : buckets_(kEligibilityBucketCount) {}

EligibilityTable::EligibilityTable(const EligibilitySpec& spec, Executor& executor)
    : EligibilityTable() {
  Builder(spec, UINT64_MAX, *this).RunPass(executor);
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

std::vector<std::string> EligibilityTable::Encode(const EligibilitySpec& spec,
                                                  uint64_t budget_bytes, Executor& executor,
                                                  const std::function<void(Buffer)>& consume_blob) {
  EligibilityTable table;
  Builder builder(spec, budget_bytes, table);
  try {
    table.EncodeBuckets(builder, executor, consume_blob);
  } catch (const Error& error) {
    // The guard knows only the allocation that has failed.
    if (error.GetCode() == ErrorCode::kResourceExhausted)
      CheckProcessLimit(builder.EstimateMinBytes() + 2 * kProcessBaseBytes);
    throw;
  }
  return std::move(table.warnings_);
}

void EligibilityTable::EncodeBuckets(Builder& builder, Executor& executor,
                                     const std::function<void(Buffer)>& consume_blob) {
  IdColumn ids;
  GroupFlags flags;
  for (size_t first = 0, end = 0; first < kEligibilityBucketCount; first = end) {
    end = builder.RunPass(executor);
    std::vector<std::vector<uint32_t>> orders(end - first);
    RunParallelFor(executor, orders.size(), [&](size_t index) {
      orders[index] = shuffle::SortIds(buckets_[first + index].table.GetIds(), MixBits(3));
    });
    for (size_t index = first; index < end; ++index) {
      Bucket& bucket = buckets_[index];
      for (const uint32_t row : orders[index - first]) {
        ids.Append(bucket.table.GetIds()[row]);
        flags.AppendRows(bucket.flags.GetRow(row));
      }
      bucket.Clear();
      if (ids.size() < kMinBlobItemCount && index + 1 < kEligibilityBucketCount) continue;
      flags.AppendRows(unlisted_flags_);
      consume_blob(EncodeEligibility(std::exchange(ids, {}), std::exchange(flags.bytes, {})));
    }
  }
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

std::string ComputeEligibilityId(const std::vector<Digest>& blob_digests) {
  std::string digests;
  for (const Digest& digest : blob_digests) digests += digest.ToHex();
  return Digest::Compute(digests).ToHex().substr(0, 16);
}

}  // namespace dsgd
