// Sends the ranges that the source coordinator has recorded, but not sent, while the host was stopped.
#pragma once

#include "splitter/shipping/stored_backlog.h"

namespace tidemark::splitter {

// Opens the epoch of `coverage`, and waits for the recovery site. It sends nothing unless the stream is as the host
// left it. Each batch depends only on `coverage` and on the earlier batches, so any process may continue that epoch.
Task<> send_detached_coverage(HostContext& host, StreamId stream_id, pb::DetachedCoverage coverage,
                              StoredBacklog::EpochOpener open_epoch);

}  // namespace tidemark::splitter
