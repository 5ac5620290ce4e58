// An item epoch only reads the users, so the items of a column are independent. A column travels in
// parts, which are equal ranges of its items. They change no result (journal/design/visits.md).
#pragma once

#include <cstdint>

namespace dsgd {

inline constexpr uint32_t kMaxColumnPartCount = 16;

struct ColumnPart {
  static ColumnPart FromId(uint32_t id, uint32_t count) { return {id / count, id % count, count}; }
  uint32_t GetId() const { return column * count + index; }

  uint32_t column = 0;
  uint32_t index = 0;
  uint32_t count = 1;  // The parts of every column.
};

}  // namespace dsgd
