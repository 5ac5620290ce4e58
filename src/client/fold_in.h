// Computes the row of a user who was not in the training data.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/executor.h"
#include "io/factor_source.h"

namespace dsgd {

struct ItemValue {
  // Parses "ITEM=VALUE", at the last '='. For plays, "ITEM" means one play. Throws
  // kInvalidArgument.
  static ItemValue Parse(const std::string& text, Objective objective);

  std::string item_id;
  double value = 0;  // In the input's units.
};

// Parses each of `texts` and resolves its id. For plays, a text that is itself an id of `model` is
// one play of it, even if it has '='. Throws kInvalidArgument if the model has both readings.
std::vector<ItemValue> ResolveItemValues(const FactorSource& model,
                                         const std::vector<std::string>& texts, Executor& executor);

struct FoldInResult {
  std::optional<FactorRow> user;  // Empty if the model knows none of the items.
  std::vector<std::string> unknown_item_ids;
};

// Minimizes the training objective over one user row, with the item rows fixed (docs/model.md).
// Values of a repeated item are merged as in training.
FoldInResult FoldInUser(const FactorSource& model, const std::vector<ItemValue>& values,
                        Executor& executor);

}  // namespace dsgd
