#include "refresh/refresh.h"

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/digest_builder.h"
#include "base/error.h"
#include "base/event_loop.h"
#include "io/model_layout.h"
#include "io/model_writer.h"
#include "local/local_training.h"
#include "model/objectives/objective.h"
#include "model/rows/row_math.h"
#include "refresh/refresh_solver.h"

namespace dsgd {
namespace {

void RequireRefreshableModel(const ModelMetadata& model) {
  if (!GetTraits(model.options.objective).kernel.has_all_pairs_penalty) {
    throw Error(ErrorCode::kInvalidInput,
                "refresh needs a model of plays; for ratings, use `dsgd recommend --fold-in` or "
                "train with --warm-start");
  }
  if (!model.fold_in.contains("confidence_exponent")) {
    throw Error(ErrorCode::kInvalidInput,
                "the model was trained with the loss of an earlier release; train it again");
  }
}

// A refresh has the layout of a model, so ModelOutput would replace the model that it belongs to.
void RequireNoModel(const std::string& output) {
  const Json metadata =
      Json::parse(std::ifstream(std::filesystem::path(output) / kMetadataFileName), nullptr,
                  /*allow_exceptions=*/false);
  if (!metadata.is_object() || metadata.contains(kRefreshKey)) return;
  throw Error(ErrorCode::kConflict,
              "the output {} holds a model, which a refresh never replaces; choose another output",
              output);
}

uint64_t CountRows(const std::vector<TouchedPart>& parts, RowOrigin origin) {
  uint64_t count = 0;
  for (const TouchedPart& part : parts) count += std::ranges::count(part.origins, origin);
  return count;
}

// Returns the rows that have changed.
ShardTable SelectChangedRows(const RowLayout& layout, Side side, TouchedPart part) {
  std::vector<uint32_t> indices;
  for (uint32_t row = 0; row < part.origins.size(); ++row) {
    const RowOrigin origin = part.origins[row];
    if (origin == RowOrigin::kNew || (origin == RowOrigin::kModel && side == Side::kUsers))
      indices.push_back(row);
  }
  if (indices.size() == part.ids.size()) return {std::move(part.ids), std::move(part.rows)};
  ShardTable table{.rows = SelectRows(layout, part.rows, indices)};
  for (const uint32_t row : indices) table.ids.Append(part.ids[row]);
  return table;
}

bool FitsIdType(IdView id, IdType type) {
  if (type == IdType::kString) return true;
  if (id.kind == IdKind::kUnsigned) return type == IdType::kUint64 || id.bits <= INT64_MAX;
  return id.kind == IdKind::kNegative && type == IdType::kInt64;
}

class RefreshWriter {
 public:
  RefreshWriter(const FactorSource& model, const RefreshSpec& spec, Executor& executor)
      : model_(model), spec_(spec), executor_(executor), metadata_(model.GetMetadata()) {}

  Json Write() {
    RequireRefreshableModel(metadata_);
    RequireNoModel(spec_.output);
    const auto output = ModelOutput::Open(spec_.output, {.overwrites = spec_.overwrites});
    const std::shared_ptr<const SegmentData> events = IngestEvents();
    EndPhase("ingest");
    TouchedItems items = GatherItems(model_, *events, spec_.input.min_item_pairs, executor_);
    TouchedUsers users = GatherUsers(model_, *events, spec_.input.min_user_pairs, executor_);
    CheckKnownIds(users, items);
    EndPhase("read_model");
    SolveTouchedRows(metadata_, *events, spec_.event_weight, users, items, executor_);
    EndPhase("solve");
    CountChangedRows(users, items);
    WriteShards(CreateShards(users, items), *output);
    EndPhase("write");
    if (!warnings_.empty()) result_["warnings"] = warnings_;
    return std::move(result_);
  }

 private:
  void EndPhase(const char* name) {
    const TimePoint now = std::chrono::steady_clock::now();
    result_["seconds"][name] = ToSeconds(now - std::exchange(phase_start_time_, now));
  }

  std::shared_ptr<const SegmentData> IngestEvents() {
    LocalTrainingSpec spec{.input = spec_.input, .allows_only_dislikes = true};
    spec.warm_start_metadata = metadata_;  // For the check of an empty list of users.
    spec.options.objective = metadata_.options.objective;
    spec.options.rank = metadata_.options.rank;
    spec.options.seed = metadata_.options.seed;
    spec.input.min_user_pairs = spec.input.min_item_pairs = 0;
    auto events = IngestSegment(spec, executor_);
    dataset_ = events->summary;
    warnings_ = dataset_.input_warnings;
    return events;
  }

  // A small input may have only new users or only new items, but a wrong column looks the same.
  void CheckKnownIds(const TouchedUsers& users, const TouchedItems& items) {
    const bool has_known_user = CountRows(users.stripes, RowOrigin::kModel) > 0;
    const bool has_known_item = CountRows(items.columns, RowOrigin::kModel) > 0;
    if (!has_known_user && !has_known_item) {
      throw Error(ErrorCode::kInvalidInput,
                  "no user and no item of the input is in the model; check --user-column and "
                  "--item-column");
    }
    if (has_known_user && has_known_item) return;
    warnings_.push_back(fmt::format("no {0} of the input is in the model; check --{0}-column",
                                    has_known_user ? "item" : "user"));
  }

