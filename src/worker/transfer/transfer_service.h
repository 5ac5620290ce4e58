// A worker's part in publishing a version and importing a model directory.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/release_handle.h"
#include "base/thread_pool.h"
#include "blob/blob_service.h"
#include "io/input_source.h"
#include "io/shared_output.h"
#include "protocol/coordinator_link.h"
#include "worker/transfer/memory_admission.h"

namespace dsgd {

// What the simulator replaces.
struct TransferRuntime {
  Executor* executor = nullptr;  // If null, the service starts threads.
  std::function<decltype(SharedOutput::Open)> open_output = SharedOutput::Open;
  std::function<decltype(OpenModelDirectory)> open_model = OpenModelDirectory;
};

// Runs on the event loop. Tasks run on its own threads, so that a blocked output delays no job.
class TransferService {
 public:
  TransferService(EventLoop& loop, CoordinatorLink& link, BlobService& blobs, AllowedRoots roots,
                  TransferRuntime runtime = {});
  ~TransferService();

 private:
  struct Operation;
  using OperationPointer = std::shared_ptr<Operation>;

  void ReceiveTask(const Packet& packet);
  void FetchInput(const OperationPointer& operation);
  void CancelTasks();
  Executor& GetExecutor(bool is_check);
  void StartCheck(const OperationPointer& operation);
  void StartOperation(const OperationPointer& operation);
  void RunOperation(Operation& operation, const std::function<void()>& report_progress) const;
  void StoreItemChunks(const OperationPointer& operation);
  // Tells the coordinator, until the operation has finished, whether it has made progress.
  void ScheduleProgressReport(const OperationPointer& operation);
  void SendResult(Operation& operation);

  EventLoop& loop_;
  CoordinatorLink& link_;
  BlobService& blobs_;
  const AllowedRoots roots_;
  const TransferRuntime runtime_;
  MemoryAdmission admission_{loop_, link_.GetIdentity().memory_limit_bytes};
  std::string attempt_id_;
  std::vector<ReleaseHandle> fetch_handles_;
  std::atomic<uint64_t> cancellation_count_ = 0;
  CallbackScope scope_;  // Of the current attempt.
  CallbackScope check_scope_;
  std::unique_ptr<ThreadPool> check_pool_;
  std::unique_ptr<ThreadPool> pool_;  // Created by the first task.
};

}  // namespace dsgd
