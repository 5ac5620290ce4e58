// The tokens with fewer rights. Each is a one-way function of the API token, so it needs no setting
// and changes when the credentials are replaced.
#pragma once

#include <string>

namespace dsgd {

// Returns the token that allows only status routes.
std::string DeriveReadToken(const std::string& token);
// Returns the token that also allows the routes under kDownloadPathPrefix. Workers hold it, and
// clients present it to them, so that no worker learns the API token.
std::string DeriveDownloadToken(const std::string& token);

inline constexpr const char* kDownloadPathPrefix = "/v1/blobs/";

}  // namespace dsgd
