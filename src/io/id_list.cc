#include "io/id_list.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <utf8_validity.h>

#include <algorithm>
#include <filesystem>
#include <utility>

#include "base/error.h"
#include "base/hash.h"
#include "io/arrow_library.h"
#include "io/csv_id.h"
#include "io/id_spelling.h"
#include "io/json_array_parser.h"
#include "io/location.h"
#include "io/pinned_path.h"

namespace dsgd {
namespace {

constexpr size_t kMaxReportedEntryBytes = 80;

[[noreturn]] void ThrowReadError(const std::string& location) {
  const int number = errno;
  throw Error(number == ENOENT || number == ENOTDIR ? ErrorCode::kNotFound : ErrorCode::kIo,
              "cannot read {}: {}", location, std::generic_category().message(number));
}

[[noreturn]] void RefuseFileType(const std::string& location, bool is_directory, ErrorCode code) {
  throw Error(code, "{} is {}; save the list of ids as one regular file", location,
              is_directory ? "a directory"
                           : "a pipe, a device or a file descriptor, but a job reads its lists "
                             "more than once");
}

// Passes the content of `list` in blocks of whole characters.
void VisitUtf8Blocks(const IdList& list, const BlockVisitor& visit) {
  constexpr size_t kMaxCharacterBytes = 4;
  constexpr size_t kMaxBlockBytes = 65536;
  std::string text;
  uint64_t line_count = 0;
  const auto require_size = [&](size_t max_size) {
    if (text.size() <= max_size) return;
    throw Error(ErrorCode::kInvalidInput,
                "{}, line {}: the file is not UTF-8 text; save it as UTF-8 with one id per line, "
                "and neither compressed nor as Parquet",
                list.name, line_count + 1);
  };
  const auto add_bytes = [&](std::string_view bytes) {
    for (size_t offset = 0; offset < bytes.size(); offset += kMaxBlockBytes) {
      text.append(bytes.substr(offset, kMaxBlockBytes));
      const std::string_view valid = std::string_view(text).substr(
          0, std::min(utf8_range::SpanStructurallyValid(text), text.find('\0')));
      line_count += std::ranges::count(valid, '\n');
      require_size(valid.size() + kMaxCharacterBytes - 1);
      visit(valid);
      text.erase(0, valid.size());
    }
  };
  list.read_content ? list.read_content(add_bytes) : add_bytes(list.content);
  require_size(0);
}

// Calls visit(lines, text) for consecutive parts of the content, without the line break between two
// parts. `text` has `lines` and at least the next kMaxIdBytes of the content, if there are as many.
void VisitLineParts(const IdList& list, const auto& visit) {
  std::string text;
  size_t begin = 0;
  VisitUtf8Blocks(list, [&](std::string_view block) {
    text.append(block);
    const size_t end = text.size() - std::min(text.size(), kMaxIdBytes);
    const size_t last_break = std::string_view(text).substr(begin, end - begin).rfind('\n');
    const size_t size = std::exchange(begin, end) + last_break;  // No line break precedes `begin`.
    if (last_break == std::string_view::npos) return;
    visit(std::string_view(text).substr(0, size), std::string_view(text));
    text.erase(0, size + 1);
    begin -= size + 1;
  });
  visit(std::string_view(text), std::string_view(text));
}

// One version of an open local file.
class ListFile {
 public:
  // Takes over `descriptor`, which is the result of opening `location`.
  ListFile(int descriptor, const std::string& location, bool allows_pipe)
      : descriptor_(descriptor) {
    if (descriptor < 0) ThrowReadError(location);
    closer_ = MakeReleaseHandle([descriptor] { close(descriptor); });
    if (fstat(descriptor, &status_) != 0) ThrowReadError(location);
    if (S_ISDIR(status_.st_mode) || (!S_ISREG(status_.st_mode) && !allows_pipe))
      RefuseFileType(location, S_ISDIR(status_.st_mode), ErrorCode::kInvalidInput);
    location_ = location;
  }

  std::string ReadContent() const {
    std::string content;
    content.reserve(status_.st_size + kBlockBytes);
    while (AppendFirstReading(content.size(), content)) continue;
    return content;
  }

  // Reads the file once. Its content then decides whether it has changed, so neither a new
  // modification time nor appended lines affect VisitBlocks.
  void RecordContent() {
    std::string block;
    for (uint64_t offset = 0; AppendFirstReading(offset, block); block.clear()) {
      blocks_.push_back({offset, block.size(), HashBytes(block.data(), block.size())});
      offset += block.size();
    }
  }

