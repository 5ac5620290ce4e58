#include "coordinator/jobs/fetched_blobs.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "coordinator/run/ring_order.h"
#include "model/shard.h"

namespace dsgd {
namespace {

// Both count without progress, while a blob that the attempt fetches is only on excluded workers.
constexpr Duration kBlobRelayDelay = std::chrono::seconds(10);
constexpr Duration kMinCheckpointFetchTimeout = std::chrono::seconds(90);

}  // namespace

std::string FetchedBlobs::ComputeVersionShardsDigest() const {
  std::string text = ComputeModelDigest(spec_.warm_start_shards).ToHex();
  if (spec_.gate.previous) text += ComputeModelDigest(spec_.gate.previous->ListBlobs()).ToHex();
  return text;
}

// Release 0.5.0 stored no version_shards_digest.
bool FetchedBlobs::HaveVersionShardsChanged(const RunState& state) const {
  const std::string& digest = state.version_shards_digest();
  return !digest.empty() && digest != ComputeVersionShardsDigest();
}

bool FetchedBlobs::IsCheckpointIsolated(const RunState& state) const {
  return HoldsMemory(state) && IsBeforeTraining(state) && state.has_resumed_checkpoint() &&
         !SelectIsolatedBlobs(
              ListCheckpointBlobs(state.resumed_checkpoint(), /*includes_pass=*/true))
              .empty();
}

std::optional<AttemptEnd> FetchedBlobs::CheckProgress(const RunState& state, bool is_ingesting,
                                                      Duration stalled_time) {
  const Duration fetch_timeout =
      std::clamp<Duration>(std::chrono::milliseconds(state.resumed_checkpoint().training_ms()),
                           kMinCheckpointFetchTimeout, kProgressTimeout);
  if (stalled_time > fetch_timeout && IsCheckpointIsolated(state)) {
    return AttemptEnd{"only excluded workers have a shard of the checkpoint",
                      AttemptEnd::kLostCheckpoint};
  }
  if (is_ingesting && stalled_time > kBlobRelayDelay) RelayIsolatedBlobs();
  if ((GetPhase(state) == RunPhase::kIngesting || is_ingesting) &&
      stalled_time > kProgressTimeout) {
    return AttemptEnd{
        fmt::format("ingest made no progress for {:.0f} s", ToSeconds(kProgressTimeout)),
        AttemptEnd::kStall};
  }
  return std::nullopt;
}

// Returns those of `digests` that only excluded workers have. They count as readable, since their
// links may work again.
std::vector<Digest> FetchedBlobs::SelectIsolatedBlobs(std::vector<Digest> digests) const {
  const auto is_excluded = [this](const NodeRecord* node) {
    return workers_.GetHealth(DescribeNode(*node)) >= NodeHealth::kUnreachable;
  };
  std::erase_if(digests, [&](const Digest& digest) {
    const auto holders = blobs_.ListHolders(digest);
    return holders.empty() || !std::ranges::all_of(holders, is_excluded);
  });
  return digests;
}

// The holders have a session with the leader, so a meta node can pass a version's blobs on.
void FetchedBlobs::RelayIsolatedBlobs() {
  std::vector<Digest> digests;
  if (spec_.gate.NeedsComparison()) digests = spec_.gate.previous->ListBlobs();
  std::ranges::copy(spec_.warm_start_shards, std::back_inserter(digests));
  for (const Digest& digest : SelectIsolatedBlobs(std::move(digests))) {
    ReleaseHandle& copy = relayed_blobs_[digest];
    if (!copy) copy = blobs_.AddMetaNodeCopy(digest);
  }
}

}  // namespace dsgd
