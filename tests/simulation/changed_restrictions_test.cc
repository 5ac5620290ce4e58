// A publication to an S3 root is repeated with other eligible items, while its first attempt is
// delayed at any operation.
#include <gmock/gmock.h>

#include <semaphore>
#include <set>
#include <thread>

#include "io/export/shared_file_output.h"
#include "model/metadata.h"
#include "simulation/simulated_file_stores.h"
#include "unit/client/test_model.h"

namespace dsgd {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

constexpr const char* kFirstList = "1111111111111111";
constexpr const char* kSecondList = "2222222222222222";

class ChangedRestrictionsTest : public testing::Test {
 protected:
  ChangedRestrictionsTest() { metadata_.update(model_.metadata); }

  // Returns the error, or "". As the leader does, it ends after Prepare if a later one has started.
  std::string RunAttempt(int attempt_number, const char* eligibility_id) {
    last_attempt_number_ = attempt_number;
    const auto output = OpenSharedPrefix(store_, {.location = "s3://bucket/{version}",
                                                  .attempt_id = std::to_string(attempt_number),
                                                  .metadata = metadata_,
                                                  .top_k = 3,
                                                  .model = "m",
                                                  .version = 1,
                                                  .last_version = 1,
                                                  .overwrites = true,
                                                  .eligibility_id = eligibility_id});
    try {
      output->Prepare();
      if (last_attempt_number_ != attempt_number) return "superseded";
      for (uint32_t stripe = 0; stripe < 2; ++stripe) {
        output->WriteStripe(stripe, Shard::Decode(model_.shards[stripe]));
        output->WriteRankingPart(stripe, {}, [](const RankingConsumer&) {});
      }
      output->Commit();
    } catch (const std::exception& error) {
      return error.what();
    }
    return "";
  }

  // Its ranking parts are written, but not its model.json.
  void RunFailingAttempt(int attempt_number, const char* eligibility_id) {
    before_operation_ = [](const std::string& name) {
      if (name == "copy model.json") throw Error(ErrorCode::kIo, "injected");
    };
    EXPECT_EQ(RunAttempt(attempt_number, eligibility_id), "injected");
    before_operation_ = [](const std::string&) {};
  }

  // Returns the eligibility_id of each ranking part.
  std::vector<std::string> ListPartLists() const {
    std::vector<std::string> ids;
    for (const auto& [key, content] : store_.objects) {
      if (key.starts_with("s3://bucket/1/recommendations.parquet/ranking-"))
        ids.push_back(key.substr(key.rfind("of") + 2, 16));
    }
    return ids;
  }

  const TestModel model_{4, 2, 1};
  Json metadata_ = ModelMetadata();
  int last_attempt_number_ = 0;
  std::function<void(const std::string&)> before_operation_ = [](const std::string&) {};
  SimulatedObjectStore store_{[this](const std::string& name, const std::function<void()>& run) {
    before_operation_(name);
    run();
  }};
};

TEST_F(ChangedRestrictionsTest, ARetryReplacesTheTableAndLeavesNoHiddenObject) {
  RunFailingAttempt(1, kFirstList);
  ASSERT_THAT(ListPartLists(), ElementsAre(kFirstList, kFirstList));
  for (const int attempt_number : {2, 3}) {
    EXPECT_EQ(RunAttempt(attempt_number, kSecondList), "");
    EXPECT_THAT(ListPartLists(), ElementsAre(kSecondList, kSecondList));
    for (const auto& [key, content] : store_.objects) EXPECT_THAT(key, Not(HasSubstr(".dsgd-")));
  }
}

TEST_F(ChangedRestrictionsTest, RevokedRestrictionsAreNotUsedAgain) {
  RunFailingAttempt(1, kFirstList);
  RunFailingAttempt(2, kSecondList);
  EXPECT_THAT(RunAttempt(3, kFirstList), HasSubstr("was replaced"));
  EXPECT_EQ(RunAttempt(4, kSecondList), "");
}

TEST_F(ChangedRestrictionsTest, ADelayedAttemptNeverMixesTwoTables) {
  std::set<std::string> published_lists;
  bool was_paused = true;
  for (int pause_index = 0; was_paused && !HasFailure(); ++pause_index) {
    bool was_resumed = true;
    for (int resume_index = 0; was_resumed && !HasFailure(); ++resume_index) {
      SCOPED_TRACE(fmt::format("paused at {}, resumed at {}", pause_index, resume_index));
      store_.objects.clear();
      was_paused = was_resumed = false;
      std::binary_semaphore stopped(0);
      std::binary_semaphore resumed(0);
      std::thread first_attempt;
      const auto finish_first_attempt = [&] {
        resumed.release();
        first_attempt.join();
      };
      int first_count = 0;
      int second_count = 0;
      before_operation_ = [&, main_id = std::this_thread::get_id()](const std::string&) {
        if (std::this_thread::get_id() == main_id) {
          if (second_count++ != resume_index) return;
          was_resumed = true;
          finish_first_attempt();
        } else if (first_count++ == pause_index) {
          was_paused = true;
          stopped.release();
          resumed.acquire();
        }
      };
      first_attempt = std::thread([&] {
        RunAttempt(1, kFirstList);
        if (!was_paused) stopped.release();
      });
      stopped.acquire();
      std::string error = RunAttempt(2, kSecondList);
      if (!was_resumed) finish_first_attempt();
      second_count = resume_index + 1;
      if (!error.empty()) error = RunAttempt(3, kSecondList);
      // The first attempt may have completed its model before its claim was revoked.
      const char* expected_list = error.empty() ? kSecondList : kFirstList;
      EXPECT_TRUE(store_.objects.contains("s3://bucket/1/model.json")) << error;
      EXPECT_THAT(ListPartLists(), ElementsAre(expected_list, expected_list)) << error;
      published_lists.insert(expected_list);
    }
  }
  EXPECT_THAT(published_lists, ElementsAre(kFirstList, kSecondList));
}

}  // namespace
}  // namespace dsgd
