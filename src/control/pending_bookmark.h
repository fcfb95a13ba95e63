// What both sites and the command line share about pending bookmarks; see coordinator/points/pending_bookmarks.h.
#pragma once

#include "control/admin/admin_request.h"
#include "protocol/grant_token.h"
#include "protocol/pending_bookmark.pb.h"

namespace tidemark {

// Per group and site.
inline constexpr int kMaximumPendingBookmarkCount = 256;
// Fails if an operator has created `bookmark`, and operators have a quarter of that limit among `others`.
Status check_operator_pending_count(const pb::PendingBookmark& bookmark,
                                    const google::protobuf::RepeatedPtrField<pb::PendingBookmark>& others);

// Returns the request for one GSN that idle writers cover at once.
pb::RequestGrant build_point_request(const std::string& group);
// Returns the fields `point`, `time` and `reservation` of a result.
Json describe_reservation(const pb::RequestGrant::Reply& grant);

// The field of `point.current` at the source site with the names that are queued there, if there are any.
inline constexpr const char* kQueuedNamesField = "queued_bookmark_names";
std::unexpected<Error> make_queued_name_error(std::string_view name, std::string_view group);

pb::PendingBookmark build_pending_bookmark(const AdminRequest& request, const pb::RequestGrant::Reply& grant,
                                           Duration hold);
// Returns an element of `pending_bookmarks`. `wait_reason` applies unless it has failed.
Json describe_pending_bookmark(const pb::PendingBookmark& bookmark, std::string_view wait_reason);
// Only the results of format_pending_message contain it.
inline constexpr const char* kPendingPhrase = "is pending, and appears if";
// Returns the start of the message of a command that leaves its bookmark pending.
std::string format_pending_message(std::string_view name, std::string_view point);

}  // namespace tidemark
