// Moves blobs between nodes: it fetches them for this node and serves the requests of others.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/event_loop.h"
#include "base/release_handle.h"
#include "blob/blob_store.h"
#include "net/network.h"

namespace dsgd {

// A process that holds a blob.
struct BlobSource {
  Address address;
  uint64_t incarnation = 0;

  bool operator==(const BlobSource&) const = default;
};

// Runs on the event loop and owns Channel::kBlobs.
class BlobExchange {
 public:
  // `locate` asks the coordinator for the sources of blobs, which arrive through SetSources.
  BlobExchange(EventLoop& loop, Network& network, Executor& executor, BlobStore& store,
               uint64_t memory_limit_bytes, std::function<void(const std::vector<Digest>&)> locate);
  ~BlobExchange();

  // As BlobService::Fetch.
  [[nodiscard]] ReleaseHandle Fetch(const Digest& digest, std::function<void(Buffer)> on_fetched,
                                    Executor* executor = nullptr);

  void SetSources(const Digest& digest, const std::vector<BlobSource>& sources);

 private:
  struct Download {
    std::map<uint64_t, std::function<void(Buffer)>> callbacks;
    Executor* executor = nullptr;  // Verifies a peer's reply, if set.
    bool is_reading_locally = true;
    std::optional<BlobSource> source;  // Set while a request is outstanding.
    uint64_t attempt_count = 0;
    uint64_t waited_seconds = 0;
    uint64_t timeout_seconds = 10;  // It doubles, so that a slow transfer ends.
  };

  struct Upload {
    Address peer;
    Digest digest;
    uint64_t size = 0;

    bool operator==(const Upload&) const = default;
  };

  void ReceivePacket(const Address& sender, const Packet& packet);
  void ReceiveContent(const Address& sender, const Digest& digest, const Buffer& content);
  void AbandonSource(const Address& sender, const Digest& digest);
  void FinishDownload(const Digest& digest, const Buffer& content);
  bool CanStartUpload(const Address& peer) const;
  void StartUploads();
  void SendUpload(uint64_t upload_id, std::optional<Buffer> content);
  void DisconnectPeer(const Address& peer);
  void Tick();

  EventLoop& loop_;
  Network& network_;
  Executor& executor_;
  BlobStore& store_;
  const uint64_t max_upload_bytes_;
  std::function<void(const std::vector<Digest>&)> locate_;

  uint64_t next_id_ = 0;
  std::map<Digest, Download> downloads_;
  std::deque<Upload> queued_uploads_;
  std::map<uint64_t, Upload> active_uploads_;  // Each holds its blob in memory until delivery.
  CallbackScope scope_;
};

}  // namespace dsgd
