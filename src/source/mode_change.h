// Switching a group between synchronous and asynchronous mode.
#pragma once

#include "source/group_state.h"

namespace tidemark {

// Runs group.set_mode and returns once the mode is in force.
Task<Status> change_mode(SourceGroupState& state, AdminRequest request);

// Ends every MODE_LEAVING_SYNC, also one that a previous coordinator began: in asynchronous mode once every host has
// confirmed, or else back in synchronous mode. Never returns.
Task<> complete_mode_changes(SourceGroupState& state);

// Clears OrderingRecord.awaits_sessions once every stream has a session of the current revision. Never returns.
Task<> restore_sync_mode(SourceGroupState& state);

}  // namespace tidemark
