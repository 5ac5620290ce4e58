#include <arrow/util/compression.h>

#include <random>

#include "unit/io/input_test_support.h"

namespace dsgd {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class CsvReaderTest : public InputTest {
 protected:
  TextRows ReadText(const std::string& text) { return ReadRows(WriteFile("input.csv", text)); }
  std::string GetTextError(const std::string& text) {
    return GetReadError(WriteFile("input.csv", text));
  }
};

std::string CompressGzip(const std::string& text) {
  const auto codec = *arrow::util::Codec::Create(arrow::Compression::GZIP);
  const auto* input = reinterpret_cast<const uint8_t*>(text.data());
  std::string output(codec->MaxCompressedLen(std::ssize(text), input), '\0');
  output.resize(*codec->Compress(std::ssize(text), input, std::ssize(output),
                                 reinterpret_cast<uint8_t*>(output.data())));
  return output;
}

TEST_F(CsvReaderTest, ReadsVariantsLikeTheCleanFile) {
  for (const char* text : {
           "user_id,item_id,value\n1,10,3.5\n2,20,4\n",
           "user_id,item_id,value\n1,10,3.5\n2,20,4",
           "user_id,item_id,value\r\n1,10,3.5\r\n2,20,4\r\n",
           "user_id,item_id,value\r1,10,3.5\r2,20,4\r",
           "\xEF\xBB\xBF\"user_id\",\"item_id\",\"value\"\n\"1\",\"10\",\"3.5\"\n2,20,4\n",
           "\uFEFF1,10,3.5\n2,20,4\n",
           "User ID;Item ID;VALUE\n1;10;3,5\n2;20;4\n",
           "1;10;3,5\n2;20;4,0\n",
           "1\t10\t35e-1\n2\t20\t+4\n",
           "1|10|3.5\n2|20|4\n",
           "1 10 3.5\n2 20 4\n",
           "  1  10  3.5 \n  2  20    4\n",
           "1,10,3.5,\n2,20,4,\n",
           "1::10::3.5\n2::20::4\n",
           "1.0,10.00,3.5\n2,20,4\n",
           "\uFEFF1,10,3.5\n\uFEFF2,20,4\n",
           "user_id , \"item_id\" ,value\n1 , \"10\" ,3.5\n2 ,20 ,4\n",
           "user_id, item_id, value\n1, 10, 3.5\n2, 20, 4 \n",
           "\n\nuser_id,item_id,value\n\n1,10,3.5\n  \n,,\n2,20,4\n\n\n",
           "User ratings export\n\nuser_id,item_id,value\n1,10,3.5\n2,20,4\n",
           "Ratings,,\n2027,,\nuser,item,rating\n1,10,3.5\n2,20,4\n",
           "Ratings, by user, in January\nuser_id,item_id,value\n1,10,3.5\n2,20,4\n",
           "sep=;\nuser_id;item_id;value\n1;10;3.5\n2;20;4\n",
           "user_id,item_id,value\n1,10,3.5\nuser_id,item_id,value\n2,20,4\n",
           "rating,timestamp,movieId,userId\n3.5,99,10,1\n4,99,20,2\n",
           ",user_id,item_id,value,votes\n0,1,10,3.5,9\n1,2,20,4,9\n",
           "user,item,rating,timestamp\n1,10,3.5,2027-01-08 10:00\n2,20,4,2027-01-08 11:00\n",
           "user_id,note,item_id,value\n1,\"a, \"\"b\"\"\nc\",10,3.5\n2,,20,4\n",
       }) {
    EXPECT_THAT(ReadText(text), ElementsAre("1|10|3.5", "2|20|4")) << text;
    EXPECT_THAT(ReadText(CompressGzip(text)), ElementsAre("1|10|3.5", "2|20|4")) << text;
  }
}

TEST_F(CsvReaderTest, KeepsLiteralIdsUnchanged) {
  options.has_literal_ids = true;
  EXPECT_THAT(ReadText("user_id,item_id,value\n007,7,1\nNA,null,1\n18446744073709551615,-5,1\n"
                       "18446744073709551616,1.0,1\n\"a,b\",\"é \",1\n"),
              ElementsAre("007|7|1", "NA|null|1", "18446744073709551615|-5|1",
                          "18446744073709551616|1.0|1", "a,b|é |1"));
}

TEST_F(CsvReaderTest, NamesTheFileRowAndCause) {
  const std::string header = "Title\nuser_id,item_id,value\n1,2,3\n\n";
  for (const auto& [row, cause] : std::vector<std::pair<std::string, std::string>>{
           {"1,2", "expected 3 columns but found 2"},
           {"1,2,3,4", "expected 3 columns but found 4"},
           {"1,2,NaN", "the value is NaN"},
           {"1,2,-inf", "the value -inf is not finite"},
           {"1,2,1e39", "the value 1e+39 is not finite"},
           {"1,2,", "the value is empty"},
           {"1,2,3x", "the value \"3x\" is not a number"},
           {"1,2,\"1,234\"", "the value \"1,234\" is not a number; use a decimal point"},
           {",2,3", "the user id is empty"},
           {"1,\xE9,3", "the item id \"\\xe9\" is not valid UTF-8"},
           {"1," + std::string(1025, 'x') + ",3", "the item id has 1025 bytes"},
           {"1,2,\"3", "a quote is not closed"},
       }) {
    EXPECT_THAT(GetTextError(header + row + "\n4,5,6\n"), HasSubstr("input.csv, row 5: " + cause));
  }
}

TEST_F(CsvReaderTest, DoesNotTakeAMalformedFirstRowForAHeader) {
  for (const char* row : {"1,2", "1,2,x", "a,b,NaN", "a,b,NA", "a,b,", "1"}) {
    EXPECT_THAT(GetTextError(row + std::string("\n3,4,5\n6,7,8\n")), HasSubstr("row 1: ")) << row;
  }
}

TEST_F(CsvReaderTest, RejectsEmptyAndUnreadableFiles) {
  EXPECT_THAT(GetTextError(""), HasSubstr("empty"));
  EXPECT_THAT(GetTextError("\n \n"), HasSubstr("empty"));
  EXPECT_THAT(GetTextError("user_id,item_id,value\n"), HasSubstr("no data rows"));
  EXPECT_THAT(GetTextError("1~2~3\n"), HasSubstr("no separator"));
  EXPECT_THAT(GetTextError(std::string("\xFF\xFE"
                                       "1\0",
                                       4)),
              HasSubstr("UTF-16"));
  const std::string compressed = CompressGzip("1,2,3\n4,5,6\n");
  EXPECT_THAT(GetTextError(compressed.substr(0, compressed.size() - 10)), HasSubstr("Truncated"));
  EXPECT_THAT(ReadText(compressed + compressed), testing::SizeIs(4));
}

TEST_F(CsvReaderTest, SkipsACountedNumberOfRows) {
  const std::string text = "1,2,3\n1,2,nan\n4,5\n6,7,8\n";
  options.max_skipped_rows = 2;
  EXPECT_THAT(ReadText(text), ElementsAre("1|2|3", "6|7|8"));
  EXPECT_EQ(summary.skipped_row_count, 2);
  EXPECT_THAT(summary.first_skip_reason, HasSubstr("input.csv, row 2: the value is NaN"));
  options.max_skipped_rows = 1;
  EXPECT_THAT(GetTextError(text), HasSubstr("row 3: expected 3 columns"));
}

TEST_F(CsvReaderTest, SelectsColumnsByNameOrIndex) {
  EXPECT_THAT(GetTextError("1,2,3,4\n"), HasSubstr("the user column is ambiguous"));
  EXPECT_THAT(GetTextError("user,track,artist,value\n1,2,3,4\n"), HasSubstr("--item-column"));
  EXPECT_THAT(GetTextError("user_id,item_id,timestamp\n1,2,3\n"),
              HasSubstr("value column is missing"));
  EXPECT_THAT(GetTextError("who,what,grade\n1,2,3\n"),
              HasSubstr("no column has a known name for the user and the item and the value"));
  options = {.user_column = "3", .item_column = "0", .value_column = "1"};
  EXPECT_THAT(ReadText("1,2,3,4\n"), ElementsAre("4|1|2"));
  EXPECT_THAT(ReadText("a,b,c,d\n1,2,3,4\n"), ElementsAre("4|1|2"));
  EXPECT_THAT(GetTextError("1,2,3\n"), HasSubstr("no column matches \"3\""));
  options = {.user_column = "D", .item_column = "b", .value_column = "0"};
  EXPECT_THAT(ReadText("a,b,c,d\n1,2,3,4\n"), ElementsAre("4|2|1"));
  options.value_column = "1";
  EXPECT_THAT(GetTextError("a,b,c,d\n1,2,3,4\n"), HasSubstr("selected twice"));
}

TEST_F(CsvReaderTest, CountsAPlayWithoutAValueAsOne) {
  objective = Objective::kPlays;
  for (const char* text : {"1,2\n", "user_id,item_id\n1,2\n", "user,track,timestamp\n1,2,99\n",
                           "user_id,item_id,device\n1,2,phone\n"}) {
    EXPECT_THAT(ReadText(text), ElementsAre("1|2|1")) << text;
  }
  EXPECT_THAT(GetTextError("1;2;3\n1;2;1.200\n"),
              HasSubstr("row 2: the play count \"1.200\" is ambiguous"));
  EXPECT_THAT(ReadText("1;2;0.125\n1;2;1.2000\n"), ElementsAre("1|2|0.125", "1|2|1.2"));
  EXPECT_THAT(ReadText("1,2,-1\n"), ElementsAre("1|2|-1"));
  EXPECT_THAT(GetTextError("ann,abba\nbob,queen\n"), HasSubstr("is a header"));
  EXPECT_THAT(ReadText("ann,abba\nann,queen\n"), ElementsAre("ann|abba|1", "ann|queen|1"));
  EXPECT_THAT(GetTextError("user_id,item_id,session\n1,2,9\n"), HasSubstr("holds play counts"));
  options.value_column = "none";
  EXPECT_THAT(ReadText("user_id,item_id,session\n1,2,9\n"), ElementsAre("1|2|1"));
}

TEST_F(CsvReaderTest, NeverLetsAStrayQuoteHideRows) {
  options.max_skipped_rows = 100;
  const std::string start = "user_id,item_id,value\n1,\"a,3\n2,b,4\n";
  for (const auto& [end, cause] : std::vector<std::pair<std::string, std::string>>{
           {"3,c,5\n", "a quote is not closed"},
           {"3,c\",5\n", "a quote opened in this row spans 3 lines"},
           {"3,\"c\",5\n", "a quote is not closed on its line"}}) {
    options.quoting.reset();
    EXPECT_THAT(GetTextError(start + end), HasSubstr("row 2: " + cause));
    options.quoting = Quoting::kNone;
    EXPECT_THAT(ReadText(start + end), testing::SizeIs(3));
  }
}

TEST_F(CsvReaderTest, RejectsAConcatenatedFileWithAnotherColumnOrder) {
  options.max_skipped_rows = 1;
  EXPECT_THAT(GetTextError("user,item,value\n1,2,3\nitem,user,value\n2,1,3\n"),
              HasSubstr("row 3: the header \"item,user,value\" has another column order"));
}

// Only the last row excludes %y%m%d%H%M, or has the only text id.
TEST_F(CsvReaderTest, VerdictDoesNotDependOnTheRanges) {
  options.time_column = "time";
  std::string text = "user_id,item_id,value,time\n";
  for (int row = 0; row < 2000; ++row) text += "1,2,3,1512301800\n";
  const auto check_rows = [&](const std::string& last_row, int range_count) {
    evidence.Clear();
    ReadRanges(WriteFile("input.csv", text + last_row), range_count);
    CheckTimeFormats(evidence);
    CheckTrailers(evidence);
  };
  for (const int range_count : {1, 2, 13}) {
    check_rows("1,2,3,1512301899\n", range_count);
    check_rows("guest,2,3,1512301899\n1,2,3,1512301899\n", range_count);
    for (const auto& [row, cause] : std::vector<std::pair<std::string, std::string>>{
             {"1,2,3,1512301859\n", "set --time-format s or --time-format %y%m%d%H%M"},
             {"1,2,3,20788\n", "1512301800 fits s, but 20788 fits days"},
             {"Total,2,3,1512301899\n", "the last row has the only user id that is text"}}) {
      EXPECT_THAT(CatchError([&] { check_rows(row, range_count); }), HasSubstr(cause));
    }
  }
}

// The quoted notes hold lines that look like rows.
TEST_F(CsvReaderTest, RangesYieldEachRowOnceAndExactRowNumbers) {
  options.quoting = Quoting::kStandard;
  constexpr int kRowCount = 150'000;
  const std::vector<std::string> quoted_notes = {"", "\"a\n7,7,7,b\"", "\"\n7,7,7,\n\"",
                                                 "\"\"\"\n\""};
  for (const char* terminator : {"\n", "\r\n", "\r"}) {
    for (const auto& notes : {std::vector<std::string>{"note"}, quoted_notes}) {
      std::mt19937 random(1);
      std::string text = fmt::format("user_id,item_id,value,note{}", terminator);
      TextRows expected;
      for (int row = 0; row < kRowCount; ++row) {
        text += fmt::format("{},2,3,{}{}", row, notes[random() % notes.size()], terminator);
        expected.push_back(fmt::format("{}|2|3", row));
      }
      for (const int range_count : {1, 13}) {
        EXPECT_TRUE(ReadRanges(WriteFile("input.csv", text), range_count) == expected);
        EXPECT_THAT(
            CatchError([&] { ReadRanges(WriteFile("input.csv", text + "1,2,x,"), range_count); }),
            HasSubstr(fmt::format("row {}: ", kRowCount + 2)));
      }
    }
  }
}

TEST_F(CsvReaderTest, FailsIfARangeEndsInsideAQuotedField) {
  options.quoting = Quoting::kStandard;
  std::string text = "user_id,item_id,value,note\n1,2,3,\"";
  for (int line = 0; line < 100'000; ++line) text += "7,7,7,x\n";
  const std::string path = WriteFile("input.csv", text + "\"\n");
  EXPECT_THAT(ReadRanges(path, 1), ElementsAre("1|2|3"));
  EXPECT_THAT(CatchError([&] { ReadRanges(path, 2); }), HasSubstr("gzip the file"));
}

}  // namespace
}  // namespace dsgd
