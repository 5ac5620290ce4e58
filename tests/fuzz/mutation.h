// Seeded mutation of valid encodings. A decoder must accept each result or throw Error; a crash, or
// a finding of a sanitizer build, fails the test. DSGD_FUZZ_FACTOR multiplies the number of seeds.
// With an uninstrumented libprotobuf, set ASAN_OPTIONS=detect_container_overflow=0.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>
#include <random>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/error.h"

namespace dsgd {

class Mutator {
 public:
  explicit Mutator(uint64_t seed) : random_(seed) {}

  size_t DrawIndex(size_t count) { return random_() % count; }

  // Returns an exactly sized copy of `bytes` with up to three edits.
  Buffer Mutate(std::string_view bytes) {
    std::string result(bytes);
    for (size_t count = 1 + DrawIndex(3); count > 0; --count) ApplyEdit(result);
    return Buffer::CopyFrom(result);
  }

  // Copies all buffers and mutates one, most often the first, which describes the others.
  std::vector<Buffer> Mutate(std::vector<Buffer> buffers) {
    const size_t target = DrawIndex(3) == 0 ? 0 : DrawIndex(buffers.size());
    for (size_t index = 0; index < buffers.size(); ++index) {
      const std::string_view bytes = buffers[index].AsText();
      buffers[index] = index == target ? Mutate(bytes) : Buffer::CopyFrom(bytes);
    }
    return buffers;
  }

 private:
  void ApplyEdit(std::string& bytes) {
    static constexpr std::array<uint64_t, 8> kBoundaries = {
        0, 1, 0xFF, 0xFFFF, INT32_MAX, UINT32_MAX, uint64_t{1} << 61, UINT64_MAX};
    if (bytes.empty()) return bytes.resize(1 + DrawIndex(64), static_cast<char>(random_()));
    // Headers are short and come first.
    const size_t offset = DrawIndex(DrawIndex(2) ? bytes.size() : std::min(bytes.size(), 96UL));
    const size_t size = std::min(size_t{1} << DrawIndex(4), bytes.size() - offset);
    switch (DrawIndex(12)) {
      case 0:
        return bytes.resize(offset);
      case 1:
        bytes.erase(offset, size);
        return;
      case 2:
        bytes.insert(DrawIndex(bytes.size()), bytes.substr(offset, size));
        return;
      case 3:
      case 4:
      case 5:
        std::memcpy(&bytes[offset / size * size], &kBoundaries[DrawIndex(kBoundaries.size())],
                    size);
        return;
      default:
        bytes[offset] = static_cast<char>(bytes[offset] ^ 1 << DrawIndex(8));
    }
  }

  std::mt19937_64 random_;
};

// Calls decode(mutator) once per seed. Both outcomes must occur, which shows that the mutations
// reach the checks and get past them.
template <typename Decoder>
void RunMutations(uint64_t seed_count, const Decoder& decode) {
  if (const char* factor = std::getenv("DSGD_FUZZ_FACTOR")) seed_count *= std::stoull(factor);
  uint64_t rejected_count = 0;
  for (uint64_t seed = 0; seed < seed_count; ++seed) {
    Mutator mutator(seed);
    try {
      decode(mutator);
    } catch (const Error&) {
      ++rejected_count;
    } catch (const std::exception& error) {
      FAIL() << "seed " << seed << ": " << error.what();
    }
  }
  EXPECT_GT(rejected_count, 0);
  EXPECT_LT(rejected_count, seed_count);
}

}  // namespace dsgd
