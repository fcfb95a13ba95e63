// Builds the fields of pb::HostReport that describe a group's replication on a host.
#pragma once

#include "splitter/group/stream_set.h"

namespace tidemark::splitter {

// Returns a report with the streams, the lag, the age of the last write and the spill. The lag does not exceed the time
// since `start_time`.
pb::HostReport build_replication_report(const HostContext& host, const StreamSet& streams,
                                        const pb::GroupRecord& record, const LagTracker& lag, MonotonicTime start_time);

}  // namespace tidemark::splitter
