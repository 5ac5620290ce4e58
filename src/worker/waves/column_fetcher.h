// Requests the rows of columns from the replicas of their home segments. The outstanding requests
// are the only flow control of a user epoch.
#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <vector>

#include "protocol/placement.h"
#include "worker/waves/wave_context.h"

namespace dsgd {

// Columns of one home segment, which travel in one reply.
struct ColumnFetch {
  static constexpr uint64_t kMaxTableBytes = 2 << 20;  // Unless it has only one column.

  uint32_t segment = 0;
  uint64_t table_bytes = 0;  // Packed rows take about half of that.
  proto::job::ColumnRequest request;
  std::function<void(std::vector<Buffer>)> on_received;  // With one buffer per column.
};

// A request goes to the replica with the least outstanding bytes, so a slow one is asked for less.
// If its reply takes twice as long as any recent one, and few servers are awaited, it goes to a
// further replica. The first reply cancels the others.
class ColumnFetcher {
 public:
  explicit ColumnFetcher(const WaveContext& context) : context_(context) {}

  // Each generation repeats the unanswered requests. `placement` stays valid until the next call.
  void SetPlacement(const Placement& placement);
  void CancelFetches();

  // Fetches are requested in the order of these calls. It sets ColumnRequest.id.
  void AddFetch(ColumnFetch fetch);
  void ReceiveReply(PeerBatch reply);  // Throws kCorruption.

  // A late node is asked only after the others.
  void Poll(const PassLag& lag = {});

 private:
  struct PendingFetch {
    ColumnFetch fetch;
    std::vector<uint32_t> nodes;  // Those that were asked.
    TimePoint requested_at;       // From the last of them.
  };
  struct OutstandingRequest {
    uint64_t table_bytes = 0;
    TimePoint sent_at;
  };
  struct Server {
    uint64_t table_bytes = 0;
    std::map<uint64_t, OutstandingRequest> requests;  // By id, cancelled ones included.
  };

  std::optional<uint32_t> ChooseServer(const PendingFetch& pending, const PassLag& lag);
  size_t CountAwaitedServers() const;  // It stops counting once there are too many to bypass.
  Duration GetReplyTimeout() const;
  void ScheduleTimeout(TimePoint time);

  const WaveContext& context_;
  const Placement* placement_ = nullptr;
  std::list<PendingFetch> fetches_;
  std::map<uint32_t, Server> servers_;                              // By node.
  std::map<uint32_t, std::vector<uint64_t>> unsent_cancellations_;  // By node.
  uint64_t fetch_count_ = 0;
  uint32_t last_server_ = 0;
  std::optional<Duration> max_reply_time_;  // Of the recent replies.
  std::optional<TimePoint> scheduled_timeout_;
  CallbackScope scope_;
};

}  // namespace dsgd
