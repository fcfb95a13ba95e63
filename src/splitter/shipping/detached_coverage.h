// Sends the ranges that the source coordinator has recorded, but not sent, while the host was stopped.
#pragma once

#include "splitter/shipping/stored_backlog.h"

namespace tidemark::splitter {

// Opens the epoch of `coverage`, and waits for the recovery site. It sends nothing unless the stream is as the host
// left it, and has no session of the present mode, which its watermarks would end. Each batch depends only on
// `coverage` and on the earlier batches, so any process may continue that epoch.
Task<> send_detached_coverage(HostContext& host, const StreamWriter& writer, pb::DetachedCoverage coverage,
                              StoredBacklog::EpochOpener open_epoch);

}  // namespace tidemark::splitter
