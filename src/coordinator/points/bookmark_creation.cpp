#include "coordinator/points/bookmark_creation.h"

#include <algorithm>

#include "coordinator/archiving/archived_history.h"
#include "coordinator/commands/admin_limits.h"
#include "coordinator/commands/arguments.h"
#include "coordinator/commands/operator_limits.h"
#include "coordinator/points/bookmarks.h"
#include "coordinator/points/pending_bookmarks.h"
#include "coordinator/points/point_resolver.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kDefaultBookmarkTimeout = 60s;
// The wait for etcd after the command's own timeout.
constexpr Duration kPendingBookmarkCommitTimeout = 2s;

Status check_name_is_available(const GroupStore& store, const std::string& name) {
  RETURN_IF_ERROR(validate_bookmark_name(name));
  if (store.get_bookmark(name).exists()) {
    return make_error(ErrorCode::kAlreadyExists, "bookmark={} exists in group={}; delete it or choose another name",
                      name, store.get_group_name());
  }
  if (std::ranges::count(list_waiting_bookmarks(*store.get_state()), name, &pb::PendingBookmark::name) != 0) {
    return make_error(ErrorCode::kAlreadyExists,
                      "an earlier bookmark={} of group={} is pending; delete it or choose another name", name,
                      store.get_group_name());
  }
  return {};
}

// At the limit, deletes the oldest bookmark whose point is no longer offered. An operator deletes only those of
// operators, but also if the archive offers them, because it has no other way to make room.
Status reserve_bookmark_slot(RestorableGroup& group, GroupDraft& draft, bool is_operator) {
  std::vector<Bookmark> bookmarks = list_bookmarks_by_point(group.store);
  const size_t pending_count = list_waiting_bookmarks(*draft.state).size();
  const bool is_group_full = bookmarks.size() + pending_count >= kMaximumBookmarkCount;
  if (is_operator) std::erase_if(bookmarks, [](const Bookmark& bookmark) { return bookmark->operator_name().empty(); });
  if (!is_group_full && (!is_operator || bookmarks.size() + pending_count < kMaximumOperatorBookmarkCount)) return {};
  std::erase_if(bookmarks,
                [&](const Bookmark& bookmark) { return is_bookmark_offered(group.get_snapshot(), *bookmark); });
  auto trimmed = std::ranges::find_if(bookmarks, [&](const Bookmark& bookmark) {
    return !may_archive_offer(group, from_proto(bookmark->point().gsn()));
  });
  if (trimmed == bookmarks.end() && is_operator) trimmed = bookmarks.begin();
  if (trimmed == bookmarks.end() && !is_group_full) {
    return make_error(ErrorCode::kLimitExceeded, "operators have reached their limit of {} bookmarks in group={}",
                      kMaximumOperatorBookmarkCount, group.get_name());
  }
  if (trimmed == bookmarks.end()) {
    return make_error(ErrorCode::kLimitExceeded, "group={} has reached the limit of {} bookmarks; delete one",
                      group.get_name(), kMaximumBookmarkCount);
  }
  remove_bookmark(draft, *trimmed);
  return {};
}

Json describe_new_bookmark(JournaledGroup& group, const std::string& name, Point point) {
  Json result = describe_bookmark(group, name, point);
  const std::set<std::string> omitted_names =
      list_omitted_volumes(*group.store.get_spec(), group.copies.get_points().list_streams_at(point.gsn));
  if (!omitted_names.empty()) {
    result["warnings"].push_back(
        fmt::format("the bookmark lacks volumes={}, which are joining or excluded", format_names(omitted_names)));
  }
  return result;
}

// Checks the name and the limits. On failure, `draft` is unchanged.
Status admit_bookmark(RestorableGroup& group, GroupDraft& draft, const std::string& name, Duration hold,
                      bool is_operator) {
  RETURN_IF_ERROR(check_name_is_available(group.store, name));
  if (hold > Duration::zero()) RETURN_IF_ERROR(check_hold_is_allowed(group, draft));
  if (hold > Duration::zero() && is_operator) RETURN_IF_ERROR(check_operator_hold_count(group.store, draft));
  RETURN_IF_ERROR(reserve_bookmark_slot(group, draft, is_operator));
  remove_pending_bookmarks(draft, name);
  return {};
}

