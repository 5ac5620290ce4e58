#include "blob/blob_service.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/proto.h"
#include "blob/blob_exchange.h"
#include "blob/blob_store.h"
#include "protocol/blob_key.h"

namespace dsgd {
namespace {

// All nodes send this many copies to a new leader at once.
constexpr size_t kFirstPageSize = 64;
constexpr Duration kWritingCheckInterval = std::chrono::seconds(1);

proto::blob::Report CreateReport(const std::vector<BlobCopy>& copies) {
  proto::blob::Report report;
  for (const BlobCopy& copy : copies) {
    proto::blob::Copy* added = report.add_added();
    EncodeBlobKey(copy.digest, added->mutable_key());
    added->set_id(copy.id);
    added->set_size(copy.size);
    added->set_is_failed_write(copy.is_failed_write);
  }
  return report;
}

}  // namespace

class BlobService::State {
 public:
  State(EventLoop& loop, Network& network, CoordinatorLink& link, Disk& disk, Executor& executor)
      : loop_(loop),
        link_(link),
        disk_(disk),
        store_(
            loop, disk, executor,
            {.on_added =
                 [this](const std::vector<BlobCopy>& copies) {
                   SendReport(CreateInventoryReport(copies));
                 },
             .on_lost = [this](const Digest& digest) { ReportLost(digest); },
             .on_fault_changed = [&link](const std::string& reason) { link.SetFault(reason); },
             .on_loaded = [this] { StartInventory(); },
             .on_unusable = [this](const std::vector<BlobCopy>& copies) { ReportUnusable(copies); },
             .accept_found =
                 [&link](const auto& digests) { return link.AcceptFoundBlobs(digests); },
             .on_found = [this](const auto& copies) { SendReport(CreateInventoryReport(copies)); },
             .get_owner = [&link] { return link.GetBlobOwner(); },
             .on_capacity_changed = [this] { ReportCapacity(); }}),
        exchange_(
            loop, network, executor, store_, link.GetIdentity().memory_limit_bytes,
            [this](const std::vector<Digest>& digests) { RequestLocations(digests); },
            [this](const Digest& digest) { Verify(digest); }) {
    link_.SetHandler(Topic::kBlobs, {.on_session_started = scope_.Bind([this] { StartSession(); }),
                                     .on_packet = scope_.Bind([this](const Packet& packet) {
                                       ApplyOrders(ParseProto<proto::blob::Orders>(packet.header));
                                       for (const Buffer& query : packet.attachments)
                                         AnswerQuery(query);
                                     })});
    ReportWritingPeriodically();
  }

  BlobStore& GetStore() { return store_; }
  BlobExchange& GetExchange() { return exchange_; }

  void ScanLocalCopy(const Digest& digest, std::unique_ptr<BlobFileReader>& file,
                     const std::function<void(BlobFileReader&)>& scan) {
    try {
      if (!file) file = std::make_unique<BlobFileReader>(BlobStore::OpenFile(disk_, digest));
      BlobFileReader reader = file->CloneAtStart();
      scan(reader);
      reader.VerifyFile();
    } catch (const Error&) {
      // The store reads the file again, since it may have been replaced meanwhile.
      loop_.Post(scope_.Bind([this, digest] { Verify(digest); }));
      throw Error(ErrorCode::kNotFound, "this node has no intact copy of blob {}", digest.ToHex());
    }
  }

 private:
  void StartSession() {
    replications_.clear();
    StartInventory();
  }

  void StartInventory() {
    if (!store_.IsLoaded()) return;
    next_inventory_digest_ = {};
    remaining_copy_count_ = store_.CountCopies();
    ReportNextPage(kFirstPageSize);
  }

  void ReportNextPage(size_t page_size) {
    std::vector<BlobCopy> copies = store_.ListCopies(next_inventory_digest_, page_size + 1);
    if (copies.size() > page_size) {
      next_inventory_digest_ = copies.back().digest;
      copies.pop_back();
      // Writes since the first page can make the count too low.
      remaining_copy_count_ =
          remaining_copy_count_ > page_size ? remaining_copy_count_ - page_size : kFirstPageSize;
    } else {
      remaining_copy_count_ = 0;
    }
    proto::blob::Report report = CreateInventoryReport(copies);
    report.set_remaining_copy_count(remaining_copy_count_);
    report.set_capacity_bytes(store_.GetCapacity());
    SendReport(report);
  }

  proto::blob::Report CreateInventoryReport(const std::vector<BlobCopy>& copies) const {
    proto::blob::Report report = CreateReport(copies);
    for (proto::blob::Copy& copy : *report.mutable_added()) {
      const Digest digest = DecodeBlobKey(copy.key());
      copy.set_is_retained(!link_.MayDeleteBlob(digest));
      copy.set_is_adopted(link_.IsAdoptedBlob(digest));
    }
    return report;
  }

  void AnswerQuery(const Buffer& query) {
    std::vector<BlobCopy> copies;
    for (const Digest& digest : query.AsSpan<Digest>()) {
      const std::vector<BlobCopy> next = store_.ListCopies(digest, 1);
      if (!next.empty() && next.front().digest == digest) copies.push_back(next.front());
    }
    proto::blob::Report report = CreateInventoryReport(copies);
    report.set_answers_query(true);
    SendReport(report);
  }

