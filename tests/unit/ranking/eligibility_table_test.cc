#include "ranking/eligibility_table.h"

#include <gtest/gtest.h>

#include <atomic>

#include "base/thread_pool.h"
#include "io/id_list.h"
#include "unit/io/input_test_support.h"

namespace dsgd {
namespace {

using EligibilityTableTest = InputTest;

TEST_F(EligibilityTableTest, TheBlobsDoNotDependOnTheBudget) {
  std::string rows = "group,item_id\n";
  IdList excluded_list;
  IdColumn items;
  for (int item = 0; item < 6000; ++item) {
    items.Append(IdView::FromText(fmt::format("t{}", item)));
    if (item < 5000) rows += fmt::format("{},t{}\n", std::array{"de", "fr", "xx"}[item % 3], item);
    if (item % 5 == 0) excluded_list.content += fmt::format("t{}\n", item);
  }
  std::atomic<size_t> batch_count = 0;
  const EligibilitySpec spec{.group_items = {WriteFile("items.csv", rows)},
                             .group_names = {"de", "fr", "us"},
                             .excluded_list = &excluded_list,
                             .dataset = {.item_id_type = IdType::kString},
                             .report_progress = [&] { ++batch_count; }};
  ThreadPool pool(2);
  const EligibilityTable table(spec, pool);
  std::string expected_blob;
  size_t previous_batch_count = 0;
  for (const uint64_t budget_bytes : {UINT64_MAX, uint64_t{50'000}, uint64_t{0}}) {
    batch_count = 0;
    std::vector<Buffer> blobs;
    const auto add_blob = [&](Buffer blob) { blobs.push_back(std::move(blob)); };
    EXPECT_EQ(EligibilityTable::Encode(spec, budget_bytes, pool, add_blob), table.GetWarnings());
    EXPECT_GT(batch_count, std::exchange(previous_batch_count, batch_count));
    ASSERT_EQ(blobs.size(), 1);
    if (expected_blob.empty()) expected_blob = blobs[0].AsText();
    EXPECT_TRUE(blobs[0].AsText() == expected_blob);
    const GroupFlags flags = FindEncodedFlags(1, [&](size_t) { return blobs[0]; }, items);
    for (size_t item = 0; item < items.size(); ++item) {
      const int listed_flags = item < 5000 && item % 3 < 2 ? 1 << item % 3 : 0;
      ASSERT_EQ(flags.bytes[item], item % 5 == 0 ? 0 : listed_flags | 0b1100) << item;
    }
  }
}

}  // namespace
}  // namespace dsgd
