#include "refresh/refreshed_model.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "io/arrow_library.h"
#include "io/model_layout.h"
#include "io/model_verification.h"
#include "ranking/id_index.h"
#include "ranking/model_ids.h"

namespace dsgd {
namespace {

// A part has the model's rows that have not changed, and then those of some parts of the refresh.
class RefreshedModel final : public FactorSource {
 public:
  RefreshedModel(std::unique_ptr<FactorSource> model, std::unique_ptr<FactorSource> refresh,
                 Executor& executor)
      : model_(std::move(model)),
        refresh_(std::move(refresh)),
        refreshed_users_(ListModelIds(*refresh_, Side::kUsers, executor)),
        user_index_(refreshed_users_, &executor) {
    const DatasetSummary& added = refresh_->GetInfo().dataset;
    DatasetSummary dataset = model_->GetInfo().dataset;
    dataset.user_count +=
        refresh_->GetMetadata().at(kRefreshKey).at("new_user_count").get<uint64_t>();
    dataset.item_count += added.item_count;
    dataset.user_id_type = added.user_id_type;
    dataset.item_id_type = added.item_id_type;
    Json metadata = model_->GetMetadata();
    metadata["dataset"] = dataset;
    metadata[kRefreshEventsKey] = added;
    metadata["digest"] =
        Digest::Compute(model_->GetInfo().digest + refresh_->GetInfo().digest).ToHex();
    SetMetadata(metadata);
  }

  void ScanPart(Side side, uint32_t part, const std::set<IdView>& needed_ids,
                const BatchVisitor& visit) const override {
    model_->ScanPart(side, part, needed_ids, [&](const FactorBatch& batch) {
      side == Side::kUsers ? VisitUnchangedUsers(batch, visit) : visit(batch);
    });
    for (uint32_t index = part; index < refresh_->GetPartCount(); index += GetPartCount())
      refresh_->ScanPart(side, index, needed_ids, visit);
  }

 private:
  void VisitUnchangedUsers(const FactorBatch& batch, const BatchVisitor& visit) const {
    const std::vector<uint32_t> rows =
        user_index_.FindRows(*batch.ids, batch.first_id, batch.size());
    const size_t rank = batch.GetRank();
    for (size_t first = 0, end = 0; first < rows.size(); first = ++end) {
      while (end < rows.size() && rows[end] == IdIndex::kNoRow) ++end;
      if (end == first) continue;
      visit({batch.ids, batch.first_id + first,
             batch.features.subspan(first * rank, (end - first) * rank),
             batch.biases.subspan(first, end - first)});
    }
  }

  const std::unique_ptr<FactorSource> model_;
  const std::unique_ptr<FactorSource> refresh_;
  const IdColumn refreshed_users_;
  const IdIndex user_index_;
};

}  // namespace

std::unique_ptr<FactorSource> ApplyRefresh(std::unique_ptr<FactorSource> model,
                                           const std::string& location, Executor& executor) {
  std::unique_ptr<FactorSource> refresh = GetArrowLibrary().open_model_directory(location, {});
  const Json& metadata = refresh->GetMetadata();
  if (!metadata.contains(kRefreshKey) || !HasChecksum(metadata)) {
    throw Error(ErrorCode::kInvalidInput, "--refresh {} is not an output of `dsgd refresh`",
                location);
  }
  const std::string model_digest = metadata.at(kRefreshKey).at("model_digest");
  if (model_digest != model->GetInfo().digest) {
    throw Error(ErrorCode::kInvalidInput,
                "--refresh {} belongs to the model with digest {}, but this one has {}; refresh "
                "this model",
                location, model_digest, model->GetInfo().digest);
  }
  return std::make_unique<RefreshedModel>(std::move(model), std::move(refresh), executor);
}

}  // namespace dsgd
