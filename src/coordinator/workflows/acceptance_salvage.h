// The salvage image of a refused volume, which is complete before `volume accept --keep recovery` overwrites it.
#pragma once

#include "control/acceptance_salvage.pb.h"
#include "coordinator/group/journaled_group.h"

namespace tidemark::coordinator {

// It replaces the incomplete image of an interrupted command.
Task<ReplyResult<pb::BeginAcceptanceSalvage>> begin_acceptance_salvage(JournaledGroup& group,
                                                                       pb::BeginAcceptanceSalvage request);
Task<ReplyResult<pb::FinishAcceptanceSalvage>> finish_acceptance_salvage(StoredGroup& group,
                                                                         pb::FinishAcceptanceSalvage request);

// Whether `image` is an incomplete one whose volume may still be refused.
bool is_acceptance_in_progress(JournaledGroup& group, const pb::ImageRecord& image);

}  // namespace tidemark::coordinator
