#include "cli/archive_commands.h"

#include <ranges>

#include "archive/archive_location.h"
#include "archive/directories.h"
#include "archive/key_file.h"
#include "archive/key_store.h"
#include "cli/admin_connection.h"
#include "cli/archive_export.h"
#include "cli/operation_command.h"
#include "cli/table.h"
#include "config/s3_settings_file.h"
#include "control/pairing/direction_resolution.h"
#include "control/store/keys.h"
#include "coordinator/archiving/archive_forks.h"
#include "coordinator/archiving/group_definition.h"
#include "coordinator/points/point_resolver.h"
#include "io/execution/system_runtime.h"
#include "protocol/pair_epoch.h"
#include "protocol/repeated_field.h"

namespace tidemark::cli {
namespace {

using coordinator::ArchivedGroups;
using coordinator::ArchivedPoints;
using ArchiveCommand = Task<Result<Output>> (*)(const Arguments&, archive::Archive, ArchivedGroups);

// A group with standby hosts has one for each direction of replication.
struct Direction {
  // Newest first.
  std::vector<const ArchivedPoints*> list_directories() const {
    std::vector directories{&points};
    for (const ArchivedPoints& parent : parents) directories.push_back(&parent);
    return directories;
  }
  // A fork has no point until its first snapshots are stored.
  const ArchivedPoints& get_latest_directory() const {
    for (const ArchivedPoints* directory : list_directories()) {
      if (!directory->get_ranges().empty()) return *directory;
    }
    return points;
  }
  Gsn get_last_gsn() const {
    const auto& ranges = get_latest_directory().get_ranges();
    return ranges.empty() ? Gsn() : ranges.back().last.gsn;
  }

