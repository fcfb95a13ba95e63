// The group's mode as the recovery site knows it. The source site owns the mode, and starts again from initial_mode and
// highest_mode_revision if it loses its etcd.
//
// An activation changes the mode at the source site only. If that site is lost before it reports, the direction
// inherits the mode from the other one, whose source site is this location.
#pragma once

#include "coordinator/group/replicated_group.h"
#include "coordinator/pairing/paired_direction.h"

namespace tidemark::coordinator {

// Call it after record_activation, if no report has shown that activation.
void begin_mode_inheritance(GroupDraft& draft);

// Updates initial_mode and highest_mode_revision.
void record_source_mode(const ReplicatedGroup& group, const PairedDirection& paired, GroupDraft& draft);

// Returns MODE_ASYNC or MODE_SYNC.
pb::Mode get_source_mode(const ReplicatedGroup& group, const PairedDirection& paired);

}  // namespace tidemark::coordinator
