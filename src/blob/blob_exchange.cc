#include "blob/blob_exchange.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/proto.h"
#include "base/release_handle.h"
#include "blob/transfer_budget.h"
#include "protocol/blob_key.h"

namespace dsgd {
namespace {

constexpr Duration kExchangeTickInterval = std::chrono::seconds(1);
constexpr Duration kPeerStallTimeout = std::chrono::seconds(3);
constexpr uint64_t kMaxDownloadTimeoutSeconds = 600;
constexpr size_t kMaxActiveUploads = 8;
constexpr ptrdiff_t kMaxActiveUploadsPerPeer = 4;

Packet MakeTransferPacket(const Digest& digest, bool is_reply) {
  proto::blob::Transfer transfer;
  EncodeBlobKey(digest, transfer.mutable_key());
  transfer.set_is_reply(is_reply);
  return {.header = transfer.SerializeAsString()};
}

}  // namespace

BlobExchange::BlobExchange(EventLoop& loop, Network& network, Executor& executor, BlobStore& store,
                           uint64_t memory_limit_bytes,
                           std::function<void(const std::vector<Digest>&)> locate)
    : loop_(loop),
      network_(network),
      executor_(executor),
      store_(store),
      max_upload_bytes_(GetBlobTransferBudget(memory_limit_bytes)),
      locate_(std::move(locate)) {
  network_.SetReceiver(Channel::kBlobs, [this](const Address& sender, const Packet& packet) {
    ReceivePacket(sender, packet);
  });
  loop_.PostAfter(kExchangeTickInterval, scope_.Bind([this] { Tick(); }));
}

BlobExchange::~BlobExchange() { network_.SetReceiver(Channel::kBlobs, {}); }

ReleaseHandle BlobExchange::Fetch(const Digest& digest, std::function<void(Buffer)> on_fetched,
                                  Executor* executor) {
  const auto [download, is_new] = downloads_.try_emplace(digest);
  const uint64_t id = next_id_++;
  download->second.callbacks.emplace(id, std::move(on_fetched));
  if (executor != nullptr) download->second.executor = executor;
  if (is_new) {
    store_.Read(digest, scope_.Bind([this, digest](const std::optional<Buffer>& content) {
      if (content) return FinishDownload(digest, *content);
      const auto found = downloads_.find(digest);
      if (found == downloads_.end()) return;
      found->second.is_reading_locally = false;
      locate_({digest});
    }));
  }
  return MakeReleaseHandle(scope_.Bind([this, digest, id] {
    const auto found = downloads_.find(digest);
    if (found == downloads_.end()) return;
    const auto callback = found->second.callbacks.extract(id);  // Destroyed last.
    if (found->second.callbacks.empty()) downloads_.erase(found);
  }));
}

void BlobExchange::SetSources(const Digest& digest, const std::vector<BlobSource>& sources) {
  const auto found = downloads_.find(digest);
  if (found == downloads_.end() || sources.empty()) return;
  Download& download = found->second;
  if (download.source && std::ranges::count(sources, *download.source) > 0) return;
  // Readers of one blob start at different sources.
  const Address& local_address = network_.GetLocalAddress();
  const uint64_t first_index = HashBytes(local_address.data(), local_address.size(), digest.low);
  download.source = sources[(first_index + download.attempt_count++) % sources.size()];
  download.waited_seconds = 0;
  network_.Send(download.source->address, Channel::kBlobs, MakeTransferPacket(digest, false));
}

void BlobExchange::ReceivePacket(const Address& sender, const Packet& packet) {
  const auto transfer = ParseProto<proto::blob::Transfer>(packet.header);
  const Digest digest = DecodeBlobKey(transfer.key());
  if (!transfer.is_reply()) {
    const std::vector<BlobCopy> copies = store_.ListCopies(digest, 1);
    const Upload upload{sender, digest,
                        !copies.empty() && copies[0].digest == digest ? copies[0].size : 0};
    if (std::ranges::count(queued_uploads_, upload) == 0) queued_uploads_.push_back(upload);
    StartUploads();
  } else if (packet.attachments.empty()) {
    AbandonSource(sender, digest);
  } else if (downloads_.contains(digest)) {
    ReceiveContent(sender, digest, packet.attachments.front());
  }
}

void BlobExchange::ReceiveContent(const Address& sender, const Digest& digest,
                                  const Buffer& content) {
  auto is_intact = std::make_shared<bool>(false);
  Executor* executor = downloads_.at(digest).executor;
  RunInBackground(
      executor != nullptr ? *executor : executor_, loop_,
      [digest, content, is_intact] { *is_intact = Digest::Compute(content.AsText()) == digest; },
      scope_.Bind([this, sender, digest, content, is_intact](const std::optional<Error>&) {
        if (!*is_intact) return AbandonSource(sender, digest);
        FinishDownload(digest, content);
      }));
}

void BlobExchange::AbandonSource(const Address& sender, const Digest& digest) {
  const auto found = downloads_.find(digest);
  if (found == downloads_.end()) return;
  Download& download = found->second;
  if (!download.source || download.source->address != sender) return;
  download.source.reset();
  // Once each of three holders has been tried, retry only at the pace of the tick.
  if (download.attempt_count < 3) locate_({digest});
}

// A callback may release or start other fetches of the same blob.
void BlobExchange::FinishDownload(const Digest& digest, const Buffer& content) {
  for (auto found = downloads_.find(digest); found != downloads_.end();
       found = downloads_.find(digest)) {
    auto& callbacks = found->second.callbacks;
    const auto callback = callbacks.extract(callbacks.begin());
    if (callbacks.empty()) downloads_.erase(found);
    callback.mapped()(content);
  }
}

// A second peer may exceed the budget by one blob, so that one slow receiver blocks no other.
bool BlobExchange::CanStartUpload(const Address& peer) const {
  uint64_t byte_count = 0;
  size_t peer_upload_count = 0;
  std::set<Address> peers;
  for (const auto& [id, upload] : active_uploads_) {
    byte_count += upload.size;
    peer_upload_count += upload.peer == peer ? 1 : 0;
    peers.insert(upload.peer);
  }
  return std::cmp_less(peer_upload_count, kMaxActiveUploadsPerPeer) &&
         (byte_count < max_upload_bytes_ || (peer_upload_count == 0 && peers.size() == 1));
}

void BlobExchange::StartUploads() {
  auto upload = queued_uploads_.begin();
  while (upload != queued_uploads_.end() && active_uploads_.size() < kMaxActiveUploads) {
    if (!CanStartUpload(upload->peer)) {
      ++upload;
      continue;
    }
    const uint64_t id = next_id_++;
    active_uploads_.emplace(id, *upload);
    store_.Read(upload->digest, scope_.Bind([this, id](std::optional<Buffer> content) {
      SendUpload(id, std::move(content));
    }));
    upload = queued_uploads_.erase(upload);
  }
}

void BlobExchange::SendUpload(uint64_t upload_id, std::optional<Buffer> content) {
  const auto upload = active_uploads_.find(upload_id);
  if (upload == active_uploads_.end()) return;
  Packet packet = MakeTransferPacket(upload->second.digest, true);
  if (content) packet.attachments.push_back(std::move(*content));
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
  for (auto& [digest, download] : downloads_) {
    if (download.source && download.source->address == peer) download.source.reset();
  }
}

// Locating a blob again reveals that its source has died, long before the timeout.
void BlobExchange::Tick() {
  for (const Address& peer : network_.ListStalledPeers(Channel::kBlobs, kPeerStallTimeout)) {
    DisconnectPeer(peer);
  }
  StartUploads();
  std::vector<Digest> digests;
  for (auto& [digest, download] : downloads_) {
    // A local read that lasts until the second tick may be on a stalled disk.
    if (std::exchange(download.is_reading_locally, false)) continue;
    if (download.source && ++download.waited_seconds > download.timeout_seconds) {
      download.source.reset();
      download.timeout_seconds = std::min(download.timeout_seconds * 2, kMaxDownloadTimeoutSeconds);
    }
    digests.push_back(digest);
  }
  if (!digests.empty()) locate_(digests);
  loop_.PostAfter(kExchangeTickInterval, scope_.Bind([this] { Tick(); }));
}

}  // namespace dsgd
