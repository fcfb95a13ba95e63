// Resolves the volume selectors of a group file. It does no I/O.
#pragma once

#include "cli/apply/change_planner.h"

namespace tidemark::cli {

using VolumeAssignment = std::map<std::string, VolumeSet>;  // By group.

// Returns the VOLUME of HOST:VOLUME.
inline std::string get_volume_name(const std::string& volume) { return volume.substr(volume.find(':') + 1); }

// HOST selects the host's volumes that no HOST:VOLUME names. In a group with standby hosts, either host of a pair
// denotes the one in production, so that the file stays valid after a switchover.
Result<VolumeAssignment> assign_volumes(const std::vector<DeclaredGroup>& declared_groups, const SiteState& site);

}  // namespace tidemark::cli
