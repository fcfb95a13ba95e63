#include "coordinator/workflows/holds.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "coordinator/commands/admin_limits.h"
#include "coordinator/points/pins.h"
#include "coordinator/points/point_resolver.h"
#include "coordinator/workflows/journal_tails.h"
#include "protocol/group_spec.h"
#include "protocol/repeated_field.h"

namespace tidemark::coordinator {
namespace {

// Beyond this many per cause, bookmarks whose hold has ended are deleted.
constexpr size_t kMaximumBookmarkCountPerCause = 16;
constexpr Duration kCaptureTimeout = 15s;

std::string choose_bookmark_name(const GroupStore& store, const Hold& hold) {
  const std::string cause = pb::HoldCause_Name(hold.cause).substr(std::string_view("HOLD_CAUSE_").size());
  const std::string base_name = fmt::format("before-{}-{}", boost::to_lower_copy(cause), hold.cut.get_point().gsn);
  std::string name = base_name;
  for (int suffix = 2; store.get_bookmark(name).exists() && store.get_bookmark(name)->cause() != hold.cause; ++suffix) {
    name = fmt::format("{}-{}", base_name, suffix);
  }
  return name;
}

// Whether a point of the current generation has every stream of `bookmark` that is still in the group.
bool are_volumes_protected_again(CopyMonitor& copies, const GroupDraft& draft, const pb::BookmarkRecord& bookmark) {
  const OfferedPoints& points = copies.get_points();
  const Gsn latest_gsn = points.find_latest_point().value_or(Point{}).gsn;
  if (draft.state->has_failover() || get_generation(latest_gsn.term) != draft.spec->generation()) return false;
  const std::vector<StreamId> protected_ids = points.list_streams_at(latest_gsn);
  return std::ranges::all_of(list_bookmark_streams(points, bookmark), [&](StreamId stream_id) {
    const pb::StreamSpec* stream = find_stream(*draft.spec, stream_id);
    return stream == nullptr || !is_active(*stream) || std::ranges::count(protected_ids, stream_id) > 0;
  });
}

bool is_held(const GroupStore& store, const Bookmark& bookmark) {
  return bookmark->is_held_indefinitely() || Duration(bookmark->hold_end_us()) > store.get_elapsed_time();
}

// The bookmark's pin, if it has one, then keeps every host but `excluded_hosts`, which must be offered at its point.
void restrict_pin_exclusions(GroupDraft& draft, const std::string& name, const HostSet& excluded_hosts) {
  const Pin* existing = find_pin(*draft.retention, get_bookmark_pin_id(name));
  if (existing == nullptr || existing->excluded_hosts().empty()) return;
  Pin pin = *existing;
  erase_elements(*pin.mutable_excluded_hosts(),
                 [&](const std::string& host) { return !excluded_hosts.contains(host); });
  set_pin(draft.retention.edit_value(), std::move(pin));
}

// A failover holds the acknowledged writes of the streams that it excludes as a final cut, which is no offered point.
void append_excluded_final_cuts(JournaledGroup& group, const StreamHold& request, std::vector<Hold>& holds) {
  std::vector<Bookmark> bookmarks = list_held_bookmarks(group.store);
  std::erase_if(bookmarks, [&](const Bookmark& bookmark) {
    return bookmark->cause() != pb::HOLD_CAUSE_EXCLUSION || !bookmark->has_final_cut() ||
           from_proto(bookmark->point().gsn()) > request.last_gsn;
  });
  std::ranges::sort(bookmarks, std::greater(),
                    [](const Bookmark& bookmark) { return from_proto(bookmark->point().gsn()); });
  for (const Bookmark& bookmark : bookmarks) {
    const Result<ImageCut> cut = select_bookmark_cut(group.get_snapshot(), *bookmark, {});
    const auto has_newer_content = [&](StreamId stream_id) {
      const std::optional<Gsn> gsn = cut->find_stream_gsn(stream_id);
      return gsn &&
             std::ranges::all_of(holds, [&](const Hold& hold) { return hold.cut.find_stream_gsn(stream_id) < gsn; });
    };
    if (cut && std::ranges::any_of(request.stream_ids, has_newer_content)) holds.push_back({request.cause, *cut});
  }
}

const Bookmark* find_excess_resync_hold(const StoredGroup& group, const std::vector<Bookmark>& bookmarks) {
  std::vector<const pb::BookmarkRecord*> records;
  records.reserve(bookmarks.size());
  for (const Bookmark& bookmark : bookmarks) records.push_back(&*bookmark);
  const std::optional<size_t> index = select_excess_resync_hold(records, !group.check_unlocked("ending a hold"));
  return index ? &bookmarks[*index] : nullptr;
}

}  // namespace

std::string hold_point(StoredGroup& group, GroupDraft& draft, const Hold& hold) {
  TIDEMARK_CHECK(hold.cause != pb::HOLD_CAUSE_OPERATOR, "the hold of point={} has no cause", hold.cut.get_point().gsn);
  pb::BookmarkRecord record = build_bookmark_record(choose_bookmark_name(group.store, hold), hold.cut);
  record.set_cause(hold.cause);
  const Bookmark existing = group.store.get_bookmark(record.name());
  // The resyncs of two hosts can follow one point.
  record.set_is_held_indefinitely(hold.is_indefinite ||
                                  (hold.cause == pb::HOLD_CAUSE_RESYNC && existing->is_held_indefinitely()));
  *record.mutable_protected_hosts() = existing->protected_hosts();
  for (const std::string& host : hold.protected_hosts) add_unique_element(*record.mutable_protected_hosts(), host);
  if (hold.cut.is_final()) {
    TIDEMARK_PROBE("coordinator_final_cut_held");
    set_pin(draft.retention.edit_value(), hold.cut.build_pin(get_bookmark_pin_id(record.name())));
  } else {
    restrict_pin_exclusions(draft, record.name(), hold.cut.get_excluded_hosts());
  }
  const Duration remaining_lock = get_lock_end_time(draft.spec->settings().lock()) - group.runtime.get_wall_time();
  set_bookmark(group.store, draft, record,
               std::max(kAutomaticHoldDuration, hold.cause == pb::HOLD_CAUSE_REMOVAL ? remaining_lock : 0us));
  return record.name();
}

std::optional<std::string> hold_stream_contents(JournaledGroup& group, GroupDraft& draft, const StreamHold& request) {
  std::vector<Hold> holds =
      plan_newest_holds(group.get_snapshot(), request.cause, request.stream_ids, request.last_gsn);
  append_excluded_final_cuts(group, request, holds);
  std::ranges::sort(holds, {}, [](const Hold& hold) { return hold.cut.get_point().gsn; });
  std::string name;
  for (Hold& hold : holds) {
    hold.is_indefinite = request.is_indefinite;
    if (request.cause == pb::HOLD_CAUSE_RESYNC)
      hold.protected_hosts = list_stream_hosts(*draft.spec, request.stream_ids);
    name = hold_point(group, draft, hold);
  }
  if (holds.empty() || precedes_site_change(holds.back().cut.get_point().gsn, *draft.spec)) return std::nullopt;
  return name;
}

std::set<std::string> list_removed_volumes(JournaledGroup& group, const Pin& pin) {
  const Gsn gsn = get_pin_point(pin).gsn;
  const auto spec = group.store.get_spec();
  const HostSet excluded_hosts = to_host_set(pin.excluded_hosts());
  std::set<std::string> names;
  for (const pb::StreamSpec& stream : spec->streams()) {
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      if (!is_active(volume) && get_volume_size(volume, gsn) && !excluded_hosts.contains(stream.host()) &&
          group.copies.get_points().has_stream_at(gsn, stream.id()))
        names.insert(volume.name());
    }
  }
  return names;
}

