#include "coordinator/catalog_term.h"

#include <gmock/gmock.h>

#include "meta/chunk_checksum.h"
#include "support/simulation/simulated_meta_store.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class CatalogTermTest : public testing::Test {
 protected:
  // Ends the previous term, whose unapplied transactions are lost.
  void ElectLeader() {
    term_.reset();
    opened_snapshot_.reset();
    KeyValueMap snapshot = etcd_.StartTerm();
    store_.emplace(etcd_, loop_);
    term_.emplace(loop_, *store_, std::move(snapshot), CatalogStart{.cluster_id = "cluster"},
                  CatalogTermCallbacks{[this](MetaStore& store, const KeyValueMap& records) {
                                         coordinator_store_ = &store;
                                         opened_snapshot_ = records;
                                       },
                                       [this](const Error& reason) {
                                         opened_snapshot_.reset();
                                         refusal_ = reason.what();
                                       }});
    simulator_.RunFor(1s);
  }

  Coordinator::Reply ExpectReply() {
    result_.reset();
    return [this](CoordinatorResult result) { result_ = std::move(result); };
  }

  Json WaitForReply() {
    simulator_.RunFor(1s);
    const CoordinatorResult& result = result_.value();
    if (const Error* error = std::get_if<Error>(&result)) throw Error(*error);
    return std::get<Json>(result);
  }

  Json Create() {
    term_->Create(ExpectReply());
    return WaitForReply();
  }

  std::shared_ptr<const CatalogBackup> BackUp() {
    const auto backup = std::make_shared<CatalogBackup>();
    term_->BackUp(backup, ExpectReply());
    WaitForReply();
    return std::make_shared<CatalogBackup>(CatalogBackup::Decode(backup->Encode().dump(2)));
  }

  KeyValueMap ListArchive() const {
    KeyValueMap records = etcd_.values;
    std::erase_if(records, [](const auto& entry) { return !entry.first.starts_with("archive/"); });
    return records;
  }

  Simulator simulator_{1};
  SimulatedProcess loop_{simulator_};
  SimulatedEtcd etcd_{simulator_};
  std::optional<SimulatedMetaStore> store_;
  std::optional<CatalogTerm> term_;
  MetaStore* coordinator_store_ = nullptr;
  std::optional<KeyValueMap> opened_snapshot_;
  std::string refusal_;
  std::optional<CoordinatorResult> result_;
};

TEST_F(CatalogTermTest, AnEmptyStoreStaysEmptyUntilItIsCreated) {
  for (int term_count = 0; term_count < 2; ++term_count) {
    ElectLeader();
    EXPECT_FALSE(opened_snapshot_);
    EXPECT_THAT(refusal_, HasSubstr("no catalog"));
    EXPECT_THAT(etcd_.values, testing::IsEmpty());
  }
  EXPECT_EQ(Create().at("created"), true);
  EXPECT_TRUE(opened_snapshot_);
  const KeyValueMap values = etcd_.values;
  ElectLeader();
  EXPECT_EQ(Create().at("created"), false);
  EXPECT_EQ(etcd_.values, values);
}

TEST_F(CatalogTermTest, AnUnusedCatalogOfAnEarlierReleaseNeedsNoCreation) {
  etcd_.values["catalog/nodes/worker-0"] = "{}";
  ElectLeader();
  EXPECT_TRUE(opened_snapshot_);
}

// Release 0.5.0 reads only format 1. It would delete the shards of candidates and the trained
// pairs.
TEST_F(CatalogTermTest, AnUpgradeRaisesTheFormatOfTheIdentityAndKeepsItsFields) {
  Json identity = {
      {"format_version", 1}, {"catalog_id", "old"}, {"rollback_time_ms", 7}, {"term_offset", 9}};
  etcd_.values[kCatalogIdentityKey] = identity.dump();
  ElectLeader();
  EXPECT_TRUE(opened_snapshot_);
  identity.update({{"format_version", 3}, {"version_floor", 7}});
  EXPECT_EQ(Json::parse(etcd_.values.at(kCatalogIdentityKey)), identity);
  EXPECT_THAT(UpdateCatalogIdentity(etcd_.values, {}), testing::IsEmpty());
}

