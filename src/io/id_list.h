// A list of ids, such as the file of --exclude-file (journal/design/id-lists.md).
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/content_reader.h"
#include "io/input_source.h"

namespace dsgd {

// It is valid during one visit.
struct ListEntry {
  uint64_t number = 0;  // Of its line or array element, from 1.
  std::string_view text;
  IdView id;
  // What `text` would be under other rules: taken literally, split into columns, and so on.
  std::vector<std::string> other_readings;
  bool may_be_header = false;

  uint64_t ComputeDigestTerm() const;
};

struct IdList {
  enum class Format : uint8_t {
    kLines,      // Each line is a CSV field.
    kJson,       // An array of the ids' exact texts.
    kArguments,  // CSV fields, each of which ends with a NUL byte.
  };

  // Opens one version of a regular file or an S3 object. One named *.ids.json is JSON. Throws
  // kNotFound or kIo if this machine cannot read it. Each visit reads the content again, except
  // that of a small object, and throws kIo if it has changed. It ignores lines appended to a file.
  static IdList Open(const std::string& location, const AllowedRoots& roots);
  // As Open, but it holds the content in memory, so that it may be a pipe.
  static IdList ReadOnce(const std::string& location);
  static IdList FromArguments(std::string option, const std::vector<std::string>& arguments);

  // For the result of Open. The result of Decode loads the blobs one at a time, for each visit.
  void Encode(const std::function<void(Buffer)>& consume_blob) const;
  static IdList Decode(size_t blob_count, std::function<Buffer(size_t)> load_blob);

  // Takes the job's rules for CSV ids.
  void ApplyOptions(const InputOptions& options);

  // These throw kInvalidInput if the list is malformed or is not UTF-8 text.
  std::vector<std::string> ListTexts() const;  // The entries as they are written.
  void VisitEntries(const std::function<void(const ListEntry&)>& visit) const;
  uint64_t ComputeDigest() const;  // 1 plus the term of each entry, so their order is irrelevant.

  // Throws kInvalidInput with the position and text of `entry`, followed by `cause`.
  [[noreturn]] void RefuseEntry(const ListEntry& entry, std::string_view cause) const;

  std::string name;  // A location or an option.
  std::string content;
  Format format = Format::kLines;
  Quoting quoting = Quoting::kStandard;
  bool has_literal_ids = false;
  std::string user_column;  // As in InputOptions, or empty.
  // If set, returns whether an entry's text is known to be an id as it is written.
  std::function<bool(std::string_view)> is_exact_id;
  ContentReader read_content;  // If set, it replaces `content`.
};

// Returns the location under which workers read a list. Throws kInvalidArgument if it names a
// pipe, a device or a file descriptor, which would be another file in each process.
std::string MakeSharedListLocation(const std::string& location);

}  // namespace dsgd
