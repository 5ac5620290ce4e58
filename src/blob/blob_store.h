// The blobs on one node's disk, one file each, named by the digest of the content.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/event_loop.h"
#include "base/hash.h"
#include "blob/blob_file_reader.h"
#include "storage/disk.h"

namespace dsgd {

// The fault of a full disk starts with this.
inline constexpr std::string_view kDiskFullFault = "disk full";

struct BlobCopy {
  Digest digest;
  // New for each write, so that an order to delete an older copy cannot delete this one.
  uint64_t id = 0;
  uint64_t size = 0;
  bool is_failed_write = false;  // Only for Handler::on_unusable.
};

struct BlobChunk {
  bool IsLast() const { return offset + content.size() == blob_size; }

  Buffer content;
  uint64_t offset = 0;
  uint64_t blob_size = 0;
};

// A copy that is written in chunks.
struct PartialCopy {
  Digest digest;
  std::string temporary_name;
};

// Runs on the event loop, with disk work on `executor`. `disk` must outlive the executor's tasks.
// It scrubs its files, lists them again and probes the disk in the background.
class BlobStore {
 public:
  struct Handler {
    // The copies are durable. They were just written, or have become readable.
    std::function<void(const std::vector<BlobCopy>&)> on_added;
    // The copy is corrupt, missing or unreadable.
    std::function<void(const Digest&)> on_lost;
    // The disk is full, failing or stalled; an empty reason means that it works again.
    std::function<void(const std::string& reason)> on_fault_changed;
    // ListCopies now has the copies that were on the disk. It precedes every on_added.
    std::function<void()> on_loaded;
    // The copies could not be read or written. The store tries again until they are removed.
    std::function<void(const std::vector<BlobCopy>&)> on_unusable = [](const auto&) {};
    // Files have appeared, as when a volume is mounted. The store asks again until it returns true,
    // and then calls `on_found`.
    std::function<bool(const std::set<Digest>&)> accept_found = [](const auto&) { return true; };
    std::function<void(const std::vector<BlobCopy>&)> on_found = [](const auto&) {};
    // Returns the owner that new copies are marked with (blob_names.h), or "" for no marker.
    std::function<std::string()> get_owner = [] { return std::string(); };
    // GetCapacity has changed since on_loaded or the last call.
    std::function<void()> on_capacity_changed = [] {};
  };

  BlobStore(EventLoop& loop, Disk& disk, Executor& executor, Handler handler);

  // Retries until the write succeeds. It verifies an existing copy, and replaces a corrupt one.
  // Writes start in order, and leave one of the executor's threads to reads and renames.
  // `on_written`, if not empty, is called from the loop once the copy is durable or Remove has
  // cancelled the write.
  void Write(const Digest& digest, Buffer content, std::function<void()> on_written = {});

  // The file of an unfinished copy is removed after the result has been released.
  std::shared_ptr<const PartialCopy> CreatePartialCopy(const Digest& digest);

  // Appends the next chunk, after `on_written` of the previous one. The last one makes the copy
  // durable. An error ends the copy, and is kCorruption if the chunks do not match the digest.
  using ChunkCallback = std::function<void(const std::optional<Error>&)>;
  void WriteChunk(const std::shared_ptr<const PartialCopy>& copy, const BlobChunk& chunk,
                  const ChunkCallback& on_written);

  // Verifies an existing copy, and reports it as written again if it is intact.
  void RenewCopy(const Digest& digest, const std::function<void(bool is_intact)>& on_verified);

  // Does nothing unless `copy_id` names the current copy, or the current write, which it cancels.
  void Remove(const Digest& digest, uint64_t copy_id);

  // Calls `on_read`, from the loop, with the content of a pending write or the verified content of
  // the durable copy, if there is one. `is_read_once` selects Disk::ReadFileOnce.
  void Read(const Digest& digest, std::function<void(std::optional<Buffer>)> on_read,
            bool is_read_once = false);

  // As Read, for at most `max_size` bytes. Only a chunk that is the whole blob is verified.
  void ReadChunk(const Digest& digest, uint64_t offset, uint64_t max_size,
                 const std::function<void(std::optional<BlobChunk>)>& on_read);

  // Reads the copy in chunks, and from the device: the page cache would hide its damage.
  void Verify(const Digest& digest, std::function<void(bool is_intact)> on_verified);

