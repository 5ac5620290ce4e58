// A MetaStore over virtual time. The test decides when terms start and end.
#pragma once

#include <algorithm>
#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "coordinator/jobs/required_manifests.h"
#include "meta/meta_store.h"
#include "support/simulation/simulator.h"

namespace dsgd {

// The replicated state, which survives every failure.
struct SimulatedEtcd {
  // Starts a new term, which fences every older store, and returns the new leader's snapshot.
  KeyValueMap StartTerm() {
    ++term;
    KeyValueMap snapshot = values;
    std::erase_if(snapshot,
                  [](const auto& entry) { return entry.first.starts_with(kArchivePrefix); });
    for (auto& [key, value] : snapshot) {
      if (key.starts_with(kManifestPrefix)) value.clear();
    }
    for (const std::string& key : ListRequiredManifests(snapshot)) snapshot[key] = values.at(key);
    return snapshot;
  }

  void ApplyWrites(const std::vector<MetaWrite>& writes) {
    for (const MetaWrite& write : writes) {
      if (write.is_prefix) {
        std::erase_if(values,
                      [&](const auto& entry) { return entry.first.starts_with(write.key); });
      } else if (write.value) {
        values[write.key] = *write.value;
      } else {
        values.erase(write.key);
      }
    }
    if (on_applied) on_applied(writes);
  }

  Simulator& simulator;
  Duration max_latency = std::chrono::milliseconds(5);
  uint64_t term = 0;
  KeyValueMap values;
  std::function<void(const std::vector<MetaWrite>&)> on_applied;
  bool ignores_term = false;  // A planted bug: transactions of deposed leaders apply.
};

// The store of the newest term. A transaction in flight may apply after the store is destroyed.
class SimulatedMetaStore : public MetaStore {
 public:
  SimulatedMetaStore(SimulatedEtcd& etcd, EventLoop& loop)
      : etcd_(etcd), loop_(loop), term_(etcd.term) {}

  uint64_t GetTerm() const override { return term_; }

  void Commit(std::vector<MetaWrite> writes, std::function<void()> on_committed) override {
    CheckWrites(writes);
    ScheduleOperation(
        [&etcd = etcd_, writes = std::move(writes), on_committed = std::move(on_committed)] {
          etcd.ApplyWrites(writes);
          return on_committed;
        });
  }

  void ReadPrefix(std::string prefix, std::function<void(KeyValueMap)> on_read) override {
    ScheduleOperation([&etcd = etcd_, prefix = std::move(prefix), on_read = std::move(on_read)] {
      KeyValueMap values = etcd.values;
      std::erase_if(values, [&](const auto& entry) { return !entry.first.starts_with(prefix); });
      return std::function<void()>([on_read, values] { on_read(values); });
    });
  }

  void Resign() override { has_resigned_ = true; }
  bool HasResigned() const { return has_resigned_; }

  // Models a leader without a quorum: no later operation of this term completes.
  void CutOff() { is_cut_off_ = true; }

 private:
  // `operation` returns the callback that reports its result.
  void ScheduleOperation(std::function<std::function<void()>()> operation) {
    if (is_cut_off_) return;
    Simulator& simulator = etcd_.simulator;
    applied_at_ =
        std::max(applied_at_, simulator.GetTime() + simulator.DrawDuration(etcd_.max_latency));
    replied_at_ = std::max(replied_at_, applied_at_ + simulator.DrawDuration(etcd_.max_latency));
    auto reply = scope_.Bind([this, time = replied_at_](const std::function<void()>& callback) {
      if (callback) loop_.PostAfter(time - loop_.GetTime(), scope_.Bind(callback));
    });
    simulator.Schedule(applied_at_, [&etcd = etcd_, term = term_, operation = std::move(operation),
                                     reply = std::move(reply)]() mutable {
      if (etcd.term == term || etcd.ignores_term) reply(operation());
    });
  }

  SimulatedEtcd& etcd_;
  EventLoop& loop_;
  const uint64_t term_;
  bool is_cut_off_ = false;
  bool has_resigned_ = false;
  TimePoint applied_at_;
  TimePoint replied_at_;
  CallbackScope scope_;
};

}  // namespace dsgd
