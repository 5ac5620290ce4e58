#include "worker/store/segment_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/background_release.h"
#include "base/hash.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kFirstSnapshotSegment = 1'000'000;
constexpr Duration kTickInterval = 1s;
constexpr uint64_t kTicksPerListing = 10;
constexpr Duration kYieldInterval = 50ms;
// A slower load is abandoned, since a peer or the input is then the faster source.
constexpr Duration kMinLoadTimeout = 5s;
constexpr uint64_t kMinLoadBytesPerMillisecond = 30'000;

bool HasSameKeyAndModel(const SnapshotLabel& left, const SnapshotLabel& right) {
  return left.key() == right.key() && left.model() == right.model();
}

SegmentManifest DescribeSnapshot(const std::string& dataset_id, uint32_t slot,
                                 const SnapshotLabel& label, bool is_owned) {
  SegmentManifest manifest;
  manifest.mutable_dataset()->set_id(dataset_id);
  manifest.mutable_segment()->set_segment(kFirstSnapshotSegment + slot);
  manifest.mutable_segment()->set_was_owned(is_owned);
  *manifest.mutable_snapshot() = label;
  return manifest;
}

}  // namespace

SegmentStore::SegmentStore(EventLoop& loop, CacheEvictingDisk& disk, Executor& executor,
                           SegmentStoreOptions options)
    : loop_(loop),
      disk_(disk),
      executor_(executor),
      options_(std::move(options)),
      scan_deadline_(loop.GetTime() + kMinLoadTimeout),
      eviction_count_(disk.GetEvictionCount()) {
  ScanFiles();
  loop_.PostAfter(kTickInterval, scope_.Bind([this] { RunTick(); }));
}

std::vector<proto::job::StoredDataset> SegmentStore::ListDatasets(const std::string& key) {
  ForgetEvictedEntries();
  std::vector<proto::job::StoredDataset> datasets;
  for (const auto& [name, entry] : entries_) {
    const proto::job::Dataset& dataset = entry->manifest.dataset();
    if (entry->IsSnapshot() || dataset.key() != key || !entry->IsLoadable()) continue;
    if (datasets.empty() || datasets.back().dataset().id() != dataset.id()) {
      *datasets.emplace_back().mutable_dataset() = dataset;
    }
    *datasets.back().add_segments() = entry->manifest.segment();
  }
  return datasets;
}

bool SegmentStore::HasSegment(const std::string& dataset_id, uint32_t segment) {
  ForgetEvictedEntries();
  const auto entry = entries_.find(GetSegmentName(dataset_id, segment));
  return entry != entries_.end() && entry->second->IsLoadable();
}

bool SegmentStore::IsDurable(const std::string& dataset_id, uint32_t segment) {
  return HasSegment(dataset_id, segment) &&
         entries_.at(GetSegmentName(dataset_id, segment))->buffers.empty();
}

void SegmentStore::StoreSegment(const proto::job::Dataset& dataset,
                                const proto::job::StoredSegment& segment, const SegmentData& data) {
  ForgetEvictedEntries();
  const std::string name = GetSegmentName(dataset.id(), segment.segment());
  CancelCopy(name);
  if (options_.limit_bytes == 0 || entries_.contains(name)) return;
  DropEntries([&](const Entry& other) {
    return other.manifest.dataset().key() == dataset.key() &&
           other.manifest.dataset().id() != dataset.id() &&
           !suspended_ids_.contains(other.manifest.dataset().id());
  });
  SegmentManifest manifest;
  *manifest.mutable_dataset() = dataset;
  *manifest.mutable_segment() = segment;
  AddEntry(name, std::move(manifest), data.Encode());
}

void SegmentStore::StoreSnapshot(const std::string& dataset_id, uint32_t slot,
                                 const SnapshotLabel& label, std::vector<Buffer> buffers) {
  ForgetEvictedEntries();
  const std::string name = GetSegmentName(dataset_id, kFirstSnapshotSegment + slot);
  if (options_.limit_bytes == 0 || entries_.contains(name)) return;
  AddEntry(name, DescribeSnapshot(dataset_id, slot, label, /*is_owned=*/true), std::move(buffers));
}

void SegmentStore::AddEntry(const std::string& name, SegmentManifest manifest,
                            std::vector<Buffer> buffers) {
  manifest.set_release(options_.release);
  manifest.set_stored_at_ms(loop_.GetUnixMilliseconds());
  PlanSegmentParts(buffers, manifest);
  entries_[name] = std::make_shared<Entry>(Entry{.manifest = manifest,
                                                 .byte_count = CountSegmentBytes(manifest),
                                                 .used_at_ms = manifest.stored_at_ms(),
                                                 .buffers = std::move(buffers)});
  Advance();
}

