#include "simulation/transfer_cluster.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "io/export/shared_file_output.h"
#include "io/location.h"
#include "worker/transfer/transfer_service.h"

namespace dsgd {

using namespace std::chrono_literals;

// A task that can be suspended. Its thread runs only within Resume, so the simulation stays serial.
class TransferCluster::TaskThread {
 public:
  TaskThread(std::string worker, std::function<void()> task)
      : worker(std::move(worker)), thread_([this, task = std::move(task)] {
          WaitForState(/*is_running=*/true);
          task();
          is_finished_ = true;
          SetState(/*is_running=*/false);
        }) {}

  // Returns when the task has finished or called Suspend.
  void Resume() {
    if (is_finished_) return;
    SetState(/*is_running=*/true);
    WaitForState(/*is_running=*/false);
  }
  void Suspend() {
    SetState(/*is_running=*/false);
    WaitForState(/*is_running=*/true);
  }

  const std::string worker;

 private:
  void SetState(bool is_running) {
    const std::lock_guard lock(mutex_);
    is_running_ = is_running;
    state_changed_.notify_all();
  }
  void WaitForState(bool is_running) {
    std::unique_lock lock(mutex_);
    state_changed_.wait(lock, [&] { return is_running_ == is_running; });
  }

  std::mutex mutex_;
  std::condition_variable state_changed_;
  bool is_running_ = false;
  bool is_finished_ = false;
  std::jthread thread_;
};

class TransferCluster::TransferWorker : public Executor {
 public:
  TransferWorker(TransferCluster& owner, const std::string& name)
      : owner_(owner),
        process_(*owner.cluster.FindProcess(name)),
        service_(process_.loop, process_.link, process_.blobs, {},
                 {this, std::bind_front(&TransferWorker::OpenOutput, this),
                  std::bind_front(&TransferWorker::OpenModel, this)}) {}

  void Submit(std::function<void()> task) override {
    process_.loop.Submit([this, task = std::move(task)] {
      owner_.ResumeTask(std::make_shared<TaskThread>(process_.link.GetIdentity().name, task));
    });
  }
  size_t GetThreadCount() const override { return 1; }

 private:
  std::unique_ptr<SharedOutput> OpenOutput(Publication publication, const AllowedRoots&) {
    const auto local = owner_.local_locations.find(process_.link.GetIdentity().name);
    if (local != owner_.local_locations.end()) publication.location = local->second;
    return IsS3Location(publication.location)
               ? OpenSharedPrefix(owner_.s3, publication)
               : OpenSharedDirectory(owner_.directories, publication);
  }

  std::unique_ptr<FactorSource> OpenModel(const std::string& location, const AllowedRoots& roots) {
    owner_.RunOperation("read", [] {});
    return OpenModelDirectory(location, roots);
  }

