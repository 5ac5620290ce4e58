#include "ingest/shuffle/reduced_shard.h"

#include <algorithm>
#include <string>
#include <utility>

#include "ingest/shuffle/trained_pairs.h"
#include "ingest/shuffle/user_sample.h"
#include "model/held_out_users.h"
#include "model/sampled_users.h"
#include "model/shard.h"

namespace dsgd::shuffle {

bool ShouldReduceShard(const IngestSpec& spec, uint64_t reduced_bytes) {
  constexpr uint64_t kMemoryDivisor = 32;
  return (spec.initial_shard_count == 0 || !spec.needs_initial_users) &&
         reduced_bytes + spec.fetched_versions.task_bytes <=
             spec.memory_limit_bytes / kMemoryDivisor;
}

ReducedShard ReduceShard(const Buffer& encoded, const IngestSpec& spec) {
  // The sample has the smallest hashes of the users with validation pairs.
  constexpr double kMinKeptUserCount = 4.0 * kRankedUserCount;
  constexpr double kMinKeptFraction = 1.0 / 64;
  if (IsTrainedPairBlob(ComparisonBlob::Decode(encoded).trained_pairs)) return {encoded};
  Shard shard = Shard::Decode(encoded);
  const ShardTable users = std::exchange(shard.users, {});
  // It is an overestimate, since the count includes a blob of trained pairs for each segment.
  const double user_count = static_cast<double>(users.ids.size()) * spec.previous_shards.count;
  if (spec.previous_shards.count > 0 && user_count <= kMinKeptUserCount) return {encoded};
  ReducedShard result;
  if (spec.previous_shards.count > 0) {
    result.max_user_hash =
        static_cast<uint64_t>(std::max(kMinKeptFraction, kMinKeptUserCount / user_count) * 0x1p63) *
        2;
    const size_t row_bytes = shard.header.row_bytes;
    std::string rows;
    for (size_t user = 0; user < users.ids.size(); ++user) {
      if (ComputeSampleHash(users.ids[user]) > result.max_user_hash) continue;
      shard.users.ids.Append(users.ids[user]);
      rows.append(users.rows.AsText().substr(user * row_bytes, row_bytes));
    }
    shard.users.rows = Buffer::CopyFrom(rows);
  }
  result.encoded = shard.Encode();
  return result;
}

}  // namespace dsgd::shuffle
