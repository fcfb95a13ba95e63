// Binds a host's name to one machine, so that a clone cannot replace a silent or stopped host. The first machine that
// attaches gets the name, and only `host accept` gives it to another.
#pragma once

#include "source/group_state.h"

namespace tidemark {

// Returns the binding's acceptance_count, or nullopt if the caller must wait for `host accept`.
Task<Result<std::optional<uint64_t>>> admit_machine(SourceGroupState& state, const PeerIdentity& peer,
                                                    const pb::AttachHost& request);

// `host accept`.
Task<Result<Json>> accept_machine(ApplianceContext& context, AdminRequest request);

}  // namespace tidemark