  pb::ArchivedGroup definition;
  ArchivedPoints points;
  std::vector<ArchivedPoints> parents;  // The directories from which it has forked, newest first.
  bool ends_with_drill = false;         // See follows_unselected_fork.
};
using History = std::multimap<Gsn, Direction>;  // By the last point, and by zero with ends_with_drill.
using HistoryDefinitions = std::vector<pb::ArchivedGroup>;

// Returns all histories if `group`, a name or an identifier, is empty.
Result<std::vector<HistoryDefinitions>> select_histories(ArchivedGroups groups, const std::string& group) {
  groups.definitions = select_directories(groups, group);
  std::ranges::sort(groups.definitions, {}, &pb::ArchivedGroup::name);
  std::vector<HistoryDefinitions> histories;
  for (pb::ArchivedGroup& definition : groups.definitions) {
    const auto known = std::ranges::find_if(
        histories, [&](const auto& other) { return coordinator::share_history(other.front(), definition); });
    (known == histories.end() ? histories.emplace_back() : *known).push_back(std::move(definition));
  }
  if (group.empty()) return histories;
  const auto is_selected = [&](const auto& definition) {
    return definition.name() == group || format_id(archive::get_directory_id(definition)) == group;
  };
  std::erase_if(histories, [&](const auto& definitions) { return std::ranges::none_of(definitions, is_selected); });
  if (!histories.empty()) return histories;
  groups.warnings.emplace_back("see `archive list`");
  return make_error(ErrorCode::kNotFound, "group={} is not in the archive; {}", group,
                    fmt::join(groups.warnings, "; "));
}

Task<Result<History>> load_history(archive::Archive opened, const ArchivedGroups& groups,
                                   HistoryDefinitions definitions) {
  History history;
  for (const pb::ArchivedGroup& definition : definitions) {
    CO_ASSIGN_OR_RETURN(ArchivedPoints points, co_await ArchivedPoints::load_points(opened, definition));
    Direction direction{definition, std::move(points)};
    direction.ends_with_drill = follows_unselected_fork(groups, definitions, definition);
    for (coordinator::ForkParent& parent : list_fork_parents(groups, direction.definition)) {
      CO_ASSIGN_OR_RETURN(ArchivedPoints parent_points,
                          co_await ArchivedPoints::load_points(opened, std::move(parent.definition),
                                                               ArchivedPoints::ReusedPoints::kOffer, parent.location));
      direction.parents.push_back(std::move(parent_points));
    }
    const Gsn last_gsn = direction.ends_with_drill ? Gsn() : direction.get_last_gsn();
    history.emplace(last_gsn, std::move(direction));
  }
  co_return history;
}

// Whether `points` has `gsn` in a term with the identifier `term_id`.
bool has_point_of_term(const ArchivedPoints& points, Gsn gsn, uint64_t term_id) {
  return std::ranges::any_of(points.get_ranges(),
                             [&](const auto& range) { return range.contains(gsn) && range.term_id == term_id; });
}

void describe_direction(const Direction& direction, std::multimap<Gsn, Json>& ranges, Json& bookmarks) {
  std::set<std::string> bookmark_names;
  for (const ArchivedPoints* points : direction.list_directories()) {
    for (const coordinator::OfferedRange& range : points->get_ranges()) {
      const auto is_in_fork = [&](Point point) {
        return has_point_of_term(direction.points, point.gsn, range.term_id);
      };
      if (points != &direction.points && is_in_fork(range.first) && is_in_fork(range.last)) continue;
      ranges.emplace(range.first.gsn, Json{{"first", format_gsn(range.first.gsn)},
                                           {"last", format_gsn(range.last.gsn)},
                                           {"first_time", format_time(range.first.time)},
                                           {"last_time", format_time(range.last.time)}});
    }
    for (const pb::ArchivedGroup::Bookmark& bookmark : points->get_definition().bookmarks()) {
      const auto [gsn, time] = from_proto(bookmark.point());
      if (!points->is_offered(gsn) || points->is_of_other_history(bookmark) ||
          !bookmark_names.insert(bookmark.name()).second)
        continue;
      bookmarks.push_back({{"name", bookmark.name()}, {"point", format_gsn(gsn)}, {"time", format_time(time)}});
    }
  }
}

void add_fork_warnings(const ArchivedGroups& groups, const HistoryDefinitions& definitions,
                       std::vector<std::string>& warnings) {
  for (const pb::ArchivedGroup& definition : definitions)
    std::ranges::move(describe_other_directories(groups, definition), std::back_inserter(warnings));
}

Json describe_history(const History& history) {
  std::multimap<Gsn, Json> ranges;
  Json bookmarks = Json::array();
  for (const Direction& direction : std::views::values(history)) describe_direction(direction, ranges, bookmarks);
  const auto& [last_gsn, newest] = *history.rbegin();
  Json group = {{"group", newest.definition.name()},
                {"id", format_id(archive::get_directory_id(newest.definition))},
                {"ranges", Json::array()},
                {"bookmarks", std::move(bookmarks)},
                {"volumes", Json::array()}};
  for (Json& range : std::views::values(ranges)) group["ranges"].push_back(std::move(range));
  if (last_gsn.is_zero()) return group;
  for (const auto& volume : newest.get_latest_directory().get_layout(last_gsn).volumes()) {
    group["volumes"].push_back({{"name", volume.name()}, {"host", volume.host()}, {"size_bytes", volume.size_bytes()}});
  }
  return group;
}

Task<Result<Output>> list_groups(const Arguments& arguments, archive::Archive opened, ArchivedGroups groups) {
  CO_ASSIGN_OR_RETURN(const auto histories, select_histories(groups, arguments.get_text("--group")));
  Output output{{{"groups", Json::array()}},
                histories.empty() && groups.warnings.empty() ? "The archive has no group yet.\n" : ""};
  for (const HistoryDefinitions& definitions : histories) {
    const Result<History> history = co_await load_history(opened, groups, definitions);
    add_fork_warnings(groups, definitions, groups.warnings);
    if (!history) {
      if (histories.size() == 1 || is_retryable(history.error())) co_return std::unexpected(history.error());
      groups.warnings.push_back(
          fmt::format("group={} is unreadable: {}", definitions.front().name(), history.error().message));
      continue;
    }
    const Json& group = output.json["groups"].emplace_back(describe_history(*history));
    output.text += (output.text.empty() ? "" : "\n") + format_object(group, {"group", "name", "first", "last"});
  }
  if (const Status status = check_selection_is_unambiguous(groups, arguments.get_text("--group")); !status)
    groups.warnings.push_back(status.error().message);
  if (!groups.warnings.empty()) output.json["warnings"] = groups.warnings;
  output.text += format_warnings(output.json);
  co_return output;
}

struct SelectedPoint {
  const ArchivedPoints* points = nullptr;
  coordinator::ResolvedPoint resolved;
  std::vector<std::string> warnings;
};

// Returns the directories of the streams without a manifest that the images after `gsn` need.
std::set<std::string> list_missing_streams(const Direction& direction, Gsn gsn) {
  std::set<std::string> directories;
  for (const pb::ArchivedGroup::Layout& layout : direction.definition.layouts()) {
    if (from_proto(layout.last_gsn()) <= gsn) continue;
    for (const pb::ArchivedGroup::Volume& volume : layout.volumes()) {
      if (direction.points.get_view(volume.stream_id())->get_highest_gsn().is_zero())
        directories.insert(
            archive::get_stream_directory(archive::get_directory_id(direction.definition), volume.stream_id()));
    }
  }
  return directories;
}

// Returns a warning if `direction` defines a newer point for `when` than `selected`, but cannot restore it.
std::optional<std::string> describe_skipped_point(const Direction& direction, const std::string& when,
                                                  const SelectedPoint& selected) {
  const Gsn selected_gsn = selected.resolved.point.gsn;
  Gsn defined_gsn =
      when == coordinator::kLatestPointName ? coordinator::get_last_complete_gsn(direction.definition) : Gsn();
  for (const pb::ArchivedGroup::Bookmark& bookmark : direction.definition.bookmarks()) {
    if (bookmark.name() == when) defined_gsn = from_proto(bookmark.point().gsn());
  }
  const std::set<std::string> directories = list_missing_streams(direction, selected_gsn);
  // The uploads of a running direction always lag behind its definition.
  if (defined_gsn <= selected_gsn || (selected.points == &direction.points && directories.empty())) return std::nullopt;
  return fmt::format(
      "point={} is older than point={}, whose objects are lost or not uploaded yet{}", selected_gsn, defined_gsn,
      directories.empty() ? "" : fmt::format("; directories={} have no manifest", fmt::join(directories, ",")));
}

// Whether a parent of `direction` has the point `gsn` with other data than a later directory.
bool is_reused_across_forks(const Direction& direction, Gsn gsn) {
  const std::vector<const ArchivedPoints*> directories = direction.list_directories();
  const auto newest = std::ranges::find_if(directories, [&](const auto* points) { return points->is_offered(gsn); });
  return std::ranges::any_of(direction.parents, [&](const ArchivedPoints& parent) {
    return std::ranges::any_of(parent.get_ranges(), [&](const coordinator::OfferedRange& range) {
      return range.contains(gsn) && (parent.is_reused(gsn) || !has_point_of_term(**newest, gsn, range.term_id));
    });
  });
}

// Whether `parent` has the bookmark `name` of `direction`, and not an earlier one of that name.
bool has_current_bookmark(const Direction& direction, const ArchivedPoints& parent, const std::string& name) {
  const auto& bookmarks = direction.definition.bookmarks();
  const auto current = std::ranges::find(bookmarks, name, &pb::ArchivedGroup::Bookmark::name);
  return current == bookmarks.end() ||
         std::ranges::any_of(parent.get_definition().bookmarks(), [&](const pb::ArchivedGroup::Bookmark& other) {
           return other.name() == name && from_proto(other.point()) == from_proto(current->point());
         });
}

// Selects the newest directory that has `when`, unless it rounds a time down further than a parent.
Task<Result<SelectedPoint>> select_directory_point(const Direction& direction, std::string when) {
  if (const Result<Gsn> gsn = parse_gsn(when); gsn && is_reused_across_forks(direction, *gsn)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "point={} of group={} is ambiguous: a history that the site has lost in a restore has that "
                         "number too; pass a bookmark or a time",
                         *gsn, direction.definition.name());
  }
  Result<SelectedPoint> selected = std::unexpected(Error());
  for (const ArchivedPoints* points : direction.list_directories()) {
    const bool is_parent = points != &direction.points;
    if (is_parent && !has_current_bookmark(direction, *points, when)) continue;
    const Result<coordinator::ResolvedPoint> resolved = co_await points->resolve_point(when);
    if (resolved && (!selected || resolved->point.time > selected->resolved.point.time))
      selected = SelectedPoint{points, *resolved};
    if (selected && !selected->resolved.earlier_by) break;
    if (resolved) continue;
    const ErrorCode code = resolved.error().code;
    if (code != ErrorCode::kPointNotOffered && code != ErrorCode::kNotFound && code != ErrorCode::kFailedPrecondition)
      co_return std::unexpected(resolved.error());
    if (!is_parent) selected = std::unexpected(resolved.error());
  }
  co_return selected;
}

// `answer` receives the result of the first call.
Task<Result<DirectionPoint>> resolve_direction_point(const Direction* direction,
                                                     std::optional<Result<SelectedPoint>>* answer, std::string when) {
  const Result<SelectedPoint> selected = co_await select_directory_point(*direction, std::move(when));
  if (!answer->has_value()) *answer = selected;
  CO_RETURN_IF_ERROR(selected);
  co_return DirectionPoint{selected->resolved.point.gsn, selected->resolved.earlier_by.has_value()};
}

Task<Result<Gsn>> find_archived_bookmark_gsn(const Direction* direction, std::string name) {
  for (const ArchivedPoints* points : direction->list_directories()) {
    for (const pb::ArchivedGroup::Bookmark& bookmark : points->get_definition().bookmarks()) {
      if (bookmark.name() == name) co_return from_proto(bookmark.point().gsn());
    }
  }
  co_return make_error(ErrorCode::kNotFound, "bookmark={} is not in the archive", name);
}

// Resolves `when` as a running site does, in the directions whose ends_with_drill equals `is_of_drill`.
Task<Result<SelectedPoint>> select_across_directions(const History& history, bool is_of_drill, std::string when) {
  std::vector<std::optional<Result<SelectedPoint>>> answers(history.size());
  std::vector<DirectionHistory> histories;
  uint32_t newest_epoch = 0;
  for (const auto& [last_gsn, direction] : std::views::reverse(history)) {
    if (direction.ends_with_drill != is_of_drill) continue;
    histories.push_back({std::bind_front(resolve_direction_point, &direction, &answers[histories.size()]),
                         std::bind_front(find_archived_bookmark_gsn, &direction)});
    const Gsn defined_gsn = std::max(last_gsn, coordinator::get_last_defined_gsn(direction.definition));
    newest_epoch = std::max(newest_epoch, get_pair_epoch(get_generation(defined_gsn.term)));
  }
  if (histories.empty()) co_return make_error(ErrorCode::kNotFound, "the archive has no such direction");
  CO_ASSIGN_OR_RETURN(const size_t index, co_await select_direction_history(std::move(histories), when, newest_epoch));
  SelectedPoint selected = **answers[index];
  for (const std::optional<Result<SelectedPoint>>& answer : answers) {
    if (!answer || *answer || has_error_code(*answer, ErrorCode::kPointNotOffered) ||
        has_error_code(*answer, ErrorCode::kNotFound))
      continue;
    selected.warnings.push_back("the other direction may have a closer point, but is unreadable: " +
                                answer->error().message);
  }
  co_return selected;
}

Task<Result<SelectedPoint>> select_point(const History& history, std::string when) {
  Result<SelectedPoint> selected = co_await select_across_directions(history, /*is_of_drill=*/false, when);
  const bool is_of_drill = !selected;
  if (is_of_drill) {
    const Result<SelectedPoint> drill_point = co_await select_across_directions(history, is_of_drill, when);
    if (!drill_point) co_return history.rbegin()->second.ends_with_drill ? drill_point : selected;
    selected = drill_point;
  }
  std::vector<std::string> warnings = std::move(selected->warnings);
  for (const Direction& direction : std::views::values(history)) {
    if (direction.ends_with_drill) continue;
    if (auto warning = describe_skipped_point(direction, when, *selected)) warnings.push_back(std::move(*warning));
  }
  if (is_of_drill)
    warnings.emplace_back("the point may be of a copy of the deployment, which has switched over; check its time");
  if (const Gsn gsn = selected->resolved.point.gsn; selected->points->is_in_lost_history(gsn))
    warnings.push_back(
        fmt::format("point={} is of a history that the site has lost in a restore, and has not continued", gsn));
  if (std::string warning = selected->points->describe_newer_host_points();
      when == coordinator::kLatestPointName && !warning.empty())
    warnings.push_back(std::move(warning));
  if (std::string warning = selected->points->describe_provisional_point(selected->resolved.point.gsn);
      !warning.empty())
    warnings.push_back(std::move(warning));
  selected->warnings = std::move(warnings);
  co_return selected;
}

// Returns whether a layout had a volume of `host`.
bool exclude_host(std::vector<pb::ArchivedGroup>& definitions, const std::string& host) {
  bool had_volume = false;
  for (pb::ArchivedGroup& definition : definitions) {
    for (pb::ArchivedGroup::Layout& layout : *definition.mutable_layouts()) {
      had_volume |= std::ranges::count(layout.volumes(), host, &pb::ArchivedGroup::Volume::host) > 0;
      erase_elements(*layout.mutable_volumes(), [&](const auto& volume) { return volume.host() == host; });
    }
  }
  return had_volume;
}

Task<Result<Output>> export_group(const Arguments& arguments, archive::Archive opened, ArchivedGroups groups) {
  CO_RETURN_IF_ERROR(check_selection_is_readable(groups, arguments.get_text("--group")));
  CO_RETURN_IF_ERROR(check_selection_is_unambiguous(groups, arguments.get_text("--group")));
  CO_ASSIGN_OR_RETURN(auto histories, select_histories(groups, arguments.get_text("--group")));
  if (histories.size() != 1) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the archive has {} groups named {}; pass the id from `archive list` as --group",
                         histories.size(), arguments.get_text("--group"));
  }
  for (const std::string& host : coordinator::to_host_set(arguments.get_list("--exclude-host"))) {
    if (!exclude_host(histories.front(), host))
      co_return make_error(ErrorCode::kNotFound, "host={} has no volume in the group; see `archive list`", host);
    exclude_host(groups.definitions, host);  // For the parents of a fork.
  }
  CO_ASSIGN_OR_RETURN(const History history, co_await load_history(opened, groups, histories.front()));
  if (arguments.get_text("--at") == coordinator::kLatestPointName)
    add_fork_warnings(groups, histories.front(), groups.warnings);
  CO_ASSIGN_OR_RETURN(const SelectedPoint selected, co_await select_point(history, arguments.get_text("--at")));
  Json result = describe_point(selected.resolved);
  for (const std::string& warning : selected.warnings) result["warnings"].push_back(warning);
  for (const std::string& warning : groups.warnings) result["warnings"].push_back(warning);
  CO_ASSIGN_OR_RETURN(result["volumes"], co_await export_point(opened, *selected.points, selected.resolved.point.gsn,
                                                               arguments.get_text("--output-directory")));
  co_return Output{result, format_object(result, {"point", "time", "name"})};
}

