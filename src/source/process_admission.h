// Gives a host's attachment to one splitter process at a time. A clone of the host has its name and its certificate.
#pragma once

#include "source/group_state.h"

namespace tidemark {

// Returns once the process that has the attachment has closed its connection or become silent. Fails with
// kAlreadyExists if that process instead answers a reply that followed `request`, which a predecessor of the caller
// cannot do, unless only the caller has replicated the host's volumes.
Task<Status> admit_process(SourceGroupState& state, const PeerIdentity& peer, const pb::AttachHost& request);

}  // namespace tidemark