void SegmentStore::LoadSegment(const std::string& dataset_id, uint32_t segment,
                               std::function<void(std::shared_ptr<SegmentData>)> on_loaded) {
  if (!HasSegment(dataset_id, segment)) {
    return loop_.Post([on_loaded = std::move(on_loaded)] { on_loaded(nullptr); });
  }
  auto data = std::make_shared<std::shared_ptr<SegmentData>>();
  LoadEntry(
      GetSegmentName(dataset_id, segment), /*is_first_part=*/false,
      [data](const std::vector<Buffer>& buffers) {
        *data = std::make_shared<SegmentData>(SegmentData::Decode(buffers));
      },
      [data, on_loaded = std::move(on_loaded)](bool is_loaded) {
        on_loaded(is_loaded ? std::move(*data) : nullptr);
      });
}

void SegmentStore::ListSnapshots(const SnapshotLabel& label,
                                 const SnapshotListCallback& on_listed) {
  if (!is_scanned_ && scan_deadline_ > loop_.GetTime()) {
    return loop_.PostAfter(kYieldInterval,
                           scope_.Bind([=, this] { ListSnapshots(label, on_listed); }));
  }
  ForgetEvictedEntries();
  DropExpiredCopies();
  const auto snapshots = std::make_shared<std::vector<ListedSnapshot>>();
  for (const auto& [name, entry] : entries_) {
    const SegmentManifest& manifest = entry->manifest;
    if (!entry->IsSnapshot() || manifest.snapshot().key() != label.key() || !entry->IsLoadable())
      continue;
    snapshots->push_back({name, manifest.segment().segment() - kFirstSnapshotSegment,
                          entry->byte_count, entry->IsSnapshotCopy(),
                          manifest.snapshot().model() == label.model()});
  }
  std::ranges::stable_sort(*snapshots, std::greater(), [this](const ListedSnapshot& snapshot) {
    return std::pair(snapshot.is_of_model, entries_.at(snapshot.name)->manifest.stored_at_ms());
  });
  const std::string first_id =
      snapshots->empty() ? "" : entries_.at(snapshots->front().name)->manifest.dataset().id();
  DropEntries([&](const Entry& entry) {
    return entry.IsSnapshot() && !entry.IsDurable() &&
           (entry.IsSnapshotCopy() || entry.manifest.dataset().id() != first_id);
  });
  std::erase_if(*snapshots, [this](const auto& listed) { return !entries_.contains(listed.name); });
  if (snapshots->empty()) return loop_.Post([on_listed] { on_listed({}); });
  const auto pending_count = std::make_shared<size_t>(snapshots->size());
  for (ListedSnapshot& snapshot : *snapshots) {
    LoadSnapshotHeader(snapshot.name, [=, &snapshot](Buffer header) {
      snapshot.header = std::move(header);
      if (--*pending_count > 0) return;
      std::erase_if(*snapshots, [](const auto& listed) { return listed.header.empty(); });
      on_listed(std::move(*snapshots));
    });
  }
}

void SegmentStore::LoadSnapshotHeader(const std::string& name,
                                      const std::function<void(Buffer)>& on_loaded) {
  if (!entries_.contains(name)) return loop_.Post([on_loaded] { on_loaded({}); });
  const auto header = std::make_shared<Buffer>();
  LoadEntry(
      name, /*is_first_part=*/true,
      [header](const std::vector<Buffer>& buffers) { *header = buffers.at(0); },
      [header, on_loaded](bool is_loaded) { on_loaded(is_loaded ? *header : Buffer()); });
}

void SegmentStore::LoadSnapshot(const std::string& name, const BufferCallback& on_loaded) {
  ForgetEvictedEntries();
  if (!entries_.contains(name) || !entries_.at(name)->IsLoadable())
    return loop_.Post([on_loaded] { on_loaded({}); });
  const auto result = std::make_shared<std::vector<Buffer>>();
  LoadEntry(
      name, /*is_first_part=*/false,
      [result](std::vector<Buffer> buffers) { *result = std::move(buffers); },
      [result, on_loaded](bool is_loaded) {
        on_loaded(is_loaded ? std::move(*result) : std::vector<Buffer>());
      });
}

