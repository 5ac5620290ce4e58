// The keys of a job's run in the meta store.
#pragma once

#include <fmt/format.h>

#include <string>

#include "meta/meta_store.h"

namespace dsgd {

inline std::string GetRunKey(const std::string& job_id) { return "runs/" + job_id; }

inline std::string GetLedgerPrefix(const std::string& job_id) {
  return fmt::format("{}ledgers/{}/", kArchivePrefix, job_id);
}

}  // namespace dsgd
