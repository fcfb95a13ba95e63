#include "api/directions/history_router.h"

#include "api/directions/history_merge.h"
#include "api/directions/result_merge.h"
#include "api/status_warnings.h"
#include "base/task_scope.h"
#include "base/units.h"
#include "control/admin/command_order.h"
#include "control/admin/listing_limits.h"
#include "protocol/pair_epoch.h"

namespace tidemark {
namespace {

// Consecutive ranges of one direction.
struct Segment {
  Direction direction = Direction::kForward;
  Gsn first;
  Gsn last;
};

std::vector<Segment> list_segments(const Json& point_list) {
  std::vector<Segment> segments;
  for (const Json& range : point_list.at("ranges")) {
    const Direction direction = range.at("direction") == "forward" ? Direction::kForward : Direction::kReverse;
    if (segments.empty() || segments.back().direction != direction)
      segments.push_back({direction, get_point_field(range, "first")});
    segments.back().last = get_point_field(range, "last");
  }
  if (segments.empty()) return segments;
  segments.front().first = {};
  segments.back().last = kMaximumGsn;
  return segments;
}

}  // namespace

HistoryRouter::HistoryRouter(DirectionExecutor execute, const GroupDirectory& directory, AdminRequest request)
    : execute_(std::move(execute)),
      request_(std::move(request)),
      directions_(directory.find_group(request_.get_argument("group"))),
      active_(directions_.active),
      passive_(get_opposite(active_)),
      is_active_reachable_(directory.has_journal_answer(active_)),
      is_passive_reachable_(directory.has_journal_answer(passive_)),
      is_repetition_(directory.has_command(active_, request_)) {}

Task<Result<Json>> HistoryRouter::execute_request() {
  const std::string& operation = request_.operation;
  if (!directions_.has_passive) return execute_in(active_, request_);
  if (operation == "point.list") return list_points(request_);
  if (operation == "point.writes") return list_writes();
  if (operation == "bookmark.list") return list_by_point("bookmarks");
  if (operation == "image.list") return list_by_point("images");
  if (operation == "salvage.list") return list_by_point("salvages");
  if (operation == "bookmark.create") return create_bookmark();
  if (operation == "archive.scrub") return scrub_archives();
  if (operation == "copy.declare_lost") return execute_for_appliance();
  if (operation == "bookmark.hold" || operation == "bookmark.delete") return execute_for_bookmark();
  if (operation == "salvage.open" || operation == "salvage.delete") return execute_for_salvage();
  if (request_.find_argument("at").value_or("latest") != "latest") return execute_at_point();
  return execute_in(active_, request_);
}

AdminRequest HistoryRouter::make_query(std::string operation, Json arguments) const {
  arguments["group"] = request_.get_argument("group");
  return {std::move(operation), std::move(arguments), request_.principal};
}

// After a switchover without the other site, the passive direction has every point that is known to exist.
bool HistoryRouter::is_only_passive_listed() const {
  return directions_.awaits_first_point && is_passive_reachable_ && !is_active_reachable_;
}

Task<Result<Json>> HistoryRouter::execute_in(Direction direction, AdminRequest request) {
  const std::string& command = request_.operation;
  const bool is_listing = command.ends_with(".list") || command == "point.writes";
  const bool is_passive_optional = is_listing || command == "bookmark.create" || command == "failover";
  if (direction == passive_ ? is_passive_optional && !is_passive_reachable_ : is_listing && is_only_passive_listed()) {
    co_return make_error(ErrorCode::kUnavailable, "the {} site, which has a part of the history, does not answer",
                         get_site_name(get_location(direction, Site::kRecovery)));
  }
  if (direction == passive_) {
    request.base_revision = 0;
    if (find_admin_operation(request.operation)->needs_base_revision() && !request.is_dry_run()) {
      CO_ASSIGN_OR_RETURN(request.base_revision, co_await order_passive_command());
    }
  }
  if (request.arguments.contains("exclude_hosts")) {
    const auto& own_names = directions_.paired_hosts[get_opposite(direction)];
    for (Json& host : request.arguments["exclude_hosts"]) {
      const std::string name = host;
      if (own_names.contains(name) && !directions_.paired_hosts[direction].contains(name)) host = own_names.at(name);
    }
  }
  Result<Json> result = co_await execute_(direction, request);
  if (result && request.operation == "point.list") {
    for (Json& range : result->at("ranges")) range["direction"] = get_direction_name(direction);
  }
  co_return result;
}

// A caller's base revision is one of the active direction's etcd, so the command passes a barrier there. Returns its
// base revision in the passive direction, which is read first, so that no later command fits between the two checks.
Task<Result<int64_t>> HistoryRouter::order_passive_command() {
  AdminRequest barrier = make_query(kBarrierOperation);
  barrier.base_revision = request_.base_revision;
  if (barrier.base_revision == 0) {
    // This command cannot be outdated, so it does not depend on the active direction.
    if (is_active_reachable_) std::ignore = co_await execute_(active_, barrier);
    co_return 0;
  }
  CO_ASSIGN_OR_RETURN(const Json passive, co_await execute_(passive_, make_query(kRevisionOperation)));
  // An appliance of release 0.6.0 does not have the operation.
  if (const Result<Json> result = co_await execute_(active_, barrier); !has_error_code(result, ErrorCode::kNotFound))
    CO_RETURN_IF_ERROR(result);
  co_return passive.at("revision").get<int64_t>();
}

Task<Result<Json>> HistoryRouter::execute_for_salvage() {
  const auto lacks_salvage = [this](const Result<Json>& list) {
    return lacks_entry(list, "salvages", "salvage", request_.get_argument("salvage"));
  };
  bool is_passive = !is_repetition_ && lacks_salvage(co_await execute_in(active_, make_query("salvage.list")));
  if (is_passive) is_passive = !lacks_salvage(co_await execute_in(passive_, make_query("salvage.list")));
  co_return co_await execute_in(is_passive ? passive_ : active_, request_);
}

Task<Result<Json>> HistoryRouter::execute_for_appliance() {
  const AdminRequest query{
      "appliance.list", {{"site", get_site_name(get_location(passive_, Site::kRecovery))}}, request_.principal};
  const Result<Json> list = co_await execute_in(passive_, query);
  const bool is_passive = list && !lacks_entry(list, "appliances", "name", request_.get_argument("appliance"));
  co_return co_await execute_in(is_passive ? passive_ : active_, request_);
}

Task<Result<Json>> HistoryRouter::list_both_histories(AdminRequest request) {
  const DirectionExecutor execute = std::bind_front(&HistoryRouter::execute_in, this);
  std::vector<Result<Json>> results = co_await execute_in_both_directions(execute, request);
  Result<Json>& active = results[std::to_underlying(active_)];
  const Result<Json>& passive = results[std::to_underlying(passive_)];
  if (passive && is_only_passive_listed()) co_return concatenate_results(std::move(results));
  if (!active && passive && is_retryable(active.error())) {
    active.error().message +=
        fmt::format("; --direction {} lists the history at the production site", get_direction_name(passive_));
  }
  // The passive direction lacks the group while it is being created or deleted.
  if (!active || has_error_code(passive, ErrorCode::kNotFound)) co_return std::move(active);
  co_return concatenate_results(std::move(results));
}

Task<Result<Json>> HistoryRouter::list_by_point(const char* field) {
  CO_ASSIGN_OR_RETURN(Json list, co_await list_both_histories(request_));
  std::ranges::sort(list[field].get_ref<Json::array_t&>(), {},
                    [](const Json& entry) { return get_point_field(entry, "point"); });
  co_return list;
}

Task<Result<Json>> HistoryRouter::list_points(AdminRequest request) {
  CO_ASSIGN_OR_RETURN(Json list, co_await list_both_histories(std::move(request)));
  order_point_list(list);
  co_return list;
}

Task<Result<DirectionPoint>> HistoryRouter::resolve_in(Direction direction, std::string when) {
  AdminRequest query = make_query("point.resolve", {{"at", when}});
  if (request_.arguments.contains("exclude_hosts"))
    query.arguments["exclude_hosts"] = request_.arguments["exclude_hosts"];
  const Result<Json> point = co_await execute_in(direction, std::move(query));
  resolutions_.emplace(direction, point);
  CO_RETURN_IF_ERROR(point);
  co_return DirectionPoint{get_point_field(*point, "point"), point->contains("earlier_by_seconds")};
}

Task<Result<Json>> HistoryRouter::find_bookmark(Direction direction, std::string name) {
  CO_ASSIGN_OR_RETURN(const Json list, co_await execute_in(direction, make_query("bookmark.list")));
  for (const char* field : {"bookmarks", "pending_bookmarks"}) {
    Json bookmark;
    for (const Json& entry : list.value(field, Json::array())) {
      if (entry.at("name") == name) bookmark = entry;
    }
    if (!bookmark.is_null()) co_return bookmark;
  }
  co_return make_error(ErrorCode::kNotFound, "bookmark={} does not exist", name);
}

Task<Result<Gsn>> HistoryRouter::find_bookmark_gsn(Direction direction, std::string name) {
  CO_ASSIGN_OR_RETURN(const Json bookmark, co_await find_bookmark(direction, std::move(name)));
  co_return get_point_field(bookmark, "point");
}

Task<Result<HistoryRouter::Resolution>> HistoryRouter::resolve_point(std::string when) {
  std::vector directions{active_, passive_};
  uint32_t newest_epoch = directions_.epoch;
  if (when == "latest") {
    directions.pop_back();
  } else if (!is_active_reachable_ && is_passive_reachable_) {
    std::ranges::reverse(directions);
    if (directions_.awaits_first_point && newest_epoch > 0) --newest_epoch;
  }
  std::vector<DirectionHistory> histories;
  histories.reserve(directions.size());
  for (const Direction direction : directions) {
    histories.push_back({std::bind_front(&HistoryRouter::resolve_in, this, direction),
                         std::bind_front(&HistoryRouter::find_bookmark_gsn, this, direction),
                         direction == active_ ? is_active_reachable_ : is_passive_reachable_});
  }
  resolutions_.clear();
  CO_ASSIGN_OR_RETURN(const size_t index, co_await select_direction_history(std::move(histories), when, newest_epoch));
  co_return Resolution{directions[index], *resolutions_.at(directions[index])};
}

// If both directions list the name, the command applies to the bookmark that the name resolves to. Of two entries for
// one point, it needs the one that is not only in an archive.
Task<Result<Json>> HistoryRouter::execute_for_bookmark() {
  if (directions_.epoch == 0) co_return co_await execute_in(active_, request_);
  const std::string name = request_.get_argument("name");
  const Result<Json> active = co_await find_bookmark(active_, name);
  if (has_error_code(active, ErrorCode::kNotFound)) co_return co_await execute_in(passive_, request_);
  CO_RETURN_IF_ERROR(active);
  const auto get_rank = [](const Json& bookmark) {
    return std::pair(get_point_field(bookmark, "point"), !bookmark.contains("archive_only"));
  };
  const auto [gsn, is_stored] = get_rank(*active);
  if (is_stored && get_pair_epoch(get_generation(gsn.term)) >= directions_.epoch)
    co_return co_await execute_in(active_, request_);
  const Result<Json> passive = co_await find_bookmark(passive_, name);
  if (!passive && passive.error().code != ErrorCode::kNotFound) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "bookmark={0} is point={1} in one direction, but the other direction can have a newer "
                         "bookmark of that name, and was not searched: {2}; to use point={1}, pass `--direction {3}`",
                         name, gsn, passive.error().message, get_direction_name(active_));
  }
  co_return co_await execute_in(passive && get_rank(*passive) > get_rank(*active) ? passive_ : active_, request_);
}