void SegmentStore::LoadEntry(const std::string& name, bool is_first_part,
                             const BufferCallback& decode, std::function<void(bool)> on_ended) {
  const EntryPointer entry = entries_.at(name);
  if (!is_first_part) entry->used_at_ms = loop_.GetUnixMilliseconds();
  if (!entry->buffers.empty()) {
    return loop_.Post([decode, on_ended = std::move(on_ended), buffers = entry->buffers] {
      decode(buffers);
      on_ended(true);
    });
  }
  SegmentManifest manifest = entry->manifest;
  if (is_first_part) manifest.mutable_parts()->DeleteSubrange(1, manifest.parts_size() - 1);
  const uint64_t byte_count = CountSegmentBytes(manifest);
  loading_bytes_ += byte_count;
  entry->prefetched_part_count = 0;  // A load empties the page cache.
  // Empty once it has been called.
  const auto pending = std::make_shared<std::function<void(bool)>>(std::move(on_ended));
  const Duration timeout = std::max(
      entry->min_load_timeout,
      kMinLoadTimeout + std::chrono::milliseconds(loading_bytes_ / kMinLoadBytesPerMillisecond));
  loop_.PostAfter(timeout, scope_.Bind([name, entry, pending, timeout] {
    if (!*pending) return;
    spdlog::warn("reading the stored segment {} takes over {:.0f} s", name, ToSeconds(timeout));
    ++entry->overdue_read_count;
    entry->min_load_timeout = 2 * timeout;
    std::exchange(*pending, {})(false);
  }));
  RunInBackground(
      executor_, loop_,
      [&cache = disk_.GetCache(), &executor = executor_, manifest, decode] {
        decode(ReadSegmentFiles(cache, manifest, executor));
      },
      scope_.Bind([this, name, entry, pending, byte_count](const std::optional<Error>& error) {
        loading_bytes_ -= byte_count;
        if (error) {
          spdlog::warn("cannot load the stored segment {}: {}", name, error->what());
          if (IsCurrent(name, entry) && error->GetCode() != ErrorCode::kResourceExhausted)
            DropEntry(name);
          Advance();
        }
        if (*pending) return std::exchange(*pending, {})(!error);
        --entry->overdue_read_count;
      }));
}

void SegmentStore::RetainDatasets(std::set<std::string> dataset_ids,
                                  std::set<std::string> suspended_ids) {
  suspended_ids_ = std::move(suspended_ids);
  retained_ids_ = std::move(dataset_ids);
  DropEntries([this](const Entry& entry) {
    return !IsRetained(entry.manifest) && !DescribeExpiredCopy(entry);
  });
  DropReplacedSnapshots();
  Advance();
}

std::optional<SegmentStore::ExpiredCopy> SegmentStore::DescribeExpiredCopy(
    const Entry& entry) const {
  const SegmentManifest& copy = entry.manifest;
  if (!entry.IsSnapshotCopy() || !entry.IsDurable() || IsRetained(copy) || IsReplaced(copy))
    return std::nullopt;
  for (const auto& [name, other] : entries_) {
    const SegmentManifest& later = other->manifest;
    if (other->IsSnapshot() && !other->IsSnapshotCopy() && other->IsLoadable() &&
        IsRetained(later) && later.stored_at_ms() > copy.stored_at_ms() &&
        HasSameKeyAndModel(later.snapshot(), copy.snapshot())) {
      return ExpiredCopy{GetSegmentName(copy.dataset().id(), copy.segment().segment()),
                         copy.segment().segment() - kFirstSnapshotSegment, copy.snapshot(), name,
                         later.dataset().id()};
    }
  }
  return std::nullopt;
}

std::optional<SegmentStore::ExpiredCopy> SegmentStore::FindExpiredCopy() const {
  for (const auto& [name, entry] : entries_) {
    if (std::optional<ExpiredCopy> copy = DescribeExpiredCopy(*entry)) return copy;
  }
  return std::nullopt;
}

void SegmentStore::DropExpiredCopies(const SnapshotLabel* label) {
  DropEntries([&](const Entry& entry) {
    return retained_ids_ && entry.IsSnapshotCopy() && !IsRetained(entry.manifest) &&
           (label == nullptr || HasSameKeyAndModel(*label, entry.manifest.snapshot()));
  });
  Advance();
}

