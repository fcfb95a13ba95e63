// Withdraws the points that the copies have trimmed although etcd still has them, as after its restore from a snapshot.
#pragma once

#include "coordinator/group/journaled_group.h"

namespace tidemark::coordinator {

// Raises the trim point to the primaries' floors, and withdraws the pins that they lack. After an error, call it again.
Task<Status> recover_lost_trims(JournaledGroup& group);

}  // namespace tidemark::coordinator
