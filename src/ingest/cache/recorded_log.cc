#include "ingest/cache/recorded_log.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>

namespace dsgd::shuffle {
namespace {

constexpr size_t kRunHeaderBytes = 7;

struct RunHeader {
  static RunHeader Load(const char* run) {
    RunHeader header;
    std::memcpy(&header, run, sizeof(header));
    return header;
  }
  size_t GetRowBytes() const {
    return sizeof(uint32_t) + (has_values != 0 ? sizeof(float) : 0) + time_bytes;
  }

  uint64_t user : 32;
  uint64_t row_count : 8;
  uint64_t partition : 10;
  uint64_t has_values : 1;
  uint64_t time_bytes : 4;
};
static_assert(kMaxPartitionCount <= 1 << 10);

uint64_t EncodeDistance(RowTime time, RowTime origin) {
  return EncodeZigZag(static_cast<uint64_t>(time) - static_cast<uint64_t>(origin));
}

RowTime DecodeDistance(uint64_t code, RowTime origin) {
  return static_cast<RowTime>(static_cast<uint64_t>(origin) + DecodeZigZag(code));
}

}  // namespace

void RecordedRunBuffer::AppendRun(uint32_t user, uint32_t partition,
                                  std::span<const ItemValue> rows, std::span<const RowTime> times,
                                  TimeOrigins& origins) {
  const RowTime origin = times.empty() ? 0 : origins.GetOrSetOrigin(partition, times[0]);
  uint64_t distance_bits = 0;
  for (const RowTime time : times) distance_bits |= EncodeDistance(time, origin);
  bool has_values = false;
  for (const ItemValue row : rows) has_values |= row.value != 1;
  const size_t time_bytes = (std::bit_width(distance_bits) + 7U) / 8;
  const RunHeader header = {user, rows.size(), partition, has_values ? 1U : 0U, time_bytes};
  char* output = bytes_.Reserve(kRunHeaderBytes + rows.size() * header.GetRowBytes());
  std::memcpy(output, &header, sizeof(header));
  output += kRunHeaderBytes;
  const size_t pair_bytes = header.GetRowBytes() - time_bytes;
  for (size_t row = 0; row < rows.size(); ++row) {
    WriteInteger(output, std::bit_cast<uint64_t>(rows[row]), pair_bytes);
    if (time_bytes > 0) WriteInteger(output, EncodeDistance(times[row], origin), time_bytes);
  }
  bytes_.Commit(output);
  // There are more buffers than the hardware prefetches.
  __builtin_prefetch(output + 128, 1);
}

// Chunks double until a huge page is the next step.
bool RecordedLog::TakeRuns(RecordedRunBuffer& buffer) {
  const std::string_view runs = buffer.bytes_.GetBytes();
  if (runs.empty()) return false;
  const size_t required_bytes = runs.size() + kPaddingBytes;
  if (chunks_.empty() || chunks_.back().size + required_bytes > chunks_.back().bytes.size()) {
    const size_t size =
        byte_count_ >= kHugePageBytes / 4 ? kHugePageBytes : std::max(byte_count_, required_bytes);
    chunks_.push_back({Array<char>(size, AccessPattern::kSequential)});
  }
  Chunk& chunk = chunks_.back();
  std::ranges::copy(runs, chunk.bytes.data() + chunk.size);
  chunk.size += runs.size();
  byte_count_ += runs.size();
  buffer.bytes_.Clear();
  return chunk.size == runs.size() && chunk.bytes.size() == kHugePageBytes;
}

template <typename Visitor>
void RecordedLog::VisitRuns(const Visitor& visit) const {
  for (const Chunk& chunk : chunks_) {
    for (const char* run = chunk.bytes.data(); run < chunk.bytes.data() + chunk.size;) {
      const RunHeader header = RunHeader::Load(run);
      __builtin_prefetch(run + 1024);
      visit(static_cast<uint32_t>(header.user), run);
      run += kRunHeaderBytes + header.row_count * header.GetRowBytes();
    }
  }
}

void RecordedLog::IndexRuns(size_t user_count) {
  // While the runs are distributed, offsets_[user + 1] is the user's write position.
  offsets_.assign(user_count + 2, 0);
  uint64_t run_count = 0;
  VisitRuns([&](uint32_t user, const char*) {
    RequireValid(user < user_count, kIngestSubject, "stripe of a user");
    ++offsets_[user + 2];
    ++run_count;
  });
  CheckStripeRatingCount(run_count);
  std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
  runs_ = Array<const char*>(run_count);
  VisitRuns([&](uint32_t user, const char* run) { runs_[offsets_[user + 1]++] = run; });
}

void RecordedLog::PrefetchUserRows(uint32_t user) const {
  constexpr uint32_t kMaxRunCount = 64;
  const uint32_t end = std::min(offsets_[user + 1], offsets_[user] + kMaxRunCount);
  for (uint32_t index = offsets_[user]; index < end; ++index) {
    __builtin_prefetch(runs_[index]);
    __builtin_prefetch(runs_[index] + 48);
  }
}

void RecordedLog::AppendRunRows(uint32_t run, const TimeOrigins& origins,
                                RecordedRows& rows) const {
  const RunHeader header = RunHeader::Load(runs_[run]);
  const char* input = runs_[run] + kRunHeaderBytes;
  const RowTime origin = origins.GetOrigin(header.partition);
  const size_t row_bytes = header.GetRowBytes();
  RecordedRow* output = rows.Reserve(header.row_count);
  for (size_t count = header.row_count; count > 0; --count) {
    ItemValue pair;
    std::memcpy(&pair, input, sizeof(pair));
    input += row_bytes;
    const uint64_t distance = LoadInteger(input - header.time_bytes, header.time_bytes);
    *output++ = {pair.item, header.has_values != 0 ? pair.value : 1,
                 DecodeDistance(distance, origin), static_cast<uint32_t>(header.partition)};
  }
  rows.Commit(output);
}

}  // namespace dsgd::shuffle
