#include <vector>

#include "coordinator/api/page/html.h"
#include "coordinator/api/page/sections.h"

namespace dsgd {
namespace {

HtmlRow CreateSliceRow(const char* id, const std::string& label, const SliceMetrics& slice) {
  return {id, {label, EscapeHtml(slice.user_count), RenderMetrics(slice.validation)}};
}

std::string RenderSlices(const RankingDetails& details) {
  const std::string light_label =
      "Light users: at most " + EscapeHtml(details.max_light_user_pairs) + " training pairs";
  const Json coverage = {{"catalog_coverage", details.catalog_coverage}};
  return RenderTable(
      "slices", {"Validation", "Users", "Metrics"},
      {CreateSliceRow("light-users", light_label, details.light_users),
       CreateSliceRow("new-items", "New items", details.new_items),
       {"coverage", {"Share of the items in a top 10", "", RenderMetrics(coverage)}},
       {"baseline",
        {"Recent popularity, as a baseline", "", RenderMetrics(details.recent_popularity)}}});
}

std::string RenderGroups(const JobView& job) {
  const ValidationReport& report = job.progress.report;
  std::vector<std::string_view> headings = {"Group", "Users", "Validated users", "Metrics"};
  if (report.ranking) headings.emplace_back("Recent popularity");
  std::vector<HtmlRow> rows;
  for (const GroupMetrics& group : report.groups) {
    const std::string name = EscapeHtml(group.name);
    rows.push_back(
        {name,
         {name, EscapeHtml(job.groups.at(rows.size()).user_count),
          group.validation.empty() && !job.HasEnded() ? ""
                                                      : EscapeHtml(group.validation_user_count),
          RenderMetrics(group.validation), RenderMetrics(group.recent_popularity)}});
  }
  return RenderTable("groups", headings, rows);
}

}  // namespace

std::string RenderValidationReport(const JobView& job) {
  const ValidationReport& report = job.progress.report;
  return (report.ranking ? RenderSlices(*report.ranking) : "") +
         (report.groups.empty() ? "" : RenderGroups(job));
}

}  // namespace dsgd
