#include "coordinator/workflows/partial_rollback.h"

#include "base/run_all.h"
#include "control/peers/primary_call.h"
#include "coordinator/points/final_cut.h"
#include "coordinator/retention/rollback_space.h"
#include "coordinator/workflows/fencing.h"
#include "coordinator/workflows/restore_steps.h"
#include "protocol/extent_batch.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

constexpr uint64_t kCopyBytes = kMebibyte;
// Its cut has the restored volumes as they were before the rollback.
const PinId kPartialRollbackPin{pb::PIN_OWNER_PARTIAL_ROLLBACK};
// Keeps the next floor readable while the source site confirms the mode.
const PinId kUnconfirmedFloorPin{pb::PIN_OWNER_UNCONFIRMED_FLOOR};

// Appends batches without watermarks to a fenced stream, in the first term of the specification's generation.
class UndoWriter {
 public:
  UndoWriter(JournaledGroup& group, StreamId stream_id)
      : group_(group),
        stream_id_(stream_id),
        undo_gsn_(get_stream_gsn(find_pin(*group.store.get_retention(), kPartialRollbackPin)->cut(), stream_id)),
        last_point_{{get_generation_base(group.store.get_spec()->generation()), 0},
                    group.copies.get_points().find_newest_label().value_or(Point{}).time} {}

  Task<Status> write_records(Gsn session_end) {
    // A host that has restarted or left synchronous mode sends records outside its session.
    if (from_proto(group_.copies.get_points().find_summary(stream_id_)->last_write().gsn()) > session_end) {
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

  JournaledGroup& group_;
  StreamId stream_id_;
  Gsn undo_gsn_;
  Point last_point_;
  uint64_t last_sequence_ = 0;
};

// Returns nullptr if the stream has no session of the rollback's revision.
const pb::SyncSession* find_rollback_session(const OfferedPoints& points, const pb::CoordinatorState& state,
                                             StreamId stream_id) {
  const pb::StreamSummary* summary = points.find_summary(stream_id);
  if (summary == nullptr) return nullptr;
  const auto session = std::ranges::find(summary->sync_sessions(), state.partial_rollback_session_revision(),
                                         &pb::SyncSession::revision);
  return session == summary->sync_sessions().end() ? nullptr : &*session;
}

// Returns the streams of restored volumes whose part of the final cut without `excluded_hosts` is the end of the
// rollback's session, with that end.
std::map<StreamId, Gsn> list_affected_streams(JournaledGroup& group, const HostSet& excluded_hosts) {
  const OfferedPoints& points = group.copies.get_points();
  const auto spec = group.store.get_spec();
  const auto state = group.store.get_state();
  const Gsn latest = points.find_latest_point(excluded_hosts).value_or(Point{}).gsn;
  const std::vector<StreamId> stream_ids =
      list_final_streams(points, *state, *group.store.get_retention(), latest, excluded_hosts);
  const pb::Cut cut = compute_final_cut(points, *state, *group.store.get_retention(), latest, stream_ids);
  const auto is_restored = [&](const pb::VolumeSpec& volume) {
    return std::ranges::count(state->partly_restored_volume_ids(), volume.id()) > 0;
  };
  std::map<StreamId, Gsn> session_ends;
  for (const StreamId stream_id : stream_ids) {
    const pb::SyncSession* session = find_rollback_session(points, *state, stream_id);
    const Gsn gsn = get_stream_gsn(cut, stream_id);
    if (session != nullptr && gsn > latest && gsn == from_proto(session->end()) &&
        std::ranges::any_of(find_stream(*spec, stream_id)->volumes(), is_restored)) {
      session_ends[stream_id] = gsn;
    }
  }
  return session_ends;
}

Task<Status> undo_stream(JournaledGroup& group, StreamId stream_id, Gsn session_end) {
  UndoWriter writer(group, stream_id);
  co_return co_await writer.write_records(session_end);
}

// The group cannot return to synchronous mode during the rollback.
Task<Result<bool>> has_left_sync_mode(StoredGroup& group) {
  const AdminRequest request{"group.status", {{"group", group.get_name()}, {"site", "source"}}};
  CO_ASSIGN_OR_RETURN(const Json status, co_await group.appliance.admin.execute(request));
  if (status.contains(kUnconfirmedCoordinatorField))
    co_return make_error(ErrorCode::kUnavailable, "the source site cannot confirm the mode of group={}",
                         group.get_name());
  co_return status.value("mode", "") == "async";
}

void record_missed_undo(GroupDraft& draft, const HostSet& hosts) {
  pb::CoordinatorState& state = draft.state.edit_value();
  state.mutable_failover()->mutable_hosts_without_undo()->Assign(hosts.begin(), hosts.end());
  for (const pb::StreamSpec& stream : draft.spec->streams()) {
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      if (std::ranges::count(state.partly_restored_volume_ids(), volume.id()) == 0) continue;
      state.mutable_missed_undo_generations()->erase(volume.id());
      if (hosts.contains(stream.host()))
        (*state.mutable_missed_undo_generations())[volume.id()] = draft.spec->generation();
    }
  }
}

Point get_undo_point(const pb::Retention& retention) {
  return get_pin_point(*find_pin(retention, kPartialRollbackPin));
}

}  // namespace

void begin_partial_rollback(const OfferedPoints& points, GroupDraft& draft, Point latest, uint32_t session_revision) {
  draft.state.edit_value().set_partial_rollback_session_revision(session_revision);
  Pin pin = make_pin(kPartialRollbackPin, latest);
  *pin.mutable_cut() = compute_final_cut(points, *draft.state, *draft.retention, latest.gsn,
                                         list_final_streams(points, *draft.state, *draft.retention, latest.gsn));
  set_pin(draft.retention.edit_value(), std::move(pin));
  *draft.state.edit_value().mutable_partly_restored_volume_ids() = draft.spec->restore().volume_ids();
}

