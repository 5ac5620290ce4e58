#include "blob/blob_names.h"

#include <spdlog/spdlog.h>

#include "base/error.h"

namespace dsgd {
namespace {

constexpr std::string_view kBlobSuffix = ".blob";
constexpr std::string_view kOwnerMarkerSuffix = ".owner";

std::optional<Digest> ParseDigestPrefix(const std::string& name) {
  try {
    return Digest::ParseHex(name.substr(0, name.find('.')));
  } catch (const Error&) {
    spdlog::debug("ignoring the file {:?} in the blob directory", name);
    return std::nullopt;
  }
}

}  // namespace

std::string GetBlobName(const Digest& digest) { return digest.ToHex().append(kBlobSuffix); }

std::map<Digest, uint64_t> GetBlobSizes(const std::vector<FileEntry>& files) {
  std::map<Digest, uint64_t> sizes;
  for (const FileEntry& file : files) {
    const std::optional<Digest> digest = ParseDigestPrefix(file.name);
    if (digest && GetBlobName(*digest) == file.name) sizes.emplace(*digest, file.size);
  }
  return sizes;
}

std::string GetOwnerMarkerName(const Digest& digest, const std::string& owner) {
  return fmt::format("{}.{}{}", digest.ToHex(), owner, kOwnerMarkerSuffix);
}

std::optional<Digest> ParseOwnerMarkerName(const std::string& name) {
  return name.ends_with(kOwnerMarkerSuffix) ? ParseDigestPrefix(name) : std::nullopt;
}

}  // namespace dsgd
