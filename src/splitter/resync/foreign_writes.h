// Finds out whether another program that had write access to a volume has changed it.
#pragma once

#include "splitter/write_path/stream_writer.h"

namespace tidemark::splitter {

// Runs until it is cancelled. It compares the stream whenever a volume has has_foreign_writer, and clears that if the
// sites agree. While a volume is open elsewhere, it also compares at growing intervals, and sets that if they do not.
// It replicates no difference, because production may be the damaged side.
Task<> check_foreign_writes(HostContext& host, StreamWriter& writer);

// Returns the problem for the group's status, or an empty string.
std::string describe_foreign_writes(const StreamVolume& member);

}  // namespace tidemark::splitter
