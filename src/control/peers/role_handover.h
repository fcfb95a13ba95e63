// Moves an appliance's roles to its peers before a planned stop, so that nobody has to detect its absence.
#pragma once

#include "control/appliance_context.h"

namespace tidemark {

bool is_appliance_stopping(const ControlMirror& mirror, const std::string& name);

// Sets pb::ApplianceRecord::is_stopping, and waits a few seconds at most until the appliance coordinates no group and
// is the primary of no stream that has a backup. The process must exit afterwards.
Task<> hand_over_roles(ApplianceContext& context);

}  // namespace tidemark
