#include <absl/strings/str_split.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/thread_pool.h"
#include "cli/api_command.h"
#include "cli/client_commands.h"
#include "cli/text_format.h"
#include "cli/training_options.h"
#include "client/cluster_model.h"
#include "client/evaluate.h"
#include "client/fold_in.h"
#include "client/query_ids.h"
#include "io/csv_tokenizer.h"
#include "io/model_layout.h"
#include "ranking/ranking_table.h"
#include "ranking/recommend.h"

namespace dsgd {
namespace {

struct QueryArguments {
  std::string model;
  std::optional<uint64_t> version;
  ClusterArguments cluster;
  size_t thread_count = 0;

  ItemQuery query;
  std::optional<std::string> id;
  std::vector<std::string> item_values;
  InputOptions rated_input{.is_value_optional = true};
  EvaluationOptions evaluation;

  std::optional<std::string> table_output;
  bool selects_all = false;
  std::vector<std::string> selected_ids;
};

// The model that NAME_OR_DIR names, and the threads that read it.
class QueryContext {
 public:
  explicit QueryContext(const QueryArguments& arguments) : pool_(arguments.thread_count) {
    const std::string& name = arguments.model;
    if (!arguments.version &&
        (arguments.cluster.config_path.empty() || name.find('/') != std::string::npos ||
         std::filesystem::exists(std::filesystem::path(name) / kMetadataFileName) ||
         std::filesystem::exists(std::filesystem::path(name) / kLatestFileName))) {
      model_ = OpenDirectory(name);
      return;
    }
    auto reference = ModelReference::Parse(name);
    if (arguments.version) reference.version = arguments.version;
    client_ = arguments.cluster.Connect();
    auto model = std::make_unique<ClusterModel>(*client_, reference);
    version_ = model->GetVersion();
    model_ = std::move(model);
  }

  const FactorSource& GetModel() const { return *model_; }
  ModelInfo GetInfo() const { return ModelInfo::Parse(model_->GetMetadata()); }
  Executor& GetExecutor() { return pool_; }

  std::vector<std::string> ResolveIds(Side side, std::vector<std::string> ids) {
    return ResolveQueryIds(*model_, side, std::move(ids), pool_);
  }

  // Adds the fields that say which version gave `result`.
  Json AddVersion(Json result) const {
    result["digest"] = model_->GetMetadata().at("digest");
    if (version_) result["version"] = *version_;
    return result;
  }

 private:
  static std::unique_ptr<FactorSource> OpenDirectory(const std::string& name) {
    if (name.find('/') == std::string::npos && !std::filesystem::exists(name)) {
      throw Error(ErrorCode::kInvalidArgument,
                  "{:?} is not a directory; for a model on a cluster, pass --cluster FILE or set "
                  "DSGD_CLUSTER",
                  name);
    }
    return OpenModelDirectory(name);
  }

