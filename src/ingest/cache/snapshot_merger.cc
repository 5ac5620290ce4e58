#include "ingest/cache/snapshot_merger.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <utility>

namespace dsgd::shuffle {
namespace {

constexpr uint32_t kItemsPerChunk = 1 << 15;

}  // namespace

// The users of one stripe's blocks, in ascending (hash, id) order. It releases each block after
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

  // `rows` is empty.
  void ReadRows(RecordedRows& rows) const {
    const Source& source = *blocks_[index_].source;
    reader_->AppendUserRows(source.format, rows);
    const uint32_t* const items = source.items.data();
    const uint32_t* const partitions = source.partitions.data();
    for (const RecordedRow& row : rows.GetRows()) __builtin_prefetch(&items[row.item / 2]);
    RecordedRow* output = rows.GetRows().data();
    for (RecordedRow row : rows.GetRows()) {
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
  RecordedRows rows;
  RowScratch<LoggedRow> logged;
  RatingGroup group = BuildRatingGroup(
      item_table_, context_.spec.options.objective, rules, [&](const UserConsumer& add_user) {
        bool has_cached_user = cached.ReadUser();
        for (size_t position = 0; position < order.size() || has_cached_user;) {
          std::optional<std::pair<uint64_t, IdView>> user;
          if (position < order.size()) {
            const IdView id = received.users[order[position]];
            user = {id.ComputeHash(hash_key), id};
          }
          const bool is_received = user && (!has_cached_user || *user <= cached.GetUser());
          const bool is_cached = has_cached_user && (!user || cached.GetUser() <= *user);
          const auto [hash, id] = is_received ? *user : cached.GetUser();
          rows.Clear();
          logged.Clear();
          if (is_cached) cached.ReadRows(rows);
          if (is_received) {
            if (position + 1 < order.size())
              received.recorded.PrefetchUserRows(order[position + 1]);
            const std::span<const LoggedRow> others = received.logged.GetRows(order[position]);
            logged.Commit(std::ranges::copy(others, logged.Reserve(others.size())).out);
            received.recorded.AppendUserRows(order[position++], store.GetTimeOrigins(), rows);
          }
          if (writer && !rows.GetRows().empty()) writer->AddUser(id, hash, rows.GetRows());
          weigher_->AppendLoggedRows(rows.GetRows(), logged);
          if (!logged.GetRows().empty()) add_user(id, logged.GetRows());
          if (is_cached) has_cached_user = cached.ReadUser();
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
