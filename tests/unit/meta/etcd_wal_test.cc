#include "meta/etcd_wal.h"

#include <gmock/gmock.h>

#include "meta/etcd_json.h"
#include "meta/etcd_member_process.h"
#include "net/http_client.h"
#include "storage/disk.h"
#include "unit/meta/local_meta_cluster.h"

namespace dsgd {
namespace {

// Has the log of a real etcd member, and the position that the member reported before its stop.
class EtcdWalTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.StartAll();
    cluster_.SetLoopPaused(0, true);
    const MetaServiceConfig config = cluster_.GetConfig(0);
    const std::string url = GetEtcdClientUrl(config.nodes[0]);
    HttpClient client({.tls = config.tls.Read()});
    const Json write = MakeTransaction({}, {MakePut("marker", kMarker)});
    client.Send({"POST", url + "/v3/kv/txn", write.dump()}).ThrowIfFailed();
    const Json status = client.Send({"POST", url + "/v3/maintenance/status", "{}"}).ParseJson();
    reported_ = {GetInteger(status, "raftTerm"), GetInteger(status, "raftIndex")};
    cluster_.KillAll();
    PosixDisk disk(config.data_directory / "etcd/member/wal");
    content_ = disk.ReadFile("0000000000000000-0000000000000000.wal").AsText().substr(0, 1 << 20);
  }

  static WalScanner Scan(std::string_view content) {
    WalScanner scanner;
    scanner.ScanFile(content);
    return scanner;
  }

  static constexpr const char* kMarker = "a value that occurs once";
  LocalMetaCluster cluster_{1};
  LogPosition reported_;
  std::string content_;
};

TEST_F(EtcdWalTest, FindsThePositionThatEtcdReports) {
  const WalScanner scanner = Scan(content_);
  EXPECT_FALSE(scanner.HasFoundDamage());
  EXPECT_EQ(scanner.GetLastPosition().term, reported_.term);
  // One write and one heartbeat may have been in flight.
  EXPECT_GE(scanner.GetLastPosition().index, reported_.index);
  EXPECT_LE(scanner.GetLastPosition().index, reported_.index + 2);
}

TEST_F(EtcdWalTest, DamageNeverAdvancesThePosition) {
  const size_t marker_offset = content_.find(kMarker);
  const WalScanner truncated = Scan(content_.substr(0, marker_offset));
  EXPECT_TRUE(truncated.HasFoundDamage());
  EXPECT_LT(truncated.GetLastPosition(), reported_);
  const LogPosition intact = Scan(content_).GetLastPosition();
  for (size_t offset = 0; offset <= marker_offset; ++offset) {
    content_[offset] = static_cast<char>(~content_[offset]);
    const LogPosition position = Scan(content_).GetLastPosition();
    ASSERT_LE(position, offset == marker_offset ? truncated.GetLastPosition() : intact) << offset;
    content_[offset] = static_cast<char>(~content_[offset]);
  }
}

}  // namespace
}  // namespace dsgd
