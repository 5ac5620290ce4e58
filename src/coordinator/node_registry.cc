#include "coordinator/node_registry.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>
#include <utility>

#include "base/timestamp.h"
#include "coordinator/records/stored_record.h"
#include "coordinator/run/ring_order.h"
#include "coordinator/run/worker_view.h"

namespace dsgd {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(250);
// After an outage of the whole cluster, the workers may start this much later than the leader.
constexpr Duration kMinTermAgeForExpiry = std::chrono::minutes(10);
constexpr std::chrono::days kCertificateWarningPeriod(90);
constexpr const char* kNodePrefix = "catalog/nodes/";
constexpr const char* kWorkerRemovalKey = "catalog/worker_removal";  // Exists after the first one.

Json DescribeIdentity(const NodeIdentity& identity) {
  const bool has_memory_limit = identity.memory_limit_bytes != UINT64_MAX;
  return {{"name", identity.name},
          {"role", identity.role == NodeRole::kMeta ? "meta" : "worker"},
          {"failure_domain", identity.failure_domain},
          {"address", identity.address},
          {"http_address", identity.http_address},
          {"pid", identity.pid != 0 ? Json(identity.pid) : Json()},
          {"threads", identity.thread_count},
          {"memory_limit_bytes", has_memory_limit ? Json(identity.memory_limit_bytes) : Json()}};
}

NodeIdentity DecodeIdentity(const Json& record) {
  NodeIdentity identity{.name = record.at("name"),
                        .role = record.at("role") == "meta" ? NodeRole::kMeta : NodeRole::kWorker,
                        .failure_domain = record.at("failure_domain"),
                        .address = record.at("address"),
                        .http_address = record.at("http_address"),
                        .incarnation = record.at("incarnation"),
                        .thread_count = record.at("threads")};
  // Releases before 0.3.0 did not store it.
  identity.certificate_expires_at_ms = record.value("certificate_expires_at_ms", int64_t{0});
  if (!record.at("pid").is_null()) identity.pid = record["pid"];
  if (!record.at("memory_limit_bytes").is_null()) {
    identity.memory_limit_bytes = record["memory_limit_bytes"];
  }
  return identity;
}

}  // namespace

NodeRegistry::NodeRegistry(const CoordinatorContext& context, Address leader_address,
                           const KeyValueMap& snapshot, const std::vector<std::string>& meta_names,
                           size_t initial_worker_count)
    : context_(context),
      leader_address_(std::move(leader_address)),
      initial_worker_count_(initial_worker_count) {
  if (snapshot.contains(kWorkerRemovalKey)) context_.membership.RecordWorkerRemoval();
  for (const std::string& name : meta_names) {
    nodes_[name] = {.name = name, .role = NodeRole::kMeta};
  }
  LoadRecords(snapshot, kNodePrefix, [this](const Json& record) {
    const NodeIdentity node = DecodeIdentity(record);
    nodes_[node.name] = node;
    if (!node.address.empty()) context_.membership.AddKnownNode(node);
    context_.membership.SetDraining(node.name, record.at("is_draining"));
    committed_addresses_[node.name] = node.address;
    if (record.contains("died_at_ms")) {
      death_times_ms_[node.name] = record["died_at_ms"];
      context_.membership.SetKnownDead(node.name);
    }
  });
  context_.membership.SetRecordCheck([this](const NodeIdentity& node) {
    const auto entry = committed_addresses_.find(node.name);
    return entry != committed_addresses_.end() && entry->second == node.address;
  });
  Tick();
}

MetaWrite NodeRegistry::EncodeNode(const NodeIdentity& identity) const {
  Json record = DescribeIdentity(identity);
  record["incarnation"] = identity.incarnation;
  record["is_draining"] = context_.membership.IsDraining(identity.name);
  record["certificate_expires_at_ms"] = identity.certificate_expires_at_ms;
  if (death_times_ms_.contains(identity.name))
    record["died_at_ms"] = death_times_ms_.at(identity.name);
  return {kNodePrefix + identity.name, EncodeRecord(std::move(record))};
}

const NodeIdentity& NodeRegistry::GetNode(const std::string& name) {
  RecordNewProcesses();
  const auto node = nodes_.find(name);
  if (node == nodes_.end()) {
    throw Error(ErrorCode::kNotFound, "there is no node {:?}", name.substr(0, 128));
  }
  return node->second;
}