Task<Result<Json>> HistoryRouter::execute_at_point() {
  const Result<Resolution> resolution = co_await resolve_point(request_.get_argument("at"));
  if (request_.operation == "point.resolve") {
    CO_RETURN_IF_ERROR(resolution);
    co_return resolution->point;
  }
  if (!resolution || resolution->direction == active_) {
    const auto is_unresolved = [](const Result<Json>& result) {
      return has_error_code(result, ErrorCode::kPointNotOffered) || has_error_code(result, ErrorCode::kNotFound);
    };
    // The active direction resolves `at` again, without the other direction's objection to its point.
    if (const auto own = resolutions_.find(active_);
        !resolution && !is_repetition_ && (own == resolutions_.end() || !is_unresolved(own->second)))
      co_return std::unexpected(resolution.error());
    // A repeated command succeeds even if its point has been trimmed since.
    const Result<Json> result = co_await execute_in(active_, request_);
    if (resolution || !is_unresolved(result)) co_return result;
    // A failover could not use the unavailable history anyway.
    const bool keeps_code = request_.operation == "failover" && is_retryable(resolution.error());
    co_return std::unexpected(
        Error{(keeps_code ? result.error() : resolution.error()).code, resolution.error().message});
  }
  AdminRequest request = request_;
  request.arguments["at"] = resolution->point.at("point");
  if (request.operation == "failover") {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "point={} is in the journal at the production site, so the other site cannot serve it; use "
                         "`tidemark rollback` or `tidemark image open`",
                         request.get_argument("at"));
  }
  const Direction direction = request.operation == "rollback" ? active_ : passive_;
  CO_ASSIGN_OR_RETURN(Json result, co_await execute_in(direction, std::move(request)));
  for (const Json& warning : resolution->point.value("warnings", Json())) add_warning(result, warning);
  if (resolution->point.contains("earlier_by_seconds"))
    result["earlier_by_seconds"] = resolution->point.at("earlier_by_seconds");
  co_return result;
}