void SegmentStore::StoreTrimmedCopy(const ExpiredCopy& copy, std::vector<Buffer> buffers) {
  SegmentManifest manifest =
      DescribeSnapshot(copy.later_dataset_id, copy.slot, copy.label, /*is_owned=*/false);
  const std::string name = GetSegmentName(copy.later_dataset_id, manifest.segment().segment());
  if (!IsRetained(manifest) || entries_.contains(name)) return;
  spdlog::info("no worker offers the cached partitions {}, so a part of {} replaces them", name,
               copy.name);
  AddEntry(name, std::move(manifest), std::move(buffers));
}

bool SegmentStore::IsRetained(const SegmentManifest& manifest) const {
  return retained_ids_ && retained_ids_->contains(manifest.dataset().id());
}

// The snapshot of a job that fails is deleted, so the previous one stays until the job has ended.
// A copy has other users, and stays until they have a newer one.
bool SegmentStore::IsReplaced(const SegmentManifest& snapshot) const {
  return std::ranges::any_of(entries_, [&](const auto& item) {
    const SegmentManifest& other = item.second->manifest;
    return item.second->IsDurable() && item.second->IsSnapshot() && IsRetained(other) &&
           other.dataset().id() != snapshot.dataset().id() &&
           HasSameKeyAndModel(other.snapshot(), snapshot.snapshot()) &&
           other.segment().was_owned() == snapshot.segment().was_owned() &&
           other.stored_at_ms() > snapshot.stored_at_ms();
  });
}

void SegmentStore::DropReplacedSnapshots() {
  DropEntries(
      [this](const Entry& entry) { return entry.IsSnapshot() && IsReplaced(entry.manifest); });
}

std::vector<SegmentManifest> SegmentStore::ListRetainedSnapshots() {
  ForgetEvictedEntries();
  std::vector<SegmentManifest> manifests;
  for (const auto& [name, entry] : entries_) {
    if (entry->IsSnapshot() && entry->IsDurable() && IsRetained(entry->manifest))
      manifests.emplace_back(entry->manifest).clear_parts();
  }
  return manifests;
}

bool SegmentStore::LacksSnapshot(const SegmentManifest& manifest) const {
  return options_.limit_bytes > 0 && is_scanned_ && manifest.release() == options_.release &&
         IsRetained(manifest) && !IsReplaced(manifest) &&
         !entries_.contains(GetSegmentName(manifest.dataset().id(), manifest.segment().segment()));
}

std::vector<proto::job::SegmentId> SegmentStore::ListDurableSuspendedSegments() {
  ForgetEvictedEntries();
  std::vector<proto::job::SegmentId> ids;
  for (const auto& [name, entry] : entries_) {
    if (!IsOfSuspendedJob(*entry) || !entry->IsDurable()) continue;
    ids.emplace_back().set_dataset_id(entry->manifest.dataset().id());
    ids.back().set_segment(entry->manifest.segment().segment());
  }
  return ids;
}

void SegmentStore::ReadPart(const std::string& name, int part_index, const PartCallback& on_read) {
  ForgetEvictedEntries();
  const EntryPointer entry = entries_.contains(name) ? entries_.at(name) : nullptr;
  if (!entry || !entry->IsDurable() || part_index < 0 || part_index >= entry->manifest.parts_size())
    return on_read({}, std::nullopt);
  const auto part = std::make_shared<std::optional<Buffer>>();
  RunInBackground(
      executor_, loop_,
      [&cache = disk_.GetCache(), manifest = entry->manifest, part_index, part] {
        *part = ReadSegmentPart(cache, manifest, part_index);
      },
      scope_.Bind([this, name, entry, part, on_read](const std::optional<Error>& error) {
        if (error && IsCurrent(name, entry)) {
          spdlog::warn("cannot read the stored segment {}: {}", name, error->what());
          DropEntry(name);
          Advance();
        }
        on_read(entry->manifest, std::move(*part));
      }));
}

void SegmentStore::StartCopy(const SegmentManifest& manifest, Buffer first_part) {
  ForgetEvictedEntries();
  const std::string name = GetSegmentName(manifest.dataset().id(), manifest.segment().segment());
  if (manifest.has_snapshot() ? !LacksSnapshot(manifest)
                              : options_.limit_bytes == 0 || entries_.contains(name) ||
                                    !suspended_ids_.contains(manifest.dataset().id()))
    return;
  entries_[name] = std::make_shared<Entry>(Entry{.manifest = manifest,
                                                 .byte_count = CountSegmentBytes(manifest),
                                                 .used_at_ms = loop_.GetUnixMilliseconds(),
                                                 .is_copying = true});
  AddCopiedPart(name, std::move(first_part));
}

