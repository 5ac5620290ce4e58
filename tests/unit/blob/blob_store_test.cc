#include "blob/blob_store.h"

#include <gmock/gmock.h>

#include "support/simulation/simulated_disk.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

// Serves a file that it has read before from memory, as the page cache does.
struct CachingDisk : SimulatedDisk {
  using SimulatedDisk::SimulatedDisk;

  Buffer ReadFile(const std::string& name) override {
    if (!is_caching || !cache.contains(name)) cache[name] = SimulatedDisk::ReadFile(name);
    return cache.at(name);
  }
  void DropCachedContent(const std::string& name) override { cache.erase(name); }

  bool is_caching = false;
  std::map<std::string, Buffer> cache;
};

// A store on a simulated disk, and what it has reported.
struct StoreFixture {
  explicit StoreFixture(uint64_t seed = 0) : simulator(seed) { Restart(); }

  // With an `executor`, the process stays.
  void Restart(Executor* executor = nullptr) {
    store.reset();
    if (executor == nullptr) process = std::make_unique<SimulatedProcess>(simulator);
    copy_ids.clear();
    store = std::make_unique<BlobStore>(
        *process, disk, executor != nullptr ? *executor : *process,
        BlobStore::Handler{
            .on_added = [this](const std::vector<BlobCopy>& copies) { AddCopies(copies); },
            .on_lost = [this](const Digest& digest) { copy_ids.erase(digest); },
            .on_fault_changed = [this](const std::string& reason) { fault = reason; },
            .on_loaded = [this] { AddCopies(store->ListCopies({}, SIZE_MAX)); }});
  }

  void AddCopies(const std::vector<BlobCopy>& copies) {
    for (const BlobCopy& copy : copies) copy_ids[copy.digest] = copy.id;
  }

  Digest Write(const std::string& text) {
    const Digest digest = Digest::Compute(text);
    store->Write(digest, Buffer::CopyFrom(text));
    return digest;
  }

  Digest WriteAndWait(const std::string& text) {
    const Digest digest = Write(text);
    simulator.RunFor(100ms);
    EXPECT_TRUE(copy_ids.contains(digest));
    return digest;
  }

  std::optional<Buffer> Read(const Digest& digest) {
    std::optional<Buffer> result;
    store->Read(digest, [&](std::optional<Buffer> content) { result = std::move(content); });
    simulator.RunFor(100ms);
    return result;
  }

  Simulator simulator;
  CachingDisk disk{simulator};
  std::unique_ptr<SimulatedProcess> process;
  std::unique_ptr<BlobStore> store;
  std::map<Digest, uint64_t> copy_ids;
  std::string fault;
};

// Returns how many reported blobs are unreadable after a power loss at a random time.
size_t CountLossesAfterPowerLoss(uint64_t seed, bool ignores_sync) {
  StoreFixture fixture(seed);
  fixture.disk.SetIgnoresSync(ignores_sync);
  for (int index = 0; index < 20; ++index) {
    fixture.Write(std::to_string(index));
    fixture.simulator.RunFor(fixture.simulator.DrawDuration(300us));
  }
  const auto reported = fixture.copy_ids;
  fixture.disk.LosePower();
  fixture.Restart();
  fixture.simulator.RunFor(100ms);
  for (const FileEntry& file : fixture.disk.ListFiles()) EXPECT_TRUE(file.name.ends_with(".blob"));
  return std::ranges::count_if(reported,
                               [&](const auto& copy) { return !fixture.Read(copy.first); });
}

TEST(BlobStoreTest, ReportedBlobsSurvivePowerLossOnlyBecauseOfSyncs) {
  size_t losses_without_sync = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    EXPECT_EQ(CountLossesAfterPowerLoss(seed, false), 0) << "seed " << seed;
    losses_without_sync += CountLossesAfterPowerLoss(seed, true);
  }
  EXPECT_GT(losses_without_sync, 100);
}

TEST(BlobStoreTest, ARemovalNeverDestroysALaterWrite) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    StoreFixture fixture(seed);
    const Digest digest = fixture.WriteAndWait("shard");
    const uint64_t old_id = fixture.copy_ids.at(digest);
    for (int event = 0; event < 2; ++event) {
      fixture.process->PostAfter(fixture.simulator.DrawDuration(3ms), [&, event] {
        if (event == 0) return fixture.store->Remove(digest, old_id);
        fixture.Write("shard");
      });
    }
    fixture.simulator.RunFor(3s);
    EXPECT_NE(fixture.copy_ids.at(digest), old_id) << "seed " << seed;
    EXPECT_TRUE(fixture.Read(digest)) << "seed " << seed;
  }
}

TEST(BlobStoreTest, AMisreadCopyCountsOnlyOnceItIsReadCorrectly) {
  StoreFixture fixture;
  const Digest digest = fixture.WriteAndWait("shard");
  const SimulatedDisk::Image intact_image = fixture.disk.GetDurableImage();
  fixture.disk.CorruptFile(digest.ToHex() + ".blob");
  EXPECT_FALSE(fixture.Read(digest));
  EXPECT_THAT(fixture.copy_ids, testing::IsEmpty());
  ASSERT_THAT(fixture.disk.ListFiles(), testing::SizeIs(1));
  fixture.disk.RestoreImage(intact_image);
  fixture.simulator.RunFor(11s);
  EXPECT_TRUE(fixture.copy_ids.contains(digest));
}

TEST(BlobStoreTest, TheScrubFindsCorruptAndMissingCopiesWithoutAReader) {
  StoreFixture fixture;
  const Digest intact = fixture.WriteAndWait("intact");
  fixture.disk.CorruptFile(fixture.WriteAndWait("corrupt").ToHex() + ".blob");
  fixture.disk.RemoveFile(fixture.WriteAndWait("missing").ToHex() + ".blob");
  fixture.simulator.RunFor(11s);
  EXPECT_THAT(fixture.copy_ids, testing::ElementsAre(testing::Key(intact)));
}

