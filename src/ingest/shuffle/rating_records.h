// Ratings with their original ids, as they travel to the worker of their user.
//
// A piece is a sequence of runs. A run is a tag byte, the user, the value kind unless it is 0, the
// row count unless the tag holds it, and the rows. A row is a tag byte, the item, and the value in
// 0, 2 or 4 bytes. The tag may instead announce packed rows (packed_rows.h). A run with
// HasRecordedTimes ends with the number of its times, which is 1 if all are equal, and the times.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/grid.h"
#include "ingest/shuffle/bundle.h"
#include "ingest/shuffle/byte_stream.h"
#include "ingest/shuffle/row_batch.h"

namespace dsgd::shuffle {

// Collects records by stripe and sends them to the stripes' workers in large bundles.
class RecordWriter {
 public:
  RecordWriter(const Grid& grid, const Outbox& outbox);

  // `rows` and `times` are those of `run`, as in a RowBatch. Hashes are not used.
  void AppendRun(const RowRun& run, std::span<const HashedId> rows,
                 std::span<const RowTime> times = {});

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
      AppendRun({HashedId::Create(user, 0, value_kind), 0, count, static_cast<uint16_t>(stripe)},
                run_rows_.rows);
    }
  }

  void Flush();

 private:
  Grid grid_;
  const Outbox& outbox_;
  std::vector<ByteWriter> streams_;  // By stripe.
  RowBatch run_rows_;
  size_t buffered_bytes_ = 0;
  size_t flush_bytes_;
};

struct HashKeys {
  uint64_t user;
  uint64_t item;
};

// Appends the next run of a piece of `stripe` to `batch`. Throws kCorruption.
void ReadRun(ByteReader& piece_reader, uint32_t stripe, HashKeys keys, RowBatch& batch);

}  // namespace dsgd::shuffle
