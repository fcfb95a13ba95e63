#include "coordinator/archiving/archived_bookmarks.h"

#include "coordinator/archiving/group_definition.h"
#include "coordinator/points/bookmarks.h"
#include "coordinator/points/pins.h"

namespace tidemark::coordinator {
namespace {

using ArchivedBookmark = pb::ArchivedGroup::Bookmark;

ArchivedBookmark encode_archived_bookmark(const pb::BookmarkRecord& record, uint64_t revision) {
  ArchivedBookmark entry;
  entry.set_name(record.name());
  *entry.mutable_point() = record.point();
  *entry.mutable_excluded_hosts() = record.excluded_hosts();
  entry.set_revision(revision);
  if (!record.has_final_cut()) return entry;
  *entry.mutable_final_cut() = record.final_cut().cut();
  *entry.mutable_final_stream_ids() = record.final_cut().stream_ids();
  return entry;
}

pb::BookmarkRecord decode_archived_bookmark(const ArchivedBookmark& entry) {
  pb::BookmarkRecord record;
  record.set_name(entry.name());
  *record.mutable_point() = entry.point();
  *record.mutable_excluded_hosts() = entry.excluded_hosts();
  record.set_archived_hold_end_time_us(entry.hold_end_time_us());
  if (!entry.has_final_cut()) return record;
  pb::ImageCut& cut = *record.mutable_final_cut();
  *cut.mutable_point() = entry.point();
  *cut.mutable_cut() = entry.final_cut();
  *cut.mutable_stream_ids() = entry.final_stream_ids();
  return record;
}

std::optional<uint64_t> find_term_id(const OfferedPoints& points, const pb::BookmarkRecord& record) {
  const Gsn gsn = from_proto(record.has_final_cut() ? record.final_cut().cut().point() : record.point().gsn());
  const auto range = points.find_range_at_or_before(gsn, to_host_set(record.excluded_hosts()));
  return range && range->contains(gsn) && range->term_id != 0 ? std::optional(range->term_id) : std::nullopt;
}

// Returns `previous_time` if that is close, so that an unchanged hold needs no new definition.
WallTime find_hold_end_time(const JournaledGroup& group, const pb::BookmarkRecord& record, WallTime previous_time) {
  const WallTime recovered_time = to_wall_time(record.archived_hold_end_time_us());
  if (find_pin(*group.store.get_retention(), get_bookmark_pin_id(record.name())) == nullptr) return recovered_time;
  const WallTime time = group.runtime.get_wall_time() + get_remaining_hold(group.store, record);
  return std::max(recovered_time, std::chrono::abs(time - previous_time) < 1min ? previous_time : time);
}

// A name that the lost history has reused is that of the later bookmark, unless the site holds the earlier one.
bool has_site_precedence(const GroupStore& store, const pb::Retention& retention, const ArchivedBookmark& entry) {
  const Bookmark bookmark = store.get_bookmark(entry.name());
  return bookmark.exists() && (bookmark->point().time_us() >= entry.point().time_us() ||
                               find_pin(retention, get_bookmark_pin_id(entry.name())) != nullptr);
}

// Whether the site had `entry` at the last update, and still has it.
bool is_entry_current(const GroupStore& store, const ArchivedBookmark& entry) {
  const Bookmark bookmark = store.get_bookmark(entry.name());
  return entry.revision() != 0 && bookmark.exists() &&
         from_proto(bookmark->point().gsn()) == from_proto(entry.point().gsn());
}

// Whether the archive has started before `gsn`, and was not detached then.
bool is_in_archived_period(const pb::ArchivedGroup& definition, Gsn gsn) {
  const auto layout = std::ranges::find_if(definition.layouts(),
                                           [gsn](const auto& other) { return gsn <= from_proto(other.last_gsn()); });
  return layout == definition.layouts().end() || from_proto(layout->after_gsn()) < gsn;
}

}  // namespace

Task<Status> restore_lost_bookmarks(GroupStore& store, const pb::ArchivedGroup& definition) {
  uint64_t highest_revision = definition.highest_bookmark_revision();
  for (const ArchivedBookmark& entry : definition.bookmarks())
    highest_revision = std::max(highest_revision, entry.revision());
  const GroupStore::Change restore_batch = [&](GroupDraft& draft) -> Status {
    const uint64_t site_revision = draft.state->archived_bookmark_revision();
    for (const ArchivedBookmark& entry : definition.bookmarks()) {
      if (entry.revision() <= site_revision || has_site_precedence(store, *draft.retention, entry)) continue;
      if (draft.other_keys.writes.size() >= kMaximumTransactionOperations / 2) return {};
      set_bookmark(store, draft, decode_archived_bookmark(entry), Duration::zero());
    }
    draft.state.edit_value().set_archived_bookmark_revision(std::max(site_revision, highest_revision));
    return {};
  };
  while (store.get_state()->archived_bookmark_revision() < highest_revision)
    CO_RETURN_IF_ERROR(co_await store.commit_change_with_timeout(restore_batch));
  co_return Status();
}

Task<Status> update_archived_bookmarks(JournaledGroup& group, pb::ArchivedGroup& definition) {
  const Gsn trim_gsn = from_proto(group.store.get_retention()->trim_point());
  const uint64_t next_revision = group.store.get_state()->archived_bookmark_revision() + 1;
  std::map<std::string, ArchivedBookmark> entries;
  for (const ArchivedBookmark& entry : definition.bookmarks()) {
    const pb::Gsn& gsn = entry.has_final_cut() ? entry.final_cut().point() : entry.point().gsn();
    if (is_entry_current(group.store, entry)) {
      entries[entry.name()] = entry;
    } else if (entry.revision() == 0 || from_proto(gsn) < trim_gsn) {
      (entries[entry.name()] = entry).clear_revision();
    }
  }
  const GroupSnapshot snapshot = group.get_snapshot();
  bool has_new_entry = false;
  for (const Bookmark& bookmark : group.store.list_bookmarks()) {
    if (bookmark->has_final_cut() && !is_bookmark_offered(snapshot, *bookmark)) {
      // With a pin, it is lost and not trimmed.
      if (find_pin(snapshot.retention, get_bookmark_pin_id(bookmark->name())) != nullptr)
        entries.erase(bookmark->name());
      continue;
    }
    ArchivedBookmark& entry = entries[bookmark->name()];
    has_new_entry |= entry.revision() == 0;
    // An existing entry can be of a lost history, whose term_id the journal does not have.
    std::optional<uint64_t> term_id = entry.has_term_id() ? std::optional(entry.term_id()) : std::nullopt;
    if (from_proto(entry.point()) != from_proto(bookmark->point()))
      term_id = find_term_id(group.copies.get_points(), *bookmark);
    const WallTime hold_end_time = find_hold_end_time(group, *bookmark, to_wall_time(entry.hold_end_time_us()));
    entry = encode_archived_bookmark(*bookmark, entry.revision() == 0 ? next_revision : entry.revision());
    entry.set_hold_end_time_us(to_microseconds(hold_end_time));
    if (term_id) entry.set_term_id(*term_id);
  }
  definition.clear_bookmarks();
  for (auto& [name, entry] : entries) *definition.add_bookmarks() = std::move(entry);
  definition.set_highest_bookmark_revision(has_new_entry ? next_revision : next_revision - 1);
  if (!has_new_entry) co_return Status();
  co_return co_await group.store.commit_change_with_timeout([next_revision](GroupDraft& draft) -> Status {
    // An etcd that was restored meanwhile may lack the new bookmarks.
    if (draft.state->archived_bookmark_revision() + 1 < next_revision)
      return make_error(ErrorCode::kStaleEpoch, "etcd has lost archived_bookmark_revision={}", next_revision - 1);
    draft.state.edit_value().set_archived_bookmark_revision(next_revision);
    return {};
  });
}

std::set<Gsn> update_archived_holds(const pb::Retention& retention, const pb::ArchivedGroup& committed,
                                    pb::ArchivedGroup& next, WallTime now) {
  std::set<Gsn> held_gsns;
  for (const ArchivedBookmark& entry : committed.bookmarks()) {
    if (entry.is_held()) held_gsns.insert(from_proto(entry.point().gsn()));
  }
  const std::set<Gsn> retained_gsns = list_retained_gsns(committed);
  std::set<Gsn> unarchived_gsns;
  for (ArchivedBookmark& entry : *next.mutable_bookmarks()) {
    const Gsn gsn = from_proto(entry.point().gsn());
    const bool has_pin = entry.revision() != 0 && find_pin(retention, get_bookmark_pin_id(entry.name())) != nullptr;
    const bool is_retained = get_base_gsn(entry) >= from_proto(committed.floor().gsn()) ||
                             (entry.has_final_cut() ? held_gsns : retained_gsns).contains(gsn);
    const bool has_hold = has_pin || (entry.revision() != 0 && now < to_wall_time(entry.hold_end_time_us()));
    entry.set_is_held(has_hold && is_retained && is_in_archived_period(next, gsn));
    if (has_pin && !entry.is_held()) unarchived_gsns.insert(gsn);
  }
  return unarchived_gsns;
}

}  // namespace tidemark::coordinator
