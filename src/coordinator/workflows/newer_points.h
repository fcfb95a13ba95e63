// The points that some hosts replicated beyond a failover's cut, while another host was silent.
//
// Until the failback, pins keep those points, and the cut that the failover has taken from production. So a later
// failover that excludes more hosts can serve what the first one would have served without them.
#pragma once

#include "coordinator/group_context.h"
#include "coordinator/points/pins.h"

namespace tidemark::coordinator {

// A cut, and the streams that it includes.
struct Selection {
  Pin pin;
  std::vector<StreamId> stream_ids;
};

// Holds bookmarks of the points that have writes which `cut` of `stream_ids` lacks, and lists them in the failover's
// intent.
void hold_newer_points(GroupContext& group, GroupDraft& draft, const pb::Cut& cut,
                       const std::vector<StreamId>& stream_ids);

// Returns the cut that the first failover would have served without `excluded_hosts` and the hosts that are excluded
// already, if it has more of production than the served one. It is at or above the served cut in every stream.
std::optional<Selection> select_newer_cut(GroupContext& group, const GroupDraft& draft, HostSet excluded_hosts);

// Whether a client may have written to the served volumes since they last had the content of production. The served
// content must then stay.
bool has_writes_since_failover(GroupContext& group, const GroupDraft& draft);

// Returns the warning for a failover that therefore does not serve the point `when`.
std::string describe_unserved_point(const std::string& group, const std::string& when, const HostSet& excluded_hosts);
// Returns that warning, or an empty string, for a failed-over group without the record of its newer points: after
// `--at`, a restored etcd, or a failover by version 0.3.0.
std::string describe_unrecorded_newer_point(GroupContext& group, const HostSet& excluded_hosts);

// Records what select_newer_cut needs, in the transaction that selects `served` for a failover without a target. Call
// it before the generation's streams are changed.
void record_newer_points(GroupContext& group, GroupDraft& draft, const Selection& served);
// Call it in the transaction that begins to serve `served`.
void record_served_cut(GroupDraft& draft, const Selection& served);
void release_newer_points(GroupDraft& draft);

}  // namespace tidemark::coordinator
