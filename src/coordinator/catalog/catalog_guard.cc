#include "coordinator/catalog/catalog_guard.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "protocol/catalog_binding.h"

namespace dsgd {
namespace {

constexpr size_t kVersionCounterIndex = 2;
constexpr Duration kCounterPollInterval = std::chrono::milliseconds(100);
// Longer than the interval at which a node without a session repeats its hello.
constexpr Duration kForeignNodeTimeout = std::chrono::seconds(12);

}  // namespace

CatalogGuard::CatalogGuard(EventLoop& loop, MetaStore& store, Membership& membership,
                           CatalogIdentity identity, CounterLister list_counters)
    : loop_(loop),
      store_(store),
      membership_(membership),
      identity_(std::move(identity)),
      list_counters_(std::move(list_counters)) {
  membership_.SetAdmissionCheck(std::bind_front(&CatalogGuard::AdmitNode, this));
  membership_.SetCatalogState(CreateState({}));
  loop_.Post(scope_.Bind([this] { RunTick(); }));
}

void CatalogGuard::PublishCounters() {
  const std::vector<uint64_t> counters = list_counters_();
  if (std::exchange(published_counters_, counters) == counters) return;
  store_.Commit(
      {}, scope_.Bind([this, counters] { membership_.SetCatalogState(CreateState(counters)); }));
}

std::vector<std::string> CatalogGuard::ListWarnings() const {
  std::map<std::string, std::vector<std::string>> names_by_catalog;
  for (const auto& [name, node] : foreign_nodes_) {
    if (loop_.GetTime() - node.hello_time > kForeignNodeTimeout) continue;
    names_by_catalog[node.catalog_id].push_back(name);
  }
  std::vector<std::string> warnings;
  for (const auto& [catalog_id, names] : names_by_catalog) {
    std::string directory = "the data directory of " + names.front();
    if (names.size() > 1) directory += fmt::format(" (one of {} such nodes)", names.size());
    warnings.push_back(DescribeCatalogMismatch(directory, catalog_id, "catalog " + identity_.id));
  }
  return warnings;
}

void CatalogGuard::RequireExpectedCatalog() const {
  const std::vector<std::string> warnings = ListWarnings();
  if (!warnings.empty() && list_counters_().at(kVersionCounterIndex) == 0) {
    throw Error(ErrorCode::kConflict, "{}", warnings.front());
  }
  const bool have_nodes_reported = is_history_confirmed_ || membership_.IsSettled();
  if (!identity_.id.empty() && (has_lost_writes_ || !have_nodes_reported)) {
    throw Error(ErrorCode::kUnavailable,
                "the new leader is still comparing its catalog with the workers");
  }
}

// A deposed leader also meets nodes that are ahead of it, but it cannot commit.
bool CatalogGuard::AdmitNode(const proto::link::Heartbeat& heartbeat) {
  const std::string& name = heartbeat.hello().name();
  const proto::link::CatalogState& state = heartbeat.catalog();
  if (state.id() != identity_.id && !heartbeat.accepts_any_catalog()) {
    if (foreign_nodes_.insert_or_assign(name, ForeignNode{state.id(), loop_.GetTime()}).second) {
      spdlog::error("refused node {}, which belongs to catalog {} and not to catalog {}", name,
                    state.id(), identity_.id);
    }
    return false;
  }
  foreign_nodes_.erase(name);
  const bool is_ahead =
      heartbeat.term() > store_.GetTerm() || (state.id() == identity_.id && IsNewerState(state));
  if (is_ahead && !std::exchange(has_lost_writes_, true)) {
    store_.Commit({EncodePendingRollback(state.rollback_time_ms(), heartbeat.term())},
                  scope_.Bind([this, name] {
                    spdlog::error("the catalog has lost writes that node {} has seen", name);
                    store_.Resign();
                  }));
  }
  is_history_confirmed_ |= heartbeat.term() > 0 && heartbeat.term() < store_.GetTerm();
  return !is_ahead;
}

bool CatalogGuard::IsNewerState(const proto::link::CatalogState& state) const {
  if (state.rollback_time_ms() != identity_.rollback_time_ms) {
    return state.rollback_time_ms() > identity_.rollback_time_ms;
  }
  const std::vector<uint64_t> counters = list_counters_();
  return std::ranges::mismatch(state.counters(), counters, std::less_equal()).in1 !=
         state.counters().end();
}

proto::link::CatalogState CatalogGuard::CreateState(const std::vector<uint64_t>& counters) const {
  proto::link::CatalogState state;
  state.set_id(identity_.id);
  state.set_rollback_time_ms(identity_.rollback_time_ms);
  state.mutable_counters()->Assign(counters.begin(), counters.end());
  return state;
}

void CatalogGuard::RunTick() {
  PublishCounters();
  loop_.PostAfter(kCounterPollInterval, scope_.Bind([this] { RunTick(); }));
}

}  // namespace dsgd
