// A group is lost if etcd is a new cluster that lacks it, and `site recover` can restore it from an appliance's
// catalog. Its absence from etcd then does not mean that it was deleted, so it must not be replaced, omitted from a
// list, or have its exports ended.
#pragma once

#include <set>

#include "control/appliance_context.h"
#include "protocol/catalog.pb.h"

namespace tidemark {

// `label` describes a catalog of `label.appliance`.
bool is_group_lost(const ControlMirror& mirror, const pb::CatalogLabel& label);
// Whether `export_name` is that of a failed-over volume or of an image of the group.
bool has_export(const pb::CatalogLabel& label, const std::string& export_name);

// Returns this appliance's lost groups. If etcd has no group, it also asks the others, because this disk may be empty.
Task<std::vector<pb::CatalogLabel>> list_lost_groups(ApplianceContext& context);

// Returns the appliances on which the source site's specifications of `groups` place copies. It skips the
// specifications that it cannot fetch.
Task<std::set<std::string>> fetch_placed_appliances(ApplianceContext& context, std::vector<std::string> groups);
std::set<std::string> list_placed_appliances(const pb::GroupSpec& spec);

// Fails if a running appliance has a lost group, or if one of `required_appliances` has neither answered nor been
// omitted by the last `site recover`.
Task<Status> check_no_group_is_lost(ApplianceContext& context, std::set<std::string> required_appliances);

}  // namespace tidemark
