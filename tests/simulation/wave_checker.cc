#include "simulation/wave_checker.h"

namespace dsgd {

void WaveChecker::ObserveMessage(const proto::job::PeerMessage& message, size_t attachment_count,
                                 uint32_t receiver, const Placement& placement, const Grid& grid,
                                 bool has_injected_fault) {
  const RunOrder run = GetRunOrder(message.run());
  const uint64_t generation = message.generation();
  if (message.has_column_reply()) {
    record_.Require(requesters_[{run, receiver}].unanswered.erase(
                        {generation, message.sender(), message.column_reply()}) == 1,
                    "P7: node {} gets item rows that it has not requested in generation {}",
                    receiver, generation);
    if (attachment_count == 0) record_.CountPath("column request cancelled");
  }
  for (const proto::job::ColumnRequest& request : message.column_requests()) {
    Requester& requester = requesters_[{run, message.sender()}];
    requester.unanswered.insert({generation, receiver, request.id()});
    const uint64_t previous = std::exchange(requester.generations[request.id()], generation);
    if (previous > 0) {
      record_.CountPath(previous == generation ? "column requested from a further replica"
                                               : "column requested in a further generation");
    }
    for (const uint32_t column : request.columns()) {
      record_.Require(grid.size == 0 || IsInSync(placement, grid.GetSegment(column), receiver),
                      "P3: column {} is requested from node {}, which is not its home", column,
                      receiver);
      std::set<uint64_t>& ids = requester.column_ids[{request.pass(), column}];
      ids.insert(request.id());
      // A worker's stripes span less than the grid, so its waves pass a column at most twice.
      record_.Require(ids.size() <= 2 || has_injected_fault,
                      "P7: node {} fetches column {} {} times in a clean pass", message.sender(),
                      column, ids.size());
    }
  }
}

}  // namespace dsgd
