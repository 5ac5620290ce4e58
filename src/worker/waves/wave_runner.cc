#include "worker/waves/wave_runner.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/background_release.h"
#include "base/release_handle.h"

namespace dsgd {
namespace {

// Returns what a column counts towards the limits of ColumnFetcher. Most rows may be omitted or be
// sketches, so it is estimated from the worker's own packed columns.
uint64_t EstimateTableBytes(const WavePlan& plan, size_t index) {
  constexpr uint64_t kTableBytesPerPackedByte = 2;
  const LentSegment& lent = *plan.participants.front().lent;
  return plan.columns[index].row_count * kTableBytesPerPackedByte *
         lent.stripes.front().packed_column.size() /
         (lent.data->stripes.front().GetItemCount() + 1);
}

// Divides the columns that have rows, so that several servers and threads share them.
std::vector<std::vector<size_t>> DivideWave(const WavePlan& plan) {
  const LentSegment& lent = *plan.participants.front().lent;
  const auto get_home = [&](size_t index) {
    return lent.data->grid.GetSegment(plan.columns[index].column);
  };
  std::vector<std::vector<size_t>> parts;
  uint64_t part_bytes = 0;
  for (size_t index = 0; index < plan.columns.size(); ++index) {
    if (plan.columns[index].row_count == 0) continue;
    part_bytes += EstimateTableBytes(plan, index);
    if (parts.empty() || get_home(parts.back().front()) != get_home(index) ||
        part_bytes > ColumnFetch::kMaxTableBytes) {
      parts.emplace_back();
      part_bytes = EstimateTableBytes(plan, index);
    }
    parts.back().push_back(index);
  }
  return parts;
}

}  // namespace

void WaveRunner::SetPlacement(const Placement& placement) {
  server_.Reset();
  fetcher_.SetPlacement(placement);
}

bool WaveRunner::IsWaveMessage(const proto::job::PeerMessage& message) {
  return message.has_column_reply() || !message.column_requests().empty() ||
         !message.cancelled_column_requests().empty();
}

void WaveRunner::Receive(PeerBatch batch) {
  if (batch.message.has_column_reply()) return fetcher_.ReceiveReply(std::move(batch));
  server_.Receive(batch.message.sender(), batch.message);
}

void WaveRunner::EndPass() {
  scope_.CancelAll();
  fetcher_.CancelFetches();
  if (!std::exchange(pass_, std::nullopt)) return;
  ReleaseInBackground(context_.executor,
                      std::tuple(std::exchange(planner_, {}), std::exchange(open_waves_, {}),
                                 std::exchange(arenas_, {})));
}

void WaveRunner::Poll(const PassLag& lag, const std::vector<Replica*>& replicas) {
  std::optional<uint32_t> pass;  // The newest user epoch. Any earlier one has committed.
  LentSegments segments;
  for (const Replica* replica : replicas) {
    const std::shared_ptr<const LentSegment> lent = replica->FindColumnSource();
    if (!lent || lent->pass_index < pass) continue;
    if (std::exchange(pass, lent->pass_index) != lent->pass_index) segments.clear();
    segments[lent->data->segment] = lent;
  }
  std::vector<Replica*> readers;
  std::ranges::copy_if(replicas, std::back_inserter(readers), [&](Replica* replica) {
    return pass && replica->GetRing().GetPass() <= pass;
  });
  // One that waits for the save of its rows has released its segment.
  std::erase_if(readers, [&](const Replica* replica) {
    return segments.contains(replica->GetSegment()) && !replica->GetLentSegment();
  });
  if (pass_ != pass || readers.empty()) EndPass();
  server_.Poll(lag.first_uncommitted_pass(), segments);
  // A replica that began later than the others would need its own transfer of every column.
  const auto has_begun = [&](const Replica* replica) {
    return segments.contains(replica->GetSegment());
  };
  if (!readers.empty() && std::ranges::all_of(readers, has_begun)) {
    pass_ = pass;
    OpenWaves(readers, segments);
  }
  DeliverWaves(replicas);
  fetcher_.Poll(lag);
}

void WaveRunner::OpenWaves(const std::vector<Replica*>& replicas, const LentSegments& segments) {
  const auto lent = replicas | std::views::transform(&Replica::GetLentSegment);
  if (planner_.SetSegments({lent.begin(), lent.end()})) {
    uint64_t memory_bytes = 0;
    for (const Replica* replica : replicas) memory_bytes += replica->GetWaveMemoryBytes();
    limits_ =
        GetWaveLimits(lent.front()->data->summary, planner_.EstimateEpochBytes(), memory_bytes);
  }
  for (size_t index = 0; index < std::max<size_t>(limits_.wave_count, arenas_.size()); ++index) {
    if (index == arenas_.size()) arenas_.push_back(std::make_shared<Arena>());
    if (arenas_[index]->is_in_use) continue;
    std::optional<WavePlan> plan =
        index < limits_.wave_count ? planner_.PlanWave(limits_.wave_bytes) : std::nullopt;
    const size_t byte_count = plan ? plan->byte_count : 0;
    Buffer& bytes = arenas_[index]->bytes;
    if (!bytes.empty() && (!plan || bytes.size() < byte_count)) {
      ReleaseInBackground(context_.executor, std::exchange(bytes, {}));
    }
    if (!plan) continue;
    if (bytes.empty()) bytes = Buffer::Allocate(std::max<size_t>(byte_count, limits_.wave_bytes));
    arenas_[index]->is_in_use = true;
    auto table = std::make_shared<ItemTable>(
        Buffer(MakeReleaseHandle([arena = arenas_[index]] { arena->is_in_use = false; }),
               bytes.mutable_data(), byte_count),
        plan->rows_offset);
    OpenWave& wave =
        open_waves_.emplace_back(std::make_shared<WavePlan>(*std::move(plan)), std::move(table));
    for (Part& part : DivideWave(*wave.plan)) FetchPart(wave, std::move(part), segments);
  }
}

void WaveRunner::FetchPart(OpenWave& wave, Part part, const LentSegments& segments) {
  ++wave.missing_part_count;
  const WavePlan& plan = *wave.plan;
  const LentSegment& lent = *plan.participants.front().lent;
  const uint32_t home = lent.data->grid.GetSegment(plan.columns[part.front()].column);
  if (segments.contains(home)) {
    std::vector<Buffer> columns;
    for (const size_t index : part)
      columns.push_back(*FindPackedColumn(segments, plan.columns[index].column));
    return FillPart(wave, std::move(part), std::move(columns), /*selects_rows=*/true);
  }
  ColumnFetch fetch{.segment = home};
  fetch.request.set_pass(lent.pass_index);
  for (const size_t index : part) {
    const WavePlan::Column& column = plan.columns[index];
    fetch.table_bytes += EstimateTableBytes(plan, index);
    fetch.request.add_columns(column.column);
    fetch.request.add_bitmaps()->assign(reinterpret_cast<const char*>(column.bitmap.data()),
                                        column.bitmap.size() * sizeof(uint64_t));
  }
  fetch.on_received = [this, &wave, part = std::move(part)](std::vector<Buffer> columns) {
    FillPart(wave, part, std::move(columns), /*selects_rows=*/false);
  };
  fetcher_.AddFetch(std::move(fetch));
}

void WaveRunner::FillPart(OpenWave& wave, Part part, std::vector<Buffer> columns,
                          bool selects_rows) {
  context_.RunTask(
      [plan = wave.plan, table = wave.table, part = std::move(part), columns = std::move(columns),
       selects_rows]() mutable {
        const UserEpoch& epoch = *plan->participants.front().lent->pass->GetUserEpoch();
        for (auto rows = columns.begin(); const size_t index : part) {
          if (selects_rows) *rows = SelectPackedRows(epoch, *rows, plan->columns[index].bitmap);
          plan->FillColumn(index, *rows++, *table);
        }
        table.reset();
      },
      scope_.Bind([this, &wave] {
        if (--wave.missing_part_count == 0) context_.request_poll();
      }));
}

void WaveRunner::DeliverWaves(const std::vector<Replica*>& replicas) {
  for (; !open_waves_.empty() && open_waves_.front().missing_part_count == 0;
       open_waves_.pop_front()) {
    const auto& [plan, table, missing_part_count] = open_waves_.front();
    for (uint32_t index = 0; index < plan->participants.size(); ++index) {
      const auto replica =
          std::ranges::find(replicas, plan->participants[index].lent, &Replica::GetLentSegment);
      if (replica != replicas.end())
        (*replica)->AddWave(plan->CreateWave(index, table->GetStorage()));
    }
    context_.request_poll();  // Its arena is free if those replicas are gone.
  }
}

}  // namespace dsgd
