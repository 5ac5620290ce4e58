#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "coordinator/api/page/html.h"
#include "coordinator/api/page/sections.h"
#include "net/http_message.h"

namespace dsgd {
namespace {

// The order does not depend on a node's state, so no row moves while it is being read.
std::vector<const Json*> SortNodes(const Json& nodes) {
  std::vector<const Json*> sorted;
  for (const Json& node : nodes) sorted.push_back(&node);
  std::ranges::sort(sorted, {}, [](const Json* node) {
    const std::string name = node->at("name");
    return std::tuple(node->at("role") != "meta", name.size(), name);
  });
  return sorted;
}

// A job's first standbys, and the shards that it is saving, are short of copies by design.
std::string DescribeMissingCopies(const ClusterOverview& overview,
                                  const std::vector<JobView>& jobs) {
  std::string text;
  if (overview.under_replicated_version_shard_count > 0) {
    text += fmt::format(" Shards of committed versions short of copies: {}.",
                        overview.under_replicated_version_shard_count);
  }
  const JobView* job = FindUnfinishedJob(jobs);
  if (overview.under_replicated_segment_count > 0 && job != nullptr &&
      job->state != JobState::kIngesting) {
    text +=
        fmt::format(" Segments short of replicas: {}.", overview.under_replicated_segment_count);
  }
  return text;
}

}  // namespace

ClusterHealth RenderHealth(const ClusterOverview& overview, const std::vector<JobView>& jobs) {
  const Json& nodes = overview.cluster.at("nodes");
  std::map<std::string, std::vector<std::string>> links_by_state;
  size_t live_count = 0;
  for (const Json* node : SortNodes(nodes)) {
    if (node->at("state") == "live") {
      ++live_count;
      continue;
    }
    links_by_state[node->at("state")].push_back(fmt::format(
        R"(<a href="#nodes-{}">{}</a>)", EncodeUrlComponent(node->at("name").get<std::string>()),
        EscapeHtml(node->at("name"))));
  }
  std::string text;
  for (const auto& [state, links] : links_by_state) {
    text += fmt::format("{} {} {}. ", fmt::join(links, ", "), links.size() > 1 ? "are" : "is",
                        EscapeHtml(state));
  }
  const std::string summary = fmt::format("{} of {} nodes are live", live_count, nodes.size());
  const std::string missing_copies = DescribeMissingCopies(overview, jobs);
  const bool is_alarm = links_by_state.contains("dead") || links_by_state.contains("faulty") ||
                        !missing_copies.empty();
  if (!overview.are_copies_counted) text += "A new leader has not counted the copies yet. ";
  const char* css_class = is_alarm ? "alert" : text.empty() ? "healthy" : "warning";
  std::string html = fmt::format(R"(<p id="health" class="{}">{}{}.{}</p>)", css_class, text,
                                 summary, missing_copies);
  for (const Json& warning : overview.cluster.at("warnings")) {
    html += RenderParagraph("warning", EscapeHtml(warning));
  }
  return {html, summary};
}

std::string RenderNodes(const ClusterOverview& overview) {
  std::vector<HtmlRow> rows;
  for (const Json* entry : SortNodes(overview.cluster.at("nodes"))) {
    const Json& node = *entry;
    rows.push_back(
        {EscapeHtml(node.at("name")),
         {EscapeHtml(node.at("name")),
          EscapeHtml(node.at("role")) + (node.at("is_leader") ? ", leader" : ""),
          EscapeHtml(node.at("failure_domain")), EscapeHtml(node.at("threads")),
          EscapeHtml(node.at("blob_count")),
          fmt::format("{} {}{}", RenderState(node.at("state")), EscapeHtml(node.at("fault")),
                      EscapeHtml(node.at("joining_reason")))}});
  }
  return RenderSection(
      "nodes", "Nodes",
      RenderTable("nodes", {"Node", "Role", "Failure domain", "Threads", "Shards", "State"}, rows));
}

}  // namespace dsgd
