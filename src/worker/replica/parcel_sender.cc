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

std::vector<uint32_t> ListSourceSegments(const SegmentData& data) {
  const uint32_t count = data.grid.segment_count;
  std::vector<uint32_t> sources = ListDistinctHops(data.grid, data.previous_hop_mask);
  for (uint32_t& hop : sources) hop = (data.segment + count - hop) % count;
  return sources;
}

ParcelSender::ParcelSender(const SegmentData& data, size_t row_bytes, uint32_t local_node,
                           uint64_t spare_bytes)
    : grid_(data.grid),
      segment_(data.segment),
      local_node_(local_node),
      column_bytes_(data.routes.next_hops.size() * row_bytes / grid_.size),
      window_(GetSubEpochWindow(grid_, column_bytes_)),
      spare_bytes_(spare_bytes) {
  for (const uint32_t hop : ListDistinctHops(grid_, data.next_hop_mask)) {
    const uint32_t destination = (segment_ + hop) % grid_.segment_count;
    destinations_.push_back({destination, grid_.GetSubEpochGap(segment_, destination)});
  }
  std::ranges::sort(destinations_, {}, &Destination::segment);
}

void ParcelSender::SetPlacement(const Placement& placement) {
  cached_sub_epoch_limit_.reset();
  for (Destination& destination : destinations_) {
    destination.receivers.clear();
    for (const uint32_t node : ListActiveNodes(placement, destination.segment)) {
      destination.receivers.push_back(
          {.node = node, .is_joining = !IsInSync(placement, destination.segment, node)});
    }
  }
}

void ParcelSender::StartPass(uint32_t pass) {
  pass_ = pass;
  finished_sub_epochs_ = 0;
  retained_bytes_ = 0;
  cached_sub_epoch_limit_.reset();
  for (Destination& destination : destinations_) {
    destination.parcels.clear();
    for (Receiver& receiver : destination.receivers) {
      std::erase_if(receiver.requests, [&](const auto& request) { return request.pass() < pass; });
    }
  }
}

void ParcelSender::AddParcel(Parcel parcel) {
  Destination* const destination = FindDestination(parcel.destination);
  if (destination == nullptr) {
    throw Error(ErrorCode::kCorruption, "segment {} has no route to segment {}", segment_,
                parcel.destination);
  }
  retained_bytes_ += parcel.rows.size();
  destination->parcels.push_back(std::move(parcel));
}

bool ParcelSender::HasSpareMemory() const {
  return retained_bytes_ < window_ * column_bytes_ + spare_bytes_;
}

ParcelSender::Destination* ParcelSender::FindDestination(uint32_t segment) {
  const auto entry = std::ranges::lower_bound(destinations_, segment, {}, &Destination::segment);
  return entry == destinations_.end() || entry->segment != segment ? nullptr : &*entry;
}

ParcelSender::Receiver* ParcelSender::FindReceiver(uint32_t node, uint32_t segment) {
  Destination* const destination = FindDestination(segment);
  if (destination == nullptr) return nullptr;
  const auto receiver = std::ranges::find(destination->receivers, node, &Receiver::node);
  return receiver == destination->receivers.end() ? nullptr : &*receiver;
}

void ParcelSender::Acknowledge(uint32_t node, const proto::job::Progress& progress) {
  Receiver* const receiver = FindReceiver(node, progress.segment());
  if (receiver == nullptr || !progress.has_pass()) return;
  receiver->pass = progress.pass();
  receiver->finished_sub_epochs = progress.finished_sub_epochs(0);
  receiver->next_acknowledgement = progress.next_acknowledgement();
  cached_sub_epoch_limit_.reset();
}

void ParcelSender::AddRequest(uint32_t node, const proto::job::ParcelRequest& request) {
  Receiver* const receiver = FindReceiver(node, request.destination());
  if (receiver == nullptr || request.pass() < pass_) return;
  receiver->requests.push_back(request);
  has_new_requests_ = true;
}

uint32_t ParcelSender::GetFinishedSubEpochs(const Receiver& receiver) const {
  if (receiver.pass < pass_) return 0;
  return receiver.pass == pass_ ? receiver.finished_sub_epochs : grid_.size;
}

