// A simulated cluster whose workers run transfers, with a fault at one chosen file operation.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "simulation/clients.h"
#include "simulation/cluster.h"
#include "simulation/simulated_file_stores.h"

namespace dsgd {

enum class TransferFault : uint8_t {
  kPause,            // The worker stops before the operation, until EndFault.
  kSlowThread,       // As kPause, but its task takes single steps among those of later attempts.
  kStaleLeader,      // As kSlowThread, but the worker runs, and the term ends without notice.
  kCrash,            // Before the operation.
  kIoError,          // The operation has no effect.
  kLostReply,        // The operation takes effect and fails.
  kPersistentError,  // The operation fails in every attempt.
  kBlockedThread,    // The task stops before the operation, until EndFault, and its worker runs.
};

class TransferCluster {
 public:
  explicit TransferCluster(bool has_exchange, uint64_t memory_limit_bytes = UINT64_MAX);
  ~TransferCluster();

  // Throws the reply's error.
  Json Call(const Clients::Request& request);
  Json SubmitTransfer(TransferRequest request);
  // Returns the final status.
  Json WaitForTransfer(Json status);

  // The fault occurs after `operation_count` further operations.
  void ScheduleFault(TransferFault fault, size_t operation_count);
  // Injects no further fault. Returns the name of the operation that had one, if any.
  std::optional<std::string> StopFault();
  // Lets a suspended task finish, and resumes or restarts its worker.
  void EndFault();
  // The worker's disk stays as it is.
  void StopWorker(const std::string& name);
  void StartWorker(const std::string& name);

  Simulator simulator{1};
  Scenario scenario;
  SimulatedCluster cluster{simulator, scenario};
  SimulatedDirectoryStore directories;
  SimulatedObjectStore s3;
  std::function<void(const std::string& name)> on_operation;  // After it has taken effect.
  // By worker: a directory that it finds at every location, as if it lacked a mount.
  std::map<std::string, std::string> local_locations;

 private:
  class TaskThread;
  class TransferWorker;

  void RunOperation(const std::string& name, const std::function<void()>& run);
  void StartFault(const std::string& name);
  void ResumeTask(std::shared_ptr<TaskThread> task);

  StoreHistory history_;
  SimulationRecord record_;
  Clients clients_{cluster, history_, record_};
  std::map<std::string, std::unique_ptr<TransferWorker>> workers_;
  std::shared_ptr<TaskThread> running_task_;
  std::shared_ptr<TaskThread> faulty_task_;
  TransferFault fault_ = TransferFault::kPause;
  std::optional<size_t> remaining_operation_count_;  // Until the fault.
  std::optional<std::string> faulty_operation_;
  size_t request_count_ = 0;
};

}  // namespace dsgd
