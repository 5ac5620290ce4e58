#include "io/json_array_parser.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/json.h"
#include "io/csv_id.h"
#include "io/csv_tokenizer.h"

namespace dsgd {

void JsonArrayParser::ParseBlock(std::string_view block) {
  if (state_ == State::kStart && !block.empty()) {
    if (block.starts_with(kByteOrderMark)) block.remove_prefix(kByteOrderMark.size());
    state_ = State::kBeforeArray;
  }
  for (const char byte : block) {
    if (state_ == State::kInString && byte == '"') {
      FinishElement();
    } else if (state_ == State::kInString || state_ == State::kInEscape) {
      element_.push_back(byte);
      state_ = state_ == State::kInString && byte == '\\' ? State::kInEscape : State::kInString;
    } else if (byte != ' ' && byte != '\n' && byte != '\r' && byte != '\t') {
      ParseDelimiter(byte);
    }
  }
}

void JsonArrayParser::Finish() const {
  if (state_ != State::kAfterArray) ThrowSyntaxError();
}

void JsonArrayParser::ParseDelimiter(char byte) {
  const bool is_first = state_ == State::kBeforeFirstElement;
  if (byte == '[' && state_ == State::kBeforeArray) {
    state_ = State::kBeforeFirstElement;
  } else if (byte == '"' && (is_first || state_ == State::kBeforeElement)) {
    state_ = State::kInString;
  } else if (byte == ',' && state_ == State::kAfterElement) {
    state_ = State::kBeforeElement;
  } else if (byte == ']' && (is_first || state_ == State::kAfterElement)) {
    state_ = State::kAfterArray;
  } else {
    ThrowSyntaxError();
  }
}

void JsonArrayParser::FinishElement() {
  if (std::ranges::any_of(element_,
                          [](unsigned char byte) { return byte == '\\' || byte < ' '; })) {
    const Json value = ParseJsonText('"' + element_ + '"', /*allow_exceptions=*/false);
    if (!value.is_string()) ThrowSyntaxError();
    value.get_to(element_);
  }
  visit_element_(element_);
  element_.clear();
  state_ = State::kAfterElement;
}

void JsonArrayParser::ThrowSyntaxError() const {
  throw Error(ErrorCode::kInvalidInput, "{} is not a JSON array of strings", location_);
}

}  // namespace dsgd
