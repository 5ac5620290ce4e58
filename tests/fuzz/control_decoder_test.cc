// What a node parses before any job runs: connections, requests and etcd's log.
#include <gtest/gtest.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "coordinator/records/job_request.h"
#include "coordinator/records/request_fields.h"
#include "fuzz/mutation.h"
#include "io/synthetic/synthetic_spec.h"
#include "meta/etcd_wal.h"
#include "net/address.h"
#include "protocol/link_router.h"
#include "unit/net/packet_samples.h"

namespace dsgd {
namespace {

TEST(ControlDecoderTest, Hello) {
  const std::string valid = Hello{.sender = "a:1", .receiver = "[::1]:2", .session = 3}.Encode();
  RunMutations(10000, [&](Mutator& mutator) {
    // The listener reads a fixed number of bytes.
    std::string bytes(mutator.Mutate(valid).AsText());
    bytes.resize(Hello::kEncodedBytes);
    const Hello hello = Hello::Decode(bytes);
    EXPECT_EQ(Hello::Decode(hello.Encode()).sender, hello.sender);
  });
}

TEST(ControlDecoderTest, Frames) {
  FrameEncoder encoder;
  AppendSamples(encoder, 0, 4, 6);
  const std::string valid = GatherBytes(encoder, 64, 1 << 20);
  RunMutations(10000, [&](Mutator& mutator) {
    FrameDecoder decoder;
    Summaries decoded;
    DecodeBytes(decoder, mutator.Mutate(valid).AsText(), decoded);
    EXPECT_LE(decoded.size(), decoder.GetFrameOffset() / sizeof(FramePrefix));
  });
}

TEST(ControlDecoderTest, Bundle) {
  const Packet packet{"header", {Buffer::CopyFrom("body")}};
  const Packet valid =
      EncodeBundle({{.source = "a:1", .packet = packet}, {.destination = "b:2", .packet = packet}});
  RunMutations(10000, [&](Mutator& mutator) {
    const Packet bundle{std::string(mutator.Mutate(valid.header).AsText()), valid.attachments};
    for (const RoutedPacket& routed : DecodeBundle(bundle)) {
      for (const Buffer& buffer : routed.packet.attachments) EXPECT_EQ(buffer.AsText(), "body");
    }
  });
}

TEST(ControlDecoderTest, HostPort) {
  RunMutations(10000, [&](Mutator& mutator) {
    const char* valid = std::array{"host.example:7400", "[::1]:1"}[mutator.DrawIndex(2)];
    const HostPort address = HostPort::Parse(mutator.Mutate(valid).AsText());
    EXPECT_EQ(HostPort::Parse(address.ToString()).host, address.host);
  });
}

// A leader stores a request as JSON, and its successor parses it again.
TEST(ControlDecoderTest, JobRequest) {
  const std::string valid = JobRequest::Parse(Json::parse(R"({"model": "m", "request_id": "r",
      "input": {"inputs": ["/data"]}, "options": {"validation_fraction": 0.1}, "warm_start": {},
      "quality_gate": {"threshold": 0.9}, "keep_versions": 7})"))
                                .ToJson()
                                .dump();
  RunMutations(10000, [&](Mutator& mutator) {
    const Json stored =
        JobRequest::Parse(ParseRequestBody(mutator.Mutate(valid).AsText())).ToJson();
    EXPECT_NO_THROW(EXPECT_EQ(JobRequest::Parse(Json::parse(stored.dump())).ToJson(), stored));
  });
}

TEST(ControlDecoderTest, SyntheticSpec) {
  RunMutations(10000, [&](Mutator& mutator) {
    const Buffer parameters = mutator.Mutate("ratings=100000,seed=1,kind=plays,noise=0.25");
    const std::string text = FormatSyntheticSpec(
        ParseSyntheticSpec(fmt::format("synthetic:{}", parameters.AsText()), Objective::kRatings));
    EXPECT_NO_THROW(
        EXPECT_EQ(FormatSyntheticSpec(ParseSyntheticSpec(text, Objective::kPlays)), text));
  });
}

TEST(ControlDecoderTest, EtcdLog) {
  std::string valid;
  WalScanner writer;
  for (int index = 0; index < 3; ++index) {
    const std::string frame = writer.EncodeCommitFrame();
    ASSERT_EQ(writer.ScanFile(frame), frame.size());
    valid += frame;
  }
  RunMutations(10000, [&](Mutator& mutator) {
    const Buffer content = mutator.Mutate(valid);
    WalScanner scanner;
    const size_t valid_size = scanner.ScanFile(content.AsText());
    // A forced restart keeps this prefix and appends these frames.
    const std::string repaired =
        std::string(content.AsText().substr(0, valid_size)) + scanner.EncodeSeedFrames();
    EXPECT_EQ(WalScanner().ScanFile(repaired), repaired.size());
    if (scanner.HasFoundDamage()) throw Error(ErrorCode::kCorruption, "the log is damaged");
  });
}

}  // namespace
}  // namespace dsgd
