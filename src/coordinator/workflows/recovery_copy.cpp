#include "coordinator/workflows/recovery_copy.h"

#include "coordinator/points/pins.h"
#include "coordinator/points/point_resolver.h"
#include "coordinator/workflows/holds.h"
#include "protocol/group_spec.h"
#include "protocol/stream_summary.h"

namespace tidemark::coordinator {
namespace {

// Returns the image before the stream's last consistent one, if that is the revert record of an abandoned rollback.
std::optional<Gsn> find_image_before_revert(JournaledGroup& group, StreamId stream_id,
                                            const pb::StreamSummary& summary) {
  const auto state = group.store.get_state();
  const auto entry = state->abandoned_rollback_generations().find(stream_id);
  const Gsn consistent_gsn = get_consistent_gsn(summary);
  Gsn gsn = group.copies.get_points().get_last_covered_gsn(stream_id);
  if (!summary.sync_sessions().empty()) gsn = std::max(gsn, from_proto(summary.sync_sessions().rbegin()->end()));
  if (entry == state->abandoned_rollback_generations().end() || get_generation(consistent_gsn.term) != entry->second ||
      consistent_gsn <= gsn)
    return std::nullopt;
  if (is_gsn_readable(*group.store.get_retention(), stream_id, gsn)) return gsn;
  return find_newest_host_gsn(group, stream_id, {get_generation_base(entry->second + 1), 0});
}

// Returns the end of a successful rollback of some volumes, if its blocks were resynced after the last sync session.
std::optional<Gsn> find_image_after_resync(const pb::Retention& retention, StreamId stream_id,
                                           const pb::StreamSummary& summary) {
  const Pin* floor = find_pin(retention, kFloorPin);
  if (floor == nullptr || floor->is_lost() || !floor->cut().overrides().contains(stream_id)) return std::nullopt;
  const Gsn gsn = get_stream_gsn(floor->cut(), stream_id);
  return gsn > get_consistent_gsn(summary) ? std::optional(gsn) : std::nullopt;
}

}  // namespace

bool has_missed_undo(const OfferedPoints& points, const pb::CoordinatorState& state, StreamId stream_id,
                     VolumeId volume_id) {
  const auto entry = state.missed_undo_generations().find(volume_id);
  return entry != state.missed_undo_generations().end() &&
         get_generation(points.get_last_covered_gsn(stream_id).term) <= entry->second;
}

Task<ReplyResult<pb::CheckRecoveryCopy>> check_recovery_copy(JournaledGroup& group, pb::CheckRecoveryCopy request) {
  const StreamId stream_id = request.stream_id();
  if (find_stream(*group.store.get_spec(), stream_id) != nullptr) {
    const std::vector<StreamId> stream_ids{stream_id};
    CO_RETURN_IF_ERROR(co_await group.copies.refresh_summaries(stream_ids));
  }
  const auto spec = group.store.get_spec();
  const pb::StreamSpec* stream = find_stream(*spec, stream_id);
  if (stream == nullptr)
    co_return make_error(ErrorCode::kNotFound, "group={} has no volume={:?}", spec->name(), request.volume());
  const OfferedPoints& points = group.copies.get_points();
  for (const pb::VolumeSpec& volume : stream->volumes()) {
    if (volume.name() != request.volume() || !has_missed_undo(points, *group.store.get_state(), stream_id, volume.id()))
      continue;
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the recovery copy of volume={0} has a part of an interrupted rollback; use --keep "
                         "production, and then `rollback {1} --volume {0} --at WHEN`",
                         volume.name(), spec->name());
  }
  pb::CheckRecoveryCopy::Reply reply;
  const pb::StreamSummary* summary = points.find_summary(stream_id);
  if (summary == nullptr) co_return reply;
  std::optional<Gsn> gsn = find_image_before_revert(group, stream_id, *summary);
  if (!gsn) gsn = find_image_after_resync(*group.store.get_retention(), stream_id, *summary);
  if (const Gsn image_gsn = gsn.value_or(get_consistent_gsn(*summary)); precedes_site_change(image_gsn, *spec)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the recovery copy of volume={0} has no consistent image since the last change of sites; "
                         "create its file if that is missing, use --keep production, and then `rollback {1} --volume "
                         "{0} --at POINT` with the newest point that `point list` shows now",
                         request.volume(), spec->name());
  }
  if (gsn) *reply.mutable_image() = to_proto(*gsn);
  co_return reply;
}

}  // namespace tidemark::coordinator
