#include <nlohmann/json.hpp>

#include "io/location.h"
#include "unit/io/input_test_support.h"

namespace dsgd {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using FileSourceTest = InputTest;

TEST_F(FileSourceTest, ReadsASparkDirectory) {
  WriteFile("table/day=1/part-0.csv", "user_id,item_id,value\n1,2,3\n");
  WriteFile("table/day=1/part-1.csv", "user_id,item_id,value\n");
  WriteFile("table/day=1/.part-0.csv.crc", "checksum");
  WriteFile("table/day=2/_region=eu/000000_0", "4,5,6\n");
  WriteFile("table/day=2/part-1.csv", "");
  WriteFile("table/_logs/history/job.txt", "9,9,9\n");
  EXPECT_THAT(GetReadError(directory / "table"), HasSubstr("day=2/part-1.csv: the file is empty"));
  WriteFile("table/_SUCCESS", "");
  EXPECT_THAT(ReadRows(directory / "table/"), ElementsAre("1|2|3", "4|5|6"));
}

TEST_F(FileSourceTest, ASplitAfterTinyFilesDoesNotRepeatTheirLocations) {
  const std::string name(200, 'x');
  const auto write_part = [&](int index, const std::string& content) {
    return WriteFile(fmt::format("table/{0}/{1}-{0}.csv", name, index), content);
  };
  write_part(100, "user_id,item_id,value\n1,2,3\n");
  const std::string swapped = write_part(101, "item_id,user_id,value\n1,2,3\n");
  for (int index = 102; index < 130; ++index)
    write_part(index, index < 110 ? "\n" : "user_id,item_id,value\n1,2,3\n");
  WriteFile("table/_SUCCESS", "");
  const auto splits = OpenSource(directory / "table")->ListSplits().splits;
  EXPECT_LT(splits.back().descriptor.size(), splits.front().descriptor.size() + swapped.size());

  write_part(110, "4,5,6\n");
  EXPECT_THAT(GetReadError(directory / "table"), HasSubstr(swapped + " order their columns"));
}

TEST_F(FileSourceTest, RejectsAValueColumnThatIsAPartitionKey) {
  objective = Objective::kPlays;
  WriteFile("table/plays=3/part-0.csv", "user_id,item_id\n1,2\n");
  EXPECT_THAT(GetReadError(directory / "table"), HasSubstr("partition key"));
}

TEST_F(FileSourceTest, RejectsMissingEmptyAndRepeatedInputs) {
  EXPECT_THAT(GetReadError(directory / "missing.csv", ErrorCode::kNotFound),
              HasSubstr("missing.csv: not found"));
  EXPECT_THAT(GetReadError(directory), HasSubstr("no data files"));
  options.inputs = {directory, WriteFile("a.csv", "1,2,3\n")};
  EXPECT_THAT(CatchError([&] { OpenInputSource(options, objective, {})->ListSplits(); }),
              HasSubstr("a.csv: more than one input"));
  std::filesystem::create_symlink(directory / "missing.csv", directory / "link.csv");
  EXPECT_THAT(GetReadError(directory, ErrorCode::kNotFound), HasSubstr("link.csv: not found"));
}

TEST_F(FileSourceTest, MarksValidationSplits) {
  options.validation_inputs = {WriteFile("test.csv", "1,2,3\n")};
  const auto splits = OpenSource(WriteFile("train.csv", "1,2,3\n4,5,6\n"))->ListSplits().splits;
  ASSERT_EQ(splits.size(), 2);
  EXPECT_FALSE(splits[0].is_validation);
  EXPECT_EQ(splits[0].estimated_row_count, 2);
  EXPECT_TRUE(splits[1].is_validation);
}

TEST_F(FileSourceTest, EstimatesRowsOfAFileWhoseRowsGetLonger) {
  constexpr uint64_t kRowCount = 1'000'000;
  std::string text;
  for (uint64_t row = 0; row < kRowCount; ++row) {
    text += row < kRowCount / 2 ? "1,2,3\n" : "1000000,2000000,3\n";
  }
  double estimate = 0;
  for (const InputSplit& split : OpenSource(WriteFile("sorted.csv", text))->ListSplits().splits) {
    estimate += static_cast<double>(split.estimated_row_count);
  }
  EXPECT_NEAR(estimate, kRowCount, 0.02 * kRowCount);
}

TEST_F(FileSourceTest, DetectsAChangeBeforeOrDuringARead) {
  const std::string path = directory / "a.csv";
  const std::vector<std::function<void()>> changes = {
      [&] { std::filesystem::remove(path); }, [&] { WriteFile("a.csv", "1,2,3\n4,5"); },
      [&] {
        std::filesystem::last_write_time(
            path, std::filesystem::last_write_time(path) - std::chrono::hours(1));
      }};
  WriteFile("b.csv", "1,2,3\n");
  const auto source = OpenSource(directory);
  for (const auto& change : changes) {
    const ErrorCode code = &change == &changes[0] ? ErrorCode::kNotFound : ErrorCode::kInvalidInput;
    WriteFile("a.csv", "1,2,3\n");
    const InputListing listing = source->ListSplits();
    EXPECT_EQ(source->ListSplits().fingerprint, listing.fingerprint);
    EXPECT_THAT(
        CatchError([&] { source->ReadSplit(listing.splits[0], [&](auto&) { change(); }); }, code),
        HasSubstr("a.csv: the file changed"));
    EXPECT_THAT(
        CatchError([&] { source->ReadSplit(listing.splits[0], [](auto&) { FAIL(); }); }, code),
        HasSubstr("a.csv: the file changed"));
    EXPECT_NE(source->ListSplits().fingerprint, listing.fingerprint);
  }
}

TEST_F(FileSourceTest, ReadsOnlyUnderTheAllowedRoots) {
  const std::string inside = WriteFile("root/data/a.csv", "1,2,3\n");
  const std::string outside = WriteFile("root-other/b.csv", "4,5,6\n");
  const InputSplit outside_split = OpenSource(outside)->ListSplits().splits[0];
  roots = {directory / "root/", "s3://bucket/prefix"};
  EXPECT_THAT(ReadRows(directory / "root"), ElementsAre("1|2|3"));
  std::filesystem::create_symlink(outside, directory / "root/data/link.csv");
  std::filesystem::create_directory_symlink(directory / "root-other", directory / "root/link");
  for (const char* path :
       {"root-other", "root/../root-other/b.csv", "root/data/link.csv", "root/data",
        "root/link/b.csv", "root/missing/../link/b.csv", "missing"}) {
    EXPECT_THAT(GetReadError(directory / path, ErrorCode::kPermissionDenied),
                HasSubstr("allowed roots"));
  }
  CatchError([&] { OpenSource(inside)->ReadSplit(outside_split, [](auto&) {}); },
             ErrorCode::kPermissionDenied);
  EXPECT_EQ(ResolveLocation("s3://bucket/prefix/a/", roots), "s3://bucket/prefix/a");
  CatchError([&] { ResolveLocation("s3://bucket/prefix-other", roots); },
             ErrorCode::kPermissionDenied);
}

TEST_F(FileSourceTest, RejectsMalformedInputsWithoutRepeatingSecrets) {
  for (const char* input : {"", "s3://", "s3://key:hunter2@bucket/a", "s3://key:hunter2/x@bucket/a",
                            "s3://bucket/a?secret_key=hunter2", "s3://bucket/a/../b",
                            "ftp://key:hunter2@host/a", "synthetic:", "synthetic:ratings=1e3",
                            "synthetic:ratings=9,ratings=9", "synthetic:ratings=9,size=1",
                            "synthetic:ratings=9,hit_share=0.5", "synthetic:ratings=9,noise=nan"}) {
    EXPECT_THAT(
        CatchError([&] { ValidateInputOptions({.inputs = {input}}); }, ErrorCode::kInvalidArgument),
        testing::Not(HasSubstr("hunter2")))
        << input;
  }
}

TEST_F(FileSourceTest, ConvertsOptionsToAndFromJson) {
  const Json json = {{"inputs", {"a"}},
                     {"validation_inputs", {"b"}},
                     {"user_column", "0"},
                     {"max_skipped_rows", 5}};
  EXPECT_EQ(Json(json.get<InputOptions>()), json);
  EXPECT_EQ(Json::parse(R"({"item_column": 2})").get<InputOptions>().item_column, "2");
  for (const char* text :
       {"[]", R"({"input": []})", R"({"inputs": "a"})", R"({"max_skipped_rows": -1})"}) {
    CatchError([&] { Json::parse(text).get<InputOptions>(); }, ErrorCode::kInvalidArgument);
  }
}

}  // namespace
}  // namespace dsgd
