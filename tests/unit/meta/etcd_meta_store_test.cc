#include "meta/etcd_meta_store.h"

#include <gmock/gmock.h>

#include "meta/election.h"
#include "meta/etcd_member_process.h"
#include "unit/meta/local_meta_cluster.h"

namespace dsgd {
namespace {

// Executes each transaction twice and delivers the second answer, as when the first one is lost.
class DuplicatingClient : public TransactionClient {
 public:
  explicit DuplicatingClient(TransactionClient& client) : client_(client) {}

  RequestHandle Execute(const Json& transaction,
                        std::function<void(const Json&)> on_response) override {
    transactions.push_back(transaction);
    auto handle = std::make_shared<RequestHandle>();
    *handle = client_.Execute(transaction, [=, this, &slot = *handle](const Json&) {
      slot = client_.Execute(transaction, on_response);
    });
    return handle;
  }

  std::vector<Json> transactions;

 private:
  TransactionClient& client_;
};

class EtcdMetaStoreTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.StartAll();
    StartTerm();
  }

  // Replaces the election with that of a restarted node, and waits until it leads.
  void StartTerm() {
    election_.emplace(loop_, duplicating_client_, renewer_, keys_, "node",
                      LeadershipCallbacks{[this](MetaStore& store, KeyValueMap snapshot) {
                                            store_ = &store;
                                            snapshot_ = std::move(snapshot);
                                            loop_.Stop();
                                          },
                                          [this] { loop_.Stop(); }});
    loop_.Run();
  }

  // Returns false if the term ended before the writes were acknowledged.
  bool Commit(std::vector<MetaWrite> writes) {
    bool is_acknowledged = false;
    store_->Commit(std::move(writes), [this, &is_acknowledged] {
      is_acknowledged = true;
      loop_.Stop();
    });
    loop_.Run();
    return is_acknowledged;
  }

  KeyValueMap ReadPrefix(const std::string& prefix) {
    KeyValueMap result;
    store_->ReadPrefix(prefix, [&](KeyValueMap entries) {
      result = std::move(entries);
      loop_.Stop();
    });
    loop_.Run();
    return result;
  }

  // Queues one read per prefix and then a write, and returns how many transactions they take.
  size_t CountTransactionsUntilCommit(const std::vector<std::string>& prefixes) {
    DuplicatingClient client(client_);  // Records no heartbeats of the election.
    EtcdMetaStore store(client, keys_, {store_->GetTerm()}, [&] {
      ADD_FAILURE() << "the term was superseded";
      loop_.Stop();
    });
    for (const std::string& prefix : prefixes) store.ReadPrefix(prefix, [](const KeyValueMap&) {});
    store.Commit({{"key", "value"}}, [&] { loop_.Stop(); });
    loop_.Run();
    return client.transactions.size();
  }

  void ReplayTransactionsInReverse() {
    for (std::vector<Json> transactions = duplicating_client_.transactions; !transactions.empty();
         transactions.pop_back()) {
      const auto request = client_.Execute(transactions.back(), [&](const Json&) { loop_.Stop(); });
      loop_.Run();
    }
  }

  LocalMetaCluster cluster_{1};
  AsioEventLoop loop_;
  // The first endpoint is a port of the cluster that does not serve the gateway.
  EtcdClient client_{loop_,
                     {GetEtcdPeerUrl(cluster_.GetConfig(0).nodes[0]),
                      GetEtcdClientUrl(cluster_.GetConfig(0).nodes[0])},
                     cluster_.GetConfig(0).tls.Read()};
  DuplicatingClient duplicating_client_{client_};
  ClusterKeys keys_{"store-test"};
  TermRenewer renewer_{loop_, loop_, duplicating_client_, keys_};
  std::optional<Election> election_;
  MetaStore* store_ = nullptr;
  KeyValueMap snapshot_;
};

TEST_F(EtcdMetaStoreTest, RunsOperationsInCallOrder) {
  std::vector<std::string> events;
  const auto record = [&](const char* event) { return [&, event] { events.emplace_back(event); }; };
  store_->Commit({{"a/1", "x"}, {"a/2", ""}, {"b", "y"}}, record("put"));
  store_->Commit({}, record("check"));
  store_->ReadPrefix("a/", [&](const KeyValueMap& entries) {
    EXPECT_EQ(entries, (KeyValueMap{{"a/1", "x"}, {"a/2", ""}}));
    store_->Commit({{"c", "nested"}}, [&] { loop_.Stop(); });
    events.emplace_back("read");
  });
  store_->Commit({{.key = "a/", .is_prefix = true}, {.key = "b"}}, record("delete"));
  loop_.Run();
  EXPECT_THAT(events, testing::ElementsAre("put", "check", "read", "delete"));
  EXPECT_EQ(ReadPrefix(""), (KeyValueMap{{"c", "nested"}}));
}

