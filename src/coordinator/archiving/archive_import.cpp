#include "coordinator/archiving/archive_import.h"

#include "archive/archive_location.h"
#include "archive/key_store.h"
#include "coordinator/archiving/archive_forks.h"
#include "coordinator/archiving/archived_points.h"
#include "coordinator/archiving/defined_volumes.h"
#include "coordinator/archiving/group_definition.h"
#include "coordinator/archiving/key_rotation.h"
#include "coordinator/commands/group_operations.h"
#include "coordinator/commands/volume_selection.h"
#include "coordinator/pairing/paired_settings.h"
#include "coordinator/placement/copy_placement.h"
#include "protocol/pair_epoch.h"
#include "protocol/repeated_field.h"

namespace tidemark::coordinator {
namespace {

bool is_other_direction(const pb::ArchivedGroup& left, const pb::ArchivedGroup& right) {
  return left.pairing_id() != 0 && left.pairing_id() == right.pairing_id() && left.id() != right.id();
}

// Whether `later` continues the history of `earlier` after a switchover. One that has imported it may be only a drill.
bool continues_group(const pb::ArchivedGroup& later, const pb::ArchivedGroup& earlier) {
  return is_other_direction(later, earlier) && get_last_complete_gsn(later) > get_last_complete_gsn(earlier);
}

// `selector` is a name, an identifier or empty.
Result<std::vector<pb::ArchivedGroup>> select_definitions(const std::vector<pb::ArchivedGroup>& definitions,
                                                          const std::string& selector) {
  std::vector<pb::ArchivedGroup> selected;
  for (const pb::ArchivedGroup& definition : definitions) {
    if (format_id(archive::get_directory_id(definition)) == selector) return std::vector{definition};
    const auto is_successor = [&](const pb::ArchivedGroup& other) { return continues_group(other, definition); };
    if ((!selector.empty() && definition.name() != selector) || std::ranges::any_of(definitions, is_successor))
      continue;
    if (std::ranges::count(selected, definition.name(), &pb::ArchivedGroup::name) > 0) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the archive has several groups named {}; pass the id from `archive list` as --group",
                        definition.name());
    }
    selected.push_back(definition);
  }
  if (!selected.empty()) return selected;
  return make_error(ErrorCode::kNotFound, "the archive has no readable group{}; see `archive list`",
                    selector.empty() ? "" : "=" + selector);
}

// Returns a generation above every archived point. A restored site can have stored an older specification than those.
uint32_t choose_imported_generation(const pb::ArchivedGroup& definition) {
  const uint32_t generation =
      std::max(definition.spec().generation(), get_generation(get_last_defined_gsn(definition).term));
  return is_reverse_generation(generation) ? get_first_generation(get_pair_epoch(generation) + 1) : generation + 1;
}

// The result has no placement yet.
pb::GroupSpec build_imported_spec(const pb::ArchivedGroup& definition, uint64_t id,
                                  const pb::ArchiveLocation& location) {
  const pb::GroupSpec original = build_spec_with_layouts(definition);
  pb::GroupSpec spec;
  spec.set_name(original.name());
  spec.set_id(id);
  spec.set_revision(1);
  spec.set_serving_site(pb::SERVING_SITE_NONE);
  spec.set_generation(choose_imported_generation(definition));
  pb::GroupSettings& settings = *spec.mutable_settings() = original.settings();
  settings.clear_is_paused();
  settings.clear_lock();
  settings.mutable_archive()->clear_url();
  for (const pb::ArchiveLocation& former : original.former_archives()) {
    if (!former.offers_points()) continue;
    pb::ArchiveLocation& earlier = *spec.add_former_archives() = former;
    earlier.set_url(location.url());
    earlier.set_awaits_failover(true);
    if (!former.has_as_of_time_us() && location.has_as_of_time_us())
      earlier.set_as_of_time_us(location.as_of_time_us());
  }
  *spec.add_former_archives() = location;
  for (const pb::StreamSpec& original_stream : original.streams()) {
    if (original_stream.is_joining()) continue;
    pb::StreamSpec& stream = *spec.add_streams() = original_stream;
    stream.set_id(archive::convert_stream_id(stream.id(), id, location));
    stream.clear_appliances();
    stream.clear_export_generation();
    stream.clear_completed_rollback_id();
    stream.clear_restore_generation();
  }
  return spec;
}

Status check_volumes_are_unprotected(const ControlMirror& mirror, const pb::GroupSpec& spec) {
  const Json volumes = describe_protected_volumes(spec);
  std::set<std::pair<std::string, std::string>> names;
  for (const Json& volume : volumes) names.emplace(volume.at("host"), volume.at("name"));
  for (const auto& other : mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
    for (const Json& volume : describe_protected_volumes(*other)) {
      const std::pair<std::string, std::string> name(volume.at("host"), volume.at("name"));
      if (!names.contains(name)) continue;
      return make_error(ErrorCode::kAlreadyExists, "volume={} of host={} is in group={} of this site", name.second,
                        name.first, other->name());
    }
  }
  return {};
}

