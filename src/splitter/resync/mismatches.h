// Tracks a suspected or found difference between a volume and its copies, until it is resolved.
#pragma once

#include "splitter/resync/verifier.h"

namespace tidemark::splitter {

// Runs until it is cancelled. It verifies a volume that has has_foreign_writer and no known mismatch, and clears that
// if the sites agree. It also verifies the known mismatches again, and the volumes that are open elsewhere. It
// replicates no difference, because production may be the damaged side.
Task<> track_mismatches(HostContext& host, StreamWriter& writer, Verifier& verifier);

// Marks the known mismatching and lost blocks as dirty, so that production's replace those of the copies.
void repair_mismatches(StreamWriter& writer);

// Returns the problem for the group's status, or an empty string.
std::string describe_mismatches(const StreamVolume& member);

}  // namespace tidemark::splitter
