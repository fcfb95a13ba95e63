#include "control/site_operations.h"

#include "control/command_order.h"
#include "control/copy_sets.h"
#include "protocol/group.pb.h"

namespace tidemark {
namespace {

constexpr size_t kDefaultEventLimit = 100;
constexpr Duration kGroupStatusTimeout = 3s;
// The statuses of 100 groups at once would occupy the event loop, and so its sequencers, for longer than grant_timeout.
// The pause begins when a batch has been started, so a busy event loop slows the listing.
constexpr size_t kStatusBatchSize = 8;
constexpr Duration kStatusBatchPause = 1ms;

// One group without a coordinator must not hide the others.
Task<Json> get_status_or_placeholder(ApplianceContext& context, std::string group, std::string principal) {
  Result<Json> status = co_await run_with_timeout(
      context.runtime, kGroupStatusTimeout, context.admin.execute({"group.status", {{"group", group}}, principal}));
  if (status) co_return std::move(*status);
  co_return Json{{"group", group},
                 {"state", "unknown"},
                 {"health", "unknown"},
                 {"failover_ready", nullptr},
                 {"lagging", true},
                 {"lag_seconds", nullptr},
                 {"reasons", Json::array({"status is unavailable: " + status.error().message})}};
}

Task<> store_status(Task<Json> query, Json& status) { status = co_await std::move(query); }

Task<Result<Json>> list_groups(ApplianceContext& context, AdminRequest request) {
  const auto specs = context.mirror.list_values<pb::GroupSpec>(kGroupPrefix);
  Json::array_t statuses(specs.size());
  TaskScope queries;
  for (size_t index = 0; index < specs.size(); ++index) {
    if (index != 0 && index % kStatusBatchSize == 0) co_await sleep_for(context.runtime, kStatusBatchPause);
    queries.spawn(
        store_status(get_status_or_placeholder(context, specs[index]->name(), request.principal), statuses[index]));
  }
  co_await queries.wait_until_empty();
  Json result;
  result["groups"] = std::move(statuses);
  for (const auto& tombstone : context.mirror.list_values<pb::GroupSpec>(kDeletedGroupPrefix))
    result["deleted_groups"].push_back(tombstone->name());
  co_return result;
}

Task<Result<Json>> list_events(ApplianceContext& context, AdminRequest request) {
  uint64_t limit = kDefaultEventLimit;
  if (const auto text = request.find_argument("limit")) {
    CO_ASSIGN_OR_RETURN(limit, parse_count(*text));
  }
  const std::optional<std::string> group = request.find_argument("group");
  Json events = Json::array();
  for (const auto& event : context.events.list_events()) {
    if (events.size() == limit) break;
    if (group && event->group() != *group) continue;
    events.push_back({{"time", format_time(to_wall_time(event->time_us()))},
                      {"kind", event->kind()},
                      {"group", event->group()},
                      {"appliance", event->appliance()},
                      {"principal", event->principal()},
                      {"message", event->message()}});
  }
  co_return Json{{"events", events}};
}

// Counts the streams whose placement or in-sync set includes `appliance`.
size_t count_copies(const ApplianceContext& context, const std::string& appliance) {
  if (context.config.site == Site::kSource) return 0;
  size_t copy_count = 0;
  for (const auto& spec : context.mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
    copy_count += std::ranges::count_if(spec->streams(), [&](const pb::StreamSpec& stream) {
      const auto copy_set = get_copy_set(context.mirror, stream.id());
      return std::ranges::count(stream.appliances(), appliance) + std::ranges::count(copy_set->in_sync(), appliance) !=
             0;
    });
  }
  return copy_count;
}

Json describe_appliance(const ApplianceContext& context, const pb::ApplianceRecord& record) {
  const auto leaders = context.mirror.list_values<pb::LeaderRecord>(kLeaderPrefix);
  return {{"name", record.name()},
          {"site", get_site_name(context.config.site)},
          {"address", record.address()},
          {"api_address", record.api_address()},
          {"nbd_address", record.nbd_address()},
          {"alive", context.membership.is_alive(record.name())},
          {"draining", record.is_draining()},
          {"group_count",
           std::ranges::count_if(leaders, [&](const auto& leader) { return leader->appliance() == record.name(); })},
          {"copy_count", count_copies(context, record.name())}};
}

Task<Result<Json>> list_appliances(ApplianceContext& context, AdminRequest /*request*/) {
  Json appliances = Json::array();
  for (const auto& record : context.membership.list_appliances())
    appliances.push_back(describe_appliance(context, record));
  co_return Json{{"appliances", appliances}};
}

Task<Result<Versioned<pb::ApplianceRecord>>> read_appliance(ApplianceContext& context, const AdminRequest& request) {
  const std::string name = request.get_argument("appliance");
  CO_RETURN_IF_ERROR(validate_name("appliance", name));
  CO_RETURN_IF_ERROR(co_await context.mirror.synchronize());
  auto record = context.mirror.get_value<pb::ApplianceRecord>(kAppliancePrefix + name);
  if (!record.exists()) {
    co_return make_error(ErrorCode::kNotFound, "the {} site has no appliance={}; check --site",
                         get_site_name(context.config.site), name);
  }
  CO_RETURN_IF_ERROR(check_base_revision(request, record.revision));
  co_return record;
}

Task<Result<Json>> drain_appliance(ApplianceContext& context, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const auto stored, co_await read_appliance(context, request));
  pb::ApplianceRecord record = *stored;
  record.set_is_draining(!request.has_flag("undo"));
  const auto others = context.membership.list_available_appliances();
  if (record.is_draining() &&
      std::ranges::all_of(others, [&](const auto& other) { return other.name() == record.name(); })) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "no other appliance can take over from appliance={}; undo another drain, or add an appliance first",
        record.name());
  }
  CO_RETURN_IF_ERROR(co_await context.mirror.commit({{stored.get_condition()}, {make_put(stored.key, record)}}));
  Json result = describe_appliance(context, record);
  if (!record.is_draining() || context.config.site != Site::kRecovery) co_return result;
  const size_t other_count =
      std::ranges::count_if(others, [&](const auto& other) { return other.name() != record.name(); });
  std::set<std::string> groups;
  for (const auto& spec : context.mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
    if (spec->settings().journal_copies() > other_count) groups.insert(spec->name());
  }
  if (groups.empty()) co_return result;
  result["warnings"] = {
      fmt::format("the copies of groups={} stay, because only {} other appliances are available; add one, or lower "
                  "--journal-copies with `group update`",
                  fmt::join(groups, ","), other_count)};
  co_return result;
}

Task<Result<Json>> remove_appliance(ApplianceContext& context, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const auto stored, co_await read_appliance(context, request));
  if (context.membership.is_alive(stored->name())) {
    co_return make_error(ErrorCode::kFailedPrecondition, "appliance={} is running; drain it, then stop it",
                         stored->name());
  }
  CO_RETURN_IF_ERROR(co_await context.mirror.commit(
      {{stored.get_condition()},
       {make_delete(stored.key), make_delete(kProbePrefix + stored->name()),
        make_delete(kIncarnationPrefix + stored->name()), make_delete(kProbeReplyPrefix + stored->name())}}));
  co_return Json{{"name", stored->name()}};
}

}  // namespace

void add_site_operations(ApplianceContext& context) {
  context.admin.add_handler("group.list", std::bind_front(list_groups, std::ref(context)));
  context.admin.add_handler("event.list", std::bind_front(list_events, std::ref(context)));
  context.admin.add_handler("appliance.list", std::bind_front(list_appliances, std::ref(context)));
  context.admin.add_handler("appliance.drain", std::bind_front(drain_appliance, std::ref(context)));
  context.admin.add_handler("appliance.remove", std::bind_front(remove_appliance, std::ref(context)));
}

}  // namespace tidemark
