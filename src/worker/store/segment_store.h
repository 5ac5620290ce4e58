// The segments and the snapshots of partitions on one worker's disk
// (journal/design/storage-design.md). Any failure only makes one unavailable.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/release_handle.h"
#include "engine/segment_data.h"
#include "storage/cache_evicting_disk.h"
#include "worker/store/segment_files.h"

namespace dsgd {

using proto::store::SnapshotLabel;

struct SegmentStoreOptions {
  uint64_t limit_bytes = 0;
  std::string release;  // Segments of another release are deleted.
  // Brings a file into the page cache, on the executor. May be empty.
  std::function<void(const std::string& file_name)> prefetch_file;
};

// Runs on the event loop, with disk work on `executor`. `disk` must outlive the executor's tasks.
class SegmentStore {
 public:
  static constexpr size_t kMaxDatasetCount = 4;  // And as many with snapshots.

  SegmentStore(EventLoop& loop, CacheEvictingDisk& disk, Executor& executor,
               SegmentStoreOptions options);

  // Whether the files of earlier processes have been found.
  bool IsScanned() const { return is_scanned_; }
  // Includes the segments that are still being written.
  std::vector<proto::job::StoredDataset> ListDatasets(const std::string& key);
  bool HasSegment(const std::string& dataset_id, uint32_t segment);
  bool IsDurable(const std::string& dataset_id, uint32_t segment);

  // Writes `data` in the background if it fits, and keeps its buffers until then. It replaces other
  // datasets of the same key, and the least recently used ones.
  void StoreSegment(const proto::job::Dataset& dataset, const proto::job::StoredSegment& segment,
                    const SegmentData& data);

  // Calls `on_loaded` from the loop with the verified segment. The argument is null if the segment
  // is missing, if it is damaged, which deletes it, or if the read times out. The segment is then
  // unlisted until that read has ended, and its next load gets twice the time.
  void LoadSegment(const std::string& dataset_id, uint32_t segment,
                   std::function<void(std::shared_ptr<SegmentData>)> on_loaded);

  uint64_t GetLimitBytes() const { return options_.limit_bytes; }
  // As StoreSegment, for the snapshot of ingest worker `slot`. It is written before any segment and
  // evicted after them. Once it is durable and its dataset is retained, it replaces those of older
  // datasets with the same key and model.
  void StoreSnapshot(const std::string& dataset_id, uint32_t slot, const SnapshotLabel& label,
                     std::vector<Buffer> buffers);
  struct ListedSnapshot {
    std::string name;
    uint32_t slot = 0;
    uint64_t byte_count = 0;
    bool is_copy = false;
    bool is_of_model = false;  // That of the label.
    Buffer header;             // Its first buffer.
  };
  // Lists the readable snapshots with the key of `label`: those of its model first, and then the
  // newest. It drops unwritten copies, and unwritten snapshots of other datasets than the first
  // one's.
  using SnapshotListCallback = std::function<void(std::vector<ListedSnapshot>)>;
  void ListSnapshots(const SnapshotLabel& label, const SnapshotListCallback& on_listed);
  // As LoadSegment. The argument is empty instead of null, and also at the memory limit.
  using BufferCallback = std::function<void(std::vector<Buffer>)>;
  void LoadSnapshot(const std::string& name, const BufferCallback& on_loaded);

  // The argument is empty on failure.
  void LoadSnapshotHeader(const std::string& name, const std::function<void(Buffer)>& on_loaded);

  // Deletes the segments and snapshots of all other datasets, except expired copies. A suspended
  // job resumes from each of `suspended_ids` even if its input has changed, so only a lack of disk
  // space evicts those.
  void RetainDatasets(std::set<std::string> dataset_ids, std::set<std::string> suspended_ids = {});

  // The methods of a CopyTrimmer, which soon deletes every expired copy. That is one whose dataset
  // is no longer retained, beside an own snapshot of a later dataset that has no copy yet.
  struct ExpiredCopy {
    std::string name;
    uint32_t slot = 0;
    SnapshotLabel label;
    std::string later_name;  // Of that own snapshot.
    std::string later_dataset_id;
  };
  std::optional<ExpiredCopy> FindExpiredCopy() const;
  // Deletes those with the key and the model of `label`, or all if it is null.
  void DropExpiredCopies(const SnapshotLabel* label = nullptr);
  // Stores `buffers` as a copy in the later dataset, if that is still retained.
  void StoreTrimmedCopy(const ExpiredCopy& copy, std::vector<Buffer> buffers);

  // The methods of a SegmentCopier. `name` is that of GetSegmentName.
  std::vector<proto::job::SegmentId> ListDurableSuspendedSegments();
  // Returns the durable snapshots of retained datasets, without their parts.
  std::vector<SegmentManifest> ListRetainedSnapshots();
  bool IsRetained(const SegmentManifest& manifest) const;
  // Whether the store would keep a copy of this snapshot, given the space.
  bool LacksSnapshot(const SegmentManifest& manifest) const;
  // Calls `on_read` with the verified part of a durable segment, or with nothing.
  using PartCallback = std::function<void(const SegmentManifest&, std::optional<Buffer>)>;
  void ReadPart(const std::string& name, int part_index, const PartCallback& on_read);
  // Starts a copy of another worker's segment or snapshot with its first part, unless it is stored
  // already. A snapshot without `was_owned` is evicted before the others.
  void StartCopy(const SegmentManifest& manifest, Buffer first_part);
  // It is false once the copy is durable, or has been dropped.
  bool IsCopying(const std::string& name) const;
  // Returns the index of the part that AddCopiedPart takes, or nothing while one is being written.
  std::optional<int> FindAwaitedPart(const std::string& name) const;
  void AddCopiedPart(const std::string& name, Buffer part);
  void CancelCopy(const std::string& name);

