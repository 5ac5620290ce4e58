// `dsgd refresh`: the rows that the events since a model's training add or change.
#pragma once

#include <string>

#include "base/executor.h"
#include "base/json.h"
#include "io/factor_source.h"
#include "io/input_options.h"

namespace dsgd {

struct RefreshSpec {
  InputOptions input;  // Its minimum numbers of pairs apply only to new users and items.
  std::string output;  // A directory or an s3:// prefix.
  bool overwrites = false;
  // The weight of a pair of the events, relative to one that the model has trained on. With 2,
  // active users gain 6 to 17% more on two real logs of plays, but lose up to 2% where tastes do
  // not change. Raise it if `evaluate --refresh` shows a gain (journal/design/refresh.md).
  double event_weight = 1;
};

// Writes a refresh directory (docs/formats.md), and returns the command's result. Memory holds the
// events and the rows that they touch; the model is read once, as a stream. The rows depend only on
// the model, the options and the multiset of events.
Json WriteRefresh(const FactorSource& model, const RefreshSpec& spec, Executor& executor);

}  // namespace dsgd
