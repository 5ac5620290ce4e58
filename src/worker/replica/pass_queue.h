// The passes that a worker's replicas may still have to run, and what it knows of late replicas
// (journal/design/late-replicas.md).
#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "base/buffer.h"
#include "model/pass.h"
#include "protocol/placement.h"

namespace dsgd {

// A pass that the coordinator has released.
struct PassOrder {
  PassSpec spec;
  Buffer encoded_spec;
  bool is_checkpoint = false;
};

// It keeps the uncommitted passes, and always the newest one. The pointers that it returns are null
// if there is no such pass, and valid until the next change.
class PassQueue {
 public:
  // Ignores a pass that it has.
  void AddPass(PassOrder order) {
    const uint32_t index = order.spec.index;
    if (!orders_.contains(index)) orders_[index] = std::move(order);
    DropCommittedPasses();
  }
  void SetLag(PassLag lag) {
    lag_ = std::move(lag);
    DropCommittedPasses();
  }

  const PassLag& GetLag() const { return lag_; }
  const PassOrder* FindPass(uint32_t index) const {
    const auto entry = orders_.find(index);
    return entry == orders_.end() ? nullptr : &entry->second;
  }
  const PassOrder* GetOldestPass() const {
    return orders_.empty() ? nullptr : &orders_.begin()->second;
  }
  const PassOrder* GetNewestPass() const {
    return orders_.empty() ? nullptr : &orders_.rbegin()->second;
  }

 private:
  void DropCommittedPasses() {
    while (orders_.size() > 1 && orders_.begin()->first < lag_.first_uncommitted_pass())
      orders_.erase(orders_.begin());
  }

  std::map<uint32_t, PassOrder> orders_;  // By index.
  PassLag lag_;
};

}  // namespace dsgd
