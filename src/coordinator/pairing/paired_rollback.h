// A rollback to a point that only the other direction's journal has. That journal is at the hosts' site. No revert
// record can name the point, so the rollback runs like one of listed volumes, and the overwritten blocks are resynced.
#pragma once

#include "coordinator/group/restorable_group.h"
#include "coordinator/pairing/paired_direction.h"
#include "coordinator/points/point_resolver.h"

namespace tidemark::coordinator {

// `target` is a result of resolve_rollback_point.
inline bool is_paired_target(const ResolvedPoint& target) { return !target.paired_stream_ids.empty(); }

Task<ReplyResult<pb::ResolvePairedPoint>> resolve_point_for_paired_direction(RestorableGroup& group, Gsn gsn);

// Like resolve_point, and also accepts a point of the other direction as TERM.INDEX.
Task<Result<ResolvedPoint>> resolve_rollback_point(RestorableGroup& group, const PairedDirection& paired,
                                                   std::string when);

// Returns the images at a paired point, by the volumes' identifiers in this direction. An empty `volume_ids` selects
// each of the group's volumes that the point has.
using PairedImages = std::map<VolumeId, pb::PairedVolume>;
Result<PairedImages> select_paired_images(const PairedDirection& paired, const pb::GroupSpec& spec,
                                          const ResolvedPoint& target, const std::vector<VolumeId>& volume_ids);

// Like select_cut. For a paired point it returns the latest cut, from which no host reads.
Result<ImageCut> select_rollback_cut(RestorableGroup& group, const GroupDraft& draft, const ResolvedPoint& target);
// Call it after add_restore. `images` is empty unless `point` is a paired one.
void set_paired_images(GroupDraft& draft, Point point, const PairedImages& images);

// Pins the point of this direction to which the other one is rolling back, if there is one.
void update_paired_rollback_pin(RestorableGroup& group, const PairedDirection& paired, GroupDraft& draft);

}  // namespace tidemark::coordinator
