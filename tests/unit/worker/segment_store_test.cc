#include "worker/store/segment_store.h"

#include <gtest/gtest.h>

#include <cctype>
#include <memory>
#include <optional>
#include <string>

#include "base/hash.h"
#include "ingest/memory_guard.h"
#include "support/simulation/subdirectory_disk.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kSegmentBytes = 5 << 20;  // Enough for several parts.

SegmentData CreateSegment(uint32_t segment) {
  SegmentData data{.grid = {.size = 3, .segment_count = 3}, .segment = segment};
  data.routes.offsets = Buffer::FromVector(std::vector<uint64_t>(4));
  data.column_items = ColumnItems::Allocate({0, 0, 0});
  data.SummarizeRoutes();
  data.stripes.push_back({.index = segment,
                          .user_ids = Buffer::CopyFrom("ids"),
                          .initial_shard = Buffer::CopyFrom(std::string(kSegmentBytes, 'x')),
                          .previous_item_shard = Buffer::CopyFrom("rows")});
  return data;
}

struct FailingDisk : SubdirectoryDisk {
  using SubdirectoryDisk::SubdirectoryDisk;

  std::vector<FileEntry> ListFiles() override {
    if (is_failing) throw Error(ErrorCode::kIo, "cannot list");
    return SubdirectoryDisk::ListFiles();
  }

  bool is_failing = false;
};

class SegmentStoreTest : public testing::Test {
 protected:
  struct Process {
    explicit Process(SegmentStoreTest& test)
        : loop(test.simulator),
          executor(test.simulator),
          store(loop, test.blob_disk, executor, test.options) {}

    SimulatedProcess loop;
    SimulatedProcess executor;
    SegmentStore store;
  };

  void SetUp() override { RestartAfterPowerCut(); }

  void RestartAfterPowerCut() {
    process.reset();
    disk.LosePower();
    process = std::make_unique<Process>(*this);
    simulator.RunFor(100ms);
  }

  void StoreSegment(const std::string& id, uint32_t segment = 0, Duration duration = 100ms,
                    const std::string& key = "") {
    proto::job::Dataset dataset;
    dataset.set_id(id);
    dataset.set_key(key.empty() ? id : key);
    proto::job::StoredSegment description;
    description.set_segment(segment);
    process->store.StoreSegment(dataset, description, CreateSegment(segment));
    simulator.RunFor(duration);
  }

  // Checks the content of a segment that loads.
  bool TryLoadSegment(const std::string& id, uint32_t segment = 0) {
    std::optional<std::shared_ptr<SegmentData>> data;
    process->store.LoadSegment(id, segment, [&](auto loaded) { data = std::move(loaded); });
    EXPECT_TRUE(simulator.RunUntil([&] { return data.has_value(); }, 10s));
    simulator.RunFor(100ms);
    if (data.value_or(nullptr) == nullptr) return false;
    EXPECT_TRUE(std::ranges::equal(data.value_or(nullptr)->Encode(),
                                   CreateSegment(segment).Encode(), {}, &Buffer::AsText,
                                   &Buffer::AsText));
    return true;
  }

  // Returns the parts of a durable segment, and sets `manifest`.
  std::vector<Buffer> ReadParts(const std::string& name, SegmentManifest& manifest) {
    std::vector<Buffer> parts;
    for (int index = 0; index == 0 || index < manifest.parts_size(); ++index) {
      process->store.ReadPart(name, index, [&](const auto& read, std::optional<Buffer> part) {
        manifest = read;
        parts.push_back(std::move(part).value_or(Buffer()));
      });
      simulator.RunFor(100ms);
    }
    return parts;
  }

  Simulator simulator{1};
  SimulatedDisk disk{simulator};
  SubdirectoryDisk blob_files{disk, ""};
  FailingDisk segment_files{disk, "segments/"};
  CacheEvictingDisk blob_disk{blob_files, segment_files};
  SegmentStoreOptions options{UINT64_MAX, "release"};
  std::unique_ptr<Process> process;
};