  // Frees the memory of unwritten segments of other datasets, by dropping them.
  void CancelWrites(const std::string& kept_dataset_id = "");
  // Starts no further write while the result of the last call exists.
  ReleaseHandle PauseWrites();
  // Sets the size of the blobs that the running job will write. A blob that finds the disk full
  // evicts the cache, so segments and the entries of other jobs leave that much room.
  void SetExpectedBlobBytes(uint64_t byte_count) { expected_blob_bytes_ = byte_count; }

 private:
  struct Entry {
    bool IsSnapshot() const { return manifest.has_snapshot(); }
    bool IsSnapshotCopy() const { return IsSnapshot() && !manifest.segment().was_owned(); }
    bool IsDurable() const { return buffers.empty() && !is_copying; }
    bool IsLoadable() const { return overdue_read_count == 0 && !is_copying; }

    SegmentManifest manifest;
    uint64_t byte_count = 0;
    int64_t used_at_ms = 0;
    std::vector<Buffer> buffers;  // Empty once the segment is durable.
    bool is_admitted = false;     // Its space is accounted for.
    bool is_copying = false;      // `buffers` holds at most the next part.
    int written_part_count = 0;
    int prefetched_part_count = 0;
    size_t written_buffer_count = 0;
    int overdue_read_count = 0;  // Reads that have timed out and not ended.
    Duration min_load_timeout{};
  };
  using EntryPointer = std::shared_ptr<Entry>;

  void AddEntry(const std::string& name, SegmentManifest manifest, std::vector<Buffer> buffers);
  // `decode` runs on the executor unless the entry is unwritten. An Error from it drops the entry.
  // With `is_first_part`, it gets at least the buffers of that part.
  void LoadEntry(const std::string& name, bool is_first_part, const BufferCallback& decode,
                 std::function<void(bool is_loaded)> on_ended);
  std::optional<ExpiredCopy> DescribeExpiredCopy(const Entry& entry) const;
  bool IsReplaced(const SegmentManifest& snapshot) const;
  void DropReplacedSnapshots();
  void PrefetchNewestSnapshot();
  void RunDiskTask(std::function<void()> work, std::function<void(bool has_succeeded)> done);
  void ScanFiles();
  void FindUnknownFiles();
  void RunTick();
  void Advance();
  void MeasureFreeSpace(std::function<void(uint64_t free_bytes)> on_measured);
  void AdmitEntry(const std::string& name, uint64_t free_bytes);
  void AdmitSnapshotCopy(const std::string& name, uint64_t budget);
  void WriteNextFile(const std::string& name, const EntryPointer& entry);
  bool IsCurrent(const std::string& name, const EntryPointer& entry) const;
  bool IsOfSuspendedJob(const Entry& entry) const;
  uint64_t CountAdmittedBytes() const;
  size_t CountDatasets(bool has_snapshots) const;
  // Drops the segments of the least recently used dataset other than `kept_dataset_id`, or else the
  // oldest copy of a snapshot, or that dataset's snapshots, or, if that id is empty, a suspended
  // job's segments. Returns false if there is none.
  bool DropOldestDataset(const std::string& kept_dataset_id);
  bool DropOldestSnapshotCopy();
  bool DropOldestEntries(const std::string& kept_dataset_id, bool are_snapshots,
                         bool are_suspended = false);
  void DropEntries(const std::function<bool(const Entry&)>& should_drop);
  void DropEntry(const std::string& name);
  void ForgetEvictedEntries();

  EventLoop& loop_;
  CacheEvictingDisk& disk_;
  Executor& executor_;
  const SegmentStoreOptions options_;
  const TimePoint scan_deadline_;  // Until then, ListSnapshots waits for the first scan.
  std::map<std::string, EntryPointer> entries_;  // By GetSegmentName.
  std::set<std::string> pending_removals_;
  std::optional<std::set<std::string>> retained_ids_;  // Applied to the result of a scan.
  std::set<std::string> suspended_ids_;
  std::string refused_copy_name_;  // The last one in the log, since its offers repeat.
  uint64_t eviction_count_;
  uint64_t expected_blob_bytes_ = 0;
  uint64_t loading_bytes_ = 0;
  uint64_t tick_count_ = 0;
  bool is_scanned_ = false;
  // RunTick repeats a failed scan or removal.
  bool has_unknown_files_ = true;
  bool has_removal_failed_ = false;
  std::weak_ptr<void> write_pause_;
  bool is_busy_ = false;  // One task at a time changes files.
  CallbackScope scope_;
};

}  // namespace dsgd
