// Membership changes and stored records, observed through the gateway of real etcd members.
#include <gmock/gmock.h>

#include "meta/chunk_checksum.h"
#include "meta/database_check.h"
#include "meta/etcd_member_process.h"
#include "meta/etcd_meta_store.h"
#include "unit/meta/local_meta_cluster.h"

namespace dsgd {
namespace {

// Repeats the request until the member executes it.
Json CallEtcdMember(const LocalMetaCluster& cluster, size_t index, const std::string& method,
                    const Json& request = Json::object()) {
  const MetaServiceConfig config = cluster.GetConfig(index);
  HttpClient http({.tls = config.tls.Read()});
  Json reply;
  WaitUntil("etcd executes " + method, [&] {
    try {
      const std::string url = GetEtcdClientUrl(config.nodes[index]) + "/v3/" + method;
      reply = http.Send({.method = "POST", .url = url, .body = request.dump()}).ParseJson();
    } catch (const Error&) {
      return false;
    }
    return reply.contains("header");
  });
  return reply;
}

std::string ReadMemberId(const LocalMetaCluster& cluster, size_t index) {
  return CallEtcdMember(cluster, index, "maintenance/status").at("header").at("member_id");
}

EtcdEntry ReadEtcdEntry(const LocalMetaCluster& cluster, size_t index, const std::string& key) {
  return GetEntry(CallEtcdMember(cluster, index, "kv/txn", MakeTransaction({}, {MakeGet(key)})), 0);
}

void WriteEtcdEntry(const LocalMetaCluster& cluster, const std::string& key,
                    const std::string& value) {
  CallEtcdMember(cluster, 0, "kv/txn", MakeTransaction({}, {MakePut(key, value)}));
}

TEST(EtcdMemberTest, ALearnerSeedsANewCluster) {
  LocalMetaCluster cluster(3);
  EtcdMemberProcess first(cluster.GetConfig(0), 0);
  EtcdMemberProcess second(cluster.GetConfig(1), 1);
  EtcdMemberProcess learner(cluster.GetConfig(2), 2);
  for (EtcdMemberProcess* process : {&first, &second, &learner}) process->Bootstrap(1);
  WriteEtcdEntry(cluster, "key", "value");
  const std::string member_id = ReadMemberId(cluster, 2);
  learner.StopAndInspect();
  CallEtcdMember(cluster, 0, "cluster/member/remove", {{"ID", member_id}});
  const Json urls = Json::array({GetEtcdPeerUrl(cluster.GetConfig(2).nodes[2])});
  const Json reply =
      CallEtcdMember(cluster, 0, "cluster/member/add", {{"peerURLs", urls}, {"isLearner", true}});
  proto::meta::Admission admission;
  admission.set_etcd_cluster_id(GetInteger(reply.at("header"), "cluster_id"));
  admission.set_etcd_member_id(GetInteger(reply.at("member"), "ID"));
  learner.JoinAsLearner(admission);
  ASSERT_TRUE(CallEtcdMember(cluster, 2, "maintenance/status").value("isLearner", false));
  // A member applies an entry only after it has synced those of earlier batches.
  WriteEtcdEntry(cluster, "barrier", "");
  Json range = MakeGet("barrier").at("request_range");
  range["serializable"] = true;
  WaitUntil("the learner has synced its log",
            [&] { return CallEtcdMember(cluster, 2, "kv/range", range).contains("kvs"); });
  learner.CommitReplacement(1);
  for (EtcdMemberProcess* process : {&first, &second, &learner}) process->StopAndInspect();

  learner.ForceNewCluster();
  EXPECT_EQ(ReadEtcdEntry(cluster, 2, "key").value, "value");
}

TEST(EtcdMemberTest, ALeaderCompletesItsPredecessorsRemovalAndRecordsItsOwn) {
  LocalMetaCluster cluster(5);
  cluster.StartAll();
  const auto get_key = [](size_t index) {
    return fmt::format("{}membership/removal/meta-{}", ClusterKeys("default").data_prefix, index);
  };
  const std::string pending_id = ReadMemberId(cluster, 3);
  const std::string restarted_id = ReadMemberId(cluster, 4);
  WriteEtcdEntry(cluster, get_key(3), EncodeChunk(get_key(3), pending_id));
  const size_t leader = cluster.WaitForWrite();
  cluster.SetLoopPaused(leader, true);
  WaitUntil("another node leads", [&] { return cluster.WaitForWrite() != leader; });
  cluster.SetLoopPaused(leader, false);

  cluster.Kill(4);
  cluster.StartAll();
  WaitUntil("node 3 is a new member", [&] { return ReadMemberId(cluster, 3) != pending_id; });
  EXPECT_NE(ReadMemberId(cluster, 4), restarted_id);
  EXPECT_NE(ReadEtcdEntry(cluster, 0, get_key(4)).revision, 0);
}

TEST(EtcdMemberTest, OnlyASeedWithoutAQuorumOfDisksRecordsARollback) {
  LocalMetaCluster cluster(3);
  for (const bool is_disk_lost : {false, true}) {
    cluster.StartAll();
    cluster.KillAll();
    if (is_disk_lost) cluster.WipeDisk(1);
    MetaServiceConfig config = cluster.GetConfig(0);
    config.force_recovery = true;
    cluster.Start(0, config);
    cluster.Start(1);
    cluster.WaitForWrite();
    const std::string key = ClusterKeys("default").data_prefix + kRollbackPendingKey;
    EXPECT_EQ(GetChunkPayload(ReadEtcdEntry(cluster, 0, key)),
              is_disk_lost ? "0" : kUnprovenRecoveryValue);
  }
}

TEST(EtcdMemberTest, HasNoQuotaThatCouldBlockAnElection) {
  LocalMetaCluster cluster(1);
  cluster.StartAll();
  const MetaServiceConfig config = cluster.GetConfig(0);
  const HttpResponse metrics = HttpClient({.tls = config.tls.Read()})
                                   .Send({.url = GetEtcdClientUrl(config.nodes[0]) + "/metrics"});
  EXPECT_NE(metrics.body.AsText().find("\netcd_server_quota_backend_bytes -1\n"),
            std::string::npos);
}

TEST(ChunkChecksumTest, DetectsEveryFlippedBitOfKeyAndValue) {
  EtcdEntry chunk{"key", EncodeChunk("key", "payload")};
  EXPECT_FALSE(IsChunkDamaged(chunk));
  EXPECT_EQ(GetChunkPayload(chunk), "payload");
  for (std::string* bytes : {&chunk.key, &chunk.value}) {
    for (char& byte : *bytes) {
      for (int bit = 0; bit < 8; ++bit) {
        const char original = std::exchange(byte, static_cast<char>(byte ^ (1 << bit)));
        EXPECT_TRUE(IsChunkDamaged(chunk));
        byte = original;
      }
    }
  }
}

// Has a term under other keys than those of the nodes.
class StoredChunkTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.StartAll();
    loop_.PostAfter(std::chrono::hours(1), [] {});  // A loop without work cannot run again.
    StartTerm();
  }

