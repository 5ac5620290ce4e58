#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <string>

#include "base/error.h"

namespace dsgd {

inline void ExpectError(const std::function<void()>& action, ErrorCode code,
                        const std::string& message_part = "") {
  EXPECT_THAT(action, testing::Throws<Error>(testing::AllOf(
                          testing::Property(&Error::GetCode, code),
                          testing::Property(&Error::what, testing::HasSubstr(message_part)))));
}

}  // namespace dsgd
