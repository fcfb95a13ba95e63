#include "control/admin/site_operations.h"

#include "control/admin/command_order.h"
#include "control/admin/listing_limits.h"
#include "control/catalog/lost_groups.h"
#include "control/catalog/site_poll.h"
#include "control/child_streams.h"
#include "control/copy_sets.h"
#include "control/monitoring/group_health.h"
#include "control/pairing/direction_list.h"
#include "control/peers/version_mismatch.h"
#include "control/upgrade/version_list.h"
#include "protocol/group.pb.h"

namespace tidemark {
namespace {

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
  co_return make_unknown_status(group, status.error().message);
}

Task<> store_status(Task<Json> query, Json& status) { status = co_await std::move(query); }

Task<Result<Json>> list_groups(ApplianceContext& context, AdminRequest request) {
  const std::vector<pb::CatalogLabel> lost_groups = co_await list_lost_groups(context);
  const auto specs = context.mirror.list_values<pb::GroupSpec>(kGroupPrefix);
  Json::array_t statuses(specs.size());
  TaskScope queries;
  for (size_t index = 0; index < specs.size(); ++index) {
    if (index != 0 && index % kStatusBatchSize == 0) co_await sleep_for(context.runtime, kStatusBatchPause);
    queries.spawn(
        store_status(get_status_or_placeholder(context, specs[index]->name(), request.principal), statuses[index]));
  }
  co_await queries.wait_until_empty();
  for (const pb::CatalogLabel& label : lost_groups) {
    if (std::ranges::none_of(specs, [&](const auto& spec) { return spec->name() == label.group(); }))
      statuses.push_back(make_unknown_status(label.group(), describe_lost_group(label)));
  }
  Json result;
  result["groups"] = std::move(statuses);
  if (!lost_groups.empty()) {
    result["warnings"].push_back(
        "the recovery site's etcd lacks groups whose catalogs its appliances have; start etcd on its current data, or "
        "run `tidemark site recover --site recovery`");
  }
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
    if (request.has_flag("destructive") && !event->is_destructive()) continue;
    events.push_back({{"time", format_time(to_wall_time(event->time_us()))},
                      {"kind", event->kind()},
                      {"group", event->group()},
                      {"appliance", event->appliance()},
                      {"principal", event->principal()},
                      {"destructive", event->is_destructive()},
                      {"message", event->message()}});
  }
  co_return Json{{"events", events}};
}

// Counts the streams that have `appliance` in their placement, their in-sync set or that of a child stream.
size_t count_copies(const ApplianceContext& context, const std::string& appliance) {
  if (context.config.site == Site::kSource) return 0;
  const auto is_member = [&](StreamId stream_id) {
    return contains_name(get_copy_set(context.mirror, stream_id)->in_sync(), appliance);
  };
  size_t copy_count = 0;
  for (const auto& spec : context.mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
    copy_count += std::ranges::count_if(spec->streams(), [&](const pb::StreamSpec& stream) {
      return contains_name(stream.appliances(), appliance) || is_member(stream.id()) ||
             std::ranges::any_of(list_child_streams(context.mirror, stream.id()), is_member, &ChildStream::compute_id);
    });
  }
  return copy_count;
}

