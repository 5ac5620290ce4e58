// The stored segments of the attempt's dataset, as a ReplicaHost uses them.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "engine/segment_data.h"

namespace dsgd {

class SegmentCache {
 public:
  virtual ~SegmentCache() = default;

  virtual void StoreSegment(const SegmentData& data, bool is_owner) = 0;
  // Returns false if the segment is not stored. Otherwise it calls `on_loaded` from the loop, with
  // null after a failure. The initial shards of the result are not those of this attempt.
  virtual bool TryLoadSegment(uint32_t segment,
                              std::function<void(std::shared_ptr<SegmentData>)> on_loaded) = 0;
  virtual bool IsDurable(uint32_t segment) const = 0;
  virtual bool IsWriting(uint32_t segment) const = 0;
};

}  // namespace dsgd
