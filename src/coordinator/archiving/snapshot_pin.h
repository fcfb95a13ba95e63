// Pins the newest snapshot point until every stream has stored it. Without the pin, a snapshot that outlasts the
// journal reads the archived log, at one request per scattered block.
#pragma once

#include "coordinator/group/restorable_group.h"

namespace tidemark::coordinator {

// The pin ends early at the next snapshot point, and before its disk space would displace a kept point.
void update_snapshot_pin(RestorableGroup& group, GroupDraft& draft);

}  // namespace tidemark::coordinator