TEST_F(SegmentStoreTest, ACopyCountsOnlyOnceAllOfItsPartsAreIntactAndDurable) {
  StoreSegment("a");
  SegmentManifest manifest;
  const std::vector<Buffer> parts = ReadParts("a-0", manifest);
  ASSERT_GT(parts.size(), 2);
  for (const bool is_damaged : {true, false}) {
    process->store.RetainDatasets({});
    process->store.RetainDatasets({"a"}, {"a"});
    const ReleaseHandle ingest_pause = process->store.PauseWrites();
    process->store.StartCopy(manifest, parts[0]);
    for (simulator.RunFor(12s); process->store.IsCopying("a-0"); simulator.RunFor(100ms)) {
      EXPECT_FALSE(process->store.HasSegment("a", 0));
      EXPECT_TRUE(process->store.ListDurableSuspendedSegments().empty());
      process->store.CancelWrites();
      const int index = process->store.FindAwaitedPart("a-0").value_or(0);
      ASSERT_GT(index, 0);
      process->store.AddCopiedPart("a-0", parts.at(is_damaged ? 0 : index));
    }
    EXPECT_EQ(process->store.ListDurableSuspendedSegments().size(), is_damaged ? 0 : 1);
    EXPECT_EQ(segment_files.ListFiles().empty(), is_damaged);
  }
  RestartAfterPowerCut();
  EXPECT_TRUE(TryLoadSegment("a"));
}

TEST_F(SegmentStoreTest, AnotherJobDoesNotEvictTheSegmentsOfASuspendedOne) {
  options.limit_bytes = 3 * kSegmentBytes / 2;
  RestartAfterPowerCut();
  StoreSegment("suspended");
  process->store.RetainDatasets({"suspended"}, {"suspended"});
  StoreSegment("urgent");
  EXPECT_TRUE(TryLoadSegment("suspended"));
  EXPECT_FALSE(TryLoadSegment("urgent"));
}

TEST_F(SegmentStoreTest, ADeletionIsCompletedOnceTheDiskWorksAgain) {
  for (const bool should_restart : {false, true}) {
    StoreSegment("a");
    segment_files.is_failing = true;
    if (should_restart) RestartAfterPowerCut();
    process->store.RetainDatasets({});
    simulator.RunFor(5s);
    segment_files.is_failing = false;
    EXPECT_FALSE(segment_files.ListFiles().empty());
    simulator.RunFor(5s);
    EXPECT_TRUE(segment_files.ListFiles().empty()) << "should_restart: " << should_restart;
  }
}

TEST_F(SegmentStoreTest, APowerCutKeepsADurableSegmentAndLeavesNothingOfAnother) {
  int durable_count = 0;
  for (Duration duration{}; duration < 8ms; duration += 500us) {
    disk.Erase();
    RestartAfterPowerCut();
    StoreSegment("a", 0, duration);
    const bool was_durable = process->store.IsDurable("a", 0);
    durable_count += was_durable ? 1 : 0;
    RestartAfterPowerCut();
    const bool is_loaded = TryLoadSegment("a");
    EXPECT_GE(is_loaded, was_durable);
    EXPECT_EQ(segment_files.ListFiles().empty(), !is_loaded);
  }
  EXPECT_GT(durable_count, 0);
  EXPECT_LT(durable_count, 16);
}

TEST_F(SegmentStoreTest, DamageToAnyFileDeletesTheSegment) {
  for (const char* suffix : {"0", "1", "2", "segment"}) {
    StoreSegment("a");
    disk.CorruptFile(std::string("segments/a-0.") + suffix);
    RestartAfterPowerCut();
    EXPECT_FALSE(TryLoadSegment("a")) << suffix;
    EXPECT_TRUE(process->store.ListDatasets("a").empty());
    EXPECT_TRUE(segment_files.ListFiles().empty());
  }
}

TEST_F(SegmentStoreTest, AnotherReleaseDeletesTheSegments) {
  StoreSegment("a");
  options.release = "next";
  RestartAfterPowerCut();
  EXPECT_TRUE(segment_files.ListFiles().empty());
}

TEST_F(SegmentStoreTest, ADatasetReplacesTheOneWithTheSameKey) {
  StoreSegment("a", 0, 100ms, "key");
  StoreSegment("b", 0, 100ms, "key");
  RestartAfterPowerCut();
  EXPECT_TRUE(TryLoadSegment("b"));
  EXPECT_LT(disk.GetUsedBytes(), 2 * kSegmentBytes);
}

TEST_F(SegmentStoreTest, EvictsTheLeastRecentlyUsedDatasetAtTheLimit) {
  options.limit_bytes = kSegmentBytes * 5 / 2;
  RestartAfterPowerCut();
  StoreSegment("a");
  StoreSegment("b");
  EXPECT_TRUE(TryLoadSegment("a"));
  StoreSegment("c");
  EXPECT_LE(disk.GetUsedBytes(), options.limit_bytes);
  EXPECT_FALSE(TryLoadSegment("b"));
  EXPECT_TRUE(TryLoadSegment("a"));
  EXPECT_TRUE(TryLoadSegment("c"));
}