bool SegmentStore::IsCopying(const std::string& name) const {
  return entries_.contains(name) && entries_.at(name)->is_copying;
}

std::optional<int> SegmentStore::FindAwaitedPart(const std::string& name) const {
  if (!IsCopying(name) || !entries_.at(name)->buffers.empty()) return std::nullopt;
  return entries_.at(name)->written_part_count;
}

void SegmentStore::AddCopiedPart(const std::string& name, Buffer part) {
  entries_.at(name)->buffers = {std::move(part)};
  Advance();
}

void SegmentStore::CancelCopy(const std::string& name) {
  if (!IsCopying(name)) return;
  DropEntry(name);
  Advance();
}

void SegmentStore::CancelWrites(const std::string& kept_dataset_id) {
  DropEntries([&](const Entry& entry) {
    return !entry.buffers.empty() && !entry.IsSnapshot() && !entry.is_copying &&
           entry.manifest.dataset().id() != kept_dataset_id;
  });
  Advance();
}

ReleaseHandle SegmentStore::PauseWrites() {
  ReleaseHandle handle = MakeReleaseHandle(scope_.Bind([this] { Advance(); }));
  write_pause_ = handle;
  return handle;
}

void SegmentStore::RunDiskTask(std::function<void()> work, std::function<void(bool)> done) {
  is_busy_ = true;
  RunInBackground(executor_, loop_, std::move(work),
                  scope_.Bind([this, done = std::move(done)](const std::optional<Error>& error) {
                    is_busy_ = false;
                    if (error) spdlog::warn("the segment cache failed: {}", error->what());
                    ForgetEvictedEntries();
                    done(!error);
                    Advance();
                  }));
}

void SegmentStore::ScanFiles() {
  const auto manifests = std::make_shared<std::vector<SegmentManifest>>();
  RunDiskTask([&cache = disk_.GetCache(), release = options_.release,
               manifests] { *manifests = ScanSegmentFiles(cache, release); },
              [this, manifests](bool has_succeeded) {
                is_scanned_ = true;
                has_unknown_files_ = !has_succeeded;
                if (!has_succeeded) return;
                for (const SegmentManifest& manifest : *manifests) {
                  const std::string& dataset_id = manifest.dataset().id();
                  const std::string name = GetSegmentName(dataset_id, manifest.segment().segment());
                  if (entries_.contains(name) || pending_removals_.contains(name)) continue;
                  entries_[name] =
                      std::make_shared<Entry>(Entry{.manifest = manifest,
                                                    .byte_count = CountSegmentBytes(manifest),
                                                    .used_at_ms = manifest.stored_at_ms(),
                                                    .is_admitted = true});
                  if (retained_ids_ && !retained_ids_->contains(dataset_id)) DropEntry(name);
                }
                while (CountAdmittedBytes() > options_.limit_bytes) DropOldestDataset("");
              });
}

// A volume may be mounted while the worker runs. A scan would delete an unfinished segment.
void SegmentStore::FindUnknownFiles() {
  const auto files = std::make_shared<std::vector<FileEntry>>();
  const auto is_unknown = [this](const FileEntry& file) {
    const std::string name = file.name.substr(0, file.name.rfind('.'));
    return !entries_.contains(name) && !pending_removals_.contains(name);
  };
  const auto is_unfinished = [](const auto& item) {
    return item.second->is_admitted && (!item.second->buffers.empty() || item.second->is_copying);
  };
  RunDiskTask([&cache = disk_.GetCache(), files] { *files = cache.ListFiles(); },
              [=, this](bool /*has_succeeded*/) {
                has_unknown_files_ = std::ranges::any_of(*files, is_unknown) &&
                                     std::ranges::none_of(entries_, is_unfinished);
              });
}

// Other users of the device, such as etcd, cannot evict the cache themselves.
void SegmentStore::RunTick() {
  loop_.PostAfter(kTickInterval, scope_.Bind([this] { RunTick(); }));
  if (!is_busy_ && has_unknown_files_) return ScanFiles();
  if (std::exchange(has_removal_failed_, false)) Advance();
  if (is_busy_) return;
  if (++tick_count_ % kTicksPerListing == 0) return FindUnknownFiles();
  if (entries_.empty()) return;
  MeasureFreeSpace([this](uint64_t free_bytes) {
    if (free_bytes >= CountAdmittedBytes() / 4) return;
    spdlog::warn("the disk has only {} bytes free, so a part of the cache is deleted", free_bytes);
    DropOldestDataset("");
  });
}

