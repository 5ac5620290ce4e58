#include "io/sources/input_file.h"

#include <arrow/buffer.h>

#include <algorithm>
#include <array>
#include <regex>

#include "io/sources/file_system.h"

namespace dsgd {
namespace {

struct OtherFormat {
  std::string_view prefix;
  std::string_view description;
};

constexpr auto kOtherFormats = std::to_array<OtherFormat>({
    {"\xFF\xFE", "UTF-16 text"},
    {"\xFE\xFF", "UTF-16 text"},
    {"%%MatrixMarket", "Matrix Market"},
    {"PK\x03\x04", "a ZIP archive or an Excel workbook"},
    {"\3757zXZ", "compressed with xz"},
    {"Obj\x01", "Avro"},
    {"ARROW1", "Arrow IPC (Feather)"},
});

arrow::Compression::type DetectCompression(std::string_view magic) {
  if (magic.starts_with("\x1f\x8b")) return arrow::Compression::GZIP;
  if (magic.starts_with("\x28\xB5\x2F\xFD")) return arrow::Compression::ZSTD;
  // A skippable frame, which pzstd writes first, has a magic number from 0x184D2A50 to 0x184D2A5F.
  if (magic.size() >= 4 && (magic[0] & 0xF0) == 0x50 && magic.substr(1, 3) == "\x2A\x4D\x18")
    return arrow::Compression::ZSTD;
  // The block size is followed by the marker of a block, or of the end of the stream.
  if (magic.starts_with("BZh") && magic.size() > 4 &&
      (magic.substr(4).starts_with("1AY&SY") || magic.substr(4).starts_with("\x17rE8P\x90"))) {
    return arrow::Compression::BZ2;
  }
  return arrow::Compression::UNCOMPRESSED;
}

std::string_view FindOtherFormat(std::string_view head) {
  for (const auto& [prefix, description] : kOtherFormats) {
    if (head.starts_with(prefix)) return description;
  }
  static const std::regex json_start(R"(^\s*(\[\s*\{|\{\s*"))");
  if (std::regex_search(std::string(head.substr(0, 64)), json_start)) return "JSON or JSON Lines";
  return head.find('\0') == std::string_view::npos ? "" : "binary (NUL bytes)";
}

}  // namespace

InputFile InputFile::Open(const std::string& location, const AllowedRoots& roots) {
  const auto content =
      GetValueOrThrow(OpenFileSystem(location, roots).OpenFile(), location, kInvalid);
  const uint64_t size = GetValueOrThrow(content->GetSize(), location, kInvalid);
  if (HasParquetName(location)) return {location, content, size, FileFormat::kParquet};
  // More than the magic number, since an S3 error reply has to fit in the buffer of the read.
  constexpr int64_t kProbeBytes = 4096;
  const std::string magic =
      GetValueOrThrow(content->ReadAt(0, kProbeBytes), location, kInvalid)->ToString();
  if (magic.starts_with("PAR1")) return {location, content, size, FileFormat::kParquet};
  const auto compression = DetectCompression(magic);
  const bool is_plain = compression == arrow::Compression::UNCOMPRESSED;
  return {location, content, size, is_plain ? FileFormat::kCsv : FileFormat::kCompressedCsv,
          compression};
}

void RejectOtherFormats(std::string_view head, const std::string& location) {
  constexpr std::string_view kUtf8Mark = "\xEF\xBB\xBF";
  if (head.starts_with(kUtf8Mark)) head.remove_prefix(kUtf8Mark.size());
  const std::string_view format = FindOtherFormat(head);
  if (format.empty()) return;
  throw Error(kInvalid,
              "{}: the file is {}; convert it to Parquet, or UTF-8 CSV (plain, gzip, Zstandard or "
              "bzip2)",
              location, format);
}

std::string InputFile::ReadTextWindow(uint64_t offset) const {
  std::string text;
  TextStream(*this, offset).Read(kTextWindowBytes, text);
  return text;
}

TextStream::TextStream(const InputFile& file, uint64_t begin, uint64_t end)
    : location_(file.location) {
  const bool is_compressed = file.format == FileFormat::kCompressedCsv;
  remaining_bytes_ = (is_compressed ? end : std::min(end, file.size)) - begin;
  const auto offset = static_cast<int64_t>(begin);
  stored_ = GetValueOrThrow(
      arrow::io::RandomAccessFile::GetStream(file.content, is_compressed ? 0 : offset,
                                             static_cast<int64_t>(file.size)),
      location_, kInvalid);
  if (!is_compressed) return;
  const auto codec = GetValueOrThrow(arrow::util::Codec::Create(file.compression), location_);
  decompressor_ = GetValueOrThrow(codec->MakeDecompressor(), location_);
  std::string skipped(std::min<uint64_t>(begin, kTextReadBytes), '\0');
  for (uint64_t position = 0; position < begin; position += skipped.size())
    Decompress(std::span(skipped).first(std::min(skipped.size(), begin - position)));
}

// Arrow's CompressedInputStream does not reset its decompressor after an empty bzip2 stream.
uint64_t TextStream::Decompress(std::span<char> output) {
  uint64_t size = 0;
  while (size < output.size()) {
    if (pending_.empty()) {
      compressed_ = GetValueOrThrow(stored_->Read(kTextReadBytes), location_, kInvalid);
      pending_ = compressed_->span_as<uint8_t>();
    }
    if (decompressor_->IsFinished()) {
      if (pending_.empty()) break;
      ThrowIfFailed(decompressor_->Reset(), location_);
    }
    const auto result =
        GetValueOrThrow(decompressor_->Decompress(std::ssize(pending_), pending_.data(),
                                                  static_cast<int64_t>(output.size() - size),
                                                  reinterpret_cast<uint8_t*>(output.data() + size)),
                        location_, kInvalid);
    if (result.bytes_read == 0 && result.bytes_written == 0 && !decompressor_->IsFinished())
      throw Error(kInvalid, "{}: Truncated compressed stream", location_);
    pending_ = pending_.subspan(result.bytes_read);
    size += result.bytes_written;
  }
  return size;
}

bool TextStream::Read(uint64_t count, std::string& text) {
  const size_t old_size = text.size();
  const auto requested_size = static_cast<int64_t>(std::min(count, remaining_bytes_));
  text.resize(old_size + requested_size);
  const uint64_t size = decompressor_
                            ? Decompress(std::span(text).subspan(old_size))
                            : GetValueOrThrow(stored_->Read(requested_size, text.data() + old_size),
                                              location_, kInvalid);
  text.resize(old_size + size);
  remaining_bytes_ -= size;
  if (size < count && !text.empty() && !text.ends_with('\n')) text += '\n';
  return size == count;
}

uint64_t TextStream::GetStoredPosition() const {
  return GetValueOrThrow(stored_->Tell(), location_, kInvalid) - pending_.size();
}

}  // namespace dsgd