TEST_F(EtcdMetaStoreTest, BatchesQueuedCommitsUnlessTheyOverlap) {
  for (int index = 0; index < 1000; ++index)
    store_->Commit({{fmt::format("a/{}", index), "x"}}, {});
  EXPECT_EQ(ReadPrefix("a/").size(), 1000);
  const auto request =
      client_.Execute(MakeTransaction({}, {MakeGet(keys_.sequence)}), [&](const Json& response) {
        EXPECT_LE(std::stoi(GetEntry(response, 0).value), 10);
        loop_.Stop();
      });
  loop_.Run();

  for (const char* value : {"1", "2", "3"}) store_->Commit({{"b", value}}, {});
  store_->Commit({{"a/deleted", "x"}}, {});
  store_->Commit({{.key = "a/", .is_prefix = true}}, {});
  Commit({{"a/kept", "x"}});
  StartTerm();
  EXPECT_EQ(snapshot_, (KeyValueMap{{"a/kept", "x"}, {"b", "3"}}));
}

TEST_F(EtcdMetaStoreTest, CoalescesQueuedReadsOfOnePrefix) {
  EXPECT_EQ(CountTransactionsUntilCommit(std::vector<std::string>(100, "archive/1/")), 2);
}

TEST_F(EtcdMetaStoreTest, QueuedReadsObserveEarlierWrites) {
  std::vector<KeyValueMap> results;
  const auto enqueue_read = [&](const char* prefix) {
    store_->ReadPrefix(prefix, [&](KeyValueMap entries) { results.push_back(std::move(entries)); });
  };
  const KeyValueMap initial = {{"a/1", "x"}, {"a/2", "x"}};
  const KeyValueMap updated = {{"a/1", "y"}, {"a/2", "x"}};
  store_->Commit({{"a/1", "x"}, {"a/2", "x"}}, {});
  enqueue_read("a/");
  store_->Commit({{"b", "x"}}, {});
  enqueue_read("a/2");
  enqueue_read("a/");
  store_->Commit({{"a/1", "y"}}, {});
  enqueue_read("a/");
  enqueue_read("a/");
  store_->Commit({{.key = "a", .is_prefix = true}}, {});
  enqueue_read("a/");
  Commit({});
  EXPECT_EQ(results,
            (std::vector<KeyValueMap>{initial, {{"a/2", "x"}}, initial, updated, updated, {}}));
}

TEST_F(EtcdMetaStoreTest, BatchesQueuedReadsOfDistinctPrefixes) {
  std::vector<std::string> prefixes(100);
  for (size_t index = 0; index < prefixes.size(); ++index) {
    prefixes[index] = fmt::format("archive/{}/", index);
  }
  EXPECT_LE(CountTransactionsUntilCommit(prefixes), 10);
}

// Its term has no election, so it cannot expire on an overloaded host.
class BatchedReadTest : public EtcdMetaStoreTest {
 protected:
  void SetUp() override {
    cluster_.StartAll();
    const auto request = client_.Execute(
        MakeTransaction({MakeRevisionComparison(keys_.leader, 0)},
                        {MakePut(keys_.leader, "node"), MakePut(keys_.sequence, "0")}),
        [&](const Json&) { loop_.Stop(); });
    loop_.Run();
    CreateStore();
  }

  // Only the first store can write.
  void CreateStore() {
    const auto request =
        client_.Execute(MakeTransaction({}, {MakeGet(keys_.leader)}), [&](const Json& response) {
          store_ = &owned_store_.emplace(duplicating_client_, keys_,
                                         TermFence{GetEntry(response, 0).revision},
                                         [] { FAIL() << "the term was superseded"; });
          owned_store_->ReadSnapshot([&](const KeyValueMap&) { loop_.Stop(); });
        });
    loop_.Run();
  }

  void WritePrefixes(size_t prefix_count, size_t key_count, size_t value_size) {
    for (size_t index = 0; index < prefix_count * key_count; ++index) {
      const std::string prefix = fmt::format("archive/{}/", index / key_count);
      const std::string key = prefix + std::to_string(index % key_count);
      expected_[prefix][key] = key + std::string(value_size, 'x');
      store_->Commit({{key, expected_[prefix][key]}}, {});
    }
    Commit({});
  }

  // Queues two reads of each prefix, checks their results and returns the number of transactions.
  size_t ReadAllPrefixes() {
    duplicating_client_.transactions.clear();
    size_t read_count = 0;
    for (int round = 0; round < 2; ++round) {
      for (const auto& [prefix, expected_entries] : expected_) {
        store_->ReadPrefix(prefix, [&, prefix](const KeyValueMap& entries) {
          EXPECT_TRUE(entries == expected_.at(prefix)) << prefix;
          ++read_count;
        });
      }
    }
    Commit({});
    EXPECT_EQ(read_count, 2 * expected_.size());
    return duplicating_client_.transactions.size();
  }