// On failure, `draft` is unchanged.
Status admit_pending_bookmark(RestorableGroup& group, GroupDraft& draft, const pb::PendingBookmark& bookmark) {
  if (std::ssize(list_waiting_bookmarks(*draft.state)) >= kMaximumPendingBookmarkCount) {
    return make_error(ErrorCode::kLimitExceeded, "group={} has reached the limit of {} pending bookmarks; delete one",
                      group.get_name(), kMaximumPendingBookmarkCount);
  }
  RETURN_IF_ERROR(check_operator_pending_count(bookmark, draft.state->pending_bookmarks()));
  RETURN_IF_ERROR(
      admit_bookmark(group, draft, bookmark.name(), Duration(bookmark.hold_us()), !bookmark.operator_name().empty()));
  append_pending_bookmark(draft, bookmark);
  draft.other_keys.writes.push_back({get_pending_bookmark_marker_key(group.store.get_group_id()), ""});
  return {};
}

Task<Status> commit_pending_bookmark(RestorableGroup& group, const AdminRequest& request,
                                     pb::PendingBookmark bookmark) {
  CO_RETURN_IF_ERROR(co_await group.store.commit_change_with_timeout([&](GroupDraft& draft) -> Status {
    RETURN_IF_ERROR(draft.commands.add_command(request, CommandKind::kCreation));
    return admit_pending_bookmark(group, draft, bookmark);
  }));
  group.changed.notify_all();
  co_return Status();
}

// Returns the result of a request that has committed a bookmark or a pending one. `pending_gsn` is its point, if known.
Task<Result<Json>> wait_for_bookmark(JournaledGroup& group, const AdminRequest& request, Duration timeout,
                                     std::optional<Gsn> pending_gsn) {
  const std::string name = request.get_argument("name");
  std::optional<pb::PendingBookmark> pending;
  const auto is_resolved = [&] {
    pending.reset();
    const auto state = group.store.get_state();
    for (const pb::PendingBookmark& entry : state->pending_bookmarks()) {
      if (entry.operation_id() == request.operation_id) pending = entry;
    }
    if (pending) pending_gsn = from_proto(pending->point().gsn());
    return !pending || !pending->failure().empty();
  };
  co_await wait_until(group.runtime, group.changed, timeout, is_resolved);
  if (!is_resolved()) {
    co_return make_error(ErrorCode::kTimeout, "{}: group={} has not offered it within timeout={}; see `group status`",
                         explain_missing_bookmark(*pending), group.get_name(), format_duration(timeout));
  }
  if (pending) co_return std::unexpected(Error{ErrorCode::kFailedPrecondition, explain_missing_bookmark(*pending)});
  const Bookmark bookmark = group.store.get_bookmark(name);
  const Point point = from_proto(bookmark->point());
  if (bookmark.exists() && point.gsn == pending_gsn.value_or(point.gsn))
    co_return describe_new_bookmark(group, name, point);
  co_return make_error(ErrorCode::kNotFound, "the bookmark that operation_id={} created has been deleted since",
                       request.operation_id);
}

Task<Result<Json>> commit_bookmark(RestorableGroup& group, const AdminRequest& request, Point captured, Duration hold) {
  const std::string name = request.get_argument("name");
  Point point;
  CO_RETURN_IF_ERROR(co_await group.store.commit_change_with_timeout([&](GroupDraft& draft) -> Status {
    RETURN_IF_ERROR(draft.commands.add_command(request, CommandKind::kCreation));
    const OfferedPoints& points = group.copies.get_points();
    const Point latest = points.find_latest_point().value_or(captured);
    // A small journal can trim the captured point at once. A later point of its term also holds the writes.
    const bool is_later_in_term = latest.gsn.term == captured.gsn.term && latest.gsn > captured.gsn;
    point = is_later_in_term && !points.is_offered(captured.gsn) ? latest : captured;
    ASSIGN_OR_RETURN(const ImageCut cut, select_cut(group, draft, point));
    RETURN_IF_ERROR(admit_bookmark(group, draft, name, hold, request.is_operator));
    pb::BookmarkRecord record = build_bookmark_record(name, cut);
    if (request.is_operator) record.set_operator_name(request.principal);
    set_bookmark(group.store, draft, std::move(record), hold);
    return {};
  }));
  co_return describe_new_bookmark(group, name, point);
}

}  // namespace