Task<Result<Output>> open_and_run(Runtime& runtime, ArchiveCommand command, const Arguments& arguments) {
  const S3SettingsLoader load_settings = std::bind_front(load_s3_settings, arguments.get_text("--s3-settings-file"));
  archive::ArchivePool pool(runtime, arguments.get_text("--key-file"),
                            archive::make_store_factory(runtime, load_settings));
  CO_ASSIGN_OR_RETURN(archive::Archive located, co_await pool.locate_archive(arguments.get_text("URL")));
  if (arguments.is_given("--as-of")) {
    CO_ASSIGN_OR_RETURN(located.as_of_time, coordinator::parse_absolute_or_relative_time(arguments.get_text("--as-of"),
                                                                                         runtime.get_wall_time()));
  }
  CO_ASSIGN_OR_RETURN(const archive::Archive opened, co_await load_keys(located, archive::Access::kRead));
  CO_ASSIGN_OR_RETURN(ArchivedGroups groups, co_await coordinator::list_archived_groups(opened));
  if (has_error_code(co_await load_keys(located, archive::Access::kWrite), ErrorCode::kUnknownKey))
    groups.warnings.emplace_back("this key has been rotated, so it opens only what the archive held before that");
  co_return co_await command(arguments, opened, std::move(groups));
}

