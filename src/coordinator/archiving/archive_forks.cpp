#include "coordinator/archiving/archive_forks.h"

#include <ranges>

#include "archive/archive_location.h"
#include "archive/directories.h"
#include "control/store/keys.h"
#include "coordinator/points/offered_points.h"
#include "io/system/machine_id.h"
#include "protocol/repeated_field.h"

namespace tidemark::coordinator {
namespace {

using archive::get_directory_id;

// A deposed coordinator of the site that has forked can still commit one definition.
constexpr uint64_t kLateDefinitionCount = 1;

// A running site's newest definition is younger than this, also during a change of its coordinator.
constexpr Duration kMaximumDefinitionAge = 20s;

bool replaces_directory(const ArchivedGroups& groups, const pb::ArchiveFork& fork, uint64_t directory_id) {
  const pb::ArchiveFork::Predecessor* predecessor = find_predecessor(fork, directory_id);
  return predecessor != nullptr &&
         !has_other_writer(predecessor->definition_number(), groups.definition_numbers.at(directory_id));
}

// A lower number than the recorded one can be that of a directory that was deleted and created again.
bool has_ended_before_fork(const ArchivedGroups& groups, const pb::ArchiveFork& fork, uint64_t directory_id) {
  return replaces_directory(groups, fork, directory_id) &&
         groups.definition_numbers.at(directory_id) >= find_predecessor(fork, directory_id)->definition_number();
}

// Whether two sites that nothing distinguishes have written `selected` and `other`. Their order of starting, which has
// decided the selection, does not show which one is production.
bool is_written_by_exact_clone(const ArchivedGroups& groups, const pb::ArchivedGroup& selected,
                               const pb::ArchivedGroup& other) {
  const auto& directory_ids = other.data_directory_ids();
  return selected.id() == other.id() && get_directory_id(selected) != get_directory_id(other) &&
         !has_ended_before_fork(groups, selected.fork(), get_directory_id(other)) &&
         std::ranges::find_first_of(directory_ids, selected.data_directory_ids()) != directory_ids.end() &&
         std::ranges::any_of(other.machine_ids(), std::bind_front(may_list_machine, std::cref(selected)));
}

// Returns the identifier that selects the history which the last writer of `definition` has continued.
uint64_t get_writer_directory_id(const ArchivedGroups& groups, const std::vector<pb::ArchivedGroup>& selected,
                                 const pb::ArchivedGroup& definition) {
  return follows_unselected_fork(groups, selected, definition) ? definition.paired_directory_id()
                                                               : get_directory_id(definition);
}

// Orders the directories of a group by their creation.
std::pair<uint64_t, uint64_t> get_creation_rank(const pb::ArchivedGroup* definition) {
  return {definition->fork().depth(), get_directory_id(*definition)};
}

bool is_parent_location(const pb::ArchivedGroup& definition, const pb::ArchiveLocation& location) {
  return location.is_fork_parent() && location.group_id() == definition.id() &&
         location.url() == definition.fork().url() && get_directory_id(location) != get_directory_id(definition);
}

void set_former_location(pb::GroupSpec& spec, const pb::ArchiveLocation& location) {
  erase_elements(*spec.mutable_former_archives(),
                 [&](const pb::ArchiveLocation& other) { return archive::is_same_location(other, location); });
  *spec.add_former_archives() = location;
}

}  // namespace

bool has_other_writer(uint64_t earlier_number, uint64_t later_number) {
  return later_number > earlier_number + kLateDefinitionCount;
}

const pb::ArchiveFork::Predecessor* find_predecessor(const pb::ArchiveFork& fork, uint64_t directory_id) {
  const auto entry = std::ranges::find(fork.predecessors(), directory_id, &pb::ArchiveFork::Predecessor::directory_id);
  return entry == fork.predecessors().end() ? nullptr : &*entry;
}

const pb::ArchivedGroup* find_current_definition(const ArchivedGroups& groups, uint64_t group_id) {
  std::vector<const pb::ArchivedGroup*> definitions;
  for (const pb::ArchivedGroup& definition : groups.definitions) {
    if (definition.id() == group_id) definitions.push_back(&definition);
  }
  std::ranges::sort(definitions, {}, get_creation_rank);
  const pb::ArchivedGroup* current = nullptr;
  for (const pb::ArchivedGroup* definition : definitions) {
    if (current == nullptr || replaces_directory(groups, definition->fork(), get_directory_id(*current)))
      current = definition;
  }
  return current;
}

std::vector<pb::ArchivedGroup> select_directories(const ArchivedGroups& groups, const std::string& selector) {
  const auto named = std::ranges::find(groups.definitions, selector,
                                       [](const auto& definition) { return format_id(get_directory_id(definition)); });
  std::vector<pb::ArchivedGroup> selected;
  for (const pb::ArchivedGroup& definition : groups.definitions) {
    const bool is_named_group = named != groups.definitions.end() && named->id() == definition.id();
    if (&definition == (is_named_group ? &*named : find_current_definition(groups, definition.id())))
      selected.push_back(definition);
  }
  return selected;
}

bool follows_unselected_fork(const ArchivedGroups& groups, const std::vector<pb::ArchivedGroup>& selected,
                             const pb::ArchivedGroup& definition) {
  const uint64_t fork_id = definition.paired_directory_id();
  const auto descends_from_fork = [&](const pb::ArchivedGroup& other) {
    return get_directory_id(other) == fork_id ||
           std::ranges::any_of(other.spec().former_archives(), [&](const pb::ArchiveLocation& location) {
             return is_parent_location(other, location) && get_directory_id(location) == fork_id;
           });
  };
  return groups.definition_numbers.contains(fork_id) && std::ranges::none_of(selected, descends_from_fork);
}

bool share_history(const pb::ArchivedGroup& left, const pb::ArchivedGroup& right) {
  return left.id() == right.id() || (left.pairing_id() != 0 && left.pairing_id() == right.pairing_id());
}

bool may_list_machine(const pb::ArchivedGroup& definition, std::string_view machine_id) {
  return definition.machine_ids().empty() ||
         std::ranges::any_of(definition.machine_ids(), std::bind_front(may_be_same_machine, machine_id));
}

Status check_selection_is_unambiguous(const ArchivedGroups& groups, const std::string& selector) {
  const std::vector<pb::ArchivedGroup> selected = select_directories(groups, "");
  const auto get_write_time = [&](const pb::ArchivedGroup& definition) {
    return groups.definition_times.at(get_directory_id(definition));
  };
  for (const pb::ArchivedGroup& other : groups.definitions) {
    if (!selector.empty() && other.name() != selector) continue;
    const pb::ArchivedGroup* newest = nullptr;
    bool has_ended = false;
    bool is_of_clone = false;
    for (const pb::ArchivedGroup& definition : selected) {
      if (!share_history(definition, other) || follows_unselected_fork(groups, selected, definition)) continue;
      // This does not depend on the times, which a copy of the archive lacks.
      has_ended = has_ended || has_ended_before_fork(groups, definition.fork(), get_directory_id(other));
      is_of_clone = is_of_clone || is_written_by_exact_clone(groups, definition, other);
      if (newest == nullptr || get_write_time(definition) > get_write_time(*newest)) newest = &definition;
    }
    if (newest == nullptr || has_ended) continue;
    if (!is_of_clone && get_write_time(other) <= get_write_time(*newest) + kMaximumDefinitionAge) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "group={} is ambiguous: two copies of its deployment have written to the archive, and either can "
                      "be production; pass `--group {}` (last written at {}) or `--group {}` (last written at {})",
                      other.name(), format_id(get_directory_id(*newest)), format_time(get_write_time(*newest)),
                      format_id(get_writer_directory_id(groups, selected, other)), format_time(get_write_time(other)));
  }
  return {};
}

