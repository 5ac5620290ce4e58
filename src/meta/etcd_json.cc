#include "meta/etcd_json.h"

#include <absl/strings/escaping.h>

#include <utility>

#include "base/error.h"

namespace dsgd {
namespace {

constexpr std::string_view kUnusedKey = "/dsgd/unused";

std::string DecodeBytes(const Json& object, const char* field) {
  std::string bytes;
  DSGD_CHECK(absl::Base64Unescape(object.value(field, ""), &bytes), "field {}", field);
  return bytes;
}

Json EncodeKey(std::string_view key) { return {{"key", absl::Base64Escape(key)}}; }

Json EncodeRange(const KeyRange& range) {
  return {{"key", absl::Base64Escape(range.begin)}, {"range_end", absl::Base64Escape(range.end)}};
}

}  // namespace

KeyRange GetPrefixRange(std::string_view prefix) {
  std::string end(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  DSGD_CHECK(!end.empty());
  end.back() = static_cast<char>(end.back() + 1);
  return {std::string(prefix), std::move(end)};
}

Json MakeRevisionComparison(std::string_view key, uint64_t revision) {
  return {{"key", absl::Base64Escape(key)},
          {"target", "MOD"},
          {"mod_revision", std::to_string(revision)}};
}

Json MakeEmptyRangeComparison(const KeyRange& range) {
  Json comparison = MakeRevisionComparison(range.begin, 0);
  comparison.update(EncodeRange(range));
  return comparison;
}

Json MakeValueComparison(std::string_view key, std::string_view value) {
  return {
      {"key", absl::Base64Escape(key)}, {"target", "VALUE"}, {"value", absl::Base64Escape(value)}};
}

Json MakeGet(std::string_view key) { return {{"request_range", EncodeKey(key)}}; }

Json MakeGet(const KeyRange& range, size_t limit, bool omits_values) {
  Json request = EncodeRange(range);
  request["limit"] = std::to_string(limit);
  if (omits_values) request["keys_only"] = true;
  return {{"request_range", std::move(request)}};
}

Json MakePut(std::string_view key, std::string_view value) {
  Json request = EncodeKey(key);
  request["value"] = absl::Base64Escape(value);
  return {{"request_put", std::move(request)}};
}

Json MakeDelete(std::string_view key) { return {{"request_delete_range", EncodeKey(key)}}; }

Json MakeDelete(const KeyRange& range) { return {{"request_delete_range", EncodeRange(range)}}; }

bool IsPut(const Json& write) { return write.contains("request_put"); }

KeyRange GetWrittenRange(const Json& write) {
  const Json& request = write.front();
  const std::string key = DecodeBytes(request, "key");
  return {key, request.contains("range_end") ? DecodeBytes(request, "range_end") : key + '\0'};
}

std::string GetPutValue(const Json& put) { return DecodeBytes(put.front(), "value"); }

Json MakeTransaction(std::vector<Json> comparisons, std::vector<Json> on_success,
                     std::vector<Json> on_failure) {
  on_failure.push_back(MakeDelete(kUnusedKey));
  return {{"compare", std::move(comparisons)},
          {"success", std::move(on_success)},
          {"failure", std::move(on_failure)}};
}

Json MakeStaleRead(std::vector<Json> gets) {
  for (Json& get : gets) get.at("request_range")["serializable"] = true;
  return {{"success", std::move(gets)}};
}

Json MakeScanRequest(const std::string& first_key, size_t limit, bool omits_values) {
  const std::string unbounded(1, '\0');
  const KeyRange range{std::max(first_key, unbounded), unbounded};
  Json request = MakeGet(range, limit, omits_values).at("request_range");
  request["serializable"] = true;
  return request;
}

uint64_t GetInteger(const Json& object, const char* field) {
  return std::stoull(object.value(field, "0"));
}

bool HasSucceeded(const Json& response) { return response.value("succeeded", false); }

std::vector<EtcdEntry> GetEntries(const Json& response, size_t operation_index) {
  return GetRangeEntries(response.at("responses").at(operation_index).at("response_range"));
}

std::vector<EtcdEntry> GetRangeEntries(const Json& range) {
  std::vector<EtcdEntry> entries;
  if (!range.contains("kvs")) return entries;
  for (const Json& entry : range["kvs"]) {
    entries.push_back({DecodeBytes(entry, "key"), DecodeBytes(entry, "value"),
                       GetInteger(entry, "mod_revision"), GetInteger(entry, "version")});
  }
  return entries;
}

EtcdEntry GetEntry(const Json& response, size_t operation_index) {
  std::vector<EtcdEntry> entries = GetEntries(response, operation_index);
  return entries.empty() ? EtcdEntry{} : std::move(entries.front());
}

}  // namespace dsgd
