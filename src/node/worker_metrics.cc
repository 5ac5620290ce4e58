#include "node/worker_metrics.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include "base/cpu_time.h"
#include "base/resident_size.h"

namespace dsgd {
namespace {

// In the order of Channel.
constexpr std::array kChannelNames = {"heartbeat",        "heartbeat_reply", "to_coordinator",
                                      "from_coordinator", "training",        "progress",
                                      "repair",           "ingest",          "blobs",
                                      "supervisor",       "stored_segments", "clock"};
static_assert(kChannelNames.size() == static_cast<size_t>(Channel::kFirstSubflow));

// Runs on the event loop.
void CollectMetrics(const NodeRuntime& runtime, prometheus::Registry& registry) {
  const auto add_gauge = [&](const char* name, const char* help, double value) {
    prometheus::BuildGauge().Name(name).Help(help).Register(registry).Add({}).Set(value);
  };
  const auto add_counters = [&](const char* name, const char* help) -> auto& {
    return prometheus::BuildCounter().Name(name).Help(help).Register(registry);
  };
  add_gauge("dsgd_worker_has_lease", "1 while the coordinator answers", runtime.link.HasLease());
  add_gauge("dsgd_worker_threads", "Compute threads", runtime.identity.thread_count);
  add_gauge("dsgd_worker_memory_limit_bytes", "Memory limit",
            static_cast<double>(runtime.identity.memory_limit_bytes));
  add_gauge("dsgd_peer_connections", "Open peer connections",
            static_cast<double>(runtime.connections.GetConnectionCount()));
  add_gauge("process_resident_memory_bytes", "Resident memory",
            static_cast<double>(GetResidentBytes()));
  add_counters("process_cpu_seconds_total", "User and system CPU time")
      .Add({})
      .Increment(ToSeconds(GetProcessCpuTime()));
  auto& sent_bytes = add_counters("dsgd_sent_bytes_total", "Bytes sent to other nodes");
  for (size_t index = 0; index < kChannelNames.size(); ++index) {
    const auto channel = static_cast<Channel>(index);
    sent_bytes.Add({{"channel", kChannelNames[index]}})
        .Increment(static_cast<double>(runtime.network.GetSentByteCount(channel)));
  }
}

}  // namespace

void RegisterWorkerMetricsRoute(NodeRuntime& runtime) {
  runtime.http_server.AddStatusRoute("/metrics", [&runtime](const HttpRequest&) {
    prometheus::Registry registry;
    RunOnLoop(runtime.loop, [&] { CollectMetrics(runtime, registry); });
    return HttpResponse{
        .content_type = "text/plain; version=0.0.4",
        .body = Buffer::CopyFrom(prometheus::TextSerializer().Serialize(registry.Collect()))};
  });
}

}  // namespace dsgd
