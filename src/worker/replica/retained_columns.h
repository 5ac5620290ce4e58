// The packed home columns of a user epoch that a replica has left, which late replicas of other
// segments may still request.
#pragma once

#include <memory>
#include <vector>

#include "engine/lent_segment.h"

namespace dsgd {

struct RetainedColumns {
  // Removes what AppendTo has added from the end of `attachments`. Throws kCorruption.
  static RetainedColumns TakeFrom(std::vector<Buffer>& attachments, const TrainingOptions& options,
                                  std::shared_ptr<const SegmentData> data);
  void AppendTo(std::vector<Buffer>& attachments) const;

  std::shared_ptr<const LentSegment> lent;
  Buffer encoded_spec;
};

}  // namespace dsgd
