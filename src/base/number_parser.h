// Strict parsing of decimal numbers.
#pragma once

#include <charconv>
#include <string_view>

namespace dsgd {

// Returns whether all of `text` is a number in the range of Number. If not, `number` is
// unspecified.
template <typename Number>
bool ParseWholeText(std::string_view text, Number& number) {
  const auto result = std::from_chars(text.begin(), text.end(), number);
  return result.ec == std::errc() && result.ptr == text.end();
}

}  // namespace dsgd
