// Chooses the replica of each source that sends a parcel, and asks it. All replicas of a source
// compute the same parcels, so a slow machine or link is asked for fewer
// (journal/measurements/cluster-scaling.md, journal/design/ring-packets.md).
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <vector>

#include "engine/segment_engine.h"
#include "protocol/placement.h"
#include "worker/replica/peer_batch.h"

namespace dsgd {

using GetPeerLoad = std::function<float(uint32_t node)>;  // As in LoadTable.

class ParcelRequester {
 public:
  // Requests run `window` sub-epochs ahead, as flow control lets the sources do.
  ParcelRequester(const Grid& grid, uint32_t segment, const std::vector<uint32_t>& sources,
                  uint32_t window, uint32_t local_node, GetPeerLoad get_peer_load);

  // Forgets all requests: each generation repeats those for parcels that are missing.
  void SetPlacement(const Placement& placement);

  // Adds the requests that are due when the first stripe has finished `finished_sub_epochs` of
  // `pass`, and has all parcels of `complete_sub_epochs`.
  void RequestParcels(uint32_t pass, uint32_t finished_sub_epochs, uint32_t complete_sub_epochs,
                      PeerBatches& batches);
  void RecordArrival(const Parcel& parcel);

 private:
  struct Source {
    std::vector<uint32_t> feeders;  // In order of preference.
    uint32_t next_sub_epoch = 0;
    std::map<uint32_t, uint32_t> pending_feeders;  // By the end of the requested sub-epochs.
  };

  uint32_t ChooseFeeder(Source& source, bool is_adjacent) const;

  const Grid grid_;
  const uint32_t segment_;
  const uint32_t window_;
  const uint32_t local_node_;
  const GetPeerLoad get_peer_load_;
  std::optional<uint32_t> pass_;
  std::map<uint32_t, Source> sources_;
};

}  // namespace dsgd
