// The ledger that shows P3: its audit before an epoch commits, and its stored form.
#pragma once

#include <cstdint>
#include <string>

#include "base/json.h"
#include "coordinator/records/job_keys.h"
#include "coordinator/run/run_state.pb.h"
#include "engine/column_ledger.h"
#include "meta/meta_store.h"
#include "model/dataset.h"

namespace dsgd {

inline constexpr uint32_t kRunFormatVersion = 7;

// Returns what is wrong, or nothing if every stripe trained every column once and the ratings add
// up to the dataset's.
std::string AuditEpoch(const proto::run::EpochRecord& record, const DatasetSummary& summary);

// Returns the visits of the home column of `entry`, which is in `record`. Throws kCorruption.
ColumnLedger ListVisits(const proto::run::EpochRecord& record,
                        const proto::job::StripeEntry& entry);

std::string GetLedgerKey(const std::string& job_id, uint32_t epoch);
std::string GetInitializationLedgerKey(const std::string& job_id, uint32_t initialization_pass);

// Returns the output of `dsgd job ledger` from the keys under GetLedgerPrefix: {"epochs": [...]}.
Json DescribeLedger(const KeyValueMap& entries);

}  // namespace dsgd
