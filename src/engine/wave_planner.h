// Divides a user epoch into waves of columns, which the segments of one worker share
// (journal/design/waves.md).
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "engine/lent_segment.h"

namespace dsgd {

// The layout of one wave's storage: a table whose rows follow the readers' item references. It is
// immutable, and its methods are thread-safe.
struct WavePlan {
  struct Participant {
    std::shared_ptr<const LentSegment> lent;
    std::vector<uint32_t> end_sub_epochs;  // As in Wave.
  };
  struct Reader {
    uint32_t participant = 0;
    size_t references_offset = 0;  // Of WaveColumn::item_references.
  };
  struct Column {
    uint32_t column = 0;
    std::vector<uint64_t> bitmap;  // The items in the table; empty if it has the whole column.
    uint64_t row_count = 0;
    std::vector<Reader> readers;
  };

  // Writes the rows and the item references of columns[index] to `table`, which has byte_count
  // bytes and rows_offset. `packed` has the rows of its bitmap. Throws kCorruption.
  void FillColumn(size_t index, const Buffer& packed, ItemTable& table) const;
  // Returns the input of participants[index], which keeps the table's `storage` alive.
  std::shared_ptr<const Wave> CreateWave(uint32_t index, const Buffer& storage) const;

  std::vector<Participant> participants;
  std::vector<Column> columns;  // Distinct, in descending cyclic order.
  uint32_t length = 0;          // It exceeds their number if the wave passes some columns twice.
  size_t rows_offset = ItemTable::kReservedBytes;
  size_t byte_count = rows_offset;  // Enough if no row is omitted.
};

// Returns the rows of a packed column that `bitmap` names, or all if it is empty. Throws
// kCorruption.
Buffer SelectPackedRows(const UserEpoch& epoch, const Buffer& packed, ItemBitmap bitmap);

// Stripe i needs the columns in descending cyclic order from i. A wave starts at the stripe that is
// furthest behind in that order, and each other stripe joins at its next column. So stripes that
// span n columns share d + n - 1 of them.
class WavePlanner {
 public:
  // Plans for `segments` from now on. A new one starts at LentStripe::finished_sub_epochs.
  // Returns whether there is a new one.
  bool SetSegments(const std::vector<std::shared_ptr<const LentSegment>>& segments);

  // Returns an upper bound on the bytes of a wave with every column.
  uint64_t EstimateEpochBytes() const;

  // Returns the next wave, or nothing if all blocks are planned. It has at least one column, and
  // further ones within about `max_bytes`.
  std::optional<WavePlan> PlanWave(uint64_t max_bytes);

 private:
  std::optional<uint32_t> FindFirstColumn() const;

  // By segment. Each has the sub-epochs that are planned so far.
  std::map<uint32_t, WavePlan::Participant> segments_;
};

}  // namespace dsgd
