// Shortens arrays of 64-bit words, such as ids and counts, by the byte positions that are 0 in
// every word. The packed form is a byte with a bit for each other position, and then the bytes at
// each.
#pragma once

#include <cstddef>
#include <span>

#include "base/buffer.h"

namespace dsgd {

// Returns `bytes` itself unless the packed form is shorter. They may start and end within a word.
Buffer PackWords(const Buffer& bytes);

// `output` has the original size. Throws kCorruption if `packed` does not match that size.
void UnpackWords(const Buffer& packed, std::span<std::byte> output);

}  // namespace dsgd
