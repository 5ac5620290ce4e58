#include "worker/replica/parcel_requester.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "engine/buffer_limits.h"
#include "worker/replica/parcel_sender.h"

namespace dsgd {

ParcelRequester::ParcelRequester(const Grid& grid, uint32_t segment,
                                 const std::vector<uint32_t>& sources, uint32_t window,
                                 uint32_t local_node)
    : grid_(grid), segment_(segment), window_(window), local_node_(local_node) {
  for (const uint32_t source : sources) sources_[source];
}

void ParcelRequester::SetPlacement(const Placement& placement) {
  pass_.reset();
  for (auto& [segment, source] : sources_) {
    source.feeders = ListFeeders(placement, segment, local_node_);
  }
}

void ParcelRequester::RequestParcels(uint32_t pass, uint32_t finished_sub_epochs,
                                     PeerBatches& batches) {
  const bool is_new_pass = std::exchange(pass_, pass) != pass;
  for (auto& [segment, source] : sources_) {
    const uint32_t gap = grid_.GetSubEpochGap(segment, segment_);
    const uint32_t first_needed_sub_epoch = std::max(finished_sub_epochs, gap) - gap;
    if (is_new_pass)
      source = {.feeders = std::move(source.feeders), .next_sub_epoch = first_needed_sub_epoch};
    auto& pending = source.pending_feeders;
    pending.erase(pending.begin(), pending.upper_bound(first_needed_sub_epoch));
    const uint32_t sub_epoch_count = grid_.size + 1 - gap;  // Later rows have reached their home.
    const uint32_t horizon =
        std::min(sub_epoch_count, finished_sub_epochs + GetAcknowledgementStride(grid_) + window_);
    const uint32_t period = GetHoldingPeriod(gap);
    while (source.next_sub_epoch < horizon) {
      const uint32_t feeder = ChooseFeeder(source);
      proto::job::ParcelRequest& request = *batches[feeder].message.add_parcel_requests();
      request.set_pass(pass);
      request.set_source(segment);
      request.set_destination(segment_);
      request.set_first_sub_epoch(source.next_sub_epoch);
      source.next_sub_epoch =
          std::min(sub_epoch_count, (source.next_sub_epoch / period + 1) * period);
      request.set_end_sub_epoch(source.next_sub_epoch);
      pending[source.next_sub_epoch] = feeder;
    }
  }
}

// Joins the shortest queue.
uint32_t ParcelRequester::ChooseFeeder(Source& source) {
  const auto feeder = std::ranges::min_element(source.feeders, {}, [&](uint32_t node) {
    return std::ranges::count(std::views::values(source.pending_feeders), node);
  });
  std::rotate(feeder, feeder + 1, source.feeders.end());
  return source.feeders.back();
}

void ParcelRequester::RecordArrival(const Parcel& parcel) {
  const auto source = sources_.find(parcel.source);
  if (source == sources_.end()) return;
  source->second.pending_feeders.erase(parcel.sub_epoch + 1);
}

}  // namespace dsgd
