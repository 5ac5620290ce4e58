#include "io/model_writer.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/number_parser.h"
#include "io/model_verification.h"

namespace dsgd {

ExportShard ExportShard::Parse(std::string_view text) {
  const size_t slash = text.find('/');
  ExportShard shard;
  if (slash != std::string_view::npos && ParseWholeText(text.substr(0, slash), shard.index) &&
      ParseWholeText(text.substr(slash + 1), shard.count) && shard.index < shard.count) {
    return shard;
  }
  throw Error(ErrorCode::kInvalidArgument, "--shard must be I/N with 0 <= I < N, got {:?}", text);
}

std::string FormatMetadataFile(const Json& metadata) {
  return AddChecksum(metadata).dump(2) + "\n";
}

void WriteModel(const Json& metadata, uint32_t stripe_count, const ShardLoader& load_shard,
                ExportShard selection, Executor& executor, ModelOutput& output) {
  const ModelInfo model = ModelInfo::Parse(metadata);
  Json content = metadata;
  if (selection.count > 1) content["shard"] = selection.ToJson();
  output.PrepareModel(content);
  const auto write_parts = [&](const Shard& shard, uint32_t stripe) {
    RunParallelFor(executor, 2, [&](size_t index) {
      output.WriteModelPart(stripe, shard, static_cast<Side>(index), model);
    });
  };
  if (selection.index >= stripe_count) {
    write_parts(Shard(), selection.index);  // Empty parts give the tables a schema.
  } else {
    const size_t selected_count = (stripe_count - selection.index - 1) / selection.count + 1;
    RunParallelFor(executor, selected_count, [&](size_t index) {
      const uint32_t stripe = selection.index + index * selection.count;
      write_parts(Shard::Decode(load_shard(stripe)), stripe);
    });
  }
  output.Commit(FormatMetadataFile(content));
}

}  // namespace dsgd
