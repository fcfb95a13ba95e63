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
#include "io/network/cluster_version.h"
#include "protocol/group_spec.h"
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
pb::GroupSpec build_imported_spec(const ImportedHistory& history, uint64_t id) {
  const pb::ArchivedGroup& definition = history.definition;
  const pb::ArchiveLocation& location = history.location;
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
  for (const pb::ArchiveLocation& paired : history.paired_locations) *spec.add_former_archives() = paired;
  *spec.add_former_archives() = location;
  for (const pb::StreamSpec& original_stream : original.streams()) {
    if (original_stream.is_joining()) continue;
    pb::StreamSpec& stream = *spec.add_streams() = original_stream;
    stream.set_id(archive::get_own_stream_id(stream.id(), id, location));
    stream.clear_appliances();
    stream.clear_export_generation();
    stream.clear_completed_rollback_id();
    stream.clear_restore_generation();
  }
  return spec;
}

using VolumeNames = std::set<std::pair<std::string, std::string>>;  // Each host and volume.

VolumeNames list_volume_names(const pb::GroupSpec& spec) {
  VolumeNames names;
  for (const Json& volume : describe_protected_volumes(spec)) names.emplace(volume.at("host"), volume.at("name"));
  return names;
}

Status check_volumes_differ(const VolumeNames& names, const pb::GroupSpec& other) {
  for (const auto& name : list_volume_names(other)) {
    if (!names.contains(name)) continue;
    return make_error(ErrorCode::kAlreadyExists, "volume={} of host={} is in group={} of this site", name.second,
                      name.first, other.name());
  }
  return {};
}

Status place_archived_streams(const ApplianceContext& appliance, const pb::ArchivedGroup& definition,
                              pb::GroupSpec& spec, uint32_t& last_volume_id) {
  const VolumeNames names = list_volume_names(spec);
  for (const auto& other : appliance.mirror.list_values<pb::GroupSpec>(kGroupPrefix))
    RETURN_IF_ERROR(check_volumes_differ(names, *other));
  ASSIGN_OR_RETURN(Placement placement, create_placement(appliance, spec));
  for (pb::StreamSpec& stream : *spec.mutable_streams()) placement.add_copies(stream, spec.settings().journal_copies());
  last_volume_id = definition.last_volume_id();
  for (const pb::StreamSpec& stream : spec.streams()) {
    for (const pb::VolumeSpec& volume : stream.volumes()) last_volume_id = std::max(last_volume_id, volume.id());
  }
  return {};
}

// Returns the host, the size and the sector size of each current volume, by its name.
auto list_volume_geometries(const pb::GroupSpec& spec) {
  std::map<std::string, std::tuple<std::string, uint64_t, uint32_t>> geometries;
  for (const pb::StreamSpec& stream : spec.streams()) {
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      if (is_active(volume))
        geometries[volume.name()] = {stream.host(), *get_volume_size(volume), volume.sector_bytes()};
    }
  }
  return geometries;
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

// A fork has no point until its first snapshots are stored, so the result can be that of its parent.
Task<Result<ImportedHistory>> read_history(archive::Archive opened, const ArchivedGroups& groups,
                                           pb::ArchivedGroup definition, pb::ArchiveLocation location) {
  std::vector candidates{definition};
  for (ForkParent& parent : list_fork_parents(groups, definition)) candidates.push_back(std::move(parent.definition));
  for (pb::ArchivedGroup& candidate : candidates) {
    CO_ASSIGN_OR_RETURN(const ArchivedPoints points, co_await ArchivedPoints::load_points(opened, candidate));
    if (points.get_ranges().empty()) continue;
    location.set_offers_points(true);
    location.set_awaits_failover(true);
    location.set_group_id(candidate.id());
    location.set_directory_id(candidate.fork().directory_id());
    *location.mutable_last_gsn() = to_proto(points.get_last_host_gsn());
    co_return ImportedHistory{std::move(candidate),
                              std::move(location),
                              points.get_ranges().back().last,
                              {},
                              points.describe_newer_host_points()};
  }
  co_return make_error(ErrorCode::kFailedPrecondition, "the archive has none of its points");
}

