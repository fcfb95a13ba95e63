#include "source/consistent_points.h"

#include "control/pending_bookmark.h"
#include "protocol/group_spec.h"
#include "protocol/pair_epoch.h"
#include "source/bookmark_queue.h"

namespace tidemark {
namespace {

// A node that does not answer delays the other groups' writes by at most the second timeout, which their holds outlast.
constexpr Duration kHostHoldTimeout = 200ms;
constexpr Duration kGroupHoldTimeout = 400ms;
constexpr Duration kWriteHoldDuration = 1s;

// Returns the hosts whose writes a new point can have.
std::vector<std::string> list_writing_hosts(const SourceGroupState& state) {
  std::vector<std::string> hosts;
  for (const std::string& host : list_active_hosts(*state.get_spec())) {
    if (!state.is_detached(host) && !state.is_in_initial_copy(host)) hosts.push_back(host);
  }
  return hosts;
}

template <typename Request>
Task<Status> call_writing_host(const SourceGroupState& state, std::string host, const Request& request) {
  CO_ASSIGN_OR_RETURN(const auto connection, state.find_connection(host));
  CO_RETURN_IF_ERROR(co_await connection->call(request, kHostHoldTimeout));
  co_return Status();
}

// A failure does not cancel the other calls.
template <typename Request>
Task<Status> call_writing_hosts(const SourceGroupState& state, const Request& request) {
  std::vector<Task<Status>> calls;
  for (std::string& host : list_writing_hosts(state))
    calls.push_back(call_writing_host(state, std::move(host), request));
  for (const Status& status : co_await wait_for_all(std::move(calls))) CO_RETURN_IF_ERROR(status);
  co_return Status();
}

template <typename Request>
Task<ReplyResult<Request>> call_source_coordinator(ApplianceContext& context, Request request, Duration timeout) {
  if (!context.mirror.get_value<pb::GroupSpec>(kGroupPrefix + request.group()).exists())
    co_return make_error(ErrorCode::kNotFound, "group={} does not exist", request.group());
  co_return co_await context.router.get_coordinator_route(Site::kSource, request.group()).call(request, timeout);
}

}  // namespace

Task<ReplyResult<pb::HoldWrites>> hold_group_writes(SourceCoordinator& coordinator, pb::HoldWrites request) {
  const SourceGroupState& state = coordinator.get_state();
  if (!state.is_source_serving() || is_standby(*state.get_spec(), state.get_ordering()->activation()))
    co_return make_error(ErrorCode::kNotFound, "the hosts at the source site do not serve group={}", request.group());
  pb::HoldWrites::Reply reply;
  reply.set_restart_count(state.get_ordering()->restart_count());
  CO_RETURN_IF_ERROR(co_await call_writing_hosts(state, request));
  co_return reply;
}

Task<ReplyResult<pb::ReleaseWrites>> release_group_writes(SourceCoordinator& coordinator, pb::ReleaseWrites request) {
  const SourceGroupState& state = coordinator.get_state();
  ReplyResult<pb::RequestGrant> grant;
  if (request.has_restart_count()) grant = co_await coordinator.request_grant(build_point_request(request.group()));
  CO_RETURN_IF_ERROR(co_await call_writing_hosts(state, request));
  if (!request.has_restart_count() || request.restart_count() != state.get_ordering()->restart_count())
    co_return make_error(ErrorCode::kUnavailable, "a host of group={} has missed the hold", request.group());
  pb::ReleaseWrites::Reply reply;
  CO_ASSIGN_OR_RETURN(*reply.mutable_grant(), std::move(grant));
  co_return reply;
}

Task<Result<Json>> grant_current_point(SourceCoordinator& coordinator, AdminRequest request) {
  const std::string group = request.get_argument("group");
  const SourceGroupState& state = coordinator.get_state();
  // Clients must not fall back to the recovery site, whose points lack these hosts' writes.
  if (is_takeover_pending(*state.get_spec(), state.get_ordering()->takeover_id())) {
    co_return make_error(ErrorCode::kUnsavedContent,
                         "the hosts serve group={} after `group takeover`, and no point has their writes until "
                         "protection resumes; see `group status`",
                         group);
  }
  if (!state.is_source_serving())
    co_return make_error(ErrorCode::kFailedPrecondition, "the source site does not serve group={}", group);
  CO_ASSIGN_OR_RETURN(const auto grant, co_await coordinator.request_grant(build_point_request(group)));
  Json result = describe_reservation(grant);
  if (const std::vector<std::string> names = list_queued_bookmark_names(state); !names.empty())
    result[kQueuedNamesField] = names;
  co_return result;
}

Task<Result<Json>> reserve_points(ApplianceContext& context, AdminRequest request) {
  std::vector<std::string> groups = request.get_list_argument("groups");
  std::ranges::sort(groups);
  groups.erase(std::ranges::unique(groups).begin(), groups.end());
  pb::HoldWrites hold;
  hold.set_hold_id(context.runtime.generate_random());
  hold.set_duration_us(kWriteHoldDuration.count());
  std::vector<Task<ReplyResult<pb::HoldWrites>>> hold_calls;
  for (const std::string& group : groups) {
    hold.set_group(group);
    hold_calls.push_back(call_source_coordinator(context, hold, kGroupHoldTimeout));
  }
  const auto holds = co_await wait_for_all(std::move(hold_calls));

  std::vector<Task<ReplyResult<pb::ReleaseWrites>>> release_calls;
  for (size_t index = 0; index < groups.size(); ++index) {
    pb::ReleaseWrites release;
    release.set_group(groups[index]);
    release.set_hold_id(hold.hold_id());
    if (holds[index]) release.set_restart_count(holds[index]->restart_count());
    release_calls.push_back(call_source_coordinator(context, release, kWriteHoldDuration));
  }
  const auto releases = co_await wait_for_all(std::move(release_calls));

  // The client then tries the other direction.
  if (std::ranges::all_of(holds, [](const auto& reply) { return has_error_code(reply, ErrorCode::kNotFound); }))
    co_return make_error(ErrorCode::kNotFound, "no site's hosts serve any of the groups");
  Json entries = Json::array();
  for (size_t index = 0; index < groups.size(); ++index) {
    Json& entry = entries.emplace_back(Json{{"group", groups[index]}});
    if (holds[index] && releases[index]) {
      entry.update(describe_reservation(releases[index]->grant()));
    } else {
      entry["problem"] = holds[index] ? releases[index].error().message : holds[index].error().message;
    }
  }
  co_return Json{{"groups", std::move(entries)}};
}

}  // namespace tidemark
