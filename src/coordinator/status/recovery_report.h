// The recovery site's part of a group's status.
#pragma once

#include <string>

#include "coordinator/group_context.h"

namespace tidemark::coordinator {

// `wait_cause` is what the running workflow is waiting for, if anything. The report has no details_json.
pb::RecoveryReport build_recovery_report(GroupContext& group, const std::string& wait_cause);

// Returns the content of details_json.
Json describe_recovery_details(GroupContext& group);

// Adds the current resync_bytes_total to `draft` if it has changed, so that no later coordinator reports less.
void record_resync_total(GroupContext& group, GroupDraft& draft);

}  // namespace tidemark::coordinator