// If the passive direction cannot be asked, a new bookmark may hide one of the same name there.
Task<Result<Json>> HistoryRouter::create_bookmark() {
  const Json list = (co_await execute_in(passive_, make_query("bookmark.list"))).value_or(Json::object());
  for (const Json& bookmark : list.value("bookmarks", Json())) {
    if (bookmark.at("name") != request_.get_argument("name")) continue;
    co_return make_error(ErrorCode::kAlreadyExists, "bookmark={} exists in group={}; delete it or choose another name",
                         request_.get_argument("name"), request_.get_argument("group"));
  }
  co_return co_await execute_in(active_, request_);
}

Task<Result<Json>> HistoryRouter::scrub_archives() {
  CO_ASSIGN_OR_RETURN(Json result, co_await execute_in(active_, request_));
  const Result<Json> passive = co_await execute_in(passive_, request_);
  if (has_error_code(passive, ErrorCode::kNotFound)) co_return result;
  if (!passive) {
    co_return make_error(passive.error().code,
                         "the {} direction has damage_count={}, but the {} direction was not scrubbed: {}",
                         get_direction_name(active_), result.value("damage_count", 0), get_direction_name(passive_),
                         passive.error().message);
  }
  for (const char* field : {"bytes", "damage_count"})
    result[field] = result.at(field).get<uint64_t>() + passive->at(field).get<uint64_t>();
  result["ok"] = result.at("ok") == true && passive->at("ok") == true;
  if (passive->contains("damage")) result.emplace("damage", passive->at("damage"));
  co_return result;
}

