#include "coordinator/workflows/partial_rollback.h"

#include "base/run_all.h"
#include "control/primary_call.h"
#include "coordinator/workflows/fencing.h"
#include "coordinator/workflows/final_cut.h"
#include "protocol/extent_batch.h"
#include "protocol/group_spec.h"
#include "protocol/stream_summary.h"

namespace tidemark::coordinator {
namespace {

constexpr uint64_t kCopyBytes = kMebibyte;
// Its cut has the restored volumes as they were before the rollback.
const std::string kPartialRollbackPin = "partial_rollback";

// Appends batches without watermarks to a fenced stream, in the first term of the specification's generation.
class UndoWriter {
 public:
  UndoWriter(GroupContext& group, StreamId stream_id)
      : group_(group),
        stream_id_(stream_id),
        undo_gsn_(get_stream_gsn(find_pin(*group.store.get_retention(), kPartialRollbackPin)->cut(), stream_id)),
        last_point_{{get_generation_base(group.store.get_spec()->generation()), 0},
                    group.copies.get_points().find_newest_label().value_or(Point{}).time} {}

  Task<Status> write_records() {
    const pb::StreamSummary summary = *group_.copies.get_points().find_summary(stream_id_);
    // A host that has restarted sends records outside its session.
    if (const Gsn session_end = get_read_gsn(summary, get_consistent_gsn(summary)); session_end != kMaximumGsn) {
      BatchBuilder builder;
      builder.add_revert(take_point(), session_end);
      CO_RETURN_IF_ERROR(co_await append_batch(std::move(builder)));
    }
    const auto spec = group_.store.get_spec();
    const auto state = group_.store.get_state();
    for (const pb::VolumeSpec& volume : find_stream(*spec, stream_id_)->volumes()) {
      if (std::ranges::count(state->partly_restored_volume_ids(), volume.id()) == 0) continue;
      CO_RETURN_IF_ERROR(co_await copy_changes(volume.id(), get_volume_size(volume).value_or(0)));
    }
    co_return Status{};
  }

 private:
  Point take_point() {
    ++last_point_.gsn.index;
    return last_point_;
  }

  Task<Status> copy_changes(VolumeId volume_id, uint64_t size_bytes) {
    pb::ListChangedExtents request;
    request.set_stream_id(stream_id_);
    request.set_volume_id(volume_id);
    *request.mutable_at() = to_proto(kMaximumGsn);
    *request.mutable_since() = to_proto(undo_gsn_);
    for (uint64_t offset = 0; offset < size_bytes;) {
      *request.mutable_extent() = to_proto(Extent{offset, size_bytes - offset});
      CO_ASSIGN_OR_RETURN(const auto reply, co_await call_primary(group_.appliance, request, kStepTimeout));
      ExtentSet extents;
      for (const pb::Extent& extent : reply.extents()) extents.add(from_proto(extent));
      while (!extents.is_empty()) CO_RETURN_IF_ERROR(co_await copy_extents(volume_id, extents.take_prefix(kCopyBytes)));
      offset = reply.next_offset();
    }
    co_return Status{};
  }

  Task<Status> copy_extents(VolumeId volume_id, ExtentSet extents) {
    pb::ReadExtents request;
    request.set_stream_id(stream_id_);
    request.set_volume_id(volume_id);
    *request.mutable_at() = to_proto(undo_gsn_);
    for (const Extent extent : extents.list_extents()) *request.add_extents() = to_proto(extent);
    RpcCaller& route = group_.appliance.router.get_primary_route(stream_id_);
    CO_ASSIGN_OR_RETURN(auto answer, co_await route.call_for_payload(request, kStepTimeout));
    CO_ASSIGN_OR_RETURN(const auto contents, decode_extent_batch(std::move(answer.payload), std::move(extents)));
    BatchBuilder builder;
    for (const auto& [extent, data] : contents) {
      data.empty() ? builder.add_zeros(take_point(), volume_id, extent, kResyncFlag)
                   : builder.add_write(take_point(), volume_id, extent.offset, data, kResyncFlag);
    }
    TIDEMARK_PROBE("coordinator_partial_rollback_undone");
    co_return co_await append_batch(std::move(builder));
  }

