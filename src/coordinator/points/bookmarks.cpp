#include "coordinator/points/bookmarks.h"

#include <algorithm>

#include "control/command_order.h"
#include "coordinator/commands/admin_limits.h"
#include "coordinator/commands/arguments.h"
#include "coordinator/points/pins.h"
#include "coordinator/points/point_resolver.h"
#include "coordinator/retention/disk_space.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kDefaultBookmarkTimeout = 60s;

Gsn get_bookmark_gsn(const Bookmark& bookmark) { return from_proto(bookmark->point().gsn()); }

Status check_name_is_available(const GroupContext& group, const std::string& name) {
  RETURN_IF_ERROR(validate_name("bookmark", name));
  if (name == kLatestPointName || parse_gsn(name)) {
    return make_error(ErrorCode::kInvalidArgument, "bookmark name={} already denotes a point; choose another", name);
  }
  if (group.store.get_bookmark(name).exists()) {
    return make_error(ErrorCode::kAlreadyExists, "bookmark={} exists in group={}; delete it or choose another name",
                      name, group.get_name());
  }
  return {};
}

Status check_hold_is_allowed(const GroupContext& group, const pb::Retention& retention) {
  const auto is_hold = [&](const Pin& pin) {
    return pin.name().starts_with(kBookmarkPinPrefix) &&
           group.store.get_bookmark(pin.name().substr(kBookmarkPinPrefix.size()))->cause() == pb::HOLD_CAUSE_OPERATOR;
  };
  if (static_cast<size_t>(std::ranges::count_if(retention.pins(), is_hold)) >= kMaximumHeldBookmarkCount) {
    return make_error(ErrorCode::kLimitExceeded, "group={} has reached the limit of {} held bookmarks; delete one",
                      group.get_name(), kMaximumHeldBookmarkCount);
  }
  return check_space_for_pin(group);
}

// At the limit, deletes the oldest bookmark whose point is trimmed.
Status reserve_bookmark_slot(GroupContext& group, GroupDraft& draft) {
  const std::vector<Bookmark> bookmarks = list_bookmarks_by_point(group.store);
  if (bookmarks.size() < kMaximumBookmarkCount) return {};
  const auto trimmed = std::ranges::find_if(bookmarks, [&](const Bookmark& bookmark) {
    return !group.copies.get_points().is_offered(get_bookmark_gsn(bookmark), to_host_set(bookmark->excluded_hosts()));
  });
  if (trimmed == bookmarks.end()) {
    return make_error(ErrorCode::kLimitExceeded, "group={} has reached the limit of {} bookmarks; delete one",
                      group.get_name(), kMaximumBookmarkCount);
  }
  remove_bookmark(draft, *trimmed);
  return {};
}

void replace_write(Transaction& transaction, Transaction::Write write) {
  std::erase_if(transaction.writes, [&](const Transaction::Write& other) { return other.key == write.key; });
  transaction.writes.push_back(std::move(write));
}

Duration get_remaining_hold(const GroupStore& store, const pb::BookmarkRecord& bookmark) {
  return std::max(Duration(bookmark.hold_end_us()) - store.get_elapsed_time(),
                  bookmark.is_held_indefinitely() ? kAutomaticHoldDuration : Duration::zero());
}

Result<Bookmark> get_requested_bookmark(const GroupContext& group, const AdminRequest& request) {
  const std::string name = request.get_argument("name");
  Bookmark bookmark = group.store.get_bookmark(name);
  if (!bookmark.exists()) {
    return make_error(ErrorCode::kNotFound, "bookmark={} does not exist in group={}", name, group.get_name());
  }
  RETURN_IF_ERROR(check_base_revision(request, bookmark.revision));
  return bookmark;
}

Json describe_bookmark(const std::string& name, Point point) {
  Json result = describe_point(point);
  result["name"] = name;
  return result;
}

}  // namespace

void set_bookmark(GroupContext& group, GroupDraft& draft, pb::BookmarkRecord record, Duration hold) {
  if (hold > Duration::zero()) {
    record.set_hold_end_us(std::max((group.store.get_elapsed_time() + hold).count(),
                                    group.store.get_bookmark(record.name())->hold_end_us()));
    // An existing pin records which streams have lost the point.
    if (const std::string pin_name = kBookmarkPinPrefix + record.name();
        find_pin(*draft.retention, pin_name) == nullptr) {
      set_pin(draft.retention.edit_value(),
              make_pin(pin_name, from_proto(record.point()), to_host_set(record.excluded_hosts())));
    }
    // Storing the state saves the elapsed time to which hold_end_us is relative.
    draft.state.edit_value();
  }
  replace_write(draft.other_keys, make_put(group.store.get_bookmark(record.name()).key, record));
}

