#include "base/packed_words.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "base/error.h"
#include "base/hash.h"

namespace dsgd {
namespace {

Buffer CreateRandomWords(uint64_t mask) {
  std::vector<uint64_t> words(100);
  for (size_t index = 0; index < words.size(); ++index) words[index] = HashCounter(1, index) & mask;
  return Buffer::FromVector(std::move(words));
}

TEST(PackedWordsTest, RestoresAnyRangeOfBytes) {
  for (const uint64_t mask : {0UL, 0xffUL, 0xff0000ffffUL, UINT64_MAX}) {
    for (size_t size = 0; size < 50; ++size) {
      const Buffer bytes = CreateRandomWords(mask).Slice(size % 11, size);
      std::string output(size, 'x');
      UnpackWords(PackWords(bytes), std::as_writable_bytes(std::span(output)));
      EXPECT_EQ(output, bytes.AsText());
    }
  }
}

TEST(PackedWordsTest, OmitsZeroBytesAndRejectsAnotherSize) {
  const Buffer packed = PackWords(CreateRandomWords(0xffffff));
  EXPECT_EQ(packed.size(), 301);
  std::vector<std::byte> output(808);
  EXPECT_THROW(UnpackWords(packed, output), Error);
  EXPECT_THROW(UnpackWords({}, output), Error);
}

}  // namespace
}  // namespace dsgd
