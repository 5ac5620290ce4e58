#include "meta/term_renewer.h"

#include <gmock/gmock.h>

#include "support/simulation/simulator.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

// Acknowledges every heartbeat at once.
class AcknowledgingClient : public TransactionClient {
 public:
  explicit AcknowledgingClient(EventLoop& loop) : loop_(loop) {}

  RequestHandle Execute(const Json& /*transaction*/,
                        std::function<void(const Json&)> on_response) override {
    last_request_at_ = loop_.GetTime();
    auto scope = std::make_shared<CallbackScope>();
    const Json response = R"({"succeeded": true, "responses": [{}, {"response_range": {}}]})"_json;
    loop_.Post(scope->Bind(std::bind_front(std::move(on_response), response)));
    return scope;
  }

  Duration GetHeartbeatAge() const { return loop_.GetTime() - last_request_at_; }

 private:
  EventLoop& loop_;
  TimePoint last_request_at_;
};

class TermRenewerTest : public testing::Test {
 protected:
  void StartTerm(uint64_t term) {
    renewer_.StartRenewal({term}, /*lease_duration=*/2s,
                          [this](const char* reason) { end_reasons_.emplace_back(reason); });
    simulator_.RunFor(1s);
  }

  // Returns the age of the last heartbeat at the end of `duration`.
  Duration BlockMainLoop(Duration duration) {
    main_loop_.Pause();
    simulator_.RunFor(duration);
    const Duration heartbeat_age = client_.GetHeartbeatAge();
    main_loop_.Resume();
    simulator_.RunFor(1s);
    return heartbeat_age;
  }

  Simulator simulator_{0};
  SimulatedProcess main_loop_{simulator_};
  SimulatedProcess renewal_loop_{simulator_};
  AcknowledgingClient client_{renewal_loop_};
  TermRenewer renewer_{main_loop_, renewal_loop_, client_, ClusterKeys("renewer-test")};
  std::vector<std::string> end_reasons_;
};

TEST_F(TermRenewerTest, RenewsWhileTheMainLoopBlocksForLessThanTheHangTimeout) {
  StartTerm(1);
  for (int round = 0; round < 3; ++round) EXPECT_LT(BlockMainLoop(29s), 500ms);
  EXPECT_THAT(end_reasons_, testing::IsEmpty());
}

TEST_F(TermRenewerTest, StopsAfterTheHangTimeoutAndRenewsALaterTerm) {
  StartTerm(1);
  EXPECT_GT(BlockMainLoop(40s), 5s);
  EXPECT_GT(client_.GetHeartbeatAge(), 6s);
  EXPECT_THAT(end_reasons_, testing::ElementsAre("its event loop hung"));

  StartTerm(2);
  simulator_.RunFor(60s);
  EXPECT_LT(client_.GetHeartbeatAge(), 500ms);
  EXPECT_THAT(end_reasons_, testing::SizeIs(1));
}

}  // namespace
}  // namespace dsgd