void NodeRegistry::SetDraining(const std::string& name, bool is_draining) {
  const NodeIdentity& node = GetNode(name);
  context_.membership.SetDraining(name, is_draining);
  context_.store.Commit({EncodeNode(node)}, [] {});
  UpdateClusterSize();
}

void NodeRegistry::RemoveNode(const std::string& name) {
  if (GetNode(name).role == NodeRole::kMeta) {
    throw Error(ErrorCode::kConflict, "{} is a meta node, and those cannot be removed", name);
  }
  if (const std::string state = GetState(name, nullptr); state != "dead") {
    throw Error(state == "unknown" ? ErrorCode::kUnavailable : ErrorCode::kConflict,
                "only a dead worker can be removed, but {} is {}", name, state);
  }
  RemoveWorkers({name});
}

void NodeRegistry::RemoveWorkers(const std::vector<std::string>& names) {
  std::vector<MetaWrite> writes = {{kWorkerRemovalKey, EncodeRecord(Json::object())}};
  for (const std::string& name : names) {
    nodes_.erase(name);
    committed_addresses_.erase(name);
    death_times_ms_.erase(name);
    context_.membership.RemoveKnownNode(name);
    context_.membership.SetDraining(name, false);
    writes.push_back({kNodePrefix + name, std::nullopt});
  }
  context_.membership.RecordWorkerRemoval();
  CommitInBatches(context_.store, writes);
  UpdateClusterSize();
}

Json NodeRegistry::DescribeNode(const std::string& name, const JobRun* run) const {
  const NodeIdentity& node = nodes_.at(name);
  Json description = DescribeIdentity(node);
  description["state"] = GetState(name, run);
  description["fault"] = description["state"] == "faulty"
                             ? Json(context_.membership.GetNodes().at(name).fault)
                             : Json();
  description["joining_reason"] = description["state"] == "joining"
                                      ? Json(context_.membership.GetNodes().at(name).joining_reason)
                                      : Json();
  description["is_leader"] = node.address == leader_address_;
  description["is_draining"] = context_.membership.IsDraining(name);
  description["blob_count"] = context_.blobs.CountCopies(name);
  const int64_t expires_at_ms = node.certificate_expires_at_ms;
  description["certificate_expires_at"] =
      expires_at_ms != 0 ? Json(FormatTimestamp(expires_at_ms)) : Json();
  return description;
}

std::vector<std::string> NodeRegistry::ListWarnings() const {
  const std::chrono::milliseconds now(context_.loop.GetUnixMilliseconds());
  std::set<std::pair<int64_t, std::string>> expiries;
  for (const auto& [name, node] : nodes_) {
    const int64_t expires_at_ms = node.certificate_expires_at_ms;
    if (expires_at_ms != 0 &&
        std::chrono::milliseconds(expires_at_ms) < now + kCertificateWarningPeriod) {
      expiries.emplace(expires_at_ms, name);
    }
  }
  if (expiries.empty()) return {};
  const auto& [expires_at_ms, name] = *expiries.begin();
  const std::string others =
      expiries.size() > 1
          ? fmt::format(", and those of {} more nodes soon after", expiries.size() - 1)
          : "";
  return {
      fmt::format("the certificate of {} expires at {}{}: run `dsgd cluster renew-certificates`",
                  name, FormatTimestamp(expires_at_ms), others)};
}

Json NodeRegistry::ListNodes(const JobRun* run) {
  RecordNewProcesses();
  Json list = Json::array();
  std::set<std::string> listed;
  const auto append_node = [&](const std::string& name) {
    if (nodes_.contains(name) && listed.insert(name).second) {
      list.push_back(DescribeNode(name, run));
    }
  };
  for (const auto& [name, node] : nodes_) {
    if (node.role == NodeRole::kMeta) append_node(name);
  }
  for (const std::string& name : ListRing(run)) append_node(name);
  for (const std::string& name : ListRing(nullptr)) append_node(name);
  for (const auto& [name, node] : nodes_) append_node(name);
  return list;
}

void NodeRegistry::Tick() {
  RecordNewProcesses();
  RecordDeaths();
  context_.loop.PostAfter(kTickInterval, scope_.Bind([this] { Tick(); }));
}