// The site's own cluster version does not matter, because finalizing needs a source site.
Status check_appliance_releases(const ApplianceContext& appliance, const pb::ArchivedGroup& definition) {
  for (const pb::ApplianceRecord& record : appliance.membership.list_appliances()) {
    if (record.version().maximum_cluster_version() >= definition.cluster_version()) continue;
    return make_error(ErrorCode::kIncompatibleVersion,
                      "its archive has cluster_version={}, which appliance={} does not support; upgrade or remove that",
                      definition.cluster_version(), record.name());
  }
  return {};
}

bool is_already_imported(const pb::GroupSpec& spec, const pb::ArchiveLocation& location) {
  return !spec.former_archives().empty() &&
         from_proto(spec.former_archives().rbegin()->last_gsn()) == from_proto(location.last_gsn()) &&
         archive::get_directory_id(*spec.former_archives().rbegin()) == archive::get_directory_id(location) &&
         spec.former_archives().rbegin()->as_of_time_us() == location.as_of_time_us() &&
         spec.id() != location.group_id();
}

// Adds its warnings to `result`.
Task<Result<Json>> import_group(ApplianceContext& appliance, AdminRequest request, archive::Archive opened,
                                pb::ArchivedGroup definition, pb::ArchiveLocation location, Json& result) {
  CO_RETURN_IF_ERROR(check_appliance_releases(appliance, definition));
  CO_ASSIGN_OR_RETURN(const ArchivedPoints points, co_await ArchivedPoints::load_points(opened, definition));
  if (points.get_ranges().empty())
    co_return make_error(ErrorCode::kFailedPrecondition, "the archive has none of its points");
  const Point latest = points.get_ranges().back().last;
  location.set_group_id(definition.id());
  location.set_directory_id(definition.fork().directory_id());
  *location.mutable_last_gsn() = to_proto(points.get_last_host_gsn());
  request.arguments["group"] = definition.name();
  const auto place_streams = [&](pb::GroupSpec& spec, uint32_t& last_volume_id) -> Status {
    RETURN_IF_ERROR(check_volumes_are_unprotected(appliance.mirror, spec));
    ASSIGN_OR_RETURN(Placement placement, create_placement(appliance, spec));
    for (pb::StreamSpec& stream : *spec.mutable_streams())
      placement.add_copies(stream, spec.settings().journal_copies());
    last_volume_id = definition.last_volume_id();
    for (const pb::StreamSpec& stream : spec.streams()) {
      for (const pb::VolumeSpec& volume : stream.volumes()) last_volume_id = std::max(last_volume_id, volume.id());
    }
    return {};
  };
  if (!is_already_imported(*appliance.mirror.get_value<pb::GroupSpec>(kGroupPrefix + definition.name()), location)) {
    const pb::GroupSpec spec = build_imported_spec(definition, appliance.runtime.generate_random(), location);
    CO_RETURN_IF_ERROR(
        co_await limit_control_wait(appliance.runtime, commit_new_group(appliance, request, spec, place_streams)));
  }
  if (const std::string warning = points.describe_newer_host_points(); !warning.empty())
    result["warnings"].push_back(fmt::format("in group={}, {} to the failover", definition.name(), warning));
  co_return Json{{"group", definition.name()},
                 {"latest_point", format_gsn(latest.gsn)},
                 {"latest_time", format_time(latest.time)}};
}

// A fork has no point until its first snapshots are stored.
Task<Result<pb::ArchivedGroup>> skip_empty_forks(archive::Archive opened, const ArchivedGroups& groups,
                                                 pb::ArchivedGroup definition) {
  for (ForkParent& parent : list_fork_parents(groups, definition)) {
    CO_ASSIGN_OR_RETURN(const ArchivedPoints points, co_await ArchivedPoints::load_points(opened, definition));
    if (!points.get_ranges().empty()) break;
    definition = std::move(parent.definition);
  }
  co_return definition;
}

Task<Result<archive::Archive>> open_with_keys(ApplianceContext& appliance, pb::ArchiveLocation location,
                                              std::vector<std::string> key_texts) {
  std::vector<archive::Key> keys;
  for (const std::string& text : key_texts) {
    CO_ASSIGN_OR_RETURN(keys.emplace_back(), archive::parse_key(text));
  }
  if (keys.empty()) co_return make_error(ErrorCode::kInvalidArgument, "archive_keys is empty");
  CO_ASSIGN_OR_RETURN(archive::Archive located, co_await appliance.archives->locate_archive(location.url()));
  located.keyring = std::make_shared<archive::Keyring>(std::move(keys));
  if (location.has_as_of_time_us()) located.as_of_time = to_wall_time(location.as_of_time_us());
  co_return co_await load_keys(located, archive::Access::kRead);
}

}  // namespace

