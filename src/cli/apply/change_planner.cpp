#include "cli/apply/change_planner.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cli/apply/volume_assignment.h"

namespace tidemark::cli {
namespace {

VolumeSet subtract_volumes(const VolumeSet& volumes, const VolumeSet& others) {
  VolumeSet difference;
  std::ranges::set_difference(volumes, others, std::inserter(difference, difference.end()));
  return difference;
}

// Returns the change of the mode, or of the other settings, if any differs.
std::optional<PlannedChange> plan_setting_change(const DeclaredGroup& declared, const ExistingGroup& existing,
                                                 bool is_mode) {
  PlannedChange change{is_mode ? "group.set_mode" : "group.update", {{"group", declared.name}}};
  std::vector<std::string> differences;
  for (const auto& [key, value] : declared.settings) {
    const auto previous = existing.settings.find(key);
    const bool has_previous = previous != existing.settings.end();
    if ((key == "mode") != is_mode || (has_previous && previous->second == value)) continue;
    const bool is_reset = has_previous && !declared.given_keys.contains(key);
    change.arguments[key] = value;
    change.needs_confirmation |= is_reset || (key == "archive" && has_previous && previous->second != "none");
    differences.push_back(fmt::format("{}{} to {}{}", key, has_previous ? " from " + previous->second : "", value,
                                      is_reset ? " (the default, since the file omits it)" : ""));
  }
  if (differences.empty()) return std::nullopt;
  // Its present value may only follow from the present retention.
  if (const auto archive_retention = declared.settings.find("archive_retention");
      archive_retention != declared.settings.end() && change.arguments.contains("retention"))
    change.arguments["archive_retention"] = archive_retention->second;
  change.description = fmt::format("change group {}: {}", declared.name, fmt::join(differences, ", "));
  return change;
}

// A volume is in one group at a time, its name is unique there, and a group keeps at least one.
class VolumeScheduler {
 public:
  VolumeScheduler(const std::vector<DeclaredGroup>& declared_groups, const ExistingGroups& groups,
                  VolumeAssignment target)
      : declared_groups_(declared_groups), target_(std::move(target)) {
    for (const auto& [name, group] : groups) record_addition(name, group.volumes);
  }

  Status append_changes(std::vector<PlannedChange>& changes) {
    for (size_t previous_count = SIZE_MAX; std::exchange(previous_count, changes.size()) != changes.size();) {
      for (const DeclaredGroup& group : declared_groups_) append_addition(group, changes);
      append_removals(changes, /*includes_unneeded=*/false);
    }
    for (const DeclaredGroup& group : declared_groups_) {
      const VolumeSet missing = list_missing_volumes(group.name);
      if (missing.empty()) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "{}: {} can join group={} only after a group has lost its last volume; delete that group first",
                        group.location, *missing.begin(), group.name);
    }
    append_removals(changes, /*includes_unneeded=*/true);
    return {};
  }

 private:
  VolumeSet list_missing_volumes(const std::string& group) const {
    return current_.contains(group) ? subtract_volumes(target_.at(group), current_.at(group)) : target_.at(group);
  }

  void record_addition(const std::string& group, const VolumeSet& volumes) {
    current_[group].insert(volumes.begin(), volumes.end());
    protected_volumes_.insert(volumes.begin(), volumes.end());
  }

  // Returns the volumes that must leave their groups before `volume` can join `group`.
  VolumeSet list_blocking_volumes(const std::string& group, const std::string& volume) const {
    VolumeSet blocking = current_.contains(group) ? current_.at(group) : VolumeSet();
    const std::string suffix = ':' + get_volume_name(volume);
    std::erase_if(blocking, [&](const std::string& other) { return !other.ends_with(suffix); });
    if (protected_volumes_.contains(volume)) blocking.insert(volume);
    return blocking;
  }

  void append_addition(const DeclaredGroup& group, std::vector<PlannedChange>& changes) {
    VolumeSet volumes = list_missing_volumes(group.name);
    const size_t blocked_count = std::erase_if(
        volumes, [&](const std::string& volume) { return !list_blocking_volumes(group.name, volume).empty(); });
    const bool is_new = !current_.contains(group.name);
    if (volumes.empty() || (is_new && blocked_count != 0)) return;
    Json arguments = is_new ? Json(group.settings) : Json::object();
    arguments.update({{"group", group.name}, {"volumes", volumes}});
    changes.push_back(
        {is_new ? "group.create" : "volume.add", std::move(arguments),
         fmt::format("{} group {}: {}", is_new ? "create" : "add to", group.name, fmt::join(volumes, ", "))});
    record_addition(group.name, volumes);
  }

