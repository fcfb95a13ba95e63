// The cut that `failover --at latest` uses: the newest offered point, extended by the acknowledged writes after it.
//
// Each stream contributes the highest of three GSNs:
//  - The newest offered point.
//  - Its entry in the floor pin. The floor is a consistent cut that a workflow has recorded before any later point was
//    offered: the revert records of a finished rollback, or the fenced heads of volumes that the recovery site served.
//  - The end of its last sync session of the newest mode revision that every stream has begun. If one session ends
//    after the offered point, no host had left synchronous mode when that point was granted, so the point holds
//    everything that the streams with earlier ends acknowledged.
//
// A summary has only the newest sessions, so a pin per revision records the older ones that end after the offered
// point.
#pragma once

#include <vector>

#include "coordinator/points/offered_points.h"
#include "coordinator/points/pins.h"

namespace tidemark::coordinator {

// Returns those of `stream_ids` that have lost committed batches after `latest`. If there are any, the final cut is
// `latest`, because the other streams' later writes may depend on a lost one.
std::vector<StreamId> list_truncated_streams(const OfferedPoints& points, const pb::Retention& retention, Gsn latest,
                                             std::vector<StreamId> stream_ids);

// Returns those of `stream_ids` that a possible restore may have truncated, if another one has synchronous writes after
// `latest`. The final cut is then `latest` too. The summaries must be known.
std::vector<StreamId> list_unconfirmed_dependencies(const OfferedPoints& points, const pb::CoordinatorState& state,
                                                    const pb::Retention& retention, Gsn latest,
                                                    std::vector<StreamId> stream_ids);

// Returns the streams of the final cut after `latest`: those of that point that are still in the group, and those that
// have joined or returned since and have acknowledged writes in the same revision. It omits streams without a summary.
std::vector<StreamId> list_final_streams(const OfferedPoints& points, const pb::CoordinatorState& state,
                                         const pb::Retention& retention, Gsn latest,
                                         const HostSet& excluded_hosts = {});

// The summaries of `stream_ids` must be known, and from after fencing. The cut has no overrides if `latest` contains
// every acknowledged write.
pb::Cut compute_final_cut(const OfferedPoints& points, const pb::CoordinatorState& state,
                          const pb::Retention& retention, Gsn latest, const std::vector<StreamId>& stream_ids);

// Returns the pins that keep the session ends after `latest` known, and readable below `trim_cut`.
std::vector<Pin> compute_session_pins(const pb::Retention& retention, const OfferedPoints& points, Point latest,
                                      const pb::Cut& trim_cut);

// Raises the floor of each of `stream_ids` to its highest GSN. `latest` is the newest offered point.
void advance_minimum_gsn(pb::Retention& retention, const OfferedPoints& points, Point latest,
                         const std::vector<StreamId>& stream_ids);

// Keeps what the sync sessions have acknowledged in every later final cut, before a rollback reverts streams. Their
// hosts must have stopped writing, and the summaries must be known and from after that.
void advance_minimum_gsn_to_final_cut(pb::Retention& retention, const OfferedPoints& points,
                                      const pb::CoordinatorState& state, Point latest);

}  // namespace tidemark::coordinator
