// Verifies a stream's volumes continuously, which finds the changes that the kernel does not report.
#pragma once

#include "splitter/write_path/stream_writer.h"

namespace tidemark::splitter {

// Runs until it is cancelled, unless the configuration turns it off. It keeps its position in the volumes' states.
Task<> verify_in_background(HostContext& host, StreamWriter& writer);

}  // namespace tidemark::splitter