  // Without `includes_unneeded`, it appends only the removals for which an addition waits.
  void append_removals(std::vector<PlannedChange>& changes, bool includes_unneeded) {
    VolumeSet blocking;
    for (const auto& [group, volumes] : target_) {
      for (const std::string& volume : list_missing_volumes(group))
        blocking.merge(list_blocking_volumes(group, volume));
    }
    const auto is_due = [&](const std::string& volume) { return includes_unneeded || blocking.contains(volume); };
    for (const auto& [group, volumes] : VolumeAssignment(current_)) {
      if (!target_.contains(group)) {
        if (std::ranges::none_of(volumes, is_due)) continue;
        changes.push_back({"group.delete", {{"group", group}}, "delete group " + group, true});
        protected_volumes_ = subtract_volumes(protected_volumes_, volumes);
        current_.erase(group);
        continue;
      }
      for (const std::string& volume : subtract_volumes(volumes, target_.at(group))) {
        if (!is_due(volume) || current_.at(group).size() == 1) continue;
        changes.push_back({"volume.remove",
                           {{"group", group}, {"volume", get_volume_name(volume)}},
                           fmt::format("remove from group {}: {}", group, volume),
                           true});
        protected_volumes_.erase(volume);
        current_.at(group).erase(volume);
      }
    }
  }

  const std::vector<DeclaredGroup>& declared_groups_;
  VolumeAssignment target_;
  VolumeAssignment current_;     // After the changes so far.
  VolumeSet protected_volumes_;  // The union of `current_`.
};

// These two operations have no dry run that would find their refusal.
Status check_state_allows_change(const ExistingGroups& groups, const PlannedChange& change) {
  if (change.operation != "volume.add" && change.operation != "group.set_mode") return {};
  const std::string& state = groups.at(change.arguments.at("group")).state;
  if (state != "failed_over" && state != "rolling_back" &&
      (state != "paused" || change.arguments.value("mode", "") == "async"))
    return {};
  return make_error(ErrorCode::kFailedPrecondition, "cannot {}: the group has state={}", change.description, state);
}

// Returns the changes that an earlier command has begun, and that `group` still declares. Repeating them awaits them.
std::vector<PlannedChange> list_unfinished_changes(const DeclaredGroup& group, const VolumeSet& target_volumes,
                                                   const ExistingGroups& groups) {
  const ExistingGroup& existing = groups.at(group.name);
  std::vector<PlannedChange> changes;
  std::vector<std::string> volumes;
  std::ranges::set_intersection(existing.joining_volumes, target_volumes, std::back_inserter(volumes));
  if (!volumes.empty()) {
    changes.push_back({"volume.add",
                       {{"group", group.name}, {"volumes", volumes}},
                       fmt::format("finish adding to group {}: {}", group.name, fmt::join(volumes, ", "))});
  }
  if (existing.is_sync_pending && group.settings.at("mode") == "sync") {
    changes.push_back({"group.set_mode",
                       {{"group", group.name}, {"mode", "sync"}},
                       fmt::format("finish changing group {} to sync", group.name)});
  }
  std::erase_if(changes, [&](const PlannedChange& change) { return !check_state_allows_change(groups, change); });
  return changes;
}

}  // namespace

bool needs_host_volumes(const std::vector<DeclaredGroup>& declared_groups, const ExistingGroups& groups) {
  const auto names_host = [](const DeclaredGroup& group) {
    return std::ranges::any_of(group.selectors, [](const auto& selector) { return !selector.text.contains(':'); });
  };
  return std::ranges::any_of(declared_groups, names_host) || !assign_volumes(declared_groups, {groups});
}

Result<std::vector<PlannedChange>> plan_changes(const std::vector<DeclaredGroup>& declared_groups,
                                                const SiteState& site) {
  ASSIGN_OR_RETURN(VolumeAssignment target, assign_volumes(declared_groups, site));
  std::vector<PlannedChange> changes;
  // A synchronous group's writes would wait for the link while the initial copies load it.
  std::vector<PlannedChange> final_changes;
  for (const DeclaredGroup& group : declared_groups) {
    if (!site.groups.contains(group.name)) continue;
    for (const bool is_mode : {true, false}) {
      if (auto change = plan_setting_change(group, site.groups.at(group.name), is_mode))
        (change->arguments.value("mode", "") == "sync" ? final_changes : changes).push_back(std::move(*change));
    }
  }
  RETURN_IF_ERROR(VolumeScheduler(declared_groups, site.groups, target).append_changes(changes));
  // These follow the settings and removals, without which they may never finish.
  for (const DeclaredGroup& group : declared_groups) {
    if (!site.groups.contains(group.name)) continue;
    for (PlannedChange& change : list_unfinished_changes(group, target.at(group.name), site.groups))
      (change.operation == "volume.add" ? changes : final_changes).push_back(std::move(change));
  }
  std::ranges::move(final_changes, std::back_inserter(changes));
  for (const PlannedChange& change : changes) RETURN_IF_ERROR(check_state_allows_change(site.groups, change));
  return changes;
}

}  // namespace tidemark::cli
