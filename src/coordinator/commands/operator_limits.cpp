#include "coordinator/commands/operator_limits.h"

#include "control/pairing/paired_operations.h"
#include "coordinator/points/bookmarks.h"
#include "coordinator/points/pending_bookmarks.h"

namespace tidemark::coordinator {

Status check_image_owner(const AdminRequest& request, const pb::ImageRecord& image) {
  if (!request.is_operator || image.operator_name() == request.principal) return {};
  return make_error(ErrorCode::kPermissionDenied, "\"{}\" has the operator role, and has not opened image={}",
                    request.principal, image.id());
}

Status check_operator_image_count(const GroupStore& store) {
  const size_t image_count =
      std::ranges::count_if(store.list_images(), [](const auto& image) { return !image->operator_name().empty(); });
  if (image_count < kMaximumOperatorImageCount) return {};
  return make_error(ErrorCode::kLimitExceeded, "operators have reached their limit of {} open images in group={}",
                    kMaximumOperatorImageCount, store.get_group_name());
}

Status check_operator_hold_count(const GroupStore& store, const GroupDraft& draft) {
  size_t hold_count = std::ranges::count_if(list_held_bookmarks(store),
                                            [](const auto& bookmark) { return !bookmark->operator_name().empty(); });
  for (const pb::PendingBookmark& bookmark : list_waiting_bookmarks(*draft.state)) {
    if (!bookmark.operator_name().empty() && bookmark.hold_us() > 0) ++hold_count;
  }
  if (hold_count < kMaximumOperatorHoldCount) return {};
  return make_error(ErrorCode::kLimitExceeded,
                    "operators have reached their limit of {} held bookmarks in group={}; omit --hold, or wait until "
                    "a hold ends",
                    kMaximumOperatorHoldCount, store.get_group_name());
}

Task<Status> check_bookmark_hides_none(RestorableGroup& group, std::string name) {
  constexpr Duration kBookmarkQueryTimeout = 2s;
  const AdminRequest query{"bookmark.list", {{"group", group.get_name()}}};
  std::vector<Task<Result<Json>>> queries;
  if (!group.store.get_spec()->former_archives().empty())
    queries.push_back(run_with_timeout(group.runtime, kBookmarkQueryTimeout, list_bookmarks(group, query)));
  if (group.store.get_spec()->has_pairing()) {
    queries.push_back(
        run_with_timeout(group.runtime, kBookmarkQueryTimeout, execute_in_paired_direction(group.appliance, query)));
  }
  for (const Result<Json>& list : co_await wait_for_all(std::move(queries))) {
    if (!list ||
        std::ranges::none_of(list->at("bookmarks"), [&](const Json& entry) { return entry.at("name") == name; }))
      continue;
    co_return make_error(ErrorCode::kAlreadyExists, "bookmark={} exists in group={}; choose another name", name,
                         group.get_name());
  }
  co_return Status();
}

}  // namespace tidemark::coordinator
