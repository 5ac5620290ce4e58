// RapidCheck properties with a fixed seed, as GoogleTest assertions.
#pragma once

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <cstdint>
#include <sstream>

namespace dsgd {

// Returns a uniform value in [minimum, maximum].
inline uint32_t GenerateInRange(uint32_t minimum, uint32_t maximum) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(minimum, maximum + 1));
}

// --gtest_random_seed with --gtest_shuffle selects other cases.
template <typename Property>
void CheckProperty(int case_count, const Property& property) {
  rc::detail::TestParams parameters;
  parameters.seed = GTEST_FLAG_GET(random_seed);
  parameters.maxSuccess = case_count;
  parameters.disableShrinking = true;
  const auto result = rc::detail::checkTestable(property, rc::detail::TestMetadata(), parameters);
  std::ostringstream message;
  rc::detail::printResultMessage(result, message);
  EXPECT_TRUE(result.template is<rc::detail::SuccessResult>()) << message.str();
}

}  // namespace dsgd