void hold_point_with_removed_volumes(JournaledGroup& group, GroupDraft& draft, const Pin& pin) {
  if (pin.cut().is_archived() || list_removed_volumes(group, pin).empty()) return;
  // A final cut lacks the retired streams, so this is its base point.
  if (auto cut = ImageCut::select_offered(group.get_snapshot(), get_pin_point(pin), to_host_set(pin.excluded_hosts())))
    hold_point(group, draft, {pb::HOLD_CAUSE_REMOVAL, std::move(*cut)});
}

std::optional<std::string> find_removal_bookmark(const GroupStore& store, Gsn gsn) {
  for (const Bookmark& bookmark : list_held_bookmarks(store)) {
    if (bookmark->cause() == pb::HOLD_CAUSE_REMOVAL && from_proto(bookmark->point().gsn()) == gsn)
      return bookmark->name();
  }
  return std::nullopt;
}

bool add_covering_hosts_to_holds(JournaledGroup& group, GroupDraft& draft, Gsn last_gsn) {
  const auto retention = group.store.get_retention();
  for (const Pin& pin : retention->pins()) {
    const Gsn gsn = get_pin_point(pin).gsn;
    if (pin.owner() != pb::PIN_OWNER_BOOKMARK || pin.excluded_hosts().empty() || gsn > last_gsn ||
        gsn < from_proto(retention->trim_point()))
      continue;
    pb::BookmarkRecord record = *group.store.get_bookmark(pin.name());
    if (record.excluded_hosts().empty()) continue;
    const HostSet uncovering_hosts = group.copies.get_points().list_uncovering_hosts(gsn);
    const int excluded_count = record.excluded_hosts_size();
    erase_elements(*record.mutable_excluded_hosts(),
                   [&](const std::string& host) { return !uncovering_hosts.contains(host); });
    if (record.excluded_hosts_size() == excluded_count) continue;
    restrict_pin_exclusions(draft, record.name(), uncovering_hosts);
    set_bookmark(group.store, draft, std::move(record), Duration::zero());
    return true;  // Each record can be large, so the next pass continues.
  }
  return false;
}

