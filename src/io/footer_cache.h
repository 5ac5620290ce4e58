// The parsed footers of the files that a source has read last, which their splits share.
#pragma once

#include <algorithm>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <string>

namespace dsgd {

struct ParquetFooter;  // See io/sources/parquet_reader.cc.

// Thread-safe.
class FooterCache {
 public:
  using Footer = std::shared_ptr<const ParquetFooter>;

  // `key` names one version of a file. Concurrent calls with one key wait for one `read_footer`.
  Footer GetFooter(const std::string& key, const std::function<Footer()>& read_footer) {
    const std::shared_ptr<Entry> entry = GetEntry(key);
    const std::lock_guard lock(entry->mutex);
    if (!entry->footer) entry->footer = read_footer();
    return entry->footer;
  }

 private:
  // A worker takes its splits in the order of the listing.
  static constexpr size_t kMaxEntryCount = 4;

  struct Entry {
    std::mutex mutex;
    Footer footer;
  };
  using KeyedEntry = std::pair<std::string, std::shared_ptr<Entry>>;

  std::shared_ptr<Entry> GetEntry(const std::string& key) {
    const std::lock_guard lock(mutex_);
    const auto position = std::ranges::find(entries_, key, &KeyedEntry::first);
    if (position == entries_.end()) {
      entries_.emplace_front(key, std::make_shared<Entry>());
    } else {
      entries_.splice(entries_.begin(), entries_, position);
    }
    if (entries_.size() > kMaxEntryCount) entries_.pop_back();
    return entries_.front().second;
  }

  std::mutex mutex_;
  std::list<KeyedEntry> entries_;  // The most recently used first.
};

}  // namespace dsgd
