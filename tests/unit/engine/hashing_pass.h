// A pass whose result changes with any change in the order of a row's updates.
#pragma once

#include <atomic>
#include <cstring>
#include <thread>

#include "base/hash.h"
#include "engine/segment_engine.h"

namespace dsgd {

// The first word of a row is a hash of its history. The second marks a row that is being written.
class HashingPass : public Pass {
 public:
  static PassFactory GetFactory() {
    return [](const TrainingOptions& options, const DatasetSummary&, const PassSpec& spec) {
      return std::make_unique<HashingPass>(GetRowBytes(options), spec.index);
    };
  }

  HashingPass(size_t row_bytes, uint32_t pass_index)
      : row_bytes_(row_bytes), pass_index_(pass_index) {}

  void BeginStripe(const StripeData& stripe, StripeRows& rows) const override {
    if (pass_index_ == 0) {
      rows = {AllocateRows(stripe.GetUserCount()), AllocateRows(stripe.GetItemCount())};
    }
    for (Buffer* table : {&rows.users, &rows.items}) {
      for (size_t index = 0; index < table->size() / row_bytes_; ++index) {
        uint64_t& hash = GetRow(table->mutable_data(), index)[0];
        hash = HashCounter(hash, uint64_t{stripe.index} << 32 | index);
      }
    }
  }

  uint64_t RunBlock(const StripeData& stripe, uint32_t column, std::byte* user_rows,
                    std::byte* item_rows, std::string& /*statistics*/,
                    Executor& /*executor*/) const override {
    uint64_t rating_count = 0;
    VisitRatings(stripe.training.DecodeBlock(column), [&](uint32_t item, uint32_t user, float) {
      UpdateRows(GetRow(user_rows, user), GetRow(item_rows, item));
      ++rating_count;
    });
    return rating_count;
  }

  void FinishStripe(const StripeData&, StripeRows&, std::string&) const override {}

  // The user rows, then the item rows.
  Buffer EncodeShard(const StripeData&, const StripeRows& rows) const override {
    return Buffer::CopyFrom(std::string(rows.users.AsText()) + std::string(rows.items.AsText()));
  }

  StripeRows RestoreStripe(const StripeData& stripe) const override {
    const std::string_view shard = stripe.initial_shard.AsText();
    const size_t user_bytes = stripe.GetUserCount() * row_bytes_;
    return {Buffer::CopyFrom(shard.substr(0, user_bytes)),
            Buffer::CopyFrom(shard.substr(user_bytes))};
  }

 private:
  static void UpdateRows(uint64_t* user, uint64_t* item) {
    for (uint64_t* row : {user, item}) {
      if (std::atomic_ref(row[1]).exchange(1, std::memory_order_relaxed) != 0) {
        throw Error(ErrorCode::kConflict, "a row has two concurrent writers");
      }
    }
    user[0] = HashCounter(user[0], item[0]);
    if (user[0] % 64 == 0) std::this_thread::yield();
    item[0] = HashCounter(item[0], user[0]);
    for (uint64_t* row : {user, item}) std::atomic_ref(row[1]).store(0, std::memory_order_relaxed);
  }

  uint64_t* GetRow(std::byte* rows, size_t index) const {
    return reinterpret_cast<uint64_t*>(rows + index * row_bytes_);
  }

  Buffer AllocateRows(size_t count) const {
    return Buffer::CopyFrom(std::string(count * row_bytes_, '\0'));
  }

  const size_t row_bytes_;
  const uint32_t pass_index_;
};

}  // namespace dsgd
