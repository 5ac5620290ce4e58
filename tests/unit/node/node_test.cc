#include <gmock/gmock.h>
#include <spdlog/details/log_msg.h>
#include <spdlog/formatter.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "base/cgroups.h"
#include "base/thread_pool.h"
#include "net/private_file.h"
#include "node/compute_capacity.h"
#include "node/host_cluster.h"
#include "node/json_log.h"
#include "node/port_reservation.h"
#include "node/process_setup.h"

namespace dsgd {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

class NodeFilesTest : public testing::Test {
 protected:
  ~NodeFilesTest() override { fs::remove_all(root_); }

  void WriteText(const fs::path& relative_path, const std::string& text) const {
    fs::create_directories((root_ / relative_path).parent_path());
    std::ofstream(root_ / relative_path) << text;
  }

  NodeConfig CreateCluster() const {
    ClusterDirectory directory(root_, /*may_create=*/true);
    InitializeHostCluster(directory, {.meta_hosts = {"::1@rack"},
                                      .settings = {.allowed_roots = {{std::string("/data")}}}});
    return directory.GetNodes().front();
  }

  const fs::path root_ = fs::path(testing::TempDir()) / GenerateToken();
};

TEST_F(NodeFilesTest, MemoryLimitIsTheLowestOfAllAncestorCgroups) {
  WriteText("version2", "0::/a/b\n");
  WriteText("a/memory.max", "5000\n");
  WriteText("a/b/memory.max", "max\n");
  EXPECT_EQ(GetHostMemoryBytes(root_ / "version2", root_), 5000);
  WriteText("version1", "5:cpu:/a\n4:memory:/c\n");
  WriteText("memory/c/memory.limit_in_bytes", "7000\n");
  EXPECT_EQ(GetHostMemoryBytes(root_ / "version1", root_), 7000);
  EXPECT_GT(GetHostMemoryBytes(root_ / "missing", root_), 1 << 28);
}

TEST_F(NodeFilesTest, CpuQuotaIsTheLowestOfAllAncestorCgroups) {
  WriteText("version2", "0::/a/b\n");
  WriteText("a/cpu.max", "150000 100000\n");
  WriteText("a/b/cpu.max", "max 100000\n");
  EXPECT_EQ(GetCpuQuota(root_ / "version2", root_), 1.5);
  WriteText("version1", "5:cpu,cpuacct:/c\n4:cpuset:/a\n");
  for (const std::string group : {"cpu,cpuacct/", "cpu,cpuacct/c/"}) {
    WriteText(group + "cpu.cfs_quota_us", group.ends_with("c/") ? "25000\n" : "-1\n");
    WriteText(group + "cpu.cfs_period_us", "50000\n");
  }
  EXPECT_EQ(GetCpuQuota(root_ / "version1", root_), 0.5);
  EXPECT_GT(GetCpuQuota(root_ / "missing", root_), 1 << 20);
}

TEST(CpuCountTest, FollowsTheQuotaAndTheAffinity) {
  const size_t affinity_count = CountCpusWithinQuota(1e9);
  EXPECT_LE(affinity_count, std::thread::hardware_concurrency());
  EXPECT_EQ(CountCpusWithinQuota(0.25), 1U);
  EXPECT_EQ(CountCpusWithinQuota(1.5), std::min<size_t>(2, affinity_count));
}

TEST_F(NodeFilesTest, ConfigErrorsNameTheFieldButNeverTheToken) {
  const NodeConfig config = CreateCluster();
  EXPECT_EQ(NodeConfig::Read(config.GetPath()).address, "[::1]:7400");
  const Json original = Json::parse(ReadConfigFile(config.GetPath()));
  const Json changes = {
      {"threads", 4}, {"role", "leader"}, {"thread_count", -1}, {"format_version", 4}};
  for (const auto& [key, value] : changes.items()) {
    Json changed = original;
    changed[key] = value;
    WritePrivateFile(config.GetPath(), changed.dump());
    EXPECT_THAT([&] { NodeConfig::Read(config.GetPath()); }, ThrowsMessage<Error>(HasSubstr(key)));
  }
  WritePrivateFile(config.GetPath(), R"({"token": ")" + config.token);
  const auto matcher = ThrowsMessage<Error>(AllOf(HasSubstr("JSON"), Not(HasSubstr(config.token))));
  EXPECT_THAT([&] { NodeConfig::Read(config.GetPath()); }, matcher);
  EXPECT_THAT([&] { ClusterConfig::Read(config.GetPath()); }, matcher);
}

TEST_F(NodeFilesTest, ALostClusterFileDoesNotReplaceTheCredentials) {
  const NodeConfig config = CreateCluster();
  fs::remove(root_ / "cluster.json");
  EXPECT_THROW(CreateCluster(), Error);
  EXPECT_EQ(NodeConfig::Read(config.GetPath()).token, config.token);
}

TEST(JsonLogTest, UserTextStaysInsideOneLine) {
  spdlog::memory_buf_t output;
  MakeJsonLogFormatter("node")->format({"", spdlog::level::warn, "a\"}\n\x1b[2J\xff"}, output);
  const std::string line(output.data(), output.size());
  EXPECT_EQ(line.find_first_of("\n\x1b"), line.size() - 1);
  EXPECT_EQ(Json::parse(line).at("message"), "a\"}\n\x1b[2J\uFFFD");
}

TEST(PortReservationTest, ReservationsNeverOverlap) {
  constexpr int kPortCount = 8;
  std::map<int, std::unique_ptr<PortReservation>> reservations;
  for (int count = 0; count < 100; ++count) {
    auto reservation = std::make_unique<PortReservation>(kPortCount, std::nullopt);
    const int port = reservation->GetFirstPort();
    ASSERT_EQ(reservations.upper_bound(port - kPortCount),
              reservations.lower_bound(port + kPortCount));
    reservations[port] = std::move(reservation);
  }
}

}  // namespace
}  // namespace dsgd
