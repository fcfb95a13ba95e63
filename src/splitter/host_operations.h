// The admin operations that run on a host. See pb::RunHostOperation.
#pragma once

#include "splitter/stream.h"

namespace tidemark::splitter {

// Runs an operation on the streams of one group, and returns the result as JSON text. An operation on a stream that is
// destroyed meanwhile fails with kUnavailable.
Task<Result<std::string>> run_host_operation(HostContext& host, std::vector<Stream*> streams,
                                             pb::RunHostOperation request);

}  // namespace tidemark::splitter