  ThreadPool pool_;
  std::unique_ptr<ApiClient> client_;
  std::unique_ptr<FactorSource> model_;
  std::optional<uint64_t> version_;
};

// Ids have the JSON type that matches the exported column.
Json ConvertId(IdView id, IdType type) {
  if (type == IdType::kString) return id.ToText();
  return type == IdType::kInt64 ? Json(static_cast<int64_t>(id.bits)) : Json(id.bits);
}

void AddWarning(const std::string& message, Json& result) {
  fmt::print(stderr, "warning: {}\n", message);
  result["warnings"].push_back(message);
}

// Returns the query with its excluded ids resolved. A list may hold items that the model lacks, but
// text among integer ids is a header or a further column, which adds a warning to `result`.
ItemQuery ResolveQuery(ItemQuery query, QueryContext& context, Json& result) {
  query.excluded_ids = context.ResolveIds(Side::kItems, std::move(query.excluded_ids));
  const auto is_text = [](auto& id) { return IdView::FromText(id).kind == IdKind::kText; };
  const auto first_text = std::ranges::find_if(query.excluded_ids, is_text);
  if (first_text != query.excluded_ids.end() &&
      context.GetInfo().dataset.item_id_type != IdType::kString) {
    AddWarning(fmt::format("the model's item ids are integers, but {} of the {} excluded ids are "
                           "not, such as {:?}",
                           std::ranges::count_if(query.excluded_ids, is_text),
                           query.excluded_ids.size(), *first_text),
               result);
  }
  return query;
}

int PrintItems(const RankedItems& ranked, Json result, const QueryContext& context,
               const Output& output) {
  if (ranked.is_fallback) {
    fmt::print(stderr,
               "warning: the id is not in the model, or the user has a zero vector; ranking items "
               "for the mean user\n");
  }
  const IdType id_type = context.GetInfo().dataset.item_id_type;
  Json items = Json::array();
  for (const ScoredItem& item : ranked.items) {
    items.push_back({{"id", ConvertId(item.GetId(), id_type)}, {"score", item.score}});
  }
  const std::string text = output.is_json ? "" : FormatTable(items, {"id", "score"});
  result["items"] = std::move(items);
  result["fallback"] = ranked.is_fallback;
  output.Print(context.AddVersion(std::move(result)), text);
  return 0;
}

int RecommendForNewUser(const QueryArguments& arguments, QueryContext& context,
                        const Output& output) {
  const Objective objective = context.GetInfo().objective;
  Json result;
  ItemQuery query = ResolveQuery(arguments.query, context, result);
  std::vector<ItemValue> values;
  std::vector<std::string> item_ids;
  for (const std::string& text : arguments.item_values) {
    values.push_back(ItemValue::Parse(text, objective));
    item_ids.push_back(values.back().item_id);
  }
  item_ids = context.ResolveIds(Side::kItems, std::move(item_ids));
  for (size_t index = 0; index < values.size(); ++index) values[index].item_id = item_ids[index];
  query.excluded_ids.insert(query.excluded_ids.end(), item_ids.begin(), item_ids.end());
  const auto [user, unknown_ids] = FoldInUser(context.GetModel(), values, context.GetExecutor());
  for (const std::string& id : unknown_ids) {
    fmt::print(stderr, "warning: item {:?} is not in the model\n", id);
  }
  result.update({{"unknown_items", unknown_ids}, {"user", nullptr}});
  if (user) result["user"] = {{"features", user->features}, {"bias", user->bias}};
  return PrintItems(
      RecommendForRow(context.GetModel(), user ? &*user : nullptr, query, context.GetExecutor()),
      result, context, output);
}

int RunTableQuery(const QueryArguments& arguments, Side side, const Output& output) {
  QueryContext context(arguments);
  Json result;
  RankingTableOptions options{.side = side,
                              .query = ResolveQuery(arguments.query, context, result),
                              .rated_input = arguments.rated_input,
                              .output = *arguments.table_output};
  if (!arguments.selects_all) {
    options.selected_ids = context.ResolveIds(side, arguments.selected_ids);
  }
  const RankingTableSummary summary =
      WriteRankingTable(context.GetModel(), options, context.GetExecutor());
  result.update({{"output", options.output}, {"row_count", summary.row_count}});
  if (summary.excluded_rated_count) result["excluded_rated_count"] = *summary.excluded_rated_count;
  for (const std::string& warning : summary.warnings) AddWarning(warning, result);
  output.Print(context.AddVersion(std::move(result)),
               fmt::format("wrote the best items of {} {} to {}", summary.row_count,
                           GetSideName(side), options.output));
  return 0;
}

int RunRecommend(const QueryArguments& arguments, const Output& output) {
  if (arguments.table_output) return RunTableQuery(arguments, Side::kUsers, output);
  if (!arguments.id && arguments.item_values.empty()) {
    throw Error(ErrorCode::kInvalidArgument, "recommend needs --user, --fold-in or --all-users");
  }
  QueryContext context(arguments);
  if (!arguments.id) return RecommendForNewUser(arguments, context, output);
  const std::string user_id = context.ResolveIds(Side::kUsers, {*arguments.id})[0];
  Json result;
  ItemQuery query = ResolveQuery(arguments.query, context, result);
  if (!arguments.rated_input.inputs.empty()) {
    const std::vector<std::string> rated_ids =
        ReadRatedItems(context.GetModel(), arguments.rated_input, user_id, context.GetExecutor());
    query.excluded_ids.insert(query.excluded_ids.end(), rated_ids.begin(), rated_ids.end());
    result["excluded_rated_count"] = rated_ids.size();
    if (rated_ids.empty()) {
      AddWarning(
          fmt::format("no row of the --exclude-rated input has user {} and an item of the model",
                      user_id),
          result);
    }
  }
  return PrintItems(RecommendForUser(context.GetModel(), user_id, query, context.GetExecutor()),
                    result, context, output);
}

int RunSimilar(const QueryArguments& arguments, const Output& output) {
  if (arguments.table_output) return RunTableQuery(arguments, Side::kItems, output);
  if (!arguments.id)
    throw Error(ErrorCode::kInvalidArgument, "similar needs --item or --all-items");
  QueryContext context(arguments);
  const std::string item_id = context.ResolveIds(Side::kItems, {*arguments.id})[0];
  Json result;
  const ItemQuery query = ResolveQuery(arguments.query, context, result);
  return PrintItems(FindSimilarItems(context.GetModel(), item_id, query, context.GetExecutor()),
                    result, context, output);
}

int RunEvaluate(const QueryArguments& arguments, const Output& output) {
  QueryContext context(arguments);
  const Json metrics =
      EvaluateModel(context.GetModel(), arguments.evaluation, context.GetExecutor());
  Json rows = Json::array();
  for (const auto& [name, value] : metrics.items()) {
    if (name.starts_with("popularity_")) continue;
    rows.push_back({{"metric", name},
                    {"model", value},
                    {"popularity", metrics.value("popularity_" + name, Json())}});
  }
  output.Print(context.AddVersion(metrics), FormatTable(rows, {"metric", "model", "popularity"}));
  return 0;
}

const CLI::Range kPositiveCount(uint64_t{1}, uint64_t{INT64_MAX}, "POSITIVE");

// Adds an option that names a file, and appends the file's non-empty lines to `entries`.
CLI::Option* AddListFileOption(CLI::App& command, const std::string& flag,
                               const std::string& description, std::vector<std::string>& entries) {
  const auto read_entries = [flag, &entries](const std::string& path) {
    std::ifstream file(path);
    for (std::string line; std::getline(file, line);) {
      if (line.starts_with(kByteOrderMark)) line.erase(0, kByteOrderMark.size());
      for (const std::string_view entry : absl::StrSplit(line, '\r', absl::SkipEmpty())) {
        entries.emplace_back(entry);
      }
    }
    if (!file.eof()) throw CLI::ValidationError(flag, "cannot read " + path);
  };
  // Options are processed in the order of their definition, so this follows the option that
  // assigns `entries`.
  return command.add_option_function<std::string>(flag, read_entries, description);
}

void AddItemQueryOptions(CLI::App& command, ItemQuery& query) {
  command.add_option("--top-k", query.top_k, "Number of items")
      ->check(kPositiveCount)
      ->capture_default_str();
  command.add_option("--exclude", query.excluded_ids, "Item ids to leave out");
  AddListFileOption(command, "--exclude-file", "A file of item ids to leave out, one per line",
                    query.excluded_ids);
}

// `row_name` is "user" or "item". `single_options` ask for one ranking instead of a table.
void AddTableOptions(CLI::App& command, const std::string& row_name,
                     std::initializer_list<CLI::Option*> single_options,
                     QueryArguments& arguments) {
  CLI::Option* all =
      command.add_flag(fmt::format("--all-{}s", row_name), arguments.selects_all,
                       fmt::format("Write the best items of every {} to --output", row_name));
  CLI::Option* file =
      AddListFileOption(command, fmt::format("--{}-file", row_name),
                        "The same for the ids in this file, one per line", arguments.selected_ids);
  CLI::Option* output = command.add_option("--output", arguments.table_output,
                                           "A directory or s3:// prefix for the Parquet table");
  all->needs(output)->excludes(file);
  file->needs(output);
  output->each([all, file](const std::string&) {
    if (all->empty() && file->empty()) {
      throw CLI::ValidationError(
          fmt::format("it needs {} or {}", all->get_name(), file->get_name()));
    }
  });
  for (CLI::Option* option : single_options) option->excludes(all)->excludes(file);
}

void AddRecommendOptions(CLI::App& command, QueryArguments& arguments) {
  CLI::Option* user = command.add_option("--user", arguments.id, "Id of the user");
  CLI::Option* fold_in =
      command.add_option("--fold-in", arguments.item_values,
                         "ITEM=VALUE pairs of a new user, whose items are left out");
  CLI::Option* fold_in_file = AddListFileOption(
      command, "--fold-in-file", "A file of ITEM=VALUE pairs, one per line", arguments.item_values);
  AddTableOptions(command, "user", {user, fold_in, fold_in_file}, arguments);
  AddItemQueryOptions(command, arguments.query);
  CLI::Option* rated = command.add_option("--exclude-rated", arguments.rated_input.inputs,
                                          "Leave out the items that each user has in this input");
  for (CLI::Option* option : {fold_in, fold_in_file}) option->excludes(user)->excludes(rated);
  AddColumnOptions(command, arguments.rated_input);
}

void AddEvaluateOptions(CLI::App& command, EvaluationOptions& options) {
  command.add_option("--test", options.input.validation_inputs, "Held-out input")->required();
  command.add_option("--train", options.input.inputs,
                     "Training input, which the ranking metrics need");
  command.add_option("--top-k", options.cutoffs, "Each k of recall@k and NDCG@k")
      ->check(kPositiveCount)
      ->capture_default_str();
  command
      .add_option("--sample-users", options.max_ranked_user_count, "Rank at most this many users")
      ->check(kPositiveCount)
      ->capture_default_str();
  command.add_option("--seed", options.seed, "Seed of the sample")->capture_default_str();
  command.add_option("--validation-after", options.input.validation_after,
                     "Rows from this ISO 8601 time on are test rows, earlier ones training rows");
  AddColumnOptions(command, options.input);
  AddSignalOptions(command, options.input);
}

}  // namespace

void AddQueryCommands(CLI::App& app) {
  auto arguments = std::make_shared<QueryArguments>();  // Only one command runs.
  const auto add_command = [&](const char* name, const char* description, auto run) -> CLI::App& {
    CLI::App& command = *AddCommand(app, name, description, [arguments, run](const Output& output) {
      return run(*arguments, output);
    });
    command
        .add_option("NAME_OR_DIR", arguments->model,
                    "A model directory, or NAME or NAME@VERSION on a cluster")
        ->required();
    command.add_option("--version", arguments->version, "The version (default: the newest)");
    arguments->cluster.AddOptions(command);
    AddThreadsOption(command, arguments->thread_count);
    return command;
  };
  AddRecommendOptions(add_command("recommend", "List a user's best items", RunRecommend),
                      *arguments);
  CLI::App& similar = add_command("similar", "List an item's nearest items by cosine", RunSimilar);
  AddTableOptions(similar, "item", {similar.add_option("--item", arguments->id, "Id of the item")},
                  *arguments);
  AddItemQueryOptions(similar, arguments->query);
  AddEvaluateOptions(add_command("evaluate", "Compute held-out metrics", RunEvaluate),
                     arguments->evaluation);
}

}  // namespace dsgd