TEST(BlobStoreTest, TheScrubFindsDamageBehindThePageCache) {
  StoreFixture fixture;
  fixture.disk.is_caching = true;
  const Digest digest = fixture.WriteAndWait("shard");
  ASSERT_TRUE(fixture.Read(digest));
  fixture.disk.CorruptFile(digest.ToHex() + ".blob");
  ASSERT_TRUE(fixture.Read(digest));
  fixture.simulator.RunFor(11s);
  EXPECT_THAT(fixture.copy_ids, testing::IsEmpty());
}

TEST(BlobStoreTest, ATransientReadErrorKeepsTheFile) {
  StoreFixture fixture;
  const Digest digest = fixture.WriteAndWait("shard");
  fixture.disk.SetFailsReads(true);
  EXPECT_FALSE(fixture.Read(digest));
  EXPECT_FALSE(fixture.copy_ids.contains(digest));
  fixture.disk.SetFailsReads(false);
  fixture.simulator.RunFor(11s);
  EXPECT_TRUE(fixture.copy_ids.contains(digest));
}

TEST(BlobStoreTest, AFullDiskIsAFaultUntilTheWriteSucceeds) {
  StoreFixture fixture;
  fixture.disk.SetFull(true);
  const Digest digest = fixture.Write("shard");
  fixture.simulator.RunFor(30s);
  EXPECT_THAT(fixture.fault, testing::StartsWith("disk full"));
  EXPECT_THAT(fixture.copy_ids, testing::IsEmpty());
  fixture.disk.SetFull(false);
  fixture.simulator.RunFor(3s);
  EXPECT_EQ(fixture.fault, "");
  EXPECT_TRUE(fixture.Read(digest));
}

TEST(BlobStoreTest, AStalledDiskIsAFaultButAPausedProcessIsNot) {
  StoreFixture fixture;
  fixture.Write("first");
  fixture.process->Pause();
  fixture.simulator.RunFor(100s);
  fixture.process->Resume();
  EXPECT_FALSE(fixture.simulator.RunUntil([&] { return !fixture.fault.empty(); }, 5s));

  fixture.process->SetMaxTaskDelay(100h);
  fixture.Write("second");
  fixture.process->SetMaxTaskDelay(1ms);
  fixture.simulator.RunFor(20s);
  EXPECT_THAT(fixture.fault, testing::StartsWith("disk stalled"));
  EXPECT_TRUE(fixture.simulator.RunUntil([&] { return fixture.fault.empty(); }, 101h));
}

// Runs one task per second, in order.
struct SlowExecutor : Executor {
  explicit SlowExecutor(EventLoop& event_loop) : loop(event_loop) {}

  void Submit(std::function<void()> task) override {
    idle_at = std::max(idle_at, loop.GetTime()) + 1s;
    loop.PostAfter(idle_at - loop.GetTime(), std::move(task));
  }
  size_t GetThreadCount() const override { return 1; }

  EventLoop& loop;
  TimePoint idle_at;
};

TEST(BlobStoreTest, ALongQueueOfWritesDelaysNoReadAndIsNoFault) {
  StoreFixture fixture;
  const Digest stored = fixture.WriteAndWait("stored");
  SlowExecutor executor(*fixture.process);
  fixture.Restart(&executor);
  fixture.simulator.RunFor(2s);
  Digest last;
  for (int index = 0; index < 60; ++index) last = fixture.Write(std::to_string(index));
  EXPECT_EQ(fixture.Read(last).value_or(Buffer()).AsText(), "59");
  BlobChunk chunk;
  fixture.store->ReadChunk(last, 1, 5, [&](const auto& result) { chunk = result.value_or(chunk); });
  fixture.simulator.RunFor(100ms);
  EXPECT_EQ(chunk.content.AsText(), "9");
  EXPECT_TRUE(chunk.IsLast());
  bool is_read = false;
  fixture.store->Read(stored, [&](const auto& content) { is_read = content.has_value(); });
  EXPECT_TRUE(fixture.simulator.RunUntil([&] { return is_read; }, 4s));
  EXPECT_FALSE(fixture.simulator.RunUntil([&] { return !fixture.fault.empty(); }, 150s));
  EXPECT_THAT(fixture.copy_ids, testing::SizeIs(61));
}

TEST(BlobStoreTest, AWriteBehindManySlowReadsIsNoFault) {
  StoreFixture fixture;
  const Digest stored = fixture.WriteAndWait(std::string(size_t{10} << 20, 'x'));
  SlowExecutor executor(*fixture.process);
  fixture.Restart(&executor);
  fixture.simulator.RunFor(2s);
  for (int index = 0; index < 30; ++index) fixture.store->Read(stored, [](const auto&) {});
  const Digest written = fixture.Write("shard");
  EXPECT_FALSE(fixture.simulator.RunUntil([&] { return !fixture.fault.empty(); }, 40s));
  EXPECT_TRUE(fixture.copy_ids.contains(written));
}

TEST(BlobStoreTest, WritingAnIntactBlobAgainNeedsNoSpace) {
  StoreFixture fixture;
  const Digest digest = fixture.WriteAndWait("content");
  const uint64_t first_id = fixture.copy_ids.at(digest);
  fixture.disk.SetFull(true);
  fixture.WriteAndWait("content");
  EXPECT_NE(fixture.copy_ids.at(digest), first_id);
  EXPECT_EQ(fixture.fault, "");
}

}  // namespace
}  // namespace dsgd
