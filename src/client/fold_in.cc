#include "client/fold_in.h"

#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/error.h"
#include "base/number_parser.h"
#include "client/query_ids.h"
#include "model/objectives/objective.h"
#include "ranking/item_gramian.h"
#include "scoring/least_squares.h"

namespace dsgd {
namespace {

struct Observation {
  FactorRow item;
  double value;
};

// A bias is one more factor, whose feature is always 1.
FactorRow SolveUser(const FactorSource& model, const ModelInfo& info,
                    std::vector<Observation> observations, Executor& executor) {
  const ObjectiveDefinition& objective = GetDefinition(info.objective);
  const KernelTraits& traits = objective.traits.kernel;
  const auto weights = model.GetMetadata().at("fold_in").get<FoldInWeights>();
  LeastSquares problem(info.rank + (traits.has_biases ? 1 : 0));
  double weight_sum = 0;
  for (auto& [item, value] : observations) {
    for (float& feature : item.features) feature /= item.trend_scale;
    if (traits.has_biases) item.features.push_back(1);
    const auto [target, weight] = objective.GetFoldInTerm(weights, value);
    problem.AddObservation(item.features, target - info.global_bias - item.bias, weight);
    weight_sum += weight;
  }
  const FoldInPenalties penalties = objective.GetFoldInPenalties(weights, observations.size());
  for (size_t index = 0; index < info.rank; ++index) problem.AddPenalty(index, penalties.factors);
  if (traits.has_biases) {
    std::vector<float> bias_feature(info.rank);
    bias_feature.push_back(1);
    problem.AddObservation(bias_feature, penalties.bias_target, penalties.bias);
  }
  if (traits.has_all_pairs_penalty) {
    problem.AddGramian(ComputeItemGramian(model, executor), penalties.all_items);
    auto mean_item = model.GetMetadata().value("mean_item", std::vector<float>());
    mean_item.resize(info.rank);
    problem.AddLinearTerm(mean_item, penalties.mean_item * weight_sum);
  }
  FactorRow user{std::move(problem).Solve()};
  if (traits.has_biases) user.bias = user.features.back();
  user.features.resize(info.rank);
  return user;
}

}  // namespace

ItemValue ItemValue::Parse(const std::string& text, Objective objective) {
  const ObjectiveTraits& traits = GetTraits(objective);
  const size_t separator = text.rfind('=');
  if (separator == std::string::npos && traits.default_value) return {text, *traits.default_value};
  float value = 0;
  if (separator == std::string::npos || !ParseWholeText(text.substr(separator + 1), value) ||
      !std::isfinite(value)) {
    throw Error(ErrorCode::kInvalidArgument, "expected ITEM=VALUE with a finite VALUE, got {:?}",
                text);
  }
  return {text.substr(0, separator), value};
}

std::vector<ItemValue> ResolveItemValues(const FactorSource& model,
                                         const std::vector<std::string>& texts,
                                         Executor& executor) {
  const Objective objective = model.GetInfo().objective;
  const auto default_value = GetTraits(objective).default_value;
  std::set<IdView> candidate_ids;
  for (const std::string_view text : texts) {
    if (const size_t separator = text.rfind('='); default_value && separator != text.npos) {
      candidate_ids.insert({IdView::FromText(text), IdView::FromText(text.substr(0, separator))});
    }
  }
  const auto rows = FindRows(model, Side::kItems, candidate_ids, executor);
  const auto is_known = [&](std::string_view id) { return rows.contains(IdView::FromText(id)); };
  std::vector<ItemValue> values;
  std::vector<std::string> ids;
  for (const std::string& text : texts) {
    const size_t separator = text.rfind('=');
    const bool is_id = default_value && separator != text.npos && is_known(text);
    if (float value = 0; is_id && is_known(text.substr(0, separator)) &&
                         ParseWholeText(text.substr(separator + 1), value)) {
      throw Error(ErrorCode::kInvalidArgument,
                  "--fold-in {:?} is ambiguous: it is both an item and ITEM=VALUE; append =1 for "
                  "the item, or write the value as {}e0",
                  text, value);
    }
    values.push_back(is_id ? ItemValue{text, *default_value} : ItemValue::Parse(text, objective));
    ids.push_back(values.back().item_id);
  }
  ids = ResolveQueryIds(model, Side::kItems, ids, executor);
  for (size_t index = 0; index < values.size(); ++index) values[index].item_id = ids[index];
  return values;
}

FoldInResult FoldInUser(const FactorSource& model, const std::vector<ItemValue>& values,
                        Executor& executor) {
  const ModelInfo& info = model.GetInfo();
  std::set<IdView> ids;
  std::map<IdView, std::vector<double>> values_by_id;
  for (const auto& [item_id, value] : values) {
    values_by_id[*ids.insert(IdView::FromText(item_id)).first].push_back(value);
  }
  const auto rows = FindRows(model, Side::kItems, ids, executor);
  FoldInResult result;
  std::vector<Observation> observations;
  for (const auto& [id, repeats] : values_by_id) {
    if (rows.contains(id)) {
      const double sum = std::accumulate(repeats.begin(), repeats.end(), 0.0);
      observations.push_back(
          {rows.at(id),
           GetDefinition(info.objective).MergeValues(sum, static_cast<double>(repeats.size()))});
    } else {
      result.unknown_item_ids.push_back(id.ToText());
    }
  }
  if (observations.empty()) return result;
  result.user = SolveUser(model, info, std::move(observations), executor);
  return result;
}

}  // namespace dsgd