  void VisitBlocks(const BlockVisitor& visit) const {
    std::string text;
    for (const Block& block : blocks_) {
      text.clear();
      AppendBytes(block.offset, block.size, text);
      if (HashBytes(text.data(), text.size()) != block.hash) ThrowChangeError();
      visit(text);
    }
  }

 private:
  static constexpr size_t kBlockBytes = 65536;

  struct Block {
    uint64_t offset;
    size_t size;
    uint64_t hash;
  };

  [[noreturn]] void ThrowChangeError() const {
    throw Error(ErrorCode::kIo, "{} has changed while it was read", location_);
  }

  // Returns the appended bytes, of which there are at most `max_size`. A pipe ignores `offset`.
  std::string_view AppendBytes(uint64_t offset, size_t max_size, std::string& text) const {
    const size_t size = text.size();
    text.resize(size + max_size);
    size_t total_count = 0;
    while (total_count < max_size) {
      char* const target = &text[size + total_count];
      const ssize_t count = S_ISREG(status_.st_mode)
                                ? pread(descriptor_, target, max_size - total_count,
                                        static_cast<off_t>(offset + total_count))
                                : read(descriptor_, target, max_size - total_count);
      if (count == 0) break;
      if (count > 0)
        total_count += count;
      else if (errno != EINTR)
        ThrowReadError(location_);
    }
    text.resize(size + total_count);
    return std::string_view(text).substr(size);
  }

  // Returns false at the end of the file.
  bool AppendFirstReading(uint64_t offset, std::string& text) const {
    const bool has_bytes = !AppendBytes(offset, kBlockBytes, text).empty();
    struct stat after{};
    if (fstat(descriptor_, &after) != 0) ThrowReadError(location_);
    if (S_ISREG(status_.st_mode) &&
        (after.st_size != status_.st_size || after.st_mtim.tv_sec != status_.st_mtim.tv_sec ||
         after.st_mtim.tv_nsec != status_.st_mtim.tv_nsec)) {
      ThrowChangeError();
    }
    return has_bytes;
  }

  int descriptor_;
  ReleaseHandle closer_;
  std::string location_;
  struct stat status_{};
  std::vector<Block> blocks_;
};

ListFile OpenRegularFile(const std::string& location, const AllowedRoots& roots) {
  // Opening a named pipe would otherwise wait for a writer.
  constexpr int kFlags = O_RDONLY | O_NONBLOCK;
  if (roots.empty())
    return {open(location.c_str(), kFlags | O_CLOEXEC), location, /*allows_pipe=*/false};
  const PinnedPath path(ResolveLocation(location, roots));
  return {path.OpenEntry(kFlags), location, /*allows_pipe=*/false};
}

ContentReader OpenObject(const std::string& location, const AllowedRoots& roots) {
  try {
    return GetArrowLibrary().open_object(location, roots);
  } catch (const Error& error) {
    if (error.GetCode() != ErrorCode::kNotFound) throw;
    throw Error(ErrorCode::kNotFound, "{} is no object; a list of ids cannot be a prefix",
                location);
  }
}

IdList::Format GetFormat(const std::string& location) {
  return location.ends_with(".ids.json") ? IdList::Format::kJson : IdList::Format::kLines;
}

IdList CreateList(const std::string& location, ContentReader read_content) {
  return {.name = location, .format = GetFormat(location), .read_content = std::move(read_content)};
}

// Calls visit(number, text, context) for each entry that is not empty. `context` has `text` and
// what follows it, as in VisitLineParts.
void VisitTexts(const IdList& list, const auto& visit) {
  uint64_t number = 0;
  const auto visit_next = [&](std::string_view text, std::string_view context) {
    ++number;
    if (!text.empty()) visit(number, text, context);
  };
  const auto visit_lines = [&](std::string_view lines, std::string_view context) {
    for (std::string_view line : absl::StrSplit(lines, '\n')) {
      if (line.ends_with('\r')) line.remove_suffix(1);
      // Concatenated files have a byte order mark on later lines too.
      if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
      for (const std::string_view text : absl::StrSplit(line, '\r')) visit_next(text, context);
    }
  };
  if (list.format == IdList::Format::kJson) {
    JsonArrayParser parser(list.name, [&](std::string_view text) { visit_next(text, text); });
    VisitUtf8Blocks(list, [&](std::string_view block) { parser.ParseBlock(block); });
    parser.Finish();
  } else if (list.format == IdList::Format::kArguments) {
    for (const std::string_view text : absl::StrSplit(list.content, '\0'))
      visit_next(text, list.content);
  } else {
    VisitLineParts(list, visit_lines);
  }
}

bool HasDigit(std::string_view text) { return std::ranges::any_of(text, absl::ascii_isdigit); }

// Reads the entries that are not plain text. A result is valid until the next call.
class EntryParser {
 public:
  explicit EntryParser(const IdList& list) : list_(list) {
    // The separators are those of an input.
    for (const char* separator : {",", ";", "\t", "|", "::", "\x01"})
      column_tokenizers_.emplace_back(separator, Quoting::kBackslash);
  }

