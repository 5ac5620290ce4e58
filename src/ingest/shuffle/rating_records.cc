#include "ingest/shuffle/rating_records.h"

#include <cmath>
#include <cstring>
#include <functional>

#include "ingest/shuffle/packed_rows.h"

namespace dsgd::shuffle {
namespace {

// Large enough for pieces whose framing is negligible.
constexpr size_t kMinFlushBytes = size_t{2} << 20;
constexpr size_t kMinMeanPieceBytes = 32 << 10;
constexpr size_t kMaxFixedBytes = kMaxPackedRowBytes;  // Of a run's header or a row.

// The tag of a run has these above the user's id code.
constexpr uint32_t kValueKindFlag = 1 << kIdCodeBits;
constexpr int kRowCountShift = kIdCodeBits + 1;
constexpr uint32_t kMaxInlineRowCount = 14;
constexpr uint32_t kPackedRowsCode = 15;  // In place of the row count.

// The tag of a row has a value code above the item's id code. A smaller code is twice the value.
constexpr uint32_t kOneCode = 2;          // That of every row of most event logs.
constexpr uint32_t kHundredthsCode = 30;  // An int16 follows.
constexpr uint32_t kFloatCode = 31;
constexpr int32_t kHundredthsPerCode = 50;

// While the items have a shape, the low bits of a row's first byte select its form:
//     1: that byte starts a packed id, whose value is 1.
//    00: the row repeats the one of its run whose distance, less 1, is in the other bits.
//   010: the byte is a tag with kTextRowCode in place of kTextIdCode.
//   110: the byte is kTaggedRowCode, and a row with a tag follows.
constexpr uint32_t kTextRowCode = 2;
constexpr uint32_t kTaggedRowCode = 6;
constexpr int kDistanceShift = 2;
constexpr size_t kMaxRepeatDistance = 64;

float ConvertHundredths(int32_t hundredths) { return static_cast<float>(hundredths) / 100; }
size_t GetValueBytes(uint32_t code) {
  return size_t{2} * (std::max(code, kHundredthsCode - 1) - (kHundredthsCode - 1));
}

// Writes the payload of `value` and returns its code.
uint32_t WriteValue(char*& output, float value) {
  if (value == 1) return kOneCode;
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
  if (code == kOneCode) return 1;
  const auto bits = static_cast<uint32_t>(reader.ReadWord(GetValueBytes(code)));
  if (code == kFloatCode) {
    RequireValid(std::isfinite(std::bit_cast<float>(bits)), kIngestSubject, "value");
    return std::bit_cast<float>(bits);
  }
  const int32_t mask = -static_cast<int32_t>(code == kHundredthsCode);  // Avoids a branch.
  return ConvertHundredths((static_cast<int16_t>(bits) & mask) |
                           (static_cast<int32_t>(code) * kHundredthsPerCode & ~mask));
}

// The code of a run's times has the bytes of each difference, and these flags.
constexpr uint32_t kTimeBytesMask = 15;
constexpr uint32_t kOneTimeFlag = 16;
constexpr uint32_t kSecondsFlag = 32;
constexpr int64_t kMicrosecondsPerSecond = 1'000'000;

// Each time follows the previous one, which is `previous` at first and in the end.
char* WriteTimes(std::span<const RowTime> times, RowTime& previous, char* output) {
  std::array<int64_t, kMaxRunLength> differences;
  bool has_seconds = true;
  for (size_t row = 0; row < times.size(); ++row) {
    differences[row] =
        static_cast<int64_t>(static_cast<uint64_t>(times[row]) - static_cast<uint64_t>(previous));
    previous = times[row];
    has_seconds &= differences[row] % kMicrosecondsPerSecond == 0;
  }
  uint64_t bits = 0;
  for (int64_t& difference : std::span(differences).first(times.size())) {
    if (has_seconds) difference /= kMicrosecondsPerSecond;
    bits |= EncodeZigZag(difference);
  }
  const uint32_t byte_count = (std::bit_width(bits) + 7U) / 8;
  WriteInteger(
      output,
      byte_count | (times.size() == 1 ? kOneTimeFlag : 0) | (has_seconds ? kSecondsFlag : 0), 1);
  for (const int64_t difference : std::span(differences).first(times.size()))
    WriteInteger(output, EncodeZigZag(difference), byte_count);
  return output;
}

// Sets the times of the last `row_count` rows.
void ReadTimes(ByteReader& reader, size_t row_count, RowTime& previous, RowBatch& batch) {
  const uint32_t code = reader.ReadTag();
  const size_t byte_count = code & kTimeBytesMask;
  RequireValid(byte_count <= sizeof(RowTime), kIngestSubject, "size of a time");
  const size_t time_count = (code & kOneTimeFlag) != 0 ? 1 : row_count;
  const uint64_t unit = (code & kSecondsFlag) != 0 ? kMicrosecondsPerSecond : 1;
  const char* const input = reader.ReadBytes(time_count * byte_count).data();
  if (batch.times.size() < batch.rows.size()) batch.times.resize(2 * batch.rows.size());
  RowTime* const times = &batch.times[batch.rows.size() - row_count];
  for (size_t row = 0; row < time_count; ++row) {
    const uint64_t difference = DecodeZigZag(LoadInteger(input + row * byte_count, byte_count));
    times[row] = previous =
        static_cast<RowTime>(static_cast<uint64_t>(previous) + difference * unit);
  }
  std::fill(times + time_count, times + row_count, previous);
}

// A packed id is unpacked to `text`, which advances.
[[gnu::always_inline]] inline IdView ReadShapedId(ByteReader& reader, uint32_t code,
                                                  const IdShape& shape, char*& text) {
  if (code != kTextIdCode) return reader.ReadId(code);
  if (ByteReader(reader).ReadTag() % 2 == 0) {
    return {IdKind::kText, 0, reader.ReadBytes(reader.ReadInteger(GetIdPayloadBytes(code)) / 2)};
  }
  return {IdKind::kText, 0, shape.Unpack(reader, std::exchange(text, text + shape.GetTextBytes()))};
}

// Reads the row at `index` of a run's `rows`, without its hash.
[[gnu::always_inline]] inline HashedId ReadRow(ByteReader& reader, std::span<const HashedId> rows,
                                               size_t index, const IdShape& shape, char*& text) {
  uint32_t tag = 0;
  if (shape.GetTextBytes() == 0) {
    tag = reader.ReadTag();
  } else if (ByteReader(reader).ReadTag() % 2 != 0) {
    return HashedId::Create(ReadShapedId(reader, kTextIdCode, shape, text), 0,
                            std::bit_cast<uint32_t>(1.F));
  } else if (tag = reader.ReadTag(); tag % (1 << kDistanceShift) == 0) {
    RequireValid(tag >> kDistanceShift < index, kIngestSubject, "distance of a repeated row");
    return rows[index - 1 - (tag >> kDistanceShift)];
  } else {
    tag = (tag & kIdCodeMask) == kTextRowCode ? tag | kTextIdCode : reader.ReadTag();
  }
  const IdView item = ReadShapedId(reader, tag & kIdCodeMask, shape, text);
  return HashedId::Create(item, 0, std::bit_cast<uint32_t>(ReadValue(reader, tag >> kIdCodeBits)));
}

}  // namespace

// Ids of another length take over once they have been the majority for a while.
bool RecordWriter::ShapeLearner::AdaptShape(std::string_view text) {
  constexpr int64_t kMaxLead = 256;
  if (shape.Widen(text)) return true;
  lead = std::min(lead, kMaxLead) - 1;
  if (lead >= 0) return false;
  lead = kMaxLead;
  const IdShape other(text);
  if (other.GetTextBytes() == 0) return false;
  shape = other;
  return true;
}

RecordWriter::RecordWriter(const Grid& grid, const Outbox& outbox)
    : grid_(grid),
      outbox_(outbox),
      streams_(grid.segment_count),
      flush_bytes_(std::max(kMinFlushBytes, grid.segment_count * kMinMeanPieceBytes)) {
  for (uint32_t segment = 0; segment < grid.segment_count; ++segment)
    segments_.resize(grid.GetFirstStripe(segment + 1), segment);
}

[[gnu::always_inline]] inline size_t RecordWriter::FindRepeatedRow(std::span<const HashedId> rows,
                                                                   size_t index) {
  const std::string_view text = rows[index].GetId().text;
  if (text.size() < sizeof(uint32_t)) return 0;
  uint32_t fingerprint = 0;
  std::memcpy(&fingerprint, text.end() - sizeof(fingerprint), sizeof(fingerprint));
  fingerprint *= 0x9e3779b1U;
  const RecentRow recent =
      std::exchange(recent_rows_[uint64_t{fingerprint} * recent_rows_.size() >> 32],
                    {fingerprint, static_cast<uint32_t>(index)});
  const size_t distance = index - recent.index;
  return recent.fingerprint == fingerprint && distance - 1 < kMaxRepeatDistance &&
                 rows[recent.index].payload == rows[index].payload &&
                 AreEqualTexts(rows[recent.index].GetId().text, text)
             ? distance
             : 0;
}

char* RecordWriter::TryWriteIds(const RowRun& run, std::span<const HashedId> rows, bool is_packed,
                                bool has_value_kind, bool may_adapt, char* output) {
  constexpr uint32_t kAdapted = UINT32_MAX;
  const auto write_id = [&](const HashedId& hashed, ShapeLearner& learner) {
    const IdView id = hashed.GetId();
    if (id.kind != IdKind::kText) return WriteId(output, id);
    if (learner.shape.Pack(id.text, output)) [[likely]] {
      ++learner.lead;
      return kTextIdCode;
    }
    if (may_adapt && learner.AdaptShape(id.text)) return kAdapted;
    WriteInteger(output, 2 * id.text.size(), GetIdPayloadBytes(kTextIdCode));
    output = CopyShortText(id.text, output);
    return kTextIdCode;
  };
  char* const run_tag = output++;
  const bool has_inline_count = !is_packed && run.row_count <= kMaxInlineRowCount;
  if (!has_inline_count) WriteInteger(output, run.row_count, 1);
  const uint32_t user_code = write_id(run.user, users_);
  if (user_code == kAdapted) return nullptr;
  const uint32_t count_code = is_packed ? kPackedRowsCode : has_inline_count ? run.row_count : 0;
  *run_tag = static_cast<char>(user_code | (has_value_kind ? kValueKindFlag : 0) |
                               count_code << kRowCountShift);
  if (has_value_kind) WriteInteger(output, run.user.payload, kValueKindBits / 8);
  if (is_packed) return WritePackedRows(rows, output);
  const bool has_shape = items_.shape.GetTextBytes() > 0;
  for (size_t index = 0; index < rows.size(); ++index) {
    const HashedId& row = rows[index];
    const bool is_text_row = has_shape && row.kind == IdKind::kText;
    if (is_text_row) {
      if (const size_t distance = FindRepeatedRow(rows, index); distance > 0) {
        WriteInteger(output, (distance - 1) << kDistanceShift, 1);
        continue;
      }
      if (GetRowValue(row) == 1 && items_.shape.Pack(row.GetId().text, output)) {
        ++items_.lead;
        continue;
      }
    } else if (has_shape) {
      WriteInteger(output, kTaggedRowCode, 1);
    }
    char* const row_tag = output++;
    const uint32_t id_code = write_id(row, items_);
    if (id_code == kAdapted) return nullptr;
    *row_tag = static_cast<char>((is_text_row ? kTextRowCode : id_code) |
                                 WriteValue(output, GetRowValue(row)) << kIdCodeBits);
  }
  return output;
}

void RecordWriter::WriteRun(const RowRun& run, std::span<const HashedId> rows,
                            std::span<const RowTime> times, uint32_t stripe) {
  constexpr int kMaxAdaptationCount = 32;  // For one run.
  if (!times.empty() && std::ranges::adjacent_find(times, std::not_equal_to()) == times.end())
    times = times.first(1);
  const bool is_packed = times.size() <= 1 && ShouldPackRows(rows);  // Packing reorders them.
  size_t max_bytes =
      (rows.size() + 1) * kMaxFixedBytes + run.user.text_size + 1 + times.size_bytes();
  for (const HashedId& row : rows) max_bytes += row.text_size;
  Stream& stream = streams_[segments_[run.stripe]];
  const size_t old_size = stream.bytes.size();
  char* output = nullptr;
  for (int count = 0; output == nullptr; ++count) {
    if (stream.stripe != stripe || stream.shape_version != shape_version_) [[unlikely]] {
      stream.bytes.Truncate(old_size);
      stream.bytes.AppendBytes(std::string(2, 0));
      stream.bytes.AppendUint32(stream.stripe = stripe);
      users_.shape.Encode(stream.bytes);
      items_.shape.Encode(stream.bytes);
      stream.shape_version = shape_version_;
    }
    output = TryWriteIds(run, rows, is_packed, stream.value_kind != run.user.payload,
                         count < kMaxAdaptationCount, stream.bytes.Reserve(max_bytes));
    if (output == nullptr) ++shape_version_;
  }
  stream.value_kind = run.user.payload;
  stream.bytes.Commit(times.empty() ? output : WriteTimes(times, stream.time, output));
  buffered_bytes_ += stream.bytes.size() - old_size;
  if (buffered_bytes_ >= flush_bytes_) Flush();
}

void RecordWriter::Flush() {
  std::vector<OutgoingPiece> pieces;
  for (uint32_t segment = 0; segment < streams_.size(); ++segment) {
    const std::string_view bytes = streams_[segment].bytes.GetBytes();
    if (!bytes.empty()) pieces.push_back({segment, grid_.GetFirstStripe(segment), bytes});
  }
  SendPieces(pieces, outbox_);
  for (Stream& stream : streams_) {
    stream = {std::move(stream.bytes)};
    stream.bytes.Clear();
  }
  buffered_bytes_ = 0;
}

RecordReader::RecordReader(uint32_t grid_size, HashKeys keys, BatchConsumer consume)
    : grid_size_(grid_size), keys_(keys), consume_(std::move(consume)) {
  constexpr size_t kMaxRowCount = kRowsPerBatch + kMaxRunLength;
  batch_.rows.reserve(kMaxRowCount);
  text_ = std::make_unique_for_overwrite<char[]>(2 * kMaxRowCount * IdShape::kMaxTextBytes);
  text_end_ = text_.get();
}

void RecordReader::ReadPiece(std::string_view piece) {
  PieceState state;
  for (ByteReader reader(piece); !reader.IsAtEnd();) {
    ReadRecord(reader, state);
    if (batch_.rows.size() >= kRowsPerBatch) Flush();
  }
}

void RecordReader::Flush() {
  consume_(batch_);
  batch_.Clear();
  text_end_ = text_.get();
}

void RecordReader::ReadRecord(ByteReader& piece_reader, PieceState& state) {
  ByteReader reader = piece_reader;  // Local copies stay in registers.
  char* text = text_end_;
  const uint32_t tag = reader.ReadTag();
  auto row_count = static_cast<uint16_t>(tag >> kRowCountShift);
  const bool is_packed = row_count == kPackedRowsCode;
  if (row_count == 0 || is_packed) row_count = static_cast<uint16_t>(reader.ReadTag());
  if (row_count == 0) {
    piece_reader = reader;
    state.stripe = piece_reader.ReadUint32();
    RequireValid(state.stripe < grid_size_ || state.stripe == kStripeOfHash, kIngestSubject,
                 "stripe");
    state.users = IdShape::Decode(piece_reader);
    state.items = IdShape::Decode(piece_reader);
    return;
  }
  const IdView user = ReadShapedId(reader, tag & kIdCodeMask, state.users, text);
  if ((tag & kValueKindFlag) != 0) state.value_kind = reader.ReadInteger(kValueKindBits / 8);
  const uint64_t hash = user.ComputeHash(keys_.user);
  const auto stripe = static_cast<uint16_t>(
      state.stripe == kStripeOfHash ? ReduceToRange(hash, grid_size_) : state.stripe);
  batch_.runs.push_back({HashedId::Create(user, hash, state.value_kind),
                         static_cast<uint32_t>(batch_.rows.size()), row_count, stripe});
  batch_.rows.resize(batch_.rows.size() + row_count);
  const std::span<HashedId> rows = std::span(batch_.rows).last(row_count);
  if (is_packed) {
    piece_reader = reader;
    ReadPackedRows(piece_reader, keys_.item, rows);
  } else {
    for (size_t index = 0; index < rows.size(); ++index)
      rows[index] = ReadRow(reader, rows, index, state.items, text);
    // A load of text that was just unpacked would wait for both of its overlapping stores.
    for (HashedId& row : rows) row.hash = row.GetId().ComputeHash(keys_.item);
    piece_reader = reader;
  }
  text_end_ = text;
  if (HasRecordedTimes(state.value_kind)) ReadTimes(piece_reader, row_count, state.time, batch_);
}

}  // namespace dsgd::shuffle
