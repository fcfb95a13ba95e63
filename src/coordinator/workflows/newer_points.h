// The points that some hosts replicated beyond a failover's cut, while another host was silent. It does no I/O.
//
// Until the failback, pins keep those points (required_pins.h), and the cut that the failover has taken from
// production. So a later failover that excludes more hosts can serve what the first one would have served without them.
#pragma once

#include <optional>
#include <string>

#include "coordinator/group_store.h"
#include "coordinator/points/image_cut.h"

namespace tidemark::coordinator {

// Returns the cut that the first failover would have served without `excluded_hosts` and the hosts that are excluded
// already, if it has more of production than the served one. It is at or above the served cut in every stream.
std::optional<ImageCut> select_newer_cut(const GroupSnapshot& group, HostSet excluded_hosts);
// Whether a client may have written to the served volumes since they last had the content of production. The served
// content must then stay.
bool has_writes_since_failover(const GroupSnapshot& group);
// Returns the warning for a failover that therefore does not serve the point `when`.
std::string describe_unserved_point(const std::string& group, const std::string& when, const HostSet& excluded_hosts);
// For a failed-over group without the record of its served cut. Returns that warning after `--at` or a restored etcd,
// or an empty string. It returns kFailedPrecondition if the operator has chosen neither the served data nor the newer.
Result<std::string> check_unrecorded_newer_point(const GroupSnapshot& group, const HostSet& excluded_hosts);

// Records what select_newer_cut needs, in the transaction that pins the cut of a failover without a target, before
// `stream_ids` become the served streams.
void record_newer_points(const OfferedPoints& points, GroupDraft& draft, const std::vector<StreamId>& stream_ids);
// Call it in the transaction that begins to serve that cut.
void record_served_cut(GroupDraft& draft, const std::vector<StreamId>& stream_ids);
void release_newer_points(GroupDraft& draft);

}  // namespace tidemark::coordinator
