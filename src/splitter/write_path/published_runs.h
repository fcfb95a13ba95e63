// The source site stores which splitter process last served each volume to a remote client. Unlike a
// RemoteClientRecord, that outlasts the replacement of the whole host by a snapshot, and the host's return.
#pragma once

#include "splitter/host_context.h"

namespace tidemark::splitter {

// Call it when the state has been stored with a remote client. The first call waits up to 1 s for an appliance.
Task<> publish_remote_run(HostContext& host, LocalVolume& volume);

void check_published_runs(HostContext& host, const ApplianceDirectory::Listing& listing);

}  // namespace tidemark::splitter
