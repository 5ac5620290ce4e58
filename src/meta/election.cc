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
constexpr Duration kForeignKeyRetryInterval = 10s;
// After etcd was unavailable, a live leader gets this long to deliver its pending heartbeat.
constexpr Duration kGracePeriod = 250ms;
// Each term beyond kToleratedTermCount within kChurnWindow doubles the election timeout.
constexpr Duration kChurnWindow = 30s;
constexpr int64_t kToleratedTermCount = 4;
constexpr int64_t kMaxDoublingCount = 3;

}  // namespace

Election::Election(EventLoop& loop, TransactionClient& client, TermRenewer& renewer,
                   ClusterKeys keys, std::string node_name, LeadershipCallbacks callbacks,
                   bool is_etcd_shared, ElectionTimeout etcd_timeout)
    : loop_(loop),
      client_(client),
      renewer_(renewer),
      keys_(std::move(keys)),
      node_name_(std::move(node_name)),
      callbacks_(std::move(callbacks)),
      is_etcd_shared_(is_etcd_shared),
      etcd_timeout_(etcd_timeout),
      store_client_(
          loop, client, [this] { Resign("a read or commit in etcd timed out"); }, etcd_timeout) {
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
  const Duration grace_period = etcd_timeout_.Scale(kGracePeriod);
  const bool is_slow = latency > grace_period;
  if (is_slow && !was_last_poll_slow_) earliest_campaign_time_ = now + grace_period;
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
  std::vector<Json> comparisons = {MakeRevisionComparison(keys_.heartbeat, heartbeat_revision_)};
  std::vector<Json> failure_gets = {get_leader};
  if (!is_etcd_shared_ && heartbeat_revision_ == 0) {
    const KeyRange all_keys = GetPrefixRange("/dsgd/");
    const KeyRange own_keys = GetPrefixRange(keys_.leader.substr(0, keys_.leader.rfind('/') + 1));
    for (const KeyRange& range :
         {KeyRange{all_keys.begin, own_keys.begin}, KeyRange{own_keys.end, all_keys.end}}) {
      comparisons.push_back(MakeEmptyRangeComparison(range));
      failure_gets.push_back(MakeGet(range, 1, /*omits_values=*/true));
    }
  }
  request_ = client_.Execute(
      MakeTransaction(std::move(comparisons),
                      {MakePut(keys_.leader, candidate), MakePut(keys_.heartbeat, ""),
                       MakePut(keys_.sequence, "0"), get_leader},
                      failure_gets),
      [this, candidate, get_count = failure_gets.size()](const Json& response) {
        const EtcdEntry leader = GetEntry(response, HasSucceeded(response) ? 3 : 0);
        if (leader.value == candidate) return StartTerm({leader.revision, candidate});
        for (size_t index = 1; index < get_count; ++index) {
          for (const EtcdEntry& entry : GetEntries(response, index)) ReportForeignKey(entry.key);
        }
        PollHeartbeat();
      });
}

void Election::ReportForeignKey(const std::string& key) {
  spdlog::critical(
      "{} cannot lead: its cluster_id gives the key {:?}, but etcd holds {:?} of another "
      "cluster_id. Correct cluster_id in node.json, or restore the meta nodes' data directories",
      node_name_, keys_.leader, key);
  resignation_ends_at_ = loop_.GetTime() + kForeignKeyRetryInterval;
}

void Election::StartTerm(const TermFence& fence) {
  const uint64_t term = fence.revision;
  spdlog::info("{} is the leader in term {}", node_name_, term);
  RecordTerm(term, node_name_);
  heartbeat_revision_ = term;
  heartbeat_time_ = loop_.GetTime();
  store_ = std::make_unique<EtcdMetaStore>(
      store_client_, keys_, fence, [this] { StepDown("another node was elected"); },
      [this] { loop_.Post(scope_.Bind([this] { Resign("it has resigned"); })); });
  store_->ReadSnapshot([this](KeyValueMap snapshot) {
    has_announced_term_ = true;
    callbacks_.on_elected(*store_, std::move(snapshot));
  });
  renewer_.StartRenewal(fence, GetElectionTimeout() * kLeaseInElectionTimeouts,
                        scope_.Bind([this](const char* reason) { StepDown(reason); }));
}

void Election::Resign(const char* reason) {
  resignation_ends_at_ = loop_.GetTime() + kResignationInElectionTimeouts * GetElectionTimeout();
  StepDown(reason);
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
  const TimePoint window_start = loop_.GetTime() - etcd_timeout_.Scale(kChurnWindow);
  const int64_t term_count = std::ranges::count_if(
      recent_term_start_times_, [&](TimePoint time) { return time > window_start; });
  return etcd_timeout_.Scale(kElectionTimeout) *
         (1 << std::max<int64_t>(0, term_count - kToleratedTermCount));
}

}  // namespace dsgd
