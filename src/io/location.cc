#include "io/location.h"

#include <algorithm>
#include <filesystem>

#include "base/error.h"

namespace dsgd {
namespace {

void ValidateS3Path(std::string_view path) {
  const std::string_view bucket = path.substr(0, path.find('/'));
  if (bucket.find_first_of(":@") != std::string_view::npos ||
      path.find('?') != std::string_view::npos) {
    throw Error(
        ErrorCode::kInvalidArgument,
        "an s3:// URI must not hold credentials, an endpoint or parameters; set "
        "AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_REGION and AWS_ENDPOINT_URL instead");
  }
  const std::string terminated = fmt::format("/{}{}", path, path.ends_with('/') ? "" : "/");
  for (const char* segment : {"//", "/./", "/../"}) {
    if (terminated.find(segment) != std::string::npos) {
      throw Error(ErrorCode::kInvalidArgument,
                  "an s3:// URI needs a bucket and must not have an empty, '.' or '..' segment");
    }
  }
}

std::string Canonicalize(const std::string& location) {
  std::string result = location;
  if (!IsS3Location(location)) {
    // weakly_canonical resolves nothing after a missing component, so "missing/../link" needs a
    // second pass.
    std::error_code error;
    result = std::filesystem::absolute(location);
    for (int pass = 0; pass < 2 && !error; ++pass) {
      result = std::filesystem::weakly_canonical(result, error);
    }
    if (error) throw Error(ErrorCode::kIo, "{}: {}", location, error.message());
  }
  if (result.size() > 1 && result.ends_with('/')) result.pop_back();
  return result;
}

bool IsUnderRoots(const std::string& resolved, const std::vector<std::string>& roots) {
  return roots.empty() || std::ranges::any_of(roots, [&](const std::string& root) {
           const std::string prefix = Canonicalize(root);
           return (resolved + '/').starts_with(prefix == "/" ? prefix : prefix + '/');
         });
}

}  // namespace

void ValidateLocation(std::string_view location) {
  if (location.empty() || location.find('\0') != std::string_view::npos) {
    throw Error(ErrorCode::kInvalidArgument, "a path is empty or contains a NUL character");
  }
  if (IsS3Location(location)) {
    ValidateS3Path(location.substr(kS3Prefix.size()));
  } else if (location.starts_with("s3:/")) {  // Python's pathlib drops the second slash.
    throw Error(ErrorCode::kInvalidArgument, "{:?} lacks a slash; expected s3://BUCKET/KEY",
                location);
  } else if (const size_t end = location.find("://"); end < location.find('/')) {
    throw Error(ErrorCode::kInvalidArgument,
                "unsupported URI scheme {:?}; expected a local path or s3://BUCKET/KEY",
                location.substr(0, end));
  }
}

std::string MakeAbsoluteLocation(const std::string& location) {
  ValidateLocation(location);
  return IsS3Location(location) ? location : std::filesystem::absolute(location).string();
}

std::string ResolveLocation(const std::string& location, const std::vector<std::string>& roots) {
  ValidateLocation(location);
  std::string resolved = Canonicalize(location);
  if (!IsUnderRoots(resolved, roots)) {
    throw Error(ErrorCode::kPermissionDenied, "{} is outside the allowed roots", location);
  }
  return resolved;
}

bool IsAllowedLocation(const std::string& location, const std::vector<std::string>& roots) {
  return roots.empty() || IsUnderRoots(Canonicalize(location), roots);
}

}  // namespace dsgd
