// Reads the Parquet parts of a model directory.
#include <arrow/io/interfaces.h>
#include <arrow/memory_pool.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/column_page.h>
#include <parquet/column_reader.h>
#include <parquet/file_reader.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <nlohmann/json.hpp>

#include "base/json.h"
#include "io/arrow_library.h"
#include "io/export/part_writer.h"
#include "io/model_layout.h"
#include "io/model_verification.h"
#include "io/sources/file_system.h"
#include "io/versioned_location.h"

namespace dsgd {
namespace {

enum PartColumn { kIdColumn, kFeaturesColumn, kBiasColumn, kTrendScaleColumn };

// Calls consume(values) until the required column of `reader` ends.
template <typename Reader, typename Consumer>
void ReadColumn(parquet::ColumnReader& reader, const Consumer& consume) {
  std::vector<typename Reader::T> values(4096);
  while (reader.HasNext()) {
    int64_t count = 0;
    dynamic_cast<Reader&>(reader).ReadBatch(values.size(), nullptr, nullptr, values.data(), &count);
    consume(std::span(values.data(), count));
  }
}

IdColumn ReadIds(parquet::ColumnReader& reader) {
  IdColumn ids;
  if (reader.type() == parquet::Type::BYTE_ARRAY) {
    ReadColumn<parquet::ByteArrayReader>(reader, [&](auto values) {
      for (const auto& value : values) ids.Append(IdView::FromText(std::string_view(value)));
    });
  } else {
    const bool is_signed = reader.descr()->sort_order() == parquet::SortOrder::SIGNED;
    ReadColumn<parquet::Int64Reader>(reader, [&](auto values) {
      for (const int64_t value : values) {
        ids.Append(is_signed ? IdView::FromSigned(value) : IdView::FromUnsigned(value));
      }
    });
  }
  return ids;
}

// Copies the values of a page that WriteModelPart wrote. They are its last bytes, and the levels
// before them carry no information, since every list has `rank` values.
void ReadFeaturePage(const parquet::Page& page, std::vector<float>& features) {
  const auto* data_page = dynamic_cast<const parquet::DataPageV1*>(&page);
  if (data_page == nullptr || data_page->encoding() != parquet::Encoding::PLAIN ||
      data_page->num_values() < 0 || data_page->num_values() > page.size() / 4) {
    throw Error(ErrorCode::kCorruption, "the features column has a malformed page");
  }
  features.resize(data_page->num_values());
  const auto bytes = std::as_writable_bytes(std::span(features));
  std::ranges::copy(std::as_bytes(std::span(page.data(), page.size())).last(bytes.size()),
                    bytes.begin());
}

std::vector<float> ReadFloats(parquet::ColumnReader& reader) {
  std::vector<float> floats;
  ReadColumn<parquet::FloatReader>(
      reader, [&](auto values) { floats.insert(floats.end(), values.begin(), values.end()); });
  return floats;
}

std::vector<float> ReadTrendScales(parquet::RowGroupReader& group, size_t row_count) {
  std::vector<float> scales = ReadFloats(*group.Column(kTrendScaleColumn));
  if (scales.size() != row_count ||
      !std::ranges::all_of(scales, [](float scale) { return scale > 0 && std::isfinite(scale); })) {
    throw Error(ErrorCode::kCorruption, "the trend_scale column lacks a positive value for a row");
  }
  return scales;
}

void ScanRowGroup(parquet::RowGroupReader& group, size_t rank, bool has_trend_scales,
                  const std::set<IdView>& needed_ids, const BatchVisitor& visit) {
  const IdColumn ids = ReadIds(*group.Column(kIdColumn));
  size_t needed_count = ids.size();
  while (!needed_ids.empty() && needed_count > 0 && !needed_ids.contains(ids[needed_count - 1])) {
    --needed_count;
  }
  if (needed_count == 0) return;
  const std::vector<float> biases = ReadFloats(*group.Column(kBiasColumn));
  const std::vector<float> trend_scales =
      has_trend_scales ? ReadTrendScales(group, ids.size()) : std::vector<float>();
  const auto pages = group.GetColumnPageReader(kFeaturesColumn);
  std::vector<float> features;
  for (size_t first = 0; first < needed_count;) {
    const auto page = pages->NextPage();
    if (page == nullptr) throw Error(ErrorCode::kCorruption, "the features column ends early");
    ReadFeaturePage(*page, features);
    const size_t row_count = features.size() / rank;
    if (row_count == 0 || features.size() % rank != 0 ||
        first + row_count > std::min(ids.size(), biases.size())) {
      throw Error(ErrorCode::kCorruption, "the columns do not match rank {}", rank);
    }
    visit({&ids, first, features, std::span(biases).subspan(first, row_count),
           has_trend_scales ? std::span(trend_scales).subspan(first, row_count)
                            : std::span<const float>()});
    first += row_count;
  }
}

// Returns whether the id column of a part is known to be intact, and has none of `needed_ids`.
bool LacksAllIds(parquet::ParquetFileReader& reader, Side side, uint32_t part,
                 const std::set<IdView>& needed_ids) {
  const auto checksum = reader.metadata()->key_value_metadata()->Get(kPartIdChecksumKey);
  if (!checksum.ok()) return false;
  PartSummary summary;
  for (int group = 0; group < reader.metadata()->num_row_groups(); ++group) {
    const IdColumn ids = ReadIds(*reader.RowGroup(group)->Column(kIdColumn));
    for (size_t row = 0; row < ids.size(); ++row) {
      if (needed_ids.contains(ids[row])) return false;
    }
    summary.AddIds(ids);
  }
  return *checksum == FormatPartChecksum(summary, side, part);
}

std::string ReadMetadataText(const std::string& directory, const std::vector<std::string>& roots) {
  constexpr int64_t kMaxMetadataFileBytes = 64 << 20;
  const std::string path = ResolveLocation(directory, {}) + "/" + kMetadataFileName;
  const auto file = GetValueOrThrow(OpenFileSystem(path, roots).OpenFile(),
                                    "no model in " + directory, ErrorCode::kNotFound);
  const int64_t size = GetValueOrThrow(file->GetSize(), path);
  if (size > kMaxMetadataFileBytes) {
    throw Error(kInvalid, "{} has {} bytes; the limit is {}", path, size, kMaxMetadataFileBytes);
  }
  return GetValueOrThrow(file->Read(size), path)->ToString();
}

class ModelDirectory : public FactorSource {
 public:
  ModelDirectory(const std::string& location, const std::vector<std::string>& roots)
      : directory_(OpenFileSystem(location)), roots_(roots) {
    const std::string path = directory_.location + "/" + kMetadataFileName;
    const std::string text = ReadMetadataText(location, roots);
    try {
      SetMetadata(ParseJsonText(text));
    } catch (const std::exception& error) {
      throw Error(kInvalid, "invalid {}: {}", path, error.what());
    }
    if (GetPartCount() == 0 || GetPartCount() > kMaxGridSize) {
      throw Error(kInvalid, "invalid {}: grid_size is {}", path, GetPartCount());
    }
    CreateShardHeader(GetMetadata());  // Validates the rank.
    VerifyMetadataChecksum(GetMetadata());
  }

