#include "meta/database_comparison.h"

#include <algorithm>
#include <utility>

#include "meta/etcd_json.h"

namespace dsgd {

DatabaseComparison::DatabaseComparison(EtcdClient& client, std::string endpoint,
                                       const std::vector<std::string>& peer_endpoints,
                                       const std::string& first_key,
                                       std::function<void(Result)> on_result)
    : client_(client), endpoint_(std::move(endpoint)), on_result_(std::move(on_result)) {
  for (const std::string& peer_endpoint : peer_endpoints) {
    Peer& peer = peers_.emplace_back(Peer{.endpoint = peer_endpoint});
    ReadFromBoth(peer, MakeScanRequest(first_key, /*limit=*/1, /*omits_values=*/true),
                 [this, &peer, first_key](const Json& response, const Json& peer_response) {
                   const uint64_t revision =
                       std::min(GetInteger(response.at("header"), "revision"),
                                GetInteger(peer_response.at("header"), "revision"));
                   ComparePage(peer, revision, first_key);
                 });
  }
}

void DatabaseComparison::ComparePage(Peer& peer, uint64_t revision, const std::string& first_key) {
  Json request = MakeScanRequest(first_key, kPageKeyCount, /*omits_values=*/true);
  request["revision"] = std::to_string(revision);
  ReadFromBoth(peer, request, [=, this, &peer](const Json& response, const Json& peer_response) {
    const std::vector<EtcdEntry> page = GetRangeEntries(response);
    const bool is_equal = page == GetRangeEntries(peer_response);
    if (is_equal && page.size() == kPageKeyCount) {
      return ComparePage(peer, revision, page.back().key + '\0');
    }
    ++(is_equal ? result_.equal_count : result_.different_count);
    FinishPeer();
  });
}

void DatabaseComparison::ReadFromBoth(
    Peer& peer, const Json& request,
    const std::function<void(const Json&, const Json&)>& on_responses) {
  const auto read_range = [this, &peer, request](
                              const std::string& endpoint,
                              const std::function<void(const Json&)>& on_response) {
    constexpr Duration kRangeTimeout = std::chrono::seconds(5);
    peer.request = client_.CallOnce(endpoint + "/v3/kv/range", request, kRangeTimeout,
                                    [=, this](const Json& response, const std::string&) {
                                      result_.has_failed |=
                                          response.is_null() && endpoint == endpoint_;
                                      if (response.is_null()) return FinishPeer();
                                      on_response(response);
                                    });
  };
  read_range(endpoint_, [=, &peer](const Json& response) {
    read_range(peer.endpoint, std::bind_front(on_responses, response));
  });
}

void DatabaseComparison::FinishPeer() {
  if (++finished_count_ == peers_.size()) std::function{on_result_}(result_);
}

}  // namespace dsgd