  // `context` is as in VisitTexts.
  void ParseEntry(ListEntry& entry, std::string_view context) {
    line_.assign(entry.text).push_back('\n');
    const CsvRow row = tokenizer_.ParseRow(line_);
    if (row.status == CsvRowStatus::kUnclosedQuote && IsClosedOnLaterLine(entry.text, context))
      list_.RefuseEntry(entry,
                        "starts an id with a line break; give it in a file named *.ids.json");
    const CsvField field = IsOneField(row) ? row.fields[0] : CsvField{entry.text};
    CsvIdParser parser(/*is_numeric=*/!list_.has_literal_ids);
    if (parser.DetectRoundedFloat(field)) {
      list_.RefuseEntry(entry,
                        "is a float that may have lost digits; write ids as integers, or in quotes "
                        "if they are text");
    }
    // A comma may start a second column.
    entry.id = field.text.find(',') == field.text.npos ? parser.ParseId(field)
                                                       : IdView::FromText(field.text);
    id_text_ = entry.id.ToText();
    AddReading(entry.text, entry);
    if (const CsvRow other = backslash_tokenizer_.ParseRow(line_); IsOneField(other))
      AddReading(other.fields[0].text, entry);
    const std::string visible = ReplaceInvisibleSpaces(field.text);
    if (visible != field.text) AddReading(TrimCharacters(visible, " "), entry);
    if (field.is_quoted) return AddReading(RemoveFraction(field.text), entry);
    for (CsvTokenizer& tokenizer : column_tokenizers_) {
      for (const CsvField& column : tokenizer.ParseRow(line_).fields)
        AddColumn(ReplaceInvisibleSpaces(column.text), entry);
    }
    if (visible.starts_with('[') || visible.starts_with('{')) {  // As in JSON.
      for (const std::string_view text : absl::StrSplit(visible, '"')) AddColumn(text, entry);
    }
    // Names contain spaces too, but seldom after a digit.
    if (const std::string word = visible.substr(0, visible.find(' ')); HasDigit(word))
      AddColumn(word, entry);
  }

 private:
  bool IsOneField(const CsvRow& row) const {
    return row.status == CsvRowStatus::kValid && row.text == line_;
  }

  bool IsClosedOnLaterLine(std::string_view text, std::string_view context) {
    const std::string lines =
        std::string(context.substr(text.data() - context.data(), kMaxIdBytes)) + '\n';
    return backslash_tokenizer_.ParseRow(lines).status == CsvRowStatus::kValid;
  }

  std::string RemoveFraction(std::string_view text) const {
    return CsvIdParser(/*is_numeric=*/!list_.has_literal_ids).ParseId({text}).ToText();
  }

  void AddColumn(std::string_view column, ListEntry& entry) const {
    AddReading(RemoveFraction(TrimCharacters(column, " \"'[]{}=")), entry);
  }

  void AddReading(std::string_view text, ListEntry& entry) const {
    if (!text.empty() && text != id_text_ && std::ranges::count(entry.other_readings, text) == 0)
      entry.other_readings.emplace_back(text);
  }

