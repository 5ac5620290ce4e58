#include "worker/read_monitor.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <utility>
#include <vector>

#include "io/id_list.h"

namespace dsgd {
namespace {

struct Call {
  uint64_t generation = 0;               // Of its source.
  std::atomic<uint64_t> step_count = 1;  // Since the last check. The start counts.
  std::atomic<bool> is_consuming = false;
  uint32_t stalled_check_count = 0;
};

}  // namespace

struct ReadMonitor::Registry {
  std::shared_ptr<Call> StartCall(uint64_t source_generation) {
    auto call = std::make_shared<Call>();
    call->generation = source_generation;
    const std::lock_guard lock(mutex);
    calls.emplace_back(call);
    return call;
  }

  // Returns the result of `read`, whose argument forwards each part of the input to `consume`.
  auto MonitorRead(const InputSource& source, uint64_t source_generation, const auto& read,
                   const auto& consume) {
    const std::shared_ptr<Call> call = StartCall(source_generation);
    const ReleaseHandle counter = source.CountSteps(call->step_count);
    return read([&](const auto& part) {
      call->is_consuming = true;
      consume(part);
      ++call->step_count;
      call->is_consuming = false;
    });
  }

  std::atomic<uint64_t> generation = 0;  // Sources of earlier ones are abandoned.
  std::mutex mutex;
  std::vector<std::weak_ptr<Call>> calls;
};

class ReadMonitor::MonitoredSource final : public InputSource {
 public:
  MonitoredSource(std::shared_ptr<const InputSource> source, std::shared_ptr<Registry> registry)
      : source_(std::move(source)), registry_(std::move(registry)) {}

  InputListing ListSplits() const override {
    const std::shared_ptr<Call> call = registry_->StartCall(generation_);
    const ReleaseHandle counter = source_->CountSteps(call->step_count);
    return source_->ListSplits();
  }

  SplitSummary ReadSplit(const InputSplit& split,
                         const std::function<void(const RatingBatch&)>& consume) const override {
    return registry_->MonitorRead(
        *source_, generation_,
        [&](const auto& monitored) { return source_->ReadSplit(split, monitored); }, consume);
  }

  bool HasExcludedUsers() const override { return source_->HasExcludedUsers(); }

  std::shared_ptr<const IdList> ReadExcludedUsers() const override {
    const std::shared_ptr<Call> call = registry_->StartCall(generation_);
    const ReleaseHandle counter = source_->CountSteps(call->step_count);
    std::shared_ptr<const IdList> list = source_->ReadExcludedUsers();
    if (!list || !list->read_content) return list;
    auto monitored = std::make_shared<IdList>(*list);
    monitored->read_content = [list, source = source_, registry = registry_,
                               generation = generation_](const BlockVisitor& visit) {
      registry->MonitorRead(*source, generation, list->read_content, visit);
    };
    return monitored;
  }

 private:
  const std::shared_ptr<const InputSource> source_;
  const std::shared_ptr<Registry> registry_;
  const uint64_t generation_ = registry_->generation;
};

ReadMonitor::ReadMonitor() : registry_(std::make_shared<Registry>()) {}

std::shared_ptr<const InputSource> ReadMonitor::MonitorSource(
    std::shared_ptr<const InputSource> source) const {
  return std::make_shared<MonitoredSource>(std::move(source), registry_);
}

bool ReadMonitor::IsReading() const {
  const std::lock_guard lock(registry_->mutex);
  return std::ranges::any_of(registry_->calls, [&](const std::weak_ptr<Call>& weak_call) {
    const std::shared_ptr<Call> call = weak_call.lock();
    return call && call->generation == registry_->generation && !call->is_consuming;
  });
}

void ReadMonitor::AbandonSources() { ++registry_->generation; }

uint32_t ReadMonitor::CheckProgress(bool is_abandoned) {
  const std::lock_guard lock(registry_->mutex);
  uint32_t max_check_count = 0;
  std::erase_if(registry_->calls, [&](const std::weak_ptr<Call>& weak_call) {
    const std::shared_ptr<Call> call = weak_call.lock();
    if (!call) return true;
    if ((call->generation < registry_->generation) != is_abandoned) return false;
    const bool has_progressed = call->is_consuming || call->step_count.exchange(0) > 0;
    call->stalled_check_count = has_progressed ? 0 : call->stalled_check_count + 1;
    max_check_count = std::max(max_check_count, call->stalled_check_count);
    return false;
  });
  return max_check_count;
}

void ReadMonitor::ForgetCalls(bool is_abandoned) {
  const std::lock_guard lock(registry_->mutex);
  std::erase_if(registry_->calls, [&](const std::weak_ptr<Call>& weak_call) {
    const std::shared_ptr<Call> call = weak_call.lock();
    return !call || (call->generation < registry_->generation) == is_abandoned;
  });
}

}  // namespace dsgd