uint32_t ParcelSender::GetFirstNeededSubEpoch(const Destination& destination,
                                              const Receiver& receiver) const {
  return std::max(GetFinishedSubEpochs(receiver), destination.gap) - destination.gap;
}

std::optional<uint32_t> ParcelSender::FindUnsentSubEpoch(const Receiver& receiver) const {
  if (receiver.requests.empty()) return std::nullopt;
  const proto::job::ParcelRequest& request = receiver.requests.front();
  if (request.pass() != pass_ || request.first_sub_epoch() >= finished_sub_epochs_)
    return std::nullopt;
  return request.first_sub_epoch();
}

void ParcelSender::SendDueParcels(uint32_t finished_sub_epochs, PeerBatches& batches) {
  if (finished_sub_epochs == finished_sub_epochs_ && !has_new_requests_) return;
  finished_sub_epochs_ = finished_sub_epochs;
  has_new_requests_ = false;
  cached_sub_epoch_limit_.reset();
  for (Destination& destination : destinations_) {
    const bool is_complete = finished_sub_epochs + destination.gap > grid_.size;
    uint32_t first_retained_sub_epoch = grid_.size;
    for (Receiver& receiver : destination.receivers) {
      first_retained_sub_epoch =
          std::min(first_retained_sub_epoch, GetFirstNeededSubEpoch(destination, receiver));
      const std::optional<uint32_t> sub_epoch = FindUnsentSubEpoch(receiver);
      if (sub_epoch && (is_complete || receiver.node == local_node_ ||
                        *sub_epoch + GetHoldingPeriod(destination.gap) <= finished_sub_epochs)) {
        SendParcels(destination, receiver, batches[receiver.node]);
      }
    }
    while (!destination.parcels.empty() &&
           destination.parcels.front().sub_epoch < first_retained_sub_epoch) {
      retained_bytes_ -= destination.parcels.front().rows.size();
      destination.parcels.pop_front();
    }
  }
}

void ParcelSender::FillBatches(PeerBatches& batches) {
  for (auto& [node, batch] : batches) {
    if (node == local_node_ || batch.attachments.empty()) continue;
    for (Destination& destination : destinations_) {
      for (Receiver& receiver : destination.receivers) {
        if (receiver.node == node) SendParcels(destination, receiver, batch);
      }
    }
  }
}

void ParcelSender::SendParcels(const Destination& destination, Receiver& receiver,
                               PeerBatch& batch) const {
  while (const std::optional<uint32_t> sub_epoch = FindUnsentSubEpoch(receiver)) {
    proto::job::ParcelRequest& request = receiver.requests.front();
    const uint32_t end_sub_epoch = std::min(request.end_sub_epoch(), finished_sub_epochs_);
    for (auto parcel =
             std::ranges::lower_bound(destination.parcels, *sub_epoch, {}, &Parcel::sub_epoch);
         parcel != destination.parcels.end() && parcel->sub_epoch < end_sub_epoch; ++parcel) {
      WriteParcel(pass_, *parcel, *batch.message.add_parcels(), batch.attachments);
    }
    request.set_first_sub_epoch(end_sub_epoch);
    if (end_sub_epoch == request.end_sub_epoch()) receiver.requests.pop_front();
  }
}

uint32_t ParcelSender::GetSubEpochLimit() {
  if (cached_sub_epoch_limit_) return *cached_sub_epoch_limit_;
  uint32_t limit = grid_.size;
  for (const Destination& destination : destinations_) {
    const uint32_t lead = window_ + std::max(kMinAcknowledgementStride, destination.gap);
    for (const Receiver& receiver : destination.receivers) {
      if (receiver.is_joining && HasSpareMemory()) continue;
      // A receiver with smaller columns may have a stride above `lead`, which would deadlock.
      const uint32_t min_limit = receiver.pass == pass_ ? receiver.next_acknowledgement : 0;
      limit = std::min(limit, std::max(GetFinishedSubEpochs(receiver) + lead, min_limit));
    }
  }
  return cached_sub_epoch_limit_.emplace(limit);
}

std::vector<Parcel> ParcelSender::ListParcels() const {
  std::vector<Parcel> parcels;
  for (const Destination& destination : destinations_) {
    parcels.insert(parcels.end(), destination.parcels.begin(), destination.parcels.end());
  }
  return parcels;
}

}  // namespace dsgd
