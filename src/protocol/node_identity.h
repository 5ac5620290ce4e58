#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/hash.h"
#include "net/network.h"

namespace dsgd {

enum class NodeRole : uint8_t { kMeta, kWorker };

// How fast a worker can train, as measured when it starts.
struct ComputeCapacity {
  std::string processor_model;  // An opaque id.
  double cpu_count = 0;         // The least of its threads, its CPUs and its quota; 0 if unknown.
  double updates_per_cpu_second = 0;
};

// What a node tells the coordinator about itself.
struct NodeIdentity {
  // As in proto::job::Node.
  uint32_t GetDomainId() const {
    return static_cast<uint32_t>(HashBytes(failure_domain.data(), failure_domain.size()));
  }
  uint32_t GetHostId() const {
    const std::string_view host = std::string_view(address).substr(0, address.rfind(':'));
    return static_cast<uint32_t>(HashBytes(host.data(), host.size(), GetDomainId()));
  }

  std::string name;
  NodeRole role = NodeRole::kWorker;
  std::string failure_domain;  // A rack or host; copies go to different domains where possible.
  Address address;             // The peer listener.
  std::string http_address;    // "host:port" of the HTTPS listener.
  uint64_t incarnation = 0;    // Random, and new for each process.
  int64_t pid = 0;
  uint32_t thread_count = 1;
  uint64_t memory_limit_bytes = UINT64_MAX;
  int64_t certificate_expires_at_ms = 0;  // Unix time; 0 if unknown.
  ComputeCapacity capacity;
};

// The services that share the link between a node and the coordinator.
enum class Topic : uint8_t { kJob, kBlobs, kTransfers, kSegments };

}  // namespace dsgd
