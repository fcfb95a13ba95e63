// The recovery site's part of a group's status.
#pragma once

#include <string>

#include "coordinator/group/restorable_group.h"
#include "coordinator/pairing/paired_direction.h"
#include "coordinator/retention/journal_size_estimator.h"

namespace tidemark::coordinator {

// `wait_cause` is what the running workflow is waiting for, if anything. The report has no details_json.
pb::RecoveryReport build_recovery_report(RestorableGroup& group, const PairedDirection& paired,
                                         JournalSizeEstimator& journal_size_estimator, const std::string& wait_cause);

// Returns the content of details_json.
Json describe_recovery_details(RestorableGroup& group, const PairedDirection& paired,
                               JournalSizeEstimator& journal_size_estimator);

// Adds the current resync_bytes_total to `draft` if it has changed, so that no later coordinator reports less.
void record_resync_total(JournaledGroup& group, GroupDraft& draft);

}  // namespace tidemark::coordinator