  void ScanPart(Side side, uint32_t part, const std::set<IdView>& needed_ids,
                const BatchVisitor& visit) const override {
    const std::string path = directory_.location + "/" + FindPartPath(GetMetadata(), side, part);
    try {
      const auto reader = OpenPart(path);
      const bool verifies_checksum = HasChecksum(GetMetadata());
      if (!needed_ids.empty() && LacksAllIds(*reader, side, part, needed_ids)) return;
      // The checksum covers the whole part, so no row is skipped.
      const std::set<IdView> no_filter;
      const bool has_trend_scales = GetInfo().HasTrendScales(side);
      PartSummary summary;
      PartSummary trend_summary;
      for (int group = 0; group < reader->metadata()->num_row_groups(); ++group) {
        ScanRowGroup(*reader->RowGroup(group), GetInfo().rank, has_trend_scales,
                     verifies_checksum ? no_filter : needed_ids, [&](const FactorBatch& batch) {
                       if (verifies_checksum) summary.AddRows(batch);
                       trend_summary.AddTrendScales(batch.trend_scales);
                       visit(batch);
                     });
      }
      const auto differs = [&](const char* key, const PartSummary& expected) {
        return reader->metadata()->key_value_metadata()->Get(key).ValueOr("") !=
               FormatPartChecksum(expected, side, part);
      };
      if (verifies_checksum &&
          (differs(kPartChecksumKey, summary) ||
           (has_trend_scales && differs(kPartTrendChecksumKey, trend_summary)))) {
        throw Error(ErrorCode::kCorruption, "the rows do not match the checksum of this part");
      }
    } catch (...) {
      const Error error = GetCurrentError();
      throw Error(error.GetCode(), "{}: {}", path, error.what());
    }
  }