void SegmentStore::Advance() {
  // A later scan or removal could delete new files, so none is written until that has succeeded.
  if (is_busy_ || has_unknown_files_ || has_removal_failed_) return;
  if (!pending_removals_.empty()) {
    const std::set<std::string> names = std::exchange(pending_removals_, {});
    return RunDiskTask(
        [&cache = disk_.GetCache(), names] {
          for (const std::string& name : names) RemoveSegmentFiles(cache, name);
          cache.SyncDirectory();
        },
        [this, names](bool has_succeeded) {
          has_removal_failed_ = !has_succeeded;
          if (!has_succeeded) pending_removals_.insert(names.begin(), names.end());
        });
  }
  // A segment's copy goes first, since its source may be about to exit. Then come an unfinished
  // entry, a snapshot, and a segment that this worker owns.
  const auto next = std::ranges::max_element(entries_, {}, [](const auto& item) {
    const Entry& entry = *item.second;
    return std::tuple(!entry.buffers.empty(), entry.is_copying && !entry.IsSnapshot(),
                      entry.is_admitted, entry.IsSnapshot(), entry.manifest.segment().was_owned());
  });
  if (next == entries_.end()) return;
  const bool is_copy =
      next->second->is_copying && !next->second->IsSnapshot() && !next->second->buffers.empty();
  if (!write_pause_.expired() && !is_copy) return;
  if (next->second->buffers.empty()) return PrefetchNewestSnapshot();
  if (!next->second->is_admitted) {
    MeasureFreeSpace([this, name = next->first](uint64_t free_bytes) {
      if (entries_.contains(name) && !entries_.at(name)->is_admitted) AdmitEntry(name, free_bytes);
    });
  } else if (disk_.IsPrimaryWriting() && !is_copy) {
    is_busy_ = true;
    loop_.PostAfter(kYieldInterval, scope_.Bind([this] {
      is_busy_ = false;
      Advance();
    }));
  } else {
    WriteNextFile(next->first, next->second);
  }
}

// The next job waits for this snapshot, while the disk and the memory are idle between jobs. A
// dataset is retained once its job has ended.
void SegmentStore::PrefetchNewestSnapshot() {
  const auto& [name, entry] = *std::ranges::max_element(entries_, {}, [](const auto& item) {
    const Entry& entry = *item.second;
    return std::pair(entry.IsSnapshot() && !entry.IsSnapshotCopy(), entry.manifest.stored_at_ms());
  });
  if (!options_.prefetch_file || !entry->IsSnapshot() || entry->IsSnapshotCopy() ||
      !entry->IsDurable() || !IsRetained(entry->manifest) ||
      entry->prefetched_part_count == entry->manifest.parts_size()) {
    return;
  }
  RunDiskTask(std::bind_front(options_.prefetch_file,
                              GetPartFileName(name, entry->prefetched_part_count++)),
              [](bool /*has_succeeded*/) {});
}

// A failure counts as no free space.
void SegmentStore::MeasureFreeSpace(std::function<void(uint64_t)> on_measured) {
  const auto free_bytes = std::make_shared<uint64_t>();
  RunDiskTask([&cache = disk_.GetCache(), free_bytes] { *free_bytes = cache.GetFreeBytes(); },
              [free_bytes, on_measured = std::move(on_measured)](bool /*has_succeeded*/) {
                on_measured(*free_bytes);
              });
}

