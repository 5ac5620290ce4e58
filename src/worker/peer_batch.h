#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/buffer.h"
#include "engine/segment_engine.h"
#include "worker/job.pb.h"

namespace dsgd {

// A message to another worker under construction.
struct PeerBatch {
  proto::job::PeerMessage message;
  std::vector<Buffer> attachments;
};

// By destination node. All replicas of a worker add to the same batches, so that a peer gets one
// packet per poll.
using PeerBatches = std::map<uint32_t, PeerBatch>;

inline void WriteParcel(uint32_t pass, const Parcel& parcel, proto::job::ParcelHeader& header,
                        std::vector<Buffer>& attachments) {
  header.set_pass(pass);
  header.set_source(parcel.source);
  header.set_destination(parcel.destination);
  header.set_step(parcel.step);
  attachments.push_back(parcel.rows);
}

inline Parcel ReadParcel(const proto::job::ParcelHeader& header, Buffer rows) {
  return {header.source(), header.destination(), header.step(), std::move(rows)};
}

}  // namespace dsgd