  Task<Status> append_batch(BatchBuilder builder) {
    const uint64_t term = last_point_.gsn.term;
    BatchHeader header{.stream_id = stream_id_, .epoch = term, .sequence = ++last_sequence_};
    header.term = term;
    pb::AppendBatch request;
    request.set_stream_id(stream_id_);
    CO_RETURN_IF_ERROR(co_await call_primary(group_.appliance, request, kStepTimeout, builder.encode(header)));
    co_return Status{};
  }

  GroupContext& group_;
  StreamId stream_id_;
  Gsn undo_gsn_;
  Point last_point_;
  uint64_t last_sequence_ = 0;
};

// Returns those of `stream_ids` whose sync sessions may have records of a restored volume.
std::vector<StreamId> list_affected_streams(GroupContext& group, std::vector<StreamId> stream_ids) {
  const auto spec = group.store.get_spec();
  const auto state = group.store.get_state();
  const pb::Cut undo_cut = find_pin(*group.store.get_retention(), kPartialRollbackPin)->cut();
  const auto is_restored = [&](const pb::VolumeSpec& volume) {
    return std::ranges::count(state->partly_restored_volume_ids(), volume.id()) > 0;
  };
  std::erase_if(stream_ids, [&](StreamId stream_id) {
    const pb::StreamSummary* summary = group.copies.get_points().find_summary(stream_id);
    // A superseded failover has undone the rollback before it began its generation.
    const bool has_later_generation = get_generation(group.copies.get_points().get_last_covered_gsn(stream_id).term) >
                                      get_generation(undo_cut.point().term());
    return summary == nullptr || has_later_generation ||
           get_consistent_gsn(*summary) <= get_stream_gsn(undo_cut, stream_id) ||
           std::ranges::none_of(find_stream(*spec, stream_id)->volumes(), is_restored);
  });
  return stream_ids;
}

Task<Status> undo_stream(GroupContext& group, StreamId stream_id) {
  UndoWriter writer(group, stream_id);
  co_return co_await writer.write_records();
}

Task<Status> undo_streams(GroupContext& group, std::vector<StreamId> stream_ids) {
  std::vector<Task<Status>> tasks;
  tasks.reserve(stream_ids.size());
  for (const StreamId stream_id : stream_ids) tasks.push_back(undo_stream(group, stream_id));
  CO_RETURN_IF_ERROR(co_await run_all(std::move(tasks)));
  CO_RETURN_IF_ERROR(co_await group.copies.refresh_summaries(std::move(stream_ids)));
  co_return Status{};
}

}  // namespace

void begin_partial_rollback(const OfferedPoints& points, GroupDraft& draft, Point latest) {
  Pin pin = make_pin(kPartialRollbackPin, latest);
  *pin.mutable_cut() =
      compute_final_cut(points, *draft.state, *draft.retention, latest.gsn, points.list_streams_at(latest.gsn));
  set_pin(draft.retention.edit_value(), std::move(pin));
  *draft.state.edit_value().mutable_partly_restored_volume_ids() = draft.spec->restore().volume_ids();
}

void end_partial_rollback(GroupDraft& draft) {
  remove_pin(draft.retention.edit_value(), kPartialRollbackPin);
  draft.state.edit_value().clear_partly_restored_volume_ids();
}

Task<Status> undo_partial_rollback(GroupContext& group, std::vector<StreamId> stream_ids) {
  stream_ids = list_affected_streams(group, std::move(stream_ids));
  Status undone = co_await undo_streams(group, stream_ids);
  if (!undone && !has_error_code(undone, ErrorCode::kTrimmed) && !has_error_code(undone, ErrorCode::kLostData))
    co_return undone;
  co_return co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    pb::CoordinatorState& state = draft.state.edit_value();
    if (undone) {
      const Pin& pin = *find_pin(*draft.retention, kPartialRollbackPin);
      const Point undo_point{from_proto(pin.cut().point()), to_wall_time(pin.time_us())};
      advance_minimum_gsn(draft.retention.edit_value(), group.copies.get_points(), undo_point, stream_ids);
    } else {
      remove_pin(draft.retention.edit_value(), kFloorPin);
      state.set_tail_rule(pb::CoordinatorState::TAIL_RULE_NONE);
      state.mutable_failover()->set_undo_error(undone.error().message);
    }
    state.mutable_failover()->set_has_undone_partial_rollback(true);
    draft.spec.edit_value().set_generation(draft.spec->generation() + 1);
    return {};
  });
}

}  // namespace tidemark::coordinator
