#include "ingest/cache/snapshot_merger.h"

#include <algorithm>
#include <compare>
#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "model/objectives/objective.h"

namespace dsgd::shuffle {
namespace {

// Passes one user's rows on by record, so that memory follows the pairs of a user with very many
// rows, such as a guest id.
class UserMerger {
 public:
  // `writer` may be null. It, `received_items` and `row_checksum` must outlive this object.
  UserMerger(RecordedRowWeigher weigher, const RowFormat& format, BlockWriter* writer,
             const ItemMap& received_items, MergedRowChecksum& row_checksum, Objective objective)
      : weigher_(std::move(weigher)),
        writer_(writer),
        received_items_(received_items),
        row_checksum_(row_checksum),
        sums_values_(GetTraits(objective).repeated_pairs == RepeatedPairs::kSum),
        merger_(objective),
        pairs_{.has_details = format.has_details} {}

  void StartUser(uint64_t hash, const IdView& id, bool is_excluded) {
    is_excluded_ = is_excluded;
    text_ = id.text;
    user_ = {hash, {id.kind, id.bits, text_}};
    logged_.Clear();
    compacted_count_ = 0;
  }
  const IdView& GetUser() const { return user_.second; }
  // Of all users that are not excluded.
  uint32_t GetKeptChecksum() const { return kept_checksum_; }

  void AddLoggedRows(std::span<const LoggedRow> rows) {
    const std::span copies(logged_.Reserve(rows.size()), rows.size());
    logged_.Commit(std::ranges::copy(rows, copies.data()).out);
    received_items_.Translate(copies, &LoggedRow::item);
  }
  // Returns the pairs to decode a cached record into.
  PairRows& StartRecord() {
    if (pairs_.pair_count > 0) FlushRecord();
    return pairs_;
  }
  // Returns the rows to append a received run to.
  RecordedRows& GetReceivedRows() {
    if (pairs_.GetRowCount() + received_.GetRows().size() >= kRowsPerRecord) FlushRecord();
    return received_;
  }

  // It replaces FinishUser for an excluded user, and returns its rows' checksums by partition.
  std::map<uint16_t, uint32_t> DropUser() {
    WriteRecord();
    if (!logged_.GetRows().empty()) dropped_checksums_[DroppedUsers::kUnrecordedPartition] = 0;
    return std::exchange(dropped_checksums_, {});
  }

  void FinishUser(const UserConsumer& add_user) {
    WriteRecord();
    std::optional<PlainPairs> plain_pairs;
    if (sums_values_ && logged_.GetRows().empty()) {
      plain_pairs = weigher_.SumPlainPairs(pairs_, logged_);
    } else {
      weigher_.AppendLoggedRows(pairs_, logged_);
    }
    FinishRecord();
    // A user with plain pairs has other rows too.
    if (!logged_.GetRows().empty()) add_user(user_.second, logged_.GetRows(), plain_pairs);
  }

 private:
  void WriteRecord() {
    received_items_.Translate(received_.GetRows(), &RecordedRow::item);
    inserter_.InsertRows(received_.GetRows(), pairs_);
    received_.Clear();
    if (is_excluded_) {
      row_checksum_.AddPartitionChecksums(user_.first, pairs_, dropped_checksums_);
      pairs_.pair_count = 0;
    }
    row_checksum_.PrefetchItems(pairs_);
    if (writer_ != nullptr && pairs_.pair_count > 0)
      writer_->AddRecord(user_.second, user_.first, pairs_);
  }

  // It comes last, so that the prefetches of WriteRecord have time.
  void FinishRecord() {
    kept_checksum_ += row_checksum_.AddRecord(user_.first, pairs_, checksum_scratch_);
    pairs_.pair_count = 0;
  }

  void FlushRecord() {
    WriteRecord();
    weigher_.AppendLoggedRows(pairs_, logged_);
    FinishRecord();
    if (logged_.GetRows().size() > 2 * compacted_count_) CompactLoggedRows();
  }

  void CompactLoggedRows() {
    RowScratch<LoggedRow> rows = std::exchange(logged_, {});
    merger_.CompactRows(rows.GetRows(),
                        [&](ValueKind value_kind, std::span<const ItemValue> terms) {
                          LoggedRow* output = logged_.Reserve(terms.size());
                          for (const ItemValue term : terms)
                            *output++ = {term.item, term.value, value_kind};
                          logged_.Commit(output);
                        });
    compacted_count_ = logged_.GetRows().size();
  }

