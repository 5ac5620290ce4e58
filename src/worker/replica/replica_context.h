// What a replica gets from its worker.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "engine/segment_data.h"
#include "engine/visit_policy.h"
#include "worker/progress_event.h"
#include "worker/replica/parcel_requester.h"
#include "worker/replica/pass_queue.h"
#include "worker/run/shard_saver.h"
#include "worker/visit_event.h"

namespace dsgd {

// Callbacks run on the loop.
struct ReplicaContext {
  EventLoop& loop;
  Executor& executor;
  TrainingOptions options;
  uint32_t local_node = 0;
  uint32_t replicas_per_worker = 1;  // Those that memory_limit_bytes must have room for.
  uint64_t memory_limit_bytes = UINT64_MAX;
  uint32_t replica_count = 1;
  std::optional<double> audit_fraction;       // As in JobRequest.
  std::optional<uint32_t> column_part_count;  // As in WorkerContext.
  std::function<void()> request_poll;
  StoreBlob store_blob;
  std::function<void(proto::job::Report, std::vector<Buffer>)> send_report;
  std::function<void(uint32_t node, PeerBatch)> send_batch;
  GetPeerLoad get_peer_load;
  std::function<void(const Error&)> on_failed;
  std::function<void(ProgressEvent)> on_progress;  // May be empty.
  std::function<void(VisitEvent)> on_visit;        // May be empty.
};

inline std::optional<double> GetAuditFraction(const ReplicaContext& context, const Grid& grid) {
  return ChooseAuditFraction(context.audit_fraction, grid.segment_count, context.replica_count);
}

inline uint32_t GetColumnPartCount(const ReplicaContext& context, const SegmentData& data) {
  return context.column_part_count.value_or(
      CountColumnParts(data.grid, data.summary.training_count));
}

}  // namespace dsgd
