#include "io/input_partitions.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <ranges>

#include "base/proto.h"
#include "io/split.pb.h"
#include "io/synthetic/synthetic_spec.h"

namespace dsgd {
namespace {

using proto::input::SplitDescriptor;

// It clears what ingest applies to cached rows, so a new option is part of the key by default.
std::string DescribeReadOptions(InputOptions options, Objective objective) {
  for (auto* inputs : {&options.inputs, &options.validation_inputs, &options.user_groups})
    inputs->clear();
  for (auto* time : {&options.since, &options.until, &options.validation_after, &options.half_life})
    time->reset();
  options.min_user_pairs = options.min_item_pairs = 0;
  options.exclude_user_file.reset();
  options.ratings = {.neutral_rating = options.ratings.neutral_rating};
  return Json::array({options, options.is_value_optional, static_cast<int>(objective)})
      .dump(-1, ' ', false, Json::error_handler_t::replace);
}

// It clears what depends on the other files of the listing, and does not affect this file's rows.
std::string DescribeFileVersion(SplitDescriptor split) {
  split.clear_end();
  split.clear_input_directory_size();
  split.clear_entity_tag();          // file_version has it.
  split.clear_previous_locations();  // See SplitSummary::depends_on_other_files.
  // A CSV file without a header is checked more strictly if the layout was taken from it.
  if (auto& layout = *split.mutable_layout(); !layout.location().empty()) {
    layout.set_location(!layout.has_names() && layout.location() == split.location() ? "this"
                                                                                     : "other");
  }
  return split.SerializeAsString();
}

// Returns the fields that select the partition. A whole descriptor takes kilobytes once it is
// parsed.
SplitDescriptor CopyPartitionFields(const SplitDescriptor& split) {
  SplitDescriptor copy;
  copy.set_location(split.location());
  copy.set_modified_at_ns(split.modified_at_ns());
  copy.set_is_rating(split.is_rating());
  copy.set_is_group(split.is_group());
  copy.set_input_directory_size(split.input_directory_size());
  copy.mutable_layout()->set_location(split.layout().location());
  if (split.has_time_key()) copy.set_time_key(split.time_key());
  return copy;
}

struct File {
  SplitDescriptor descriptor;  // From CopyPartitionFields.
  Digest version;
  std::vector<InputSplit*> splits;
};

// Returns the files and generated days that have a version. The splits of one are consecutive.
std::vector<File> ListVersionedFiles(Objective objective, InputListing& listing) {
  std::vector<File> files;
  bool has_version = false;
  for (InputSplit& split : listing.splits) {
    const auto descriptor = ParseProto<SplitDescriptor>(split.descriptor);
    if (descriptor.begin() == 0) {
      const std::string& location = descriptor.location();
      has_version = IsSyntheticInput(location) ? ParseSyntheticSpec(location, objective).HasDays()
                                               : !descriptor.file_version().empty();
      if (has_version)
        files.push_back(
            {CopyPartitionFields(descriptor), Digest::Compute(DescribeFileVersion(descriptor))});
    }
    if (has_version) files.back().splits.push_back(&split);
  }
  return files;
}

// Each `level` merges partitions further. Names of later times tend to be larger.
std::string GetPartitionName(const SplitDescriptor& split, int level) {
  constexpr int kMaxDirectoryLevel = 3;
  constexpr int64_t kNanosecondsPerDay = kMicrosecondsPerDay * 1000;
  if (IsSyntheticInput(split.location())) return split.location();
  if (split.has_time_key()) return split.time_key();
  if (level > kMaxDirectoryLevel)
    return fmt::format("{:08}", split.modified_at_ns() / kNanosecondsPerDay);
  std::string_view name = split.location();
  for (int count = 0; count <= level && name.rfind('/') != std::string_view::npos &&
                      name.rfind('/') > split.input_directory_size();
       ++count) {
    name = name.substr(0, name.rfind('/'));
  }
  return std::string(name);
}

using FilesByPartition = std::map<std::string, std::vector<const File*>, std::greater<>>;

FilesByPartition GroupFiles(const std::vector<File>& files) {
  constexpr int kLevelCount = 5;
  FilesByPartition partitions;
  for (int level = 0; level < kLevelCount; ++level) {
    partitions.clear();
    for (const File& file : files) {
      const SplitDescriptor& split = file.descriptor;
      partitions[fmt::format("{}\n{}{}{}{}", GetPartitionName(split, level),
                             file.splits[0]->is_validation, split.is_rating(), split.is_group(),
                             split.layout().location())]
          .push_back(&file);
    }
    if (partitions.size() <= kMaxPartitionCount) break;
  }
  return partitions;
}

}  // namespace

void AssignPartitions(const InputOptions& options, Objective objective, InputListing& listing) {
  const std::vector<File> files = ListVersionedFiles(objective, listing);
  const FilesByPartition partitions = GroupFiles(files);
  InputOptions play_options = options;
  play_options.ratings = {};
  InputOptions rating_options = GetRatingsOptions(options);
  rating_options.ratings.neutral_rating = options.ratings.neutral_rating;
  std::map<std::string, int> key_counts;  // Equal inputs have equal partitions.
  for (const auto& [name, members] : partitions | std::views::take(kMaxPartitionCount)) {
    const SplitDescriptor& first = members[0]->descriptor;
    const bool is_validation = members[0]->splits[0]->is_validation;
    std::string text = DescribeReadOptions(first.is_group()    ? GetUserGroupOptions(options)
                                           : first.is_rating() ? rating_options
                                                               : play_options,
                                           objective);
    for (const File* file : members) {
      text += file->version.ToHex();
      for (InputSplit* split : file->splits) split->partition = listing.partitions.size();
    }
    text += is_validation ? "validation" : "training";
    const int occurrence = key_counts[text]++;
    text += std::to_string(occurrence);
    listing.partitions.push_back({.key = Digest::Compute(text).ToHex(),
                                  .layout_location = first.layout().location(),
                                  .is_validation = is_validation,
                                  .is_rating = first.is_rating(),
                                  .is_group = first.is_group()});
  }
}

}  // namespace dsgd