  void CountChangedRows(const TouchedUsers& users, const TouchedItems& items) {
    new_user_count_ = CountRows(users.stripes, RowOrigin::kNew);
    dataset_.user_count = CountRows(users.stripes, RowOrigin::kModel) + new_user_count_;
    dataset_.item_count = CountRows(items.columns, RowOrigin::kNew);
    result_.update({{"output", spec_.output},
                    {"event_count", dataset_.input_row_count},
                    {"pair_count", dataset_.training_count},
                    {"user_count", dataset_.user_count},
                    {"new_user_count", new_user_count_},
                    {"new_item_count", dataset_.item_count}});
  }

  std::vector<Shard> CreateShards(TouchedUsers& users, TouchedItems& items) const {
    const RowLayout layout(metadata_.options.rank);
    std::vector<Shard> shards(dataset_.grid_size, {CreateShardHeader(model_.GetMetadata())});
    RunParallelFor(executor_, shards.size(), [&](size_t index) {
      shards[index].users =
          SelectChangedRows(layout, Side::kUsers, std::move(users.stripes[index]));
      shards[index].items =
          SelectChangedRows(layout, Side::kItems, std::move(items.columns[index]));
      if (!model_.GetInfo().HasTrendScales(Side::kItems)) return;
      // All pairs of a new item are recent, so it has the trend of the model's newest items.
      const std::span<std::byte> rows = shards[index].items.rows.AsMutableSpan<std::byte>();
      for (size_t offset = 0; offset < rows.size(); offset += layout.row_bytes)
        layout.GetState(&rows[offset]).SetTrendScale(items.max_trend_scale);
    });
    return shards;
  }

  // Returns the model's type, unless a new id does not fit it.
  IdType ChooseIdType(const std::vector<Shard>& shards, Side side) {
    const IdType type = model_.GetInfo().GetIdType(side);
    for (const Shard& shard : shards) {
      const IdColumn& ids = shard.GetTable(side).ids;
      for (size_t row = 0; row < ids.size(); ++row) {
        if (FitsIdType(ids[row], type)) continue;
        warnings_.push_back(
            fmt::format("the new id {:?} does not fit the integer ids of the model's {}, so the "
                        "output has strings",
                        ids[row].ToText(), GetSideName(side)));
        return IdType::kString;
      }
    }
    return type;
  }

  // Throws if a row has diverged.
  std::string ComputeDigest(const std::vector<Shard>& shards) const {
    const RowLayout layout(metadata_.options.rank);
    std::vector<Digest> digests(shards.size());
    RunParallelFor(executor_, shards.size(), [&](size_t index) {
      DigestBuilder builder;
      for (const ShardTable* table : {&shards[index].users, &shards[index].items}) {
        if (CountDivergedRows(layout, table->rows.data(), table->ids.size()) > 0)
          throw Error(ErrorCode::kInvalidInput,
                      "the refresh has diverged: a row is too large or not finite");
        builder.AppendBytes(table->ids.Encode().AsText());
        builder.AppendBytes(table->rows.AsText());
      }
      digests[index] = builder.ComputeDigest();
    });
    return ComputeModelDigest(digests).ToHex();
  }

  void WriteShards(std::vector<Shard> shards, ModelOutput& output) {
    dataset_.user_id_type = ChooseIdType(shards, Side::kUsers);
    dataset_.item_id_type = ChooseIdType(shards, Side::kItems);
    Json metadata = {
        {"digest", ComputeDigest(shards)},
        {"dataset", dataset_},
        {"input", DescribeTimeOptions(spec_.input)},
        {kRefreshKey, {{"model_digest", metadata_.digest}, {"new_user_count", new_user_count_}}}};
    for (const char* key : {"format_version", "global_bias", "value_scale", "options"})
      metadata[key] = model_.GetMetadata().at(key);
    metadata["trend_exponent"] = model_.GetInfo().trend_exponent;
    const ModelInfo info = ModelInfo::Parse(metadata);
    output.PrepareModel(metadata);
    RunParallelFor(executor_, 2 * shards.size(), [&](size_t index) {
      const auto stripe = static_cast<uint32_t>(index % shards.size());
      output.WriteModelPart(stripe, shards[stripe], static_cast<Side>(index / shards.size()), info);
    });
    output.Commit(FormatMetadataFile(metadata));
    result_.update({{"digest", info.digest}, {"model_digest", metadata_.digest}});
  }

  const FactorSource& model_;
  const RefreshSpec& spec_;
  Executor& executor_;
  const ModelMetadata metadata_;
  DatasetSummary dataset_;  // Of the events, and in the end with the counts of the output's rows.
  uint64_t new_user_count_ = 0;
  std::vector<std::string> warnings_;
  Json result_ = Json::object();
  TimePoint phase_start_time_ = std::chrono::steady_clock::now();
};

}  // namespace

Json WriteRefresh(const FactorSource& model, const RefreshSpec& spec, Executor& executor) {
  return RefreshWriter(model, spec, executor).Write();
}

}  // namespace dsgd
