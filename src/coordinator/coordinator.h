// The leading coordinator for one term: jobs, versions, blobs and nodes. It does no I/O of its own.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/event_loop.h"
#include "base/executor.h"
#include "base/json.h"
#include "coordinator/membership/relay_groups.h"
#include "coordinator/records/job_request.h"
#include "coordinator/records/transfer_request.h"
#include "meta/meta_store.h"
#include "net/network.h"

namespace dsgd {

using CoordinatorResult = std::variant<Json, Error>;

// Runs on the event loop. Replies have the shapes in docs/http-api.md.
//
// A request changes the state in memory at once and queues its transaction. Its reply, an error
// too, is computed at once but delivered only after everything queued so far has committed and
// leadership is confirmed. So replies are linearizable and show nothing uncommitted. When the term
// ends, pending replies are destroyed without being called.
class Coordinator {
 public:
  using Reply = std::function<void(CoordinatorResult)>;

  // `meta_names` are the configured meta nodes, which are listed even if they never ran. Throws
  // kCorruption if `snapshot` has a record that this release cannot read.
  Coordinator(EventLoop& loop, Executor& executor, Network& network, MetaStore& store,
              const KeyValueMap& snapshot, const std::vector<std::string>& meta_names = {},
              size_t relay_group_count = kDefaultRelayGroupCount, size_t initial_worker_count = 0);
  ~Coordinator();

  void SubmitJob(const JobRequest& request, Reply reply);
  void ListJobs(Reply reply);
  void GetJob(const std::string& job_id, Reply reply);
  // Replies once the status's revision differs from `revision`, or after `timeout`.
  void WaitForJob(const std::string& job_id, uint64_t revision, Duration timeout, Reply reply);
  void CancelJob(const std::string& job_id, Reply reply);
  void GetLedger(const std::string& job_id, Reply reply);

  // An empty `version` means the newest.
  void ListModels(Reply reply);
  void ListVersions(const std::string& model, Reply reply);
  void GetManifest(const std::string& model, std::optional<uint64_t> version, Reply reply);
  void LeaseVersion(const std::string& model, std::optional<uint64_t> version,
                    const std::string& lease_id, Reply reply);
  void RollBackModel(const std::string& model, uint64_t version, const std::string& request_id,
                     Reply reply);
  // Deletes the versions from `first_version` to `last_version`, both included.
  void DeleteVersions(const std::string& model, uint64_t first_version, uint64_t last_version,
                      Reply reply);

  void ListCandidates(Reply reply);
  void PromoteCandidate(const std::string& model, const std::string& job_id, Reply reply);
  void DeleteCandidate(const std::string& model, const std::string& job_id, Reply reply);

  void SubmitTransfer(const TransferRequest& request, Reply reply);
  void GetTransfer(const std::string& transfer_id, Reply reply);

  void DescribeCluster(Reply reply);
  // Replies with a ClusterOverview whose `job` is null.
  void DescribeOverview(Reply reply);
  void SetDraining(const std::string& node_name, bool is_draining, Reply reply);
  void RemoveNode(const std::string& node_name, Reply reply);

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace dsgd
