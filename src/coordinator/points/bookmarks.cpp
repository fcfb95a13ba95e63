#include "coordinator/points/bookmarks.h"

#include <algorithm>

#include "control/admin/command_order.h"
#include "coordinator/archiving/archived_history.h"
#include "coordinator/commands/admin_limits.h"
#include "coordinator/commands/arguments.h"
#include "coordinator/points/pending_bookmarks.h"
#include "coordinator/points/pins.h"
#include "coordinator/points/point_resolver.h"
#include "coordinator/points/provisional_points.h"
#include "coordinator/retention/disk_space.h"

namespace tidemark::coordinator {
namespace {

Gsn get_bookmark_gsn(const Bookmark& bookmark) { return from_proto(bookmark->point().gsn()); }

void replace_write(Transaction& transaction, Transaction::Write write) {
  std::erase_if(transaction.writes, [&](const Transaction::Write& other) { return other.key == write.key; });
  transaction.writes.push_back(std::move(write));
}

Result<Bookmark> get_requested_bookmark(const GroupStore& store, const AdminRequest& request) {
  const std::string name = request.get_argument("name");
  Bookmark bookmark = store.get_bookmark(name);
  if (!bookmark.exists()) {
    if (const pb::PendingBookmark* pending = find_pending_bookmark(*store.get_state(), name))
      return std::unexpected(Error{ErrorCode::kPointNotOffered, explain_missing_bookmark(*pending)});
    return make_error(ErrorCode::kNotFound, "bookmark={} does not exist in group={}", name, store.get_group_name());
  }
  RETURN_IF_ERROR(check_base_revision(request, bookmark.revision));
  return bookmark;
}

}  // namespace

pb::BookmarkRecord build_bookmark_record(std::string name, const ImageCut& cut) {
  pb::BookmarkRecord record;
  record.set_name(std::move(name));
  *record.mutable_point() = to_proto(cut.get_point());
  if (cut.is_final()) {
    *record.mutable_final_cut() = cut.encode();
  } else {
    record.mutable_excluded_hosts()->Add(cut.get_excluded_hosts().begin(), cut.get_excluded_hosts().end());
  }
  return record;
}

Result<ImageCut> select_bookmark_cut(const GroupSnapshot& group, const pb::BookmarkRecord& bookmark,
                                     const HostSet& excluded_hosts) {
  if (!bookmark.has_final_cut()) return ImageCut::select_offered(group, from_proto(bookmark.point()), excluded_hosts);
  return ImageCut::select_stored(group, bookmark.final_cut(), get_bookmark_pin_id(bookmark.name()), excluded_hosts);
}

bool is_bookmark_offered(const GroupSnapshot& group, const pb::BookmarkRecord& bookmark) {
  if (bookmark.has_final_cut()) return select_bookmark_cut(group, bookmark, {}).has_value();
  return group.points.is_offered(from_proto(bookmark.point().gsn()), to_host_set(bookmark.excluded_hosts()));
}

std::vector<StreamId> list_bookmark_streams(const OfferedPoints& points, const pb::BookmarkRecord& bookmark) {
  if (!bookmark.has_final_cut()) return points.list_streams_at(from_proto(bookmark.point().gsn()));
  return {bookmark.final_cut().stream_ids().begin(), bookmark.final_cut().stream_ids().end()};
}

Duration get_remaining_hold(const GroupStore& store, const pb::BookmarkRecord& bookmark) {
  return std::max(Duration(bookmark.hold_end_us()) - store.get_elapsed_time(),
                  bookmark.is_held_indefinitely() ? kAutomaticHoldDuration : Duration::zero());
}

void set_bookmark(GroupStore& store, GroupDraft& draft, pb::BookmarkRecord record, Duration hold) {
  if (hold > Duration::zero()) {
    record.set_hold_end_us(
        std::max((store.get_elapsed_time() + hold).count(), store.get_bookmark(record.name())->hold_end_us()));
    // An existing pin records which streams have lost the point.
    if (const PinId pin_id = get_bookmark_pin_id(record.name()); find_pin(*draft.retention, pin_id) == nullptr) {
      set_pin(draft.retention.edit_value(),
              make_pin(pin_id, from_proto(record.point()), to_host_set(record.excluded_hosts())));
    }
    // Storing the state saves the elapsed time to which hold_end_us is relative.
    draft.state.edit_value();
  }
  replace_write(draft.other_keys, make_put(store.get_bookmark(record.name()).key, record));
}

Json describe_bookmark(JournaledGroup& group, const std::string& name, Point point) {
  Json result = describe_point(point);
  result["name"] = name;
  const OfferedPoints& points = group.copies.get_points();
  if (const Bookmark bookmark = group.store.get_bookmark(name); bookmark->has_final_cut()) {
    mark_provisional_point(result, points, bookmark->final_cut().cut(), list_bookmark_streams(points, *bookmark));
  } else {
    mark_provisional_point(result, points, make_cut(point.gsn),
                           points.list_streams_at(point.gsn, to_host_set(bookmark->excluded_hosts())));
  }
  return result;
}

Status check_hold_is_allowed(const JournaledGroup& group, const GroupDraft& draft) {
  const auto is_hold = [&](const Pin& pin) {
    return pin.owner() == pb::PIN_OWNER_BOOKMARK &&
           group.store.get_bookmark(pin.name())->cause() == pb::HOLD_CAUSE_OPERATOR;
  };
  const size_t hold_count = std::ranges::count_if(draft.retention->pins(), is_hold) +
                            std::ranges::count_if(list_waiting_bookmarks(*draft.state),
                                                  [](const auto& bookmark) { return bookmark.hold_us() > 0; });
  if (hold_count >= kMaximumHeldBookmarkCount) {
    return make_error(ErrorCode::kLimitExceeded, "group={} has reached the limit of {} held bookmarks; delete one",
                      group.get_name(), kMaximumHeldBookmarkCount);
  }
  return check_space_for_pin(group.copies);
}

Task<Result<Json>> hold_bookmark(JournaledGroup& group, AdminRequest request) {
  const std::string name = request.get_argument("name");
  CO_ASSIGN_OR_RETURN(const Duration hold, parse_duration_argument(request, "hold", Duration::zero()));
  CO_RETURN_IF_ERROR(co_await group.copies.wait_for_summaries({}, kCopyTimeout));
  Json result;
  CO_RETURN_IF_ERROR(co_await group.store.commit_command(request, [&](GroupDraft& draft) -> Status {
    ASSIGN_OR_RETURN(const Bookmark bookmark, get_requested_bookmark(group.store, request));
    const Point point = from_proto(bookmark->point());
    RETURN_IF_ERROR(select_bookmark_cut(group.get_snapshot(draft), *bookmark, to_host_set(bookmark->excluded_hosts())));
    const Duration remaining_hold = get_remaining_hold(group.store, *bookmark);
    pb::BookmarkRecord record = *bookmark;
    // The cause of an indefinite hold decides when its expiry starts.
    if (!bookmark->is_held_indefinitely()) {
      if (remaining_hold == 0us || bookmark->cause() != pb::HOLD_CAUSE_OPERATOR)
        RETURN_IF_ERROR(check_hold_is_allowed(group, draft));
      record.set_cause(pb::HOLD_CAUSE_OPERATOR);
    }
    const Duration new_hold = std::max(hold, remaining_hold);
    set_bookmark(group.store, draft, std::move(record), new_hold);
    result = describe_bookmark(group, name, point);
    result["hold_remaining_seconds"] = to_seconds(new_hold);
    return {};
  }));
  co_return result;
}

Task<Result<Json>> list_bookmarks(RestorableGroup& group, AdminRequest /*request*/) {
  CO_RETURN_IF_ERROR(co_await group.copies.wait_for_summaries({}, kCopyTimeout));
  const auto is_local = [&](const Bookmark& bookmark) { return is_bookmark_offered(group.get_snapshot(), *bookmark); };
  auto history = std::make_shared<const ArchivedHistory>();
  Json result;
  if (!group.store.get_spec()->former_archives().empty() ||
      !std::ranges::all_of(group.store.list_bookmarks(), is_local)) {
    const auto loaded = co_await ArchivedHistory::load_history(group, {});
    history = loaded.value_or(history);
    if (!loaded) {
      result["warnings"].push_back("bookmarks that only the archive has are missing, or listed as not offered: " +
                                   loaded.error().message);
    }
  }
  Json entries = Json::array();
  for (const pb::ArchivedGroup::Bookmark& bookmark : history->list_imported_bookmarks()) {
    if (group.store.get_bookmark(bookmark.name()).exists()) continue;
    // Another history can offer the same number.
    const bool is_offered = (co_await history->resolve_imported_bookmark(bookmark)).has_value();
    entries.push_back(describe_point(from_proto(bookmark.point())));
    entries.back().update(
        {{"name", bookmark.name()}, {"offered", is_offered}, {"archive_only", true}, {"hold_remaining_seconds", 0.0}});
  }
  for (const Bookmark& bookmark : list_bookmarks_by_point(group.store)) {
    Json entry = describe_bookmark(group, bookmark->name(), from_proto(bookmark->point()));
    const HostSet excluded_hosts = to_host_set(bookmark->excluded_hosts());
    entry["offered"] = is_local(bookmark) || history->is_offered(get_bookmark_gsn(bookmark));
    entry["hold_remaining_seconds"] = to_seconds(get_remaining_hold(group.store, *bookmark));
    if (bookmark->is_held_indefinitely()) entry["held_indefinitely"] = true;
    if (!excluded_hosts.empty()) entry["excluded_hosts"] = excluded_hosts;
    entries.push_back(std::move(entry));
  }
  Json pending_entries = Json::array();
  const auto state = group.store.get_state();
  for (const pb::PendingBookmark& bookmark : state->pending_bookmarks())
    pending_entries.push_back(describe_pending_bookmark(bookmark, "its point is not offered yet"));
  result["bookmarks"] = std::move(entries);
  result["pending_bookmarks"] = std::move(pending_entries);
  co_return result;
}

Status check_bookmark_can_be_deleted(const StoredGroup& group, const std::string& name) {
  const bool has_pending_hold = std::ranges::any_of(
      list_waiting_bookmarks(*group.store.get_state()),
      [&](const pb::PendingBookmark& bookmark) { return bookmark.name() == name && bookmark.hold_us() > 0; });
  if (!has_pending_hold && find_pin(*group.store.get_retention(), get_bookmark_pin_id(name)) == nullptr) return {};
  return group.check_unlocked("deleting a held bookmark");
}

Task<Result<Json>> delete_bookmark(StoredGroup& group, AdminRequest request) {
  const std::string name = request.get_argument("name");
  CO_RETURN_IF_ERROR(co_await group.store.commit_command(request, [&](GroupDraft& draft) -> Status {
    if (remove_pending_bookmarks(draft, name)) {
      // The entries have no revision of their own, but the last creation of any has.
      RETURN_IF_ERROR(check_base_revision(request, group.appliance.mirror.get_key_revision(
                                                       get_pending_bookmark_marker_key(group.store.get_group_id()))));
      if (!group.store.get_bookmark(name).exists()) return check_bookmark_can_be_deleted(group, name);
    }
    ASSIGN_OR_RETURN(const Bookmark bookmark, get_requested_bookmark(group.store, request));
    RETURN_IF_ERROR(check_bookmark_can_be_deleted(group, name));
    remove_bookmark(draft, bookmark);
    return {};
  }));
  co_return Json{{"name", name}};
}

void remove_bookmark(GroupDraft& draft, const Bookmark& bookmark) {
  replace_write(draft.other_keys, make_delete(bookmark.key));
  remove_pin(draft.retention.edit_value(), get_bookmark_pin_id(bookmark->name()));
}

std::vector<Bookmark> list_bookmarks_by_point(const GroupStore& store) {
  std::vector<Bookmark> bookmarks = store.list_bookmarks();
  std::ranges::sort(bookmarks, {}, get_bookmark_gsn);
  return bookmarks;
}

std::vector<Bookmark> list_held_bookmarks(const GroupStore& store) {
  const auto retention = store.get_retention();
  std::vector<Bookmark> bookmarks;
  for (const Pin& pin : retention->pins()) {
    if (pin.owner() == pb::PIN_OWNER_BOOKMARK) bookmarks.push_back(store.get_bookmark(pin.name()));
  }
  return bookmarks;
}

void release_expired_holds(const GroupStore& store, GroupDraft& draft) {
  const auto retention = store.get_retention();
  for (const Pin& pin : retention->pins()) {
    if (pin.owner() != pb::PIN_OWNER_BOOKMARK) continue;
    const Bookmark bookmark = store.get_bookmark(pin.name());
    // Like an offered point, a final cut lasts until it is trimmed. Only its pin records the streams that lose it.
    const bool needs_pin = bookmark->has_final_cut() && get_pin_point(pin).gsn >= from_proto(retention->trim_point());
    if (!needs_pin && get_remaining_hold(store, *bookmark) == Duration::zero()) {
      remove_pin(draft.retention.edit_value(), get_pin_id(pin));
    }
  }
}

}  // namespace tidemark::coordinator
