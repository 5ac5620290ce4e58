#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "base/json.h"
#include "base/thread_pool.h"
#include "cli/commands.h"
#include "cli/model_arguments.h"
#include "cli/model_directory_options.h"
#include "cli/report_display.h"
#include "cli/shared_options.h"
#include "cli/text_format.h"
#include "client/evaluate.h"
#include "client/fold_in.h"
#include "client/query_ids.h"
#include "io/id_list.h"
#include "ranking/eligibility_table.h"
#include "ranking/id_index.h"
#include "ranking/ranking_table.h"
#include "ranking/recommend.h"
#include "refresh/refreshed_model.h"

namespace dsgd {
namespace {

struct QueryArguments {
  ModelSourceArguments source;
  std::optional<std::string> refresh;

  ItemQuery query;
  IdList excluded_list;
  std::optional<std::string> id;
  std::vector<std::string> item_values;
  InputOptions rated_input{.is_value_optional = true};
  std::vector<std::string> group_items;
  std::optional<std::string> group;
  EvaluationOptions evaluation;

  std::optional<std::string> table_output;
  bool overwrites = false;
  bool selects_all = false;
  std::vector<std::string> selected_ids;
};

// Ids have the JSON type that matches the exported column.
Json ConvertId(IdView id, IdType type) {
  if (type == IdType::kString) return id.ToText();
  return type == IdType::kInt64 ? Json(static_cast<int64_t>(id.bits)) : Json(id.bits);
}

// One query on the model that NAME_OR_DIR names. Each public method prints the command's result.
class Query {
 public:
  Query(const QueryArguments& arguments, const Output& output)
      : arguments_(arguments), output_(output), pool_(arguments.source.thread_count) {
    OpenedModel opened = arguments.source.OpenModel();
    if (opened.version) result_["version"] = *opened.version;
    client_ = std::move(opened.client);
    model_ = std::move(opened.source);
    if (arguments.refresh) model_ = ApplyRefresh(std::move(model_), *arguments.refresh, pool_);
    result_["digest"] = model_->GetInfo().digest;
    for (IdList list : {IdList::FromArguments("--exclude", arguments.query.excluded_ids),
                        arguments.excluded_list}) {
      list.ApplyOptions(arguments.rated_input);
      ExcludeItems(ResolveExcludedItems(*model_, std::move(list), pool_));
    }
    if (arguments.group) RestrictItems({*arguments.group}, 0);
  }

  void PrintRecommendations(const std::string& user_text) {
    const std::string user_id = ResolveQueryIds(*model_, Side::kUsers, {user_text}, pool_)[0];
    if (!arguments_.rated_input.user_groups.empty()) ApplyUserGroup(user_id);
    if (!arguments_.rated_input.inputs.empty()) {
      std::vector<std::string> warnings;
      const auto rated_ids =
          ReadRatedItems(*model_, arguments_.rated_input, user_id, pool_, warnings);
      for (const std::string& warning : warnings) AddWarning(warning);
      ExcludeItems(rated_ids);
      result_["excluded_rated_count"] = rated_ids.size();
      if (rated_ids.empty()) {
        AddWarning(fmt::format(
            "no row of the --exclude-rated input has user {} and an item of the model", user_id));
      }
    }
    PrintItems(RecommendForUser(*model_, user_id, query_, pool_));
  }

  void PrintNewUserRecommendations() {
    const std::vector<ItemValue> values = ResolveItemValues(*model_, arguments_.item_values, pool_);
    for (const ItemValue& value : values) ExcludeItems({value.item_id});
    const auto [user, unknown_ids] = FoldInUser(*model_, values, pool_);
    for (const std::string& id : unknown_ids) {
      fmt::print(stderr, "warning: item {:?} is not in the model\n", id);
    }
    result_.update({{"unknown_items", unknown_ids}, {"user", nullptr}});
    if (user) result_["user"] = {{"features", user->features}, {"bias", user->bias}};
    PrintItems(RecommendForRow(*model_, user ? &*user : nullptr, query_, pool_));
  }

  void PrintSimilarItems(const std::string& item_text) {
    const std::string item_id = ResolveQueryIds(*model_, Side::kItems, {item_text}, pool_)[0];
    PrintItems(FindSimilarItems(*model_, item_id, query_, pool_));
  }