  RecordedRowWeigher weigher_;
  BlockWriter* const writer_;
  const ItemMap& received_items_;
  MergedRowChecksum& row_checksum_;
  const bool sums_values_;
  PairMerger merger_;
  RowInserter inserter_;
  std::string text_;
  std::pair<uint64_t, IdView> user_;
  PairRows pairs_;
  RecordedRows received_;  // They belong to the record of pairs_.
  RowScratch<LoggedRow> logged_;
  size_t compacted_count_ = 0;
  bool is_excluded_ = false;
  std::map<uint16_t, uint32_t> dropped_checksums_;
  uint32_t kept_checksum_ = 0;
  RowScratch<uint32_t> checksum_scratch_;
};

// Advances the dependent loads of the next few `users`, whose payloads are their indices.
void PrefetchUsers(std::span<const HashedId> users, const PairStore::StripeRows& rows) {
  const auto get_user = [&](size_t distance) -> const HashedId& {
    return users[std::min(distance, users.size() - 1)];
  };
  const HashedId& last = get_user(3);
  rows.recorded.PrefetchUserOffset(last.payload);
  __builtin_prefetch(&rows.logged.offsets[last.payload]);
  if (const std::string_view text = last.GetId().text; !text.empty()) {
    __builtin_prefetch(&text.front());
    __builtin_prefetch(&text.back());
  }
  rows.recorded.PrefetchUserRuns(get_user(2).payload);
  rows.recorded.PrefetchUserRows(get_user(1).payload);
}

}  // namespace

// The records of one stripe's blocks, in ascending (hash, id) order. It releases each block after
// use.
class SnapshotMerger::CachedUsers {
 public:
  CachedUsers(std::vector<Block> blocks, HashRange users, uint64_t hash_key)
      : blocks_(std::move(blocks)), users_(users), hash_key_(hash_key) {}

  // Returns false at the end. The previous user is invalid afterwards.
  bool ReadRecord() {
    for (; index_ < blocks_.size(); blocks_[index_++] = {}, reader_.reset()) {
      if (!reader_) reader_.emplace(blocks_[index_].bytes);
      const HashRange users = users_.Intersect(blocks_[index_].source->users);
      while (reader_->ReadRecord()) {
        hash_ = reader_->GetUser().ComputeHash(hash_key_);
        if (users.Contains(hash_)) return true;
      }
    }
    return false;
  }

  uint64_t GetHash() const { return hash_; }
  const IdView& GetUser() const { return reader_->GetUser(); }
  std::strong_ordering CompareUser(uint64_t hash, const IdView& id) const {
    return hash_ != hash ? hash_ <=> hash : GetUser() <=> id;
  }

  void DecodePairs(PairRows& pairs) const {
    const Source& source = *blocks_[index_].source;
    reader_->DecodePairs(source.format, source.partitions, pairs);
    source.items.Translate(std::span(pairs.items).first(pairs.pair_count));
  }

