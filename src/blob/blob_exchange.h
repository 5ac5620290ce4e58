// Moves blobs between nodes: it fetches them for this node and serves the requests of others.
// A blob travels in chunks, so only a node that uses its content holds it in memory.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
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
  bool is_writing = false;  // These two are as in proto::blob::Source.
  bool is_assigned = false;

  bool operator==(const BlobSource& other) const {
    return address == other.address && incarnation == other.incarnation;
  }
};

// Runs on the event loop and owns Channel::kBlobs.
class BlobExchange {
 public:
  // `locate` asks the coordinator for the sources of blobs, which arrive through SetSources.
  // `verify` checks a local copy that a peer suspects.
  BlobExchange(EventLoop& loop, Network& network, Executor& executor, BlobStore& store,
               uint64_t memory_limit_bytes, std::function<void(const std::vector<Digest>&)> locate,
               std::function<void(const Digest&)> verify);
  ~BlobExchange();

  // As BlobService::Fetch.
  [[nodiscard]] ReleaseHandle Fetch(const Digest& digest, std::function<void(Buffer)> on_fetched,
                                    Executor* executor = nullptr);

  // Gives the store a durable copy, retrying until it succeeds or the returned handle is released.
  [[nodiscard]] ReleaseHandle StoreCopy(const Digest& digest,
                                        const std::function<void()>& on_stored);

  void SetSources(const Digest& digest, const std::vector<BlobSource>& sources);

  // Returns the number of bytes that a running StoreCopy has received, or 0. It includes a share of
  // the chunks that are arriving from its source.
  uint64_t GetPartialCopySize(const Digest& digest) const;

 private:
  enum class Destination : uint8_t { kMemory, kDisk };

  struct DownloadKey {
    Digest digest;
    Destination destination;

    auto operator<=>(const DownloadKey&) const = default;
  };

  // The leading chunks of a blob. They may come from several sources.
  struct Assembly {
    uint64_t blob_size = 0;
    uint64_t next_offset = 0;
    bool is_writing = false;
    std::set<Address> senders;
    Buffer content;                           // For kMemory.
    std::shared_ptr<const PartialCopy> file;  // For kDisk.
    CallbackScope scope;
  };

  struct Download {
    uint64_t GetNextOffset() const { return assembly ? assembly->next_offset : 0; }

    std::map<uint64_t, std::function<void(Buffer)>> callbacks;
    std::unique_ptr<Assembly> assembly;
    Executor* executor = nullptr;  // Verifies a peer's reply, if set.
    bool is_reading_locally = true;
    std::optional<BlobSource> source;  // Set while a request is outstanding.
    std::vector<BlobSource> sources;
    std::map<Address, TimePoint> reuse_times;  // ReviewSource prefers the earliest.
    TimePoint source_chosen_at;
    TimePoint chunk_requested_at;
    uint64_t attempt_count = 0;
    uint64_t received_bytes = 0;  // See GetPartialCopySize.
    uint64_t waited_seconds = 0;
    uint64_t timeout_seconds = 10;  // It doubles, so that a slow transfer ends.
  };

  struct Upload {
    Address peer;
    Digest digest;
    uint64_t offset = 0;

    bool operator==(const Upload&) const = default;
  };

  ReleaseHandle StartDownload(const DownloadKey& key, std::function<void(Buffer)> on_finished,
                              Executor* executor);
  const BlobSource& GetSource(const Digest& digest, const Download& download,
                              uint64_t attempt_index) const;
  // Returns the time until which other sources are preferred.
  TimePoint GetBackoffEnd(const BlobSource& source);
  void ReviewSource(const Digest& digest, Download& download);
  void RequestChunk(const Digest& digest, Download& download);
  void ReceivePacket(const Address& sender, const Packet& packet);
  void ReceiveChunk(const Address& sender, const DownloadKey& key, const BlobChunk& chunk);
  void FinishChunk(const DownloadKey& key, const std::optional<Error>& error);
  void RestartDownload(const DownloadKey& key, bool is_corrupt);
  void AbandonSource(const Address& sender, const DownloadKey& key);
  void FinishDownload(const DownloadKey& key, const Buffer& content);
  void CancelRequestsIfUnused(const Address& source);
  void StartUploads();
  void SendUpload(uint64_t upload_id, std::optional<BlobChunk> chunk);
  void DisconnectPeer(const Address& peer);
  std::map<Address, uint64_t> MeasureBytesPerDownload();
  void Tick();

  EventLoop& loop_;
  Network& network_;
  Executor& executor_;
  BlobStore& store_;
  const uint64_t chunk_bytes_;
  std::function<void(const std::vector<Digest>&)> locate_;
  std::function<void(const Digest&)> verify_;

  uint64_t next_id_ = 0;
  std::map<DownloadKey, Download> downloads_;
  // By peer: until when a download tries its other sources first.
  std::map<Address, TimePoint> backoff_ends_;
  std::map<Address, uint64_t> partial_packet_sizes_;  // By source, at the last tick.
  std::deque<Upload> queued_uploads_;
  std::map<uint64_t, Upload> active_uploads_;  // Each holds its chunk in memory until delivery.
  CallbackScope scope_;
};

}  // namespace dsgd
