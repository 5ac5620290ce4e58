// An open input file, and its decompressed text. Malformed content is kInvalidInput.
#pragma once

#include <arrow/io/type_fwd.h>
#include <arrow/util/compression.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "io/input_source.h"

namespace dsgd {

// A file's layout and its row boundaries are inferred from this much text.
inline constexpr uint64_t kTextWindowBytes = uint64_t{128} << 10;
inline constexpr uint64_t kTextReadBytes = uint64_t{2} << 20;

enum class FileFormat : uint8_t { kParquet, kCsv, kCompressedCsv };

inline bool HasParquetName(const std::string& location) { return location.ends_with(".parquet"); }

struct InputFile {
  // The name or else the first bytes give the format.
  static InputFile Open(const std::string& location, const AllowedRoots& roots);

  // Returns up to kTextWindowBytes of text, as TextStream::Read does.
  std::string ReadTextWindow(uint64_t offset) const;

  std::string location;
  std::shared_ptr<arrow::io::RandomAccessFile> content;
  uint64_t size = 0;  // As stored.
  FileFormat format = FileFormat::kParquet;
  arrow::Compression::type compression = arrow::Compression::UNCOMPRESSED;  // Of kCompressedCsv.
};

// Throws an error that names the format if `head`, the start of a file's text, is plainly no CSV.
void RejectOtherFormats(std::string_view head, const std::string& location);

// The text of a file from `begin` to `end`, or to the end of the file if that is earlier.
class TextStream {
 public:
  // `file` must outlive this object.
  TextStream(const InputFile& file, uint64_t begin, uint64_t end = UINT64_MAX);

  // Appends up to `count` bytes to `text`. At the end of the range, it terminates the last row and
  // returns false.
  bool Read(uint64_t count, std::string& text);

  // The stored bytes consumed so far.
  uint64_t GetStoredPosition() const;

 private:
  // Returns the number of bytes, which is less than the size of `output` only at the file's end.
  uint64_t Decompress(std::span<char> output);

  const std::string& location_;
  std::shared_ptr<arrow::io::InputStream> stored_;
  std::shared_ptr<arrow::util::Decompressor> decompressor_;  // Null for plain text.
  std::shared_ptr<arrow::Buffer> compressed_;
  std::span<const uint8_t> pending_;  // The part of compressed_ that is not yet decompressed.
  uint64_t remaining_bytes_ = 0;
};

}  // namespace dsgd
