#include "coordinator/membership/worker_speeds.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>
#include <utility>

#include "base/median.h"
#include "coordinator/records/stored_record.h"

namespace dsgd {
namespace {

constexpr const char* kSpeedsKey = "catalog/speeds";
constexpr double kSpeedScale = 100;  // Node.speed of one median CPU.
// A measured speed within this factor of the median may be noise.
constexpr double kSpeedTolerance = 1.25;
constexpr double kMaxShareRatio = 1.15;  // Smaller changes of a worker's share are ignored.
// Moving every worker's cached partitions and shards takes about this multiple of a large night's
// training (journal/design/partition-cache.md).
constexpr double kMoveCost = 1.2;
// A job cannot show what a worker that it left out would have gained.
constexpr double kMinRegretPerJob = kMoveCost / 14;
// A job in which a worker was busy for this long weighs as much as all earlier ones.
constexpr double kPriorSeconds = 10;
constexpr double kMinFactor = 0.25;
constexpr double kMaxFactor = 2;  // Every worker reserves memory for the largest segment.

struct HostTotals {
  double busy_seconds = 0;
  double blocks_per_cpu = 0;
  int worker_count = 0;
};

// The start-up benchmark is too noisy to tell two processors of one model apart.
std::vector<double> ComputeNominalSpeeds(const std::vector<const NodeRecord*>& workers) {
  std::map<std::string, std::vector<double>> rates_by_model;
  for (const NodeRecord* worker : workers) {
    const ComputeCapacity& capacity = worker->identity.capacity;
    rates_by_model[capacity.processor_model].push_back(capacity.updates_per_cpu_second);
  }
  std::map<std::string, double> model_rates;
  for (const auto& [model, rates] : rates_by_model) model_rates[model] = ComputeMedian(rates);
  std::vector<double> speeds;
  speeds.reserve(workers.size());
  for (const NodeRecord* worker : workers) {
    speeds.push_back(model_rates.at(worker->identity.capacity.processor_model));
  }
  const double median_rate = ComputeMedian(speeds);
  for (size_t index = 0; index < workers.size(); ++index) {
    const ComputeCapacity& capacity = workers[index]->identity.capacity;
    double ratio = median_rate > 0 ? speeds[index] / median_rate : 1;
    // An overrated worker would set the pace, so a model counts as fast only on several samples.
    const auto sample_count =
        static_cast<double>(rates_by_model.at(capacity.processor_model).size());
    ratio = std::min(ratio, std::pow(ratio, sample_count / (sample_count + 2)));
    if (ratio < kSpeedTolerance && ratio > 1 / kSpeedTolerance) ratio = 1;
    speeds[index] = kSpeedScale * capacity.cpu_count * ratio;
  }
  return speeds;
}

using Factors = std::map<std::string, double>;

double GetFactor(const Factors& factors, const std::string& name) {
  const auto entry = factors.find(name);
  return entry != factors.end() ? entry->second : 1;
}

std::vector<uint32_t> ComputeSpeeds(const Factors& factors,
                                    const std::vector<const NodeRecord*>& workers) {
  if (workers.empty()) return {};
  const bool has_slow_worker = std::ranges::any_of(workers, [&](const NodeRecord* worker) {
    return GetFactor(factors, worker->identity.name) <= 1 / kSpeedTolerance;
  });
  std::vector<uint32_t> speeds;
  for (const double speed : ComputeNominalSpeeds(workers)) {
    const double factor =
        has_slow_worker ? GetFactor(factors, workers[speeds.size()]->identity.name) : 1;
    speeds.push_back(static_cast<uint32_t>(std::lround(speed * factor)));
  }
  if (std::ranges::min(speeds) == 0) std::ranges::fill(speeds, 0);
  return speeds;
}

// Returns the time of the slowest worker, which has the speed `rates` times its nominal one.
double ComputePeakTime(const Factors& factors, const std::vector<const NodeRecord*>& workers,
                       const std::vector<double>& rates) {
  const std::vector<double> nominal_speeds = ComputeNominalSpeeds(workers);
  const std::vector<uint32_t> speeds = ComputeSpeeds(factors, workers);
  double peak_time = 0;
  for (size_t index = 0; index < workers.size(); ++index)
    peak_time = std::max(peak_time, speeds[index] / (nominal_speeds[index] * rates[index]));
  return peak_time / std::reduce(speeds.begin(), speeds.end(), 0.0);
}

}  // namespace

WorkerSpeeds::WorkerSpeeds(const KeyValueMap& snapshot) {
  LoadRecords(snapshot, kSpeedsKey, [this](const Json& record) {
    record.at("factors").get_to(factors_);
    planned_factors_ = record.value("planned_factors", factors_);
    regret_ = record.value("regret", 0.0);
    has_cache_ = record.value("has_cache", false);
  });
}

std::vector<uint32_t> WorkerSpeeds::RateWorkers(
    const std::vector<const NodeRecord*>& workers) const {
  return ComputeSpeeds(planned_factors_, workers);
}

// Some worker's share of the speeds must have changed by over kMaxShareRatio.
bool WorkerSpeeds::ShouldReplan(const std::vector<const NodeRecord*>& workers) const {
  const std::vector<uint32_t> planned = ComputeSpeeds(planned_factors_, workers);
  const std::vector<uint32_t> learned = ComputeSpeeds(factors_, workers);
  const double planned_sum = std::reduce(planned.begin(), planned.end(), 0.0);
  const double learned_sum = std::reduce(learned.begin(), learned.end(), 0.0);
  for (size_t index = 0; index < workers.size(); ++index) {
    const double left = planned[index] * learned_sum;
    const double right = learned[index] * planned_sum;
    if (std::max(left, right) >= kMaxShareRatio * std::min(left, right)) return true;
  }
  return false;
}

// A part of a worker's time does not shrink with its segments. The next job shows that as a lower
// speed, so successive jobs approach equal busy times without a model of that part.
std::vector<MetaWrite> WorkerSpeeds::RecordJob(const std::map<std::string, NodeRecord>& nodes,
                                               const TrainingTotalsByWorker& totals,
                                               bool has_cached_partitions) {
  has_cache_ |= has_cached_partitions;
  std::map<uint32_t, HostTotals> host_totals;
  for (const auto& [name, node] : nodes) {
    HostTotals& total = host_totals[node.identity.GetHostId()];
    if (!totals.contains(name) || node.identity.capacity.cpu_count == 0) continue;
    total.busy_seconds += totals.at(name).busy_seconds;
    total.blocks_per_cpu += totals.at(name).block_count / node.identity.capacity.cpu_count;
    ++total.worker_count;
  }
  std::vector<const NodeRecord*> workers;
  std::map<std::string, double> factors;
  bool has_omitted_worker = false;
  for (const auto& [name, node] : nodes) {
    if (host_totals.at(node.identity.GetHostId()).busy_seconds > 0 &&
        node.identity.capacity.cpu_count > 0) {
      workers.push_back(&node);
    } else if (factors_.contains(name)) {
      // A worker that was left out for its speed is tried again after a few jobs.
      factors[name] = std::sqrt(factors_.at(name));
      has_omitted_worker |= GetFactor(planned_factors_, name) <= 1 / kSpeedTolerance;
    }
  }
  if (workers.empty()) return {};
  std::vector<double> rates;
  for (const double speed : ComputeNominalSpeeds(workers)) {
    const NodeIdentity& identity = workers[rates.size()]->identity;
    const HostTotals& total = host_totals.at(identity.GetHostId());
    rates.push_back(total.blocks_per_cpu * identity.capacity.cpu_count / total.busy_seconds /
                    speed);
  }
  // The factors are still those of the earlier jobs, so noise in this one favors neither plan.
  const double peak_time_ratio =
      ComputePeakTime(planned_factors_, workers, rates) / ComputePeakTime(factors_, workers, rates);
  const double median_rate = ComputeMedian(rates);
  double job_weight = 0;
  for (size_t index = 0; index < workers.size(); ++index) {
    const std::string& name = workers[index]->identity.name;
    const HostTotals& total = host_totals.at(workers[index]->identity.GetHostId());
    const double weight = 1 / (1 + kPriorSeconds * total.worker_count / total.busy_seconds);
    factors[name] = std::clamp(std::pow(GetFactor(factors_, name), 1 - weight) *
                                   std::pow(rates[index] / median_rate, weight),
                               kMinFactor, kMaxFactor);
    job_weight = std::max(job_weight, weight);
  }
  if (std::isfinite(peak_time_ratio))
    regret_ = std::max(0.0, regret_ + job_weight * (peak_time_ratio - 1));
  if (has_omitted_worker) regret_ += job_weight * kMinRegretPerJob;
  factors_ = std::move(factors);
  for (const auto& [name, node] : nodes) {
    if (factors_.contains(name) && std::ranges::count(workers, &node) == 0 &&
        node.identity.capacity.cpu_count > 0) {
      workers.push_back(&node);
    }
  }
  std::erase_if(planned_factors_,
                [&](const auto& entry) { return !factors_.contains(entry.first); });
  if (!ShouldReplan(workers)) {
    regret_ = 0;
  } else if (!has_cache_ || regret_ >= kMoveCost) {
    planned_factors_ = factors_;
    regret_ = 0;
  }
  return {{kSpeedsKey, EncodeRecord({{"factors", factors_},
                                     {"planned_factors", planned_factors_},
                                     {"regret", regret_},
                                     {"has_cache", has_cache_}})}};
}

}  // namespace dsgd