  bool HasPendingWrites() const { return !pending_writes_.empty(); }
  // Returns the writes that wait for a disk without errors.
  std::vector<BlobCopy> ListPendingWrites() const;
  bool IsLoaded() const { return is_loaded_; }
  // Returns up to `limit` readable copies, in the order of their digests, from `first` on.
  std::vector<BlobCopy> ListCopies(const Digest& first, size_t limit) const;
  size_t CountCopies() const { return copies_.size(); }
  // Returns the sizes of the copies plus the free space, to within a few percent.
  uint64_t GetCapacity() const { return capacity_bytes_; }

  // Blocks, and may be called from any thread. Throws kCorruption or the disk's error.
  static Buffer ReadVerifiedFile(Disk& disk, const Digest& digest, bool is_read_once);
  static BlobFileReader OpenFile(Disk& disk, const Digest& digest);

 private:
  struct StoredCopy {
    uint64_t id = 0;
    uint64_t size = 0;
    bool is_readable = true;
  };

  struct PendingWrite {
    Buffer content;
    uint64_t id = 0;
    uint64_t size = 0;
    // It stands for a failed PartialCopy and has no content. It ends once `size` bytes can be
    // written.
    bool is_probe = false;
    bool is_cancelled = false;
  };

  struct VerifiedCopy {
    std::shared_ptr<const PartialCopy> file;
    uint64_t size = 0;
    ChunkCallback on_written;
  };

  // Unfinished disk tasks of one kind.
  struct Activity {
    size_t task_count = 0;
    uint64_t byte_count = 0;
    uint64_t seconds_without_progress = 0;
    // Of all activities' unfinished tasks: the maximum during those seconds.
    uint64_t max_awaited_bytes = 0;
  };

  void RunDiskTask(Activity& activity, uint64_t byte_count, std::function<void()> work,
                   std::function<void(std::optional<Error>)> done);
  void ReadCopy(const Digest& digest, std::function<uint64_t()> read_and_verify,
                std::function<void(bool is_intact)> on_read);
  void LoadInventory();
  void FindUnknownFiles();
  void AddFoundFiles(const std::map<Digest, uint64_t>& sizes);
  void StartWrite(const Digest& digest, Buffer content, std::function<void()> on_written);
  const Buffer* FindPendingContent(const Digest& digest) const;
  void QueuePendingWrites();
  void StartQueuedWrites();
  void WriteTemporaryFile(const Digest& digest);
  void ProbeSpace(const Digest& digest);
  void RemoveAbandonedCopies();
  void UpdateDirectory();
  void PostWriteCallbacks(const Digest& digest);
  void ProbeDisk();
  // Returns whether GetCapacity has changed.
  bool UpdateCapacity(uint64_t free_bytes);
  BlobCopy AddCopy(const Digest& digest, uint64_t size);
  void RecordReadOutcome(const Digest& digest, uint64_t copy_id, uint64_t size,
                         const std::optional<Error>& error);
  void RecordWriteError(const Error& error);
  void Tick();
  void ResumeWrites();
  void UpdateFault();
  void ScrubNextCopy();

  EventLoop& loop_;
  Disk& disk_;
  Executor& executor_;
  Handler handler_;

  bool is_loaded_ = false;
  std::map<Digest, StoredCopy> copies_;
  uint64_t next_copy_id_ = 1;
  uint64_t capacity_bytes_ = 0;
  std::vector<BlobCopy> unusable_copies_;  // Since the last tick.

  std::map<Digest, PendingWrite> pending_writes_;
  std::deque<Digest> queued_writes_;  // Those of `pending_writes_` that await a task.
  size_t running_write_count_ = 0;
  std::multimap<Digest, std::function<void()>> write_callbacks_;
  std::vector<Digest> pending_renames_;  // Their temporary files are synced.
  std::map<std::string, std::weak_ptr<const PartialCopy>> partial_copies_;  // By temporary name.
  std::vector<VerifiedCopy> verified_copies_;  // They are synced, and wait for their renames.
  std::set<Digest> pending_removals_;
  bool is_updating_directory_ = false;
  bool is_listing_due_ = false;

  Activity reads_;
  Activity writes_;
  std::string write_error_;
  std::string fault_;
  uint64_t tick_count_ = 0;

  bool is_scrub_cycle_running_ = false;
  bool is_scrub_read_running_ = false;
  std::optional<Digest> scrub_cursor_;  // The last copy that the cycle has read.
  int64_t scrub_budget_bytes_ = 0;

  CallbackScope scope_;
};

}  // namespace dsgd
