#include "io/csv_tokenizer.h"

#include <hwy/highway.h>

#include <algorithm>

namespace dsgd {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// Returns the first `delimiter`, backslash, CR or LF from `position` on. One precedes `end`.
[[gnu::always_inline]] inline const char* FindDelimiter(const char* position, const char* end,
                                                        char delimiter) {
  constexpr int kVectorBytes = 16;
  const hn::FixedTag<uint8_t, kVectorBytes> tag;
  for (; end - position >= kVectorBytes; position += kVectorBytes) {
    const auto bytes = hn::LoadU(tag, reinterpret_cast<const uint8_t*>(position));
    const auto find = [&](char character) {
      return hn::Eq(bytes, hn::Set(tag, static_cast<uint8_t>(character)));
    };
    const intptr_t index = hn::FindFirstTrue(
        tag, hn::Or(hn::Or(find(delimiter), find('\\')), hn::Or(find('\r'), find('\n'))));
    if (index >= 0) return position + index;
  }
  return std::find_if(position, end, [&](char character) {
    return character == delimiter || character == '\\' || character == '\r' || character == '\n';
  });
}

}  // namespace

bool CsvRow::IsBlank() const {
  return status == CsvRowStatus::kValid &&
         std::ranges::all_of(fields, [](const CsvField& field) { return field.text.empty(); });
}

CsvTokenizer::CsvTokenizer(std::string separator, Quoting quoting)
    : separator_(std::move(separator)), quoting_(quoting) {
  // Windows' `copy a+b` appends Ctrl-Z, which would otherwise become a part of the last id.
  classes_[' '] = classes_['\t'] = classes_['\x1A'] = kPadding;
  if (quoting_ == Quoting::kBackslash) classes_['\\'] = kBackslash;
  classes_[static_cast<unsigned char>(separator_[0])] = kOrdinary;  // A separator is no padding.
  classes_['\n'] = classes_['\r'] = kTerminator;
}

inline bool CsvTokenizer::IsSeparator(const char* position) const {
  return *position == separator_[0] &&
         (separator_.size() == 1 || std::string_view(position, end_).starts_with(separator_));
}

// Any other backslash is text, as in AC\DC.
inline bool CsvTokenizer::IsEscape(const char* position) const {
  return GetClass(*position) == kBackslash &&
         (position[1] == '"' || position[1] == '\\' || position[1] == separator_[0]);
}

inline const char* CsvTokenizer::SkipPadding(const char* position) const {
  while (GetClass(*position) == kPadding) ++position;
  return position;
}

[[gnu::always_inline]] inline const char* CsvTokenizer::ParseUnquotedField(const char* position) {
  const char* const begin = position;
  bool has_escape = false;
  for (;; ++position) {
    position = FindDelimiter(position, end_, separator_[0]);
    if (GetClass(*position) == kTerminator || IsSeparator(position)) break;
    if (IsEscape(position)) {
      has_escape = true;
      ++position;
    }
  }
  const char* end = position;
  while (end > begin && GetClass(end[-1]) == kPadding) --end;
  const std::string_view text(begin, end);
  fields_.emplace_back().text = has_escape ? Unescape(text, /*is_quoted=*/false) : text;
  return position;
}

[[gnu::always_inline]] inline const char* CsvTokenizer::ParseQuotedField(const char* position,
                                                                         bool& has_line_break) {
  const char* const begin = ++position;
  bool has_escape = false;
  for (; position < end_; ++position) {
    position = FindDelimiter(position, end_, '"');
    if (*position == '"' && position[1] != '"') {
      const std::string_view text(begin, position);
      CsvField& field = fields_.emplace_back();
      field.text = has_escape ? Unescape(text, /*is_quoted=*/true) : text;
      field.is_quoted = true;
      return SkipPadding(position + 1);
    }
    has_line_break |= GetClass(*position) == kTerminator;
    if (*position == '"' || IsEscape(position)) {
      has_escape = true;
      ++position;
    }
  }
  return nullptr;
}

std::string_view CsvTokenizer::Unescape(std::string_view text, bool is_quoted) {
  std::string& result = unescaped_fields_.emplace_back();
  for (size_t index = 0; index < text.size(); ++index) {
    if (IsEscape(&text[index]) || (is_quoted && text[index] == '"')) ++index;
    result += text[index];
  }
  return result;
}

CsvRow CsvTokenizer::ParseRow(std::string_view text) {
  fields_.clear();
  if (!unescaped_fields_.empty()) unescaped_fields_.clear();
  end_ = text.data() + text.size();
  const bool merges_separators = separator_.size() == 1 && separator_[0] == ' ';
  bool has_line_break = false;
  // Concatenated files have a byte order mark at the start of later rows too.
  const char* position =
      text.data() + (text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  for (;; position += separator_.size()) {
    if (merges_separators) {
      while (*position == ' ') ++position;
      if (GetClass(*position) == kTerminator) break;
    }
    position = SkipPadding(position);
    if (*position == '"' && quoting_ != Quoting::kNone) {
      position = ParseQuotedField(position, has_line_break);
      if (position == nullptr) return {CsvRowStatus::kUnclosedQuote, text};
    } else {
      position = ParseUnquotedField(position);
    }
    if (!IsSeparator(position)) break;
  }
  CsvRowStatus status = CsvRowStatus::kValid;
  for (; GetClass(*position) != kTerminator; ++position) status = CsvRowStatus::kTextAfterQuote;
  const bool is_crlf = *position == '\r' && position + 1 < end_ && position[1] == '\n';
  return {status, text.substr(0, position - text.data() + (is_crlf ? 2 : 1)), fields_,
          has_line_break};
}

size_t CsvTokenizer::CountLinesOfWidth(std::string_view text, size_t column_count) const {
  CsvTokenizer tokenizer(separator_, Quoting::kNone);
  size_t line_count = 0;
  while (!text.empty()) {
    const CsvRow line = tokenizer.ParseRow(text);
    line_count += line.fields.size() == column_count;
    text.remove_prefix(line.text.size());
  }
  return line_count;
}

}  // namespace dsgd