Task<Result<Json>> create_bookmark(GroupContext& group, AdminRequest request) {
  const std::string name = request.get_argument("name");
  if (group.store.get_commands().contains_command(request)) {
    const Bookmark bookmark = group.store.get_bookmark(name);
    if (bookmark.exists()) co_return describe_bookmark(name, from_proto(bookmark->point()));
    co_return make_error(ErrorCode::kNotFound, "the bookmark that operation_id={} created has been deleted since",
                         request.operation_id);
  }
  CO_RETURN_IF_ERROR(check_name_is_available(group, name));
  CO_ASSIGN_OR_RETURN(const Duration hold, parse_duration_argument(request, "hold", Duration::zero()));
  CO_ASSIGN_OR_RETURN(const Duration timeout, parse_duration_argument(request, "timeout", kDefaultBookmarkTimeout));
  CO_ASSIGN_OR_RETURN(const Point captured, co_await capture_point(group, {}, timeout));
  Point point;
  CO_RETURN_IF_ERROR(co_await group.store.commit_change_with_timeout([&](GroupDraft& draft) -> Status {
    RETURN_IF_ERROR(draft.commands.add_command(request, CommandKind::kCreation));
    const OfferedPoints& points = group.copies.get_points();
    const Point latest = points.find_latest_point().value_or(captured);
    // A small journal can trim the captured point at once. A later point of its term also holds the writes.
    const bool is_later_in_term = latest.gsn.term == captured.gsn.term && latest.gsn > captured.gsn;
    point = is_later_in_term && !points.is_offered(captured.gsn) ? latest : captured;
    RETURN_IF_ERROR(check_point_is_offered(group, point.gsn, {}));
    RETURN_IF_ERROR(check_name_is_available(group, name));
    if (hold > Duration::zero()) RETURN_IF_ERROR(check_hold_is_allowed(group, *draft.retention));
    RETURN_IF_ERROR(reserve_bookmark_slot(group, draft));
    pb::BookmarkRecord record;
    record.set_name(name);
    *record.mutable_point() = to_proto(point);
    set_bookmark(group, draft, std::move(record), hold);
    return {};
  }));
  co_return describe_bookmark(name, point);
}

Task<Result<Json>> hold_bookmark(GroupContext& group, AdminRequest request) {
  const std::string name = request.get_argument("name");
  CO_ASSIGN_OR_RETURN(const Duration hold, parse_duration_argument(request, "hold", Duration::zero()));
  CO_RETURN_IF_ERROR(co_await group.copies.wait_for_summaries({}, kCopyTimeout));
  Json result;
  CO_RETURN_IF_ERROR(co_await group.store.commit_command(request, [&](GroupDraft& draft) -> Status {
    ASSIGN_OR_RETURN(const Bookmark bookmark, get_requested_bookmark(group, request));
    const Point point = from_proto(bookmark->point());
    RETURN_IF_ERROR(check_point_is_offered(group, point.gsn, to_host_set(bookmark->excluded_hosts())));
    const Duration remaining_hold = get_remaining_hold(group.store, *bookmark);
    pb::BookmarkRecord record = *bookmark;
    // The cause of an indefinite hold decides when its expiry starts.
    if (!bookmark->is_held_indefinitely()) {
      if (remaining_hold == 0us || bookmark->cause() != pb::HOLD_CAUSE_OPERATOR)
        RETURN_IF_ERROR(check_hold_is_allowed(group, *draft.retention));
      record.set_cause(pb::HOLD_CAUSE_OPERATOR);
    }
    const Duration new_hold = std::max(hold, remaining_hold);
    set_bookmark(group, draft, std::move(record), new_hold);
    result = describe_bookmark(name, point);
    result["hold_remaining_seconds"] = to_seconds(new_hold);
    return {};
  }));
  co_return result;
}

Task<Result<Json>> list_bookmarks(GroupContext& group, AdminRequest /*request*/) {
  CO_RETURN_IF_ERROR(co_await group.copies.wait_for_summaries({}, kCopyTimeout));
  Json entries = Json::array();
  for (const Bookmark& bookmark : list_bookmarks_by_point(group.store)) {
    Json entry = describe_bookmark(bookmark->name(), from_proto(bookmark->point()));
    const HostSet excluded_hosts = to_host_set(bookmark->excluded_hosts());
    entry["offered"] = group.copies.get_points().is_offered(get_bookmark_gsn(bookmark), excluded_hosts);
    entry["hold_remaining_seconds"] = to_seconds(get_remaining_hold(group.store, *bookmark));
    if (bookmark->is_held_indefinitely()) entry["held_indefinitely"] = true;
    if (!excluded_hosts.empty()) entry["excluded_hosts"] = excluded_hosts;
    entries.push_back(std::move(entry));
  }
  co_return Json{{"bookmarks", std::move(entries)}};
}

Task<Result<Json>> delete_bookmark(GroupContext& group, AdminRequest request) {
  const std::string name = request.get_argument("name");
  CO_RETURN_IF_ERROR(co_await group.store.commit_command(request, [&](GroupDraft& draft) -> Status {
    ASSIGN_OR_RETURN(const Bookmark bookmark, get_requested_bookmark(group, request));
    remove_bookmark(draft, bookmark);
    return {};
  }));
  co_return Json{{"name", name}};
}

void remove_bookmark(GroupDraft& draft, const Bookmark& bookmark) {
  replace_write(draft.other_keys, make_delete(bookmark.key));
  remove_pin(draft.retention.edit_value(), kBookmarkPinPrefix + bookmark->name());
}

std::vector<Bookmark> list_bookmarks_by_point(const GroupStore& store) {
  std::vector<Bookmark> bookmarks = store.list_bookmarks();
  std::ranges::sort(bookmarks, {}, get_bookmark_gsn);
  return bookmarks;
}

void release_expired_holds(const GroupContext& group, GroupDraft& draft) {
  const auto retention = group.store.get_retention();
  for (const Pin& pin : retention->pins()) {
    if (!pin.name().starts_with(kBookmarkPinPrefix)) continue;
    const Bookmark bookmark = group.store.get_bookmark(pin.name().substr(kBookmarkPinPrefix.size()));
    if (get_remaining_hold(group.store, *bookmark) == Duration::zero()) {
      remove_pin(draft.retention.edit_value(), pin.name());
    }
  }
}

}  // namespace tidemark::coordinator
