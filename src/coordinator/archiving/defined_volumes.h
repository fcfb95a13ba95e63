// Derives an archived group's volumes from its layouts. It does no I/O.
#pragma once

#include "archive/archive.pb.h"

namespace tidemark::coordinator {

// Returns the specification of `definition` with the streams, volumes and sizes of every layout. The stored one lacks
// those that the site dropped while the archive was detached, or lost in a restore.
pb::GroupSpec build_spec_with_layouts(const pb::ArchivedGroup& definition);

// Gives the volumes of `spec` the earlier sizes that only the layouts have. Returns whether there was one.
bool add_earlier_sizes(const pb::ArchivedGroup& definition, pb::GroupSpec& spec);

}  // namespace tidemark::coordinator
