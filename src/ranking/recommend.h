// Exact top-k queries. They stream over the model, so memory grows with k and not with its size.
#pragma once

#include <cstddef>
#include <functional>
#include <string>
#include <vector>

#include "base/executor.h"
#include "io/factor_source.h"
#include "io/input_options.h"
#include "scoring/top_k.h"

namespace dsgd {

struct ItemQuery {
  size_t top_k = 10;
  std::vector<std::string> excluded_ids;
  std::function<bool(IdView)> is_eligible;  // A further condition on a single ranking, or empty.
};

struct RankedItems {
  // Exactly min(top_k, eligible items), by descending score and then ascending id.
  std::vector<ScoredItem> items;
  // The model does not know the query's user or item, or the user has a zero vector, so `items` is
  // the ranking for the mean user.
  bool is_fallback = false;
};

// Scores are global_bias + user bias + item bias + dot product.
RankedItems RecommendForUser(const FactorSource& model, const std::string& user_id,
                             const ItemQuery& query, Executor& executor);
// A null `user`, or one with a zero vector, selects the fallback.
RankedItems RecommendForRow(const FactorSource& model, const FactorRow* user,
                            const ItemQuery& query, Executor& executor);

// Scores are cosine similarities of features. The item itself is not eligible.
RankedItems FindSimilarItems(const FactorSource& model, const std::string& item_id, ItemQuery query,
                             Executor& executor);

// Returns the ids of the model's items that `user_id` has in `input`. If there are none and a
// sample of the input has no item of the model either, it throws kInvalidInput.
std::vector<std::string> ReadRatedItems(const FactorSource& model, const InputOptions& input,
                                        const std::string& user_id, Executor& executor,
                                        std::vector<std::string>& warnings);

}  // namespace dsgd
