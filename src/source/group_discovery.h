// Follows the recovery site's list of groups.
#pragma once

#include "control/appliance_context.h"

namespace tidemark {

// Creates a placeholder in this site's etcd for each new group, whose coordinator then fetches the specification, and
// removes the groups that the recovery site has marked as deleted. Mere absence there removes nothing. Never returns.
Task<> follow_recovery_groups(ApplianceContext& context);

// Whether the recovery site gives `name` to `group_id` after this call began. The router's directory can be of any age.
Task<bool> confirm_group_id(ApplianceContext& context, std::string name, uint64_t group_id);

// Whether the mirror has the specification of every group. It has not while a replaced etcd awaits the recovery site.
bool has_every_group(const ApplianceContext& context);

}  // namespace tidemark
