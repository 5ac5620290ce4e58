#include "node/node_runtime.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <random>

#include "base/timestamp.h"
#include "blob/blob_routes.h"
#include "node/compute_capacity.h"
#include "node/etcd_reserve.h"
#include "node/health_probe.h"
#include "node/process_setup.h"

namespace dsgd {
namespace {

constexpr int kComputeNiceIncrement = 5;
constexpr uint32_t kMetaThreadCount = 2;
constexpr size_t kMaxDiskThreadCount = 4;
// The rest is for the kernel, socket buffers and meta nodes.
constexpr double kWorkerMemoryFraction = 0.85;

uint32_t ChooseThreadCount(const NodeConfig& config) {
  if (config.thread_count != 0) return config.thread_count;
  if (config.role == NodeRole::kMeta) return kMetaThreadCount;
  return std::max<size_t>(1, GetAvailableCpuCount() / config.host_worker_count);
}

uint64_t ChooseMemoryLimit(const NodeConfig& config) {
  if (config.memory_limit_bytes != 0) return config.memory_limit_bytes;
  return static_cast<uint64_t>(static_cast<double>(GetHostMemoryBytes()) * kWorkerMemoryFraction) /
         config.host_worker_count;
}

void CheckCertificateIsValid(const std::string& node_name, int64_t expires_at_ms) {
  if (std::chrono::milliseconds(expires_at_ms) <
      std::chrono::system_clock::now().time_since_epoch()) {
    throw Error(ErrorCode::kInvalidArgument,
                "the certificate of {} expired at {}: run `dsgd cluster renew-certificates`",
                node_name, FormatTimestamp(expires_at_ms));
  }
}

// Ends the process when the certificate expires. Its session would outlast that, so its copies
// would count although no new connection could read them.
void MonitorCertificate(EventLoop& loop, const NodeIdentity& identity) {
  CheckCertificateIsValid(identity.name, identity.certificate_expires_at_ms);
  loop.PostAfter(std::chrono::seconds(1), [&] { MonitorCertificate(loop, identity); });
}

NodeIdentity MakeIdentity(const NodeConfig& config, const TlsCredentials& credentials) {
  const int64_t expires_at_ms = GetExpiryMilliseconds(credentials);
  CheckCertificateIsValid(config.name, expires_at_ms);
  std::random_device device;
  return {.name = config.name,
          .role = config.role,
          .failure_domain = config.failure_domain,
          .address = config.address,
          .http_address = config.http_address,
          .incarnation = std::uniform_int_distribution<uint64_t>(1)(device),
          .pid = getpid(),
          .thread_count = ChooseThreadCount(config),
          .memory_limit_bytes = ChooseMemoryLimit(config),
          .certificate_expires_at_ms = expires_at_ms,
          .capacity = config.role == NodeRole::kWorker
                          ? MeasureComputeCapacity(ChooseThreadCount(config))
                          : ComputeCapacity()};
}

std::vector<Address> ListMetaAddresses(const NodeConfig& config) {
  std::vector<Address> addresses(config.meta_nodes.size());
  std::ranges::transform(config.meta_nodes, addresses.begin(), &MetaNodeAddress::peer_address);
  return addresses;
}

}  // namespace

NodeRuntime::NodeRuntime(const NodeConfig& config)
    : blob_files(config.GetDataDirectory() / "blobs", MakeEtcdReserve(config, "blobs")),
      segment_files(config.GetDataDirectory() / "segments", MakeEtcdReserve(config, "segments"),
                    /*keeps_page_cache=*/false),
      data_directory_lock(config.GetDataDirectory() / "lock", /*should_wait=*/false),
      credentials(config.GetTlsFiles().Read()),
      identity(MakeIdentity(config, credentials)),
      connections(loop, {.listen_address = config.listen_address,
                         .advertised_address = config.address,
                         .credentials = credentials,
                         .dial_addresses = config.dial_addresses,
                         .encrypt_loopback = config.encrypt_loopback,
                         .meta_addresses = ListMetaAddresses(config)}),
      network(connections, identity.incarnation),
      // A meta node's background work is part of the control plane, so it keeps its priority.
      compute_pool(identity.thread_count,
                   config.role == NodeRole::kWorker ? kComputeNiceIncrement : 0,
                   config.thread_count == 0 ? GetAvailableCpuCount() : 0),
      disk_pool(std::min<size_t>(identity.thread_count + 1, kMaxDiskThreadCount)),
      data_files(config.GetDataDirectory()),
      catalog(loop, disk_pool, data_files, blob_files, config.GetDataDirectory(),
              config.cluster_id),
      link(identity, ListMetaAddresses(config), loop, network, &catalog,
           {config.election_timeout_ms}),
      blobs(loop, network, link, blob_disk, disk_pool),
      http_server({.listen_address = config.http_listen_address,
                   .identity = credentials.identity,
                   .token = config.token,
                   .read_token = config.read_token,
                   .download_token = config.download_token}) {
  RegisterBlobRoutes(http_server, blobs);
  RegisterHealthRoutes(http_server, loop, link);
  MonitorCertificate(loop, identity);
  TrimHeapWhenIdle(loop, disk_pool);
}

void NodeRuntime::Serve() {
  http_server.Start();
  spdlog::info("started: pid {}, address {}, HTTP address {}, {} threads, memory limit {} bytes",
               identity.pid, identity.address, identity.http_address, identity.thread_count,
               identity.memory_limit_bytes);
  try {
    loop.Run();
  } catch (...) {
    spdlog::critical("a callback on the event loop failed: {}", GetCurrentError().what());
  }
  // Other threads still use the services, so no destructor may run.
  _exit(EXIT_FAILURE);
}

}  // namespace dsgd