Status check_automatic_hold_count(const GroupStore& store) {
  const size_t hold_count = std::ranges::count_if(store.list_bookmarks(), [&](const Bookmark& bookmark) {
    return bookmark->cause() != pb::HOLD_CAUSE_OPERATOR && is_held(store, bookmark);
  });
  if (hold_count < kMaximumAutomaticHoldCount) return {};
  return make_error(ErrorCode::kLimitExceeded,
                    "group={} has reached the limit of {} automatic bookmarks that are still held; see `bookmark "
                    "list`, and run `bookmark delete` for one that is no longer needed",
                    store.get_group_name(), kMaximumAutomaticHoldCount);
}

Gsn find_newest_host_gsn(JournaledGroup& group, StreamId stream_id, Gsn last_gsn) {
  return group.copies.get_points().find_latest_stream_point(stream_id, last_gsn).value_or(Point{}).gsn;
}

std::optional<std::string> hold_abandoned_tail(JournaledGroup& group, GroupDraft& draft, StreamId stream_id,
                                               std::string cause) {
  const pb::StreamSpec* abandoned = find_stream(*draft.spec, stream_id);
  if (abandoned == nullptr) return std::nullopt;
  TailHold hold{.cause = std::move(cause),
                .kept_gsns = {{stream_id, find_newest_host_gsn(group, stream_id)}},
                .includes_asynchronous_writes = true};
  for (const pb::StreamSpec& stream : draft.spec->streams()) {
    if (is_active(stream) && stream.host() == abandoned->host()) hold.image_stream_ids.push_back(stream.id());
  }
  return hold_journal_tails(group, draft, hold);
}

std::vector<Bookmark> list_indefinite_holds(const GroupStore& store, pb::HoldCause cause) {
  std::vector<Bookmark> bookmarks = list_bookmarks_by_point(store);
  std::erase_if(bookmarks, [&](const Bookmark& bookmark) {
    return bookmark->cause() != cause || !bookmark->is_held_indefinitely();
  });
  return bookmarks;
}

void start_hold_expiry(GroupStore& store, GroupDraft& draft, const Bookmark& bookmark) {
  pb::BookmarkRecord record = *bookmark;
  record.set_is_held_indefinitely(false);
  set_bookmark(store, draft, std::move(record), kAutomaticHoldDuration);
}