  void WriteTable(Side side, const std::string& location) {
    RankingTableOptions options{.side = side,
                                .query = query_,
                                .rated_input = arguments_.rated_input,
                                .group_items = arguments_.group_items,
                                .output = location,
                                .overwrites = arguments_.overwrites};
    if (!arguments_.selects_all) {
      options.selected_ids = ResolveQueryIds(*model_, side, arguments_.selected_ids, pool_);
      for (size_t index = 0; index < arguments_.selected_ids.size(); ++index) {
        const std::string& text = arguments_.selected_ids[index];
        const std::string& id = (*options.selected_ids)[index];
        if (id != text) result_["resolved_ids"].push_back(Json::array({text, id}));
      }
    }
    const auto [row_count, rated_count, warnings, groups] =
        WriteRankingTable(*model_, options, pool_);
    result_.update({{"output", location}, {"row_count", row_count}});
    if (rated_count) result_["excluded_rated_count"] = *rated_count;
    for (size_t index = 0; const std::string& name : groups.names)
      result_["groups"].push_back({{"name", name}, {"user_count", groups.user_counts[index++]}});
    for (const std::string& warning : warnings) AddWarning(warning);
    output_.Print(result_, fmt::format("wrote the best items of {} {} to {}", row_count,
                                       GetSideName(side), location));
  }

  void PrintMetrics() {
    const Json metrics = EvaluateModel(*model_, arguments_.evaluation, pool_);
    Json rows = Json::array();
    for (const auto& [name, value] : metrics.items()) {
      if (name.starts_with("popularity_") || value.is_structured()) continue;
      rows.push_back({{"metric", name},
                      {"model", value},
                      {"popularity", metrics.value("popularity_" + name, Json())}});
    }
    result_.update(metrics);
    output_.Print(result_,
                  FormatTable(rows, {"metric", "model", "popularity"}) + FormatReport(metrics));
  }

 private:
  void AddWarning(const std::string& message) {
    fmt::print(stderr, "warning: {}\n", message);
    result_["warnings"].push_back(message);
  }

  // Reports the user's group, which is null without one, and applies its items.
  void ApplyUserGroup(const std::string& user_id) {
    IdColumn users;
    users.Append(IdView::FromText(user_id));
    const IdIndex index(users);
    const GroupTable table = GroupTable::Read(
        arguments_.rated_input, *model_, users,
        [&](const IdColumn& ids) { return index.FindRows(ids); }, pool_);
    for (const std::string& warning : table.warnings) AddWarning(warning);
    const GroupIndex group = table.groups[0];
    result_["group"] = group < table.names.size() ? Json(table.names[group]) : Json();
    if (arguments_.group_items.empty()) return;
    for (const std::string& warning : RestrictItems(table.names, group).GetWarnings())
      AddWarning(warning);
  }

  const EligibilityTable& RestrictItems(const std::vector<std::string>& names, GroupIndex group) {
    eligibility_.emplace(EligibilitySpec{.group_items = arguments_.group_items,
                                         .group_names = names,
                                         .dataset = model_->GetInfo().dataset},
                         pool_);
    query_.is_eligible = [this, group](IdView item) {
      return GroupFlags::IsSet(eligibility_->FindFlags(item), group);
    };
    return *eligibility_;
  }

  void ExcludeItems(const std::vector<std::string>& ids) {
    query_.excluded_ids.insert(query_.excluded_ids.end(), ids.begin(), ids.end());
  }

  void PrintItems(const RankedItems& ranked) {
    if (ranked.is_fallback) {
      fmt::print(stderr,
                 "warning: the id is not in the model, or the user has a zero vector; ranking "
                 "items for the mean user\n");
    }
    if (ranked.items.empty() && eligibility_) AddWarning(kNoEligibleItemWarning);
    const IdType id_type = model_->GetInfo().dataset.item_id_type;
    Json& items = result_["items"] = Json::array();
    for (const ScoredItem& item : ranked.items) {
      items.push_back({{"id", ConvertId(item.GetId(), id_type)}, {"score", item.score}});
    }
    result_["fallback"] = ranked.is_fallback;
    output_.Print(result_, output_.is_json ? "" : FormatTable(items, {"id", "score"}));
  }

