// Decides whether new settings would delete offered points.
#pragma once

#include "coordinator/group/journaled_group.h"

namespace tidemark::coordinator {

// Returns kUnsavedContent, with each limit that `new_spec` lowers below the group's history. While that history is
// unknown, every lowered limit counts.
Status check_settings_keep_history(JournaledGroup& group, const pb::GroupSpec& new_spec);

}  // namespace tidemark::coordinator
