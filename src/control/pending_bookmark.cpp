#include "control/pending_bookmark.h"

#include "base/units.h"

namespace tidemark {

Status check_operator_pending_count(const pb::PendingBookmark& bookmark,
                                    const google::protobuf::RepeatedPtrField<pb::PendingBookmark>& others) {
  constexpr int kMaximumCount = kMaximumPendingBookmarkCount / 4;
  const auto is_counted = [](const pb::PendingBookmark& entry) {
    return !entry.operator_name().empty() && entry.failure().empty();
  };
  if (!is_counted(bookmark) || std::ranges::count_if(others, is_counted) < kMaximumCount) return {};
  return make_error(ErrorCode::kLimitExceeded,
                    "operators have reached their limit of {} pending bookmarks in the group", kMaximumCount);
}

pb::RequestGrant build_point_request(const std::string& group) {
  pb::RequestGrant request;
  request.set_group(group);
  request.set_count(1);
  request.set_is_activity(true);
  return request;
}

Json describe_reservation(const pb::RequestGrant::Reply& grant) {
  const Point point = from_proto(grant.first());
  return {{"point", format_gsn(point.gsn)},
          {"time", format_time(point.time)},
          {kReservationArgument, format_grant_token(grant)}};
}

std::unexpected<Error> make_queued_name_error(std::string_view name, std::string_view group) {
  return make_error(ErrorCode::kAlreadyExists, "an earlier bookmark={} of group={} is pending; choose another name",
                    name, group);
}

pb::PendingBookmark build_pending_bookmark(const AdminRequest& request, const pb::RequestGrant::Reply& grant,
                                           Duration hold) {
  pb::PendingBookmark bookmark;
  bookmark.set_name(request.get_argument("name"));
  *bookmark.mutable_point() = grant.first();
  bookmark.set_term_id(grant.term_id());
  bookmark.set_hold_us(hold.count());
  bookmark.set_operation_id(request.operation_id);
  if (request.is_operator) bookmark.set_operator_name(request.principal);
  return bookmark;
}

Json describe_pending_bookmark(const pb::PendingBookmark& bookmark, std::string_view wait_reason) {
  const Point point = from_proto(bookmark.point());
  const bool has_failed = !bookmark.failure().empty();
  return {{"name", bookmark.name()},
          {"point", format_gsn(point.gsn)},
          {"time", format_time(point.time)},
          {"state", has_failed ? "failed" : "pending"},
          {"reason", has_failed ? bookmark.failure() : std::string(wait_reason)}};
}

std::string format_pending_message(std::string_view name, std::string_view point) {
  return fmt::format("bookmark={} {} point={} is offered", name, kPendingPhrase, point);
}

}  // namespace tidemark
