#include "ingest/cache/snapshot_merger.h"

#include <algorithm>
#include <map>
#include <string>
#include <string_view>
#include <utility>

namespace dsgd::shuffle {
namespace {

constexpr uint32_t kItemsPerChunk = 1 << 15;

// Passes one user's rows on in slices, so that memory follows the pairs of a user with very many
// rows, such as a guest id.
class UserSlicer {
 public:
  // `writer` may be null. It and `weigher` must outlive this object.
  UserSlicer(const RecordedRowWeigher& weigher, BlockWriter* writer, Objective objective)
      : weigher_(weigher), writer_(writer), merger_(objective) {}

  void StartUser(uint64_t hash, const IdView& id) {
    text_ = id.text;
    user_ = {hash, {id.kind, id.bits, text_}};
    logged_.Clear();
    compacted_count_ = 0;
  }
  const std::pair<uint64_t, IdView>& GetUser() const { return user_; }

  void AddLoggedRows(std::span<const LoggedRow> rows) {
    logged_.Commit(std::ranges::copy(rows, logged_.Reserve(rows.size())).out);
  }
  // Returns the rows to append a run or a record to.
  RecordedRows& GetSlice() {
    if (slice_.GetRows().size() < kRowsPerSlice) return slice_;
    EndSlice();
    if (logged_.GetRows().size() > 2 * compacted_count_) CompactLoggedRows();
    return slice_;
  }
  // The result is valid until the next user starts.
  std::span<const LoggedRow> FinishUser() {
    EndSlice();
    return logged_.GetRows();
  }

 private:
  static constexpr size_t kRowsPerSlice = 1 << 14;

  // A slice may have a whole record more than its size, but records must not grow from job to job.
  void EndSlice() {
    for (std::span<const RecordedRow> rows = slice_.GetRows(); !rows.empty();) {
      const auto record = rows.first(std::min(rows.size(), kRowsPerSlice));
      if (writer_ != nullptr) writer_->AddUser(user_.second, user_.first, record);
      weigher_.AppendLoggedRows(record, logged_);
      rows = rows.subspan(record.size());
    }
    slice_.Clear();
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

  const RecordedRowWeigher& weigher_;
  BlockWriter* const writer_;
  PairMerger merger_;
  std::string text_;
  std::pair<uint64_t, IdView> user_;
  RecordedRows slice_;
  RowScratch<LoggedRow> logged_;
  size_t compacted_count_ = 0;
};

}  // namespace

// The records of one stripe's blocks, in ascending (hash, id) order. It releases each block after
// use.
class SnapshotMerger::CachedUsers {
 public:
  CachedUsers(std::vector<Block> blocks, HashRange users, uint64_t hash_key)
      : blocks_(std::move(blocks)), users_(users), hash_key_(hash_key) {}

  // Returns false at the end. The previous user is invalid afterwards.
  bool ReadUser() {
    for (; index_ < blocks_.size(); blocks_[index_++] = {}, reader_.reset()) {
      if (!reader_) reader_.emplace(blocks_[index_].bytes);
      const HashRange users = users_.Intersect(blocks_[index_].source->users);
      while (reader_->ReadUser()) {
        hash_ = reader_->GetUser().ComputeHash(hash_key_);
        if (users.Contains(hash_)) return true;
      }
    }
    return false;
  }

  std::pair<uint64_t, IdView> GetUser() const { return {hash_, reader_->GetUser()}; }

