// Packs an array of rows that every worker receives as part of a pass.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "base/buffer.h"
#include "model/rows/row.h"

namespace dsgd {

// Rounds each row's factors to `relative_spacing` times their root mean square, or finer.
void RoundRowArray(const RowLayout& layout, float relative_spacing, Buffer& rows);

// The encoding of model/rows/row_codec.h. DecodeRowArray throws kCorruption.
std::string EncodeRowArray(const RowLayout& layout, const Buffer& rows);
Buffer DecodeRowArray(const RowLayout& layout, std::string_view encoded, size_t row_count);

}  // namespace dsgd