Result<Output> run_on_archive(ArchiveCommand command, const Arguments& arguments) {
  ASSIGN_OR_RETURN(const auto runtime, SystemRuntime::create(std::nullopt));
  return runtime->run_until_complete(open_and_run(*runtime, command, arguments));
}

Result<Output> run_create_key(const Arguments& arguments) {
  const std::string path = arguments.get_text("FILE");
  RETURN_IF_ERROR(archive::create_key_file(path));
  return Output{{{"key_file", path}},
                fmt::format("Created {}. Keep a copy outside both sites: nothing else opens the archive.\n", path)};
}

std::vector<Parameter> prepend_archive_parameters(std::vector<Parameter> parameters) {
  parameters.insert(
      parameters.begin(),
      {{.name = "URL", .description = "s3://BUCKET/PREFIX or file:///DIRECTORY", .is_required = true},
       {.name = "--key-file",
        .type = ValueType::kPath,
        .description = "The archive's key",
        .value_name = "FILE",
        .is_required = true},
       {.name = "--as-of", .description = "Ignore what the store received after this time", .value_name = "TIME"},
       {.name = "--s3-settings-file",
        .type = ValueType::kPath,
        .description = "S3 settings that are read before each request, so that credentials can be renewed",
        .value_name = "FILE"}});
  return parameters;
}

}  // namespace

