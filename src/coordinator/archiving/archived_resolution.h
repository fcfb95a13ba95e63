// Resolves in the archive what the journal does not offer exactly.
#pragma once

#include "coordinator/group/restorable_group.h"
#include "coordinator/points/time_resolution.h"

namespace tidemark::coordinator {

// Returns `local`, the journal's result for `when`, unless the archive has a closer point. That point's cut is then
// reserved for select_cut, and every primary has confirmed that it can read it. The journal's `latest` only gets a
// warning about newer archived points.
Task<Result<ResolvedPoint>> resolve_in_archive(RestorableGroup& group, std::string when, WallTime now,
                                               HostSet excluded_hosts, Result<ResolvedPoint> local);

}  // namespace tidemark::coordinator