Task<Result<Json>> import_archive(ApplianceContext& appliance, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const StoreUrl store_url, parse_store_url(request.get_argument("url")));
  pb::ArchiveLocation location;
  location.set_url(format_store_url(store_url));
  location.set_offers_points(true);
  location.set_awaits_failover(true);
  if (const auto text = request.find_argument("as_of")) {
    CO_ASSIGN_OR_RETURN(const WallTime time, parse_absolute_or_relative_time(*text, appliance.runtime.get_wall_time()));
    location.set_as_of_time_us(to_microseconds(time));
  }
  const auto make_import_error = [&](const Error& error) {
    return make_error(ErrorCode::kFailedPrecondition, "appliance={} cannot import archive={}: {}",
                      appliance.config.name, location.url(), error.message);
  };
  const auto opened = co_await open_with_keys(appliance, location, request.get_list_argument(kArchiveKeysArgument));
  if (!opened) co_return make_import_error(opened.error());
  CO_ASSIGN_OR_RETURN(const ArchivedGroups groups, co_await list_archived_groups(*opened));
  const std::string selector = request.find_argument("group").value_or("");
  CO_RETURN_IF_ERROR(check_selection_is_readable(groups, selector));
  CO_RETURN_IF_ERROR(check_selection_is_unambiguous(groups, selector));
  const std::vector<pb::ArchivedGroup> directories = select_directories(groups, selector);
  std::vector<pb::ArchivedGroup> candidates = directories;
  std::erase_if(candidates, [&](const pb::ArchivedGroup& definition) {
    return format_id(archive::get_directory_id(definition)) != selector &&
           follows_unselected_fork(groups, directories, definition);
  });
  CO_ASSIGN_OR_RETURN(auto definitions, select_definitions(candidates, selector));
  if (const Status shared = co_await share_imported_keys(appliance, location.url(), *opened); !shared)
    co_return make_import_error(shared.error());
  co_await wait_for_disk_capacities(appliance);
  Json result{{"groups", Json::array()}};
  std::vector<std::string> failures;
  for (pb::ArchivedGroup& definition : definitions) {
    CO_ASSIGN_OR_RETURN(definition, co_await skip_empty_forks(*opened, groups, definition));
    if (Result<Json> imported = co_await import_group(appliance, request, *opened, definition, location, result)) {
      result["groups"].push_back(std::move(*imported));
    } else {
      failures.push_back(fmt::format("group={} was not imported: {}", definition.name(), imported.error().message));
    }
  }
  if (!failures.empty()) {
    co_return make_error(ErrorCode::kFailedPrecondition, "{}; imported_group_count={}", fmt::join(failures, "; "),
                         result["groups"].size());
  }
  for (const std::string& warning : groups.warnings) result["warnings"].push_back(warning);
  for (const pb::ArchivedGroup& definition : definitions) {
    for (std::string& warning : describe_other_directories(groups, definition))
      result["warnings"].push_back(std::move(warning));
  }
  for (const pb::ArchivedGroup& other : directories) {
    if (std::ranges::none_of(definitions, [&](const auto& imported) { return is_other_direction(imported, other); }))
      continue;
    result["warnings"].push_back(fmt::format(
        "group={} lacks any points and bookmarks from when production ran at its other site; `archive export` reads "
        "them, and `archive import --group {}` imports them instead",
        other.name(), format_id(archive::get_directory_id(other))));
  }
  archive::Archive current = *opened;
  current.as_of_time = WallTime::max();
  if (has_error_code(co_await load_keys(current, archive::Access::kWrite), ErrorCode::kUnknownKey))
    result["warnings"].push_back(
        "the key has been rotated, so the import lacks the points since then, and nothing can be archived there; both "
        "need the newer key file");
  co_return result;
}

Task<Result<CommandPlan>> describe_import_plan(AdminRequest request) {
  const std::optional<std::string> group = request.find_argument("group");
  co_return CommandPlan{
      {fmt::format("This site gets {} of {}, and every recovery appliance stores the key.",
                   group ? "group " + *group : "the groups", request.get_argument("url")),
       "A running host that has a volume with the name of an imported one stops serving it until a failback."}};
}

void start_imported_archive(pb::GroupSpec& spec) {
  for (pb::ArchiveLocation& location : *spec.mutable_former_archives()) {
    if (!location.awaits_failover()) continue;
    location.clear_awaits_failover();
    advance_settings_revision(spec);
    pb::ArchiveSettings& settings = *spec.mutable_settings()->mutable_archive();
    settings.set_url(location.url());
    *settings.mutable_after_gsn() = to_proto(get_generation_boundary(spec.generation()));
  }
}

Status detach_archives(pb::GroupSpec& spec, const std::string& next_url, Gsn last_gsn) {
  for (pb::ArchiveLocation& location : *spec.mutable_former_archives()) {
    if (location.awaits_failover())
      return make_error(ErrorCode::kFailedPrecondition,
                        "group={} is imported, so its archive can change only after a failover", spec.name());
    const bool is_inherited = location.is_fork_parent() || location.group_id() != spec.id();
    location.set_offers_points(is_inherited && location.url() == next_url);
  }
  if (spec.settings().archive().url().empty()) return {};
  pb::ArchiveLocation own = archive::list_locations(spec).front();
  own.clear_offers_points();
  *own.mutable_last_gsn() = to_proto(last_gsn);
  erase_elements(*spec.mutable_former_archives(),
                 [&](const auto& other) { return archive::is_same_location(other, own); });
  *spec.add_former_archives() = std::move(own);
  return {};
}

}  // namespace tidemark::coordinator
