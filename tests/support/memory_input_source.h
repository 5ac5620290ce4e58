// An InputSource over ratings in memory.
#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/error.h"
#include "io/input_partitions.h"
#include "io/input_source.h"

namespace dsgd {

// Ids are text, as in a CSV file: "7" is the integer 7.
struct TestRating {
  std::string user;
  std::string item;
  float value = 0;
};

class MemoryInputSource : public InputSource {
 public:
  explicit MemoryInputSource(std::vector<TestRating> training,
                             std::vector<TestRating> validation = {}, size_t split_row_count = 1000)
      : training_(std::move(training)),
        validation_(std::move(validation)),
        split_row_count_(split_row_count) {}

  InputListing ListSplits() const override {
    InputListing listing = {.fingerprint = "memory-" + std::to_string(training_.size())};
    for (const bool is_validation : {false, true}) {
      const size_t row_count = (is_validation ? validation_ : training_).size();
      for (size_t first = 0; first < row_count; first += split_row_count_) {
        const size_t count = std::min(split_row_count_, row_count - first);
        listing.splits.push_back({is_validation, count, std::to_string(first)});
        // Every fourth split is in no partition, as a file without a version.
        if (listing.splits.size() % 4 == 0 || listing.partitions.size() == kMaxPartitionCount)
          continue;
        std::string text = fmt::format("{} {}", is_validation, first);
        for (const TestRating& row :
             std::span(is_validation ? validation_ : training_).subspan(first, count)) {
          text += fmt::format(" {} {} {}", row.user, row.item, row.value);
        }
        listing.splits.back().partition = listing.partitions.size();
        listing.partitions.push_back(
            {.key = Digest::Compute(text).ToHex(), .is_validation = is_validation});
      }
    }
    return listing;
  }

  SplitSummary ReadSplit(const InputSplit& split,
                         const std::function<void(const RatingBatch&)>& consume) const override {
    std::span<const TestRating> rows = split.is_validation ? validation_ : training_;
    const size_t first_row = std::stoull(split.descriptor);
    if (first_row > rows.size()) {
      throw Error(ErrorCode::kCorruption, "a split starts at row {} of {}", first_row, rows.size());
    }
    rows = rows.subspan(first_row);
    RatingBatch batch;
    for (const TestRating& rating : rows.first(std::min(split_row_count_, rows.size()))) {
      batch.users.Append(IdView::FromText(rating.user));
      batch.items.Append(IdView::FromText(rating.item));
      batch.values.push_back(rating.value);
    }
    consume(batch);
    return {};
  }

 private:
  std::vector<TestRating> training_;
  std::vector<TestRating> validation_;
  size_t split_row_count_;
};

}  // namespace dsgd
