#include "coordinator/catalog/model_version.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/timestamp.h"
#include "coordinator/records/stored_record.h"

namespace dsgd {

void to_json(Json& json, const Digest& digest) { json = digest.ToHex(); }
void from_json(const Json& json, Digest& digest) {
  digest = Digest::ParseHex(json.get_ref<const std::string&>());
}
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(KnownItems, segment_blobs,
                                                includes_validation_pairs, trained_pair_blobs)

ModelMetadata ModelVersion::ParseMetadata() const { return ParseJsonText(metadata_text); }

Json ModelVersion::ReadOptions() const {
  Json metadata = Json::parse(metadata_text, nullptr, /*allow_exceptions=*/false);
  if (!metadata.is_object() || !metadata["options"].is_object()) return Json::object();
  Json options = std::move(metadata["options"]);
  if (metadata["input"].is_object()) options.update(metadata["input"]);
  options["is_warm_start"] = metadata["is_warm_start"];
  for (auto option = options.begin(); option != options.end();)
    option = option->is_null() ? options.erase(option) : std::next(option);
  return options;
}

Json ModelVersion::Describe() const {
  Json description = {{"version", number},
                      {"digest", digest},
                      {"job_id", job_id},
                      {"committed_at", FormatTimestamp(committed_at_ms)},
                      {"committed_at_ms", committed_at_ms},
                      {"validation", validation}};
  if (!options_text.empty()) description["options"] = Json::parse(options_text);
  if (rolled_back_to) description["rolled_back_to"] = *rolled_back_to;
  if (is_promoted) description["is_promoted"] = true;
  return description;
}

std::vector<Digest> ModelVersion::ListBlobs() const {
  std::vector<Digest> blobs = shards;
  std::ranges::copy(known_items.ListBlobs(), std::back_inserter(blobs));
  return blobs;
}

Json ModelVersion::ToSummary() const {
  return {{"model", model},
          {"version", number},
          {"digest", digest},
          {"job_id", job_id},
          {"validation", validation},
          {"options", ReadOptions().dump()},
          {"imported_shard_digest", imported_shard_digest},
          {"dataset_id", dataset_id},
          {"committed_at_ms", committed_at_ms},
          {"first_retained_version", first_retained_number},
          {"rolled_back_to", rolled_back_to},
          {"request_id", request_id},
          {"is_promoted", is_promoted}};
}

Json ModelVersion::ToManifest() const {
  Json record = ToSummary();
  record.erase("options");
  record.update({{"metadata", metadata_text}, {"known_items", known_items}, {"shards", shards}});
  if (!replaced_shards.empty()) record["replaced_shards"] = replaced_shards;
  return record;
}

ModelVersion ModelVersion::FromSummary(const Json& record) {
  return {.model = record.at("model"),
          .number = record.at("version"),
          .digest = record.at("digest"),
          .job_id = record.at("job_id"),
          .validation = record.at("validation"),
          .options_text = record.value("options", ""),
          .imported_shard_digest = ReadNullable<std::string>(record, "imported_shard_digest"),
          .committed_at_ms = record.at("committed_at_ms"),
          .first_retained_number = record.at("first_retained_version"),
          .rolled_back_to = ReadNullable<uint64_t>(record, "rolled_back_to"),
          .request_id = record.at("request_id"),
          .dataset_id = record.value("dataset_id", ""),
          .is_promoted = record.value("is_promoted", false)};
}

ModelVersion ModelVersion::FromManifest(const Json& record) {
  ModelVersion version = FromSummary(record);
  version.metadata_text = record.at("metadata");
  version.known_items = record.value("known_items", KnownItems());
  record.at("shards").get_to(version.shards);
  version.replaced_shards = record.value("replaced_shards", std::vector<Digest>());
  return version;
}

}  // namespace dsgd
