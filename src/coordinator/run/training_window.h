// Finds the part of a job's training from which its finish time can be extrapolated: the epochs
// since it last waited, or since a new leader resumed it.
#pragma once

#include <cstdint>
#include <optional>

#include "coordinator/run/run_state.h"
#include "protocol/job_status.h"

namespace dsgd {

class TrainingWindow {
 public:
  explicit TrainingWindow(const RunState& state) {
    if (state.timer() == RunState::TRAIN) interrupted_epoch_count_ = state.epochs_committed();
  }

  // Call it periodically.
  void Update(const RunState& state, bool is_waiting, int64_t unix_ms) {
    if (state.timer() != RunState::TRAIN) return;
    const uint32_t epoch_count = state.epochs_committed();
    if (is_waiting || (start_ && epoch_count < start_->epochs_committed)) {
      interrupted_epoch_count_ = epoch_count;
    } else if (interrupted_epoch_count_ && *interrupted_epoch_count_ != epoch_count) {
      interrupted_epoch_count_.reset();
      start_ = {epoch_count, static_cast<double>(GetRetainedTrainingMs(state, unix_ms)) / 1e3};
    }
  }

  // Returns nothing if the training was never interrupted.
  std::optional<TrainingPoint> GetStart() const {
    // The interrupted epoch has not ended, so the window is empty.
    if (interrupted_epoch_count_) return TrainingPoint{UINT32_MAX, 0};
    return start_;
  }

 private:
  std::optional<uint32_t> interrupted_epoch_count_;
  std::optional<TrainingPoint> start_;
};

}  // namespace dsgd
