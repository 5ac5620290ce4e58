// Prints the cost model's prediction for Warble-shaped data on a cluster that need not exist.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "client/cost_model.h"
#include "engine/visit_policy.h"
#include "ingest/grid_size.h"
#include "model/rows/row_rounding.h"

int main(int argc, char** argv) {
  dsgd::JobShape job{.size = {.rank = 128, .grid_size = 0, .replicas_per_worker = 3}};
  dsgd::JobSize& size = job.size;
  double link_megabytes = 1250;
  CLI::App app("Predict the traffic, memory and time of a job");
  app.add_option("--ratings", size.rating_count)->required();
  app.add_option("--workers", size.worker_count)->required();
  app.add_option("--threads", job.threads_per_worker)->required();
  app.add_option("--epochs", job.epochs)->required();
  app.add_option("--users", size.user_count, "Default: ratings / 62");
  app.add_option("--items", size.item_count, "Default: ratings / 417");
  app.add_option("--rows-per-pair", size.rows.rows_per_pair);
  app.add_flag_callback("--text-ids", [&] {
    size.rows.user_text_bytes = 36;
    size.rows.item_text_bytes = 22;
  });
  app.add_option("--grid-size", size.grid_size);
  app.add_option("--replicas", size.replicas_per_worker);
  app.add_option("--link-mb", link_megabytes, "MB/s of the slowest worker");
  app.add_flag_callback("--plays", [&] { job.objective = dsgd::Objective::kPlays; });
  app.add_flag("--core-start", size.has_core);
  CLI11_PARSE(app, argc, argv);
  if (size.user_count == 0) size.user_count = size.rating_count / 62;
  if (size.item_count == 0) size.item_count = size.rating_count / 417;
  job.item_precision = dsgd::GetItemPrecision({}, size.user_count, size.item_count);
  if (size.grid_size == 0) size.grid_size = dsgd::GetDefaultGridSize(size.rating_count);
  job.link_bytes_per_second = link_megabytes * 1e6;
  job.runs_visits =
      dsgd::ChooseAuditFraction({}, size.worker_count, size.replicas_per_worker).has_value();
  const dsgd::CostEstimate cost = dsgd::EstimateCost(job);
  // As in --dry-run and the workers' check.
  size.replicas_per_worker =
      dsgd::GetReservedReplicaCount(size.replicas_per_worker, size.worker_count);
  size.thread_count = job.threads_per_worker;
  size.has_user_epochs = job.objective == dsgd::Objective::kPlays;
  if (size.has_user_epochs) size.rows.small_value_share = 0.94;
  fmt::print("d {}, {:.2f} GB per epoch, {:.2f} GB of memory per worker\n", size.grid_size,
             cost.training_bytes_sent / job.epochs / 1e9,
             static_cast<double>(dsgd::EstimateWorkerMemory(size).GetPeakBytes()) / 1e9);
  fmt::print("ingest {:.1f} s, epoch {:.1f} s, commit {:.1f} s, total {:.1f} s\n",
             cost.ingest_seconds, cost.train_seconds / job.epochs, cost.commit_seconds,
             cost.ingest_seconds + cost.train_seconds + cost.commit_seconds);
}
