#include "io/sources/file_list.h"

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/json.h"
#include "io/sources/file_system.h"

namespace dsgd {
namespace {

using proto::input::FileListEntry;

// An unknown key could describe deleted rows, so it is an error.
FileListEntry ParseEntry(const Json& file) {
  FileListEntry entry;
  for (const auto& [name, values] : file.items()) {
    if (name == "path") continue;
    if (name != "partition_values" || !values.is_object()) {
      throw Error(kInvalid, "a file has the {} {:?}; expected path and the object partition_values",
                  values.type_name(), name);
    }
    for (const auto& [key, value] : values.items()) {
      auto& partition = *entry.add_partition_values();
      partition.set_key(key);
      partition.set_value(value.is_string() ? value.get<std::string>() : value.dump());
    }
  }
  return entry;
}

FileList ParseFileList(const Json& json, const std::filesystem::path& directory,
                       const AllowedRoots& roots) {
  const Json& files = json.at("files");
  if (!files.is_array() || files.empty()) {
    throw Error(kInvalid, "the list has no data files; expected a non-empty array in \"files\"");
  }
  FileList list;
  for (const Json& file : files) {
    auto path = file.at("path").get<std::string>();
    ValidateLocation(path);
    if (!IsS3Location(path)) path = directory / path;
    if (!list.emplace(ResolveLocation(path, roots), ParseEntry(file)).second) {
      throw Error(kInvalid, "{} is listed more than once", path);
    }
  }
  return list;
}

}  // namespace

TableSnapshot ReadFileList(const std::string& location, const AllowedRoots& roots) {
  const std::string text = ReadWholeFile(location, roots);
  try {
    const Json json = ParseJsonText(text);
    FileList files = ParseFileList(json, std::filesystem::path(location).parent_path(), roots);
    return {std::move(files), json.value("columns", std::vector<std::string>())};
  } catch (const Json::exception& error) {
    throw Error(kInvalid, R"({}: expected {{"files": [{{"path": ...}}, ...]}}: {:?})", location,
                std::string_view(error.what()));
  } catch (const Error& error) {
    const bool is_malformed = error.GetCode() == ErrorCode::kInvalidArgument;
    throw Error(is_malformed ? kInvalid : error.GetCode(), "{}: {}", location, error.what());
  }
}

}  // namespace dsgd
