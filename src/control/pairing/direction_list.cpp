#include "control/pairing/direction_list.h"

#include "control/command_log.pb.h"
#include "control/pairing/pair_view.h"
#include "protocol/group.pb.h"

namespace tidemark {

Task<Result<Json>> list_pair_views(ApplianceContext& context, AdminRequest request) {
  const std::optional<std::string> group = request.find_argument("group");
  Json result{{"views", Json::array()}, {"deleted_ids", Json::array()}};
  for (const auto& spec : context.mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
    if (group && spec->name() != *group) continue;
    const std::optional<PairView> view = find_pair_view(context.mirror, context.config.site, spec->name());
    if (!view) continue;
    const auto& hosts = spec->pairing().paired_hosts();
    result["views"].push_back({{"group", spec->name()},
                               {"id", format_id(spec->id())},
                               {"epoch", view->active_epoch},
                               {"active_direction", get_direction_name(view->active_direction)},
                               {"paired_hosts", std::map<std::string, std::string>(hosts.begin(), hosts.end())}});
    // The restore of a demoted direction's hosts begins once the active direction offers a point.
    if (context.config.site == Site::kRecovery && spec->pairing().is_standby() &&
        spec->serving_site() == pb::SERVING_SITE_NONE && !spec->has_restore())
      result["views"].back()["awaits_first_point"] = true;
  }
  for (const auto& tombstone : context.mirror.list_values<pb::GroupSpec>(kDeletedGroupPrefix)) {
    if (!group || tombstone->name() == *group) result["deleted_ids"].push_back(format_id(tombstone->id()));
  }
  if (group) {
    const auto log = context.mirror.get_value<pb::CommandLog>(kCommandPrefix + *group);
    for (const uint64_t id : log->command_ids()) result["command_ids"].push_back(std::to_string(id));
  }
  co_return result;
}

}  // namespace tidemark
