// Finds reads of the input that make no progress, as on a dead mount, whatever their threads do.
#pragma once

#include <cstdint>
#include <memory>

#include "io/input_source.h"

namespace dsgd {

// Thread-safe. Its sources may outlive it.
class ReadMonitor {
 public:
  ReadMonitor();

  // Returns a source that forwards to `source`. One of its calls makes progress with each batch and
  // each step of InputSource::CountSteps, and for as long as its consumer runs.
  std::shared_ptr<const InputSource> MonitorSource(std::shared_ptr<const InputSource> source) const;

  // Returns the most consecutive checks, up to this one, at which a call had made no progress.
  // It checks the calls of the abandoned sources if `is_abandoned`, and otherwise the rest.
  uint32_t CheckProgress(bool is_abandoned = false);

  // Whether a call of a source that is not abandoned is waiting for the input.
  bool IsReading() const;

  // Marks every existing source as one whose results nobody needs.
  void AbandonSources();

  // Stops monitoring the calls that are running. `is_abandoned` selects them as above.
  void ForgetCalls(bool is_abandoned);

 private:
  struct Registry;
  class MonitoredSource;

  std::shared_ptr<Registry> registry_;
};

}  // namespace dsgd
