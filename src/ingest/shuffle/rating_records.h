// Ratings with their original ids, as they travel to the worker of their user.
//
// A piece is a 32-bit word (record count * 2 + is_validation) and the records. A record is a tag
// byte, the user unless it repeats, the item, and the value in 2 or 4 bytes.
#pragma once

#include <bit>
#include <cstdint>
#include <vector>

#include "engine/grid.h"
#include "ingest/shuffle/bundle.h"
#include "ingest/shuffle/byte_stream.h"

namespace dsgd::shuffle {

// The tag holds the user's id code, above it the item's, and these flags.
inline constexpr uint32_t kSameUserFlag = 1 << 6;
inline constexpr uint32_t kShortValueFlag = 1 << 7;  // The low 16 bits of the value are 0.

// Collects records by stripe and sends them to the stripes' workers in large bundles.
class RecordWriter {
 public:
  RecordWriter(Grid grid, bool is_validation, const Outbox& outbox);

  // `is_same_user` states that the previous call had the same user and stripe.
  [[gnu::always_inline]] void Append(uint32_t stripe, const IdView& user, bool is_same_user,
                                     const IdView& item, float value) {
    Stream& stream = streams_[stripe];
    if (stream.record_count == 0) [[unlikely]] {
      stream.bytes.AppendUint32(0);
      is_same_user = false;
    }
    char* const start = stream.bytes.Reserve(kMaxFixedBytes + user.text.size() + item.text.size());
    char* output = start + 1;
    uint32_t tag = is_same_user ? kSameUserFlag : WriteId(output, user);
    tag |= WriteId(output, item) << kIdCodeBits;
    const auto bits = std::bit_cast<uint32_t>(value);
    const uint32_t is_short = (bits & 0xffff) == 0;
    WriteInteger(output, bits >> (16 * is_short), 4 - 2 * is_short);
    *start = static_cast<char>(tag | is_short * kShortValueFlag);
    stream.bytes.Commit(output);
    ++stream.record_count;
    buffered_bytes_ += output - start;
    if (buffered_bytes_ >= flush_bytes_) [[unlikely]] {
      Flush();
    }
  }

  void Flush();

 private:
  static constexpr size_t kMaxFixedBytes = 21;

  struct Stream {
    ByteWriter bytes;
    uint32_t record_count = 0;
  };

  Grid grid_;
  bool is_validation_;
  const Outbox& outbox_;
  std::vector<Stream> streams_;
  size_t buffered_bytes_ = 0;
  size_t flush_bytes_;
};

struct Record {
  IdView user;  // Not set if is_same_user.
  IdView item;
  float value = 0;
  bool is_same_user = false;
};

// Reads one piece. Throws kCorruption.
class RecordReader {
 public:
  explicit RecordReader(const Buffer& piece) : reader_(piece.AsText()) {
    header_ = reader_.ReadUint32();
    RequireValid(GetRecordCount() < piece.size(), "record count");
  }

  uint32_t GetRecordCount() const { return header_ / 2; }
  bool IsValidation() const { return header_ % 2 != 0; }

  void ReadRecord(Record& record) {
    const uint32_t tag = reader_.ReadTag();
    record.is_same_user = (tag & kSameUserFlag) != 0;
    if (!record.is_same_user) record.user = reader_.ReadId(tag & kIdCodeMask);
    record.item = reader_.ReadId(tag >> kIdCodeBits & kIdCodeMask);
    const uint32_t is_short = tag / kShortValueFlag;
    const auto bits = static_cast<uint32_t>(reader_.ReadInteger(4 - 2 * is_short));
    record.value = std::bit_cast<float>(bits << (16 * is_short));
  }

 private:
  ByteReader reader_;
  uint32_t header_;
};

}  // namespace dsgd::shuffle
