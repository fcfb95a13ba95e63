// The disk space that the recovery appliances have for further copies, and that those copies need.
#pragma once

#include "coordinator/group/journaled_group.h"
#include "coordinator/placement/load_model.h"

namespace tidemark::coordinator {

// Returns those that are fit and not draining.
std::set<std::string> list_available_appliances(const ApplianceContext& appliance);

// Returns nullptr unless the stream is served.
const CopyReport* find_primary_report(const JournaledGroup& group, StreamId stream_id);

// Returns the size of a complete copy of the stream, or nullopt while no such copy reports.
std::optional<CopySize> find_copy_size(const JournaledGroup& group, StreamId stream_id);
// Like find_copy_size, but falls back to the published size, which can be outdated.
CopySize estimate_copy_size(const JournaledGroup& group, StreamId stream_id);

// Returns by how much estimate_copy_size exceeds what appliance `name` stores of the stream.
CopySize compute_missing_size(const JournaledGroup& group, StreamId stream_id, const std::string& name);

// Returns the known capacities of the available appliances, without what their unfinished copies will still take.
std::map<std::string, pb::DiskCapacity> list_unreserved_capacities(const JournaledGroup& group);

void reserve_bytes(pb::DiskCapacity& capacity, uint64_t byte_count);

}  // namespace tidemark::coordinator
