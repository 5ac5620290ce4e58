#include "meta/election.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "net/credentials.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 75ms;
constexpr Duration kElectionTimeout = 1s;
// A leader steps down later than followers campaign, so that an etcd election alone ends no term.
constexpr int kLeaseInElectionTimeouts = 2;
constexpr int kResignationInElectionTimeouts = 3;
// After etcd was unavailable, a live leader gets this long to deliver its pending heartbeat.
constexpr Duration kGracePeriod = 250ms;
// Each term beyond kToleratedTermCount within kChurnWindow doubles the election timeout.
constexpr Duration kChurnWindow = 30s;
constexpr int64_t kToleratedTermCount = 4;
constexpr int64_t kMaxDoublingCount = 3;

}  // namespace

Election::Election(EventLoop& loop, TransactionClient& client, TermRenewer& renewer,
                   ClusterKeys keys, std::string node_name, LeadershipCallbacks callbacks)
    : loop_(loop),
      client_(client),
      renewer_(renewer),
      keys_(std::move(keys)),
      node_name_(std::move(node_name)),
      callbacks_(std::move(callbacks)) {
  PollHeartbeat();
}

void Election::PollHeartbeat() {
  // A stale read costs no disk write, and is enough while it shows progress.
  const bool is_overdue = loop_.GetTime() - heartbeat_time_ > GetElectionTimeout() / 2;
  const std::vector<Json> gets = {MakeGet(keys_.leader), MakeGet(keys_.heartbeat)};
  request_ = client_.Execute(is_overdue ? MakeTransaction({}, gets) : MakeStaleRead(gets),
                             [this, start_time = loop_.GetTime()](const Json& response) {
                               HandlePoll(response, loop_.GetTime() - start_time);
                             });
}

void Election::HandlePoll(const Json& response, Duration latency) {
  const TimePoint now = loop_.GetTime();
  const EtcdEntry leader = GetEntry(response, 0);
  RecordTerm(leader.revision, leader.value.substr(0, leader.value.rfind(' ')));
  if (const uint64_t revision = GetEntry(response, 1).revision; revision != heartbeat_revision_) {
    heartbeat_revision_ = revision;
    heartbeat_time_ = now;
  }
  // Consecutive slow polls extend the grace period once, or a slow cluster would never campaign.
  const bool is_slow = latency > kGracePeriod;
  if (is_slow && !was_last_poll_slow_) earliest_campaign_time_ = now + kGracePeriod;
  was_last_poll_slow_ = is_slow;

  const bool is_vacant = term_ == 0 || leader_name_ == node_name_;
  const bool has_expired = now - heartbeat_time_ >= GetElectionTimeout();
  const bool is_due = is_vacant || (has_expired && now >= earliest_campaign_time_);
  if (is_due && now >= resignation_ends_at_) return Campaign();
  loop_.PostAfter(kPollInterval, scope_.Bind([this] { PollHeartbeat(); }));
}

void Election::Campaign() {
  // The token identifies this campaign if the answer comes from a duplicate of the request.
  const std::string candidate = node_name_ + " " + GenerateToken();
  const Json get_leader = MakeGet(keys_.leader);
  request_ = client_.Execute(
      MakeTransaction({MakeRevisionComparison(keys_.heartbeat, heartbeat_revision_)},
                      {MakePut(keys_.leader, candidate), MakePut(keys_.heartbeat, ""),
                       MakePut(keys_.sequence, "0"), get_leader},
                      {get_leader}),
      [this, candidate](const Json& response) {
        const EtcdEntry leader = GetEntry(response, HasSucceeded(response) ? 3 : 0);
        if (leader.value == candidate) return StartTerm(leader.revision);
        PollHeartbeat();
      });
}

void Election::StartTerm(uint64_t term) {
  spdlog::info("{} is the leader in term {}", node_name_, term);
  RecordTerm(term, node_name_);
  heartbeat_revision_ = term;
  heartbeat_time_ = loop_.GetTime();
  store_ = std::make_unique<EtcdMetaStore>(
      client_, keys_, term, [this] { StepDown("another node was elected"); },
      [this] { loop_.Post(scope_.Bind([this] { Resign(); })); });
  store_->ReadSnapshot([this](KeyValueMap snapshot) {
    has_announced_term_ = true;
    callbacks_.on_elected(*store_, std::move(snapshot));
  });
  renewer_.StartRenewal(term, GetElectionTimeout() * kLeaseInElectionTimeouts,
                        scope_.Bind([this](const char* reason) { StepDown(reason); }));
}

void Election::Resign() {
  resignation_ends_at_ = loop_.GetTime() + kResignationInElectionTimeouts * GetElectionTimeout();
  StepDown("it has resigned");
}

void Election::StepDown(const char* reason) {
  spdlog::warn("{} is no longer the leader of term {}: {}", node_name_, term_, reason);
  scope_.CancelAll();
  renewer_.StopRenewal();
  leader_name_.clear();
  if (std::exchange(has_announced_term_, false)) callbacks_.on_deposed();
  store_.reset();
  PollHeartbeat();
}

void Election::RecordTerm(uint64_t term, std::string leader_name) {
  leader_name_ = std::move(leader_name);
  if (std::exchange(term_, term) == term) return;
  recent_term_start_times_.push_back(loop_.GetTime());
  if (std::ssize(recent_term_start_times_) > kToleratedTermCount + kMaxDoublingCount) {
    recent_term_start_times_.pop_front();
  }
}

Duration Election::GetElectionTimeout() const {
  const TimePoint window_start = loop_.GetTime() - kChurnWindow;
  const int64_t term_count = std::ranges::count_if(
      recent_term_start_times_, [&](TimePoint time) { return time > window_start; });
  return kElectionTimeout * (1 << std::max<int64_t>(0, term_count - kToleratedTermCount));
}

}  // namespace dsgd
