#include "node/node_config.h"

#include <array>
#include <nlohmann/json.hpp>

#include "base/json.h"
#include "io/location.h"
#include "net/address.h"
#include "net/private_file.h"
#include "net/read_token.h"
#include "node/process_setup.h"

namespace dsgd {

NLOHMANN_JSON_SERIALIZE_ENUM(NodeRole, {{NodeRole::kWorker, "worker"}, {NodeRole::kMeta, "meta"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MetaNodeAddress, name, peer_address, etcd_client_port,
                                   etcd_peer_port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeConfig, name, role, cluster_id, token, read_token,
                                   download_token, failure_domain, data_directory, address,
                                   http_address, listen_address, http_listen_address,
                                   dial_addresses, encrypt_loopback, meta_nodes,
                                   meta_http_addresses, etcd_endpoints, etcd_binary, allowed_roots,
                                   thread_count, memory_limit_bytes, host_worker_count,
                                   segment_cache_bytes, trace_file, initial_worker_count,
                                   shutdown_grace_seconds, election_timeout_ms)

namespace {

constexpr int kFormatVersion = 3;
constexpr uint32_t kMaxThreadCount = 4096;
constexpr std::array kTokenKeys = {"token", "read_token", "download_token"};

Json Encode(const NodeConfig& config) {
  Json value = config;
  value["format_version"] = kFormatVersion;
  if (config.allowed_roots.empty()) value["allowed_roots"] = nullptr;
  for (const char* key : kTokenKeys) {
    if (value.at(key) == "") value.erase(key);
  }
  return value;
}

// In format 1, `cluster start` wrote an empty allowed_roots to allow any location. Only that
// command writes a relative data_directory.
void MigrateFromFormat1(Json& value) {
  value["format_version"] = 2;
  if (value.value("data_directory", "").starts_with("../../") &&
      value.at("allowed_roots").empty()) {
    value["allowed_roots"] = nullptr;
  }
}

// Format 2 stated its default of shutdown_grace_seconds in every file.
void MigrateFromFormat2(Json& value) {
  value["format_version"] = kFormatVersion;
  if (value.value("shutdown_grace_seconds", Json()) == 25) value.erase("shutdown_grace_seconds");
}

NodeConfig Decode(Json value) {
  if (value.is_object() && value.value("format_version", 0) == 1) MigrateFromFormat1(value);
  if (value.is_object() && value.value("format_version", 0) == 2) MigrateFromFormat2(value);
  if (!value.is_object() || value.value("format_version", 0) != kFormatVersion) {
    throw Error(ErrorCode::kInvalidArgument, "expected a JSON object with format_version {}",
                kFormatVersion);
  }
  // Tuning fields may be left out. The identity and allowed_roots have no safe default.
  Json complete = value;
  const Json defaults = NodeConfig();
  for (const char* key :
       {"dial_addresses", "encrypt_loopback", "etcd_binary", "thread_count", "memory_limit_bytes",
        "segment_cache_bytes", "trace_file", "initial_worker_count", "shutdown_grace_seconds",
        "election_timeout_ms"}) {
    complete.emplace(key, defaults[key]);
  }
  for (const char* key : kTokenKeys) complete.emplace(key, "");
  if (value.at("allowed_roots") == Json::array()) {
    throw Error(ErrorCode::kInvalidArgument,
                "allowed_roots is empty: list the locations that jobs may use, or set it to null "
                "to allow any");
  }
  if (value.at("allowed_roots").is_null()) complete["allowed_roots"] = Json::array();
  NodeConfig config = complete;
  // The round trip finds misspelled fields, and values that the conversion has changed.
  Json encoded = Encode(config);
  for (const char* key : kTokenKeys) encoded.emplace(key, "");
  for (const auto& [key, field] : value.items()) {
    if (!encoded.contains(key)) throw Error(ErrorCode::kInvalidArgument, "unknown field {:?}", key);
    if (encoded[key] != field) throw Error(ErrorCode::kInvalidArgument, "invalid {}", key);
  }
  return config;
}

void Validate(const NodeConfig& config) {
  for (const std::string& address :
       {config.address, config.http_address, config.listen_address, config.http_listen_address}) {
    HostPort::Parse(address);
  }
  if (config.name.empty() || config.data_directory.empty()) {
    throw Error(ErrorCode::kInvalidArgument, "name and data_directory must not be empty");
  }
  if (config.token.empty() && (config.role == NodeRole::kMeta || config.read_token.empty() ||
                               config.download_token.empty())) {
    throw Error(ErrorCode::kInvalidArgument,
                "a meta node needs token, and a worker read_token and download_token");
  }
  for (const std::string& root : config.allowed_roots) ValidateLocation(root);
  if (config.meta_nodes.empty() || config.meta_nodes.size() != config.meta_http_addresses.size()) {
    throw Error(ErrorCode::kInvalidArgument,
                "meta_nodes and meta_http_addresses must have the same positive length");
  }
  if (config.election_timeout_ms < ElectionTimeout::kDefaultMilliseconds ||
      config.election_timeout_ms > ElectionTimeout::kMaxMilliseconds) {
    throw Error(ErrorCode::kInvalidArgument, "election_timeout_ms is {}; expected {} to {}",
                config.election_timeout_ms, ElectionTimeout::kDefaultMilliseconds,
                ElectionTimeout::kMaxMilliseconds);
  }
  if (config.host_worker_count == 0 || config.thread_count > kMaxThreadCount) {
    throw Error(ErrorCode::kInvalidArgument,
                "host_worker_count must be positive, and thread_count at most {}", kMaxThreadCount);
  }
}

}  // namespace

NodeConfig NodeConfig::Read(const std::filesystem::path& path) {
  try {
    // The parser's own message would quote the file, which holds the token.
    NodeConfig config = Decode(ParseJsonText(ReadConfigFile(path), /*allow_exceptions=*/false));
    config.directory = std::filesystem::canonical(path).parent_path();
    Validate(config);
    return config;
  } catch (const std::exception& error) {
    throw Error(ErrorCode::kInvalidArgument, "cannot read the node configuration {}: {}",
                path.string(), error.what());
  }
}

void NodeConfig::Write() const {
  if (std::filesystem::exists(GetPath()) && Encode(Read(GetPath())) == Encode(*this)) return;
  WritePrivateFile(GetPath(), Encode(*this).dump(2) + "\n");
}

void NodeConfig::SetTokens(const std::string& api_token) {
  const bool is_meta = role == NodeRole::kMeta;
  read_token = is_meta ? "" : DeriveReadToken(api_token);
  download_token = is_meta ? "" : DeriveDownloadToken(api_token);
  token = is_meta ? api_token : "";
}

std::filesystem::path NodeConfig::GetDataDirectory() const {
  return (directory / data_directory).lexically_normal();
}

std::filesystem::path NodeConfig::GetEtcdBinary() const {
  // Both the build and the bundle put one beside the executable.
  return etcd_binary.empty() ? GetExecutablePath().replace_filename("etcd")
                             : directory / etcd_binary;
}

}  // namespace dsgd
