#include "meta/etcd_binary.h"

#include <gmock/gmock.h>

#include <fstream>

#include "meta/etcd_member_process.h"
#include "unit/meta/local_meta_cluster.h"

namespace dsgd {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

class EtcdBinaryTest : public testing::Test {
 protected:
  // Replaces the binary with a script that prints `output`.
  void WriteBinary(const std::string& output) {
    std::ofstream(binary_) << "#!/bin/sh\necho '" << output << "'\n";
    fs::permissions(binary_, fs::perms::owner_all);
    fs::last_write_time(binary_, fs::file_time_type(std::chrono::seconds(++write_count_)));
  }

  MetaServiceConfig GetConfig() const {
    MetaServiceConfig config = cluster_.GetConfig(0);
    config.etcd_binary = binary_;
    return config;
  }

  std::map<fs::path, std::pair<uintmax_t, fs::file_time_type>> ListDataFiles() const {
    std::map<fs::path, std::pair<uintmax_t, fs::file_time_type>> files;
    for (const auto& entry : fs::recursive_directory_iterator(GetConfig().data_directory)) {
      if (entry.is_regular_file()) files[entry] = {entry.file_size(), entry.last_write_time()};
    }
    return files;
  }

  LocalMetaCluster cluster_{1};
  const fs::path binary_ = cluster_.GetConfig(0).data_directory.replace_filename("fake-etcd");
  int write_count_ = 0;
};

TEST_F(EtcdBinaryTest, AcceptsSupportedVersions) {
  WriteBinary("etcd Version: 3.4.37\nGit SHA: 1234567");
  EXPECT_EQ(ReadSupportedEtcdVersion(binary_), (EtcdVersion{3, 4}));
  WriteBinary("etcd Version: 3.5.6-rc.1");
  EXPECT_EQ(ReadSupportedEtcdVersion(binary_), (EtcdVersion{3, 5}));
}

TEST_F(EtcdBinaryTest, RefusesReleasesWithKnownDataLoss) {
  for (const std::string number : {"3.4.13", "3.5.0-rc.1", "3.5.2", "3.5.5", "3.5"}) {
    WriteBinary("etcd Version: " + number);
    EXPECT_THAT([&] { ReadSupportedEtcdVersion(binary_); },
                ThrowsMessage<Error>(HasSubstr("is etcd " + number + ", which can lose data")));
  }
}

TEST_F(EtcdBinaryTest, RefusesOtherPrograms) {
  const auto read_version = [&] { ReadSupportedEtcdVersion(binary_); };
  EXPECT_THAT(read_version, ThrowsMessage<Error>(HasSubstr("is not an executable file")));
  for (const char* output : {"etcd Version: 3.3.27", "etcd Version: 3.6.0", "etcd Version: 3.40.1",
                             "etcd Version: 4.4.0", "etcdctl version: 3.5.16", "3.5.16", ""}) {
    WriteBinary(output);
    EXPECT_THAT(read_version,
                ThrowsMessage<Error>(HasSubstr(fmt::format(
                    "must be etcd 3.4 to 3.5, but its --version prints \"{}\"", output))));
  }
}

TEST_F(EtcdBinaryTest, AnUnknownVersionLeavesTheDirectoryUnchanged) {
  cluster_.StartAll();
  cluster_.KillAll();
  const auto files = ListDataFiles();
  ASSERT_GT(files.size(), 3);

  WriteBinary("etcd Version: 3.5.16");
  EtcdMemberProcess process(GetConfig(), 0);
  EXPECT_TRUE(process.StopAndInspect().has_history());
  WriteBinary("etcd Version: 3.6.0");
  const auto is_refused = ThrowsMessage<Error>(HasSubstr("3.6.0"));
  EXPECT_THAT([&] { process.StopAndInspect(); }, is_refused);
  EXPECT_THAT([&] { process.Bootstrap(9); }, is_refused);
  EXPECT_THAT([&] { process.JoinAsLearner({}); }, is_refused);
  EXPECT_THAT([&] { process.Restart(); }, is_refused);
  EXPECT_THAT([&] { process.ForceNewCluster(); }, is_refused);
  EXPECT_THAT([&] { EtcdMemberProcess(GetConfig(), 0); }, is_refused);
  EXPECT_EQ(ListDataFiles(), files);
}

TEST_F(EtcdBinaryTest, RefusesADowngrade) {
  WriteBinary("etcd Version: 3.5.16");
  EtcdMemberProcess(GetConfig(), 0).Bootstrap(1);
  WriteBinary("etcd Version: 3.4.16");
  EXPECT_THAT([&] { EtcdMemberProcess(GetConfig(), 0); },
              ThrowsMessage<Error>(HasSubstr("cannot be downgraded")));
}

}  // namespace
}  // namespace dsgd
