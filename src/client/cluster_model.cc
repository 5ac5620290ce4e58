#include "client/cluster_model.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/event_loop.h"
#include "ranking/shard_scan.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr Milliseconds kLeaseRenewalInterval = 15s;
constexpr Milliseconds kLeaseRenewalTimeout = 3s;
constexpr Milliseconds kDownloadRetryInterval = 200ms;
// It doubles with each round over the holders, so a slow disk delays a read but does not fail it.
constexpr Milliseconds kFirstStallTimeout = 1s;
constexpr Milliseconds kMaxStallTimeout = 30s;
constexpr size_t kMaxFilterBytes = size_t{512} << 10;  // Within the server's limit for a request.

// An empty column selects all rows, and stands in for one that is too large.
std::string EncodeRowFilter(const std::set<IdView>& ids) {
  IdColumn column;
  for (const IdView& id : ids) {
    column.Append({id.kind, id.bits, id.text.substr(0, kMaxIdBytes)});
  }
  const Buffer encoded = column.Encode();
  return std::string((encoded.size() <= kMaxFilterBytes ? encoded : IdColumn().Encode()).AsText());
}

}  // namespace

ModelReference ModelReference::Parse(const std::string& text,
                                     std::optional<uint64_t> version_option) {
  const size_t separator = text.find('@');
  ModelReference reference{text.substr(0, separator), version_option};
  if (separator == std::string::npos) return reference;
  if (version_option && text.substr(separator + 1) != std::to_string(*version_option)) {
    throw Error(ErrorCode::kInvalidArgument, "{:?} conflicts with --version {}; give only one",
                text, *version_option);
  }
  if (text.substr(separator) == "@latest") return reference;
  const IdView version = IdView::FromText(std::string_view(text).substr(separator + 1));
  if (version.kind != IdKind::kUnsigned || version.bits == 0) {
    throw Error(ErrorCode::kInvalidArgument, "expected NAME or NAME@VERSION, got {:?}", text);
  }
  reference.version = version.bits;
  return reference;
}

std::string ModelReference::GetApiPath() const {
  return GetModelPath(name) + "/versions/" + (version ? std::to_string(*version) : "latest");
}

ClusterModel::ClusterModel(ApiClient& client, ModelReference reference)
    : client_(client), reference_(std::move(reference)) {
  const Json manifest = AcquireLease(std::nullopt);
  reference_.version = manifest.at("version").get<uint64_t>();
  SetMetadata(manifest.at("metadata"));
  StoreManifest(manifest);
  renewal_thread_ = std::jthread([this](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    while (!stopped.wait_for(lock, stop, kLeaseRenewalInterval,
                             [&] { return stop.stop_requested(); })) {
      RenewLease();
    }
  });
}

Json ClusterModel::AcquireLease(std::optional<Milliseconds> timeout) const {
  return client_.Send({.method = "POST",
                       .path = reference_.GetApiPath() + "/leases",
                       .body = Json{{"lease_id", lease_id_}}.dump(),
                       .timeout = timeout});
}

void ClusterModel::StoreManifest(const Json& manifest) const {
  std::vector<ShardSource> shards;
  std::vector<Digest> digests;
  for (const Json& shard : manifest.at("shards")) {
    digests.push_back(Digest::ParseHex(shard.at("digest").get<std::string>()));
    shards.push_back({digests.back(), shard.at("holders")});
  }
  if (digests.size() != GetPartCount() ||
      manifest.at("metadata").at("digest") != GetInfo().digest ||
      ComputeModelDigest(digests).ToHex() != manifest.at("shard_list_digest").get<std::string>()) {
    throw Error(ErrorCode::kCorruption, "the shards of {}@{} do not match its digest",
                reference_.name, GetVersion());
  }
  const std::lock_guard lock(mutex_);
  shards_ = std::move(shards);
  availability_reason_ = manifest.value("availability_reason", "");
  if (manifest.value("availability", "") == "restoring") last_restoring_time_ = Clock::now();
}

// Threads that fail together share one request.
void ClusterModel::RenewLease() const {
  const std::lock_guard lock(renewal_mutex_);
  if (Clock::now() - renewal_time_ < kDownloadRetryInterval) return;
  try {
    StoreManifest(AcquireLease(kLeaseRenewalTimeout));
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
    // The known holders serve shards without a leader. If they fail too, FetchShard reports it.
  }
  renewal_time_ = Clock::now();
}

ClusterModel::ShardSource ClusterModel::GetShardSource(uint32_t stripe) const {
  const std::lock_guard lock(mutex_);
  ShardSource source = shards_[stripe];
  // The hash spreads the shards of one reader, and the readers of one shard, over the holders.
  const uint64_t seed = HashBytes(lease_id_.data(), lease_id_.size(), stripe);
  std::ranges::sort(source.holders, {}, [&](const std::string& holder) {
    return std::pair(failure_counts_[holder], HashBytes(holder.data(), holder.size(), seed));
  });
  return source;
}

Buffer ClusterModel::CallHolders(
    uint32_t stripe, HttpCall call,
    const std::function<void(const Buffer&, const Digest&)>& verify) const {
  const auto has_timed_out = [this, start_time = Clock::now()] {
    const std::lock_guard lock(mutex_);
    return Clock::now() >= std::max(start_time, last_restoring_time_) + 2 * client_.GetTimeout();
  };
  const std::string path = call.url;
  std::string failure = "no node holds it";
  call.timeout = 0ms;
  for (call.stall_timeout = kFirstStallTimeout; !has_timed_out();
       call.stall_timeout = std::min(2 * call.stall_timeout, kMaxStallTimeout)) {
    const ShardSource source = GetShardSource(stripe);
    for (const std::string& holder : source.holders) {
      try {
        call.url = fmt::format("https://{}/v1/blobs/{}{}", holder, source.digest.ToHex(), path);
        const HttpResponse response = client_.GetDownloadClient().Send(call);
        response.ThrowIfFailed();
        verify(response.body, source.digest);
        return response.body;
      } catch (const Error& error) {
        failure = fmt::format("{}: {}", holder, error.what());
        const std::lock_guard lock(mutex_);
        ++failure_counts_[holder];
      }
    }
    std::this_thread::sleep_for(kDownloadRetryInterval);
    RenewLease();
  }
  const std::lock_guard lock(mutex_);
  throw Error(ErrorCode::kUnavailable, "cannot read shard {} of {}@{}: {}{}{}", stripe,
              reference_.name, GetVersion(), failure, availability_reason_.empty() ? "" : "; ",
              availability_reason_);
}

Buffer ClusterModel::FetchShard(uint32_t stripe) const {
  return CallHolders(stripe, {}, [](const Buffer& shard, const Digest& digest) {
    if (Digest::Compute(shard.AsText()) != digest) {
      throw Error(ErrorCode::kCorruption, "its bytes do not match the digest {}", digest.ToHex());
    }
  });
}

void ClusterModel::ScanPart(Side side, uint32_t part, const std::set<IdView>& needed_ids,
                            const BatchVisitor& visit) const {
  Shard shard;
  CallHolders(part,
              {.method = "POST",
               .url = fmt::format("/{}", GetSideName(side)),
               .body = EncodeRowFilter(needed_ids)},
              [&](const Buffer& body, const Digest& /*digest*/) { shard = Shard::Decode(body); });
  ScanShardRows(shard, side, 0, shard.GetTable(side).ids.size(), visit);
}

}  // namespace dsgd
