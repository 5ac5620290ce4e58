// The leader's side of protocol/catalog_binding.h. It tells the nodes the catalog's state, and
// admits only those that know neither another catalog nor a newer state of this one.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "coordinator/catalog/catalog_identity.h"
#include "coordinator/membership/membership.h"

namespace dsgd {

// One instance per leadership term, on the event loop.
class CatalogGuard {
 public:
  // Returns CatalogState::counters, including the transactions that are only queued. The third one
  // is that of the versions.
  using CounterLister = std::function<std::vector<uint64_t>()>;

  CatalogGuard(EventLoop& loop, MetaStore& store, Membership& membership, CatalogIdentity identity,
               CounterLister list_counters);

  // Sends the counters to the nodes, once the queued transactions have committed.
  void PublishCounters();

  // Names the nodes of another catalog that are asking for a session.
  std::vector<std::string> ListWarnings() const;
  // Throws kUnavailable until the running nodes have had time to report a newer state. Throws
  // kConflict if there is a foreign node and this catalog has never had a version: then it has
  // probably been created while the meta nodes lacked their data, and any answer would be wrong.
  void RequireExpectedCatalog() const;

 private:
  struct ForeignNode {
    std::string catalog_id;
    TimePoint hello_time;
  };

  bool AdmitNode(const proto::link::Heartbeat& heartbeat);
  bool IsNewerState(const proto::link::CatalogState& state) const;
  proto::link::CatalogState CreateState(const std::vector<uint64_t>& counters) const;
  void RunTick();

  EventLoop& loop_;
  MetaStore& store_;
  Membership& membership_;
  const CatalogIdentity identity_;
  const CounterLister list_counters_;
  std::vector<uint64_t> published_counters_;
  std::map<std::string, ForeignNode> foreign_nodes_;  // By name.
  bool has_lost_writes_ = false;
  bool is_history_confirmed_ = false;  // By a node that has run since an earlier term.
  CallbackScope scope_;
};

}  // namespace dsgd
