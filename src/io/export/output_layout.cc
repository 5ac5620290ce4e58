#include "io/export/output_layout.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <regex>

#include "base/error.h"
#include "base/json.h"
#include "io/model_layout.h"
#include "io/model_verification.h"
#include "io/model_writer.h"

namespace dsgd {
namespace {

namespace fs = std::filesystem;

bool IsMountPoint(const fs::path& directory) {
  constexpr uint64_t kMountRootAttribute = 0x2000;  // STATX_ATTR_MOUNT_ROOT, since Linux 5.8.
  struct statx status{};
  return statx(AT_FDCWD, directory.c_str(), 0, 0, &status) == 0 &&
         (status.stx_attributes & kMountRootAttribute) != 0;
}

}  // namespace

std::string FormatClaimPrefix(std::string_view content_id, std::string_view ranking_label) {
  return fmt::format("{}{}-{}-", kClaimPrefix, Digest::Compute(content_id).ToHex(), ranking_label);
}

Error MakeUnrecordedFileError(const std::string& location, const std::string& path) {
  return {ErrorCode::kConflict,
          "the output {} contains {:?}, which is a file of another program or model; choose "
          "another output",
          location, path};
}

Error MakeOverwriteError(const std::string& location) {
  return {ErrorCode::kConflict,
          "the output {} already exists, and a program that reads it while it is replaced can get "
          "an incomplete table; choose a new location, or pass --overwrite if nothing reads it",
          location};
}

bool HasSameMetadata(FileStore& store, const std::string& location, const Json& metadata) {
  return ParseJsonText(store.ReadFile(location + "/" + kMetadataFileName),
                       /*allow_exceptions=*/false) == ParseJsonText(FormatMetadataFile(metadata));
}

void RequireSameMetadata(FileStore& store, const std::string& location, const Json& metadata) {
  if (HasSameMetadata(store, location, metadata)) return;
  throw Error(ErrorCode::kConflict,
              "the output {} already holds a model with the same digest but another {}; choose a "
              "new location",
              location, kMetadataFileName);
}

void OutputLayout::RequireReplaceableTarget(FileStore& store, const fs::path& target) const {
  if (!fs::exists(target)) return;
  const std::string location = target;
  if (!fs::is_directory(target)) {
    throw Error(ErrorCode::kConflict, "the output {} exists and is not a directory", location);
  }
  if (IsMountPoint(target) || fs::equivalent(target, ".")) {
    throw Error(ErrorCode::kConflict,
                "the output {} is a mount point or the working directory, which cannot be "
                "replaced atomically; choose a subdirectory",
                location);
  }
  const FileSizes files = ListFiles(store, location);
  if (files.contains(metadata_file)) {
    const Json metadata =
        ParseJsonText(store.ReadFile(target / metadata_file), /*allow_exceptions=*/false);
    if (metadata.contains("digest") && metadata["digest"].is_string() &&
        metadata.contains(metadata_key)) {
      return RequireRecordedFiles(location, files, metadata);
    }
  } else if (files.empty() || files.contains(commit_file)) {
    return RequireDigestInNames(location, files, "");
  }
  throw Error(ErrorCode::kConflict,
              "the output {} is not empty and has no {} written by dsgd; choose another output",
              location, commit_file);
}

void OutputLayout::RequireSameExport(FileStore& store, const std::string& location,
                                     const ExportIdentity& identity) const {
  const char* difference = "";
  if (!identity.digest.empty()) {
    Json metadata =
        ParseJsonText(store.ReadFile(location + "/" + metadata_file), /*allow_exceptions=*/false);
    const bool is_same_model = metadata.is_object() && metadata["digest"] == identity.digest &&
                               metadata["shard"] == identity.shard.ToJson();
    if (is_same_model && HasChecksum(metadata)) return;
    difference = is_same_model ? " of an earlier release" : " with another digest or --shard";
  }
  throw Error(ErrorCode::kConflict,
              "the output {} already holds a {}{}, and neither an S3 prefix nor the directory of a "
              "{{version}} is replaced; choose a new location",
              location, name, difference);
}

void OutputLayout::RequireRecordedFiles(const std::string& location, const FileSizes& files,
                                        const Json& metadata) {
  if (HasChecksum(metadata)) return RequireDigestInNames(location, files, metadata.at("digest"));
  // Releases before 0.4.0 named a part only after its stripe.
  const std::regex part_pattern(R"((.*/)?(part|ranking)-(\d{5})\.parquet)");
  const auto stripe_count =
      std::max(metadata.value(Json::json_pointer("/dataset/grid_size"), kMaxGridSize),
               metadata.value(Json::json_pointer("/shard/index"), 0U) + 1);
  for (const auto& [path, size] : files) {
    std::smatch match;
    if (path.ends_with(".parquet") &&
        !(std::regex_match(path, match, part_pattern) && std::stoul(match[3]) < stripe_count)) {
      throw MakeUnrecordedFileError(location, path);
    }
  }
}

void OutputLayout::RequireDigestInNames(const std::string& location, const FileSizes& files,
                                        const std::string& digest) {
  const std::regex digest_pattern(R"(-\d{5,}-([0-9a-f]{16})[-.])");
  for (const auto& [path, size] : files) {
    std::smatch match;
    if (path.ends_with(".parquet") && !(std::regex_search(path, match, digest_pattern) &&
                                        (digest.empty() || digest.starts_with(match.str(1))))) {
      throw MakeUnrecordedFileError(location, path);
    }
  }
}

void OutputLayout::RequireUnclaimed(const std::string& location, const FileSizes& files,
                                    const std::optional<std::string>& own_claim_prefix) {
  for (const auto& [path, size] : files) {
    if (!path.starts_with(kClaimPrefix)) continue;
    if (own_claim_prefix && path.starts_with(*own_claim_prefix)) continue;
    const size_t label_offset = std::string_view(kClaimPrefix).size() + Digest().ToHex().size();
    if (own_claim_prefix && path.starts_with(own_claim_prefix->substr(0, label_offset))) {
      throw Error(ErrorCode::kConflict,
                  "the output {} holds an unfinished publication or export of this model with "
                  "another top-k, or another content of --group-items or --exclude-file, whose "
                  "writes may still arrive; restore those, choose a new location, or publish a new "
                  "{{version}} from `dsgd model rollback`",
                  location);
    }
    throw Error(ErrorCode::kConflict,
                "the output {} holds an unfinished publication or export of other content, whose "
                "writes may still arrive; repeat that command or choose a new location",
                location);
  }
}

FileSizes OutputLayout::ListFiles(FileStore& store, const std::string& location) const {
  const std::regex pattern(file_pattern);
  FileSizes files;
  for (const auto& [path, is_directory, size] :
       store.ListEntries(location, /*is_recursive=*/true)) {
    if (is_directory
            ? std::ranges::count(directories, path) == 0 && path != optional_directory
            : path != commit_file && path != metadata_file && !std::regex_match(path, pattern)) {
      throw Error(ErrorCode::kConflict,
                  "the output {} contains {:?}, which is not part of a {}; choose another output",
                  location, path, name);
    }
    if (!is_directory) files[path] = size;
  }
  return files;
}

OutputLayout CreateLayout(OutputKind kind) {
  const std::string ranking_part =
      R"(ranking-\d+(-[0-9a-f]{16}-top\d+(of[0-9a-f]{16})?(-[0-9a-f]{8})?)?\.parquet)";
  if (kind == OutputKind::kRankingTable) {
    return {.name = "ranking table",
            .commit_file = kRankingMarkerName,
            .metadata_file = "_table.json",
            .metadata_key = "top_k",
            .file_pattern = R"(\.dsgd-claim-[^/]+|)" + ranking_part};
  }
  return {.name = "model",
          .commit_file = kMetadataFileName,
          .metadata_file = kMetadataFileName,
          .metadata_key = "global_bias",
          .directories = {GetTableName(Side::kUsers), GetTableName(Side::kItems)},
          .optional_directory = kRecommendationsName,
          .file_pattern = R"((users|items)\.parquet/part-\d+(-[0-9a-f]{16})?\.parquet|)"
                          R"(\.dsgd-claim-[^/]+|)"
                          R"(recommendations\.parquet/(_SUCCESS|_table\.json|)" +
                          ranking_part + ")"};
}

}  // namespace dsgd