  std::optional<EtcdMetaStore> owned_store_;
  std::map<std::string, KeyValueMap> expected_;  // By prefix.
};

TEST_F(BatchedReadTest, BatchesPrefixesOfManySmallValues) {
  WritePrefixes(/*prefix_count=*/12, /*key_count=*/250, /*value_size=*/10);
  EXPECT_LE(ReadAllPrefixes(), 4);
  CreateStore();
  ReadAllPrefixes();  // A new store gets the sizes of archived values from its first read.
  EXPECT_LE(ReadAllPrefixes(), 4);
}

TEST_F(BatchedReadTest, SplitsABatchAtTheResponseLimitAfterValuesHaveGrown) {
  WritePrefixes(/*prefix_count=*/30, /*key_count=*/5, /*value_size=*/10);
  EXPECT_LE(ReadAllPrefixes(), 4);
  WritePrefixes(/*prefix_count=*/30, /*key_count=*/5, /*value_size=*/32'000);
  EXPECT_LE(ReadAllPrefixes(), 6);
  CreateStore();
  EXPECT_LE(ReadAllPrefixes(), 6);
}

TEST_F(EtcdMetaStoreTest, ASnapshotHasOnlyTheKeysOfManifests) {
  const std::string key = std::string(kManifestPrefix) + "m/1";
  const std::string manifest(40'000, 'x');
  Commit({{"catalog/queue/1", "job"}, {key, manifest}, {"run", "state"}});
  StartTerm();
  EXPECT_EQ(snapshot_, (KeyValueMap{{"catalog/queue/1", "job"}, {key, ""}, {"run", "state"}}));
  EXPECT_EQ(ReadPrefix(key), (KeyValueMap{{key, manifest}}));
}

TEST_F(EtcdMetaStoreTest, DelayedRequestsHaveNoEffect) {
  Commit({{"key", "first"}});
  Commit({{"key", "second"}});
  ReplayTransactionsInReverse();
  EXPECT_EQ(ReadPrefix(""), (KeyValueMap{{"key", "second"}}));
  const uint64_t term = store_->GetTerm();
  StartTerm();
  ReplayTransactionsInReverse();
  EXPECT_GT(store_->GetTerm(), term);
  EXPECT_EQ(ReadPrefix(""), (KeyValueMap{{"key", "second"}}));
}

TEST_F(EtcdMetaStoreTest, AnotherCampaignWithTheSameRevisionCannotWrite) {
  bool has_committed = false;
  EtcdMetaStore other(client_, keys_, {store_->GetTerm(), "meta-1 token"}, [&] { loop_.Stop(); });
  other.Commit({{"key", "other"}}, [&] {
    has_committed = true;
    loop_.Stop();
  });
  loop_.Run();
  EXPECT_FALSE(has_committed);
}

TEST_F(EtcdMetaStoreTest, EarlierTermCannotWriteOrConfirm) {
  const uint64_t term = store_->GetTerm();
  StartTerm();
  for (const auto& writes : {std::vector<MetaWrite>{{"key", "stale"}}, std::vector<MetaWrite>{}}) {
    EtcdMetaStore stale_store(client_, keys_, {term}, [&] { loop_.Stop(); });
    stale_store.Commit(writes, [&] {
      ADD_FAILURE() << "a superseded term committed";
      loop_.Stop();
    });
    loop_.Run();
  }
  EXPECT_THAT(ReadPrefix(""), testing::IsEmpty());
}

TEST_F(EtcdMetaStoreTest, ACommitToAnEarlierStateOfTheTermEndsTheTerm) {
  EtcdMetaStore store(client_, keys_, {store_->GetTerm()}, [&] { loop_.Stop(); });
  for (const char* value : {"first", "second"}) {
    store.Commit({{"key", value}}, [&] { loop_.Stop(); });
    loop_.Run();
  }
  const auto rollback = client_.Execute(MakeTransaction({}, {MakePut(keys_.sequence, "1")}),
                                        [&](const Json&) { loop_.Stop(); });
  loop_.Run();
  store.Commit({{"key", "third"}}, [&] {
    ADD_FAILURE() << "a write that etcd has refused was confirmed";
    loop_.Stop();
  });
  loop_.Run();
}

TEST_F(EtcdMetaStoreTest, SnapshotSpansPagesAndOmitsArchive) {
  KeyValueMap expected = {{"archive", "before"}, {"archive0", "after"}, {"\xff\xff", "last"}};
  for (int index = 0; index < 600; ++index) {
    expected[fmt::format("job/{}", index)] = std::string(index % 7, '\0');
  }
  std::vector<MetaWrite> writes = {{"archive/job", "archived"}};
  for (const auto& [key, value] : expected) {
    writes.push_back({key, value});
    if (writes.size() == 100) Commit(std::exchange(writes, {}));
  }
  Commit(writes);
  StartTerm();
  EXPECT_EQ(snapshot_, expected);
  EXPECT_EQ(ReadPrefix(kArchivePrefix), (KeyValueMap{{"archive/job", "archived"}}));
  EXPECT_EQ(ReadPrefix("\xff"), (KeyValueMap{{"\xff\xff", "last"}}));
}

TEST_F(EtcdMetaStoreTest, OverwritesAndDeletesEveryChunkOfAValue) {
  const std::string neighbor(
      "key\0\0"
      "001",
      8);
  std::string value;
  for (const size_t size : {200'000, 16'385, 16'384, 0, 40'000}) {
    for (value.clear(); value.size() < size;) value += std::to_string(value.size());
    value.resize(size);
    Commit({{"key", value}, {neighbor, "neighbor"}});
    EXPECT_TRUE(ReadPrefix("key") == (KeyValueMap{{"key", value}, {neighbor, "neighbor"}})) << size;
  }
  Commit({{.key = "key"}});
  EXPECT_EQ(ReadPrefix(""), (KeyValueMap{{neighbor, "neighbor"}}));
}

TEST_F(EtcdMetaStoreTest, LargestTransactionSurvivesRestartOfEtcd) {
  const std::string value((8 << 20) - 3, 'v');
  // On an overloaded host, a write of this size can delay the heartbeats until the term ends.
  while (!Commit({{"key", value}})) StartTerm();
  cluster_.KillAll();
  cluster_.StartAll();
  StartTerm();
  EXPECT_TRUE(snapshot_["key"] == value);
}

// Flips a bit in each copy of `value` in the database of a running member, which maps that file.
// The member is stopped meanwhile, since it could reuse a free page between the read and the write.
void DamageValue(const LocalMetaCluster& cluster, size_t index, const std::string& value) {
  cluster.SignalEtcd(index, SIGSTOP);
  std::fstream file(cluster.GetConfig(index).data_directory / "etcd/member/snap/db");
  const std::string content(std::istreambuf_iterator<char>(file), {});
  for (size_t offset = content.find(value); offset != std::string::npos;
       offset = content.find(value, offset + 1)) {
    file.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(value[0] ^ 1));
  }
  file.close();
  cluster.SignalEtcd(index, SIGCONT);
}

TEST(EtcdDamageTest, ReadsIgnoreTheDamagedDatabaseOfOneMember) {
  LocalMetaCluster cluster(3);
  cluster.StartAll();
  const MetaServiceConfig config = cluster.GetConfig(0);
  std::vector<std::string> endpoints(config.nodes.size());
  std::ranges::transform(config.nodes, endpoints.begin(), GetEtcdClientUrl);
  AsioEventLoop loop;
  const auto execute = [&](const std::string& endpoint, const Json& transaction) {
    HttpClient http({.tls = config.tls.Read()});
    const HttpCall call{
        .method = "POST", .url = endpoint + "/v3/kv/txn", .body = transaction.dump()};
    Json reply;
    // etcd answers with an error if its raft leader changes during the request.
    WaitUntil("etcd executes the transaction", [&] {
      reply = http.Send(call).ParseJson();
      return reply.contains("responses");
    });
    return reply;
  };
  // A read rewrites the value with a checksum, so each round damages a new one.
  for (int round = 0; round < 10; ++round) {
    const ClusterKeys keys("damage-test-" + std::to_string(round));
    const std::string key = keys.data_prefix + "key";
    const std::string value = "0" + GenerateToken();
    const Json response = execute(
        endpoints[0], MakeTransaction({}, {MakePut(keys.leader, "node"), MakePut(key, value),
                                           MakeGet(keys.leader), MakePut(keys.sequence, "0")}));
    WaitUntil("member 0 returns a damaged value", [&] {
      DamageValue(cluster, 0, value);
      return GetEntry(execute(endpoints[0], MakeTransaction({}, {MakeGet(key)})), 0).value != value;
    });

    EtcdClient client(loop, endpoints, config.tls.Read());
    EtcdMetaStore store(client, keys, {GetEntry(response, 2).revision}, [] {});
    store.ReadSnapshot([&](const KeyValueMap& snapshot) {
      EXPECT_EQ(snapshot, (KeyValueMap{{"key", value}}));
      loop.Stop();
    });
    loop.Run();
  }
}

}  // namespace
}  // namespace dsgd
