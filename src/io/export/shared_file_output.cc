#include "io/export/shared_file_output.h"

#include "base/error.h"
#include "io/arrow_library.h"
#include "io/export/part_writer.h"
#include "io/location.h"
#include "io/model_layout.h"
#include "io/model_verification.h"
#include "io/sources/file_system.h"

namespace dsgd {
namespace {

std::string GetRankingPartPath(uint32_t stripe, const std::string& model_digest,
                               std::string_view label) {
  return fmt::format("{}/{}", kRecommendationsName,
                     GetRankingPartName(stripe, model_digest, label));
}

// It reads through no symbolic link, which could lead out of the allowed roots.
class ConfinedDirectoryStore : public DirectoryStore {
 public:
  std::string ReadFile(const std::string& location) override {
    if (ResolveLocation(location, {}) != location) {
      throw Error(ErrorCode::kConflict, "the path {} has a symbolic link; choose another output",
                  location);
    }
    return FileSystemPath{.path = location, .location = location}.ReadContent();
  }
};

}  // namespace

std::unique_ptr<SharedOutput> plugin::OpenSharedOutput(Publication publication) {
  static DirectoryStore& directory_store = *new ConfinedDirectoryStore();  // It outlives threads.
  return IsS3Location(publication.location)
             ? OpenSharedPrefix(ObjectStore::GetDefault(), std::move(publication))
             : OpenSharedDirectory(directory_store, std::move(publication));
}

SharedFileOutput::SharedFileOutput(FileStore& store, Publication publication)
    : publication_(std::move(publication)),
      root_(VersionRoot::Open(store, publication_)),
      target_(root_ ? root_->GetTarget() : publication_.location),
      identity_{publication_.metadata.is_null() ? "" : publication_.metadata.value("digest", "")} {}

void SharedFileOutput::WriteStripe(uint32_t stripe, const Shard& shard) {
  const ModelInfo model = ModelInfo::Parse(publication_.metadata);
  for (const Side side : {Side::kUsers, Side::kItems}) {
    WriteFile(GetPartPath(side, stripe, model.digest),
              [&](const auto& sink) { WriteModelPart(stripe, shard, side, model, sink); });
  }
}

void SharedFileOutput::WriteRankingPart(uint32_t stripe, const RankingTableSchema& schema,
                                        const RankingProducer& produce_batches) {
  WriteFile(GetRankingPartPath(stripe, identity_.digest, GetRankingLabel()),
            [&](const auto& sink) { dsgd::WriteRankingPart(schema, produce_batches, sink); });
}

std::set<std::string> SharedFileOutput::ListPartPaths() const {
  const uint32_t grid_size = publication_.metadata.at("dataset").at("grid_size");
  std::set<std::string> paths;
  for (uint32_t stripe = 0; stripe < grid_size; ++stripe) {
    for (const Side side : {Side::kUsers, Side::kItems}) {
      paths.insert(GetPartPath(side, stripe, identity_.digest));
    }
    if (publication_.top_k > 0) {
      paths.insert(GetRankingPartPath(stripe, identity_.digest, GetRankingLabel()));
    }
  }
  return paths;
}

std::string SharedFileOutput::GetRankingLabel() const {
  return FormatRankingLabel(publication_.top_k, publication_.eligibility_id);
}

std::string SharedFileOutput::GetRankingMarkerPath() {
  return fmt::format("{}/{}", kRecommendationsName, kRankingMarkerName);
}

std::vector<std::string> SharedFileOutput::ListForeignPaths(const FileSizes& files) const {
  std::set<std::string> own_paths = ListPartPaths();
  own_paths.insert(kMetadataFileName);
  if (publication_.top_k > 0) own_paths.insert(GetRankingMarkerPath());
  std::vector<std::string> paths;
  for (const auto& [path, size] : files) {
    if (!own_paths.contains(path) && !path.starts_with(kClaimPrefix)) paths.push_back(path);
  }
  return paths;
}

void SharedFileOutput::RequireSameModel(FileStore& store, const FileSizes& files) const {
  layout_.RequireSameExport(store, target_, identity_);
  // Commit replaces a damaged model.json.
  if (!HasWrongChecksum(ParseJsonText(store.ReadFile(target_ + "/" + kMetadataFileName)))) {
    RequireSameMetadata(store, target_, publication_.metadata);
  }
  OutputLayout::RequireDigestInNames(target_, files, identity_.digest);
  if (!ListForeignPaths(files).empty()) throw MakeOtherTopKError();
}

Error SharedFileOutput::MakeOtherTopKError() const {
  return {ErrorCode::kConflict,
          "the output {} already holds this model with another top-k or other eligible items; pass "
          "the same --top-k, --group-items and --exclude-file, or choose a new location",
          target_};
}

void SharedFileOutput::RunCleanup(std::vector<std::string>& warnings,
                                  const std::function<void()>& step) {
  try {
    step();
  } catch (const std::exception& error) {
    warnings.push_back(
        fmt::format("the model is published, but obsolete files remain: {}", error.what()));
  }
}

void SharedFileOutput::CompleteTables(const FileSizes& files) {
  for (const std::string& path : ListPartPaths()) {
    if (!files.contains(path)) throw Error(ErrorCode::kIo, "{} was written but is missing", path);
  }
  if (publication_.top_k > 0) WriteFile(GetRankingMarkerPath(), MakeTextWriter(""));
}

}  // namespace dsgd
