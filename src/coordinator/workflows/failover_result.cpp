#include "coordinator/workflows/failover_result.h"

#include <algorithm>

#include "coordinator/commands/exports.h"
#include "coordinator/points/pins.h"
#include "coordinator/points/point_resolver.h"
#include "coordinator/points/provisional_points.h"
#include "coordinator/status/unverified_restarts.h"
#include "coordinator/workflows/exclusion_holds.h"
#include "coordinator/workflows/holds.h"
#include "coordinator/workflows/newer_points.h"
#include "coordinator/workflows/possible_restore.h"

namespace tidemark::coordinator {

Json describe_failover(JournaledGroup& group) {
  const pb::FailoverIntent intent = group.store.get_state()->failover();
  const Pin pin = *find_pin(*group.store.get_retention(), kFailoverPin);
  const pb::Cut& cut = pin.cut();
  const Point point = from_proto(intent.served_point());
  Json result = describe_point(point);
  result["point_age_seconds"] =
      to_seconds(compute_point_age(point, from_proto(intent.latest_arrival()), group.runtime.get_wall_time()));
  if (!intent.undo_bookmark().empty()) result["undo_bookmark"] = intent.undo_bookmark();
  for (const std::string& name : intent.exclusion_bookmarks()) result["exclusion_bookmarks"].push_back(name);
  for (const std::string& name : intent.newer_bookmarks()) result["newer_bookmarks"].push_back(name);
  for (const std::string& salvage_id : intent.salvage_ids()) result["salvages"].push_back(salvage_id);
  const auto spec = group.store.get_spec();
  if (const auto names = list_omitted_volumes(*spec, list_served_streams(*spec), to_host_set(intent.excluded_hosts()));
      !names.empty()) {
    result["warnings"].push_back(fmt::format(
        "volumes={} were not protected at point={}, so they are not served; the other volumes may have writes that "
        "depend on them",
        format_names(names), point.gsn));
  }
  if (const std::set<std::string> names = list_removed_volumes(group, pin); !names.empty()) {
    const Gsn base_gsn = get_pin_point(pin).gsn;
    const std::optional<std::string> bookmark = find_removal_bookmark(group.store, base_gsn);
    result["removed_volumes"] = names;
    if (bookmark) result["removal_bookmark"] = *bookmark;
    result["warnings"].push_back(fmt::format(
        "volumes={} were removed from the group after point={}, so they are not served; the other volumes may lack "
        "data that was moved from them; read them with `tidemark image open {} --at {}`",
        format_names(names), base_gsn, group.get_name(), bookmark.value_or(format_gsn(base_gsn))));
  }
  if (std::ranges::any_of(group.store.get_state()->exclusions(), has_deferred_holds)) {
    result["warnings"].push_back(
        "some excluded volumes have no available copy; their newest content is held when one returns: see `bookmark "
        "list` and `salvage list`");
  }
  if (!intent.unserved_bookmark().empty()) {
    const auto bookmark = group.store.get_bookmark(intent.unserved_bookmark());
    result["warnings"].push_back(
        describe_unserved_point(group.get_name(), intent.unserved_bookmark(), to_host_set(bookmark->excluded_hosts())));
  } else if (!intent.newer_bookmarks().empty()) {
    result["warnings"].push_back(fmt::format(
        "point={} lacks newer writes of some hosts that have reached the recovery site; they are in bookmarks={}, and "
        "`bookmark list` shows the hosts that a failover must exclude to serve them",
        point.gsn, fmt::join(intent.newer_bookmarks(), ",")));
  }
  const std::string provisional_warning =
      describe_provisional_point(*group.store.get_spec(), group.copies.get_points(), from_proto(cut.point()),
                                 to_host_set(intent.excluded_hosts()));
  if (!provisional_warning.empty()) result["warnings"].push_back(provisional_warning);
  if (const auto warning = describe_unverified_restarts(group)) result["warnings"].push_back(*warning);
  if (!intent.truncated_hosts().empty()) {
    result["warnings"].push_back(fmt::format(
        "volumes of hosts={} have restarted from an old disk, so the acknowledged writes after point={} are missing",
        format_names(to_host_set(intent.truncated_hosts())), point.gsn));
  } else if (const auto warning = describe_possible_restore(group.get_snapshot(), list_served_streams(*spec))) {
    result["warnings"].push_back(*warning);
  }
  if (!intent.undo_error().empty()) {
    result["warnings"].push_back(fmt::format(
        "the interrupted rollback cannot be undone ({}), so the acknowledged writes after point={} are missing",
        intent.undo_error(), point.gsn));
  }
  return result;
}

std::string summarize_failover_result(const Json& result) {
  std::string text = "point=" + result.value("point", "");
  if (result.contains("undo_bookmark")) text += " undo_bookmark=" + result.value("undo_bookmark", "");
  for (const char* name : {"exclusion_bookmarks", "newer_bookmarks", "salvages"}) {
    if (result.contains(name))
      text += fmt::format(" {}={}", name, fmt::join(result.at(name).get<std::vector<std::string>>(), ","));
  }
  for (const Json& warning : result.value("warnings", Json::array()))
    text += "; warning: " + warning.get<std::string>();
  return text;
}

}  // namespace tidemark::coordinator