  void AppendRows(RecordedRows& rows) const {
    const size_t first = rows.GetRows().size();
    const Source& source = *blocks_[index_].source;
    reader_->AppendUserRows(source.format, rows);
    const uint32_t* const items = source.items.data();
    const uint32_t* const partitions = source.partitions.data();
    const std::span<RecordedRow> added = rows.GetRows().subspan(first);
    for (const RecordedRow& row : added) __builtin_prefetch(&items[row.item / 2]);
    RecordedRow* output = added.data();
    for (RecordedRow row : added) {
      const uint32_t item = items[row.item / 2];
      RequireValid(item != kNoIndex, kSnapshotSubject, "item of a pair");
      row.item = item * 2 + row.item % 2;
      row.partition = partitions[row.partition];
      *output = row;
      output += row.partition != kNoIndex ? 1 : 0;
    }
    rows.Commit(output);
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
  for (auto& [index, snapshot] : snapshots) AddSource(index, plan, std::move(snapshot));
  *next_header_.mutable_users() =
      HashRange::OfStripes(layout_.first_stripe, layout_.stripe_count, layout_.grid.size).ToProto();
  next_header_.set_item_index_limit(item_table.GetIndexLimit());
  for (const CachePlan::Partition& planned : plan.partitions()) {
    const auto entry = totals.partitions().find(next_header_.partitions_size());
    RequireValid(entry != totals.partitions().end(), kIngestSubject, "set of partitions");
    SnapshotHeader::Partition& partition = *next_header_.add_partitions();
    partition.set_key(planned.key());
    *partition.mutable_facts() = entry->second;
  }
  next_format_.emplace(next_header_);
  weigher_.emplace(plan, next_header_, facts.pair_rules, context.spec.options);
  used_items_.emplace(item_table.GetIndexLimit());
}

void SnapshotMerger::AddSource(uint32_t index, const CachePlan& plan, Snapshot snapshot) {
  Source& source = sources_.emplace_back(Source{
      HashRange::Parse(plan.sources(static_cast<int>(index)).users()), RowFormat(snapshot.header)});
  std::map<std::string_view, uint32_t> planned_indices;
  for (int partition = 0; partition < plan.partitions_size(); ++partition) {
    if (std::ranges::binary_search(plan.partitions(partition).sources(), index))
      planned_indices[plan.partitions(partition).key()] = partition;
  }
  for (const SnapshotHeader::Partition& partition : snapshot.header.partitions())
    source.partitions.push_back(
        planned_indices.try_emplace(partition.key(), kNoIndex).first->second);

  source.items = Array<uint32_t>(source.format.item_index_limit);
  std::ranges::fill(source.items, kNoIndex);
  // Growth would copy the table several times.
  if (snapshot.header.item_chunk_count() == snapshot.item_chunks.size())
    item_table_.Reserve(source.format.item_index_limit);
  const uint64_t hash_key = context_.GetKey(Side::kItems);
  std::atomic<size_t> next_chunk = 0;
  context_.RunParallel(context_.executor.GetThreadCount(), [&](size_t) {
    SharedIdTable::Inserter inserter;
    for (size_t chunk = next_chunk++; chunk < snapshot.item_chunks.size(); chunk = next_chunk++) {
      const Buffer bytes = std::exchange(snapshot.item_chunks[chunk], {});
      std::vector<HashedId> items = DecodeItemChunk(bytes, source.format.item_index_limit);
      for (HashedId& item : items) item.hash = item.GetId().ComputeHash(hash_key);
      std::vector<uint32_t> indices(items.size());
      item_table_.InsertAll(
          std::span<const HashedId>(items), std::identity(), inserter,
          [](const HashedId&, uint32_t item) { return SharedIdTable::Label{item}; },
          indices.data());
      for (size_t item = 0; item < items.size(); ++item)
        source.items[items[item].payload] = indices[item];
    }
  });

  std::ranges::sort(snapshot.blocks, {}, [](const Buffer& block) {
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
  const std::vector<uint32_t> order = SortIds(received.users, hash_key);
  CachedUsers cached(std::move(blocks_[index]),
                     HashRange::OfStripes(layout_.first_stripe + index, 1, layout_.grid.size),
                     hash_key);
  std::optional<BlockWriter> writer;
  if (cache_.IsKeepingSnapshot()) writer.emplace(*next_format_, *used_items_);
  const Objective objective = context_.spec.options.objective;
  UserSlicer slicer(*weigher_, writer ? &*writer : nullptr, objective);
  RatingGroup group =
      BuildRatingGroup(item_table_, objective, rules, [&](const UserConsumer& add_user) {
        bool has_cached_user = cached.ReadUser();
        for (size_t position = 0; position < order.size() || has_cached_user;) {
          std::optional<std::pair<uint64_t, IdView>> user;
          if (position < order.size()) {
            const IdView id = received.users[order[position]];
            user = {id.ComputeHash(hash_key), id};
          }
          const bool is_received = user && (!has_cached_user || *user <= cached.GetUser());
          const auto [hash, id] = is_received ? *user : cached.GetUser();
          slicer.StartUser(hash, id);
          for (; has_cached_user && cached.GetUser() == slicer.GetUser();
               has_cached_user = cached.ReadUser())
            cached.AppendRows(slicer.GetSlice());
          if (is_received) {
            const uint32_t number = order[position++];
            if (position < order.size()) received.recorded.PrefetchUserRows(order[position]);
            slicer.AddLoggedRows(received.logged.GetRows(number));
            for (const uint32_t run : received.recorded.GetUserRuns(number))
              received.recorded.AppendRunRows(run, store.GetTimeOrigins(), slicer.GetSlice());
          }
          if (const auto rows = slicer.FinishUser(); !rows.empty())
            add_user(slicer.GetUser().second, rows);
        }
      });
  if (writer) cache_.KeepBlocks(writer->Finish());
  return group;
}

void SnapshotMerger::FinishSnapshot() {
  if (!cache_.IsKeepingSnapshot()) return;
  const uint32_t index_limit = next_header_.item_index_limit();
  std::vector<Buffer> chunks(index_limit / kItemsPerChunk + 1);
  context_.RunParallel(chunks.size(), [&](size_t chunk) {
    ItemChunkWriter writer;
    const auto first = static_cast<uint32_t>(chunk * kItemsPerChunk);
    for (uint32_t item = first; item < std::min(index_limit, first + kItemsPerChunk); ++item) {
      if (used_items_->Contains(item)) writer.AddItem(item, item_table_.GetId(item));
    }
    chunks[chunk] = writer.Finish().value_or(Buffer());
  });
  std::erase_if(chunks, std::mem_fn(&Buffer::empty));
  cache_.KeepDictionary(next_header_, std::move(chunks));
}

}  // namespace dsgd::shuffle