 private:
  std::vector<Block> blocks_;
  const HashRange users_;
  const uint64_t hash_key_;
  size_t index_ = 0;
  std::optional<BlockReader> reader_;
  uint64_t hash_ = 0;
};

SnapshotMerger::SnapshotMerger(PartitionCache& cache, SnapshotsBySource snapshots,
                               const Totals& totals, const InputFacts& facts,
                               SharedIdTable& item_table, RoundContext& context)
    : cache_(cache),
      item_table_(item_table),
      context_(context),
      layout_(facts.layout),
      blocks_(layout_.stripe_count) {
  const CachePlan& plan = cache.GetPlan();
  std::vector<ItemInput> inputs;
  for (auto& [index, snapshot] : snapshots) {
    AddSource(index, plan, snapshot);
    inputs.push_back({snapshot.header.item_index_limit(), snapshot.DecodeUsedItems(),
                      std::move(snapshot.item_chunks)});
  }
  snapshots.clear();
  item_table.ReleaseSlots();
  inputs.push_back(ItemInput::FromTable(item_table, context));
  item_table.Reset();
  MergedDictionary dictionary = MergeItems(std::move(inputs), context);
  item_table.Reset(std::move(dictionary.table));
  for (size_t index = 0; index < sources_.size(); ++index)
    sources_[index].items = std::move(dictionary.maps[index]);
  received_items_ = std::move(dictionary.maps.back());
  *next_header_.mutable_users() =
      HashRange::OfStripes(layout_.first_stripe, layout_.stripe_count, layout_.grid.size).ToProto();
  next_header_.set_excluded_user_digest(facts.excluded_user_digest);
  next_header_.set_item_index_limit(item_table.GetIndexLimit());
  for (const CachePlan::Partition& planned : plan.partitions()) {
    const auto entry = totals.partitions().find(next_header_.partitions_size());
    RequireValid(entry != totals.partitions().end(), kIngestSubject, "set of partitions");
    SnapshotHeader::Partition& partition = *next_header_.add_partitions();
    partition.set_key(planned.key());
    *partition.mutable_facts() = entry->second;
  }
  *next_header_.mutable_cell_pools() = totals.cell_pools();
  next_format_.emplace(next_header_);
  weigher_.emplace(plan, next_header_, facts.pair_rules, context.spec.options);
  row_checksum_.emplace(next_header_, item_table.GetBase(), context.executor);
}

void SnapshotMerger::AddSource(uint32_t index, const CachePlan& plan, Snapshot& snapshot) {
  Source& source =
      sources_.emplace_back(Source{GetSourceUsers(plan, index), RowFormat(snapshot.header)});
  std::map<std::string_view, uint16_t> planned_indices;
  for (const uint32_t partition : GetSourcePartitions(plan, index))
    planned_indices[plan.partitions(static_cast<int>(partition)).key()] = partition;
  const HashRange own_users = source.users.Intersect(
      HashRange::OfStripes(layout_.first_stripe, layout_.stripe_count, layout_.grid.size));
  for (const SnapshotHeader::Partition& partition : snapshot.header.partitions()) {
    source.partitions.push_back(
        planned_indices.try_emplace(partition.key(), BlockReader::kDroppedPartition).first->second);
  }
  dropped_users_.AddCachedUsers(snapshot, own_users, source.partitions);

  std::ranges::stable_sort(snapshot.blocks, {}, [](const Buffer& block) {
    return std::pair(GetBlockUsers(block).first, GetBlockUsers(block).last);
  });
  for (uint32_t stripe = 0; stripe < layout_.stripe_count; ++stripe) {
    const HashRange users = source.users.Intersect(
        HashRange::OfStripes(layout_.first_stripe + stripe, 1, layout_.grid.size));
    for (const Buffer& block : snapshot.blocks) {
      if (!GetBlockUsers(block).Intersect(users).IsEmpty())
        blocks_[stripe].push_back({&source, block});
    }
  }
}

RatingGroup SnapshotMerger::TakeGroup(size_t index, PairStore& store, const GroupRules& rules) {
  const uint64_t hash_key = context_.GetKey(Side::kUsers);
  const PairStore::StripeRows received = store.TakeRows(index);
  const std::vector<HashedId> order = SortHashedIds(received.users, hash_key);
  CachedUsers cached(std::move(blocks_[index]),
                     HashRange::OfStripes(layout_.first_stripe + index, 1, layout_.grid.size),
                     hash_key);
  std::optional<BlockWriter> writer;
  if (cache_.IsKeepingSnapshot()) writer.emplace(*next_format_);
  const Objective objective = context_.spec.options.objective;
  UserMerger merger(*weigher_, *next_format_, writer ? &*writer : nullptr, received_items_,
                    *row_checksum_, objective);
  RatingGroup group =
      BuildRatingGroup(item_table_, objective, rules, [&](const UserConsumer& add_user) {
        bool has_cached_user = cached.ReadRecord();
        for (size_t position = 0; position < order.size() || has_cached_user;) {
          const bool is_received =
              position < order.size() &&
              (!has_cached_user ||
               cached.CompareUser(order[position].hash, order[position].GetId()) >= 0);
          const uint64_t hash = is_received ? order[position].hash : cached.GetHash();
          const IdView id = is_received ? order[position].GetId() : cached.GetUser();
          const bool is_excluded = rules.excluded_users->Contains(id);
          merger.StartUser(hash, id, is_excluded);
          for (; has_cached_user && cached.CompareUser(hash, merger.GetUser()) == 0;
               has_cached_user = cached.ReadRecord())
            cached.DecodePairs(merger.StartRecord());
          if (is_received) {
            const uint32_t number = order[position++].payload;
            PrefetchUsers(std::span(order).subspan(position - 1), received);
            merger.AddLoggedRows(received.logged.GetRows(number));
            for (const uint32_t run : received.recorded.GetUserRuns(number))
              received.recorded.AppendRunRows(run, store.GetTimeOrigins(),
                                              merger.GetReceivedRows());
          }
          if (is_excluded) {
            dropped_users_.AddUser(rules.excluded_users->ComputeKey(merger.GetUser()),
                                   merger.DropUser());
          } else {
            merger.FinishUser(add_user);
          }
        }
      });
  kept_checksum_ += merger.GetKeptChecksum();
  if (writer) cache_.KeepBlocks(writer->Finish());
  return group;
}

void SnapshotMerger::FinishSnapshot() {
  Totals totals;
  Snapshot snapshot = {next_header_};
  totals.set_excluded_user_count(dropped_users_.Finish(snapshot));
  totals.set_row_checksum(kept_checksum_ + dropped_users_.GetChecksum());
  context_.AddTotals(totals);
  snapshot.used_items = EncodeItemSet(row_checksum_->ListUsedItems(context_.executor));
  snapshot.item_chunks = item_table_.GetBase().GetChunks();
  std::erase_if(snapshot.item_chunks, std::mem_fn(&Buffer::empty));
  cache_.KeepDictionary(std::move(snapshot));
}

}  // namespace dsgd::shuffle
