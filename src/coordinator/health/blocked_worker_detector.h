// Finds the workers that a job without any progress is waiting for, whatever blocks them, and
// excludes them from the job for a time.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "base/event_loop.h"
#include "protocol/job.pb.h"

namespace dsgd {

class BlockedWorkerDetector {
 public:
  using Activity = proto::job::WorkerStatus::Activity;
  using NameSet = std::set<std::string>;

  void RecordActivity(const std::string& name, Activity activity, TimePoint now);
  void ForgetWorker(const std::string& name) { blocked_since_.erase(name); }
  void ForgetWorkers() { blocked_since_.clear(); }
  void StartAttempt(TimePoint now);

  // `select_causes` maps the blocked workers to those that may be excluded. Call it every 100 ms.
  void DetectBlockedWorkers(const std::function<NameSet(const NameSet&)>& select_causes,
                            TimePoint now);

  NameSet ListBlockedWorkers() const;
  bool IsExcluded(const std::string& name, TimePoint now) const;
  // Returns when any worker last made progress, or else the start of the attempt.
  TimePoint GetProgressTime() const { return progressed_at_; }

 private:
  std::map<std::string, TimePoint> blocked_since_;
  std::map<std::string, TimePoint> exclusion_ends_;
  TimePoint progressed_at_;
  // It doubles with each exclusion, since the work may only have been slow.
  Duration timeout_ = std::chrono::seconds(60);
};

}  // namespace dsgd