void end_partial_rollback(GroupDraft& draft) {
  remove_pin(draft.retention.edit_value(), kPartialRollbackPin);
  remove_pin(draft.retention.edit_value(), kUnconfirmedFloorPin);
  draft.state.edit_value().clear_partly_restored_volume_ids();
}

Task<Result<std::function<void(GroupDraft&)>>> plan_partial_rollback_end(JournaledGroup& group) {
  const OfferedPoints& points = group.copies.get_points();
  std::vector<StreamId> ended_ids = list_restored_streams(*group.store.get_spec());
  std::erase_if(ended_ids, [&](StreamId stream_id) {
    const pb::SyncSession* session = find_rollback_session(points, *group.store.get_state(), stream_id);
    return session != nullptr && !session->has_ended();
  });
  if (ended_ids.empty()) co_return end_partial_rollback;
  // These streams have restored blocks after their sessions. Their heads belong to the final cut, unless they can have
  // asynchronous writes.
  Pin floor;
  CO_RETURN_IF_ERROR(co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    pb::Retention retention = *draft.retention;
    advance_minimum_gsn(retention, group.copies.get_points(), get_undo_point(retention), ended_ids);
    floor = *find_pin(retention, kFloorPin);
    set_pin(draft.retention.edit_value(), copy_pin(floor, kUnconfirmedFloorPin));
    return {};
  }));
  CO_ASSIGN_OR_RETURN(const bool is_asynchronous, co_await has_left_sync_mode(group));
  co_return [is_asynchronous, floor](GroupDraft& draft) {
    if (is_asynchronous) return;
    set_pin(draft.retention.edit_value(), floor);
    end_partial_rollback(draft);
  };
}

void release_partial_rollback(const OfferedPoints& points, GroupDraft& draft) {
  if (!has_partly_restored_volumes(*draft.state) || draft.spec->has_restore() ||
      draft.spec->serving_site() != pb::SERVING_SITE_SOURCE || !points.list_unknown_streams().empty())
    return;
  const Gsn latest = points.find_latest_point().value_or(Point{}).gsn;
  const auto ends_after_latest = [&](StreamId stream_id) {
    const pb::SyncSession* session = find_rollback_session(points, *draft.state, stream_id);
    return session != nullptr && from_proto(session->end()) > latest;
  };
  if (std::ranges::none_of(points.list_streams_at(kMaximumGsn), ends_after_latest)) end_partial_rollback(draft);
}

Status check_space_for_undo(const ReplicatedGroup& group) {
  const auto spec = group.store.get_spec();
  const auto state = group.store.get_state();
  const auto retention = group.store.get_retention();
  const Pin* pin = find_pin(*retention, kPartialRollbackPin);
  if (pin == nullptr || state->failover().has_undone_partial_rollback()) return {};
  const auto is_restored = [&](const pb::VolumeSpec& volume) {
    return std::ranges::count(state->partly_restored_volume_ids(), volume.id()) > 0;
  };
  std::vector<StreamId> stream_ids;
  for (const pb::StreamSpec& stream : spec->streams()) {
    if (std::ranges::any_of(stream.volumes(), is_restored)) stream_ids.push_back(stream.id());
  }
  const std::set<std::string> primaries = list_primaries_without_undo_space(group, stream_ids, pin->cut());
  if (primaries.empty()) return {};
  return make_error(ErrorCode::kNoSpace,
                    "the disks of appliances={} lack the space to undo the unfinished rollback of some volumes, which "
                    "a failover does first; free space there",
                    format_names(primaries));
}

Task<Status> undo_partial_rollback(JournaledGroup& group, HostSet unfenced_hosts) {
  const HostSet excluded_hosts = to_host_set(group.store.get_state()->failover().excluded_hosts());
  std::map<StreamId, Gsn> session_ends = list_affected_streams(group, unfenced_hosts);
  std::erase_if(session_ends, [&](const auto& entry) {
    return !excluded_hosts.contains(find_stream(*group.store.get_spec(), entry.first)->host());
  });
  session_ends.merge(list_affected_streams(group, excluded_hosts));
  std::vector<StreamId> stream_ids;
  std::vector<Task<Status>> tasks;
  for (const auto& [stream_id, session_end] : session_ends) {
    stream_ids.push_back(stream_id);
    tasks.push_back(undo_stream(group, stream_id, session_end));
  }
  Status undone = co_await run_all(std::move(tasks));
  if (undone) CO_RETURN_IF_ERROR(co_await group.copies.refresh_summaries(stream_ids));
  if (!undone && !has_error_code(undone, ErrorCode::kTrimmed) && !has_error_code(undone, ErrorCode::kLostData))
    co_return undone;
  co_return co_await group.store.commit_change([&](GroupDraft& draft) -> Status {
    pb::CoordinatorState& state = draft.state.edit_value();
    if (undone) {
      advance_minimum_gsn(draft.retention.edit_value(), group.copies.get_points(), get_undo_point(*draft.retention),
                          stream_ids);
    } else {
      remove_pin(draft.retention.edit_value(), kFloorPin);
      state.set_tail_rule(pb::CoordinatorState::TAIL_RULE_NONE);
      state.mutable_failover()->set_undo_error(undone.error().message);
    }
    record_missed_undo(draft, unfenced_hosts);
    state.mutable_failover()->set_has_undone_partial_rollback(true);
    state.mutable_failover()->set_phase(pb::FailoverIntent::PHASE_FENCING);
    draft.spec.edit_value().set_generation(draft.get_next_generation());
    return {};
  });
}

}  // namespace tidemark::coordinator