std::optional<uint64_t> find_conflicting_directory(const ArchivedGroups& groups, const pb::ArchiveLocation& own) {
  const pb::ArchivedGroup* current = find_current_definition(groups, own.group_id());
  if (current == nullptr) return std::nullopt;
  if (get_directory_id(*current) != get_directory_id(own)) return get_directory_id(*current);
  for (const pb::ArchivedGroup& other : groups.definitions) {
    if (is_written_by_exact_clone(groups, *current, other)) return get_directory_id(other);
  }
  return std::nullopt;
}

std::vector<ForkParent> list_fork_parents(const ArchivedGroups& groups, const pb::ArchivedGroup& definition) {
  std::vector<ForkParent> parents;
  for (const pb::ArchiveLocation& location : std::views::reverse(definition.spec().former_archives())) {
    const auto parent = std::ranges::find(groups.definitions, get_directory_id(location),
                                          [](const auto& other) { return get_directory_id(other); });
    if (!is_parent_location(definition, location) || parent == groups.definitions.end()) continue;
    auto& layouts = *parents.emplace_back(location, *parent).definition.mutable_layouts();
    const Gsn last_gsn = from_proto(location.last_gsn());
    erase_elements(layouts, [&](const auto& layout) { return from_proto(layout.after_gsn()) >= last_gsn; });
    if (!layouts.empty() && from_proto(layouts.rbegin()->last_gsn()) > last_gsn)
      *layouts.rbegin()->mutable_last_gsn() = location.last_gsn();
  }
  return parents;
}

