// Keeps the settings of a group's two directions equal. Each adopts those with the higher
// pb::Pairing::settings_revision whatever its role, because a direction can be activated while its coordinator is down.
#pragma once

#include "coordinator/group/journaled_group.h"
#include "coordinator/pairing/paired_direction.h"

namespace tidemark::coordinator {

// Call it when a command changes the settings of `spec`, or gives it a pairing. The result exceeds every revision of an
// earlier pairing, whose identifier is the same.
void advance_settings_revision(pb::GroupSpec& spec);

// Returns `spec` with the settings of `other`, except is_paused and initial_mode. A new archive gets the points after
// `after_gsn`. If `other` lacks the lock of `spec`, that lock stays, as do the settings that it protects, and the
// result has a higher settings_revision than `other`.
pb::GroupSpec adopt_settings(pb::GroupSpec spec, const pb::GroupSpec& other, Gsn after_gsn, WallTime now);

// Commits adopt_settings if the other direction's settings are newer. If their archive is unusable, it commits the
// remaining settings, and returns that error.
Task<Status> follow_paired_settings(JournaledGroup& group, const PairedDirection& paired);

// Returns whether the other direction has confirmed a lock until `end_time` within a few seconds.
Task<bool> wait_for_paired_lock(JournaledGroup& group, const PairedDirection& paired, WallTime end_time);

// Like check_settings_keep_history, for the other direction's history. Any other error is a refusal of `settings`.
Task<Status> check_settings_keep_paired_history(StoredGroup& group, const PairedDirection& paired,
                                                pb::GroupSettings settings);
// Serves that function in the other direction.
Task<ReplyResult<pb::CheckPairedSettings>> check_paired_settings(JournaledGroup& group,
                                                                 pb::CheckPairedSettings request);

}  // namespace tidemark::coordinator
