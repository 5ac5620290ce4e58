#include "worker/worker.h"

#include <spdlog/spdlog.h>

#include <deque>
#include <utility>

#include "base/proto.h"
#include "worker/read_monitor.h"
#include "worker/run/worker_run.h"
#include "worker/store/segment_copier.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

// A run that a new session's coordinator does not confirm within this time belongs to a job that
// ended while this worker was unreachable.
constexpr Duration kConfirmationTimeout = 10s;
// A read hangs if it has made no progress at this many checks in a row. Unlike a timeout, the count
// does not grow while the process is paused.
constexpr uint32_t kHangCheckCount = 30;
constexpr uint32_t kStallCheckCount = 5;  // From this count on, the job's status names the worker.
constexpr Duration kHangCheckInterval = 1s;

}  // namespace

// Starts and ends runs, and delivers each message to the run that it belongs to.
class Worker::State {
 public:
  explicit State(WorkerContext context)
      : context_(MonitorInput(std::move(context))),
        executor_(context_.executor, context_.loop),
        network_(context_.network, context_.loop) {
    context_.link.SetHandler(Topic::kJob, {[this] { AwaitConfirmation(); },
                                           [this](const Packet& packet) {
                                             HandleInput([&] { ReceiveCommand(packet); });
                                           }});
    for (const Channel channel : kPeerChannels) {
      context_.network.SetReceiver(channel, [this](const Address&, Packet packet) {
        HandleInput([&] {
          ReceiveFromPeer(
              {ParseProto<proto::job::PeerMessage>(packet.header), std::move(packet.attachments)});
        });
      });
    }
    CheckForHang();
  }

  ~State() {
    context_.link.SetHandler(Topic::kJob, {});
    for (const Channel channel : kPeerChannels) context_.network.SetReceiver(channel, {});
  }

 private:
  WorkerContext MonitorInput(WorkerContext context) {
    context.open_input = [this, open_input = context.open_input](const auto&... arguments) {
      return read_monitor_.MonitorSource(open_input(arguments...));
    };
    return context;
  }

  // A message is sent once, so the run cannot continue without one that it could not handle.
  void HandleInput(const std::function<void()>& handle) {
    try {
      handle();
    } catch (...) {
      if (!run_) throw;
      run_->Fail(GetCurrentError());
    }
  }

  void CheckForHang() {
    const uint32_t check_count = read_monitor_.CheckProgress();
    if (run_) run_->SetReadState(read_monitor_.IsReading(), check_count >= kStallCheckCount);
    // An abandoned read fails nothing, but it occupies a thread.
    const bool has_abandoned_hang =
        read_monitor_.CheckProgress(/*is_abandoned=*/true) >= kStallCheckCount;
    if (check_count == kHangCheckCount || has_abandoned_hang) {
      read_monitor_.ForgetCalls(/*is_abandoned=*/check_count != kHangCheckCount);
      if (context_.replace_busy_threads) context_.replace_busy_threads();
      executor_.ResetMeter();
    }
    if (check_count == kHangCheckCount && run_) {
      run_->FailIngest(Error(ErrorCode::kIo,
                             "a read of the input has made no progress for {:.0f} s",
                             ToSeconds(kHangCheckCount * kHangCheckInterval)));
    }
    context_.loop.PostAfter(kHangCheckInterval, scope_.Bind([this] { CheckForHang(); }));
  }

  void AwaitConfirmation() {
    confirmation_scope_.CancelAll();
    context_.loop.PostAfter(kConfirmationTimeout, confirmation_scope_.Bind([this] {
      if (!context_.link.HasLease()) return AwaitConfirmation();
      run_.reset();
      early_batches_.clear();
    }));
  }

  void ReceiveCommand(const Packet& packet) {
    const auto command = ParseProto<proto::job::Command>(packet.header);
    const Buffer body = packet.attachments.empty() ? Buffer() : packet.attachments.front();
    const auto order = GetRunOrder(command.run());
    if (order < run_order_) return;
    if (command.kind() == proto::job::Command::START) {
      StartRun(command.run(), ParseProto<proto::job::RunDefinition>(body.AsText()));
    } else if (command.kind() == proto::job::Command::RELEASE) {
      run_.reset();
      AdvanceRunOrder(order);
    } else if (run_ && order == run_order_) {
      if (command.kind() == proto::job::Command::END_INGEST) read_monitor_.AbandonSources();
      run_->ReceiveCommand(command, body);
    }
  }

  void StartRun(const proto::job::RunId& id, proto::job::RunDefinition definition) {
    confirmation_scope_.CancelAll();
    if (GetRunOrder(id) == run_order_) {
      if (run_) return run_->ResendReports();
      definition.clear_ingest_nodes();  // This worker's part of the shuffle cannot be repeated.
    }
    spdlog::info("starting job {}", definition.job_id());
    run_.reset();
    read_monitor_.AbandonSources();
    run_ = std::make_unique<WorkerRun>(context_, executor_, network_, id, std::move(definition));
    AdvanceRunOrder(GetRunOrder(id));
  }

  void AdvanceRunOrder(std::pair<uint64_t, uint64_t> order) {
    run_order_ = order;
    for (PeerBatch& batch : std::exchange(early_batches_, {})) ReceiveFromPeer(std::move(batch));
  }

  void ReceiveFromPeer(PeerBatch batch) {
    const auto order = GetRunOrder(batch.message.run());
    if (order > run_order_) {
      if (!run_ && early_batches_.empty()) AwaitConfirmation();
      early_batches_.push_back(std::move(batch));
    } else if (run_ && order == run_order_) {
      run_->ReceiveFromPeer(std::move(batch));
    }
  }

  ReadMonitor read_monitor_;
  const WorkerContext context_;
  MeteredExecutor executor_;
  MeteredNetwork network_;
  SegmentCopier segment_copier_{context_.loop,     context_.executor,
                                context_.network,  context_.link,
                                context_.segments, [this] { return run_ != nullptr; }};
  std::pair<uint64_t, uint64_t> run_order_;  // Of the newest run that was started or released.
  std::unique_ptr<WorkerRun> run_;
  std::deque<PeerBatch> early_batches_;  // Of runs whose start is still on its way.
  CallbackScope confirmation_scope_;
  CallbackScope scope_;
};

Worker::Worker(WorkerContext context) : state_(std::make_unique<State>(std::move(context))) {}

Worker::~Worker() = default;

}  // namespace dsgd
