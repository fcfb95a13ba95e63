// Tells a node of another version, which runs and has its data, from one that is down.
#pragma once

#include "control/appliance_context.h"

namespace tidemark {

inline constexpr std::string_view kVersionMismatchProblem = "runs another version";

// Returns that text with both versions, if this appliance has recently refused `node` for that cause.
std::optional<std::string> find_version_mismatch(const ApplianceContext& context, const std::string& node);

// Likewise for any appliance of the other site, with its name in front.
std::optional<std::string> find_remote_version_mismatch(const ApplianceContext& context);

}  // namespace tidemark
