// Turns an operator's list of volumes into new streams.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "control/appliance_context.h"
#include "coordinator/points/offered_points.h"

namespace tidemark::coordinator {

using HostInventories = std::map<std::string, pb::HostInventory>;

// Asks the source site for all of its hosts, and waits briefly for those in `selectors` that have not registered.
// A volume has a problem if it is in a group that only the source site has, other than `replaced_group`.
Task<Result<HostInventories>> fetch_inventories(ApplianceContext& appliance, std::vector<std::string> selectors,
                                                std::string replaced_group = "");

// Appends placed streams for the selected volumes to `spec`. A selector is HOST:VOLUME, or HOST for all of its volumes
// that no group protects. Volume identifiers continue after `last_volume_id`, which is updated. The transaction that
// stores `spec` must pass order_volume_assignment, so that no volume gets into two groups.
Status add_streams(const ApplianceContext& appliance, const std::vector<std::string>& selectors,
                   const HostInventories& inventories, pb::GroupSpec& spec, uint32_t& last_volume_id);
void order_volume_assignment(Transaction& transaction, const ControlMirror& mirror);

// Returns the `volumes` field of a result, for the current volumes of the streams from `first_stream_index` on.
Json describe_protected_volumes(const pb::GroupSpec& spec, int first_stream_index = 0);
// Returns HOST:VOLUME for an entry of that field.
std::string format_volume_selector(const Json& volume);
// Returns the streams of the added volumes that the latest point does not include yet, by HOST:VOLUME.
std::map<std::string, StreamId> list_joining_volumes(const pb::GroupSpec& spec, const OfferedPoints& points);

}  // namespace tidemark::coordinator
