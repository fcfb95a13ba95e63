#include "coordinator/points/pending_bookmarks.h"

#include <algorithm>
#include <ranges>

#include "base/task_scope.h"
#include "coordinator/points/bookmarks.h"
#include "coordinator/points/point_resolver.h"
#include "protocol/pair_epoch.h"
#include "protocol/repeated_field.h"

namespace tidemark::coordinator {
namespace {

constexpr int kMaximumFailedBookmarkCount = 32;
// A client supplies the point, and an invalid one must not exhaust the terms of a generation.
constexpr uint64_t kMaximumUnseenTermCount = 256;
constexpr Duration kBookmarkResolutionRetryDelay = 100ms;
constexpr Duration kLostTermCaptureTimeout = 10s;
constexpr Duration kLostTermRetryDelay = 1s;

// The points of waiting bookmarks, and the term of a grant that followed theirs. A higher term than that one is lost.
struct TermObservation {
  std::set<Gsn> gsns;
  uint64_t current_term = 0;
};

bool has_bookmark_failed(const pb::PendingBookmark& bookmark) { return !bookmark.failure().empty(); }

// Returns the highest term to which a pending bookmark raises the source site's.
uint64_t get_maximum_raised_term(const pb::GroupSpec& spec, uint64_t known_term) {
  return std::max(known_term, get_generation_base(spec.generation())) + kMaximumUnseenTermCount;
}

// Returns the points of the waiting bookmarks that add_pending_bookmark_terms may omit.
std::set<Gsn> list_points_above_raised_terms(JournaledGroup& group) {
  std::set<Gsn> gsns;
  for (const pb::PendingBookmark& bookmark : list_waiting_bookmarks(*group.store.get_state())) {
    const uint64_t latest_term = group.copies.get_points().find_latest_point().value_or(Point{}).gsn.term;
    const Gsn gsn = from_proto(bookmark.point().gsn());
    if (gsn.term > get_maximum_raised_term(*group.store.get_spec(), latest_term)) gsns.insert(gsn);
  }
  return gsns;
}

// Sets `observation` unless the capture times out, and returns when the next capture may start.
Task<> observe_current_term(JournaledGroup& group, std::set<Gsn> gsns, TermObservation& observation) {
  if (const Result<Point> current = co_await capture_point(group, {}, kLostTermCaptureTimeout)) {
    observation = {std::move(gsns), current->gsn.term};
    group.changed.notify_all();
  }
  co_await sleep_for(group.runtime, kLostTermRetryDelay);
  group.changed.notify_all();
}

// As decide_pending_bookmark, but also fails a bookmark whose term `observation` shows to be lost.
std::optional<Result<ImageCut>> decide_with_observation(const GroupSnapshot& group, const pb::PendingBookmark& bookmark,
                                                        const TermObservation& observation) {
  const Gsn gsn = from_proto(bookmark.point().gsn());
  if (has_bookmark_failed(bookmark) || !observation.gsns.contains(gsn) || gsn.term <= observation.current_term)
    return decide_pending_bookmark(group, bookmark);
  return make_error(ErrorCode::kPointNotOffered, "the source site has lost its term, and continues in term={}",
                    observation.current_term);
}

// Applies the first decision to `draft`, and returns that entry.
std::optional<pb::PendingBookmark> resolve_next_bookmark(JournaledGroup& group, const TermObservation& observation,
                                                         GroupDraft& draft) {
  for (int index = 0; index < draft.state->pending_bookmarks_size(); ++index) {
    pb::PendingBookmark bookmark = draft.state->pending_bookmarks(index);
    const auto cut = decide_with_observation(group.get_snapshot(draft), bookmark, observation);
    if (!cut) continue;
    draft.state.edit_value().mutable_pending_bookmarks()->DeleteSubrange(index, 1);
    if (*cut && !group.store.get_bookmark(bookmark.name()).exists()) {
      pb::BookmarkRecord record = build_bookmark_record(bookmark.name(), **cut);
      record.set_operator_name(bookmark.operator_name());
      // It has counted towards the limits since its creation.
      set_bookmark(group.store, draft, std::move(record), Duration(bookmark.hold_us()));
    } else {
      bookmark.set_failure(*cut ? "an automatic bookmark has taken its name" : cut->error().message);
      append_pending_bookmark(draft, bookmark);
    }
    return bookmark;
  }
  return std::nullopt;
}

Task<Status> commit_next_resolution(JournaledGroup& group, const TermObservation& observation) {
  std::optional<pb::PendingBookmark> resolved;
  CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    resolved = resolve_next_bookmark(group, observation, draft);
    return {};
  }));
  if (!resolved) co_return Status();
  if (has_bookmark_failed(*resolved)) {
    TIDEMARK_PROBE("pending_bookmark_failed");
    group.record_event("bookmark_failed", explain_missing_bookmark(*resolved));
  } else {
    TIDEMARK_PROBE("pending_bookmark_created");
    group.record_event("bookmark_created", fmt::format("bookmark={} is now offered at point={}", resolved->name(),
                                                       from_proto(resolved->point().gsn())));
  }
  group.changed.notify_all();
  co_return Status();
}

}  // namespace

