#include "api/directions/direction_router.h"

#include "api/directions/history_router.h"
#include "api/directions/locations.h"
#include "api/directions/result_merge.h"
#include "api/status_merge.h"
#include "control/admin/command_order.h"
#include "control/admin/listing_limits.h"

namespace tidemark {
namespace {

// The plan of an existing image can wait for an appliance that has its clients.
constexpr Duration kImageLookupTimeout = 2s;

Direction get_direction_with_hosts_at(std::string_view location) {
  return parse_site_name(location) == Site::kSource ? Direction::kForward : Direction::kReverse;
}

AdminRequest remove_base_revision(AdminRequest request) {
  request.base_revision = 0;
  return request;
}

Task<Result<Json>> list_site_entries(DirectionExecutor execute, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(Json list, concatenate_results(co_await execute_in_both_directions(execute, request)));
  if (request.operation == "event.list")
    keep_newest_events(list, parse_count(request.get_argument("limit")).value_or(kDefaultEventLimit));
  co_return list;
}

// Both directions keep their keys in the etcd that was lost.
Task<Result<Json>> recover_both_directions(DirectionExecutor execute, AdminRequest request) {
  std::vector<Result<Json>> results;
  for (const Direction direction : kDirections) {
    AdminRequest part = request;
    std::vector<std::string> omitted_names = request.get_list_argument("without_appliances");
    std::erase_if(omitted_names, [direction](const std::string& name) {
      return name.ends_with(get_name_suffix(Direction::kReverse)) != (direction == Direction::kReverse);
    });
    part.arguments["without_appliances"] = omitted_names;
    const Result<Json>& result = results.emplace_back(co_await execute(direction, std::move(part)));
    if (result) continue;
    co_return make_error(result.error().code, "in the {} direction: {}; --direction recovers one direction at a time",
                         get_direction_name(direction), result.error().message);
  }
  co_return concatenate_results(std::move(results));
}

// Asks without a command, because each direction that runs one records an event.
Task<bool> is_absent_in_forward_direction(Runtime& runtime, DirectionExecutor execute, AdminRequest request) {
  if (request.is_dry_run()) co_return false;
  if (request.arguments.contains("image")) {
    request.arguments[kDryRunArgument] = "true";
    const Result<Json> plan =
        co_await run_with_timeout(runtime, kImageLookupTimeout, execute(Direction::kForward, std::move(request)));
    co_return has_error_code(plan, ErrorCode::kNotFound);
  }
  for (const std::string kind : {"appliance", "host"}) {
    const std::optional<std::string> name = request.find_argument(kind);
    if (!name) continue;
    AdminRequest query{kind + ".list", Json::object(), request.principal};
    if (request.arguments.contains("site")) query.arguments["site"] = request.arguments["site"];
    co_return lacks_entry(co_await execute(Direction::kForward, std::move(query)), (kind + 's').c_str(), "name", *name);
  }
  co_return false;
}

// The request names an image, an appliance or a host.
Task<Result<Json>> execute_in_owning_direction(Runtime& runtime, DirectionExecutor execute,
                                               const GroupDirectory& directory, AdminRequest request) {
  const std::optional<Site> role = find_admin_operation(request.operation)->site;
  const bool is_forward_reachable = !role || directory.has_answer(Direction::kForward, *role);
  // Both directions at one location share an etcd.
  const auto execute_in = [&](Direction direction) {
    const bool keeps_revision = direction == Direction::kForward || request.arguments.contains("site");
    return execute(direction, keeps_revision ? request : remove_base_revision(request));
  };
  const bool may_be_forward =
      is_forward_reachable && !co_await is_absent_in_forward_direction(runtime, execute, request);
  const Direction first_direction = may_be_forward ? Direction::kForward : Direction::kReverse;
  const Result<Json> first = co_await execute_in(first_direction);
  if (!has_error_code(first, ErrorCode::kNotFound) && !has_error_code(first, ErrorCode::kUnavailable)) co_return first;
  const Result<Json> second = co_await execute_in(get_opposite(first_direction));
  co_return has_error_code(second, ErrorCode::kNotFound) ? first : second;
}

// A group begins in the direction of its hosts.
Task<Result<Json>> create_group(DirectionExecutor execute, const GroupDirectory& directory, AdminRequest request) {
  const std::vector<std::string> volumes = request.get_list_argument("volumes");
  const std::string host = volumes.empty() ? "" : volumes.front().substr(0, volumes.front().find(':'));
  Direction direction = directory.find_group(request.get_argument("group")).active;
  for (const Direction candidate : kDirections) {
    if (!directory.list_groups().empty() || !directory.has_answer(candidate, get_location(candidate, Site::kSource)))
      continue;
    CO_ASSIGN_OR_RETURN(const Json list, co_await execute(candidate, {"host.list", Json::object(), request.principal}));
    if (std::ranges::none_of(list.at("hosts"), [&](const Json& entry) { return entry.at("name") == host; })) continue;
    direction = candidate;
    break;
  }
  co_return co_await execute(direction, direction == Direction::kForward ? request : remove_base_revision(request));
}

// A group that no answer lists can still exist in a reverse direction that has answered at neither location.
Task<Result<Json>> execute_without_reverse_direction(DirectionExecutor execute, AdminRequest request) {
  const Result<Json> result = co_await execute(Direction::kForward, request);
  if (!has_error_code(result, ErrorCode::kNotFound)) co_return result;
  co_return make_error(ErrorCode::kUnavailable,
                       "group={} may be in the reverse direction, whose appliances answer at neither site; in the "
                       "forward direction: {}",
                       request.get_argument("group"), result.error().message);
}

// A plan would otherwise wait for the silent site, and delay the confirmation of the other groups of its batch.
Status check_failover_site_answers(const GroupDirectory& directory, const std::string& group) {
  const GroupDirections directions = directory.find_group(group);
  const Site location = get_location(directions.active, Site::kRecovery);
  if (!directions.has_passive || directory.has_answer(Direction::kForward, location) ||
      directory.has_answer(Direction::kReverse, location))
    return {};
  return make_error(ErrorCode::kUnavailable,
                    "the production hosts of group={} are at the {} site already, and the {} site, to which it would "
                    "fail over, does not answer",
                    group, get_site_name(get_location(directions.active, Site::kSource)), get_site_name(location));
}

// The direction that gives up production runs a switchover, and answers its repetitions.
Task<Result<Json>> switch_over(DirectionExecutor execute, GroupDirections directions, AdminRequest request) {
  Direction direction = directions.active;
  if (const std::optional<std::string> destination = request.find_argument("to")) {
    if (*destination != "source" && *destination != "recovery")
      co_return make_error(ErrorCode::kInvalidArgument, "to={:?} is neither source nor recovery", *destination);
    if (directions.has_passive) direction = get_opposite(get_direction_with_hosts_at(*destination));
  }
  co_return co_await execute(direction, direction == directions.active ? request : remove_base_revision(request));
}

}  // namespace

Task<Result<Json>> route_across_directions(Runtime& runtime, DirectionExecutor execute, AdminRequest request) {
  CO_RETURN_IF_ERROR(validate_admin_request(request));
  const std::string operation = request.operation;
  const std::optional<std::string> group = request.find_argument("group");
  if (operation == "appliance.list" || operation == "host.list" || operation == "event.list" ||
      operation == kDirectionListOperation) {
    co_return co_await list_site_entries(execute, request);
  }
  if (operation == kSiteRecoveryOperation) co_return co_await recover_both_directions(execute, request);
  if ((!group && operation == kRevisionOperation) || operation == "archive.rotate_key")
    co_return co_await execute(Direction::kForward, request);

  CO_ASSIGN_OR_RETURN(const GroupDirectory directory, co_await read_group_directory(runtime, execute, request));
  if (!group && operation != "group.list")
    co_return co_await execute_in_owning_direction(runtime, execute, directory, request);
  if (!group) {
    CO_ASSIGN_OR_RETURN(Json list, co_await list_site_entries(execute, request));
    select_active_statuses(list, directory);
    co_return list;
  }
  const GroupDirections directions = directory.find_group(*group);
  if (operation == "group.create" || operation == kPreparationOperation)
    co_return co_await create_group(execute, directory, request);
  if (directory.list_groups().empty() && !directory.has_answer(Direction::kReverse, Site::kSource) &&
      !directory.has_answer(Direction::kReverse, Site::kRecovery))
    co_return co_await execute_without_reverse_direction(execute, std::move(request));
  // The first attempt preceded a change of direction, so only the passive direction recognizes the repetition.
  if (const Direction passive = get_opposite(directions.active); directory.has_command(passive, request))
    co_return co_await execute(passive, remove_base_revision(request));
  if (operation == "failover" && request.is_dry_run())
    CO_RETURN_IF_ERROR(check_failover_site_answers(directory, *group));
  if (operation == "switchover") co_return co_await switch_over(execute, directions, request);
  if (operation == "group.takeover" && directions.has_passive)
    co_return co_await execute(get_direction_with_hosts_at(request.get_argument("site")), request);
  HistoryRouter router(execute, directory, std::move(request));
  co_return co_await router.execute_request();
}

}  // namespace tidemark