Json describe_appliance(const ApplianceContext& context, const pb::ApplianceRecord& record) {
  const auto leaders = context.mirror.list_values<pb::LeaderRecord>(kLeaderPrefix);
  const std::optional<std::string> mismatch = find_version_mismatch(context, record.name());
  Json entry{{"name", record.name()},
             {"site", get_site_name(context.config.site)},
             {"address", record.address()},
             {"api_address", record.api_address()},
             {"nbd_address", record.nbd_address()},
             {"alive", context.membership.is_alive(record.name())},
             {"draining", record.is_draining()},
             {"group_count",
              std::ranges::count_if(leaders, [&](const auto& leader) { return leader->appliance() == record.name(); })},
             {"copy_count", count_copies(context, record.name())}};
  entry.update(describe_version(record.version()));
  if (mismatch) entry["version_mismatch"] = *mismatch;
  return entry;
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

// Returns the group's streams and child streams of which `appliance` holds data that is not declared lost.
std::set<StreamId> list_held_streams(const ControlMirror& mirror, const pb::GroupSpec& spec,
                                     const std::string& appliance) {
  std::set<StreamId> stream_ids;
  for (const pb::StreamSpec& stream : spec.streams()) {
    stream_ids.insert(stream.id());
    for (const ChildStream& child : list_child_streams(mirror, stream.id())) stream_ids.insert(child.compute_id());
  }
  std::erase_if(stream_ids, [&](StreamId stream_id) {
    return !contains_name(list_holders(mirror, stream_id), appliance) || is_declared_lost(mirror, stream_id, appliance);
  });
  return stream_ids;
}

// Only a primary updates an in-sync set, so without one the set can name an appliance whose disk is old or empty.
Task<bool> has_only_copy(ApplianceContext& context, pb::GroupSpec spec, std::string appliance) {
  const ControlMirror& mirror = context.mirror;
  std::set<StreamId> stream_ids = list_held_streams(mirror, spec, appliance);
  pb::GetStoredGroup request;
  request.set_group_id(spec.id());
  for (const pb::ApplianceRecord& other : context.membership.list_appliances()) {
    const auto is_member = [&](StreamId stream_id) {
      return contains_name(get_copy_set(mirror, stream_id)->in_sync(), other.name()) &&
             !is_declared_lost(mirror, stream_id, other.name());
    };
    if (!context.membership.is_alive(other.name()) || std::ranges::none_of(stream_ids, is_member)) continue;
    const auto stored = co_await get_poll_route(context, other).call(request, kSitePollTimeout);
    if (!stored) continue;
    for (const pb::GetStoredGroup::Reply::Copy& copy : stored->copies()) {
      const auto copy_set = get_copy_set(mirror, copy.stream_id());
      if (is_member(copy.stream_id()) && copy.history_id() == copy_set->history_id() && copy.view() >= copy_set->view())
        stream_ids.erase(copy.stream_id());
    }
  }
  co_return !stream_ids.empty();
}

Task<Status> check_other_copies_exist(ApplianceContext& context, std::string appliance) {
  if (context.config.site == Site::kSource) co_return Status();
  std::set<std::string> groups;
  for (const auto& spec : context.mirror.list_values<pb::GroupSpec>(kGroupPrefix)) {
    if (co_await has_only_copy(context, *spec, appliance)) groups.insert(spec->name());
  }
  if (groups.empty()) co_return Status();
  co_return make_error(
      ErrorCode::kFailedPrecondition,
      "appliance={0} has the only copy of volumes of groups={1} or of their images, as far as the running "
      "appliances can confirm; start it and drain it, or give up that history with `tidemark copy declare-lost GROUP "
      "{0}` first",
      appliance, fmt::join(groups, ","));
}

Task<Status> check_appliance_removal(ApplianceContext& context, std::string appliance) {
  if (context.membership.is_alive(appliance) || find_version_mismatch(context, appliance)) {
    co_return make_error(ErrorCode::kFailedPrecondition, "appliance={} is running; drain it, then stop it", appliance);
  }
  co_return co_await check_other_copies_exist(context, appliance);
}

Task<Result<CommandPlan>> plan_appliance_removal(ApplianceContext& context, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const auto stored, co_await read_appliance(context, request));
  CO_RETURN_IF_ERROR(co_await check_appliance_removal(context, stored->name()));
  CommandPlan plan{
      {fmt::format("The {} site will forget appliance {}.", get_site_name(context.config.site), stored->name())}};
  if (const size_t copy_count = count_copies(context, stored->name()); copy_count != 0) {
    plan.consequences.push_back(fmt::format(
        "Its copies (copy_count={}) are given up. Each has another in-sync copy, from which it is rebuilt only if a "
        "further appliance is available.",
        copy_count));
  }
  co_return plan;
}

Task<Result<Json>> remove_appliance(ApplianceContext& context, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const auto stored, co_await read_appliance(context, request));
  CO_RETURN_IF_ERROR(co_await check_appliance_removal(context, stored->name()));
  CO_RETURN_IF_ERROR(co_await context.mirror.commit(
      {{stored.get_condition()},
       {make_delete(stored.key), make_delete(kProbePrefix + stored->name()),
        make_delete(kIncarnationPrefix + stored->name()), make_delete(kProbeReplyPrefix + stored->name())}}));
  co_return Json{{"name", stored->name()}};
}

}  // namespace

void add_site_operations(ApplianceContext& context) {
  context.admin.add_handler("group.list", std::bind_front(list_groups, std::ref(context)));
  context.admin.add_handler(kDirectionListOperation, std::bind_front(list_pair_views, std::ref(context)));
  context.admin.add_handler("event.list", std::bind_front(list_events, std::ref(context)));
  context.admin.add_handler("appliance.list", std::bind_front(list_appliances, std::ref(context)));
  context.admin.add_handler("appliance.drain", std::bind_front(drain_appliance, std::ref(context)));
  context.admin.add_handler("appliance.remove", std::bind_front(remove_appliance, std::ref(context)));
  context.admin.add_guard("appliance.remove", {std::bind_front(plan_appliance_removal, std::ref(context))});
}

}  // namespace tidemark