  void StartTerm() {
    WriteEtcdEntry(cluster_, keys_.leader, "node");
    WriteEtcdEntry(cluster_, keys_.sequence, "0");
    term_ = ReadEtcdEntry(cluster_, 0, keys_.leader).revision;
  }

  // Reads the snapshot as a new leader does, and then commits `writes`.
  KeyValueMap ReadSnapshot(const std::vector<MetaWrite>& writes = {}) {
    StartTerm();
    KeyValueMap result;
    EtcdMetaStore store(client_, keys_, {term_}, [] {});
    store.ReadSnapshot([&](KeyValueMap snapshot) {
      result = std::move(snapshot);
      store.Commit(writes, [&] { loop_.Stop(); });
    });
    loop_.Run();
    return result;
  }

  std::optional<ErrorCode> CheckDatabase(
      const std::optional<KeyDigest>& key_digest = std::nullopt) {
    std::optional<ErrorCode> code;
    DatabaseCheck check(
        client_, endpoint_,
        [&](const std::optional<Error>& error) {
          if (error) code = error->GetCode();
          loop_.Stop();
        },
        key_digest);
    loop_.Run();
    return code;
  }

  LocalMetaCluster cluster_{3};
  const MetaServiceConfig config_ = cluster_.GetConfig(0);
  const std::string endpoint_ = GetEtcdClientUrl(config_.nodes[0]);
  const ClusterKeys keys_{"chunk-test"};
  const std::string key_ = keys_.data_prefix + "key";
  AsioEventLoop loop_;
  EtcdClient client_{loop_, {endpoint_}, config_.tls.Read()};
  uint64_t term_ = 0;
};

TEST_F(StoredChunkTest, AReadAddsTheChecksumToAnOldChunk) {
  WriteEtcdEntry(cluster_, key_, "old");
  EXPECT_EQ(CheckDatabase(), std::nullopt);
  EXPECT_EQ(ReadSnapshot(), (KeyValueMap{{"key", "old"}}));
  EXPECT_EQ(ReadEtcdEntry(cluster_, 0, key_).value, EncodeChunk(key_, "old"));
}

