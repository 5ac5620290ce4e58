#include "blob/blob_exchange.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/proto.h"
#include "base/release_handle.h"
#include "blob/transfer_budget.h"
#include "protocol/blob_key.h"

namespace dsgd {
namespace {

constexpr Duration kExchangeTickInterval = std::chrono::seconds(1);
constexpr Duration kPeerStallTimeout = std::chrono::seconds(3);
constexpr Duration kSourceBackoff = std::chrono::seconds(60);
constexpr Duration kSourceReviewInterval = std::chrono::seconds(2);
constexpr int kSourceReuseFactor = 16;
constexpr uint64_t kMaxDownloadTimeoutSeconds = 600;
constexpr size_t kMaxActiveUploads = 8;
constexpr ptrdiff_t kMaxActiveUploadsPerPeer = 4;
constexpr uint64_t kMinBlobChunkBytes = 1 << 20;
constexpr uint64_t kMaxBlobChunkBytes = 8 << 20;

uint64_t GetBlobChunkBytes(uint64_t memory_limit_bytes) {
  return std::clamp(std::bit_floor(GetBlobTransferBudget(memory_limit_bytes) / kMaxActiveUploads),
                    kMinBlobChunkBytes, kMaxBlobChunkBytes);
}

proto::blob::Transfer CreateTransfer(const Digest& digest, uint64_t offset) {
  proto::blob::Transfer transfer;
  EncodeBlobKey(digest, transfer.mutable_key());
  transfer.set_offset(offset);
  return transfer;
}

}  // namespace

BlobExchange::BlobExchange(EventLoop& loop, Network& network, Executor& executor, BlobStore& store,
                           uint64_t memory_limit_bytes,
                           std::function<void(const std::vector<Digest>&)> locate,
                           std::function<void(const Digest&)> verify)
    : loop_(loop),
      network_(network),
      executor_(executor),
      store_(store),
      chunk_bytes_(GetBlobChunkBytes(memory_limit_bytes)),
      locate_(std::move(locate)),
      verify_(std::move(verify)) {
  network_.SetReceiver(Channel::kBlobs, [this](const Address& sender, const Packet& packet) {
    ReceivePacket(sender, packet);
  });
  loop_.PostAfter(kExchangeTickInterval, scope_.Bind([this] { Tick(); }));
}

BlobExchange::~BlobExchange() { network_.SetReceiver(Channel::kBlobs, {}); }

ReleaseHandle BlobExchange::Fetch(const Digest& digest, std::function<void(Buffer)> on_fetched,
                                  Executor* executor) {
  return StartDownload({digest, Destination::kMemory}, std::move(on_fetched), executor);
}

ReleaseHandle BlobExchange::StoreCopy(const Digest& digest,
                                      const std::function<void()>& on_stored) {
  return StartDownload(
      {digest, Destination::kDisk}, [on_stored](const Buffer&) { on_stored(); }, nullptr);
}

ReleaseHandle BlobExchange::StartDownload(const DownloadKey& key,
                                          std::function<void(Buffer)> on_finished,
                                          Executor* executor) {
  const auto [download, is_new] = downloads_.try_emplace(key);
  const uint64_t id = next_id_++;
  download->second.callbacks.emplace(id, std::move(on_finished));
  if (executor != nullptr && std::exchange(download->second.executor, executor) != executor) {
    download->second.assembly.reset();  // Its chunk may wait for an executor that hangs.
    download->second.source.reset();
  }
  const std::function<void(const std::optional<Buffer>&)> finish_local_read =
      scope_.Bind([this, key](const std::optional<Buffer>& content) {
        if (content) return FinishDownload(key, *content);
        const auto found = downloads_.find(key);
        if (found == downloads_.end()) return;
        found->second.is_reading_locally = false;
        locate_({key.digest});
      });
  if (is_new && key.destination == Destination::kMemory) {
    store_.Read(key.digest, finish_local_read, /*is_read_once=*/executor != nullptr);
  } else if (is_new) {
    store_.RenewCopy(key.digest, [finish_local_read](bool is_intact) {
      finish_local_read(is_intact ? std::optional(Buffer()) : std::nullopt);
    });
  }
  return MakeReleaseHandle(scope_.Bind([this, key, id] {
    const auto found = downloads_.find(key);
    if (found == downloads_.end()) return;
    const auto callback = found->second.callbacks.extract(id);  // Destroyed last.
    if (!found->second.callbacks.empty()) return;
    const std::optional<BlobSource> source = found->second.source;
    downloads_.erase(found);
    if (source) CancelRequestsIfUnused(source->address);
  }));
}

// The rest of a chunk that no download needs would take bandwidth from the source's other peers.
void BlobExchange::CancelRequestsIfUnused(const Address& source) {
  if (network_.GetPartialPacketSize(source, Channel::kBlobs) == 0) return;
  for (const auto& [key, download] : downloads_) {
    if (download.source && download.source->address == source) return;
  }
  proto::blob::Transfer transfer;
  transfer.set_cancels_requests(true);
  network_.Send(source, Channel::kBlobs, {transfer.SerializeAsString()});
}

void BlobExchange::SetSources(const Digest& digest, const std::vector<BlobSource>& sources) {
  for (const Destination destination : {Destination::kMemory, Destination::kDisk}) {
    const auto found = downloads_.find({digest, destination});
    if (found == downloads_.end() || sources.empty()) continue;
    Download& download = found->second;
    download.sources = sources;
    if (download.source && std::ranges::count(sources, *download.source) > 0) continue;
    // Only the first cycle skips a source, since it may have the only intact copy.
    do {
      download.source = GetSource(digest, download, download.attempt_count++);
    } while (download.attempt_count < sources.size() &&
             loop_.GetTime() < GetBackoffEnd(*download.source));
    download.source_chosen_at = loop_.GetTime();
    RequestChunk(digest, download);
  }
}

uint64_t BlobExchange::GetPartialCopySize(const Digest& digest) const {
  const auto found = downloads_.find({digest, Destination::kDisk});
  return found == downloads_.end() ? 0 : found->second.received_bytes;
}

const BlobSource& BlobExchange::GetSource(const Digest& digest, const Download& download,
                                          uint64_t attempt_index) const {
  // Readers of one blob start at different sources.
  const Address& local_address = network_.GetLocalAddress();
  const auto assigned = std::ranges::find_if(download.sources, &BlobSource::is_assigned);
  const uint64_t first_index =
      assigned != download.sources.end()
          ? assigned - download.sources.begin()
          : HashBytes(local_address.data(), local_address.size(), digest.low);
  return download.sources[(first_index + attempt_index) % download.sources.size()];
}

TimePoint BlobExchange::GetBackoffEnd(const BlobSource& source) {
  return source.is_writing ? loop_.GetTime() + kSourceBackoff : backoff_ends_[source.address];
}

// Runs between two chunks, so a change of source discards nothing. A source's reuse is postponed in
// proportion to the duration of its last chunk, so the fastest one sends most of a large blob.
void BlobExchange::ReviewSource(const Digest& digest, Download& download) {
  const TimePoint now = loop_.GetTime();
  if (!download.source || now - download.source_chosen_at < kSourceReviewInterval) return;
  TimePoint earliest_time = now + (now - download.chunk_requested_at) * kSourceReuseFactor;
  download.reuse_times[download.source->address] = earliest_time;
  const uint64_t end_index = download.attempt_count + download.sources.size();
  for (uint64_t index = download.attempt_count; index < end_index; ++index) {
    const BlobSource& source = GetSource(digest, download, index);
    const TimePoint reuse_time =
        std::max(download.reuse_times[source.address], GetBackoffEnd(source));
    if (reuse_time >= earliest_time) continue;
    earliest_time = reuse_time;
    download.source = source;
    download.attempt_count = index + 1;
  }
  // It applies if the source fails before the next review.
  download.reuse_times[download.source->address] =
      now + std::chrono::seconds(download.timeout_seconds) * kSourceReuseFactor;
  download.source_chosen_at = now;
}

void BlobExchange::RequestChunk(const Digest& digest, Download& download) {
  download.waited_seconds = 0;
  if (!download.source || (download.assembly && download.assembly->is_writing)) return;
  download.chunk_requested_at = loop_.GetTime();
  network_.Send(download.source->address, Channel::kBlobs,
                {CreateTransfer(digest, download.GetNextOffset()).SerializeAsString()});
}

void BlobExchange::ReceivePacket(const Address& sender, const Packet& packet) {
  const auto transfer = ParseProto<proto::blob::Transfer>(packet.header);
  if (transfer.cancels_requests()) return DisconnectPeer(sender);
  const Digest digest = DecodeBlobKey(transfer.key());
  if (transfer.requests_verification()) return verify_(digest);
  if (!transfer.is_reply()) {
    const Upload upload{sender, digest, transfer.offset()};
    if (std::ranges::count(queued_uploads_, upload) == 0) queued_uploads_.push_back(upload);
    return StartUploads();
  }
  for (const Destination destination : {Destination::kMemory, Destination::kDisk}) {
    const DownloadKey key{digest, destination};
    if (!downloads_.contains(key)) continue;
    if (packet.attachments.empty()) {
      AbandonSource(sender, key);
    } else {
      ReceiveChunk(sender, key,
                   {packet.attachments.front(), transfer.offset(), transfer.blob_size()});
    }
  }
}

void BlobExchange::ReceiveChunk(const Address& sender, const DownloadKey& key,
                                const BlobChunk& chunk) {
  Download& download = downloads_.at(key);
  if (chunk.offset != download.GetNextOffset()) return;
  if (!download.assembly) {
    download.assembly = std::make_unique<Assembly>();
    download.assembly->blob_size = chunk.blob_size;
  }
  Assembly& assembly = *download.assembly;
  if (assembly.is_writing) return;
  assembly.senders.insert(sender);
  assembly.next_offset += chunk.content.size();
  download.received_bytes = std::max(download.received_bytes, assembly.next_offset);
  if (chunk.blob_size != assembly.blob_size || assembly.next_offset > assembly.blob_size) {
    return RestartDownload(key, /*is_corrupt=*/true);
  }
  assembly.is_writing = true;
  const auto finish_chunk = assembly.scope.Bind(
      [this, key](const std::optional<Error>& error) { FinishChunk(key, error); });
  if (key.destination == Destination::kDisk) {
    if (!assembly.file) assembly.file = store_.CreatePartialCopy(key.digest);
    return store_.WriteChunk(assembly.file, chunk, finish_chunk);
  }
  if (chunk.offset == 0) {
    assembly.content = chunk.IsLast() ? chunk.content : Buffer::Allocate(chunk.blob_size);
  }
  const auto copy_chunk = [digest = key.digest, content = assembly.content, chunk]() mutable {
    if (content.data() != chunk.content.data()) {
      std::ranges::copy(chunk.content.AsSpan<std::byte>(), content.mutable_data() + chunk.offset);
    }
    if (chunk.IsLast()) RequireBlobDigest(Digest::Compute(content.AsText()), digest);
  };
  RunInBackground(download.executor != nullptr ? *download.executor : executor_, loop_, copy_chunk,
                  finish_chunk);
}

void BlobExchange::FinishChunk(const DownloadKey& key, const std::optional<Error>& error) {
  if (error) return RestartDownload(key, error->GetCode() == ErrorCode::kCorruption);
  Download& download = downloads_.at(key);
  download.assembly->is_writing = false;
  if (download.assembly->next_offset < download.assembly->blob_size) {
    ReviewSource(key.digest, download);
    return RequestChunk(key.digest, download);
  }
  FinishDownload(key, std::exchange(download.assembly, nullptr)->content);
}

void BlobExchange::RestartDownload(const DownloadKey& key, bool is_corrupt) {
  Download& download = downloads_.at(key);
  const std::unique_ptr<Assembly> assembly = std::move(download.assembly);
  download.received_bytes = 0;
  if (is_corrupt) {
    proto::blob::Transfer transfer = CreateTransfer(key.digest, 0);
    transfer.set_requests_verification(true);
    for (const Address& sender : assembly->senders) {
      network_.Send(sender, Channel::kBlobs, {transfer.SerializeAsString()});
      AbandonSource(sender, key);
    }
  }
  download.source.reset();
}

void BlobExchange::AbandonSource(const Address& sender, const DownloadKey& key) {
  Download& download = downloads_.at(key);
  if (!download.source || download.source->address != sender) return;
  download.source.reset();
  // Once each of three holders has been tried, retry only at the pace of the tick.
  if (download.attempt_count < 3) locate_({key.digest});
}

// A callback may release or start other fetches of the same blob.
void BlobExchange::FinishDownload(const DownloadKey& key, const Buffer& content) {
  for (auto found = downloads_.find(key); found != downloads_.end(); found = downloads_.find(key)) {
    auto& callbacks = found->second.callbacks;
    const auto callback = callbacks.extract(callbacks.begin());
    if (callbacks.empty()) downloads_.erase(found);
    callback.mapped()(content);
  }
}

// One peer gets only half of the uploads, so that a slow receiver blocks no other.
void BlobExchange::StartUploads() {
  auto upload = queued_uploads_.begin();
  while (upload != queued_uploads_.end() && active_uploads_.size() < kMaxActiveUploads) {
    const auto has_same_peer = [&](const auto& entry) { return entry.second.peer == upload->peer; };
    if (std::ranges::count_if(active_uploads_, has_same_peer) >= kMaxActiveUploadsPerPeer) {
      ++upload;
      continue;
    }
    const uint64_t id = next_id_++;
    active_uploads_.emplace(id, *upload);
    store_.ReadChunk(upload->digest, upload->offset, chunk_bytes_,
                     scope_.Bind([this, id](std::optional<BlobChunk> chunk) {
                       SendUpload(id, std::move(chunk));
                     }));
    upload = queued_uploads_.erase(upload);
  }
}

void BlobExchange::SendUpload(uint64_t upload_id, std::optional<BlobChunk> chunk) {
  const auto upload = active_uploads_.find(upload_id);
  if (upload == active_uploads_.end()) return;
  proto::blob::Transfer transfer = CreateTransfer(upload->second.digest, upload->second.offset);
  transfer.set_is_reply(true);
  if (chunk) transfer.set_blob_size(chunk->blob_size);
  Packet packet{transfer.SerializeAsString()};
  if (chunk) packet.attachments.push_back(std::move(chunk->content));
  network_.Send(upload->second.peer, Channel::kBlobs, std::move(packet),
                scope_.Bind([this, upload_id] {
                  active_uploads_.erase(upload_id);
                  StartUploads();
                }));
}

void BlobExchange::DisconnectPeer(const Address& peer) {
  network_.Disconnect(peer, Channel::kBlobs);
  std::erase_if(queued_uploads_, [&](const Upload& upload) { return upload.peer == peer; });
  std::erase_if(active_uploads_, [&](const auto& entry) { return entry.second.peer == peer; });
  for (auto& [key, download] : downloads_) {
    if (download.source && download.source->address == peer) download.source.reset();
  }
}

// Returns the sources whose partial packet has grown since the last call. Its blob is not known
// yet, so the growth is divided among the downloads that wait for the source.
std::map<Address, uint64_t> BlobExchange::MeasureBytesPerDownload() {
  std::map<Address, uint64_t> download_counts;
  for (const auto& [key, download] : downloads_) {
    if (download.source) ++download_counts[download.source->address];
  }
  std::map<Address, uint64_t> previous_sizes = std::exchange(partial_packet_sizes_, {});
  std::map<Address, uint64_t> byte_counts;
  for (const auto& [source, download_count] : download_counts) {
    const uint64_t size = network_.GetPartialPacketSize(source, Channel::kBlobs);
    partial_packet_sizes_[source] = size;
    if (size > previous_sizes[source])
      byte_counts[source] = (size - previous_sizes[source]) / download_count;
  }
  return byte_counts;
}

// Locating a blob again reveals that its source has died, long before the timeout.
void BlobExchange::Tick() {
  for (const Address& peer : network_.ListStalledPeers(Channel::kBlobs, kPeerStallTimeout)) {
    DisconnectPeer(peer);
    backoff_ends_[peer] = loop_.GetTime() + kSourceBackoff;
  }
  StartUploads();
  const std::map<Address, uint64_t> byte_counts = MeasureBytesPerDownload();
  std::vector<Digest> digests;
  for (auto& [key, download] : downloads_) {
    // A local read that lasts until the second tick may be on a stalled disk.
    if (std::exchange(download.is_reading_locally, false)) continue;
    const bool is_receiving = download.source && byte_counts.contains(download.source->address);
    if (is_receiving) download.received_bytes += byte_counts.at(download.source->address);
    // A second request to the only source would just make it send the chunk twice.
    const bool is_timeout_paused = is_receiving && download.sources.size() == 1;
    if (download.source && !is_timeout_paused &&
        ++download.waited_seconds > download.timeout_seconds) {
      backoff_ends_[download.source->address] = loop_.GetTime() + kSourceBackoff;
      download.source.reset();
      download.timeout_seconds = std::min(download.timeout_seconds * 2, kMaxDownloadTimeoutSeconds);
    }
    digests.push_back(key.digest);
  }
  if (!digests.empty()) locate_(digests);
  loop_.PostAfter(kExchangeTickInterval, scope_.Bind([this] { Tick(); }));
}

}  // namespace dsgd
