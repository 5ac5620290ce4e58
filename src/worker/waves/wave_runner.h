// Runs the user epochs of one worker's replicas: it pulls the item rows in waves, at its own pace,
// and serves its home columns to the other workers (journal/design/waves.md).
#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "engine/buffer_limits.h"
#include "engine/wave_planner.h"
#include "worker/replica/replica.h"
#include "worker/waves/column_fetcher.h"
#include "worker/waves/column_server.h"

namespace dsgd {

// The methods that receive input only record it; Poll acts on it.
class WaveRunner {
 public:
  explicit WaveRunner(WaveContext context)
      : context_(std::move(context)), server_(context_), fetcher_(context_) {}
  ~WaveRunner() { EndPass(); }

  // `placement` stays valid until the next call.
  void SetPlacement(const Placement& placement);

  static bool IsWaveMessage(const proto::job::PeerMessage& message);
  // Takes such a message of the current generation. Throws kCorruption.
  void Receive(PeerBatch batch);

  // Throws kCorruption.
  void Poll(const PassLag& lag, const std::vector<Replica*>& replicas);

 private:
  // A wave whose rows are arriving.
  struct OpenWave {
    std::shared_ptr<const WavePlan> plan;
    std::shared_ptr<ItemTable> table;
    size_t missing_part_count = 0;
  };
  // The storage of successive waves. New pages would cost more than unpacking the rows.
  struct Arena {
    Buffer bytes;
    std::atomic<bool> is_in_use = false;  // Until the last task and engine have dropped the wave.
  };
  // Indices in WavePlan::columns, with one home segment.
  using Part = std::vector<size_t>;

  void EndPass();
  // `replicas` are those in the user epoch, and `segments` also has those that have left it.
  void OpenWaves(const std::vector<Replica*>& replicas, const LentSegments& segments);
  void FetchPart(OpenWave& wave, Part part, const LentSegments& segments);
  void FillPart(OpenWave& wave, Part part, std::vector<Buffer> columns, bool selects_rows);
  void DeliverWaves(const std::vector<Replica*>& replicas);

  const WaveContext context_;
  ColumnServer server_;
  ColumnFetcher fetcher_;

  // The current pass.
  std::optional<uint32_t> pass_;
  WavePlanner planner_;
  WaveLimits limits_;
  std::deque<OpenWave> open_waves_;
  std::vector<std::shared_ptr<Arena>> arenas_;
  CallbackScope scope_;
};

}  // namespace dsgd