// A job's entries leave at least as much space free as the cache uses. The copy of a snapshot
// leaves a third of that, which RunTick still allows: the next job's entries or blobs evict it.
void SegmentStore::AdmitEntry(const std::string& name, uint64_t free_bytes) {
  const uint64_t half_bytes = free_bytes / 2 + CountAdmittedBytes() / 2;
  const uint64_t snapshot_budget = std::min(options_.limit_bytes, half_bytes);
  // What RunTick allows after the commit.
  const uint64_t budget = std::min(
      snapshot_budget, (half_bytes - std::min(half_bytes, expected_blob_bytes_ / 2)) / 5 * 8);
  const EntryPointer entry = entries_.at(name);
  if (entry->IsSnapshotCopy() || (entry->IsSnapshot() && entry->is_copying))
    return AdmitSnapshotCopy(name, std::min(options_.limit_bytes, half_bytes / 2 * 3));
  const std::string& dataset_id = entry->manifest.dataset().id();
  uint64_t dataset_bytes = entry->byte_count;
  for (const auto& [other_name, other] : entries_) {
    if (other->is_admitted && !other->IsSnapshotCopy() &&
        (other->manifest.dataset().id() == dataset_id || IsOfSuspendedJob(*other))) {
      dataset_bytes += other->byte_count;
    }
  }
  if (const uint64_t limit = entry->IsSnapshot() ? snapshot_budget : budget;
      dataset_bytes > limit) {
    spdlog::warn("segment {} is not stored: its dataset needs {} bytes, and the cache may use {}",
                 name, dataset_bytes, limit);
    return DropEntry(name);
  }
  while (CountDatasets(entry->IsSnapshot()) > kMaxDatasetCount)
    DropOldestEntries(dataset_id, entry->IsSnapshot());
  // After an eviction the space is measured again.
  entry->is_admitted =
      CountAdmittedBytes() + entry->byte_count <= budget || !DropOldestDataset(dataset_id);
}

// Segments only spare a job on the same input its ingest, so it takes their space. Another worker's
// snapshot evicts only older copies, so that the holder of several does not restore them in turn.
void SegmentStore::AdmitSnapshotCopy(const std::string& name, uint64_t budget) {
  const EntryPointer entry = entries_.at(name);
  const auto is_evictable = [&](const Entry& other) {
    if (!other.IsSnapshot()) return !IsOfSuspendedJob(other);
    return other.IsSnapshotCopy() &&
           (!entry->IsSnapshotCopy() ||
            (other.manifest.stored_at_ms() < entry->manifest.stored_at_ms() &&
             other.manifest.dataset().id() != entry->manifest.dataset().id()));
  };
  uint64_t kept_bytes = entry->byte_count;
  for (const auto& [other_name, other] : entries_)
    kept_bytes += other->is_admitted && !is_evictable(*other) ? other->byte_count : 0;
  if (kept_bytes > budget && std::exchange(refused_copy_name_, name) != name) {
    spdlog::warn(
        "the cached partitions {} are not copied: the cache would need {} bytes, and may use {}",
        name, kept_bytes, budget);
  }
  if (kept_bytes > budget || CountDatasets(/*has_snapshots=*/true) > kMaxDatasetCount)
    return DropEntry(name);
  entry->is_admitted =
      CountAdmittedBytes() + entry->byte_count <= budget ||
      !(DropOldestEntries("", /*are_snapshots=*/false) || DropOldestSnapshotCopy());
}

void SegmentStore::WriteNextFile(const std::string& name, const EntryPointer& entry) {
  const int index = entry->written_part_count;
  if (index == entry->manifest.parts_size()) {
    return RunDiskTask(
        [&disk = disk_, manifest = entry->manifest, eviction_count = eviction_count_] {
          disk.WriteCacheFile(GetManifestFileName(manifest), EncodeSegmentManifest(manifest),
                              eviction_count);
          disk.GetCache().SyncDirectory();
        },
        [this, name, entry](bool has_succeeded) {
          if (!IsCurrent(name, entry)) return;
          if (!has_succeeded) return DropEntry(name);
          if (std::exchange(entry->is_copying, false) && entry->IsSnapshot()) {
            spdlog::info("copied the cached partitions {}: {} bytes in {} ms", name,
                         entry->byte_count, loop_.GetUnixMilliseconds() - entry->used_at_ms);
          }
          ReleaseInBackground(executor_, std::exchange(entry->buffers, {}));
          DropReplacedSnapshots();
        });
  }
  const auto buffers = entry->is_copying
                           ? std::span(entry->buffers)
                           : std::span(entry->buffers)
                                 .subspan(entry->written_buffer_count,
                                          entry->manifest.parts(index).buffer_sizes_size());
  const auto digest = std::make_shared<Digest>();
  RunDiskTask(
      [&disk = disk_, file_name = GetPartFileName(name, index), digest,
       buffers = std::vector(buffers.begin(), buffers.end()), eviction_count = eviction_count_] {
        const Buffer content = EncodeSegmentPart(buffers);
        *digest = Digest::Compute(content.AsText());
        disk.WriteCacheFile(file_name, content, eviction_count);
      },
      [this, name, entry, digest](bool has_succeeded) {
        if (!IsCurrent(name, entry)) return;
        if (!has_succeeded) return DropEntry(name);
        SegmentPart& part = *entry->manifest.mutable_parts(entry->written_part_count++);
        if (entry->is_copying) {
          if (part.digest() != digest->ToHex()) return DropEntry(name);
          // The last part stays, since Advance writes the manifest of an entry that has buffers.
          if (entry->written_part_count < entry->manifest.parts_size()) entry->buffers.clear();
        }
        part.set_digest(digest->ToHex());
        entry->written_buffer_count += part.buffer_sizes_size();
      });
}