  const QueryArguments& arguments_;
  const Output& output_;
  ThreadPool pool_;
  std::unique_ptr<ApiClient> client_;
  std::unique_ptr<FactorSource> model_;
  ItemQuery query_{.top_k = arguments_.query.top_k};  // With resolved ids.
  std::optional<EligibilityTable> eligibility_;
  Json result_;
};

void RunRecommend(const QueryArguments& arguments, const Output& output) {
  if (!arguments.group_items.empty() && arguments.rated_input.user_groups.empty() &&
      !arguments.group)
    throw Error(ErrorCode::kInvalidArgument, "--group-items needs --user-groups or --group");
  if (arguments.table_output) {
    Query(arguments, output).WriteTable(Side::kUsers, *arguments.table_output);
  } else if (arguments.id) {
    Query(arguments, output).PrintRecommendations(*arguments.id);
  } else if (!arguments.item_values.empty()) {
    Query(arguments, output).PrintNewUserRecommendations();
  } else {
    throw Error(ErrorCode::kInvalidArgument, "recommend needs --user, --fold-in or --all-users");
  }
}

void RunSimilar(const QueryArguments& arguments, const Output& output) {
  if (arguments.table_output) {
    Query(arguments, output).WriteTable(Side::kItems, *arguments.table_output);
  } else if (arguments.id) {
    Query(arguments, output).PrintSimilarItems(*arguments.id);
  } else {
    throw Error(ErrorCode::kInvalidArgument, "similar needs --item or --all-items");
  }
}

void RunEvaluate(const QueryArguments& arguments, const Output& output) {
  Query(arguments, output).PrintMetrics();
}

const CLI::Range kPositiveCount(uint64_t{1}, uint64_t{INT64_MAX}, "POSITIVE");

// Adds an option that names a file, and passes the file's list to `consume`.
CLI::Option* AddListOption(CLI::App& command, const std::string& flag,
                           const std::string& description, std::function<void(IdList)> consume) {
  const auto read_list = [flag, consume = std::move(consume)](const std::string& path) {
    try {
      consume(IdList::ReadOnce(path));
    } catch (const Error& error) {
      throw CLI::ValidationError(flag, error.what());
    }
  };
  return command.add_option_function<std::string>(flag, read_list, description);
}

// The same, but it appends the file's entries to `entries`. Options are processed in the order of
// their definition, so this follows the option that assigns `entries`.
CLI::Option* AddListFileOption(CLI::App& command, const std::string& flag,
                               const std::string& description, std::vector<std::string>& entries) {
  return AddListOption(command, flag, description, [&entries](const IdList& list) {
    std::ranges::move(list.ListTexts(), std::back_inserter(entries));
  });
}

void AddItemQueryOptions(CLI::App& command, QueryArguments& arguments) {
  ItemQuery& query = arguments.query;
  command.add_option("--top-k", query.top_k, "Number of items")
      ->check(kPositiveCount)
      ->capture_default_str();
  command.add_option("--exclude", query.excluded_ids, "Item ids to leave out");
  AddListOption(command, "--exclude-file", "A file of item ids to leave out, one per line",
                [&arguments](IdList list) { arguments.excluded_list = std::move(list); });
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
  AddOverwriteFlag(command, arguments.overwrites)->needs(output);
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
  AddItemQueryOptions(command, arguments);
  CLI::Option* rated = command.add_option("--exclude-rated", arguments.rated_input.inputs,
                                          "Leave out the items that each user has in this input");
  for (CLI::Option* option : {fold_in, fold_in_file}) option->excludes(user)->excludes(rated);
  AddColumnOptions(command, arguments.rated_input);
  CLI::Option* groups = AddUserGroupsOption(command, arguments.rated_input);
  for (CLI::Option* option : {fold_in, fold_in_file}) option->excludes(groups);
  command
      .add_option("--group", arguments.group,
                  "The group of the one user, which --group-items must have")
      ->needs(AddGroupItemsOption(command, arguments.group_items))
      ->excludes(groups)
      ->excludes("--output");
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
  AddUserGroupsOption(command, options.input);
}

}  // namespace

void AddQueryCommands(CLI::App& app) {
  auto arguments = std::make_shared<QueryArguments>();  // Only one command runs.
  const auto add_command = [&](const char* name, const char* description, auto run) -> CLI::App& {
    CLI::App& command = AddCommand(app, name, description, BindArguments(run, arguments));
    arguments->source.AddOptions(command);
    command.add_option("--refresh", arguments->refresh,
                       "Apply this output of `dsgd refresh` to the model");
    return command;
  };
  AddRecommendOptions(add_command("recommend", "List a user's best items", RunRecommend),
                      *arguments);
  CLI::App& similar = add_command("similar", "List an item's nearest items by cosine", RunSimilar);
  AddTableOptions(similar, "item", {similar.add_option("--item", arguments->id, "Id of the item")},
                  *arguments);
  AddItemQueryOptions(similar, *arguments);
  AddEvaluateOptions(add_command("evaluate", "Compute held-out metrics", RunEvaluate),
                     arguments->evaluation);
}

}  // namespace dsgd
