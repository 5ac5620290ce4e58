// The files that users supply, as far as this project's code interprets them.
#include <fstream>
#include <sstream>

#include "base/thread_pool.h"
#include "fuzz/mutation.h"
#include "io/factor_source.h"
#include "io/model_layout.h"
#include "io/model_writer.h"
#include "unit/client/test_model.h"
#include "unit/io/input_test_support.h"

namespace dsgd {
namespace {

class FileDecoderTest : public InputTest {
 protected:
  // Mutates the file `name` of a model directory, and reads the whole model.
  void MutateModelFile(const std::string& name) {
    ThreadPool pool(1);
    WriteModel(
        model.metadata, 1, [&](uint32_t) { return model.shards[0]; }, {}, pool,
        *ModelOutput::Open(directory / "model"));
    std::stringstream valid;
    valid << std::ifstream(directory / "model" / name, std::ios::binary).rdbuf();
    RunMutations(3000, [&](Mutator& mutator) {
      WriteFile("model/" + name, std::string(mutator.Mutate(valid.str()).AsText()));
      const auto source = OpenModelDirectory(directory / "model");
      ModelInfo::Parse(source->GetMetadata());
      RebuildShards(*source, pool);
    });
  }

  const TestModel model{4, 1, 20};
};

TEST_F(FileDecoderTest, ModelPart) {
  MutateModelFile(GetPartPath(Side::kUsers, 0, model.metadata.value("digest", "")));
}

TEST_F(FileDecoderTest, ModelMetadata) { MutateModelFile(kMetadataFileName); }

TEST_F(FileDecoderTest, Csv) {
  const std::string valid =
      "\xEF\xBB\xBFRatings\r\n\"User_Id\";item_id;value\r\n1;\"a;b\";3.5\r\n\r\n-7;007;1e0\r\n8;"
      "\"NA\";2";
  RunMutations(3000, [&](Mutator& mutator) {
    const std::string path = WriteFile("input.csv", std::string(mutator.Mutate(valid).AsText()));
    ReadRanges(path, 1 + mutator.DrawIndex(3));
  });
}

}  // namespace
}  // namespace dsgd