  const IdList& list_;
  CsvTokenizer tokenizer_{std::string(1, '\0'), list_.quoting};
  CsvTokenizer backslash_tokenizer_{std::string(1, '\0'), Quoting::kBackslash};
  std::vector<CsvTokenizer> column_tokenizers_;
  std::string line_;
  std::string id_text_;
};

}  // namespace

uint64_t ListEntry::ComputeDigestTerm() const {
  uint64_t term = id.ComputeHash(MixBits(1));
  for (const std::string& reading : other_readings)
    term += IdView::FromText(reading).ComputeHash(MixBits(2));
  return term;
}

IdList IdList::Open(const std::string& location, const AllowedRoots& roots) {
  if (IsS3Location(location)) return CreateList(location, OpenObject(location, roots));
  const auto file = std::make_shared<ListFile>(OpenRegularFile(location, roots));
  file->RecordContent();
  return CreateList(location, [file](const BlockVisitor& visit) { file->VisitBlocks(visit); });
}

IdList IdList::ReadOnce(const std::string& location) {
  IdList list = CreateList(location, nullptr);
  if (IsS3Location(location)) {
    OpenObject(location, {})([&](std::string_view block) { list.content.append(block); });
  } else {
    const int descriptor = open(location.c_str(), O_RDONLY | O_CLOEXEC);
    list.content = ListFile(descriptor, location, /*allows_pipe=*/true).ReadContent();
  }
  VisitUtf8Blocks(list, [](std::string_view) {});
  return list;
}

IdList IdList::FromArguments(std::string option, const std::vector<std::string>& arguments) {
  IdList list{.name = std::move(option), .format = Format::kArguments};
  for (const std::string& argument : arguments) list.content.append(argument).push_back('\0');
  return list;
}

// The first blob is the name.
void IdList::Encode(const std::function<void(Buffer)>& consume_blob) const {
  constexpr size_t kMinBlobBytes = 8 << 20;
  consume_blob(Buffer::CopyFrom(name));
  std::string bytes;
  VisitUtf8Blocks(*this, [&](std::string_view block) {
    if (bytes.append(block).size() >= kMinBlobBytes)
      consume_blob(Buffer::CopyFrom(std::exchange(bytes, {})));
  });
  if (!bytes.empty()) consume_blob(Buffer::CopyFrom(bytes));
}

IdList IdList::Decode(size_t blob_count, std::function<Buffer(size_t)> load_blob) {
  const std::string name(load_blob(0).AsText());
  return CreateList(name, [blob_count, load = std::move(load_blob)](const BlockVisitor& visit) {
    for (size_t index = 1; index < blob_count; ++index) visit(load(index).AsText());
  });
}

void IdList::ApplyOptions(const InputOptions& options) {
  quoting = options.quoting.value_or(Quoting::kStandard);
  has_literal_ids = options.has_literal_ids;
  user_column = options.user_column.value_or("");
}

std::vector<std::string> IdList::ListTexts() const {
  std::vector<std::string> texts;
  VisitTexts(*this,
             [&](uint64_t, std::string_view text, std::string_view) { texts.emplace_back(text); });
  return texts;
}

void IdList::VisitEntries(const std::function<void(const ListEntry&)>& visit) const {
  EntryParser parser(*this);
  std::optional<std::string> first_text;
  VisitTexts(*this, [&](uint64_t number, std::string_view text, std::string_view context) {
    ListEntry entry{number, text, IdView::FromText(text)};
    if (format != Format::kJson && !IsPlainId(text) && !(is_exact_id && is_exact_id(text)))
      parser.ParseEntry(entry, context);
    if (entry.id.kind == IdKind::kText && entry.id.text.empty()) return;
    if (entry.id.text.size() > kMaxIdBytes)
      RefuseEntry(entry, fmt::format("exceeds the limit of {} bytes for an id", kMaxIdBytes));
    if (format == Format::kLines) {
      if (!first_text) first_text = text;
      entry.may_be_header = text == *first_text && !HasDigit(text);
    }
    visit(entry);
  });
}

uint64_t IdList::ComputeDigest() const {
  uint64_t digest = 1;
  VisitEntries([&](const ListEntry& entry) { digest += entry.ComputeDigestTerm(); });
  return digest;
}

void IdList::RefuseEntry(const ListEntry& entry, std::string_view cause) const {
  throw Error(ErrorCode::kInvalidInput, "{}, {} {}: {:?} {}", name,
              format == Format::kLines ? "line" : "entry", entry.number,
              entry.text.substr(0, kMaxReportedEntryBytes), cause);
}

std::string MakeSharedListLocation(const std::string& location) {
  std::string result = MakeAbsoluteLocation(location);
  if (IsS3Location(result)) return result;
  std::error_code ignored;  // The file need not exist on this machine.
  const std::string path = std::filesystem::path(result).lexically_normal();
  if (path == "/dev/stdin" || path.starts_with("/dev/fd/") || path.starts_with("/proc/") ||
      std::filesystem::is_other(result, ignored)) {
    RefuseFileType(location, /*is_directory=*/false, ErrorCode::kInvalidArgument);
  }
  return result;
}

}  // namespace dsgd
