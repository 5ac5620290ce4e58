// The snapshot format of SegmentState; see SnapshotHeader in engine.proto.
#include <string_view>
#include <utility>

#include "base/proto.h"
#include "base/validation.h"
#include "engine/engine.pb.h"
#include "engine/segment_state.h"
#include "model/rows/row.h"

namespace dsgd {
namespace {

constexpr uint32_t kSnapshotFormatVersion = 3;
constexpr size_t kBuffersPerStripe = 7;

constexpr std::string_view kSnapshotSubject = "the snapshot";

// Returns `rows` with the alignment that the kernels need.
Buffer AlignRows(Buffer rows) {
  if (reinterpret_cast<uintptr_t>(rows.data()) % 64 == 0) return rows;
  return Buffer::CopyFrom(rows.AsText());
}

void ValidateHeader(const proto::engine::SnapshotHeader& header, const SegmentData& data,
                    size_t buffer_count) {
  RequireValid(header.format_version() == kSnapshotFormatVersion, kSnapshotSubject,
               "format version");
  RequireValid(header.grid_size() == data.grid.size &&
                   header.segment_count() == data.grid.segment_count &&
                   header.segment() == data.segment &&
                   std::cmp_equal(header.stripes_size(), data.stripes.size()),
               kSnapshotSubject, "grid or segment");
  RequireValid(buffer_count == 1 + kBuffersPerStripe * data.stripes.size() +
                                   header.visiting_columns_size() + header.parcels_size(),
               kSnapshotSubject, "number of buffers");
}

}  // namespace

std::vector<Buffer> SegmentState::EncodeSnapshot(
    const std::vector<Parcel>& unconsumed_parcels) const {
  proto::engine::SnapshotHeader header;
  header.set_format_version(kSnapshotFormatVersion);
  header.set_grid_size(data_->grid.size);
  header.set_segment_count(data_->grid.segment_count);
  header.set_segment(data_->segment);
  if (spec_) header.set_pass_spec(spec_->Encode().AsText());
  header.set_restores_rows(restores_rows_);
  if (!statistics_sum_.empty()) header.set_merged_statistics(statistics_sum_.ComputeTotal());

  std::vector<Buffer> buffers(1);
  for (const Stripe& stripe : stripes_) {
    proto::engine::StripeProgress& progress = *header.add_stripes();
    progress.set_phase(static_cast<uint32_t>(stripe.phase));
    progress.set_finished_sub_epochs(stripe.finished_sub_epochs);
    progress.set_block_count(stripe.summary.block_count);
    progress.set_distinct_column_count(stripe.summary.distinct_column_count);
    progress.set_rating_count(stripe.summary.rating_count);
    progress.set_digest(stripe.summary.digest);
    progress.mutable_visited_columns()->Add(stripe.visited_columns.begin(),
                                            stripe.visited_columns.end());
    progress.set_statistics(stripe.statistics);
    const StripeRows& rows = stripe.rows;
    buffers.insert(buffers.end(),
                   {rows.users, rows.items, rows.best_users, rows.best_items,
                    stripe.phase == StripePhase::kNotBegun ? Buffer() : stripe.packed_column,
                    rows.validated_users, rows.user_whitening});
  }
  for (uint32_t column = 0; column < visiting_columns_.size(); ++column) {
    if (visiting_columns_[column].empty()) continue;
    header.add_visiting_columns(column);
    buffers.push_back(visiting_columns_[column]);
  }
  for (const Parcel& parcel : unconsumed_parcels) {
    proto::engine::ParcelKey& key = *header.add_parcels();
    key.set_source(parcel.source);
    key.set_sub_epoch(parcel.sub_epoch);
    buffers.push_back(parcel.rows);
  }
  buffers[0] = Buffer::CopyFrom(header.SerializeAsString());
  return buffers;
}

void SegmentState::InstallSnapshot(std::vector<Buffer> snapshot) {
  RequireValid(!snapshot.empty(), kSnapshotSubject, "number of buffers");
  const auto header = ParseProto<proto::engine::SnapshotHeader>(snapshot[0].AsText());
  ValidateHeader(header, *data_, snapshot.size());
  if (!header.has_pass_spec()) return;
  spec_ = PassSpec::Decode(Buffer::CopyFrom(header.pass_spec()));
  restores_rows_ = header.restores_rows();
  if (header.has_merged_statistics()) statistics_sum_.Add(header.merged_statistics());

  auto next = snapshot.begin() + 1;
  for (uint32_t index = 0; index < stripes_.size(); ++index, next += kBuffersPerStripe) {
    InstallStripe(index, header.stripes(static_cast<int>(index)),
                  {AlignRows(std::move(next[0])), AlignRows(std::move(next[1])),
                   AlignRows(std::move(next[2])), AlignRows(std::move(next[3])),
                   AlignRows(std::move(next[5])), AlignRows(std::move(next[6]))});
    RequireValid(next[4].empty() || LendsSegment(GetSchedule()), kSnapshotSubject, "packed column");
    stripes_[index].packed_column = AlignRows(std::move(next[4]));
  }
  for (const uint32_t column : header.visiting_columns()) {
    RequireValid(column < data_->grid.size && !IsHomeColumn(column) &&
                     next->size() == data_->routes.GetRowCount(column) * GetRowBytes(options_),
                 kSnapshotSubject, "visiting column");
    visiting_columns_[column] = AlignRows(std::move(*next++));
  }
  if (IsRotating()) {
    router_.StartPass(GetRoutes(),
                      GetFinishedSubEpochs(0) + (GetPhase(0) == StripePhase::kFinished ? 1 : 0));
  }
  for (const proto::engine::ParcelKey& key : header.parcels()) {
    AddParcel({key.source(), data_->segment, key.sub_epoch(), std::move(*next++)});
  }
}

void SegmentState::InstallStripe(uint32_t index, const proto::engine::StripeProgress& progress,
                                 StripeRows rows) {
  RequireValid(progress.phase() <= static_cast<uint32_t>(StripePhase::kFinished) &&
                   progress.finished_sub_epochs() <= data_->grid.size,
               kSnapshotSubject, "stripe phase");
  Stripe& stripe = stripes_[index];
  stripe.phase = static_cast<StripePhase>(progress.phase());
  const bool is_begun = stripe.phase != StripePhase::kNotBegun;
  RequireValid(is_begun
                   ? std::cmp_equal(progress.visited_columns_size(), (data_->grid.size + 63) / 64)
                   : progress.finished_sub_epochs() == 0,
               kSnapshotSubject, "ledger entry");
  if (is_begun || (spec_->index != 0 && !restores_rows_)) {
    const size_t row_bytes = GetRowBytes(options_);
    const size_t user_bytes = data_->stripes[index].GetUserCount() * row_bytes;
    const size_t copy_bytes =
        data_->stripes[index].held_out_users.AsSpan<uint32_t>().size() * row_bytes;
    RequireValid(
        (rows.users.size() == user_bytes || rows.users.size() == user_bytes + copy_bytes) &&
            (rows.validated_users.empty() || rows.validated_users.size() == copy_bytes) &&
            rows.items.size() == data_->stripes[index].GetItemCount() * row_bytes,
        kSnapshotSubject, "number of rows");
  }
  RequireValid((rows.best_users.empty() && rows.best_items.empty()) ||
                   (rows.best_users.size() == rows.users.size() &&
                    rows.best_items.size() == rows.items.size()),
               kSnapshotSubject, "number of best rows");
  RequireValid(rows.user_whitening.empty() ||
                   rows.user_whitening.size() == (PadToGroups(options_.rank) + 1) * sizeof(float),
               kSnapshotSubject, "user whitening");
  stripe.finished_sub_epochs = progress.finished_sub_epochs();
  stripe.summary = {.block_count = progress.block_count(),
                    .distinct_column_count = progress.distinct_column_count(),
                    .rating_count = progress.rating_count(),
                    .digest = progress.digest()};
  stripe.visited_columns.assign(progress.visited_columns().begin(),
                                progress.visited_columns().end());
  stripe.statistics = progress.statistics();
  stripe.rows = std::move(rows);
}

}  // namespace dsgd
