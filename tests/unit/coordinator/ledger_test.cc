#include "coordinator/run/ledger.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace dsgd {
namespace {

using testing::HasSubstr;

class LedgerTest : public testing::Test {
 protected:
  LedgerTest() {
    summary.grid_size = 3;
    summary.training_count = 3 * kStripeRatingCount;
    for (uint32_t stripe = 0; stripe < 3; ++stripe) {
      proto::job::StripeEntry& entry = *record.add_stripes();
      entry.set_stripe(stripe);
      entry.set_block_count(3);
      entry.set_distinct_column_count(3);
      entry.set_rating_count(kStripeRatingCount);
      entry.add_owners()->set_generation(1);
    }
    (*record.mutable_node_names())[0] = "worker-0";
  }

  static constexpr uint64_t kStripeRatingCount = uint64_t{1} << 33;
  DatasetSummary summary;
  proto::run::EpochRecord record;
};

TEST_F(LedgerTest, ACompleteEpochPasses) { EXPECT_EQ(AuditEpoch(record, summary), ""); }

TEST_F(LedgerTest, ARepeatedColumnIsRefused) {
  record.mutable_stripes(1)->set_distinct_column_count(2);
  EXPECT_EQ(AuditEpoch(record, summary), "stripe 1 trained 3 blocks in 2 of 3 columns");
}

TEST_F(LedgerTest, AnExtraBlockIsRefused) {
  record.mutable_stripes(2)->set_block_count(4);
  EXPECT_THAT(AuditEpoch(record, summary), HasSubstr("stripe 2 trained 4 blocks"));
}

TEST_F(LedgerTest, ARepeatedOrMissingStripeIsRefused) {
  record.mutable_stripes(2)->set_stripe(1);
  EXPECT_NE(AuditEpoch(record, summary), "");
  record.mutable_stripes()->RemoveLast();
  EXPECT_THAT(AuditEpoch(record, summary), HasSubstr("2 of 3 stripes"));
}

TEST_F(LedgerTest, AMissingRatingIsRefused) {
  record.mutable_stripes(0)->set_rating_count(kStripeRatingCount - 1);
  EXPECT_THAT(AuditEpoch(record, summary), HasSubstr("25769803775 of 25769803776 ratings"));
}

TEST_F(LedgerTest, EpochsAreListedInOrderWithTheSubEpochsOfEachOwner) {
  proto::job::OwnerSpan& span = *record.mutable_stripes(0)->add_owners();
  span.set_first_sub_epoch(2);
  span.set_node(7);
  span.set_generation(4);
  (*record.mutable_node_names())[7] = "worker-7";
  KeyValueMap entries;
  for (const uint32_t epoch : {10, 9}) {
    record.set_epoch(epoch);
    entries[GetLedgerKey("job", epoch)] = record.SerializeAsString();
  }
  const Json epochs = DescribeLedger(entries).at("epochs");
  EXPECT_EQ(epochs[0]["epoch"], 9);
  EXPECT_EQ(epochs[1]["rating_count"], summary.training_count);
  EXPECT_EQ(epochs[1]["stripes"][0]["owners"], Json::parse(R"([
      {"owner": "worker-0", "generation": 1, "first_sub_epoch": 0, "sub_epoch_count": 2},
      {"owner": "worker-7", "generation": 4, "first_sub_epoch": 2, "sub_epoch_count": 1}])"));
}

}  // namespace
}  // namespace dsgd