  void ApplyOrders(const proto::blob::Orders& orders) {
    for (const auto& key : orders.cancel_replication()) replications_.erase(DecodeBlobKey(key));
    for (const auto& key : orders.replicate()) Replicate(DecodeBlobKey(key));
    for (const auto& key : orders.verify()) Verify(DecodeBlobKey(key));
    for (const auto& copy : orders.remove()) {
      const Digest digest = DecodeBlobKey(copy.key());
      if (!copy.is_released() && link_.IsAdoptedBlob(digest)) continue;
      if (link_.MayDeleteBlob(digest, copy.is_released())) store_.Remove(digest, copy.id());
    }
    for (const auto& location : orders.locations()) {
      std::vector<BlobSource> sources;
      for (const auto& source : location.sources()) {
        sources.push_back(
            {source.address(), source.incarnation(), source.is_writing(), source.is_assigned()});
      }
      exchange_.SetSources(DecodeBlobKey(location.key()), sources);
    }
    for (const auto& key : orders.retain()) link_.RetainBlob(DecodeBlobKey(key));
    if (orders.inventory_page_size() > 0) ReportNextPage(orders.inventory_page_size());
  }

  void Replicate(const Digest& digest) {
    replications_[digest] =
        exchange_.StoreCopy(digest, [this, digest] { replications_.erase(digest); });
  }

  // Blobs are verified one at a time, so that they do not delay writes.
  void Verify(const Digest& digest) {
    if (pending_verifications_.insert(digest).second && pending_verifications_.size() == 1) {
      VerifyNextBlob();
    }
  }

  void VerifyNextBlob() {
    if (pending_verifications_.empty()) return;
    const Digest digest = *pending_verifications_.begin();
    store_.Verify(digest, [this, digest](bool is_intact) {
      if (is_intact) {
        proto::blob::Report report;
        EncodeBlobKey(digest, report.add_verified());
        SendReport(report);
      }
      pending_verifications_.erase(digest);
      VerifyNextBlob();
    });
  }

  void ReportCapacity() {
    proto::blob::Report report;
    report.set_capacity_bytes(store_.GetCapacity());
    SendReport(report);
  }

  void ReportLost(const Digest& digest) {
    proto::blob::Report report;
    EncodeBlobKey(digest, report.add_lost());
    SendReport(report);
  }

  void ReportUnusable(const std::vector<BlobCopy>& copies) {
    proto::blob::Report report = CreateReport(copies);
    report.mutable_unusable()->Swap(report.mutable_added());
    SendReport(report);
  }

  void RequestLocations(const std::vector<Digest>& digests) {
    proto::blob::Report report;
    for (const Digest& digest : digests) {
      EncodeBlobKey(digest, report.add_locate());
      if (const uint64_t size = exchange_.GetPartialCopySize(digest); size > 0) {
        proto::blob::Copy* copy = report.add_partial();
        EncodeBlobKey(digest, copy->mutable_key());
        copy->set_size(size);
      }
    }
    SendReport(report);
  }

  // A slow disk may finish no blob for a long time, and a cancelled write is not reported either.
  void ReportWritingPeriodically() {
    proto::blob::Report report = CreateReport(store_.ListPendingWrites());
    report.mutable_pending()->Swap(report.mutable_added());
    if (!report.pending().empty() || store_.HasPendingWrites() != has_reported_writing_)
      SendReport(report);
    loop_.PostAfter(kWritingCheckInterval, scope_.Bind([this] { ReportWritingPeriodically(); }));
  }

  void SendReport(proto::blob::Report report) {
    has_reported_writing_ = store_.HasPendingWrites();
    report.set_is_writing(has_reported_writing_);
    link_.Send(Topic::kBlobs, {.header = report.SerializeAsString()});
  }

  EventLoop& loop_;
  CoordinatorLink& link_;
  Disk& disk_;
  BlobStore store_;
  BlobExchange exchange_;
  std::map<Digest, ReleaseHandle> replications_;
  std::set<Digest> pending_verifications_;
  Digest next_inventory_digest_;
  size_t remaining_copy_count_ = 0;
  bool has_reported_writing_ = false;
  CallbackScope scope_;
};

BlobService::BlobService(EventLoop& loop, Network& network, CoordinatorLink& link, Disk& disk,
                         Executor& disk_executor)
    : state_(std::make_shared<State>(loop, network, link, disk, disk_executor)) {}

BlobService::~BlobService() = default;

void BlobService::Store(const Digest& digest, Buffer content, std::function<void()> on_written) {
  state_->GetStore().Write(digest, std::move(content), std::move(on_written));
}

ReleaseHandle BlobService::Fetch(const Digest& digest, std::function<void(Buffer)> on_fetched,
                                 Executor* executor) {
  return state_->GetExchange().Fetch(digest, std::move(on_fetched), executor);
}

void BlobService::ScanLocalCopy(const Digest& digest,
                                const std::function<void(BlobFileReader&)>& scan) {
  std::unique_ptr<BlobFileReader> file;
  ScanLocalCopy(digest, file, scan);
}

void BlobService::ScanLocalCopy(const Digest& digest, std::unique_ptr<BlobFileReader>& file,
                                const std::function<void(BlobFileReader&)>& scan) {
  state_->ScanLocalCopy(digest, file, scan);
}

}  // namespace dsgd
