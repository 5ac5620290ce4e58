#include "worker/run/shard_saver.h"

#include <spdlog/spdlog.h>

#include <memory>
#include <utility>

#include "base/resident_size.h"
#include "engine/buffer_limits.h"
#include "ingest/memory_guard.h"

namespace dsgd {
namespace {

constexpr Duration kWriteTimeout = std::chrono::milliseconds(500);
// A replica that would have to skip shards also waits for the time that this rate needs.
constexpr uint64_t kSlowestBytesPerMillisecond = 10'000;

}  // namespace

ShardSaver::ShardSaver(ShardSaverContext context) : context_(std::move(context)) {
  if (context_.is_final) {
    mode_ = Mode::kQueue;
  } else if (*context_.queued_shard_count > 0) {
    mode_ = Mode::kSkip;
    spdlog::warn(
        "the disk has not written {} shards of an earlier checkpoint, so this one is skipped",
        *context_.queued_shard_count);
  }
  EncodeBatch();
}

void ShardSaver::EncodeBatch() {
  scope_.CancelAll();
  const uint32_t first = digests_.size();
  const uint32_t count = GetCheckpointBatchSize(context_.stripe_count);
  const auto batch = std::make_shared<Batch>();
  const auto encode = [batch, first, count, encode_shards = context_.encode_shards,
                       &executor = context_.executor] {
    // The heap may still hold the free pages of ingest, which the shards cannot reuse.
    if (first == 0 && !IsWithinProcessLimit(2 * GetPrivateResidentBytes())) ReleaseFreePages();
    batch->shards = encode_shards(first, count);
    batch->digests.resize(batch->shards.size());
    RunParallelFor(executor, batch->shards.size(), [&](size_t index) {
      batch->digests[index] = Digest::Compute(batch->shards[index].AsText());
    });
  };
  RunInBackground(context_.executor, context_.loop, encode,
                  scope_.Bind([this, batch](const std::optional<Error>& error) {
                    if (error) return context_.on_failed(*error);
                    StoreBatch(std::move(*batch));
                  }));
}

void ShardSaver::StoreBatch(Batch batch) {
  digests_.insert(digests_.end(), batch.digests.begin(), batch.digests.end());
  if (mode_ == Mode::kSkip) batch.shards.clear();
  unwritten_count_ = batch.shards.size();
  uint64_t byte_count = 0;
  for (size_t index = 0; index < batch.shards.size(); ++index) {
    byte_count += batch.shards[index].size();
    StoreShard(batch.digests[index], std::move(batch.shards[index]));
  }
  if (digests_.size() == context_.stripe_count) {
    scope_.CancelAll();
    return context_.on_finished(digests_);
  }
  if (mode_ != Mode::kWait) return EncodeBatch();
  if (!context_.has_write_timeout) return;
  const std::chrono::milliseconds extension(
      context_.can_copy_rows ? 0 : byte_count / kSlowestBytesPerMillisecond);
  context_.loop.PostAfter(kWriteTimeout + extension, scope_.Bind([this] { HandleWriteTimeout(); }));
}

void ShardSaver::StoreShard(const Digest& digest, Buffer shard) {
  const std::function<void()> continue_saving = scope_.Bind([this] {
    if (--unwritten_count_ == 0) EncodeBatch();
  });
  ++*context_.queued_shard_count;
  context_.store_blob(digest, std::move(shard),
                      [queued_count = context_.queued_shard_count, continue_saving] {
                        if (--*queued_count == 0) spdlog::debug("finished writing shards");
                        continue_saving();
                      });
}

void ShardSaver::HandleWriteTimeout() {
  mode_ = context_.can_copy_rows ? Mode::kQueue : Mode::kSkip;
  spdlog::warn("the disk is slow, so {} shards of a checkpoint are {}",
               context_.stripe_count - digests_.size(),
               context_.can_copy_rows ? "queued in memory" : "skipped for lack of memory");
  EncodeBatch();
}

}  // namespace dsgd
