// Parses a JSON array of strings incrementally, holding one element at a time.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <utility>

namespace dsgd {

// The methods throw kInvalidInput, which names `location`, if the text is not such an array.
class JsonArrayParser {
 public:
  JsonArrayParser(std::string location, std::function<void(std::string_view)> visit_element)
      : location_(std::move(location)), visit_element_(std::move(visit_element)) {}

  // `block` must consist of whole UTF-8 characters.
  void ParseBlock(std::string_view block);
  void Finish() const;

 private:
  enum class State : uint8_t {
    kStart,
    kBeforeArray,
    kBeforeFirstElement,
    kBeforeElement,
    kInString,
    kInEscape,
    kAfterElement,
    kAfterArray,
  };

  void ParseDelimiter(char byte);
  void FinishElement();
  [[noreturn]] void ThrowSyntaxError() const;

  const std::string location_;
  const std::function<void(std::string_view)> visit_element_;
  State state_ = State::kStart;
  std::string element_;  // As it is written between its quotes.
};

}  // namespace dsgd
