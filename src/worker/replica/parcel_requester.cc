#include "worker/replica/parcel_requester.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "engine/buffer_limits.h"
#include "worker/replica/parcel_sender.h"

namespace dsgd {
namespace {

// A feeder is avoided if its load exceeds the first, and that of another feeder by the second.
constexpr float kMaxFeederLoad = 0.75F;
constexpr float kMaxLoadDifference = 0.2F;

}  // namespace

ParcelRequester::ParcelRequester(const Grid& grid, uint32_t segment,
                                 const std::vector<uint32_t>& sources, uint32_t window,
                                 uint32_t local_node, GetPeerLoad get_peer_load)
    : grid_(grid),
      segment_(segment),
      window_(window),
      local_node_(local_node),
      get_peer_load_(std::move(get_peer_load)) {
  for (const uint32_t source : sources) sources_[source];
}

void ParcelRequester::SetPlacement(const Placement& placement) {
  pass_.reset();
  // Consecutive sources have a worker in common. Each replica of this worker prefers the same ones,
  // and as few as possible, so that their parcels share packets.
  const uint32_t count = grid_.segment_count;
  const auto get_source = [&](uint32_t hop) { return (segment_ + count - hop) % count; };
  uint32_t preferred_node = local_node_;
  for (uint32_t hop = 1; hop < std::min(count, kMaxHopCount + 1); ++hop) {
    std::vector<uint32_t> feeders = ListFeeders(placement, get_source(hop), local_node_);
    auto preferred = std::ranges::find(feeders, preferred_node);
    if (preferred == feeders.end()) {
      preferred = std::ranges::max_element(feeders, {}, [&](uint32_t node) {
        uint32_t end_hop = hop;
        while (end_hop < count && IsInSync(placement, get_source(end_hop), node)) ++end_hop;
        return end_hop;
      });
    }
    preferred_node = *preferred;
    std::ranges::rotate(feeders, preferred);
    const auto source = sources_.find(get_source(hop));
    if (source != sources_.end()) source->second.feeders = std::move(feeders);
  }
}

void ParcelRequester::RequestParcels(uint32_t pass, uint32_t finished_sub_epochs,
                                     uint32_t complete_sub_epochs, PeerBatches& batches) {
  const bool is_new_pass = std::exchange(pass_, pass) != pass;
  for (auto& [segment, source] : sources_) {
    const uint32_t gap = grid_.GetSubEpochGap(segment, segment_);
    const uint32_t first_needed_sub_epoch = std::max(finished_sub_epochs, gap) - gap;
    if (is_new_pass)
      source = {.feeders = std::move(source.feeders),
                .next_sub_epoch = std::max(complete_sub_epochs, gap) - gap};
    auto& pending = source.pending_feeders;
    pending.erase(pending.begin(), pending.upper_bound(first_needed_sub_epoch));
    const uint32_t sub_epoch_count = grid_.size + 1 - gap;  // Later rows have reached their home.
    const uint32_t horizon =
        std::min(sub_epoch_count, finished_sub_epochs + kMinAcknowledgementStride + window_);
    const uint32_t period = std::max(GetHoldingPeriod(gap), GetColumnsPerUpdate(grid_));
    while (source.next_sub_epoch < horizon) {
      const uint32_t feeder = ChooseFeeder(source, gap == 1);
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

uint32_t ParcelRequester::ChooseFeeder(Source& source, bool is_adjacent) const {
  const float max_load = std::max(
      kMaxFeederLoad,
      std::ranges::min(std::views::transform(source.feeders, get_peer_load_)) + kMaxLoadDifference);
  // The adjacent source sends the most bytes, which need all links. They join the shortest queue.
  const auto feeder = std::ranges::min_element(source.feeders, {}, [&](uint32_t node) {
    return std::pair(
        get_peer_load_(node) > max_load,
        is_adjacent ? std::ranges::count(std::views::values(source.pending_feeders), node) : 0);
  });
  if (!is_adjacent) return *feeder;
  std::rotate(feeder, feeder + 1, source.feeders.end());
  return source.feeders.back();
}

void ParcelRequester::RecordArrival(const Parcel& parcel) {
  const auto source = sources_.find(parcel.source);
  if (source == sources_.end()) return;
  source->second.pending_feeders.erase(parcel.sub_epoch + 1);
}

}  // namespace dsgd
