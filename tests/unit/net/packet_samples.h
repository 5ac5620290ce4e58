// Packets whose content is a function of a seed.
#pragma once

#include <fmt/format.h>

#include <random>
#include <string>
#include <vector>

#include "base/hash.h"
#include "net/network.h"

namespace dsgd {

inline Buffer MakeSampleBuffer(uint64_t seed, size_t size) {
  std::vector<uint64_t> words(size / sizeof(uint64_t) + 2);
  for (size_t index = 0; index < words.size(); ++index) words[index] = HashCounter(seed, index);
  // The slice is not aligned.
  return Buffer::FromVector(std::move(words)).Slice(1, size);
}

// Sizes are spread over all scales from 0 to 2^`max_size_bits`.
inline Packet MakeSamplePacket(uint64_t seed, int max_size_bits) {
  std::mt19937_64 random(seed);
  const auto choose_size = [&] { return random() % (size_t{1} << random() % (max_size_bits + 1)); };
  Packet packet{std::string(MakeSampleBuffer(seed, choose_size()).AsText())};
  packet.attachments.resize(random() % 4);
  for (Buffer& attachment : packet.attachments) {
    const size_t size = choose_size();
    attachment = MakeSampleBuffer(random(), size);
  }
  return packet;
}

// Returns a short text that differs between packets with different content.
inline std::string SummarizePacket(const Packet& packet) {
  std::string summary = Digest::Compute(packet.header).ToHex();
  for (const Buffer& attachment : packet.attachments) {
    summary += fmt::format(" {}:{}", attachment.size(), Digest::Compute(attachment.AsText()).low);
  }
  return summary;
}

}  // namespace dsgd