TEST_F(StoredChunkTest, AChunkWithoutAnUndamagedCopyIsUnreadable) {
  std::vector<Json> puts;
  for (size_t index = 0; index <= kPageEntryCount; ++index) {
    puts.push_back(MakePut(fmt::format("/a/{}", index), ""));
  }
  CallEtcdMember(cluster_, 0, "kv/txn", MakeTransaction({}, puts));
  WriteEtcdEntry(cluster_, key_, EncodeChunk(key_, "1") + "0");
  EXPECT_EQ(CheckDatabase(), ErrorCode::kCorruption);
  EXPECT_EQ(ReadSnapshot(),
            (KeyValueMap{{"key", std::string(kChunkMagic)}, {kRollbackPendingKey, "0"}}));
}

TEST_F(StoredChunkTest, TheKeyDigestMatchesAfterEveryKindOfWrite) {
  WriteEtcdEntry(cluster_, key_, "old");
  EXPECT_EQ(CheckDatabase(KeyDigest(keys_)), std::nullopt);
  const std::vector<std::vector<MetaWrite>> transactions = {
      {{"key", std::string((kPageEntryCount + 1) * kEtcdChunkBytes, 'x')}, {"archive/1", ""}},
      {{"key", "short"}, {"archive/2", "x"}, {std::string("\0", 1), "x"}},
      {{.key = "archive/", .is_prefix = true}, {.key = "key"}, {.key = "missing"}},
      {{"key", "recreated"}},
      {}};
  for (const std::vector<MetaWrite>& writes : transactions) {
    EXPECT_FALSE(ReadSnapshot(writes).contains(kRollbackPendingKey));
    EXPECT_EQ(CheckDatabase(KeyDigest(keys_)), std::nullopt);
  }
}

TEST_F(StoredChunkTest, AKeyDigestMismatchLastsUntilTheRollbackIsRecorded) {
  const std::string deleted_key = keys_.data_prefix + "deleted";
  for (const Json& damage :
       {MakeDelete(key_), MakeDelete(keys_.data_prefix + "archive/1"), MakeDelete(keys_.key_digest),
        MakePut(key_, EncodeChunk(key_, "outdated")),
        MakePut(deleted_key, EncodeChunk(deleted_key, "x"))}) {
    SCOPED_TRACE(damage.dump());
    ReadSnapshot({{"key", "x"}, {"archive/1", "x"}, {.key = kRollbackPendingKey}});
    EXPECT_FALSE(ReadSnapshot().contains(kRollbackPendingKey));
    CallEtcdMember(cluster_, 0, "kv/txn", MakeTransaction({}, std::vector<Json>(1, damage)));
    EXPECT_TRUE(ReadSnapshot({{"other", "x"}}).contains(kRollbackPendingKey));
    EXPECT_TRUE(ReadSnapshot().contains(kRollbackPendingKey));
    EXPECT_EQ(CheckDatabase(KeyDigest(keys_)), ErrorCode::kCorruption);
  }
}

TEST_F(StoredChunkTest, ALeaderThatReachesOneOfSeveralVotersResigns) {
  // The peer ports do not serve the gateway.
  EtcdClient client(loop_,
                    {endpoint_, GetEtcdPeerUrl(config_.nodes[1]), GetEtcdPeerUrl(config_.nodes[2])},
                    config_.tls.Read());
  EtcdMetaStore store(client, keys_, {term_}, [] {}, [&] { loop_.Stop(); });
  store.ReadSnapshot([&](const KeyValueMap&) {
    ADD_FAILURE() << "the answer of one member was used";
    loop_.Stop();
  });
  loop_.Run();
}

TEST(EtcdMemberTest, ASingleMemberAcknowledgesOnlyAfterALaterLogEntry) {
  const LocalMetaCluster cluster(1);
  const MetaServiceConfig config = cluster.GetConfig(0);
  EtcdMemberProcess process(config, 0);
  process.Bootstrap(1);
  const auto read_index = [&] {
    return GetInteger(CallEtcdMember(cluster, 0, "maintenance/status"), "raftIndex");
  };
  const uint64_t write_index = read_index() + 1;
  AsioEventLoop loop;
  EtcdClient client(loop, {GetEtcdClientUrl(config.nodes[0])}, config.tls.Read());
  const RequestHandle request = client.Execute(MakeTransaction({}, {MakePut("key", "value")}),
                                               [&](const Json&) { loop.Stop(); });
  loop.Run();
  EXPECT_GT(read_index(), write_index);
}

}  // namespace
}  // namespace dsgd
