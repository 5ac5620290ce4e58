#include "coordinator/records/job_request.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "coordinator/records/request_fields.h"

namespace dsgd {
namespace {

using testing::HasSubstr;

JobRequest ParseWithChanges(const char* changes) {
  Json json = {{"model", "nightly"}, {"input", {{"inputs", {"/data"}}}}};
  json.update(Json::parse(changes));
  return JobRequest::Parse(json);
}

TEST(JobRequestTest, SurvivesARoundTripAndIgnoresSpelledOutDefaults) {
  const Json json = ParseWithChanges(R"({"request_id": "a/b", "keep_versions": 7,
      "options": {"validation_fraction": 0.1}, "warm_start": {},
      "quality_gate": {"threshold": 0.9}})")
                        .ToJson();
  EXPECT_EQ(json["warm_start"]["model"], "nightly");
  EXPECT_EQ(JobRequest::Parse(json).ToJson(), json);
  EXPECT_EQ(ParseWithChanges(R"({"replicas": 3, "options": {"rank": 128}})").ToJson(),
            ParseWithChanges("{}").ToJson());
}

TEST(JobRequestTest, NamesTheInvalidField) {
  const std::vector<std::pair<const char*, const char*>> cases = {
      {R"({"model": "../other"})", "model must be"},
      {R"({"model": "a\nb"})", R"("a\nb")"},
      {R"({"model": null})", "model must be"},
      {R"({"model": 7})", "model must be a string"},
      {R"({"request_id": "a\tb"})", "request_id"},
      {R"({"replicas": 0})", "replicas"},
      {R"({"replicas": 4294967297})", "replicas"},
      {R"({"keep_versions": -1})", "keep_versions"},
      {R"({"deadline_seconds": "soon"})", "deadline_seconds"},
      {R"({"warm_start": {"version": 1.5}})", "version"},
      {R"({"quality_gate": {"threshold": 1}})", "needs a validation"},
      {R"({"options": {"rank": 0}})", "rank"},
      {R"({"modle": "x"})", "unknown field \"modle\""}};
  for (const auto& [changes, message] : cases) {
    EXPECT_THAT([&] { ParseWithChanges(changes); },
                testing::ThrowsMessage<Error>(HasSubstr(message)))
        << changes;
  }
}

TEST(JobRequestTest, RefusesCredentialsWithoutRepeatingThem) {
  EXPECT_THAT([] { ParseWithChanges(R"({"input": {"inputs": ["s3://key:hunter2@bucket/a"]}})"); },
              testing::ThrowsMessage<Error>(testing::Not(HasSubstr("hunter2"))));
}

TEST(JobRequestTest, RefusesADeeplyNestedBody) {
  EXPECT_THROW(ParseRequestBody(std::string(200'000, '[') + std::string(200'000, ']')), Error);
}

}  // namespace
}  // namespace dsgd
