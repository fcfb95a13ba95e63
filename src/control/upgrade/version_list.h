// The versions of the nodes of one site and direction.
#pragma once

#include "control/appliance_context.h"

namespace tidemark {

inline constexpr const char* kVersionListOperation = "version.list";

// Returns the fields `version` and `cluster_version`, which are null for a node that has reported none.
Json describe_version(const pb::NodeVersion& version);

// The handler of kVersionListOperation.
Task<Result<Json>> list_node_versions(ApplianceContext& context, AdminRequest request);

}  // namespace tidemark