bool has_forked_beside_writer(const pb::ArchivedGroup& definition) {
  for (const pb::ArchiveLocation& location : std::views::reverse(definition.spec().former_archives())) {
    if (is_parent_location(definition, location)) return location.has_other_writer();
  }
  return false;
}

std::vector<std::string> describe_other_directories(const ArchivedGroups& groups, const pb::ArchivedGroup& definition) {
  std::vector<std::string> warnings;
  for (const pb::ArchivedGroup& other : groups.definitions) {
    if (other.id() != definition.id() || get_directory_id(other) == get_directory_id(definition)) continue;
    warnings.push_back(fmt::format(
        "group={} also has a history that began {} this one, because a site was restored from a backup or copied; "
        "`--group {}` selects it",
        definition.name(), get_creation_rank(&other) < get_creation_rank(&definition) ? "before" : "after",
        format_id(get_directory_id(other))));
  }
  return warnings;
}

pb::ArchiveFork build_fork(const pb::ArchiveLocation& own, const ArchivedGroups& directories, uint64_t random_bits) {
  pb::ArchiveFork fork;
  fork.set_url(own.url());
  fork.set_directory_id(archive::make_fork_directory_id(own.group_id(), random_bits));
  fork.set_depth(1);
  for (const pb::ArchivedGroup& definition : directories.definitions) {
    pb::ArchiveFork::Predecessor& predecessor = *fork.add_predecessors();
    predecessor.set_directory_id(get_directory_id(definition));
    predecessor.set_definition_number(directories.definition_numbers.at(predecessor.directory_id()));
    fork.set_depth(std::max(fork.depth(), definition.fork().depth() + 1));
  }
  return fork;
}

void fork_archive(pb::GroupSpec& spec, const ForkRequest& request) {
  pb::ArchiveLocation parent = archive::get_own_location(spec);
  *parent.mutable_last_gsn() = to_proto(request.last_defined_gsn);
  parent.set_is_fork_parent(true);
  parent.set_has_other_writer(request.has_other_writer);
  for (const pb::LogContinuity& continuity : request.continuities) {
    if (continuity.has_unverified_end()) *parent.add_unverified_ends() = continuity.unverified_end();
    if (!continuity.has_lost_history()) continue;
    pb::LostHistory& history = *parent.add_lost_histories() = continuity.lost_history();
    // After the fork, nothing keeps the journal from assigning the later archived terms of its generation.
    if (const Gsn last_gsn = from_proto(history.last().gsn()); request.journal_gsn < last_gsn) {
      const Gsn generation_end = get_generation_boundary(get_generation(request.journal_gsn.term) + 1);
      *history.mutable_last_reused_gsn() = to_proto(std::min(last_gsn, generation_end));
    }
  }
  set_former_location(spec, parent);
  *spec.mutable_archive_fork() = request.fork;
}

void adopt_directory(pb::GroupSpec& spec, const pb::ArchivedGroup& definition) {
  // A fetch can still need the present directory.
  pb::ArchiveLocation previous = archive::get_own_location(spec);
  previous.clear_offers_points();
  set_former_location(spec, previous);
  for (pb::ArchiveLocation location : definition.spec().former_archives()) {
    if (!is_parent_location(definition, location)) continue;
    location.set_url(previous.url());
    set_former_location(spec, location);
  }
  spec.clear_archive_fork();
  if (definition.has_fork()) (*spec.mutable_archive_fork() = definition.fork()).set_url(previous.url());
  const pb::ArchiveLocation own = archive::get_own_location(spec);
  erase_elements(*spec.mutable_former_archives(),
                 [&](const pb::ArchiveLocation& other) { return archive::is_same_location(other, own); });
}

}  // namespace tidemark::coordinator