Task<Result<Json>> HistoryRouter::list_writes() {
  const Result<uint64_t> limit =
      parse_count(request_.find_argument("limit").value_or(std::to_string(kDefaultListedWriteCount)));
  CO_ASSIGN_OR_RETURN(const Json points, co_await list_points(make_query("point.list")));
  // The coordinator refuses an invalid limit.
  if (limit.value_or(0) == 0 || points.at("ranges").empty()) co_return co_await execute_in(active_, request_);
  Result<Gsn> after = parse_gsn(request_.get_argument("after"));
  if (!after) {
    CO_ASSIGN_OR_RETURN(const Resolution resolution, co_await resolve_point(request_.get_argument("after")));
    after = get_point_field(resolution.point, "point");
  }
  Json result{{"writes", Json::array()}};
  if (points.contains("warnings")) result["warnings"] = points.at("warnings");
  for (const Segment& segment : list_segments(points)) {
    if (segment.last <= *after || result["writes"].size() == *limit) continue;
    const auto list_segment = [&](uint64_t count) {
      return execute_in(segment.direction,
                        make_query("point.writes", {{"after", format_gsn(std::max(*after, segment.first))},
                                                    {"limit", std::to_string(count)}}));
    };
    CO_ASSIGN_OR_RETURN(Json page, co_await list_segment(*limit - result["writes"].size()));
    auto& writes = page["writes"].get_ref<Json::array_t&>();
    std::erase_if(writes, [&](const Json& write) { return get_point_field(write, "point") > segment.last; });
    // To its own direction, the next segment is a gap with unlisted changes.
    if (page.contains("warnings") && segment.last != kMaximumGsn && !writes.empty()) {
      CO_ASSIGN_OR_RETURN(page, co_await list_segment(writes.size()));
    }
    append_result(result, segment.direction, page);
  }
  co_return result;
}

}  // namespace tidemark