TEST_F(CatalogTermTest, NoTermOpensAPartlyRestoredCatalog) {
  ElectLeader();
  Create();
  const KeyValueMap backup_archive = {{"archive/changed", std::string("\0\xff", 2)},
                                      {"archive/deleted", ""},
                                      {"archive/kept", "1"}};
  const KeyValueMap later_archive = {
      {"archive/added", "2"}, {"archive/changed", "2"}, {"archive/kept", "1"}};
  const KeyValueMap created_values = etcd_.values;
  etcd_.values.insert(backup_archive.begin(), backup_archive.end());
  const auto backup = BackUp();

  size_t unfinished_count = 0;
  // The leader fails after that many of its transactions.
  for (size_t transaction_count = 1; transaction_count < 10; ++transaction_count) {
    SCOPED_TRACE(transaction_count);
    etcd_.values = created_values;
    etcd_.values.insert(later_archive.begin(), later_archive.end());
    ElectLeader();
    etcd_.on_applied = [this, remaining_count = transaction_count](const auto&) mutable {
      if (--remaining_count == 0) ++etcd_.term;
    };
    term_->Restore(backup, "request", ExpectReply());
    simulator_.RunFor(1s);
    etcd_.on_applied = {};
    ElectLeader();
    if (!opened_snapshot_) {
      ++unfinished_count;
      EXPECT_FALSE(result_);
      EXPECT_THAT([&] { Create(); }, testing::ThrowsMessage<Error>(HasSubstr("unfinished")));
      EXPECT_THAT([&] { BackUp(); }, testing::ThrowsMessage<Error>(HasSubstr("unfinished")));
      term_->Restore(backup, "request", ExpectReply());
      WaitForReply();
      ElectLeader();
    }
    EXPECT_EQ(ListArchive(), backup_archive);
    EXPECT_GT(CatalogIdentity::Read(opened_snapshot_.value()).rollback_time_ms,
              backup->created_at_ms);
  }
  EXPECT_THAT(unfinished_count, testing::AllOf(testing::Gt(2), testing::Lt(9)));
}

TEST_F(CatalogTermTest, ARestoreReplacesTheCoordinatorsLastWritesAndConfirmsNone) {
  ElectLeader();
  Create();
  const auto backup = BackUp();
  term_->Restore(backup, "request", ExpectReply());
  coordinator_store_->Commit({{"archive/late", "1"}}, [] { ADD_FAILURE() << "it was confirmed"; });
  WaitForReply();
  EXPECT_THAT(ListArchive(), testing::IsEmpty());
  EXPECT_TRUE(store_->HasResigned());
}

TEST_F(CatalogTermTest, ABackupHoldsNoDamagedRecord) {
  ElectLeader();
  Create();
  etcd_.values["archive/ledger"] = kChunkMagic;
  EXPECT_FALSE(BackUp()->records.contains("archive/ledger"));
  etcd_.values["catalog/versions/m/1"] = kChunkMagic;
  EXPECT_THAT([&] { BackUp(); },
              testing::ThrowsMessage<Error>(HasSubstr("catalog/versions/m/1 is damaged")));
}

TEST_F(CatalogTermTest, ARestoreContinuesAboveNumbersThatAreAheadOfTheClock) {
  constexpr uint64_t kNumber = uint64_t{1} << 42;
  ElectLeader();
  Create();
  const auto backup = BackUp();
  etcd_.values["catalog/version_summaries/m/1"] = Json{{"version", kNumber}}.dump();
  term_->Restore(backup, "request", ExpectReply());
  WaitForReply();
  ElectLeader();
  EXPECT_GE(CatalogIdentity::Read(opened_snapshot_.value()).version_floor, kNumber);
}

TEST_F(CatalogTermTest, ARestoreKeepsThePresentNodesAndReplacesADamagedIdentity) {
  ElectLeader();
  Create();
  etcd_.values["catalog/nodes/removed"] = "{}";
  const auto backup = BackUp();
  etcd_.values.erase("catalog/nodes/removed");
  etcd_.values["catalog/nodes/added"] = "{}";
  term_->Restore(backup, "first", ExpectReply());
  WaitForReply();
  EXPECT_TRUE(etcd_.values.contains("catalog/nodes/added"));
  EXPECT_FALSE(etcd_.values.contains("catalog/nodes/removed"));

  etcd_.values[kCatalogIdentityKey] = "damaged";
  ElectLeader();
  EXPECT_THAT(refusal_, HasSubstr(kCatalogIdentityKey));
  term_->Restore(backup, "second", ExpectReply());
  WaitForReply();
  ElectLeader();
  EXPECT_EQ(CatalogIdentity::Read(opened_snapshot_.value()).id,
            CatalogIdentity::Read(backup->records).id);
}

}  // namespace
}  // namespace dsgd