// The directions record a change of the volumes at different GSNs, so the specification of one misdescribes the points
// of the other.
bool has_volume_changes(const pb::GroupSpec& spec) {
  return std::ranges::any_of(spec.streams(), [](const pb::StreamSpec& stream) {
    return stream.is_joining() || !from_proto(stream.required_after()).is_zero() ||
           std::ranges::any_of(stream.volumes(), [](const pb::VolumeSpec& volume) {
             return !is_active(volume) || volume.sizes_size() > 1;
           });
  });
}

// Lets the streams of `history` serve those of `paired`. Returns false unless that covers every point of `paired`.
bool add_paired_history(ImportedHistory& history, ImportedHistory paired) {
  const auto is_same_volume = [](const pb::VolumeSpec& left, const pb::VolumeSpec& right) {
    return left.id() == right.id() && left.name() == right.name();
  };
  const pb::GroupSpec spec = build_spec_with_layouts(history.definition);
  const pb::GroupSpec paired_spec = build_spec_with_layouts(paired.definition);
  if (paired.latest.gsn > history.latest.gsn || spec.streams_size() != paired_spec.streams_size() ||
      has_volume_changes(spec) || has_volume_changes(paired_spec) ||
      std::ranges::any_of(paired_spec.former_archives(), &pb::ArchiveLocation::offers_points))
    return false;
  for (const pb::StreamSpec& paired_stream : paired_spec.streams()) {
    const auto stream = std::ranges::find_if(spec.streams(), [&](const pb::StreamSpec& other) {
      return std::ranges::equal(other.volumes(), paired_stream.volumes(), is_same_volume);
    });
    if (stream == spec.streams().end()) return false;
    (*paired.location.mutable_paired_stream_ids())[stream->id() ^ spec.id()] = paired_stream.id();
  }
  history.paired_locations.push_back(std::move(paired.location));
  return true;
}

// Adds the other directions to `history`, and a warning of each omitted one to `result`. Unless `selector` is its
// identifier, one with a later point replaces it: a definition can be ahead of its uploads.
Task<> add_other_directions(archive::Archive opened, const ArchivedGroups& groups, std::string selector,
                            ImportedHistory& history, Json& result) {
  const std::vector<pb::ArchivedGroup> directories = select_directories(groups, selector);
  const bool is_selected_by_id = !selector.empty() && selector != history.definition.name();
  std::map<uint64_t, ImportedHistory> others;  // By group identifier.
  for (const pb::ArchivedGroup& other : directories) {
    if (!is_other_direction(history.definition, other) || follows_unselected_fork(groups, directories, other)) continue;
    Result<ImportedHistory> paired = co_await read_history(opened, groups, other, history.location);
    if (!paired) continue;
    if (!is_selected_by_id && paired->latest.gsn > history.latest.gsn) std::swap(history, *paired);
    others.emplace(paired->definition.id(), *paired);
  }
  // Release 0.6.0 would read other streams at that location.
  const bool may_pair = opened.runtime.get_cluster_version().get_storage_version() >= kArchiveForkClusterVersion;
  for (const pb::ArchivedGroup& other : directories) {
    if (!is_other_direction(history.definition, other)) continue;
    if (may_pair && others.contains(other.id()) && continues_group(history.definition, other) &&
        add_paired_history(history, others.at(other.id())))
      continue;
    result["warnings"].push_back(fmt::format(
        "group={} may lack points and bookmarks from when production ran at its other site; `archive export` reads "
        "them, and `archive import --group {}` imports them instead",
        other.name(), format_id(archive::get_directory_id(other))));
  }
}

Task<Status> import_group(ApplianceContext& appliance, AdminRequest request, const ImportedHistory& history) {
  const pb::ArchivedGroup& definition = history.definition;
  CO_RETURN_IF_ERROR(check_appliance_releases(appliance, definition));
  if (is_already_imported(*appliance.mirror.get_value<pb::GroupSpec>(kGroupPrefix + definition.name()),
                          history.location))
    co_return Status();
  request.arguments["group"] = definition.name();
  const pb::GroupSpec spec = build_imported_spec(history, appliance.runtime.generate_random());
  const StreamBuilder place_streams =
      std::bind_front(place_archived_streams, std::cref(appliance), std::cref(definition));
  co_return co_await limit_control_wait(appliance.runtime, commit_new_group(appliance, request, spec, place_streams));
}

