// One committed version, read from the nodes that hold its shards.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "client/api_client.h"
#include "io/factor_source.h"

namespace dsgd {

// "NAME" or "NAME@VERSION".
struct ModelReference {
  // Throws kInvalidArgument if the version is not a positive number or "latest". `version_option`
  // takes precedence over it.
  static ModelReference Parse(const std::string& text,
                              std::optional<uint64_t> version_option = std::nullopt);

  // Returns the version's path in the HTTP API.
  std::string GetApiPath() const;

  std::string name;
  std::optional<uint64_t> version;  // The newest if empty.
};

// Pins the version with a lease for as long as it exists, so that retention keeps the shards.
class ClusterModel : public FactorSource {
 public:
  // `client` must outlive this object. Throws kNotFound for an unknown model or version.
  ClusterModel(ApiClient& client, ModelReference reference);

  uint64_t GetVersion() const { return reference_.version.value(); }

  // Returns the shard after verifying its digest. It tries every holder and asks the leader for new
  // ones, and throws kUnavailable once that has failed for twice the client's timeout. That time
  // does not run while the cluster restores the version from a publication.
  Buffer FetchShard(uint32_t stripe) const;

  // The holder verifies the shard and sends only the needed rows.
  void ScanPart(Side side, uint32_t part, const std::set<IdView>& needed_ids,
                const BatchVisitor& visit) const override;

 private:
  // A restoration replaces a shard by one with the same factors and another digest.
  struct ShardSource {
    Digest digest;
    std::vector<std::string> holders;
  };

  Json AcquireLease(std::optional<Milliseconds> timeout) const;
  // Throws kCorruption unless `manifest` lists the shards of this version.
  void StoreManifest(const Json& manifest) const;
  void RenewLease() const;
  // The holders that failed least often come first.
  ShardSource GetShardSource(uint32_t stripe) const;
  // Sends `call` to the holders of `stripe` until one gives a body for which `verify` does not
  // throw. Its `url` is relative to the shard's.
  Buffer CallHolders(uint32_t stripe, HttpCall call,
                     const std::function<void(const Buffer&, const Digest&)>& verify) const;

  ApiClient& client_;
  ModelReference reference_;
  const std::string lease_id_ = GenerateRequestId();

  mutable std::mutex mutex_;
  mutable std::vector<ShardSource> shards_;  // By stripe.
  mutable std::string availability_reason_;
  mutable std::chrono::steady_clock::time_point last_restoring_time_;
  mutable std::map<std::string, uint64_t> failure_counts_;  // By holder.
  mutable std::mutex renewal_mutex_;
  mutable std::chrono::steady_clock::time_point renewal_time_;
  std::jthread renewal_thread_;
};

}  // namespace dsgd