  TransferCluster& owner_;
  SimulatedCluster::Process& process_;
  TransferService service_;
};

TransferCluster::TransferCluster(bool has_exchange, uint64_t memory_limit_bytes)
    : scenario{.worker_count = 3,
               .domain_count = 3,
               .memory_limit_bytes = memory_limit_bytes,
               .max_link_delay = 1ms,
               .max_task_delay = 1ms,
               .max_etcd_latency = 1ms},
      directories(std::bind_front(&TransferCluster::RunOperation, this), has_exchange),
      s3(std::bind_front(&TransferCluster::RunOperation, this)) {
  spdlog::set_level(spdlog::level::off);
  cluster.on_elected = [](const std::string&) {};
  for (const std::string& name : cluster.worker_names) {
    workers_[name] = std::make_unique<TransferWorker>(*this, name);
  }
  simulator.RunFor(5s);
}

TransferCluster::~TransferCluster() {
  on_operation = {};
  EndFault();
}

Json TransferCluster::Call(const Clients::Request& request) {
  std::optional<CoordinatorResult> reply;
  clients_.Call(request, [&](const CoordinatorResult& result) { reply = result; });
  DSGD_CHECK(simulator.RunUntil([&] { return reply.has_value(); }, 5min));
  if (const Error* error = std::get_if<Error>(&*reply)) throw Error(*error);
  return std::get<Json>(*reply);
}

Json TransferCluster::SubmitTransfer(TransferRequest request) {
  if (request.request_id.empty()) request.request_id = std::to_string(++request_count_);
  return Call([request](Coordinator& coordinator, const Coordinator::Reply& reply) {
    coordinator.SubmitTransfer(request, reply);
  });
}

Json TransferCluster::WaitForTransfer(Json status) {
  const std::string id = status.at("transfer_id");
  while (status.at("state") == "running") {
    simulator.RunFor(50ms);
    status = Call([id](Coordinator& coordinator, const Coordinator::Reply& reply) {
      coordinator.GetTransfer(id, reply);
    });
  }
  return status;
}

void TransferCluster::ScheduleFault(TransferFault fault, size_t operation_count) {
  fault_ = fault;
  remaining_operation_count_ = operation_count;
}

std::optional<std::string> TransferCluster::StopFault() {
  remaining_operation_count_.reset();
  return std::exchange(faulty_operation_, {});
}

void TransferCluster::EndFault() {
  const std::shared_ptr<TaskThread> task = std::exchange(faulty_task_, {});
  if (!task) return;
  ResumeTask(task);
  if (cluster.FindProcess(task->worker) == nullptr) StartWorker(task->worker);
  cluster.FindProcess(task->worker)->loop.Resume();
  simulator.RunFor(2s);
}

void TransferCluster::StopWorker(const std::string& name) {
  workers_.erase(name);
  cluster.nodes.at(name).process.reset();
}

void TransferCluster::StartWorker(const std::string& name) {
  cluster.StartProcess(name);
  workers_[name] = std::make_unique<TransferWorker>(*this, name);
}

void TransferCluster::RunOperation(const std::string& name, const std::function<void()>& run) {
  const bool is_first = remaining_operation_count_ && (*remaining_operation_count_)-- == 0;
  if (is_first) StartFault(name);
  const bool is_slow =
      fault_ == TransferFault::kSlowThread || fault_ == TransferFault::kStaleLeader;
  const bool is_faulty_task = running_task_ == faulty_task_;
  if (is_faulty_task && (is_slow || fault_ == TransferFault::kPause)) faulty_task_->Suspend();
  if (is_first && fault_ == TransferFault::kBlockedThread) faulty_task_->Suspend();
  if (!is_faulty_task && faulty_task_ && is_slow && simulator.DrawBool(0.1))
    ResumeTask(faulty_task_);
  if ((fault_ == TransferFault::kCrash && is_faulty_task) ||
      (fault_ == TransferFault::kIoError && is_first) ||
      (fault_ == TransferFault::kPersistentError && name == faulty_operation_)) {
    throw Error(ErrorCode::kIo, "injected failure of {}", name);
  }
  run();
  if (on_operation) on_operation(name);
  if (fault_ == TransferFault::kLostReply && is_first) {
    throw Error(ErrorCode::kIo, "injected failure after {}", name);
  }
}

void TransferCluster::StartFault(const std::string& name) {
  remaining_operation_count_.reset();
  faulty_operation_ = name;
  faulty_task_ = running_task_;
  const std::string& worker = faulty_task_->worker;
  if (fault_ == TransferFault::kStaleLeader) return cluster.EndTerm(2s);
  if (fault_ > TransferFault::kCrash) return;
  cluster.FindProcess(worker)->loop.Pause();
  if (fault_ != TransferFault::kCrash) return;
  simulator.Schedule({}, [this, worker] { StopWorker(worker); });
}

void TransferCluster::ResumeTask(std::shared_ptr<TaskThread> task) {
  std::swap(running_task_, task);
  running_task_->Resume();
  std::swap(running_task_, task);
}

}  // namespace dsgd