std::optional<Result<ImageCut>> decide_pending_bookmark(const GroupSnapshot& group,
                                                        const pb::PendingBookmark& bookmark) {
  if (has_bookmark_failed(bookmark)) return std::nullopt;
  const Point point = from_proto(bookmark.point());
  const std::optional<OfferedRange> range = group.points.find_range_at_or_after(point.gsn);
  if (range && range->contains(point.gsn)) {
    // Below the trim point the term's identifier is unknown, and the label identifies the grant.
    if (range->term_id != 0 ? range->term_id == bookmark.term_id() : range->first == point)
      return ImageCut::select_offered(group, point, {});
    return make_error(ErrorCode::kPointNotOffered, "another sequencer has used the term of its point");
  }
  if (!group.points.list_unknown_streams().empty() || group.points.has_restarted_stream()) return std::nullopt;
  if (!range) {
    // A standby direction offers no later point.
    if (!group.spec.pairing().is_standby() ||
        get_pair_epoch(get_generation(point.gsn.term)) >= get_pair_epoch(group.spec))
      return std::nullopt;
    return make_error(ErrorCode::kPointNotOffered, "production has moved to the other site without its point");
  }
  if (point.gsn < from_proto(group.retention.trim_point()))
    return make_error(ErrorCode::kPointNotOffered, "its point precedes the journal's oldest one");
  const std::optional<Point> previous = group.points.find_latest_point({}, point.gsn);
  return make_error(ErrorCode::kPointNotOffered, "its point is in a gap ({})",
                    group.points.describe_gap(previous.value_or(point).gsn, range->first.gsn));
}

void add_pending_bookmark_terms(const pb::GroupSpec& spec, const pb::CoordinatorState& state,
                                pb::RecoveryReport& report) {
  const uint64_t maximum_term = get_maximum_raised_term(spec, report.highest_term());
  for (const pb::PendingBookmark& bookmark : state.pending_bookmarks()) {
    const uint64_t term = bookmark.point().gsn().term();
    if (has_bookmark_failed(bookmark) || term < report.highest_term() || term > maximum_term) continue;
    // If two sequencers have used the term, 0 ends both.
    const bool is_reused = term == report.highest_term() && bookmark.term_id() != report.highest_term_id();
    report.set_highest_term(term);
    report.set_highest_term_id(is_reused ? 0 : bookmark.term_id());
  }
}

const pb::PendingBookmark* find_pending_bookmark(const pb::CoordinatorState& state, const std::string& name) {
  for (const pb::PendingBookmark& bookmark : state.pending_bookmarks() | std::views::reverse) {
    if (bookmark.name() == name) return &bookmark;
  }
  return nullptr;
}

std::vector<pb::PendingBookmark> list_waiting_bookmarks(const pb::CoordinatorState& state) {
  std::vector<pb::PendingBookmark> bookmarks;
  std::ranges::remove_copy_if(state.pending_bookmarks(), std::back_inserter(bookmarks), has_bookmark_failed);
  return bookmarks;
}

std::string explain_missing_bookmark(const pb::PendingBookmark& bookmark) {
  const std::string point = format_gsn(from_proto(bookmark.point().gsn()));
  if (!has_bookmark_failed(bookmark)) return format_pending_message(bookmark.name(), point);
  return fmt::format("bookmark={} at point={} has failed: {}", bookmark.name(), point, bookmark.failure());
}

void append_pending_bookmark(GroupDraft& draft, pb::PendingBookmark bookmark) {
  auto& bookmarks = *draft.state.edit_value().mutable_pending_bookmarks();
  bookmarks.Add(std::move(bookmark));
  if (std::ranges::count_if(bookmarks, has_bookmark_failed) > kMaximumFailedBookmarkCount)
    bookmarks.erase(std::ranges::find_if(bookmarks, has_bookmark_failed));
}

bool remove_pending_bookmarks(GroupDraft& draft, const std::string& name) {
  if (find_pending_bookmark(*draft.state, name) == nullptr) return false;
  erase_elements(*draft.state.edit_value().mutable_pending_bookmarks(),
                 [&](const pb::PendingBookmark& bookmark) { return bookmark.name() == name; });
  return true;
}

bool has_offered_pending_bookmark(JournaledGroup& group) {
  return std::ranges::any_of(group.store.get_state()->pending_bookmarks(), [&](const pb::PendingBookmark& bookmark) {
    const auto cut = decide_pending_bookmark(group.get_snapshot(), bookmark);
    return cut && cut->has_value();
  });
}

Task<> resolve_pending_bookmarks(JournaledGroup& group) {
  TermObservation observation;
  TaskScope observation_tasks;  // A capture must not delay the other bookmarks.
  const auto is_decided = [&](const pb::PendingBookmark& bookmark) {
    return decide_with_observation(group.get_snapshot(), bookmark, observation).has_value();
  };
  while (true) {
    if (std::ranges::any_of(group.store.get_state()->pending_bookmarks(), is_decided)) {
      if (!co_await commit_next_resolution(group, observation))
        co_await sleep_for(group.runtime, kBookmarkResolutionRetryDelay);
      continue;
    }
    observation = {};  // It does not apply to a later bookmark of the same point.
    if (std::set<Gsn> gsns = list_points_above_raised_terms(group); !gsns.empty() && observation_tasks.is_empty()) {
      observation_tasks.spawn(observe_current_term(group, std::move(gsns), observation));
    } else {
      co_await group.changed.wait();
    }
  }
}

}  // namespace tidemark::coordinator
