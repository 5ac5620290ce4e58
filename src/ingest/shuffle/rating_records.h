// Ratings with their original ids, as they travel to the worker of their user.
//
// A piece is a sequence of runs and settings for one worker. A run is a tag byte, the row count
// unless the tag holds it, the user, the value kind if it differs from the previous one, and the
// rows. A row is a tag byte, the item, and the value in 0, 2 or 4 bytes. The tag may instead
// announce packed rows (packed_rows.h). A run with HasRecordedTimes ends with a code and the
// differences of its times. A text id is packed by its side's IdShape, or follows twice its length.
// While the items have a shape, most rows need no tag (kTextRowCode).
// A setting is an empty run that is followed by the stripe and both shapes of the later runs.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "engine/grid.h"
#include "ingest/shuffle/bundle.h"
#include "ingest/shuffle/byte_stream.h"
#include "ingest/shuffle/id_shape.h"
#include "ingest/shuffle/row_batch.h"

namespace dsgd::shuffle {

inline constexpr uint32_t kStripeOfHash = UINT32_MAX;

// Collects records by the worker of their stripe, and sends them in large bundles.
class RecordWriter {
 public:
  RecordWriter(const Grid& grid, const Outbox& outbox);

  // `rows` and `times` are those of `run`, as in a RowBatch. Its stripe is that of its user's hash.
  void AppendRun(const RowRun& run, std::span<const HashedId> rows,
                 std::span<const RowTime> times = {}) {
    WriteRun(run, rows, times, kStripeOfHash);
  }

  // Appends any number of `rows`, which have a `value` and an `item` for get_item_id.
  template <typename Row, typename GetItemId>
  void AppendUser(uint32_t stripe, const IdView& user, ValueKind value_kind, std::span<Row> rows,
                  const GetItemId& get_item_id) {
    for (size_t first = 0; first < rows.size(); first += kMaxRunLength) {
      const auto count =
          static_cast<uint16_t>(std::min<size_t>(kMaxRunLength, rows.size() - first));
      run_rows_.Clear();
      for (const Row& row : rows.subspan(first, count)) {
        run_rows_.AppendRow(get_item_id(row.item), 0, row.value);
      }
      WriteRun({HashedId::Create(user, 0, value_kind), 0, count, static_cast<uint16_t>(stripe)},
               run_rows_.rows, {}, stripe);
    }
  }

  void Flush();

 private:
  // Adapts a shape to the ids of one side.
  struct ShapeLearner {
    // Returns whether it has changed the shape for `text`, which the shape does not match.
    bool AdaptShape(std::string_view text);

    IdShape shape;
    int64_t lead = 0;  // Of the ids that the shape has matched over the others.
  };
  struct RecentRow {
    uint32_t fingerprint = 0;
    uint32_t index = 0;  // In its run.
  };
  struct Stream {
    ByteWriter bytes;
    // What the reader knows at the end of `bytes`.
    uint32_t stripe = kStripeOfHash;
    uint32_t shape_version = 0;
    ValueKind value_kind = 0;
    RowTime time = 0;
  };

  void WriteRun(const RowRun& run, std::span<const HashedId> rows, std::span<const RowTime> times,
                uint32_t stripe);
  // Returns the distance to a recent row of `rows` that equals the one at `index`, or 0. Call it
  // for the rows of a run in order.
  size_t FindRepeatedRow(std::span<const HashedId> rows, size_t index);
  // Returns null if it has changed a shape instead.
  char* TryWriteIds(const RowRun& run, std::span<const HashedId> rows, bool is_packed,
                    bool has_value_kind, bool may_adapt, char* output);

  Grid grid_;
  const Outbox& outbox_;
  std::vector<uint16_t> segments_;  // By stripe.
  std::vector<Stream> streams_;     // By segment.
  ShapeLearner users_;
  ShapeLearner items_;
  uint32_t shape_version_ = 0;
  std::array<RecentRow, 512> recent_rows_;  // By the high bits of their fingerprints.
  RowBatch run_rows_;
  size_t buffered_bytes_ = 0;
  size_t flush_bytes_;
};

struct HashKeys {
  uint64_t user;
  uint64_t item;
};

// Decodes pieces into a batch, whose ids refer to the pieces and to this object. Throws
// kCorruption.
class RecordReader {
 public:
  using BatchConsumer = std::function<void(const RowBatch&)>;

  RecordReader(uint32_t grid_size, HashKeys keys, BatchConsumer consume);

  // Passes on each full batch.
  void ReadPiece(std::string_view piece);
  // Passes on the other rows.
  void Flush();

 private:
  struct PieceState {
    uint32_t stripe = kStripeOfHash;
    IdShape users;
    IdShape items;
    ValueKind value_kind = 0;
    RowTime time = 0;
  };

  void ReadRecord(ByteReader& piece_reader, PieceState& state);

  const uint32_t grid_size_;
  const HashKeys keys_;
  const BatchConsumer consume_;
  RowBatch batch_;
  std::unique_ptr<char[]> text_;  // Of the batch's packed ids.
  char* text_end_ = nullptr;
};

}  // namespace dsgd::shuffle