bool SegmentStore::IsCurrent(const std::string& name, const EntryPointer& entry) const {
  const auto current = entries_.find(name);
  return current != entries_.end() && current->second == entry;
}

bool SegmentStore::IsOfSuspendedJob(const Entry& entry) const {
  return !entry.IsSnapshot() && suspended_ids_.contains(entry.manifest.dataset().id());
}

uint64_t SegmentStore::CountAdmittedBytes() const {
  uint64_t byte_count = 0;
  for (const auto& [name, entry] : entries_)
    byte_count += entry->is_admitted ? entry->byte_count : 0;
  return byte_count;
}

size_t SegmentStore::CountDatasets(bool has_snapshots) const {
  std::set<std::string> ids;
  for (const auto& [name, entry] : entries_) {
    if (entry->IsSnapshot() == has_snapshots && !entry->IsSnapshotCopy() &&
        !IsOfSuspendedJob(*entry))
      ids.insert(entry->manifest.dataset().id());
  }
  return ids.size();
}

bool SegmentStore::DropOldestDataset(const std::string& kept_dataset_id) {
  return DropOldestEntries(kept_dataset_id, /*are_snapshots=*/false) || DropOldestSnapshotCopy() ||
         DropOldestEntries(kept_dataset_id, /*are_snapshots=*/true) ||
         (kept_dataset_id.empty() &&
          DropOldestEntries("", /*are_snapshots=*/false, /*are_suspended=*/true));
}

bool SegmentStore::DropOldestSnapshotCopy() {
  const auto rank_entry = [](const auto& item) {
    const Entry& entry = *item.second;
    return std::pair(!entry.IsSnapshotCopy() || !entry.is_admitted, entry.manifest.stored_at_ms());
  };
  const auto oldest = std::ranges::min_element(entries_, {}, rank_entry);
  if (oldest == entries_.end() || rank_entry(*oldest).first) return false;
  DropEntry(std::string(oldest->first));
  return true;
}

bool SegmentStore::DropOldestEntries(const std::string& kept_dataset_id, bool are_snapshots,
                                     bool are_suspended) {
  std::map<std::string, int64_t> use_times;
  for (const auto& [name, entry] : entries_) {
    if (entry->IsSnapshot() != are_snapshots || IsOfSuspendedJob(*entry) != are_suspended) continue;
    int64_t& time = use_times[entry->manifest.dataset().id()];
    time = std::max(time, entry->used_at_ms);
  }
  use_times.erase(kept_dataset_id);
  if (use_times.empty()) return false;
  const auto oldest =
      std::ranges::min_element(use_times, {}, [](const auto& item) { return item.second; });
  DropEntries([&](const Entry& entry) {
    return entry.IsSnapshot() == are_snapshots && entry.manifest.dataset().id() == oldest->first;
  });
  return true;
}

void SegmentStore::DropEntries(const std::function<bool(const Entry&)>& should_drop) {
  std::vector<std::string> names;
  for (const auto& [name, entry] : entries_) {
    if (should_drop(*entry)) names.push_back(name);
  }
  for (const std::string& name : names) DropEntry(name);
}

void SegmentStore::DropEntry(const std::string& name) {
  const EntryPointer entry = std::move(entries_.extract(name).mapped());
  // Not on `executor_`, where a stalled disk would retain the memory.
  entry->buffers.clear();
  if (entry->is_admitted) pending_removals_.insert(name);
}

void SegmentStore::ForgetEvictedEntries() {
  const uint64_t eviction_count = disk_.GetEvictionCount();
  const uint64_t previous_count = std::exchange(eviction_count_, eviction_count);
  if (previous_count == eviction_count || entries_.empty()) return;
  const bool has_snapshots = disk_.GetLastSnapshotEviction() <= previous_count;
  spdlog::warn("the disk is full, so the stored segments{} were deleted",
               has_snapshots ? "" : " and the cached partitions");
  DropEntries([&](const Entry& entry) {
    return !has_snapshots || !entry.IsSnapshot() || !entry.IsDurable() || entry.IsSnapshotCopy();
  });
}

}  // namespace dsgd