// A deleted group can have the volumes of a later one, so the group with the latest point goes first.
Task<Result<Json>> import_groups(ApplianceContext& appliance, AdminRequest request, archive::Archive opened,
                                 const ArchivedGroups& groups, std::vector<pb::ArchivedGroup> definitions,
                                 pb::ArchiveLocation location) {
  std::vector<std::string> failures;
  const auto add_failure = [&](const pb::ArchivedGroup& definition, const Error& error) {
    failures.push_back(fmt::format("group={} was not imported: {}", definition.name(), error.message));
  };
  std::vector<ImportedHistory> histories;
  for (const pb::ArchivedGroup& definition : definitions) {
    Result<ImportedHistory> history = co_await read_history(opened, groups, definition, location);
    history ? histories.push_back(std::move(*history)) : add_failure(definition, history.error());
  }
  std::ranges::sort(histories, std::greater(), [](const auto& history) { return history.latest.time; });
  Json result{{"groups", Json::array()}};
  for (ImportedHistory& history : histories) {
    co_await add_other_directions(opened, groups, request.find_argument("group").value_or(""), history, result);
    const std::string& name = history.definition.name();
    if (const Status imported = co_await import_group(appliance, request, history); !imported) {
      add_failure(history.definition, imported.error());
      continue;
    }
    if (!history.host_warning.empty())
      result["warnings"].push_back(fmt::format("in group={}, {} to the failover", name, history.host_warning));
    result["groups"].push_back({{"group", name},
                                {"latest_point", format_gsn(history.latest.gsn)},
                                {"latest_time", format_time(history.latest.time)}});
  }
  if (failures.empty()) co_return result;
  co_return make_error(ErrorCode::kFailedPrecondition, "{}; imported_group_count={}", fmt::join(failures, "; "),
                       result["groups"].size());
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
  CO_ASSIGN_OR_RETURN(const auto definitions, select_definitions(candidates, selector));
  if (const Status shared = co_await share_imported_keys(appliance, location.url(), *opened); !shared)
    co_return make_import_error(shared.error());
  co_await wait_for_disk_capacities(appliance);
  CO_ASSIGN_OR_RETURN(Json result, co_await import_groups(appliance, request, *opened, groups, definitions, location));
  for (const std::string& warning : groups.warnings) result["warnings"].push_back(warning);
  for (const pb::ArchivedGroup& definition : definitions) {
    for (std::string& warning : describe_other_directories(groups, definition))
      result["warnings"].push_back(std::move(warning));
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

Task<Result<ImportedHistory>> read_lost_history(ApplianceContext& appliance, std::string url, uint64_t group_id) {
  pb::ArchiveLocation location;
  location.set_url(std::move(url));
  CO_ASSIGN_OR_RETURN(const archive::Archive opened, co_await open_location(*appliance.archives, location));
  CO_ASSIGN_OR_RETURN(const ArchivedGroups groups, co_await list_archived_groups(opened, group_id));
  const pb::ArchivedGroup* definition = find_current_definition(groups, group_id);
  if (definition == nullptr) {
    co_return make_error(ErrorCode::kNotFound, "archive={} has no readable group with id={}", location.url(),
                         format_id(group_id));
  }
  CO_RETURN_IF_ERROR(check_selection_is_readable(groups, definition->name()));
  CO_RETURN_IF_ERROR(check_selection_is_unambiguous(groups, definition->name()));
  CO_RETURN_IF_ERROR(check_appliance_releases(appliance, *definition));
  co_return co_await read_history(opened, groups, *definition, location);
}

Status continue_lost_history(const ApplianceContext& appliance, const ImportedHistory& history, pb::GroupSpec& spec,
                             uint32_t& last_volume_id) {
  pb::GroupSpec continued = build_imported_spec(history, spec.id());
  if (list_volume_geometries(continued) != list_volume_geometries(spec))
    return make_error(ErrorCode::kFailedPrecondition, "the archived group has other volumes or sizes");
  continued.set_serving_site(spec.serving_site());
  *continued.mutable_settings() = spec.settings();
  for (pb::StreamSpec& stream : *continued.mutable_streams()) stream.clear_is_excluded();
  start_imported_archive(continued);
  RETURN_IF_ERROR(place_archived_streams(appliance, history.definition, continued, last_volume_id));
  spec = std::move(continued);
  return {};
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
