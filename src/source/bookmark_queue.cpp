#include "source/bookmark_queue.h"

#include "base/units.h"
#include "control/pending_bookmark.h"
#include "source/source_keys.h"

namespace tidemark {
namespace {

constexpr Duration kBookmarkDeliveryTimeout = 3s;
constexpr Duration kBookmarkDeliveryRetryDelay = 100ms;
constexpr const char* kQueuedBookmarkReason = "it has not reached the journal's site yet";

Versioned<pb::BookmarkQueue> get_bookmark_queue(const SourceGroupState& state) {
  return state.context.mirror.get_value<pb::BookmarkQueue>(kBookmarkQueuePrefix + state.leadership.group);
}

// After a failure it is delivered again, which the recovery site detects by its operation_id.
Task<Status> deliver_first_bookmark(SourceGroupState& state) {
  const auto stored = get_bookmark_queue(state);
  pb::DeliverBookmark request;
  request.set_group(state.leadership.group);
  request.set_group_id(state.leadership.group_id);
  *request.mutable_bookmark() = stored->bookmarks(0);
  RpcCaller& route = state.context.router.get_coordinator_route(Site::kRecovery, request.group());
  CO_RETURN_IF_ERROR(co_await route.call(request, kBookmarkDeliveryTimeout));
  pb::BookmarkQueue queue = *stored;
  queue.mutable_bookmarks()->DeleteSubrange(0, 1);
  Transaction transaction{{stored.get_condition()},
                          {queue.bookmarks().empty() ? make_delete(stored.key) : make_put(stored.key, queue)}};
  co_return co_await state.commit(std::move(transaction));
}

}  // namespace

Task<Result<Json>> enqueue_bookmark(SourceGroupState& state, AdminRequest request) {
  CO_RETURN_IF_ERROR(validate_name("bookmark", request.get_argument("name")));
  CO_ASSIGN_OR_RETURN(const auto grant, parse_grant_token(request.get_argument(kReservationArgument)));
  CO_ASSIGN_OR_RETURN(const Duration hold, parse_duration(request.find_argument("hold").value_or("0s")));
  const pb::PendingBookmark bookmark = build_pending_bookmark(request, grant, hold);
  Status status;
  do {
    const auto stored = get_bookmark_queue(state);
    const auto queued = std::ranges::find(stored->bookmarks(), bookmark.name(), &pb::PendingBookmark::name);
    if (queued != stored->bookmarks().end()) {
      if (queued->operation_id() == bookmark.operation_id())
        co_return describe_pending_bookmark(*queued, kQueuedBookmarkReason);
      co_return make_queued_name_error(bookmark.name(), state.leadership.group);
    }
    if (stored->bookmarks_size() >= kMaximumPendingBookmarkCount) {
      co_return make_error(ErrorCode::kLimitExceeded, "group={} has reached the limit of {} queued bookmarks",
                           state.leadership.group, kMaximumPendingBookmarkCount);
    }
    CO_RETURN_IF_ERROR(check_operator_pending_count(bookmark, stored->bookmarks()));
    pb::BookmarkQueue queue = *stored;
    *queue.add_bookmarks() = bookmark;
    Transaction transaction{{stored.get_condition()}, {make_put(stored.key, queue)}};
    status = co_await state.commit(std::move(transaction));
  } while (has_error_code(status, ErrorCode::kConflict));
  CO_RETURN_IF_ERROR(status);
  co_return describe_pending_bookmark(bookmark, kQueuedBookmarkReason);
}

std::vector<std::string> list_queued_bookmark_names(const SourceGroupState& state) {
  const auto queue = get_bookmark_queue(state);
  std::vector<std::string> names;
  for (const pb::PendingBookmark& bookmark : queue->bookmarks()) names.push_back(bookmark.name());
  return names;
}

Task<Result<Json>> list_queued_bookmarks(SourceGroupState& state, AdminRequest /*request*/) {
  const auto queue = get_bookmark_queue(state);
  Json entries = Json::array();
  for (const pb::PendingBookmark& bookmark : queue->bookmarks())
    entries.push_back(describe_pending_bookmark(bookmark, kQueuedBookmarkReason));
  co_return Json{{"pending_bookmarks", std::move(entries)}};
}

Task<> deliver_queued_bookmarks(SourceGroupState& state) {
  while (true) {
    if (get_bookmark_queue(state)->bookmarks().empty()) {
      co_await state.get_key_change_signal().wait();
    } else if (!co_await deliver_first_bookmark(state)) {
      co_await sleep_for(state.context.runtime, kBookmarkDeliveryRetryDelay);
    }
  }
}

}  // namespace tidemark
