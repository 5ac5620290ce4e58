// Converts between parcels and the contiguous columns that a segment trains.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/buffer_pool.h"
#include "engine/segment_data.h"
#include "engine/segment_engine.h"
#include "model/rows/row_codec.h"

namespace dsgd {

// AllocateColumn, MergeParcels, DropParcels and SplitColumn may run concurrently with each other
// and with AddParcel; all other calls need external synchronization. Rows that return to their own
// segment are never copied: they belong to a home column, whose buffer stays in the segment.
class ParcelRouter {
 public:
  ParcelRouter(const SegmentData& data, const TrainingOptions& options);

  // Expects the input of the first stripe's sub-epochs from `first_sub_epoch` on. `routes` are a
  // field of the segment's data.
  void StartPass(const Routes& routes, uint32_t first_sub_epoch);

  // As SegmentEngine::AddParcel.
  void AddParcel(Parcel parcel);
  std::vector<Parcel> GetUnconsumedParcels() const;

  // Every parcel has arrived for the first stripe's sub-epochs below the result, which is at most
  // grid.size + 1.
  uint32_t GetCompleteSubEpochCount() const { return complete_sub_epoch_count_; }

  // Returns storage for the rows of `column` that visit the segment.
  Buffer AllocateColumn(uint32_t column);

  // Copies the parcels of the first stripe's complete sub-epoch `sub_epoch` to `rows` and drops
  // them. Throws kCorruption if one is malformed.
  void MergeParcels(uint32_t sub_epoch, std::byte* rows);
  void DropParcels(uint32_t sub_epoch);

  // Appends the parcels that leave the last stripe after sub-epoch `sub_epoch`, in hop order.
  void SplitColumn(uint32_t sub_epoch, const std::byte* rows, RowContent content,
                   std::vector<Parcel>& parcels);

 private:
  struct ExpectedParcel {
    uint32_t hop = 0;
    uint64_t row_count = 0;
    Buffer rows;  // Empty until the parcel arrives, and after it is merged.
  };

  bool IsValidSize(size_t size, uint64_t row_count) const;
  Buffer PackRows(const std::byte* rows, std::span<const uint32_t> indices, RowContent content);
  void UnpackRows(const Buffer& packed, std::span<const uint32_t> indices, std::byte* rows) const;

  void AdvanceCompleteSubEpochs(uint32_t sub_epoch);

  const SegmentData& data_;
  const RowLayout layout_;
  const bool encodes_rows_;  // With model/rows/row_codec.h. Otherwise a parcel is an array of rows.
  const Routes* routes_ = nullptr;  // Of the latest rotating pass.
  const ReleaseHandle pool_handle_ = RetainPooledBuffers();
  // By sub-epoch of the first stripe, in [0, grid.size].
  std::vector<std::vector<ExpectedParcel>> inputs_;
  uint32_t complete_sub_epoch_count_ = 0;
};

}  // namespace dsgd