TEST_F(SegmentStoreTest, KeepsABoundedNumberOfDatasets) {
  for (int index = 0; index < 7; ++index) StoreSegment(std::to_string(index));
  EXPECT_EQ(disk.GetUsedBytes() / kSegmentBytes, SegmentStore::kMaxDatasetCount);
}

TEST_F(SegmentStoreTest, UsesAtMostHalfOfTheSpaceAndYieldsItToOtherPrograms) {
  disk.SetCapacity(5 * kSegmentBytes);
  for (const uint32_t segment : {0, 1, 2}) StoreSegment("a", segment);
  EXPECT_EQ(disk.GetUsedBytes() / kSegmentBytes, 2);
  disk.WriteFile("other", Buffer::Allocate(kSegmentBytes * 11 / 4));
  simulator.RunFor(2s);
  EXPECT_TRUE(segment_files.ListFiles().empty());
}

TEST_F(SegmentStoreTest, ABlobThatDoesNotFitEvictsTheCache) {
  disk.SetCapacity(5 * kSegmentBytes);
  StoreSegment("a", 0);
  StoreSegment("a", 1, 1500us);
  blob_disk.WriteFile("blob", Buffer::Allocate(5 * kSegmentBytes - 1000));
  simulator.RunFor(100ms);
  EXPECT_TRUE(process->store.ListDatasets("a").empty());
  EXPECT_TRUE(segment_files.ListFiles().empty());
}

TEST_F(SegmentStoreTest, AStalledDiskFailsLoadsButServesUnwrittenSegments) {
  StoreSegment("a");
  process->executor.Pause();
  StoreSegment("b");
  EXPECT_FALSE(TryLoadSegment("a"));
  EXPECT_TRUE(TryLoadSegment("b"));
  process->store.CancelWrites();
  EXPECT_FALSE(TryLoadSegment("b"));
}

TEST_F(SegmentStoreTest, ASlowLoadKeepsTheSegmentAndExtendsTheNextTimeout) {
  StoreSegment("a");
  const auto stall_disk = [&] {
    process->executor.Pause();
    process->loop.PostAfter(8s, [&] { process->executor.Resume(); });
  };
  stall_disk();
  EXPECT_FALSE(TryLoadSegment("a"));
  EXPECT_TRUE(process->store.ListDatasets("a").empty());
  simulator.RunFor(5s);
  stall_disk();
  EXPECT_TRUE(TryLoadSegment("a"));
  RestartAfterPowerCut();
  EXPECT_TRUE(TryLoadSegment("a"));
}

TEST_F(SegmentStoreTest, RetentionAppliesToFilesThatAreNotScannedYet) {
  StoreSegment("a");
  StoreSegment("b");
  process = std::make_unique<Process>(*this);
  process->store.RetainDatasets({"b"});
  simulator.RunFor(100ms);
  RestartAfterPowerCut();
  EXPECT_LT(disk.GetUsedBytes(), 2 * kSegmentBytes);
  EXPECT_TRUE(TryLoadSegment("b"));
}

class SnapshotStoreTest : public SegmentStoreTest {
 protected:
  static SnapshotLabel CreateLabel(const std::string& model, const std::string& key = "key") {
    SnapshotLabel label;
    label.set_key(key);
    label.set_model(model);
    return label;
  }

  void StoreSnapshot(const std::string& id, const std::string& model, uint32_t slot = 0) {
    process->store.StoreSnapshot(id, slot, CreateLabel(model), {Buffer::CopyFrom(id)});
    simulator.RunFor(100ms);
  }

  // Copies the snapshot of slot 9 from another worker.
  void CopySnapshot(const std::string& id, uint64_t byte_count = 0) {
    const std::vector buffers = {Buffer::CopyFrom(id + std::string(byte_count, ' '))};
    SegmentManifest manifest;
    manifest.mutable_dataset()->set_id(id);
    manifest.mutable_segment()->set_segment(1'000'009);
    *manifest.mutable_snapshot() = CreateLabel("music");
    manifest.set_release(options.release);
    manifest.set_stored_at_ms(process->loop.GetUnixMilliseconds());
    PlanSegmentParts(buffers, manifest);
    manifest.mutable_parts(0)->set_digest(Digest::Compute(buffers[0].AsText()).ToHex());
    process->store.StartCopy(manifest, buffers[0]);
    simulator.RunFor(100ms);
  }

