#include "io/csv_id.h"

#include <gtest/gtest.h>

namespace dsgd {
namespace {

// A list's reader skips its tokenizers for a plain id.
TEST(CsvIdTest, PunctuationIsPlainUnlessItGivesAnotherReading) {
  for (const char* text : {"spotify:user:1f", "first.last+tag@example.com", "tracks/17", "1.5"})
    EXPECT_TRUE(IsPlainId(text)) << text;
  for (const char* text : {"1::2", "7.0", "1.3E7", "1e+10", "auth0|17", "a,b", "a b", "\"a\""})
    EXPECT_FALSE(IsPlainId(text)) << text;
}

}  // namespace
}  // namespace dsgd
