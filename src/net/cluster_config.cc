#include "net/cluster_config.h"

#include <nlohmann/json.hpp>

#include "base/json.h"
#include "net/address.h"
#include "net/private_file.h"
#include "net/read_token.h"

namespace dsgd {
namespace {

constexpr int kClusterFileFormatVersion = 1;

}  // namespace

ClusterConfig ClusterConfig::Read(const std::string& path) {
  try {
    // The parser's own message would quote the file, which holds the token.
    const Json value = ParseJsonText(ReadConfigFile(path), /*allow_exceptions=*/false);
    if (!value.is_object() || value.value("format_version", 0) != kClusterFileFormatVersion) {
      throw Error(ErrorCode::kInvalidArgument,
                  "{} is not a cluster file: expected a JSON object with format_version {}", path,
                  kClusterFileFormatVersion);
    }
    const bool is_read_only = !value.contains("token") && value.contains("read_token");
    ClusterConfig config{
        value.at("meta_http_addresses"),
        value.at("ca_pem"),
        value.at(is_read_only ? "read_token" : "token"),
        {value.value("election_timeout_ms", ElectionTimeout::kDefaultMilliseconds)},
        value.value("meta_ca_pem", "")};
    if (config.meta_http_addresses.empty()) {
      throw Error(ErrorCode::kInvalidArgument, "{}: meta_http_addresses is empty", path);
    }
    for (const std::string& address : config.meta_http_addresses) HostPort::Parse(address);
    return config;
  } catch (const Error&) {
    throw;
  } catch (const std::exception& error) {
    throw Error(ErrorCode::kInvalidArgument, "{} is not a cluster file: {}", path, error.what());
  }
}

void ClusterConfig::Write(const std::string& path) const {
  Json value = {{"format_version", kClusterFileFormatVersion},
                {"meta_http_addresses", meta_http_addresses},
                {"ca_pem", ca_pem},
                {"token", token},
                {"read_token", DeriveReadToken(token)},
                {"election_timeout_ms", election_timeout.milliseconds}};
  if (!meta_ca_pem.empty()) value["meta_ca_pem"] = meta_ca_pem;
  WritePrivateFile(path, value.dump(2) + "\n");
}

HttpClientOptions ClusterConfig::MakeClientOptions() const {
  return {.tls = {.ca_pem = meta_ca_pem.empty() ? ca_pem : meta_ca_pem},
          .token = token,
          .verifies_host = false};
}

HttpClientOptions ClusterConfig::MakeDownloadOptions() const {
  return {.tls = {.ca_pem = ca_pem}, .token = DeriveDownloadToken(token), .verifies_host = false};
}

}  // namespace dsgd
