// Bounds what callers with the operator role create, so that they fill neither a journal's disk nor the limits of
// admin_limits.h. The counts are per group, for all operators together. docs/security.md lists them.
#pragma once

#include "coordinator/group/restorable_group.h"

namespace tidemark::coordinator {

inline constexpr size_t kMaximumOperatorImageCount = 16;
inline constexpr size_t kMaximumOperatorBookmarkCount = 500;
inline constexpr size_t kMaximumOperatorHoldCount = 8;
inline constexpr Duration kMaximumOperatorImageLifetime = 24h;

// Fails if an operator has sent `request`, and has not opened `image`.
Status check_image_owner(const AdminRequest& request, const pb::ImageRecord& image);
Status check_operator_image_count(const GroupStore& store);
// For a new bookmark of an operator.
Status check_operator_hold_count(const GroupStore& store, const GroupDraft& draft);

// Fails if a new bookmark `name` would hide one of an imported archive or of the other direction. A history that does
// not answer is skipped.
Task<Status> check_bookmark_hides_none(RestorableGroup& group, std::string name);

}  // namespace tidemark::coordinator