  // Returns the id of the dataset for each listed snapshot, in upper case for a copy.
  std::string LoadSnapshot(const SnapshotLabel& label) {
    std::string ids;
    process->store.ListSnapshots(label, [&](const auto& snapshots) {
      for (const SegmentStore::ListedSnapshot& listed : snapshots) {
        const char id = listed.header.AsText()[0];
        ids += listed.is_copy ? static_cast<char>(std::toupper(id)) : id;
        process->store.LoadSnapshot(listed.name, [listed](const std::vector<Buffer>& buffers) {
          EXPECT_EQ(buffers.at(0).AsText(), listed.header.AsText());
        });
      }
    });
    simulator.RunFor(100ms);
    return ids;
  }
};

TEST_F(SnapshotStoreTest, PrefersTheNewestOfTheSameModelAndNeedsTheSameKey) {
  StoreSnapshot("a", "music");
  StoreSnapshot("b", "video");
  RestartAfterPowerCut();
  EXPECT_EQ(LoadSnapshot(CreateLabel("music")), "ab");
  EXPECT_EQ(LoadSnapshot(CreateLabel("books")), "ba");
  EXPECT_EQ(LoadSnapshot(CreateLabel("music", "other key")), "");
}

TEST_F(SnapshotStoreTest, ReplacesThePreviousOneOnlyWhenItsJobHasSucceeded) {
  StoreSnapshot("a", "music");
  StoreSnapshot("failed", "music");
  process->store.RetainDatasets({"a"});
  EXPECT_EQ(LoadSnapshot(CreateLabel("music")), "a");
  StoreSnapshot("b", "music");
  process->store.RetainDatasets({"a", "b"});
  process->store.RetainDatasets({"a"});
  EXPECT_EQ(LoadSnapshot(CreateLabel("music")), "");
  EXPECT_EQ(disk.GetUsedBytes(), 0);
}

TEST_F(SnapshotStoreTest, AFullDiskEvictsItOnlyIfTheSegmentsFreeTooLittle) {
  StoreSnapshot("a", "music");
  const uint64_t snapshot_bytes = disk.GetUsedBytes();
  StoreSegment("b");
  disk.SetCapacity(disk.GetUsedBytes());
  blob_disk.WriteFile("first", Buffer::Allocate(disk.GetUsedBytes() - snapshot_bytes));
  EXPECT_TRUE(process->store.ListDatasets("b").empty());
  EXPECT_EQ(LoadSnapshot(CreateLabel("music")), "a");
  blob_disk.WriteFile("second", Buffer::Allocate(snapshot_bytes));
  EXPECT_EQ(LoadSnapshot(CreateLabel("music")), "");
  EXPECT_TRUE(segment_files.ListFiles().empty());
  EXPECT_THROW(blob_disk.WriteFile("third", Buffer::Allocate(snapshot_bytes)), Error);
}

TEST_F(SnapshotStoreTest, KeepsAndLoadsThoseOfTwoSlots) {
  StoreSnapshot("a", "music");
  StoreSnapshot("b", "music", 3);
  StoreSnapshot("b", "music", 7);
  process->store.RetainDatasets({"a", "b"});
  simulator.RunFor(1s);
  RestartAfterPowerCut();
  EXPECT_EQ(LoadSnapshot(CreateLabel("music")), "bb");
}

TEST_F(SnapshotStoreTest, ACopyStaysUntilANewerCopyOrTheDeletionOfItsDataset) {
  StoreSnapshot("a", "music");
  CopySnapshot("a");
  EXPECT_EQ(LoadSnapshot(CreateLabel("music")), "a");
  process->store.RetainDatasets({"a", "b"});
  CopySnapshot("a");
  StoreSnapshot("b", "music");
  RestartAfterPowerCut();
  process->store.RetainDatasets({"a", "b"});
  EXPECT_EQ(LoadSnapshot(CreateLabel("music")), "bA");
  CopySnapshot("b");
  EXPECT_EQ(LoadSnapshot(CreateLabel("music")), "Bb");
  process->store.RetainDatasets({"a"});
  simulator.RunFor(100ms);
  EXPECT_EQ(disk.GetUsedBytes(), 0);
}