void NodeRegistry::RecordNewProcesses() {
  std::vector<MetaWrite> writes;
  std::map<std::string, Address> addresses;
  for (const auto& [name, record] : context_.membership.GetNodes()) {
    if (!record.is_live && !nodes_.contains(name)) continue;  // It may have been removed.
    NodeIdentity& node = nodes_[name];
    const bool has_returned = record.is_live && death_times_ms_.erase(name) > 0;
    if (!has_returned && node.incarnation == record.identity.incarnation &&
        node.address == record.identity.address)
      continue;
    node = record.identity;
    writes.push_back(EncodeNode(node));
    addresses[name] = node.address;
  }
  CommitInBatches(context_.store, writes);
  if (!addresses.empty()) {
    context_.store.Commit({}, scope_.Bind([this, addresses] {
      for (const auto& [name, address] : addresses) committed_addresses_[name] = address;
    }));
  }
  UpdateClusterSize();
}

void NodeRegistry::RecordDeaths() {
  const int64_t now_ms = context_.loop.GetUnixMilliseconds();
  const bool may_expire = context_.loop.GetTime() - started_at_ > kMinTermAgeForExpiry;
  std::vector<MetaWrite> writes;
  std::vector<std::string> expired_names;
  for (const auto& [name, node] : nodes_) {
    if (node.role != NodeRole::kWorker || !context_.membership.HasDied(node)) continue;
    const auto [death, is_new] = death_times_ms_.try_emplace(name, now_ms);
    if (is_new) writes.push_back(EncodeNode(node));
    // The record of a draining worker keeps it out of service when it returns from maintenance.
    if (may_expire && std::chrono::milliseconds(now_ms - death->second) > kDeadWorkerLifetime &&
        !context_.membership.IsDraining(name)) {
      spdlog::info("worker {} is removed, since it has been dead for {:.0f} s", name,
                   ToSeconds(kDeadWorkerLifetime));
      expired_names.push_back(name);
    }
  }
  CommitInBatches(context_.store, writes);
  if (!expired_names.empty()) RemoveWorkers(expired_names);
}

void NodeRegistry::UpdateClusterSize() {
  const size_t draining_count = std::ranges::count_if(
      nodes_, [&](const auto& entry) { return context_.membership.IsDraining(entry.first); });
  context_.blobs.SetClusterSize({nodes_.size(), draining_count});
  const size_t worker_count = context_.membership.CountKnownNodes(NodeRole::kWorker);
  context_.membership.SetUnregisteredWorkerCount(initial_worker_count_ -
                                                 std::min(initial_worker_count_, worker_count));
}

std::string NodeRegistry::GetState(const std::string& name, const JobRun* run) const {
  const Membership& membership = context_.membership;
  const auto entry = membership.GetNodes().find(name);
  if (entry == membership.GetNodes().end()) return membership.IsSettled() ? "dead" : "unknown";
  const NodeRecord& node = entry->second;
  if (!node.is_live) return "dead";
  if (!node.joining_reason.empty()) return "joining";
  const bool is_faulty = !node.fault.empty();
  if (!node.is_draining) return is_faulty ? "faulty" : "live";
  // A faulty node may never list or delete its copies, and they do not count as durable.
  const bool has_needed_copies = is_faulty ? context_.blobs.CountUnderReplicatedBlobs() > 0
                                           : context_.blobs.HasReferencedCopies(name);
  // A missing copy may be on this node's disk although the node cannot read it now.
  const bool is_needed = !context_.blobs.IsSettled() || has_needed_copies ||
                         has_needed_segments_(name) ||
                         context_.blobs.CountUnderReplicatedVersionShards() > 0 ||
                         (run != nullptr && run->IsWorkerInUse(name));
  if (!is_needed) return "drained";
  return is_faulty ? "faulty" : "draining";
}

// Without a run, this is the ring that a job would get now.
std::vector<std::string> NodeRegistry::ListRing(const JobRun* run) const {
  if (run != nullptr) return run->ListRing();
  std::vector<const NodeRecord*> workers;
  for (const auto& [name, node] : context_.membership.GetNodes()) {
    if (node.IsEligible() && node.identity.role == NodeRole::kWorker) workers.push_back(&node);
  }
  std::vector<std::string> names;
  for (const NodeRecord* node : OrderRing(workers)) names.push_back(node->identity.name);
  return names;
}

}  // namespace dsgd
