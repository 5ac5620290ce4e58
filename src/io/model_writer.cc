#include "io/model_writer.h"

#include <nlohmann/json.hpp>
#include <regex>

#include "base/error.h"
#include "io/model_verification.h"
#include "model/dataset.h"

namespace dsgd {

ExportShard ExportShard::Parse(std::string_view text) {
  std::cmatch match;
  if (std::regex_match(text.begin(), text.end(), match, std::regex(R"((\d{1,9})/(\d{1,9}))"))) {
    const ExportShard shard{static_cast<uint32_t>(std::stoul(match[1])),
                            static_cast<uint32_t>(std::stoul(match[2]))};
    if (shard.index < shard.count) return shard;
  }
  throw Error(ErrorCode::kInvalidArgument, "--shard must be I/N with 0 <= I < N, got {:?}", text);
}

std::string FormatMetadataFile(const Json& metadata) {
  return AddChecksum(metadata).dump(2) + "\n";
}

void WriteModel(const Json& metadata, uint32_t stripe_count, const ShardLoader& load_shard,
                ExportShard selection, Executor& executor, ModelOutput& output) {
  const auto summary = metadata.at("dataset").get<DatasetSummary>();
  const auto digest = metadata.at("digest").get<std::string>();
  const auto write_parts = [&](const Shard& shard, uint32_t stripe) {
    RunParallelFor(executor, 2, [&](size_t index) {
      const auto side = static_cast<Side>(index);
      const IdType id_type = side == Side::kUsers ? summary.user_id_type : summary.item_id_type;
      output.WriteModelPart(stripe, shard, side, id_type, digest);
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
  Json content = metadata;
  if (selection.count > 1) content["shard"] = selection.ToJson();
  output.Commit(FormatMetadataFile(content));
}

}  // namespace dsgd