  uint64_t EstimateRowCount(uint32_t part) const override {
    uint64_t row_count = 0;
    try {
      for (const Side side : {Side::kUsers, Side::kItems}) {
        const std::string path =
            directory_.location + "/" + FindPartPath(GetMetadata(), side, part);
        row_count += OpenPart(path)->metadata()->num_rows();
      }
    } catch (const std::exception&) {
      return FactorSource::EstimateRowCount(part);  // ScanPart reports the error.
    }
    return std::min(row_count, GetInfo().dataset.user_count + GetInfo().dataset.item_count);
  }

 private:
  std::unique_ptr<parquet::ParquetFileReader> OpenPart(const std::string& path) const {
    // Column chunks, of about 16 MiB, are read whole. A buffered stream would allocate the size in
    // a corrupt page header, up to 2 GiB, before comparing it with the size of the chunk.
    const parquet::ReaderProperties properties(arrow::system_memory_pool());
    const char* context = GetMetadata().contains("shard")
                              ? "the directory holds only one --shard of the model"
                              : "the model is incomplete or was replaced";
    auto reader = parquet::ParquetFileReader::Open(
        GetValueOrThrow(OpenFileSystem(path, roots_).OpenFile(), context), properties);
    // This also detects a model that was replaced after model.json was read.
    const auto& footer = reader->metadata()->key_value_metadata();
    if (footer == nullptr || footer->Get(kPartDigestKey).ValueOr("") != GetInfo().digest) {
      throw Error(ErrorCode::kCorruption, "the file is not a part of the model with digest {}",
                  GetInfo().digest);
    }
    return reader;
  }

  const FileSystemPath directory_;
  const std::vector<std::string> roots_;
};

}  // namespace

std::string plugin::FindModelDirectory(const std::string& location,
                                       const std::vector<std::string>& roots) {
  const auto versioned = VersionedLocation::Parse(location);
  const std::string root = ResolveLocation(versioned ? versioned->root : location, {});
  const std::string latest_path = root + "/" + kLatestFileName;
  // Any failure counts as absence, since S3 denies the read of a missing object to a client without
  // s3:ListBucket. The read of model.json reports a real one.
  if (!OpenFileSystem(latest_path, roots).OpenFile().ok()) return location;
  // Only the name is used, so that a root can be copied or mounted elsewhere.
  const LatestVersion latest = LatestVersion::Parse(ReadWholeFile(latest_path, roots), latest_path);
  const std::string name = latest.path.substr(latest.path.rfind('/') + 1);
  if (versioned && !versioned->ParseName(name)) {
    throw Error(ErrorCode::kNotFound, "nothing is published to {}: {} names {}, of another pattern",
                location, latest_path, name);
  }
  std::string directory = root + "/" + name;
  const Json metadata =
      ParseJsonText(ReadMetadataText(directory, roots), /*allow_exceptions=*/false);
  // Opening the directory reports a malformed model.json.
  if (metadata.contains("digest") && metadata["digest"] != latest.digest) {
    throw Error(ErrorCode::kCorruption, "{} names the digest {}, but {} holds another model",
                latest_path, latest.digest, directory);
  }
  return directory;
}

std::unique_ptr<FactorSource> plugin::OpenModelDirectory(const std::string& location,
                                                         const std::vector<std::string>& roots) {
  return std::make_unique<ModelDirectory>(plugin::FindModelDirectory(location, roots), roots);
}

}  // namespace dsgd