void maintain_holds(JournaledGroup& group, GroupDraft& draft) {
  // Both parts start from the stored records, so only one of them may write in a transaction.
  if (draft.other_keys.writes.empty() && add_covering_hosts_to_holds(group, draft)) return;
  std::map<pb::HoldCause, std::vector<Bookmark>> evictable_bookmarks;
  std::vector<Bookmark> unconfirmed_resyncs;
  for (const Bookmark& bookmark : list_bookmarks_by_point(group.store)) {
    if (bookmark->cause() == pb::HOLD_CAUSE_OPERATOR) continue;
    if (!bookmark->is_held_indefinitely()) {
      evictable_bookmarks[bookmark->cause()].push_back(bookmark);
    } else if (bookmark->cause() == pb::HOLD_CAUSE_RESYNC) {
      unconfirmed_resyncs.push_back(bookmark);
    } else if (bookmark->cause() == pb::HOLD_CAUSE_EXCLUSION &&
               are_volumes_protected_again(group.copies, draft, *bookmark)) {
      // Several failovers can have more holds than a transaction has operations. The next pass continues.
      if (draft.other_keys.writes.size() < kMaximumTransactionOperations / 2)
        start_hold_expiry(group.store, draft, bookmark);
    }
  }
  for (const auto& [cause, bookmarks] : evictable_bookmarks) {
    if (bookmarks.size() <= kMaximumBookmarkCountPerCause) continue;
    const auto ended =
        std::ranges::find_if(bookmarks, [&](const Bookmark& bookmark) { return !is_held(group.store, bookmark); });
    if (ended != bookmarks.end()) {
      remove_bookmark(draft, *ended);
    } else if (cause == pb::HOLD_CAUSE_COMPARISON || cause == pb::HOLD_CAUSE_RESYNC) {
      if (const Bookmark* excess = find_excess_resync_hold(group, bookmarks)) remove_bookmark(draft, *excess);
    }
  }
  if (const Bookmark* excess = find_excess_resync_hold(group, unconfirmed_resyncs))
    start_hold_expiry(group.store, draft, *excess);
}

Task<ReplyResult<pb::HoldNewestPoint>> hold_newest_point(JournaledGroup& group, pb::HoldNewestPoint request) {
  if (request.cause() == pb::HOLD_CAUSE_OPERATOR || !pb::HoldCause_IsValid(request.cause())) {
    co_return make_error(ErrorCode::kInvalidArgument, "cause={} is invalid", static_cast<int>(request.cause()));
  }
  if (request.cause() != pb::HOLD_CAUSE_COMPARISON) CO_RETURN_IF_ERROR(check_automatic_hold_count(group.store));
  CO_RETURN_IF_ERROR(co_await group.copies.wait_for_summaries({}, kCopyTimeout));
  // `verify` compares committed writes, which the newest offered point may lack.
  if (request.cause() == pb::HOLD_CAUSE_REPAIR) CO_RETURN_IF_ERROR(co_await capture_point(group, {}, kCaptureTimeout));
  if (request.has_refused_stream_id()) {
    const std::vector<StreamId> stream_ids{request.refused_stream_id()};
    CO_RETURN_IF_ERROR(co_await group.copies.refresh_summaries(stream_ids));
  }
  pb::HoldNewestPoint::Reply reply;
  CO_RETURN_IF_ERROR(co_await group.store.commit_change_with_timeout([&](GroupDraft& draft) -> Status {
    if (request.has_refused_stream_id())
      reply.set_salvage_id(hold_abandoned_tail(group, draft, request.refused_stream_id(), "accept").value_or(""));
    const HostSet hosts = to_host_set(request.hosts());
    StreamHold hold{.cause = request.cause()};
    for (const pb::StreamSpec& stream : draft.spec->streams()) {
      const bool is_selected = request.has_refused_stream_id() ? stream.id() == request.refused_stream_id()
                                                               : is_active(stream) && hosts.contains(stream.host());
      if (is_selected) hold.stream_ids.push_back(stream.id());
    }
    reply.set_bookmark(hold_stream_contents(group, draft, hold).value_or(""));
    return {};
  }));
  co_return reply;
}

}  // namespace tidemark::coordinator
