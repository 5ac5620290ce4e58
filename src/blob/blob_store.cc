#include "blob/blob_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "blob/blob_names.h"

namespace dsgd {
namespace {

// Time is counted in ticks, so that a pause of the process is not mistaken for a stalled disk.
constexpr Duration kStoreTickInterval = std::chrono::seconds(1);
constexpr uint64_t kProbeIntervalSeconds = 10;
constexpr uint64_t kListingIntervalSeconds = 10;
// The disk is stalled if no task ends for this long, plus the time that the unfinished tasks take
// at the slowest acceptable rate.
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

void WriteSyncedFile(Disk& disk, const std::string& name, const Buffer& content) {
  try {
    disk.WriteFile(name, content);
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
  Verify(digest, [=, this](const std::optional<Buffer>& stored) {
    if (!stored || !copies_.contains(digest)) return StartWrite(digest, content, on_written);
    handler_.on_added({AddCopy(digest, content.size())});
    if (on_written) on_written();
  });
}

void BlobStore::StartWrite(const Digest& digest, Buffer content, std::function<void()> on_written) {
  if (on_written) write_callbacks_.emplace(digest, std::move(on_written));
  const bool is_new =
      pending_writes_.insert_or_assign(digest, PendingWrite{std::move(content), next_copy_id_++})
          .second;
  if (is_new && is_loaded_) WriteTemporaryFile(digest);
}

void BlobStore::Remove(const Digest& digest, uint64_t copy_id) {
  // A task may be running, so ResumeWrites erases the write.
  const auto write = pending_writes_.find(digest);
  if (write != pending_writes_.end() && write->second.id == copy_id)
    write->second.is_cancelled = true;
  const auto copy = copies_.find(digest);
  if (copy == copies_.end() || copy->second.id != copy_id) return;
  copies_.erase(copy);
  pending_removals_.insert(digest);
  UpdateDirectory();
}

void BlobStore::Read(const Digest& digest, std::function<void(std::optional<Buffer>)> on_read) {
  ReadCopy(digest, /*bypasses_cache=*/false, std::move(on_read));
}

void BlobStore::Verify(const Digest& digest, std::function<void(std::optional<Buffer>)> on_read) {
  ReadCopy(digest, /*bypasses_cache=*/true, std::move(on_read));
}

void BlobStore::ReadCopy(const Digest& digest, bool bypasses_cache,
                         std::function<void(std::optional<Buffer>)> on_read) {
  const auto copy = copies_.find(digest);
  if (copy == copies_.end()) {
    loop_.Post(scope_.Bind([on_read = std::move(on_read)] { on_read(std::nullopt); }));
    return;
  }
  auto content = std::make_shared<std::optional<Buffer>>();
  RunDiskTask(
      reads_, copy->second.size,
      [&disk = disk_, digest, content, bypasses_cache] {
        if (bypasses_cache) disk.DropCachedContent(GetBlobName(digest));
        *content = ReadVerifiedFile(disk, digest);
      },
      [this, digest, copy_id = copy->second.id, content,
       on_read = std::move(on_read)](const std::optional<Error>& error) {
        RecordReadOutcome(digest, copy_id, error);
        on_read(std::move(*content));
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

Buffer BlobStore::ReadVerifiedFile(Disk& disk, const Digest& digest) {
  Buffer content = disk.ReadFile(GetBlobName(digest));
  if (Digest::Compute(content.AsText()) != digest) {
    throw Error(ErrorCode::kCorruption, "blob {} does not match its digest", digest.ToHex());
  }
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
        activity.seconds_without_progress = 0;
        done(std::move(error));
      }));
}

void BlobStore::LoadInventory() {
  auto found = std::make_shared<std::map<Digest, uint64_t>>();
  auto list_blobs = [&disk = disk_, found] {
    const std::vector<FileEntry> files = disk.ListFiles();
    for (const FileEntry& file : files) {
      if (file.name.ends_with(kTemporarySuffix)) disk.RemoveFile(file.name);
    }
    *found = GetBlobSizes(files);
    RemoveOwnerMarkers(disk, [&](const Digest& digest) { return !found->contains(digest); });
    disk.SyncDirectory();  // The previous process may have ended between a rename and its sync.
  };
  RunDiskTask(writes_, 0, list_blobs, [this, found](const std::optional<Error>& error) {
    if (error) return RecordWriteError(*error);
    is_loaded_ = true;
    for (const auto& [digest, size] : *found) AddCopy(digest, size);
    handler_.on_loaded();
    for (const auto& [digest, write] : pending_writes_) WriteTemporaryFile(digest);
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
  const Buffer& content = pending_writes_.at(digest).content;
  auto write_file = [&disk = disk_, digest, content] {
    DSGD_CHECK(Digest::Compute(content.AsText()) == digest, "blob {}", digest.ToHex());
    WriteSyncedFile(disk, GetTemporaryName(digest), content);
  };
  RunDiskTask(writes_, content.size(), write_file,
              [this, digest](const std::optional<Error>& error) {
                if (error) return RecordWriteError(*error);
                pending_renames_.push_back(digest);
                UpdateDirectory();
              });
}

// One task at a time changes blob names, so a removal cannot overtake a later write of the same
// digest, and all files that became ready meanwhile share one directory sync.
void BlobStore::UpdateDirectory() {
  if (is_updating_directory_ || (pending_renames_.empty() && pending_removals_.empty())) return;
  is_updating_directory_ = true;
  const std::vector<Digest> renames = std::exchange(pending_renames_, {});
  std::set<Digest> removals = std::exchange(pending_removals_, {});
  std::erase_if(removals, [this](const Digest& digest) { return copies_.contains(digest); });
  auto update_names = [&disk = disk_, renames, removals, owner = handler_.get_owner()] {
    for (const Digest& digest : removals) disk.RemoveFile(GetBlobName(digest));
    if (!removals.empty()) {
      RemoveOwnerMarkers(disk, [&](const Digest& digest) { return removals.contains(digest); });
    }
    for (const Digest& digest : renames) {
      if (!owner.empty()) disk.WriteFile(GetOwnerMarkerName(digest, owner), {});
      disk.RenameFile(GetTemporaryName(digest), GetBlobName(digest));
    }
    if (!renames.empty()) disk.SyncDirectory();
  };
  RunDiskTask(
      writes_, 0, update_names, [this, renames, removals](const std::optional<Error>& error) {
        is_updating_directory_ = false;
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
  auto write_probe = [&disk = disk_] {
    WriteSyncedFile(disk, kProbeFileName, Buffer::CopyFrom(std::string(4096, 'p')));
    disk.RemoveFile(kProbeFileName);
  };
  RunDiskTask(writes_, 0, write_probe, [this](const std::optional<Error>& error) {
    if (error) return RecordWriteError(*error);
    if (pending_writes_.empty()) write_error_.clear();
    UpdateFault();
  });
}

BlobCopy BlobStore::AddCopy(const Digest& digest, uint64_t size) {
  copies_[digest] = {.id = next_copy_id_, .size = size};
  return {digest, next_copy_id_++, size};
}

void BlobStore::RecordReadOutcome(const Digest& digest, uint64_t copy_id,
                                  const std::optional<Error>& error) {
  const auto copy = copies_.find(digest);
  if (copy == copies_.end() || copy->second.id != copy_id) return;
  if (!error) {
    if (!copy->second.is_readable) handler_.on_added({AddCopy(digest, copy->second.size)});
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
    write_error_ = fmt::format("disk {}: {}", is_full ? "full" : "error", error.what());
  }
  UpdateFault();
}

void BlobStore::Tick() {
  ++tick_count_;
  for (Activity* activity : {&reads_, &writes_}) {
    if (activity->task_count > 0) ++activity->seconds_without_progress;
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
  pending_renames_.clear();
  UpdateDirectory();
  for (const auto& [digest, write] : pending_writes_) {
    if (write.is_cancelled) PostWriteCallbacks(digest);
  }
  std::erase_if(pending_writes_, [](const auto& entry) { return entry.second.is_cancelled; });
  for (const auto& [digest, write] : pending_writes_) {
    unusable_copies_.push_back({digest, write.id, write.content.size()});
    WriteTemporaryFile(digest);
  }
  const bool is_probe_due = !write_error_.empty() || tick_count_ % kProbeIntervalSeconds == 0;
  if (is_probe_due && pending_writes_.empty()) ProbeDisk();
  if (is_listing_due_ && !is_updating_directory_) FindUnknownFiles();
}

void BlobStore::UpdateFault() {
  const uint64_t timeout_seconds =
      kStallTimeoutSeconds + (reads_.byte_count + writes_.byte_count) / kSlowestDiskBytesPerSecond;
  const bool is_stalled =
      std::max(reads_.seconds_without_progress, writes_.seconds_without_progress) > timeout_seconds;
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
  Verify(copy->first,
         [this, was_readable = copy->second.is_readable](const std::optional<Buffer>& content) {
           is_scrub_read_running_ = false;
           // Other reads are free, so that the loss or the return of a volume is reported at once.
           if (content && was_readable)
             scrub_budget_bytes_ -= std::max<int64_t>(std::ssize(*content), kMinScrubCostBytes);
           ScrubNextCopy();
         });
}

}  // namespace dsgd
