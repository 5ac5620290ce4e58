// The groups of some of a model's users, read from InputOptions::user_groups.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/executor.h"
#include "base/id.h"
#include "io/factor_source.h"
#include "io/input_options.h"
#include "model/user_groups.h"

namespace dsgd {

struct GroupTable {
  // As IdIndex::FindRows.
  using RowFinder = std::function<std::vector<uint32_t>(const IdColumn&)>;

  // Streams the table, and keeps only `users`, whose rows `find_rows` returns. Without
  // input.user_groups there are no groups. Throws as the functions of model/user_groups.h, so some
  // user of `model` has a group, and as RefuseMisspelledUser.
  static GroupTable Read(const InputOptions& input, const FactorSource& model,
                         const IdColumn& users, const RowFinder& find_rows, Executor& executor);

  std::vector<std::string> names;     // By GroupIndex.
  std::vector<uint64_t> user_counts;  // The same, and then that of the users without a group.
  std::vector<GroupIndex> groups;     // By user row.
  std::vector<std::string> warnings;
};

}  // namespace dsgd
