#include "ingest/shuffle/rating_log.h"

#include <algorithm>
#include <iterator>
#include <numeric>
#include <utility>

#include "ingest/shuffle/byte_stream.h"

namespace dsgd::shuffle {

void CheckStripeRatingCount(uint64_t rating_count) {
  if (rating_count > kMaxStripeRatings) {
    throw Error(ErrorCode::kInvalidArgument,
                "a stripe has {} ratings, but the limit is {}; increase grid_size", rating_count,
                kMaxStripeRatings);
  }
}

// Chunks double until a huge page is the next step.
void ChunkList::AddChunk(size_t min_count) {
  constexpr size_t kMinCount = 64;
  constexpr size_t kHugePageCount = kHugePageBytes / sizeof(ItemValue);
  const size_t count = size_ >= kHugePageCount / 4 ? kHugePageCount : std::max(size_, kMinCount);
  chunks_.push_back({Array<ItemValue>(std::max(min_count, count), AccessPattern::kSequential)});
}

void ChunkList::Splice(ChunkList other) {
  size_ += other.size_;
  std::ranges::move(other.chunks_, std::back_inserter(chunks_));
}

bool RatingLog::TakeRuns(RunBuffer& buffer) {
  if (buffer.capacity_ == 0) {
    buffer.entries_ = std::make_unique_for_overwrite<ItemValue[]>(RunBuffer::kCapacity);
    buffer.capacity_ = RunBuffer::kCapacity;
  }
  const size_t size = std::exchange(buffer.size_, 0);
  if (size == 0) return false;
  ItemValue* const output = entries_.Allocate(size).data();
  std::copy_n(buffer.entries_.get(), size, output);
  return reinterpret_cast<uintptr_t>(output) % kHugePageBytes == 0;
}

template <typename Visitor>
void RatingLog::VisitRuns(const Visitor& visit) const {
  for (size_t chunk = 0; chunk < entries_.GetChunkCount(); ++chunk) {
    for (auto entries = entries_.GetChunk(chunk); !entries.empty();) {
      RunBuffer::Header header;
      std::memcpy(&header, entries.data(), sizeof(header));
      const uint32_t row_count = header.value_kind_and_row_count & kMaxRunLength;
      visit(header.user, header.value_kind_and_row_count >> RunBuffer::kRowCountBits,
            entries.subspan(1, row_count));
      entries = entries.subspan(1 + row_count);
    }
  }
}

SortedRows RatingLog::TakeSortedRows(size_t user_count) {
  // While the rows are distributed, offsets[user + 1] is the user's write position.
  std::vector<uint32_t> offsets(user_count + 2);
  uint64_t row_count = 0;
  VisitRuns([&](uint32_t user, ValueKind, std::span<const ItemValue> run) {
    RequireValid(user < user_count, kIngestSubject, "stripe of a user");
    offsets[user + 2] += static_cast<uint32_t>(run.size());
    row_count += run.size();
  });
  CheckStripeRatingCount(row_count);
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  Array<LoggedRow> rows(row_count);
  VisitRuns([&](uint32_t user, ValueKind value_kind, std::span<const ItemValue> run) {
    LoggedRow* output = rows.data() + offsets[user + 1];
    offsets[user + 1] += static_cast<uint32_t>(run.size());
    __builtin_prefetch(output + 8, 1);
    for (const ItemValue row : run) *output++ = {row.item, row.value, value_kind};
  });
  offsets.pop_back();
  entries_ = {};
  return {std::move(offsets), std::move(rows)};
}

}  // namespace dsgd::shuffle
