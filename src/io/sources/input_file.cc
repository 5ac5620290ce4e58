#include "io/sources/input_file.h"

#include <arrow/buffer.h>
#include <arrow/io/buffered.h>
#include <arrow/io/compressed.h>

#include <algorithm>

#include "io/sources/file_system.h"

namespace dsgd {
namespace {

FileFormat DetectFormat(arrow::io::RandomAccessFile& file, const std::string& location) {
  if (HasParquetName(location)) return FileFormat::kParquet;
  // More than the magic number, since an S3 error reply has to fit in the buffer of the read.
  constexpr int64_t kProbeBytes = 4096;
  const std::string magic =
      GetValueOrThrow(file.ReadAt(0, kProbeBytes), location, kInvalid)->ToString();
  if (magic.starts_with("PAR1")) return FileFormat::kParquet;
  return magic.starts_with("\x1f\x8b") ? FileFormat::kGzipCsv : FileFormat::kCsv;
}

}  // namespace

InputFile InputFile::Open(const std::string& location, const AllowedRoots& roots) {
  const auto file = GetValueOrThrow(OpenFileSystem(location, roots).OpenFile(), location, kInvalid);
  const uint64_t size = GetValueOrThrow(file->GetSize(), location, kInvalid);
  return {location, file, size, DetectFormat(*file, location)};
}

std::string InputFile::ReadTextWindow(uint64_t offset) const {
  std::string text;
  TextStream(*this, offset).Read(kTextWindowBytes, text);
  return text;
}

TextStream::TextStream(const InputFile& file, uint64_t begin, uint64_t end)
    : location_(file.location) {
  const bool is_gzip = file.format == FileFormat::kGzipCsv;
  remaining_bytes_ = (is_gzip ? end : std::min(end, file.size)) - begin;
  const auto offset = static_cast<int64_t>(begin);
  stream_ = stored_ =
      GetValueOrThrow(arrow::io::RandomAccessFile::GetStream(file.content, is_gzip ? 0 : offset,
                                                             static_cast<int64_t>(file.size)),
                      location_, kInvalid);
  if (!is_gzip) return;
  codec_ = GetValueOrThrow(arrow::util::Codec::Create(arrow::Compression::GZIP), location_);
  arrow::MemoryPool* pool = arrow::system_memory_pool();
  // The decompressor reads 64 KB at a time, which is too little for an S3 request.
  stored_ = GetValueOrThrow(arrow::io::BufferedInputStream::Create(kTextReadBytes, pool, stored_),
                            location_, kInvalid);
  stream_ = GetValueOrThrow(arrow::io::CompressedInputStream::Make(codec_.get(), stored_, pool),
                            location_, kInvalid);
  ThrowIfFailed(stream_->Advance(offset), location_, kInvalid);
}

bool TextStream::Read(uint64_t count, std::string& text) {
  const size_t old_size = text.size();
  const auto requested_size = static_cast<int64_t>(std::min(count, remaining_bytes_));
  text.resize(old_size + requested_size);
  const uint64_t size =
      GetValueOrThrow(stream_->Read(requested_size, text.data() + old_size), location_, kInvalid);
  text.resize(old_size + size);
  remaining_bytes_ -= size;
  if (size < count && !text.empty() && !text.ends_with('\n')) text += '\n';
  return size == count;
}

uint64_t TextStream::GetStoredPosition() const {
  return GetValueOrThrow(stored_->Tell(), location_, kInvalid);
}

}  // namespace dsgd
