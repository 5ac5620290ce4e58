#include "ingest/shuffle/rating_records.h"

#include <cmath>
#include <cstring>
#include <functional>

#include "ingest/shuffle/packed_rows.h"

namespace dsgd::shuffle {
namespace {

// Large enough for pieces whose framing is negligible.
constexpr size_t kMinFlushBytes = size_t{2} << 20;
constexpr size_t kMinMeanPieceBytes = 2048;
constexpr size_t kMaxFixedBytes = kMaxPackedRowBytes;  // Of a run's header or a row.

// The tag of a run has these above the user's id code.
constexpr uint32_t kValueKindFlag = 1 << kIdCodeBits;
constexpr int kRowCountShift = kIdCodeBits + 1;
constexpr uint32_t kMaxInlineRowCount = 14;
constexpr uint32_t kPackedRowsCode = 15;  // In place of the row count.

// The tag of a row has a value code above the item's id code. A smaller code is twice the value.
constexpr uint32_t kHundredthsCode = 30;  // An int16 follows.
constexpr uint32_t kFloatCode = 31;
constexpr int32_t kHundredthsPerCode = 50;

float ConvertHundredths(int32_t hundredths) { return static_cast<float>(hundredths) / 100; }
size_t GetValueBytes(uint32_t code) {
  return size_t{2} * (std::max(code, kHundredthsCode - 1) - (kHundredthsCode - 1));
}

// Writes the payload of `value` and returns its code.
uint32_t WriteValue(char*& output, float value) {
  const float scaled = std::min(std::max(100 * value, float{INT16_MIN}), float{INT16_MAX});
  const auto hundredths = static_cast<int32_t>(scaled + std::copysign(0.5F, scaled));
  const auto bits = std::bit_cast<uint32_t>(value);
  const bool is_decimal = std::bit_cast<uint32_t>(ConvertHundredths(hundredths)) == bits;
  const auto unsigned_hundredths = static_cast<uint32_t>(hundredths);
  const uint32_t halves = unsigned_hundredths / kHundredthsPerCode;
  const uint32_t decimal_code = std::min(
      kHundredthsCode, halves + (unsigned_hundredths % kHundredthsPerCode) * kHundredthsCode);
  const uint32_t code = is_decimal ? decimal_code : kFloatCode;
  WriteInteger(output, is_decimal ? unsigned_hundredths : bits, GetValueBytes(code));
  return code;
}

float ReadValue(ByteReader& reader, uint32_t code) {
  const auto bits = static_cast<uint32_t>(reader.ReadWord(GetValueBytes(code)));
  if (code == kFloatCode) {
    RequireValid(std::isfinite(std::bit_cast<float>(bits)), kIngestSubject, "value");
    return std::bit_cast<float>(bits);
  }
  const int32_t mask = -static_cast<int32_t>(code == kHundredthsCode);  // Avoids a branch.
  return ConvertHundredths((static_cast<int16_t>(bits) & mask) |
                           (static_cast<int32_t>(code) * kHundredthsPerCode & ~mask));
}

char* WritePlainRows(std::span<const HashedId> rows, char* output) {
  for (const HashedId& row : rows) {
    char* const row_tag = output++;
    const uint32_t id_code = WriteId(output, row.GetId());
    *row_tag = static_cast<char>(id_code | WriteValue(output, GetRowValue(row)) << kIdCodeBits);
  }
  return output;
}

// Sets the times of the last `row_count` rows.
void ReadTimes(ByteReader& reader, size_t row_count, RowBatch& batch) {
  const size_t time_count = reader.ReadTag();
  RequireValid(time_count == 1 || time_count == row_count, kIngestSubject, "time count");
  const std::string_view bytes = reader.ReadBytes(time_count * sizeof(RowTime));
  if (batch.times.size() < batch.rows.size()) batch.times.resize(2 * batch.rows.size());
  RowTime* const times = &batch.times[batch.rows.size() - row_count];
  for (size_t row = 0; row < row_count; ++row)
    std::memcpy(&times[row], &bytes[time_count == 1 ? 0 : row * sizeof(RowTime)], sizeof(RowTime));
}

}  // namespace

RecordWriter::RecordWriter(const Grid& grid, const Outbox& outbox)
    : grid_(grid),
      outbox_(outbox),
      streams_(grid.size),
      flush_bytes_(std::max(kMinFlushBytes, grid.size * kMinMeanPieceBytes)) {}

void RecordWriter::AppendRun(const RowRun& run, std::span<const HashedId> rows,
                             std::span<const RowTime> times) {
  if (!times.empty() && std::ranges::adjacent_find(times, std::not_equal_to()) == times.end())
    times = times.first(1);
  size_t max_bytes =
      (rows.size() + 1) * kMaxFixedBytes + run.user.text_size + 1 + times.size_bytes();
  for (const HashedId& row : rows) max_bytes += row.text_size;
  ByteWriter& stream = streams_[run.stripe];
  char* const start = stream.Reserve(max_bytes);
  char* output = start + 1;
  uint32_t tag = WriteId(output, run.user.GetId());
  if (const ValueKind value_kind = run.user.payload; value_kind != 0) {
    tag |= kValueKindFlag;
    WriteInteger(output, value_kind, kValueKindBits / 8);
  }
  const bool is_packed = times.size() <= 1 && ShouldPackRows(rows);  // Packing reorders them.
  if (is_packed) tag |= kPackedRowsCode << kRowCountShift;
  if (!is_packed && run.row_count <= kMaxInlineRowCount) {
    tag |= uint32_t{run.row_count} << kRowCountShift;
  } else {
    WriteInteger(output, run.row_count, 1);
  }
  *start = static_cast<char>(tag);
  output = is_packed ? WritePackedRows(rows, output) : WritePlainRows(rows, output);
  if (!times.empty()) WriteInteger(output, times.size(), 1);
  for (const RowTime time : times) WriteInteger(output, time, sizeof(time));
  stream.Commit(output);
  buffered_bytes_ += static_cast<size_t>(output - start);
  if (buffered_bytes_ >= flush_bytes_) Flush();
}

void RecordWriter::Flush() {
  SendStripeStreams(grid_, streams_, outbox_);
  for (ByteWriter& stream : streams_) stream.Clear();
  buffered_bytes_ = 0;
}

void ReadRun(ByteReader& piece_reader, uint32_t stripe, HashKeys keys, RowBatch& batch) {
  ByteReader reader = piece_reader;  // A local copy stays in registers.
  const uint32_t tag = reader.ReadTag();
  const IdView user = reader.ReadId(tag & kIdCodeMask);
  const auto value_kind = static_cast<ValueKind>(
      (tag & kValueKindFlag) != 0 ? reader.ReadInteger(kValueKindBits / 8) : 0);
  auto row_count = static_cast<uint16_t>(tag >> kRowCountShift);
  const bool is_packed = row_count == kPackedRowsCode;
  if (row_count == 0 || is_packed) row_count = static_cast<uint16_t>(reader.ReadInteger(1));
  RequireValid(row_count > 0, kIngestSubject, "run");
  batch.runs.push_back({HashedId::Create(user, user.ComputeHash(keys.user), value_kind),
                        static_cast<uint32_t>(batch.rows.size()), row_count,
                        static_cast<uint16_t>(stripe)});
  if (is_packed) {
    piece_reader = reader;
    batch.rows.resize(batch.rows.size() + row_count);
    ReadPackedRows(piece_reader, keys.item, std::span(batch.rows).last(row_count));
  } else {
    for (uint32_t row = 0; row < row_count; ++row) {
      const uint32_t row_tag = reader.ReadTag();
      const IdView item = reader.ReadId(row_tag & kIdCodeMask);
      batch.AppendRow(item, item.ComputeHash(keys.item), ReadValue(reader, row_tag >> kIdCodeBits));
    }
    piece_reader = reader;
  }
  if (HasRecordedTimes(value_kind)) ReadTimes(piece_reader, row_count, batch);
}

}  // namespace dsgd::shuffle
