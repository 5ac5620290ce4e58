// The tasks READ_ELIGIBILITY, SPLIT_ITEMS and RANK_SEGMENT, which compute a publication's
// recommendations. They block until the event loop has fetched their blobs.
#pragma once

#include <functional>

#include "base/event_loop.h"
#include "base/json.h"
#include "blob/blob_service.h"
#include "io/shared_output.h"
#include "protocol/node_identity.h"
#include "protocol/transfer.pb.h"
#include "ranking/item_chunks.h"

namespace dsgd {

// The callbacks are called from several threads, and throw once the task is cancelled.
struct RankingTaskContext {
  const proto::transfer::Task& task;
  const Json& metadata;
  const NodeIdentity& node;
  EventLoop& loop;
  BlobService& blobs;
  std::function<void()> report_progress;
  std::function<void()> check_cancellation;
};

// Throws if the task's group_items or exclude_file cannot be read.
void CheckItemRestrictions(const proto::transfer::Task& task, const AllowedRoots& roots);

// Stores the blobs, and sets the fields of `result` that describe them.
void RunEligibilityTask(const RankingTaskContext& context, const AllowedRoots& roots,
                        proto::transfer::Result& result);

ItemChunks RunSplitTask(const RankingTaskContext& context);

// `catalog` is the encoded ItemCatalog of the version.
void RunRankingTask(const RankingTaskContext& context, const Buffer& catalog, SharedOutput& output,
                    proto::transfer::Result& result);

}  // namespace dsgd
