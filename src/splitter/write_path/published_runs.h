// The source site stores which splitter process last served each volume to a remote client. Unlike a
// RemoteClientRecord, that outlasts the replacement of the whole host by a snapshot, and the host's return.
#pragma once

#include "splitter/host_context.h"

namespace tidemark::splitter {

// A boot may be that of a snapshot, or of the host after one. So until a protected volume's first run since the boot is
// published, these two wait for an appliance without a limit.

// Call it before a remote client is added. It returns once check_published_runs has run.
Task<> wait_for_published_runs(HostContext& host, const LocalVolume& volume);
// Call it when the state has been stored with a remote client. Except after a boot, only the first call waits, for up
// to 1 s.
Task<> publish_remote_run(HostContext& host, LocalVolume& volume);

void check_published_runs(HostContext& host, const ApplianceDirectory::Listing& listing);

}  // namespace tidemark::splitter
