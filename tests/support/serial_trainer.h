// The oracle for every training path: the model's definition (journal/design/model-design.md) in
// scalar code, on one thread. It shares the initial rows, the change of basis and the schedule with
// the product, but not the kernel or the order of blocks.
#pragma once

#include <array>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/proto.h"
#include "base/thread_pool.h"
#include "model/core/core_training.h"
#include "model/core/head_fitter.h"
#include "model/schedule/hyperparameters.h"
#include "model/schedule/schedule.h"
#include "model/schedule/statistics.h"
#include "support/first_pass.h"
#include "support/serial_block_trainer.h"
#include "support/serial_item_solver.h"
#include "support/serial_user_solver.h"

namespace dsgd {
namespace serial {

// The second pass of a core start. Each stripe has its own copy of the head.
inline void FitUsers(const TrainingOptions& options, const DatasetSummary& summary,
                     const proto::model::Head& head, const StripeData& stripe, StripeRows& rows) {
  const HeadFitter fitter(options, summary, head);
  fitter.PrepareRows(stripe, rows);
  StripeRows head_rows{.items = DecodeHeadRows(options.rank, summary.head_item_count, head)};
  std::map<std::pair<uint32_t, uint32_t>, uint32_t> head_indices;
  for (const auto [column, item, head_index] : stripe.head_stops.AsSpan<HeadStop>()) {
    head_indices[{column, item}] = head_index;
  }
  const auto& solver = fitter.GetPlan().solver;
  if (solver) UserSolver(*solver).StartUsers(rows.users);
  for (uint32_t step = 0; step < summary.grid_size; ++step) {
    const uint32_t column = (stripe.index + summary.grid_size - step) % summary.grid_size;
    std::vector<BlockEntry> block(size_t{2} * stripe.training.GetRatingCount(column));
    BlockWriter writer(block.data());
    for (const auto [item, user, value] : ListRatings(stripe.training.DecodeBlock(column))) {
      const auto entry = head_indices.find({column, item});
      if (entry != head_indices.end()) writer.Append(entry->second, user, value);
    }
    block.resize(writer.GetEnd() - block.data());
    if (solver) {
      UserSolver(*solver).SolveBlock(block, rows.users, head_rows.items);
    } else {
      BlockTrainer(fitter.GetPlan().kernel, rows, head_rows).Train(block);
    }
  }
  if (solver) UserSolver(*solver).FinishUsers(rows.users);
}

// Runs the pass `spec` and returns its merged statistics.
inline std::string RunPass(const TrainingOptions& options, const DatasetSummary& summary,
                           std::span<const StripeData> stripes, const PassSpec& spec,
                           std::vector<StripeRows>& rows) {
  const size_t size = stripes.size();
  const auto pass = Pass::Create(options, summary, spec);
  const auto schedule = ParseProto<proto::model::Schedule>(spec.parameters);
  const EpochParameters epoch(options, summary, schedule);
  for (size_t stripe = 0; stripe < size; ++stripe) {
    if (schedule.has_head()) {
      FitUsers(options, summary, schedule.head(), stripes[stripe], rows[stripe]);
    } else {
      pass->BeginStripe(stripes[stripe], rows[stripe]);
    }
  }
  std::optional<ItemSolver> item_solver;
  if (pass->GetItemEpoch() != nullptr) item_solver.emplace(*epoch.GetPlan().solver);
  std::vector<double> training_errors(size);
  std::vector<double> validation_errors(size);
  for (size_t step = 0; spec.rotates && step < size; ++step) {
    for (size_t stripe = 0; stripe < size; ++stripe) {
      const size_t column = (stripe + size - step) % size;
      if (const auto& solver = epoch.GetPlan().solver; solver && solver->side == Side::kUsers) {
        const UserSolver user_solver(*solver);
        const DecodedBlock block = stripes[stripe].training.DecodeBlock(column);
        if (HasSketchedItems(*solver)) {
          training_errors[stripe] +=
              user_solver.AddSketchBlock(block, rows[stripe].users, rows[column].items);
          if (step + 1 == size)
            FinishSketchedUsers(*solver, rows[stripe].users.AsMutableSpan<std::byte>());
          continue;
        }
        user_solver.SolveBlock(block, rows[stripe].users, rows[column].items);
        if (step + 1 == size) training_errors[stripe] = user_solver.FinishUsers(rows[stripe].users);
        continue;
      }
      if (item_solver) {
        training_errors[stripe] += FromFixedPoint(item_solver->Solve(
            stripes[stripe].training.DecodeBlock(column), rows[stripe].users, rows[column].items));
        continue;
      }
      const KernelParameters parameters = epoch.GetSubEpochParameters(step);
      const BlockTrainer trainer(parameters, rows[stripe], rows[column]);
      if (spec.trained_epoch > 0) {
        training_errors[stripe] += trainer.Train(stripes[stripe].training.DecodeBlock(column));
      }
      if (options.objective == Objective::kRatings) {
        validation_errors[stripe] +=
            trainer.Evaluate(stripes[stripe].validation.DecodeBlock(column));
      }
    }
  }
  std::string merged;
  for (size_t stripe = 0; stripe < size; ++stripe) {
    std::string encoded;
    pass->FinishStripe(stripes[stripe], rows[stripe], encoded);
    auto statistics = ParseProto<proto::model::Statistics>(encoded);
    if (TrainsCore(spec, stripes[stripe])) {
      const auto train_grid = [](const TrainingOptions& core_options, const CoreDataset& core,
                                 const PassLoop& run_passes) {
        std::vector<StripeRows> core_rows(core.stripes.size());
        run_passes([&](const PassSpec& core_spec) {
          return RunPass(core_options, core.summary, core.stripes, core_spec, core_rows);
        });
        return core_rows;
      };
      statistics.MergeFrom(ParseProto<proto::model::Statistics>(
          TrainCore(options, summary, stripes[stripe].core, train_grid)));
    }
    statistics.set_training_error(ToFixedPoint(training_errors[stripe]));
    statistics.set_validation_error(ToFixedPoint(validation_errors[stripe]));
    encoded = statistics.SerializeAsString();
    merged = MergeStatistics(std::array<std::string_view, 2>{merged, encoded});
    if (!spec.ranks_items) continue;
    encoded = pass->RankStripe(stripes[stripe], rows[stripe].items);
    merged = MergeStatistics(std::array<std::string_view, 2>{merged, encoded});
  }
  return merged;
}

}  // namespace serial

struct SerialModel {
  std::vector<Buffer> shards;
  Json metadata;  // DescribeModel
};

// `stripes` are those of a SegmentData whose grid has one segment.
inline SerialModel TrainSerially(const TrainingOptions& options, const DatasetSummary& summary,
                                 std::span<const StripeData> stripes,
                                 const Json& warm_start_metadata = nullptr) {
  std::vector<StripeRows> rows(stripes.size());
  PassSpec spec = CreateFirstPassFromJson(options, summary, warm_start_metadata);
  while (!spec.is_final) {
    spec = CreateNextPass(options, summary, spec,
                          serial::RunPass(options, summary, stripes, spec, rows));
  }
  SerialModel model{{}, DescribeModel(options, summary, spec)};
  const auto pass = Pass::Create(options, summary, spec);
  for (const StripeData& stripe : stripes) {
    model.shards.push_back(pass->EncodeShard(stripe, rows[stripe.index]));
  }
  return model;
}

}  // namespace dsgd
