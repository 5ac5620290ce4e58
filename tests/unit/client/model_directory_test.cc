#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "base/error.h"
#include "base/thread_pool.h"
#include "io/factor_source.h"
#include "io/model_verification.h"
#include "io/model_writer.h"
#include "unit/client/test_model.h"

namespace dsgd {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

class ModelDirectoryTest : public ::testing::Test {
 protected:
  ModelDirectoryTest() {
    std::string pattern = fs::temp_directory_path() / "dsgd-test-XXXXXX";
    root_ = mkdtemp(pattern.data());
    directory_ = root_ / "model";
  }
  ~ModelDirectoryTest() override { fs::remove_all(root_); }

  void Write(const TestModel& model, ExportShard selection = {}) {
    const auto load_shard = [&](uint32_t stripe) { return model.shards[stripe]; };
    WriteModel(model.metadata, model.shards.size(), load_shard, selection, pool_,
               *ModelOutput::Open(directory_, {.overwrites = true}));
  }

  void ExpectModel(const TestModel& model) {
    std::vector<Digest> digests;
    for (const Buffer& shard : RebuildShards(*OpenModelDirectory(directory_), pool_)) {
      digests.push_back(Digest::Compute(shard.AsText()));
    }
    EXPECT_EQ(digests, model.digests);
  }

  std::vector<std::string> ListRoot() const {
    std::vector<std::string> names;
    for (const auto& entry : fs::directory_iterator(root_))
      names.push_back(entry.path().filename());
    return names;
  }

  fs::path root_;
  fs::path directory_;
  ThreadPool pool_{3};
};

TEST_F(ModelDirectoryTest, RoundTripsAcrossPageAndRowGroupBoundaries) {
  for (const auto& [rank, row_count] :
       {std::pair{1, 140000}, {2, 1}, {17, 0}, {65, 2017}, {128, 1024}, {1024, 4200}}) {
    SCOPED_TRACE(rank);
    const TestModel model(rank, 2, row_count);
    Write(model);
    ExpectModel(model);
    EXPECT_THAT(ListRoot(), ElementsAre("model"));
  }
}

TEST_F(ModelDirectoryTest, FailedWriteKeepsThePreviousModel) {
  const TestModel previous(4, 3, 10);
  Write(previous);
  TestModel broken(4, 3, 11);
  broken.shards[2] = Buffer::CopyFrom("truncated");
  EXPECT_THROW(Write(broken), Error);
  ExpectModel(previous);
  EXPECT_THAT(ListRoot(), ElementsAre("model"));
}

TEST_F(ModelDirectoryTest, KeepsAModelThatAppearsDuringTraining) {
  const auto output = ModelOutput::Open(directory_);
  const TestModel model(4, 1, 10);
  Write(model);
  EXPECT_THAT([&] { output->Commit("{}"); }, ThrowsMessage<Error>(HasSubstr("--overwrite")));
  ExpectModel(model);
}

TEST_F(ModelDirectoryTest, KeepsAFileThatAppearsDuringTraining) {
  Write(TestModel(4, 1, 10));
  const auto output = ModelOutput::Open(directory_, {.overwrites = true});
  std::ofstream(directory_ / "notes.txt") << "text";
  EXPECT_THAT([&] { output->Commit("{}"); }, ThrowsMessage<Error>(HasSubstr("notes.txt")));
  EXPECT_TRUE(fs::exists(directory_ / "notes.txt"));
}

TEST_F(ModelDirectoryTest, RemovesAbandonedStagingButNotThatOfARunningWriter) {
  const fs::path abandoned = root_ / ".model.dsgd-partial-1";
  fs::create_directories(abandoned / "users.parquet");
  const auto running = ModelOutput::Open(directory_, {.overwrites = true});
  const TestModel model(4, 2, 10);
  Write(TestModel(4, 2, 11));
  EXPECT_FALSE(fs::exists(abandoned));
  const auto load_shard = [&](uint32_t stripe) { return model.shards[stripe]; };
  WriteModel(model.metadata, 2, load_shard, {}, pool_, *running);
  ExpectModel(model);
}

TEST_F(ModelDirectoryTest, ReaderFailsIfTheModelIsReplaced) {
  Write(TestModel(4, 2, 10));
  const auto reader = OpenModelDirectory(directory_);
  Write(TestModel(4, 2, 11));
  EXPECT_THAT([&] { RebuildShards(*reader, pool_); },
              ThrowsMessage<Error>(HasSubstr("the model is incomplete or was replaced")));
}

int64_t GetPeakResidentBytes() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss * 1024;
}

TEST_F(ModelDirectoryTest, ReaderDoesNotAllocateACorruptPageSize) {
  Write(TestModel(4, 1, 2));
  const auto reader = OpenModelDirectory(directory_);
  // A data page's header in Thrift's compact encoding, with a compressed_page_size of 2^31 - 1.
  constexpr auto kPrefix = std::to_array(
      "PAR1\x15\x00\x15\x20\x15\xFE\xFF\xFF\xFF\x0F\x2C\x15\x04\x15\x00\x15\x06\x15\x06\x00\x00");
  std::fstream(directory_ / FindPartPath(reader->GetMetadata(), Side::kUsers, 0))
      .write(kPrefix.data(), kPrefix.size());
  const int64_t initial_bytes = GetPeakResidentBytes();
  EXPECT_THAT([&] { RebuildShards(*reader, pool_); },
              ThrowsMessage<Error>(HasSubstr("2147483647")));
  EXPECT_LT(GetPeakResidentBytes() - initial_bytes, int64_t{1} << 30);
}

TEST_F(ModelDirectoryTest, ReaderRefusesOneShardOfAnExport) {
  Write(TestModel(4, 3, 10), ExportShard::Parse("0/2"));
  EXPECT_THAT([&] { RebuildShards(*OpenModelDirectory(directory_), pool_); },
              ThrowsMessage<Error>(HasSubstr("only one --shard")));
}

TEST(ExportShardTest, RejectsMalformedText) {
  for (const char* text : {"", "1", "2/2", "0/0", "-1/2", "1/2/3", "0/99999999999"}) {
    EXPECT_THROW(ExportShard::Parse(text), Error) << text;
  }
}

}  // namespace
}  // namespace dsgd