Task<Result<Json>> create_bookmark(RestorableGroup& group, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const Duration hold, parse_duration_argument(request, "hold", Duration::zero()));
  CO_ASSIGN_OR_RETURN(const Duration timeout, parse_duration_argument(request, "timeout", kDefaultBookmarkTimeout));
  std::optional<pb::RequestGrant::Reply> grant;
  uint32_t generation = group.store.get_spec()->generation();
  if (const auto token = request.find_argument(kReservationArgument)) {
    CO_ASSIGN_OR_RETURN(grant, parse_grant_token(*token));
    generation = get_generation(grant->first().gsn().term());
  }
  std::optional<Gsn> exact_gsn;
  if (request.has_flag(kExactArgument)) {
    if (!grant) co_return make_error(ErrorCode::kInvalidArgument, "exact=true needs a reservation");
    exact_gsn = from_proto(grant->first().gsn());
  }
  if (group.store.get_commands().contains_command(request))
    co_return co_await wait_for_bookmark(group, request, timeout, exact_gsn);
  CO_RETURN_IF_ERROR(check_name_is_available(group.store, request.get_argument("name")));
  if (request.is_operator) CO_RETURN_IF_ERROR(co_await check_bookmark_hides_none(group, request.get_argument("name")));
  if (exact_gsn) {
    CO_RETURN_IF_ERROR(co_await commit_pending_bookmark(group, request, build_pending_bookmark(request, *grant, hold)));
    co_return co_await wait_for_bookmark(group, request, timeout, exact_gsn);
  }
  const Result<Point> captured = co_await capture_point(group, {}, timeout, &grant);
  // A later generation continues from a restored point, which need not have the writes that preceded the request.
  if (grant && get_generation(grant->first().gsn().term()) > generation) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "bookmark={} was not created, because a failover, rollback or change of sites of group={} "
                         "preceded its point; repeat the command to bookmark the present content",
                         request.get_argument("name"), group.get_name());
  }
  if (captured) co_return co_await commit_bookmark(group, request, *captured, hold);
  if (!grant) co_return std::unexpected(captured.error());
  const pb::PendingBookmark pending = build_pending_bookmark(request, *grant, hold);
  const Status stored = co_await run_with_timeout(group.runtime, kPendingBookmarkCommitTimeout,
                                                  commit_pending_bookmark(group, request, pending));
  if (stored)
    co_return make_error(ErrorCode::kTimeout, "{}: {}", explain_missing_bookmark(pending), captured.error().message);
  co_return make_error(is_retryable(stored.error()) ? ErrorCode::kTimeout : stored.error().code,
                       "{}; storing the bookmark as pending has failed: {}", captured.error().message,
                       stored.error().message);
}

Task<ReplyResult<pb::DeliverBookmark>> accept_queued_bookmark(RestorableGroup& group, pb::DeliverBookmark request) {
  if (request.group_id() != group.store.get_group_id())
    co_return make_error(ErrorCode::kNotFound, "group_id={:x} was deleted", request.group_id());
  Status name_status;
  if (!request.bookmark().operator_name().empty())
    name_status = co_await check_bookmark_hides_none(group, request.bookmark().name());
  const AdminRequest command{.operation = "bookmark.create", .operation_id = request.bookmark().operation_id()};
  CO_RETURN_IF_ERROR(co_await group.store.commit_change_with_timeout([&](GroupDraft& draft) -> Status {
    if (draft.commands.contains_command(command)) return {};
    TIDEMARK_PROBE("queued_bookmark_delivered");
    pb::PendingBookmark bookmark = request.bookmark();
    bookmark.set_hold_us(std::min(bookmark.hold_us(), kMaximumDuration.count()));
    if (const Status admitted = name_status ? admit_pending_bookmark(group, draft, bookmark) : name_status; !admitted) {
      bookmark.set_failure(admitted.error().message);
      append_pending_bookmark(draft, std::move(bookmark));
    }
    return draft.commands.add_command(command, CommandKind::kCreation);
  }));
  group.changed.notify_all();
  co_return pb::DeliverBookmark::Reply();
}

}  // namespace tidemark::coordinator
