#include "coordinator/run/run_commands.h"

#include <nlohmann/json.hpp>
#include <utility>

#include "coordinator/run/fetched_versions.h"
#include "coordinator/run/host_order.h"
#include "ingest/memory_estimate.h"
#include "protocol/ingest_slots.h"

namespace dsgd {
namespace {

using Command = proto::job::Command;

proto::job::RunDefinition DefineRun(const JobRunSpec& spec, const RunState& state) {
  proto::job::RunDefinition definition;
  definition.set_job_id(spec.job_id);
  definition.set_options_json(Json(spec.options).dump());
  definition.set_transfer_bytes(state.transfer_bytes());
  definition.set_replica_count(spec.replica_count);
  if (spec.audit_fraction) definition.set_audit_fraction(*spec.audit_fraction);
  definition.set_keeps_known_items(spec.keeps_known_items);
  const Placement& placement = state.placement();
  const int node_count = placement.slot_count() > 0 ? static_cast<int>(placement.slot_count())
                                                    : placement.nodes_size();
  definition.set_replicas_per_worker(GetReservedReplicaCount(
      spec.replica_count, node_count,
      GetMaxWorkersPerHost({placement.nodes().begin(), placement.nodes().begin() + node_count})));
  definition.mutable_restore()->set_resumes_checkpoint(state.restore().resumes_checkpoint());
  if (!IsBeforeTraining(state) || ListSlotHosts(placement).empty()) return definition;
  if (placement.generation() == 0) *definition.mutable_restore() = state.restore();
  definition.set_input_json(Json(spec.input).dump());
  if (const auto& previous = spec.gate.previous) {
    definition.set_previous_excluded_user_count(
        previous->metadata.dataset.excluded_user_count.value_or(0));
  }
  definition.set_model(spec.model);
  definition.set_omits_cache(OmitsCache(state));
  definition.set_reuses_partitions(spec.reuses_segments && !state.has_found_corruption());
  definition.mutable_ingest_nodes()->Assign(placement.nodes().begin(),
                                            placement.nodes().begin() + node_count);
  definition.set_expected_fingerprint(state.fingerprint());
  if (!state.has_content_digest())
    definition.set_earlier_release_listed_after_ms(state.earlier_release_listed_after_ms());
  for (const Digest& shard : ListInitialShards(spec, state))
    definition.add_initial_shards(shard.ToHex());
  if (state.has_resumed_checkpoint()) {
    for (const Digest& shard : spec.warm_start_shards)
      definition.add_alignment_shards(shard.ToHex());
  }
  const FetchedVersions versions = EstimateFetchedVersions(spec, node_count);
  definition.set_fetched_sent_bytes(versions.sent_bytes);
  definition.set_fetched_task_bytes(versions.task_bytes);
  if (spec.gate.NeedsComparison()) {
    for (const Digest& shard : spec.gate.previous->ListBlobs())
      definition.add_previous_shards(shard.ToHex());
    definition.set_previous_rank(spec.gate.previous->metadata.options.rank);
  }
  return definition;
}

}  // namespace

Packet MakeCommand(const RunState& state, Command::Kind kind, Buffer body, Command command) {
  *command.mutable_run() = state.run();
  command.set_kind(kind);
  return {command.SerializeAsString(), {std::move(body)}};
}

Packet MakePlacementCommand(const RunState& state) {
  Command command;
  *command.mutable_dataset() = state.dataset();
  return MakeCommand(state, Command::SET_PLACEMENT,
                     Buffer::CopyFrom(state.placement().SerializeAsString()), std::move(command));
}

std::vector<Packet> MakeStateCommands(const JobRunSpec& spec, const RunState& state) {
  std::vector<Packet> commands = {MakeCommand(
      state, Command::START, Buffer::CopyFrom(DefineRun(spec, state).SerializeAsString()))};
  if (state.placement().generation() > 0) commands.push_back(MakePlacementCommand(state));
  if (!IsBeforeTraining(state)) commands.push_back(MakeCommand(state, Command::END_INGEST));
  return commands;
}

}  // namespace dsgd
