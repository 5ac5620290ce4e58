// The checksum of the values that dsgd stores in etcd, whose database has none.
#pragma once

#include <string>
#include <string_view>

#include "meta/etcd_json.h"

namespace dsgd {

// Starts each stored chunk. No JSON text and no protobuf message starts with it.
inline constexpr std::string_view kChunkMagic =
    "\x07"
    "dsgdcrc";

// Returns kChunkMagic, the CRC-32C of `key` and `payload`, and `payload`.
std::string EncodeChunk(std::string_view key, std::string_view payload);

// Releases before 0.5.0 stored the payload alone. Such a chunk never counts as damaged.
bool HasChunkHeader(const EtcdEntry& chunk);
bool IsChunkDamaged(const EtcdEntry& chunk);
std::string_view GetChunkPayload(const EtcdEntry& chunk);

}  // namespace dsgd
