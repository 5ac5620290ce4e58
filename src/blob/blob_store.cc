#include "blob/blob_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <memory>
#include <utility>

#include "blob/blob_names.h"

namespace dsgd {
namespace {

// Time is counted in ticks, so that a pause of the process is not mistaken for a stalled disk.
constexpr Duration kStoreTickInterval = std::chrono::seconds(1);
constexpr uint64_t kProbeIntervalSeconds = 10;
constexpr uint64_t kListingIntervalSeconds = 10;
constexpr uint64_t kCapacityToleranceDivisor = 32;
// The disk is stalled if no read, or no write, ends for this long, plus the time that the tasks
// ahead of it take at the slowest acceptable rate.
constexpr uint64_t kStallTimeoutSeconds = 15;
constexpr uint64_t kSlowestDiskBytesPerSecond = 10 << 20;

constexpr uint64_t kMinScrubCycleSeconds = 10;
constexpr int64_t kScrubBytesPerSecond = 8 << 20;
constexpr int64_t kMinScrubCostBytes = 64 << 10;

constexpr std::string_view kTemporarySuffix = ".tmp";

std::string GetTemporaryName(const Digest& digest) {
  return digest.ToHex().append(kTemporarySuffix);
}

// Removes the markers, of any owner, of the blobs for which `is_removed` returns true.
void RemoveOwnerMarkers(Disk& disk, const std::function<bool(const Digest&)>& is_removed) {
  for (const FileEntry& file : disk.ListFiles()) {
    const std::optional<Digest> digest = ParseOwnerMarkerName(file.name);
    if (digest && is_removed(*digest)) disk.RemoveFile(file.name);
  }
}

// Writes `content` `repeat_count` times.
void WriteSyncedFile(Disk& disk, const std::string& name, const Buffer& content,
                     uint64_t repeat_count = 1) {
  try {
    disk.WriteFile(name, content);
    for (uint64_t index = 1; index < repeat_count; ++index) {
      disk.WriteFileRange(name, index * content.size(), content);
    }
    disk.SyncFile(name);
  } catch (const Error&) {
    disk.RemoveFile(name);
    throw;
  }
}

}  // namespace

BlobStore::BlobStore(EventLoop& loop, Disk& disk, Executor& executor, Handler handler)
    : loop_(loop), disk_(disk), executor_(executor), handler_(std::move(handler)) {
  LoadInventory();
  loop_.PostAfter(kStoreTickInterval, scope_.Bind([this] { Tick(); }));
}

// An intact copy only gets a new id, because the disk may have no room for a second one.
void BlobStore::Write(const Digest& digest, Buffer content, std::function<void()> on_written) {
  if (!copies_.contains(digest))
    return StartWrite(digest, std::move(content), std::move(on_written));
  RenewCopy(digest, [=, this](bool is_intact) {
    if (!is_intact) return StartWrite(digest, content, on_written);
    if (on_written) on_written();
  });
}

void BlobStore::RenewCopy(const Digest& digest, const std::function<void(bool)>& on_verified) {
  Verify(digest, [=, this](bool is_intact) {
    is_intact = is_intact && copies_.contains(digest);
    if (is_intact) handler_.on_added({AddCopy(digest, copies_.at(digest).size)});
    on_verified(is_intact);
  });
}

std::shared_ptr<const PartialCopy> BlobStore::CreatePartialCopy(const Digest& digest) {
  const std::string name =
      fmt::format("{}-{}{}", digest.ToHex(), next_copy_id_++, kTemporarySuffix);
  auto copy = std::make_shared<const PartialCopy>(PartialCopy{digest, name});
  partial_copies_.emplace(name, copy);
  return copy;
}

void BlobStore::WriteChunk(const std::shared_ptr<const PartialCopy>& copy, const BlobChunk& chunk,
                           const ChunkCallback& on_written) {
  if (!is_loaded_) {  // LoadInventory would remove the file.
    return loop_.Post(scope_.Bind(std::bind_front(
        on_written, Error(ErrorCode::kUnavailable, "the blob directory has not been listed"))));
  }
  auto write_chunk = [&disk = disk_, copy, chunk] {
    disk.WriteFileRange(copy->temporary_name, chunk.offset, chunk.content);
    if (!chunk.IsLast()) return;
    BlobFileReader(disk, copy->temporary_name, copy->digest).VerifyFile();
    disk.SyncFile(copy->temporary_name);
  };
  const auto finish_write = [this, copy, size = chunk.blob_size, is_last = chunk.IsLast(),
                             on_written](const std::optional<Error>& error) {
    if (!error && is_last) {
      verified_copies_.push_back({copy, size, on_written});
      return UpdateDirectory();
    }
    if (error && error->GetCode() != ErrorCode::kCorruption) {
      pending_writes_.try_emplace(
          copy->digest, PendingWrite{.id = next_copy_id_++, .size = size, .is_probe = true});
      RecordWriteError(*error);
    }
    on_written(error);
  };
  RunDiskTask(writes_, chunk.IsLast() ? chunk.blob_size : chunk.content.size(), write_chunk,
              finish_write);
}

void BlobStore::RemoveAbandonedCopies() {
  for (const auto& [name, copy] : partial_copies_) {
    if (!copy.expired()) continue;
    RunDiskTask(
        writes_, 0, [&disk = disk_, name] { disk.RemoveFile(name); },
        [this, name](const std::optional<Error>& error) {
          if (error) return RecordWriteError(*error);
          partial_copies_.erase(name);
        });
  }
}

void BlobStore::StartWrite(const Digest& digest, Buffer content, std::function<void()> on_written) {
  if (on_written) write_callbacks_.emplace(digest, std::move(on_written));
  const uint64_t size = content.size();
  const bool is_new =
      pending_writes_
          .insert_or_assign(digest, PendingWrite{std::move(content), next_copy_id_++, size})
          .second;
  if (!is_new || !is_loaded_) return;
  queued_writes_.push_back(digest);
  StartQueuedWrites();
}

const Buffer* BlobStore::FindPendingContent(const Digest& digest) const {
  const auto write = pending_writes_.find(digest);
  return write == pending_writes_.end() || write->second.is_probe ? nullptr
                                                                  : &write->second.content;
}

std::vector<BlobCopy> BlobStore::ListPendingWrites() const {
  std::vector<BlobCopy> writes;
  for (const auto& [digest, write] : pending_writes_) {
    if (write_error_.empty() && !write.is_cancelled)
      writes.push_back({digest, write.id, write.size});
  }
  return writes;
}

// No write may be queued or running.
void BlobStore::QueuePendingWrites() {
  for (const auto& [digest, write] : pending_writes_) queued_writes_.push_back(digest);
  StartQueuedWrites();
}

void BlobStore::StartQueuedWrites() {
  const size_t max_running_count = std::max<size_t>(executor_.GetThreadCount(), 3) - 1;
  while (!queued_writes_.empty() && running_write_count_ < max_running_count) {
    const Digest digest = queued_writes_.front();
    queued_writes_.pop_front();
    if (pending_writes_.at(digest).is_probe) {
      ProbeSpace(digest);
    } else {
      WriteTemporaryFile(digest);
    }
  }
}

void BlobStore::Remove(const Digest& digest, uint64_t copy_id) {
  const auto write = pending_writes_.find(digest);
  if (write != pending_writes_.end() && write->second.id == copy_id) {
    if (std::erase(queued_writes_, digest) > 0) {
      pending_writes_.erase(write);
      PostWriteCallbacks(digest);
    } else {
      write->second.is_cancelled = true;  // A task may be running, so ResumeWrites erases it.
    }
  }
  const auto copy = copies_.find(digest);
  if (copy == copies_.end() || copy->second.id != copy_id) return;
  copies_.erase(copy);
  pending_removals_.insert(digest);
  UpdateDirectory();
}

void BlobStore::Read(const Digest& digest, std::function<void(std::optional<Buffer>)> on_read,
                     bool is_read_once) {
  if (const Buffer* pending = FindPendingContent(digest))
    return loop_.Post(scope_.Bind(std::bind_front(std::move(on_read), *pending)));
  auto content = std::make_shared<std::optional<Buffer>>();
  ReadCopy(
      digest,
      [&disk = disk_, digest, content, is_read_once] {
        return content->emplace(ReadVerifiedFile(disk, digest, is_read_once)).size();
      },
      [content, on_read = std::move(on_read)](bool /*is_intact*/) {
        on_read(std::move(*content));
      });
}

void BlobStore::ReadChunk(const Digest& digest, uint64_t offset, uint64_t max_size,
                          const std::function<void(std::optional<BlobChunk>)>& on_read) {
  if (const Buffer* pending = FindPendingContent(digest); pending && offset < pending->size()) {
    const Buffer content = pending->Slice(offset, std::min(max_size, pending->size() - offset));
    return loop_.Post(
        scope_.Bind(std::bind_front(on_read, BlobChunk{content, offset, pending->size()})));
  }
  const auto copy = copies_.find(digest);
  if (copy == copies_.end() || (offset == 0 && copy->second.size <= max_size)) {
    return Read(digest, [on_read](const std::optional<Buffer>& content) {
      on_read(content ? std::optional(BlobChunk{*content, 0, content->size()}) : std::nullopt);
    });
  }
  if (!copy->second.is_readable || offset >= copy->second.size) {
    return loop_.Post(scope_.Bind([on_read] { on_read(std::nullopt); }));
  }
  const auto chunk = std::make_shared<BlobChunk>(BlobChunk{{}, offset, copy->second.size});
  const uint64_t size = std::min(max_size, chunk->blob_size - offset);
  auto read_chunk = [&disk = disk_, digest, chunk, size] {
    chunk->content = disk.ReadFileRange(GetBlobName(digest), chunk->offset, size);
    if (chunk->content.size() < size) {
      throw Error(ErrorCode::kCorruption, "blob {} has fewer than {} bytes", digest.ToHex(),
                  chunk->blob_size);
    }
  };
  RunDiskTask(reads_, size, read_chunk,
              [=, this, copy_id = copy->second.id](const std::optional<Error>& error) {
                if (!error) return on_read(std::move(*chunk));
                RecordReadOutcome(digest, copy_id, 0, error);
                on_read(std::nullopt);
              });
}

void BlobStore::Verify(const Digest& digest, std::function<void(bool)> on_verified) {
  const auto verify_file = [&disk = disk_, digest] {
    disk.DropCachedContent(GetBlobName(digest));
    return OpenFile(disk, digest).VerifyFile();
  };
  ReadCopy(digest, verify_file, std::move(on_verified));
}

// `read_and_verify` returns the size of the blob.
void BlobStore::ReadCopy(const Digest& digest, std::function<uint64_t()> read_and_verify,
                         std::function<void(bool)> on_read) {
  const auto copy = copies_.find(digest);
  if (copy == copies_.end()) {
    loop_.Post(scope_.Bind([on_read = std::move(on_read)] { on_read(false); }));
    return;
  }
  auto size = std::make_shared<uint64_t>();
  RunDiskTask(
      reads_, copy->second.size,
      [size, read_and_verify = std::move(read_and_verify)] { *size = read_and_verify(); },
      [this, digest, copy_id = copy->second.id, size,
       on_read = std::move(on_read)](const std::optional<Error>& error) {
        RecordReadOutcome(digest, copy_id, *size, error);
        on_read(!error);
      });
}

std::vector<BlobCopy> BlobStore::ListCopies(const Digest& first, size_t limit) const {
  std::vector<BlobCopy> copies;
  for (auto entry = copies_.lower_bound(first); entry != copies_.end() && copies.size() < limit;
       ++entry) {
    const auto& [digest, copy] = *entry;
    if (copy.is_readable) copies.push_back({digest, copy.id, copy.size});
  }
  return copies;
}

BlobFileReader BlobStore::OpenFile(Disk& disk, const Digest& digest) {
  return {disk, GetBlobName(digest), digest};
}

Buffer BlobStore::ReadVerifiedFile(Disk& disk, const Digest& digest, bool is_read_once) {
  const std::string name = GetBlobName(digest);
  Buffer content = is_read_once ? disk.ReadFileOnce(name) : disk.ReadFile(name);
  RequireBlobDigest(Digest::Compute(content.AsText()), digest);
  return content;
}

void BlobStore::RunDiskTask(Activity& activity, uint64_t byte_count, std::function<void()> work,
                            std::function<void(std::optional<Error>)> done) {
  ++activity.task_count;
  activity.byte_count += byte_count;
  RunInBackground(
      executor_, loop_, std::move(work),
      scope_.Bind([&activity, byte_count, done = std::move(done)](std::optional<Error> error) {
        --activity.task_count;
        activity.byte_count -= byte_count;
        activity.seconds_without_progress = activity.max_awaited_bytes = 0;
        done(std::move(error));
      }));
}

void BlobStore::LoadInventory() {
  auto found = std::make_shared<std::map<Digest, uint64_t>>();
  auto free_bytes = std::make_shared<uint64_t>();
  auto list_blobs = [&disk = disk_, found, free_bytes] {
    const std::vector<FileEntry> files = disk.ListFiles();
    for (const FileEntry& file : files) {
      if (file.name.ends_with(kTemporarySuffix)) disk.RemoveFile(file.name);
    }
    *found = GetBlobSizes(files);
    RemoveOwnerMarkers(disk, [&](const Digest& digest) { return !found->contains(digest); });
    disk.SyncDirectory();  // The previous process may have ended between a rename and its sync.
    *free_bytes = disk.GetFreeBytes();
  };
  RunDiskTask(writes_, 0, list_blobs, [this, found, free_bytes](const std::optional<Error>& error) {
    if (error) return RecordWriteError(*error);
    is_loaded_ = true;
    for (const auto& [digest, size] : *found) AddCopy(digest, size);
    UpdateCapacity(*free_bytes);
    handler_.on_loaded();
    QueuePendingWrites();
  });
}

// It excludes UpdateDirectory, so that the listing has no file that has since been removed.
void BlobStore::FindUnknownFiles() {
  is_listing_due_ = false;
  is_updating_directory_ = true;
  auto sizes = std::make_shared<std::map<Digest, uint64_t>>();
  RunDiskTask(
      writes_, 0, [&disk = disk_, sizes] { *sizes = GetBlobSizes(disk.ListFiles()); },
      [this, sizes](const std::optional<Error>& error) {
        is_updating_directory_ = false;
        if (error) RecordWriteError(*error);
        AddFoundFiles(*sizes);
        UpdateDirectory();
      });
}

void BlobStore::AddFoundFiles(const std::map<Digest, uint64_t>& sizes) {
  std::set<Digest> digests;
  for (const auto& [digest, size] : sizes) {
    if (!copies_.contains(digest) && !pending_writes_.contains(digest) &&
        !pending_removals_.contains(digest)) {
      digests.insert(digest);
    }
  }
  if (digests.empty()) return;
  is_listing_due_ = !handler_.accept_found(digests);
  if (is_listing_due_) return;
  spdlog::info("{} blobs have appeared in the blob directory", digests.size());
  std::vector<BlobCopy> copies;
  copies.reserve(digests.size());
  for (const Digest& digest : digests) copies.push_back(AddCopy(digest, sizes.at(digest)));
  handler_.on_found(copies);
}

void BlobStore::WriteTemporaryFile(const Digest& digest) {
  ++running_write_count_;
  const Buffer& content = pending_writes_.at(digest).content;
  auto write_file = [&disk = disk_, digest, content] {
    DSGD_CHECK(Digest::Compute(content.AsText()) == digest, "blob {}", digest.ToHex());
    WriteSyncedFile(disk, GetTemporaryName(digest), content);
  };
  RunDiskTask(writes_, content.size(), write_file,
              [this, digest](const std::optional<Error>& error) {
                --running_write_count_;
                if (error) {
                  RecordWriteError(*error);
                } else {
                  pending_renames_.push_back(digest);
                  UpdateDirectory();
                }
                StartQueuedWrites();
              });
}

void BlobStore::ProbeSpace(const Digest& digest) {
  const uint64_t size = pending_writes_.at(digest).size;
  auto write_probe = [&disk = disk_, name = GetTemporaryName(digest), size] {
    const uint64_t chunk_count = size / kFileChunkBytes + 1;
    WriteSyncedFile(disk, name, Buffer::CopyFrom(std::string(size / chunk_count, 'p')),
                    chunk_count);
    disk.RemoveFile(name);
  };
  RunDiskTask(writes_, size, write_probe, [this, digest](const std::optional<Error>& error) {
    if (error) return RecordWriteError(*error);
    if (pending_writes_.at(digest).is_probe) pending_writes_.erase(digest);
  });
}

// One task at a time changes blob names, so a removal cannot overtake a later write of the same
// digest, and all files that became ready meanwhile share one directory sync.
void BlobStore::UpdateDirectory() {
  if (is_updating_directory_ ||
      (pending_renames_.empty() && verified_copies_.empty() && pending_removals_.empty()))
    return;
  is_updating_directory_ = true;
  const std::vector<Digest> renames = std::exchange(pending_renames_, {});
  const std::vector<VerifiedCopy> verified = std::exchange(verified_copies_, {});
  std::set<Digest> removals = std::exchange(pending_removals_, {});
  std::erase_if(removals, [this](const Digest& digest) { return copies_.contains(digest); });
  auto update_names = [&disk = disk_, renames, verified, removals, owner = handler_.get_owner()] {
    for (const Digest& digest : removals) disk.RemoveFile(GetBlobName(digest));
    if (!removals.empty()) {
      RemoveOwnerMarkers(disk, [&](const Digest& digest) { return removals.contains(digest); });
    }
    const auto rename_file = [&](const std::string& name, const Digest& digest) {
      if (!owner.empty()) disk.WriteFile(GetOwnerMarkerName(digest, owner), {});
      disk.RenameFile(name, GetBlobName(digest));
    };
    for (const Digest& digest : renames) rename_file(GetTemporaryName(digest), digest);
    for (const VerifiedCopy& copy : verified) {
      rename_file(copy.file->temporary_name, copy.file->digest);
    }
    if (!renames.empty() || !verified.empty()) disk.SyncDirectory();
  };
  RunDiskTask(
      writes_, 0, update_names,
      [this, renames, verified, removals](const std::optional<Error>& error) {
        is_updating_directory_ = false;
        for (const VerifiedCopy& copy : verified) {
          loop_.Post(scope_.Bind(std::bind_front(copy.on_written, error)));
        }
        if (error) {
          pending_removals_.insert(removals.begin(), removals.end());
          return RecordWriteError(*error);
        }
        std::vector<BlobCopy> added;
        added.reserve(renames.size());
        for (const Digest& digest : renames) {
          added.push_back(AddCopy(digest, pending_writes_.extract(digest).mapped().content.size()));
          PostWriteCallbacks(digest);
        }
        for (const VerifiedCopy& copy : verified) {
          added.push_back(AddCopy(copy.file->digest, copy.size));
          partial_copies_.erase(copy.file->temporary_name);
        }
        UpdateDirectory();
        handler_.on_added(added);
      });
}

void BlobStore::PostWriteCallbacks(const Digest& digest) {
  while (auto callback = write_callbacks_.extract(digest)) {
    loop_.Post(scope_.Bind(std::move(callback.mapped())));
  }
}

void BlobStore::ProbeDisk() {
  auto free_bytes = std::make_shared<uint64_t>();
  auto write_probe = [&disk = disk_, free_bytes] {
    WriteSyncedFile(disk, kProbeFileName, Buffer::CopyFrom(std::string(4096, 'p')));
    disk.RemoveFile(kProbeFileName);
    *free_bytes = disk.GetFreeBytes();
  };
  RunDiskTask(writes_, 0, write_probe, [this, free_bytes](const std::optional<Error>& error) {
    if (error) return RecordWriteError(*error);
    if (UpdateCapacity(*free_bytes)) handler_.on_capacity_changed();
    if (pending_writes_.empty()) write_error_.clear();
    UpdateFault();
  });
}

bool BlobStore::UpdateCapacity(uint64_t free_bytes) {
  uint64_t capacity = free_bytes;
  for (const auto& [digest, copy] : copies_) capacity += std::min(copy.size, UINT64_MAX - capacity);
  const auto [low, high] = std::minmax(capacity, capacity_bytes_);
  if (high - low <= high / kCapacityToleranceDivisor) return false;
  capacity_bytes_ = capacity;
  return true;
}

BlobCopy BlobStore::AddCopy(const Digest& digest, uint64_t size) {
  copies_[digest] = {.id = next_copy_id_, .size = size};
  return {digest, next_copy_id_++, size};
}

void BlobStore::RecordReadOutcome(const Digest& digest, uint64_t copy_id, uint64_t size,
                                  const std::optional<Error>& error) {
  const auto copy = copies_.find(digest);
  if (copy == copies_.end() || copy->second.id != copy_id) return;
  if (!error) {
    copy->second.size = size;  // The file may have been listed while it was being copied back.
    if (!copy->second.is_readable) handler_.on_added({AddCopy(digest, size)});
    return;
  }
  if (std::exchange(copy->second.is_readable, false)) {
    spdlog::error("lost the local copy of a blob: {}", error->what());
    handler_.on_lost(digest);
  }
  // A volume may return, and a wrong digest may come from the read instead of the file. So the
  // scrub reads the copy again until the leader has no use for the blob.
  unusable_copies_.push_back({digest, copy_id, copy->second.size});
}

void BlobStore::RecordWriteError(const Error& error) {
  const bool is_full = error.GetCode() == ErrorCode::kResourceExhausted;
  if (write_error_.empty()) {
    write_error_ = fmt::format("{}: {}", is_full ? kDiskFullFault : "disk error", error.what());
  }
  UpdateFault();
}

void BlobStore::Tick() {
  ++tick_count_;
  for (Activity* activity : {&reads_, &writes_}) {
    if (activity->task_count == 0) continue;
    ++activity->seconds_without_progress;
    activity->max_awaited_bytes =
        std::max(activity->max_awaited_bytes, reads_.byte_count + writes_.byte_count);
  }
  UpdateFault();
  is_listing_due_ |= tick_count_ % kListingIntervalSeconds == 0;
  if (writes_.task_count == 0) ResumeWrites();
  if (!unusable_copies_.empty()) handler_.on_unusable(std::exchange(unusable_copies_, {}));
  scrub_budget_bytes_ = std::min(scrub_budget_bytes_ + kScrubBytesPerSecond, kScrubBytesPerSecond);
  if (tick_count_ % kMinScrubCycleSeconds == 0) is_scrub_cycle_running_ = true;
  ScrubNextCopy();
  loop_.PostAfter(kStoreTickInterval, scope_.Bind([this] { Tick(); }));
}

// No write task is running, so every pending write has failed. The fault lasts until they all
// succeed or are cancelled: a disk with room for the probe but not for a blob stays out of service.
void BlobStore::ResumeWrites() {
  if (!is_loaded_) return LoadInventory();
  RemoveAbandonedCopies();
  pending_renames_.clear();
  UpdateDirectory();
  for (const auto& [digest, write] : pending_writes_) {
    if (write.is_cancelled) PostWriteCallbacks(digest);
  }
  std::erase_if(pending_writes_, [](const auto& entry) { return entry.second.is_cancelled; });
  for (const auto& [digest, write] : pending_writes_)
    unusable_copies_.push_back({digest, write.id, write.size, /*is_failed_write=*/true});
  QueuePendingWrites();
  const bool is_probe_due = !write_error_.empty() || tick_count_ % kProbeIntervalSeconds == 0;
  if (is_probe_due && pending_writes_.empty()) ProbeDisk();
  if (is_listing_due_ && !is_updating_directory_) FindUnknownFiles();
}

void BlobStore::UpdateFault() {
  const bool is_stalled =
      std::ranges::any_of(std::array{reads_, writes_}, [](const auto& activity) {
        return activity.seconds_without_progress >
               kStallTimeoutSeconds + activity.max_awaited_bytes / kSlowestDiskBytesPerSecond;
      });
  const std::string fault =
      is_stalled ? "disk stalled: reads or writes do not complete" : write_error_;
  if (fault == fault_) return;
  fault_ = fault;
  if (fault.empty()) {
    spdlog::info("the disk works again");
  } else {
    spdlog::error("{}", fault);
  }
  handler_.on_fault_changed(fault);
}

void BlobStore::ScrubNextCopy() {
  if (!is_scrub_cycle_running_ || is_scrub_read_running_ || scrub_budget_bytes_ <= 0) return;
  const auto copy = scrub_cursor_ ? copies_.upper_bound(*scrub_cursor_) : copies_.begin();
  if (copy == copies_.end()) {
    is_scrub_cycle_running_ = false;
    scrub_cursor_.reset();
    return;
  }
  scrub_cursor_ = copy->first;
  is_scrub_read_running_ = true;
  Verify(copy->first, [this, stored = copy->second](bool is_intact) {
    is_scrub_read_running_ = false;
    // Other reads are free, so that the loss or the return of a volume is reported at once.
    if (is_intact && stored.is_readable)
      scrub_budget_bytes_ -= std::max(static_cast<int64_t>(stored.size), kMinScrubCostBytes);
    ScrubNextCopy();
  });
}

}  // namespace dsgd
