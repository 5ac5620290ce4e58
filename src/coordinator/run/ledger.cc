#include "coordinator/run/ledger.h"

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/proto.h"
#include "base/validation.h"

namespace dsgd {
namespace {

Json DescribeStripe(const proto::run::EpochRecord& record, const proto::job::StripeEntry& entry) {
  Json owners = Json::array();
  for (int index = 0; index < entry.owners_size(); ++index) {
    const proto::job::OwnerSpan& span = entry.owners(index);
    const uint32_t end_sub_epoch = index + 1 < entry.owners_size()
                                       ? entry.owners(index + 1).first_sub_epoch()
                                       : entry.block_count();
    owners.push_back({{"owner", record.node_names().at(span.node())},
                      {"generation", span.generation()},
                      {"first_sub_epoch", span.first_sub_epoch()},
                      {"sub_epoch_count", end_sub_epoch - span.first_sub_epoch()}});
  }
  return {{"stripe", entry.stripe()},
          {"block_count", entry.block_count()},
          {"distinct_column_count", entry.distinct_column_count()},
          {"rating_count", entry.rating_count()},
          {"digest", fmt::format("{:016x}", entry.digest())},
          {"owners", std::move(owners)}};
}

// A large job has 100,000 visits per epoch, so they are arrays and not objects.
Json DescribeVisits(const proto::run::EpochRecord& record, const proto::job::StripeEntry& entry) {
  Json workers = Json::array();
  Json generations = Json::array();
  Json sub_epoch_counts = Json::array();
  Json parts = Json::array();
  uint32_t part = 0;
  for (uint32_t position = 0; const LedgerVisit& visit : ListVisits(record, entry)) {
    parts.push_back(part);
    workers.push_back(record.node_names().at(visit.node));
    generations.push_back(visit.generation);
    sub_epoch_counts.push_back(visit.end_position - position);
    position = visit.end_position % record.stripes_size();
    part += position == 0 ? 1 : 0;
  }
  return {{"parts", std::move(parts)},
          {"workers", std::move(workers)},
          {"generations", std::move(generations)},
          {"sub_epoch_counts", std::move(sub_epoch_counts)}};
}

Json DescribeEpoch(const proto::run::EpochRecord& record) {
  Json stripes = Json::array();
  uint64_t block_count = 0;
  uint64_t rating_count = 0;
  for (const proto::job::StripeEntry& entry : record.stripes()) {
    stripes.push_back(DescribeStripe(record, entry));
    if (!entry.visits().empty()) stripes.back()["visits"] = DescribeVisits(record, entry);
    block_count += entry.block_count();
    rating_count += entry.rating_count();
  }
  return {{"epoch", record.epoch()},
          {"attempt", record.attempt()},
          {"generation", record.generation()},
          {"grid_size", record.stripes_size()},
          {"block_count", block_count},
          {"rating_count", rating_count},
          {"agreeing_replicas", record.agreeing_replica_count()},
          {"stripes", std::move(stripes)}};
}

// An initialization pass has no sub-epochs, so a stripe has only its last owner.
Json DescribeInitializationPass(const proto::run::EpochRecord& record) {
  Json stripes = Json::array();
  for (const proto::job::StripeEntry& entry : record.stripes()) {
    const Json stripe = DescribeStripe(record, entry);
    stripes.push_back({{"stripe", entry.stripe()},
                       {"digest", stripe.at("digest")},
                       {"owner", stripe.at("owners").back().at("owner")}});
  }
  return {{"pass", record.initialization_pass()},
          {"attempt", record.attempt()},
          {"generation", record.generation()},
          {"agreeing_replicas", record.agreeing_replica_count()},
          {"stripes", std::move(stripes)}};
}

}  // namespace

std::string AuditEpoch(const proto::run::EpochRecord& record, const DatasetSummary& summary) {
  uint32_t stripe_count = 0;
  uint64_t rating_count = 0;
  for (const proto::job::StripeEntry& entry : record.stripes()) {
    if (entry.stripe() != stripe_count++ || entry.block_count() != summary.grid_size ||
        entry.distinct_column_count() != summary.grid_size) {
      return fmt::format("stripe {} trained {} blocks in {} of {} columns", entry.stripe(),
                         entry.block_count(), entry.distinct_column_count(), summary.grid_size);
    }
    rating_count += entry.rating_count();
  }
  if (stripe_count == summary.grid_size && rating_count == summary.training_count) return "";
  return fmt::format("{} of {} stripes trained {} of {} ratings", stripe_count, summary.grid_size,
                     rating_count, summary.training_count);
}

ColumnLedger ListVisits(const proto::run::EpochRecord& record,
                        const proto::job::StripeEntry& entry) {
  const auto& first_stripes = record.first_stripes();
  RequireValid(first_stripes.size() > 1 && first_stripes[0] == 0 &&
                   std::ranges::is_sorted(first_stripes) &&
                   entry.stripe() < *first_stripes.rbegin(),
               "the ledger", "grid");
  const Grid grid{
      *first_stripes.rbegin(), static_cast<uint32_t>(first_stripes.size() - 1),
      std::make_shared<std::vector<uint32_t>>(first_stripes.begin(), first_stripes.end())};
  return DecodeColumnLedger(grid, entry.stripe(), record.node_names_size(), entry.visits());
}

std::string GetLedgerKey(const std::string& job_id, uint32_t epoch) {
  return fmt::format("{}{:010}", GetLedgerPrefix(job_id), epoch);
}

std::string GetInitializationLedgerKey(const std::string& job_id, uint32_t initialization_pass) {
  return fmt::format("{}-{}", GetLedgerKey(job_id, 0), initialization_pass);
}

Json DescribeLedger(const KeyValueMap& entries) {
  Json initialization = Json::array();
  Json epochs = Json::array();
  for (const auto& [key, value] : entries) {
    const auto record = ParseProto<proto::run::EpochRecord>(value);
    if (record.initialization_pass() > 0) {
      initialization.push_back(DescribeInitializationPass(record));
    } else {
      epochs.push_back(DescribeEpoch(record));
    }
  }
  Json ledger = {{"epochs", std::move(epochs)}};
  if (!initialization.empty()) ledger["initialization"] = std::move(initialization);
  return ledger;
}

}  // namespace dsgd
