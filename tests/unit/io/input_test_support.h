// A fixture for tests that write input files and read them through InputSource.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/proto.h"
#include "io/content_evidence.h"
#include "io/input_source.h"
#include "io/split.pb.h"

namespace dsgd {

// Each row is "user|item|value", with the shortest text that identifies the float.
using TextRows = std::vector<std::string>;

class InputTest : public testing::Test {
 protected:
  InputTest() {
    std::string pattern = testing::TempDir() + "dsgd-input-XXXXXX";
    directory = std::filesystem::canonical(mkdtemp(pattern.data()));
  }
  ~InputTest() override { std::filesystem::remove_all(directory); }

  std::string WriteFile(const std::string& name, const std::string& content) const {
    const std::filesystem::path path = directory / name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path, std::ios::binary) << content;
    return path;
  }

  std::shared_ptr<const InputSource> OpenSource(const std::string& input) {
    options.inputs = {input};
    return OpenInputSource(options, objective, roots);
  }

  void ReadSplit(const InputSource& source, const InputSplit& split, TextRows& rows) {
    summary = source.ReadSplit(split, [&](const RatingBatch& batch) {
      for (size_t row = 0; row < batch.values.size(); ++row) {
        rows.push_back(fmt::format("{}|{}|{}", batch.users[row].ToText(), batch.items[row].ToText(),
                                   batch.values[row]));
      }
    });
    MergeContentEvidence(ParseProto<ContentEvidence>(summary.content_evidence), evidence);
  }

  TextRows ReadRows(const std::string& input) {
    const auto source = OpenSource(input);
    TextRows rows;
    for (const InputSplit& split : source->ListSplits().splits) ReadSplit(*source, split, rows);
    return rows;
  }

  // Reads the file `path` as `count` byte ranges.
  TextRows ReadRanges(const std::string& path, uint64_t count) {
    const auto source = OpenSource(path);
    proto::input::SplitDescriptor descriptor;
    EXPECT_TRUE(descriptor.ParseFromString(source->ListSplits().splits.at(0).descriptor));
    TextRows rows;
    for (uint64_t index = 0; index < count; ++index) {
      descriptor.set_begin(descriptor.file_size() * index / count);
      descriptor.set_end(descriptor.file_size() * (index + 1) / count);
      ReadSplit(*source, {.descriptor = descriptor.SerializeAsString()}, rows);
    }
    return rows;
  }

  // Returns the message of the error that `action` must throw.
  static std::string CatchError(const std::function<void()>& action,
                                ErrorCode code = ErrorCode::kInvalidInput) {
    try {
      action();
    } catch (const Error& error) {
      EXPECT_EQ(error.GetCode(), code) << error.what();
      return error.what();
    }
    ADD_FAILURE() << "no error was thrown";
    return "";
  }

  std::string GetReadError(const std::string& input, ErrorCode code = ErrorCode::kInvalidInput) {
    return CatchError([&] { ReadRows(input); }, code);
  }

  std::filesystem::path directory;
  InputOptions options;
  Objective objective = Objective::kRatings;
  AllowedRoots roots;
  SplitSummary summary;      // Of the last split that was read.
  ContentEvidence evidence;  // Of all splits that were read.
};

}  // namespace dsgd
