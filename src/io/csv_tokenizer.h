// Divides CSV text into rows and fields. Unlike Arrow's parser, it reports every quote that does
// not enclose a whole field, and accepts separators of several characters
// (journal/design/input-layout.md).
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "io/input_options.h"

namespace dsgd {

inline constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

struct CsvField {
  std::string_view text;  // Without the quotes, escapes and surrounding spaces.
  bool is_quoted = false;
};

enum class CsvRowStatus : uint8_t {
  kValid,
  kUnclosedQuote,   // The text ends inside a quoted field.
  kTextAfterQuote,  // A closing quote is not at the end of its field.
};

struct CsvRow {
  CsvRowStatus status = CsvRowStatus::kValid;
  // With the terminator. After kTextAfterQuote, it ends with the line of that quote.
  std::string_view text;
  std::span<const CsvField> fields;
  bool has_line_break = false;  // In a quoted field.

  bool IsBlank() const;
};

class CsvTokenizer {
 public:
  // `separator` is not empty, and has no quote or line break. A space stands for a run of spaces.
  CsvTokenizer(std::string separator, Quoting quoting);

  // Parses the first row of `text`, which must end with CR or LF. The result is valid until the
  // next call.
  CsvRow ParseRow(std::string_view text);

  // Returns how many lines of `text` would have `column_count` fields if quotes had no meaning.
  size_t CountLinesOfWidth(std::string_view text, size_t column_count) const;

 private:
  enum CharacterClass : uint8_t { kOrdinary, kPadding, kBackslash, kTerminator };

  CharacterClass GetClass(char character) const {
    return classes_[static_cast<unsigned char>(character)];
  }
  bool IsSeparator(const char* position) const;
  bool IsEscape(const char* position) const;
  const char* SkipPadding(const char* position) const;
  // Both append a field and return the position after it; the second null if it does not end.
  const char* ParseUnquotedField(const char* position);
  const char* ParseQuotedField(const char* position, bool& has_line_break);
  std::string_view Unescape(std::string_view text, bool is_quoted);

  std::string separator_;
  Quoting quoting_;
  std::array<CharacterClass, 256> classes_{};
  const char* end_ = nullptr;
  std::vector<CsvField> fields_;
  std::deque<std::string> unescaped_fields_;
};

// Returns `text` up to and including its last CR or LF.
inline std::string_view RemovePartialLine(std::string_view text) {
  return text.substr(0, text.find_last_of("\r\n") + 1);
}

}  // namespace dsgd
