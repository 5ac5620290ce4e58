#include "model/schedule/statistics.h"

#include <algorithm>

#include "base/proto.h"
#include "model/pass.h"
#include "model/ranking.h"
#include "model/report_statistics.h"
#include "model/sampled_users.h"
#include "model/schedule/bias_sums.h"
#include "model/training.pb.h"
#include "model/validation/popularity.h"

namespace dsgd {
namespace {

using Sums = google::protobuf::RepeatedField<int64_t>;

uint64_t AddSaturating(uint64_t left, uint64_t right) {
  return std::min<uint64_t>(left + right, kMaxFixedPoint);
}

// Wraps around on overflow, which only a diverged model reaches.
void AddSums(const Sums& addend, Sums& sums) {
  if (sums.size() < addend.size()) sums.resize(addend.size(), 0);
  for (int index = 0; index < addend.size(); ++index) {
    __builtin_add_overflow(sums[index], addend[index], &sums[index]);
  }
}

void AddStatistics(const proto::model::Statistics& addend, proto::model::Statistics& sum) {
  sum.set_training_error(AddSaturating(sum.training_error(), addend.training_error()));
  sum.set_validation_error(AddSaturating(sum.validation_error(), addend.validation_error()));
  sum.set_diverged_row_count(sum.diverged_row_count() + addend.diverged_row_count());
  if (addend.has_initial_errors()) {
    const proto::model::InitialErrors& added = addend.initial_errors();
    proto::model::InitialErrors& errors = *sum.mutable_initial_errors();
    errors.set_pair_count(errors.pair_count() + added.pair_count());
    errors.set_without_factors(errors.without_factors() + added.without_factors());
    errors.set_with_factors(errors.with_factors() + added.with_factors());
  }
  AddSums(addend.item_product(), *sum.mutable_item_product());
  if (addend.has_mean_validation_error()) {
    sum.set_mean_validation_error(
        AddSaturating(sum.mean_validation_error(), addend.mean_validation_error()));
  }
  if (addend.has_user_biases()) {
    MergeBiasSums(addend.user_biases(), *sum.mutable_user_biases());
    MergeBiasSums(addend.item_biases(), *sum.mutable_item_biases());
  }
  AddSums(addend.user_gramian(), *sum.mutable_user_gramian());
  AddSums(addend.item_gramian(), *sum.mutable_item_gramian());
  AddSums(addend.mean_item_sums(), *sum.mutable_mean_item_sums());
  AddSums(addend.affinity_sums(), *sum.mutable_affinity_sums());
  MergeSampledRows(addend, sum);
  MergeRankedUsers(addend, sum);
  AddSums(addend.group_errors(), *sum.mutable_group_errors());
  sum.mutable_popular_items()->MergeFrom(addend.popular_items());
  MergeRankings(addend, sum);
  if (addend.has_popularity()) MergeRanking(addend.popularity(), *sum.mutable_popularity());
  if (addend.has_head()) *sum.mutable_head() = addend.head();
  AddSums(addend.user_errors(), *sum.mutable_user_errors());
  AddSums(addend.user_pair_counts(), *sum.mutable_user_pair_counts());
  if (addend.has_previous_model())
    AddStatistics(addend.previous_model(), *sum.mutable_previous_model());
}

}  // namespace

std::string MergeStatistics(std::span<const std::string_view> statistics) {
  if (statistics.empty()) return {};
  auto sum = ParseProto<proto::model::Statistics>(statistics.front());
  for (const std::string_view encoded : statistics.subspan(1)) {
    AddStatistics(ParseProto<proto::model::Statistics>(encoded), sum);
  }
  std::ranges::sort(*sum.mutable_popular_items(), {}, &proto::model::PopularItem::key);
  return sum.SerializeAsString();
}

}  // namespace dsgd
