#include "worker/replica/parcel_sender.h"

#include <algorithm>
#include <utility>

#include "engine/buffer_limits.h"

namespace dsgd {
namespace {

// Returns the hops of `mask` that lead to another segment.
std::vector<uint32_t> ListDistinctHops(const Grid& grid, uint64_t mask) {
  std::vector<uint32_t> distinct_hops;
  for (uint32_t hop = 1; hop < std::min(grid.segment_count, kMaxHopCount + 1); ++hop) {
    if ((mask >> hop & 1) != 0) distinct_hops.push_back(hop);
  }
  return distinct_hops;
}

}  // namespace

uint32_t GetAcknowledgementStride(const Grid& grid, uint32_t source, uint32_t destination) {
  return std::max(kMinAcknowledgementStride, grid.GetSubEpochGap(source, destination));
}

std::vector<uint32_t> ListSourceSegments(const SegmentData& data) {
  const uint32_t count = data.grid.segment_count;
  std::vector<uint32_t> sources = ListDistinctHops(data.grid, data.previous_hop_mask);
  for (uint32_t& hop : sources) hop = (data.segment + count - hop) % count;
  return sources;
}

ParcelSender::ParcelSender(const SegmentData& data, size_t row_bytes, uint32_t local_node)
    : grid_(data.grid),
      segment_(data.segment),
      local_node_(local_node),
      window_(GetSubEpochWindow(grid_, data.routes.next_hops.size() * row_bytes / grid_.size)) {
  for (const uint32_t hop : ListDistinctHops(grid_, data.next_hop_mask)) {
    const uint32_t destination = (segment_ + hop) % grid_.segment_count;
    destinations_[destination].gap = grid_.GetSubEpochGap(segment_, destination);
  }
}

void ParcelSender::SetPlacement(const Placement& placement) {
  for (auto& [segment, destination] : destinations_) {
    destination.receivers.clear();
    for (const uint32_t node : ListActiveNodes(placement, segment)) {
      destination.receivers.push_back({.node = node});
    }
  }
}

void ParcelSender::StartPass(uint32_t pass) {
  pass_ = pass;
  for (auto& [segment, destination] : destinations_) {
    destination.parcels.clear();
    for (Receiver& receiver : destination.receivers) {
      std::erase_if(receiver.requests, [&](const auto& request) { return request.pass() < pass; });
    }
  }
}

void ParcelSender::AddParcel(Parcel parcel) {
  destinations_.at(parcel.destination).parcels.push_back(std::move(parcel));
}

ParcelSender::Receiver* ParcelSender::FindReceiver(uint32_t node, uint32_t segment) {
  const auto destination = destinations_.find(segment);
  if (destination == destinations_.end()) return nullptr;
  std::vector<Receiver>& receivers = destination->second.receivers;
  const auto receiver = std::ranges::find(receivers, node, &Receiver::node);
  return receiver == receivers.end() ? nullptr : &*receiver;
}

void ParcelSender::Acknowledge(uint32_t node, const proto::job::Progress& progress) {
  Receiver* const receiver = FindReceiver(node, progress.segment());
  if (receiver == nullptr || !progress.has_pass()) return;
  receiver->pass = progress.pass();
  receiver->finished_sub_epochs = progress.finished_sub_epochs(0);
}

void ParcelSender::AddRequest(uint32_t node, const proto::job::ParcelRequest& request) {
  Receiver* const receiver = FindReceiver(node, request.destination());
  if (receiver != nullptr && request.pass() >= pass_) receiver->requests.push_back(request);
}

uint32_t ParcelSender::GetFinishedSubEpochs(const Receiver& receiver) const {
  if (receiver.pass < pass_) return 0;
  return receiver.pass == pass_ ? receiver.finished_sub_epochs : grid_.size;
}

uint32_t ParcelSender::GetFirstNeededSubEpoch(const Destination& destination,
                                              const Receiver& receiver) const {
  return std::max(GetFinishedSubEpochs(receiver), destination.gap) - destination.gap;
}

void ParcelSender::Flush(uint32_t finished_sub_epochs, PeerBatches& batches) {
  for (auto& [segment, destination] : destinations_) {
    if (destination.parcels.empty()) continue;
    uint32_t first_retained_sub_epoch = grid_.size;
    for (Receiver& receiver : destination.receivers) {
      first_retained_sub_epoch =
          std::min(first_retained_sub_epoch, GetFirstNeededSubEpoch(destination, receiver));
      SendParcels(destination, receiver, finished_sub_epochs, batches);
    }
    while (!destination.parcels.empty() &&
           destination.parcels.front().sub_epoch < first_retained_sub_epoch) {
      destination.parcels.pop_front();
    }
  }
}

void ParcelSender::SendParcels(const Destination& destination, Receiver& receiver,
                               uint32_t finished_sub_epochs, PeerBatches& batches) const {
  for (auto& requests = receiver.requests; !requests.empty(); requests.pop_front()) {
    proto::job::ParcelRequest& request = requests.front();
    const bool is_complete = request.end_sub_epoch() <= finished_sub_epochs;
    if (request.pass() != pass_ || (!is_complete && receiver.node != local_node_)) return;
    const uint32_t end_sub_epoch = std::min(request.end_sub_epoch(), finished_sub_epochs);
    for (auto parcel = std::ranges::lower_bound(destination.parcels, request.first_sub_epoch(), {},
                                                &Parcel::sub_epoch);
         parcel != destination.parcels.end() && parcel->sub_epoch < end_sub_epoch; ++parcel) {
      PeerBatch& batch = batches[receiver.node];
      WriteParcel(pass_, *parcel, *batch.message.add_parcels(), batch.attachments);
    }
    request.set_first_sub_epoch(std::max(request.first_sub_epoch(), end_sub_epoch));
    if (!is_complete) return;
  }
}

uint32_t ParcelSender::GetSubEpochLimit() const {
  uint32_t limit = grid_.size;
  for (const auto& [segment, destination] : destinations_) {
    const uint32_t lead = window_ + GetAcknowledgementStride(grid_, segment_, segment);
    for (const Receiver& receiver : destination.receivers) {
      limit = std::min(limit, GetFinishedSubEpochs(receiver) + lead);
    }
  }
  return limit;
}

std::vector<Parcel> ParcelSender::ListParcels() const {
  std::vector<Parcel> parcels;
  for (const auto& [segment, destination] : destinations_) {
    parcels.insert(parcels.end(), destination.parcels.begin(), destination.parcels.end());
  }
  return parcels;
}

}  // namespace dsgd
