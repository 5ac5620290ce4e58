// Converts CSV fields to ids, for input rows and for the ids of a query alike.
#pragma once

#include <string>
#include <string_view>

#include "base/id.h"
#include "io/csv_tokenizer.h"

namespace dsgd {

// The known names of the user column, in lower case, separated and enclosed by spaces.
inline constexpr std::string_view kUserColumnNames =
    " userid user uid username customer customerid listener listenerid memberid visitorid account "
    "accountid ";

// Returns "13" for "13.0", "13.00" or "13,0", and any text without such a suffix unchanged.
std::string_view RemoveZeroFraction(std::string_view text);
// Returns whether `text` is an integer with such a suffix.
bool HasZeroFraction(std::string_view text);

// Returns whether `text` is how R, pandas, a spreadsheet or a database writes a missing value.
bool IsNullMarker(std::string_view text);

// Returns whether `text` is a number in scientific notation, as pandas, R, Java and spreadsheets
// write a float, or a number from 2^53 on with a zero fraction. A hexadecimal 1e10 is not.
bool IsRoundedFloat(std::string_view text);

// Converts the fields of one column. In a column of whole numbers, the unquoted field 13.0 is the
// id 13, as pandas writes it if the column ever had a missing value.
class CsvIdParser {
 public:
  explicit CsvIdParser(bool is_numeric) : is_numeric_(is_numeric) {}

  IdView ParseId(const CsvField& field) {
    // With a single result, the caller's is built in place. A copy would stall store forwarding.
    IdView id = IdView::FromText(field.text);
    if (id.kind != IdKind::kText || !is_numeric_ || field.is_quoted) return id;
    const IdView integer = IdView::FromText(RemoveZeroFraction(field.text));
    if (integer.kind == IdKind::kText || IsRoundedFloat(field.text)) return id;
    has_removed_fraction_ = true;
    id = integer;
    return id;
  }

  bool DetectRoundedFloat(const CsvField& field) const {
    return is_numeric_ && !field.is_quoted && IsRoundedFloat(field.text);
  }

  // Whether a result so far would differ in a column of text.
  bool HasRemovedFraction() const { return has_removed_fraction_; }

 private:
  bool is_numeric_;
  bool has_removed_fraction_ = false;
};

// Returns whether `text` is the same id under all rules for CSV, as most ids are.
bool IsPlainId(std::string_view text);

// Returns the id that `text` is as a field of a numeric column, or `text` if it is no valid field.
std::string ParseCsvId(const std::string& text);

}  // namespace dsgd
