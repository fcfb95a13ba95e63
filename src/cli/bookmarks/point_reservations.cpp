#include "cli/bookmarks/point_reservations.h"

#include "api/directions/locations.h"
#include "cli/group_batch.h"
#include "cli/table.h"
#include "control/pending_bookmark.h"

namespace tidemark::cli {
namespace {

// Together they bound the time for which an application stays frozen.
constexpr Duration kConsistentCutTimeout = 3s;
constexpr Duration kPointRenewalTimeout = 2s;
// From the first site's point. The other site's answer matters only if the first one has missed a failover.
constexpr Duration kOtherSitePointTimeout = 1s;

struct SitePoints {
  std::map<Site, Result<Json>> answers;  // By location.
  Signal changed;
};

Task<> fetch_site_point(AdminClient& client, std::string group, Site location, SitePoints& points) {
  const Json arguments{{"group", group}, {"site", get_site_name(location)}};
  Result<Json> answer = co_await client.execute(kCurrentPointOperation, arguments);
  points.answers.emplace(location, std::move(answer));
  points.changed.notify_all();
}

// The hosts serve the group after a takeover, so any point of the other site is of abandoned content.
bool is_takeover_refusal(const Result<Json>& answer) { return has_error_code(answer, ErrorCode::kUnsavedContent); }

// After that refusal, a point of a later generation is best. Among the other errors, that of a site that does not serve
// the group says least.
auto rank_site_answer(const std::pair<const Site, Result<Json>>& entry) {
  const Result<Json>& answer = entry.second;
  return std::tuple(is_takeover_refusal(answer), parse_gsn(answer ? answer->value("point", "") : "").value_or(Gsn()),
                    !has_error_code(answer, ErrorCode::kFailedPrecondition));
}

}  // namespace

PointReservations::PointReservations(AdminClient& client, const std::set<std::string>& groups) : client_(client) {
  for (const std::string& group : groups) reservations_.try_emplace(group);
}

Task<Status> PointReservations::locate_groups(Duration timeout) {
  const MonotonicTime deadline = client_.get_runtime().get_monotonic_time() + timeout;
  std::vector<Task<Status>> tasks;
  tasks.reserve(reservations_.size());
  for (const auto& [group, reservation] : reservations_) tasks.push_back(locate_group(group, deadline));
  co_await run_group_tasks(std::move(tasks));
  co_return check_any_point();
}

Task<Status> PointReservations::locate_group(std::string group, MonotonicTime deadline) {
  Runtime& runtime = client_.get_runtime();
  SitePoints points;
  TaskScope queries;
  for (const Site location : {Site::kSource, Site::kRecovery})
    queries.spawn(fetch_site_point(client_, group, location, points));
  const auto has_both_answers = [&] { return points.answers.size() == 2; };
  const auto has_point = [&] {
    return std::ranges::any_of(points.answers, [](const auto& entry) { return entry.second.has_value(); });
  };
  Reservation& reservation = reservations_.at(group);
  if (!co_await wait_until(runtime, points.changed, deadline - runtime.get_monotonic_time(),
                           [&] { return has_both_answers() || has_point(); })) {
    reservation.point = make_error(ErrorCode::kTimeout, "the site that serves it did not answer in time");
    co_return check_point(group);
  }
  co_await wait_until(runtime, points.changed, kOtherSitePointTimeout, has_both_answers);
  std::tie(reservation.location, reservation.point) = *std::ranges::max_element(points.answers, {}, rank_site_answer);
  if (reservation.point) {
    reservation.direction = parse_direction(reservation.point->value("direction", "")).value_or(Direction::kForward);
    reservation.queued_names = reservation.point->value(kQueuedNamesField, std::vector<std::string>());
  }
  co_return check_point(group);
}

Task<Status> PointReservations::renew_points() {
  if (reservations_.size() > 1) co_await reserve_consistent_cut();
  const MonotonicTime deadline = client_.get_runtime().get_monotonic_time() + kPointRenewalTimeout;
  std::vector<Task<Status>> tasks;
  for (const auto& [group, reservation] : reservations_) {
    if (reservation.point && reservation.cut_problem) tasks.push_back(renew_point(group, deadline));
  }
  co_await run_group_tasks(std::move(tasks));
  co_return check_any_point();
}

// One appliance holds the writes, so the cut has the groups of one direction.
Task<> PointReservations::reserve_consistent_cut() {
  std::map<Direction, std::vector<std::string>> candidates;
  for (auto& [group, reservation] : reservations_) {
    reservation.cut_problem =
        reservation.point ? "the hosts at the other groups' site do not serve it" : reservation.point.error().message;
    if (reservation.point && reservation.location == get_location(reservation.direction, Site::kSource))
      candidates[reservation.direction].push_back(group);
  }
  if (candidates.empty()) co_return;
  const auto largest = std::ranges::max_element(candidates, {}, [](const auto& entry) { return entry.second.size(); });
  const AdminRequest request{kReservationOperation, {{"groups", largest->second}}};
  const Result<Json> result = co_await run_with_timeout(client_.get_runtime(), kConsistentCutTimeout,
                                                        client_.execute_in_direction(largest->first, request));
  if (!result) {
    for (const std::string& group : largest->second) reservations_.at(group).cut_problem = result.error().message;
    co_return;
  }
  for (const Json& entry : result->at("groups")) {
    Reservation& reservation = reservations_.at(entry.at("group"));
    if (entry.contains("problem")) {
      reservation.cut_problem = entry.value("problem", "");
    } else {
      reservation.point = entry;
      reservation.cut_problem.reset();
    }
  }
}

Task<Status> PointReservations::renew_point(std::string group, MonotonicTime deadline) {
  Runtime& runtime = client_.get_runtime();
  Reservation& reservation = reservations_.at(group);
  const AdminRequest request{kCurrentPointOperation, {{"group", group}, {"site", get_site_name(reservation.location)}}};
  reservation.point = co_await run_with_timeout(runtime, std::max(deadline - runtime.get_monotonic_time(), 0us),
                                                client_.execute_in_direction(reservation.direction, request));
  co_return check_point(group);
}

Status PointReservations::check_any_point() const {
  Status status = make_error(ErrorCode::kNotFound, "no group exists");
  for (const auto& [group, reservation] : reservations_) {
    status = check_point(group);
    if (status) break;
  }
  return status;
}

Status PointReservations::check_point(const std::string& group) const {
  const Result<Json>& point = reservations_.at(group).point;
  if (point) return {};
  return make_error(point.error().code, "cannot fix a point of group={}: {}", group, point.error().message);
}

Task<Result<Json>> PointReservations::create_bookmark(Json arguments) {
  const std::string group = arguments.at("group");
  Reservation& reservation = reservations_.at(group);
  if (arguments.contains(kExactArgument) || is_takeover_refusal(reservation.point))
    CO_RETURN_IF_ERROR(check_point(group));
  if (const std::string name = arguments.value("name", ""); std::ranges::count(reservation.queued_names, name) > 0)
    co_return make_queued_name_error(name, group);
  if (!reservation.point) co_return co_await client_.execute("bookmark.create", arguments);
  arguments[kReservationArgument] = reservation.point->at(kReservationArgument);
  arguments[kOperationIdArgument] = std::to_string(client_.get_runtime().generate_random());
  const Result<Json> result = co_await client_.execute("bookmark.create", arguments);
  const std::string pending_message =
      format_pending_message(arguments.value("name", ""), reservation.point->value("point", ""));
  reservation.is_pending = !result && result.error().message.contains(pending_message);
  // It can also be pending at a later point.
  if (result || result.error().message.contains(kPendingPhrase) || !is_retryable(result.error()) ||
      reservation.location != get_location(reservation.direction, Site::kSource))
    co_return result;

  // If the request has taken effect after all, the recovery site ignores the queued copy, by its operation_id.
  AdminRequest request{kBookmarkEnqueueOperation, std::move(arguments)};
  request.arguments.erase("timeout");
  request.arguments.erase(kExactArgument);
  const Result<Json> queued = co_await client_.execute_in_direction(reservation.direction, request);
  if (!queued) {
    co_return make_error(result.error().code, "{}; queueing the bookmark at the hosts' site has failed too: {}",
                         result.error().message, queued.error().message);
  }
  reservation.is_pending = true;
  co_return make_error(ErrorCode::kTimeout, "{}: {}", pending_message, result.error().message);
}

void PointReservations::add_consistent_groups(Output& output) const {
  Json fields{{"consistent_groups", Json::array()}, {"pending_consistent_groups", Json::array()}};
  for (const Json& bookmark : output.json.at("groups")) {
    const std::string group = bookmark.at("group");
    const Reservation& reservation = reservations_.at(group);
    if (bookmark.contains("error") && !reservation.is_pending) continue;
    const bool is_in_cut = reservations_.size() == 1 ||
                           (!reservation.cut_problem &&
                            (reservation.is_pending || reservation.point->at("point") == bookmark.at("point")));
    if (is_in_cut) {
      fields[reservation.is_pending ? "pending_consistent_groups" : "consistent_groups"].push_back(group);
    } else {
      fields["warnings"].push_back(fmt::format("the bookmark of group={} is not consistent with the others: {}", group,
                                               reservation.cut_problem.value_or("its reserved point is not offered")));
    }
  }
  output.text += format_warnings(fields);
  if (!fields["consistent_groups"].empty())
    output.text += fmt::format("consistent with each other: {}\n", format_value("groups", fields["consistent_groups"]));
  if (!fields["pending_consistent_groups"].empty())
    output.text +=
        fmt::format("pending in the same cut: {}\n", format_value("groups", fields["pending_consistent_groups"]));
  output.json.update(fields);
}

}  // namespace tidemark::cli