void add_archive_commands(CommandList& commands) {
  const std::string environment_description =
      "It needs no site. For S3, set AWS_ENDPOINT_URL, AWS_REGION, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.";
  commands.push_back(
      {.name = "archive create-key",
       .summary = "Create the key that encrypts an archive",
       .description = "An existing file is never replaced.",
       .parameters =
           {{.name = "FILE", .type = ValueType::kPath, .description = "The new key file", .is_required = true}},
       .examples = {"tidemark archive create-key archive.key"},
       .run = run_create_key});
  commands.push_back(
      {.name = "archive list",
       .summary = "List the groups, points and bookmarks in an archive",
       .description = environment_description,
       .parameters = prepend_archive_parameters(
           {{.name = "--group", .type = ValueType::kName, .description = "Only this group", .value_name = "GROUP"}}),
       .examples = {"tidemark archive list s3://backups/tidemark --key-file archive.key"},
       .run = std::bind_front(run_on_archive, list_groups)});
  commands.push_back(
      {.name = "archive export",
       .summary = "Write the volumes of an archived point to sparse files named VOLUME.raw",
       .description = environment_description,
       .parameters = prepend_archive_parameters(
           {{.name = "--group",
             .type = ValueType::kName,
             .description = "The group's name, or its id from `archive list`",
             .value_name = "GROUP",
             .is_required = true},
            {.name = "--at",
             .description = "latest, a point, a bookmark, an RFC 3339 time, or a time such as \"5m ago\"",
             .value_name = "WHEN",
             .is_required = true},
            create_exclude_host_parameter(),
            {.name = "--output-directory",
             .type = ValueType::kPath,
             .description = "Where to create the files; none of them may exist",
             .value_name = "DIR",
             .is_required = true}}),
       .examples = {"tidemark archive export s3://backups/tidemark --key-file archive.key --group db --at latest "
                    "--output-directory restored"},
       .run = std::bind_front(run_on_archive, export_group)});
}

}  // namespace tidemark::cli