TEST_F(SnapshotStoreTest, ACopyYieldsItsSpaceBeforeTheOwnSnapshot) {
  disk.SetCapacity(3 * kSegmentBytes);
  process->store.RetainDatasets({"a", "b"});
  StoreSnapshot("a", "music");
  CopySnapshot("a", kSegmentBytes * 23 / 10);
  EXPECT_EQ(LoadSnapshot(CreateLabel("music")), "a");
  CopySnapshot("a", kSegmentBytes);
  EXPECT_EQ(LoadSnapshot(CreateLabel("music")), "Aa");
  StoreSegment("b");
  EXPECT_EQ(LoadSnapshot(CreateLabel("music")), "a");
  CopySnapshot("a", kSegmentBytes);
  EXPECT_EQ(LoadSnapshot(CreateLabel("music")), "Aa");
  blob_disk.WriteFile("shards", Buffer::Allocate(2 * kSegmentBytes));
  EXPECT_EQ(LoadSnapshot(CreateLabel("music")), "a");
}

// In the proportions of a large night: two versions, a snapshot and its segments on a small disk.
TEST_F(SnapshotStoreTest, ACopyTakesTheSpaceOfItsDatasetsSegments) {
  disk.SetCapacity(7 * kSegmentBytes);
  blob_disk.WriteFile("versions", Buffer::Allocate(4 * kSegmentBytes));
  process->store.RetainDatasets({"a"});
  StoreSnapshot("a", "music");
  StoreSegment("a");
  ASSERT_TRUE(TryLoadSegment("a"));
  CopySnapshot("a", 2 * kSegmentBytes);
  simulator.RunFor(1min);
  EXPECT_EQ(LoadSnapshot(CreateLabel("music")), "Aa");
  EXPECT_FALSE(TryLoadSegment("a"));
}

TEST_F(SnapshotStoreTest, IsNeitherLoadedNorDeletedAtTheMemoryLimit) {
  const Buffer part = Buffer::CopyFrom(std::string(4 << 20, 'a'));
  process->store.StoreSnapshot("a", 0, CreateLabel("music"), {part, part});
  simulator.RunFor(1s);
  const auto count_loaded_buffers = [&] {
    size_t count = SIZE_MAX;
    process->store.LoadSnapshot("a-1000000", [&](const auto& buffers) { count = buffers.size(); });
    simulator.RunFor(1s);
    return count;
  };
  SetProcessMemoryLimit(1 << 30);
  SetReservedTransferBytes(uint64_t{2} << 30);
  EXPECT_EQ(count_loaded_buffers(), 0);
  SetReservedTransferBytes(0);
  SetProcessMemoryLimit(UINT64_MAX);
  EXPECT_EQ(count_loaded_buffers(), 2);
}

TEST_F(SnapshotStoreTest, PrefetchesTheNewestOneOnceItsJobHasEnded) {
  std::vector<std::string> file_names;
  options.prefetch_file = [&](const std::string& name) { file_names.push_back(name); };
  RestartAfterPowerCut();
  StoreSnapshot("a", "video");
  StoreSnapshot("b", "music");
  EXPECT_EQ(file_names.size(), 0);
  process->store.RetainDatasets({"a", "b"});
  simulator.RunFor(5s);
  EXPECT_EQ(file_names, std::vector<std::string>{"b-1000000.0"});
}

TEST_F(SnapshotStoreTest, SurvivesTheCommitOfAJobWhoseSegmentsWouldFillTheDisk) {
  disk.SetCapacity(7 * kSegmentBytes);
  process->store.SetExpectedBlobBytes(5 * kSegmentBytes);
  StoreSnapshot("a", "music");
  for (const uint32_t segment : {0, 1, 2}) StoreSegment("a", segment);
  blob_disk.WriteFile("shards", Buffer::Allocate(5 * kSegmentBytes));
  simulator.RunFor(2s);
  EXPECT_EQ(LoadSnapshot(CreateLabel("music")), "a");
  EXPECT_TRUE(TryLoadSegment("a", 0));
  EXPECT_FALSE(TryLoadSegment("a", 1));
}

TEST_F(SnapshotStoreTest, OutlastsTheSegmentsOfASweep) {
  StoreSnapshot("a", "music");
  StoreSegment("a");
  for (const std::string id : {"b", "c", "d", "e", "f"}) StoreSegment(id);
  EXPECT_FALSE(TryLoadSegment("a"));
  EXPECT_EQ(LoadSnapshot(CreateLabel("music")), "a");
}

}  // namespace
}  // namespace dsgd
