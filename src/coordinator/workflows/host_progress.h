// Waits for the splitters of a group, as the source site reports them.
#pragma once

#include <functional>

#include "coordinator/group/replicated_group.h"

namespace tidemark::coordinator {

using HostPredicate = std::function<bool(const pb::SourceReport::Host&)>;

// Returns those of `hosts` that the last source report lacks or that do not satisfy `is_done`.
HostSet list_pending_hosts(const SourceObservation& source, HostSet hosts, const HostPredicate& is_done);

// Whether `report` has a stream with a refused or missing volume.
bool has_refused_stream(const pb::HostReport& report);

// Returns "host=NAME: PROBLEM" for each such stream that points need, if its host is attached and not excluded.
std::map<StreamId, std::string> list_refused_streams(const SourceObservation& source, const pb::GroupSpec& spec,
                                                     const HostSet& excluded_hosts);

// Returns those of `hosts` that are not known to have applied `spec_revision`, or to apply it when they start.
HostSet list_hosts_without_spec(const SourceObservation& source, HostSet hosts, uint64_t spec_revision);

// Waits until each of `hosts` has applied the current specification or is stopped. Returns those that have not after
// `timeout`.
Task<HostSet> wait_for_hosts_to_apply_spec(ReplicatedGroup& group, HostSet hosts, Duration timeout);

// Sums the bytes of `stream_ids` that the hosts have buffered or still have to resync.
uint64_t sum_unreplicated_bytes(const SourceObservation& source, const std::set<StreamId>& stream_ids);

// Sums the hosts' progress in the restore of `spec`. Only the byte counts and saved paths of the result are set.
pb::HostReport::RestoreProgress sum_restore_progress(const SourceObservation& source, const pb::GroupSpec& spec);

}  // namespace tidemark::coordinator
