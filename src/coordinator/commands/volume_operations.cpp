#include "coordinator/commands/volume_operations.h"

#include <algorithm>

#include "control/image_record.h"
#include "coordinator/archiving/archived_history.h"
#include "coordinator/commands/admin_limits.h"
#include "coordinator/commands/arguments.h"
#include "coordinator/commands/export_clients.h"
#include "coordinator/commands/volume_change_grant.h"
#include "coordinator/commands/volume_selection.h"
#include "coordinator/workflows/failover.h"
#include "coordinator/workflows/holds.h"
#include "coordinator/workflows/host_progress.h"
#include "coordinator/workflows/restore_steps.h"
#include "protocol/export_generation.h"
#include "protocol/group_spec.h"
#include "protocol/host_problems.h"
#include "protocol/repeated_field.h"
#include "protocol/sync_mode.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kHostTimeout = 15s;
// An older report means that a request for a grant would only delay the other maintenance.
constexpr Duration kMaximumAdmissionReportAge = 3s;
constexpr uint64_t kSectorBytes = 512;

struct VolumeLocation {
  pb::StreamSpec* stream = nullptr;
  pb::VolumeSpec* volume = nullptr;
};

Result<VolumeLocation> locate_volume(pb::GroupSpec& spec, const std::string& name) {
  for (pb::StreamSpec& stream : *spec.mutable_streams()) {
    for (pb::VolumeSpec& volume : *stream.mutable_volumes()) {
      if (is_active(volume) && volume.name() == name) return VolumeLocation{&stream, &volume};
    }
  }
  return make_error(ErrorCode::kNotFound, "volume={} is not in group={}", name, spec.name());
}

// Commits `change` while no further point becomes offered, so that it alters the volumes of no offered point.
Task<Status> commit_with_frozen_points(JournaledGroup& group, GroupStore::Change change) {
  const Semaphore::Reservation freeze = co_await group.copies.freeze_points();
  co_return co_await group.store.commit_change(std::move(change));
}

Task<Status> commit_volume_command(JournaledGroup& group, AdminRequest request, GroupStore::Change change) {
  return limit_control_wait(
      group.runtime,
      commit_with_frozen_points(group, GroupStore::order_command(std::move(request), std::move(change))));
}

// Returns a label at or above every point that is offered, with or without some hosts.
Point get_offered_bound(CopyMonitor& copies) { return copies.get_points().find_newest_label().value_or(Point{}); }

bool is_ready_to_join(ReplicatedGroup& group, const pb::StreamSpec& stream) {
  if (!stream.is_joining() || !group.source.report) return false;
  const OfferedPoints& points = group.copies.get_points();
  if (points.get_last_covered_gsn(stream.id()).is_zero()) return false;
  const auto is_current_session = [&](const pb::SyncSession& session) {
    return !session.has_ended() && session.revision() == get_session_revision(*group.source.report);
  };
  if (group.source.report->mode() == pb::MODE_SYNC &&
      std::ranges::none_of(points.find_summary(stream.id())->sync_sessions(), is_current_session)) {
    return false;
  }
  // The group can leave synchronous mode without a joining host, whose session then outlasts those of the others.
  const Gsn latest_gsn = points.find_latest_point().value_or(Point{}).gsn;
  const auto extends_final_point = [&](const pb::SyncSession& session) {
    return session.revision() != get_session_revision(*group.source.report) &&
           (!session.has_ended() || from_proto(session.end()) > latest_gsn);
  };
  if (!points.list_streams_at(kMaximumGsn).empty() &&
      std::ranges::any_of(points.find_summary(stream.id())->sync_sessions(), extends_final_point)) {
    return false;
  }
  return list_pending_hosts(
             group.source, {stream.host()},
             [&](const pb::SourceReport::Host& host) {
               const auto report = std::ranges::find(host.report().streams(), stream.id(), &pb::HostReport::Stream::id);
               return host.presence() == pb::SourceReport::PRESENCE_ATTACHED &&
                      report != host.report().streams().end() && report->state() == pb::STREAM_STATE_REPLICATING;
             })
      .empty();
}

// Returns whether an offered point includes every one of `stream_ids`.
Result<bool> are_streams_protected(JournaledGroup& group, const std::vector<StreamId>& stream_ids) {
  const auto spec = group.store.get_spec();
  const Gsn latest = group.copies.get_points().find_latest_point().value_or(Point{}).gsn;
  bool are_protected = true;
  for (const StreamId stream_id : stream_ids) {
    const pb::StreamSpec* stream = find_stream(*spec, stream_id);
    if (stream == nullptr || !is_active(*stream) || spec->serving_site() != pb::SERVING_SITE_SOURCE) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the volumes were removed, or group={} failed over, before they were protected", spec->name());
    }
    are_protected = are_protected && is_required_at(*stream, latest);
  }
  return are_protected;
}

Task<Result<Json>> wait_for_protection(JournaledGroup& group, std::vector<StreamId> stream_ids, Json volumes) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const bool are_protected, are_streams_protected(group, stream_ids));
    if (are_protected) co_return Json{{"group", group.get_name()}, {"volumes", std::move(volumes)}};
    co_await group.changed.wait();
  }
}

Status append_size(pb::VolumeSpec& volume, uint64_t size_bytes, Gsn after) {
  const uint64_t current_bytes = *get_volume_size(volume);
  if (size_bytes < current_bytes) {
    return make_error(ErrorCode::kFailedPrecondition, "volume={} has size_bytes={} and cannot shrink to size_bytes={}",
                      volume.name(), current_bytes, size_bytes);
  }
  if (size_bytes == current_bytes) return {};
  if (static_cast<size_t>(volume.sizes_size()) > kMaximumSizeChangeCount) {
    return make_error(ErrorCode::kLimitExceeded, "volume={} has reached the limit of {} size changes in its history",
                      volume.name(), kMaximumSizeChangeCount);
  }
  // A concurrent command can have committed a later grant.
  after = std::max(after, from_proto(volume.sizes().rbegin()->after()));
  pb::VolumeSpec::Size& size = *volume.add_sizes();
  *size.mutable_after() = to_proto(after);
  size.set_bytes(size_bytes);
  return {};
}

// A size cannot be withdrawn once points have it, so the host first makes sure that it can serve it.
Task<Status> reserve_capacity(StoredGroup& group, AdminRequest request) {
  pb::RunHostOperation message;
  message.set_group(group.get_name());
  message.set_operation(request.operation);
  message.set_arguments_json(serialize_json(request.arguments));
  RpcCaller& route = group.appliance.router.get_coordinator_route(Site::kSource, group.get_name());
  const auto reply = co_await route.call(message, kHostTimeout);
  if (reply) co_return Status();
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "volume={} keeps its size, because its host cannot provide size={}: {}",
                       request.get_argument("volume"), request.get_argument("size"), reply.error().message);
}

// Returns whether the last report shows that the stream delays a new size: it copies an added part inside its range, or
// it is synchronous and has a resync.
bool is_withholding_size(const SourceObservation& source, StreamId stream_id) {
  if (!source.report) return false;
  return std::ranges::any_of(source.report->hosts(), [&](const pb::SourceReport::Host& host) {
    const auto report = std::ranges::find(host.report().streams(), stream_id, &pb::HostReport::Stream::id);
    if (report == host.report().streams().end()) return false;
    if (report->state() == pb::STREAM_STATE_REPLICATING) return report->resync_remaining_bytes() != 0;
    return source.report->mode() != pb::MODE_ASYNC &&
           (report->state() == pb::STREAM_STATE_RESYNCING || report->state() == pb::STREAM_STATE_TRACKING);
  });
}

// Returns false if the copy of the added part has not ended, and cannot be expected to end soon.
Task<bool> wait_for_added_part(ReplicatedGroup& group, StreamId stream_id, std::string host) {
  const auto is_attached = [](const auto& entry) { return entry.presence() == pb::SourceReport::PRESENCE_ATTACHED; };
  while (is_withholding_size(group.source, stream_id)) {
    if (!check_source_is_replicating(*group.store.get_spec(), "growing a volume") ||
        !list_pending_hosts(group.source, {host}, is_attached).empty() ||
        group.runtime.get_monotonic_time() - group.source.report_time > kHostTimeout)
      co_return false;
    co_await wait_for_signal(group.runtime, group.changed, kHostTimeout);
  }
  // The state of a stream that lacks a volume hides its resync, which may never end.
  co_return !is_stream_refused(group.source, stream_id) || group.source.report->mode() == pb::MODE_ASYNC;
}

// Returns the newest offered point that has the volumes of `host`, with any other hosts excluded.
Point find_last_host_point(CopyMonitor& copies, const pb::GroupSpec& spec, const std::string& host) {
  const auto find_latest_point = [&](const HostSet& excluded_hosts) {
    return copies.get_points().find_latest_point(excluded_hosts).value_or(Point{});
  };
  return std::ranges::max(find_latest_point({}), find_latest_point(list_other_hosts(spec, host)), {}, &Point::gsn);
}

// The points up to `last_point` that the stream never covers are a gap, unless its host is excluded.
Status retire_volume(pb::GroupSpec& spec, VolumeLocation location, Point last_point) {
  const pb::Gsn last_gsn = to_proto(last_point.gsn);
  *location.volume->mutable_removed_after() = last_gsn;
  if (std::ranges::any_of(location.stream->volumes(), [](const auto& volume) { return is_active(volume); })) return {};
  *location.stream->mutable_retired_after() = last_gsn;
  location.stream->set_retired_after_time_us(to_microseconds(last_point.time));
  if (std::ranges::any_of(spec.streams(), [](const auto& stream) { return is_required_at(stream, kMaximumGsn); }))
    return {};
  return make_error(
      ErrorCode::kFailedPrecondition, "volume={} is the last protected volume of group={}; {}", location.volume->name(),
      spec.name(),
      spec.serving_site() == pb::SERVING_SITE_SOURCE ? "use `group delete`" : "`failback` returns it to its host");
}

bool has_volume_problem(const SourceObservation& source, const std::string& volume_name, std::string_view problem) {
  const std::string prefix = fmt::format("volume={} {}", volume_name, problem);
  return has_stream_report(source,
                           [&](const pb::HostReport::Stream& stream) { return stream.problem().starts_with(prefix); });
}

// Whether the group is failed over, and the volume's host reports that it cannot take the volume back.
bool prevents_failback(const SourceObservation& source, const pb::GroupSpec& spec, const std::string& volume_name) {
  return spec.serving_site() == pb::SERVING_SITE_RECOVERY && !spec.has_restore() &&
         (has_volume_problem(source, volume_name, kForeignVolumeProblem) ||
          has_volume_problem(source, volume_name, kRemovedVolumeProblem));
}

// Whether the group has standby hosts, and is failed over without the volume.
bool prevents_switchover(const pb::GroupSpec& spec, const std::string& volume_name) {
  const auto is_match = [&](const pb::VolumeSpec& volume) { return is_active(volume) && volume.name() == volume_name; };
  return spec.has_pairing() && spec.serving_site() == pb::SERVING_SITE_RECOVERY && !spec.has_restore() &&
         std::ranges::any_of(spec.streams(), [&](const pb::StreamSpec& stream) {
           return stream.is_excluded() && std::ranges::any_of(stream.volumes(), is_match);
         });
}

// The recovery site may have the only copy of a volume whose host offers no new point. Returns fields of the result.
Json hold_removed_volume(JournaledGroup& group, GroupDraft& draft, const pb::StreamSpec& stream) {
  TIDEMARK_PROBE("coordinator_removed_volume_held");
  Json fields = Json::object();
  if (const auto name = hold_stream_contents(group, draft, {pb::HOLD_CAUSE_REMOVAL, {stream.id()}}))
    fields["removal_bookmark"] = *name;
  if (const auto salvage_id = hold_abandoned_tail(group, draft, stream.id(), "removal"))
    fields["salvages"].push_back(*salvage_id);
  return fields;
}

// Returns a GSN at or above the point of each salvage image, including one that the transaction adds.
Gsn get_salvage_bound(JournaledGroup& group) {
  const OfferedPoints& points = group.copies.get_points();
  Gsn bound;
  for (const StreamId stream_id : points.list_streams_at(kMaximumGsn)) {
    if (const pb::StreamSummary* summary = points.find_summary(stream_id))
      bound = std::max(bound, from_proto(summary->highest_gsn()));
  }
  for (const auto& image : group.store.list_images()) bound = std::max(bound, get_image_size_point(*image));
  return bound;
}

// No point has a joining stream, and a failover has fenced every host's backlog.
bool needs_removal_grant(const pb::GroupSpec& spec, const pb::StreamSpec& stream) {
  return spec.serving_site() == pb::SERVING_SITE_SOURCE && !stream.is_joining();
}

// Returns the command's result. Without `grant`, the volume ends at its newest offered point.
Result<Json> apply_removal(ReplicatedGroup& group, GroupDraft& draft, const std::string& name, bool needs_hold,
                           const std::optional<VolumeChangeGrant>& grant = std::nullopt) {
  ASSIGN_OR_RETURN(const VolumeLocation location, locate_volume(draft.spec.edit_value(), name));
  needs_hold |= !group.check_unlocked("removing a volume");
  Json result = needs_hold ? hold_removed_volume(group, draft, *location.stream) : Json::object();
  *location.volume->mutable_salvaged_until() = to_proto(get_salvage_bound(group));
  Point last_point = find_last_host_point(group.copies, *draft.spec, location.stream->host());
  if (grant) last_point = apply_volume_change_grant(draft, *grant, last_point);
  RETURN_IF_ERROR(retire_volume(draft.spec.edit_value(), location, last_point));
  result.update({{"group", group.get_name()}, {"volume", name}});
  if (draft.spec->serving_site() != pb::SERVING_SITE_SOURCE)
    result["warnings"].push_back("no failback returns this volume's writes; copy them from removal_bookmark");
  return result;
}

Status check_failed_over_removal(ReplicatedGroup& group, GroupDraft discarded_draft, const std::string& name) {
  if (!prevents_failback(group.source, *discarded_draft.spec, name)) {
    RETURN_IF_ERROR(check_source_is_serving(*discarded_draft.spec, "removing a volume"));
    return make_error(ErrorCode::kFailedPrecondition, "group={} has failed back; repeat the command", group.get_name());
  }
  RETURN_IF_ERROR(apply_removal(group, discarded_draft, name, /*needs_hold=*/false));
  return {};
}

// Returns the lowest point whose image must stay readable. The pin of a journal tail has no point.
Gsn get_oldest_needed_gsn(const pb::Retention& retention) {
  Gsn oldest = from_proto(retention.trim_point());
  for (const Pin& pin : retention.pins()) {
    if (const Gsn gsn = from_proto(pin.cut().point()); !gsn.is_zero()) oldest = std::min(oldest, gsn);
  }
  return oldest;
}

void drop_trimmed_volumes(pb::StreamSpec& stream, const std::vector<Versioned<pb::ImageRecord>>& images, Gsn oldest) {
  std::vector<const pb::ImageRecord*> stream_images;
  for (const auto& image : images) {
    if (!image->is_revoked() && std::ranges::count(image->stream_ids(), stream.id()) > 0)
      stream_images.push_back(&*image);
  }
  erase_elements(*stream.mutable_volumes(), [&](const pb::VolumeSpec& volume) {
    const auto has_volume = [&](const pb::ImageRecord* image) { return get_volume_size(volume, *image).has_value(); };
    return !get_volume_size(volume, oldest) && std::ranges::none_of(stream_images, has_volume);
  });
  for (const pb::ImageRecord* image : stream_images) oldest = std::min(oldest, get_image_size_point(*image));
  for (pb::VolumeSpec& volume : *stream.mutable_volumes()) {
    while (volume.sizes_size() > 1 && from_proto(volume.sizes(1).after()) < oldest) {
      volume.mutable_sizes()->erase(volume.sizes().begin());
    }
  }
}

pb::CoordinatorState::WriteTotals get_write_totals(JournaledGroup& group, const pb::CoordinatorState& state,
                                                   StreamId stream_id) {
  pb::CoordinatorState::WriteTotals totals;
  if (const pb::StreamSummary* summary = group.copies.get_points().find_summary(stream_id)) {
    totals.set_written_bytes(summary->written_bytes_total());
    totals.set_write_count(summary->write_count_total());
  } else if (state.retired_write_totals().contains(stream_id)) {
    totals = state.retired_write_totals().at(stream_id);
  }
  return totals;
}

void record_retired_write_totals(JournaledGroup& group, GroupDraft& draft) {
  for (const pb::StreamSpec& stream : draft.spec->streams()) {
    if (is_active(stream)) continue;
    const pb::CoordinatorState::WriteTotals totals = get_write_totals(group, *draft.state, stream.id());
    const auto& recorded = draft.state->retired_write_totals();
    if (totals.written_bytes() != (recorded.contains(stream.id()) ? recorded.at(stream.id()).written_bytes() : 0))
      (*draft.state.edit_value().mutable_retired_write_totals())[stream.id()] = totals;
  }
}

}  // namespace

Task<Result<Json>> add_volumes(JournaledGroup& group, AdminRequest request) {
  const std::vector<std::string> selectors = request.get_list_argument("volumes");
  CO_RETURN_IF_ERROR(check_source_is_replicating(*group.store.get_spec(), "adding volumes"));
  const std::map<std::string, StreamId> joining_volumes =
      list_joining_volumes(*group.store.get_spec(), group.copies.get_points());
  std::vector<StreamId> stream_ids;
  Json volumes;
  if (!selectors.empty() &&
      std::ranges::all_of(selectors, [&](const auto& name) { return joining_volumes.contains(name); })) {
    for (const Json& volume : describe_protected_volumes(*group.store.get_spec())) {
      if (std::ranges::count(selectors, format_volume_selector(volume)) == 0) continue;
      volumes.push_back(volume);
      stream_ids.push_back(joining_volumes.at(format_volume_selector(volume)));
    }
    co_return co_await wait_for_protection(group, std::move(stream_ids), std::move(volumes));
  }
  CO_ASSIGN_OR_RETURN(const HostInventories inventories, co_await fetch_inventories(group.appliance, selectors));
  CO_RETURN_IF_ERROR(co_await group.store.commit_command(request, [&](GroupDraft& draft) -> Status {
    RETURN_IF_ERROR(check_source_is_replicating(*draft.spec, "adding volumes"));
    pb::GroupSpec& spec = draft.spec.edit_value();
    const int first_index = spec.streams_size();
    uint32_t last_volume_id = draft.state->last_volume_id();
    RETURN_IF_ERROR(add_streams(group.appliance, selectors, inventories, spec, last_volume_id));
    draft.state.edit_value().set_last_volume_id(last_volume_id);
    order_volume_assignment(draft.other_keys, group.appliance.mirror);
    stream_ids.clear();
    for (int index = first_index; index < spec.streams_size(); ++index) {
      spec.mutable_streams(index)->set_is_joining(true);
      stream_ids.push_back(spec.streams(index).id());
    }
    volumes = describe_protected_volumes(spec, first_index);
    return {};
  }));
  co_return co_await wait_for_protection(group, std::move(stream_ids), std::move(volumes));
}

Task<Result<Json>> grow_volume(ReplicatedGroup& group, AdminRequest request) {
  const std::string name = request.get_argument("volume");
  CO_ASSIGN_OR_RETURN(const uint64_t size_bytes,
                      parse_size_argument(request, "size", 0, kSectorBytes, kMaximumVolumeBytes));
  if (size_bytes % kSectorBytes != 0) {
    co_return make_error(ErrorCode::kInvalidArgument, "size_bytes={} is not a multiple of {}", size_bytes,
                         kSectorBytes);
  }
  CO_RETURN_IF_ERROR(co_await group.copies.wait_for_summaries({}, kCopyTimeout));
  std::string host;
  StreamId stream_id = 0;
  VolumeChangeGrant grant;
  const GroupStore::Change change = [&](GroupDraft& draft) -> Status {
    RETURN_IF_ERROR(check_source_is_serving(*draft.spec, "growing a volume"));
    ASSIGN_OR_RETURN(const VolumeLocation location, locate_volume(draft.spec.edit_value(), name));
    host = location.stream->host();
    stream_id = location.stream->id();
    return append_size(*location.volume, size_bytes,
                       apply_volume_change_grant(draft, grant, get_offered_bound(group.copies)).gsn);
  };
  GroupDraft discarded_draft = group.store.create_draft();
  CO_RETURN_IF_ERROR(GroupStore::order_command(request, change)(discarded_draft));
  CO_RETURN_IF_ERROR(co_await reserve_capacity(group, request));
  CO_ASSIGN_OR_RETURN(grant, co_await wait_for_volume_change_grant(group, "growing a volume"));
  CO_RETURN_IF_ERROR(co_await commit_volume_command(group, request, change));
  const uint64_t revision = group.store.get_spec()->revision();
  co_await wait_for_hosts_to_apply_spec(group, {host}, kHostTimeout);
  const HostSet pending_hosts = list_pending_hosts(group.source, {host}, [&](const pb::SourceReport::Host& entry) {
    return entry.report().spec_revision() >= revision;
  });
  Json result{
      {"group", group.get_name()}, {"volume", name}, {"size_bytes", size_bytes}, {"unconfirmed_hosts", pending_hosts}};
  if (!pending_hosts.empty()) {
    result["warnings"].push_back(fmt::format("host={} serves the old size until it reconnects", host));
  } else if (!co_await wait_for_added_part(group, stream_id, host)) {
    result["unconfirmed_hosts"].push_back(host);
    result["warnings"].push_back(
        fmt::format("host={} may serve the old size until its resync has ended, or until `group set-mode {} async`",
                    host, group.get_name()));
  }
  co_return result;
}

VolumeId find_released_last_volume(const SourceObservation& source, const pb::GroupSpec& spec) {
  std::vector<const pb::VolumeSpec*> volumes;
  for (const pb::StreamSpec& stream : spec.streams()) {
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      if (is_required_at(stream, kMaximumGsn) && is_active(volume)) volumes.push_back(&volume);
    }
  }
  const bool is_released =
      volumes.size() == 1 && has_volume_problem(source, volumes.front()->name(), kRemovedVolumeProblem);
  return is_released ? volumes.front()->id() : 0;
}

Status check_volume_removal(const SourceObservation& source, GroupDraft& draft, const std::string& name) {
  const bool may_leave_failover =
      prevents_failback(source, *draft.spec, name) || prevents_switchover(*draft.spec, name);
  if (!may_leave_failover || is_volume_failed_over(*draft.spec, name))
    RETURN_IF_ERROR(check_source_is_serving(*draft.spec, "removing a volume"));
  RETURN_IF_ERROR(locate_volume(draft.spec.edit_value(), name));
  return {};
}

Task<Result<Json>> remove_volume(ReplicatedGroup& group, AdminRequest request) {
  const std::string name = request.get_argument("volume");
  CO_RETURN_IF_ERROR(co_await group.copies.wait_for_summaries({}, kCopyTimeout));
  pb::StreamSpec stream;
  bool needs_hold = false;
  std::optional<VolumeChangeGrant> grant;
  Json result = Json::object();
  const GroupStore::Change change = [&](GroupDraft& draft) -> Status {
    RETURN_IF_ERROR(check_volume_removal(group.source, draft, name));
    RETURN_IF_ERROR(check_lock_allows_removal(group, name));
    ASSIGN_OR_RETURN(const VolumeLocation location, locate_volume(draft.spec.edit_value(), name));
    stream = *location.stream;
    ASSIGN_OR_RETURN(result, apply_removal(group, draft, name, needs_hold, grant));
    return {};
  };
  // The commit decides about an error, because this draft can be outdated.
  GroupDraft discarded_draft = group.store.create_draft();
  const bool is_valid = change(discarded_draft).has_value();
  needs_hold = !is_valid || discarded_draft.spec->serving_site() != pb::SERVING_SITE_SOURCE;
  const StreamId granted_stream_id = stream.id();
  if (is_valid && needs_removal_grant(*discarded_draft.spec, stream)) {
    CO_ASSIGN_OR_RETURN(grant, co_await wait_for_volume_change_grant(group, "removing a volume"));
    CO_ASSIGN_OR_RETURN(const bool has_host_point,
                        co_await wait_for_host_backlog(group, stream, from_proto(grant->first().gsn())));
    needs_hold = !has_host_point;
  }
  if (needs_hold && stream.id() != 0 && !stream.is_joining()) {
    const std::vector<StreamId> stream_ids{stream.id()};
    CO_RETURN_IF_ERROR(co_await group.copies.refresh_summaries(stream_ids));
  }
  const GroupStore::Change granted_change = [&](GroupDraft& draft) -> Status {
    RETURN_IF_ERROR(change(draft));
    if (!needs_removal_grant(*draft.spec, stream) || (grant && stream.id() == granted_stream_id)) return {};
    return make_error(ErrorCode::kUnavailable, "volume={} has changed its state meanwhile; repeat the command", name);
  };
  CO_RETURN_IF_ERROR(co_await commit_volume_command(group, request, granted_change));
  co_return result;
}

Status check_lock_allows_removal(const ReplicatedGroup& group, const std::string& name) {
  const Status unlocked = group.check_unlocked("removing a volume that is being replicated");
  pb::GroupSpec spec = *group.store.get_spec();
  if (unlocked) return {};
  ASSIGN_OR_RETURN(const VolumeLocation location, locate_volume(spec, name));
  // A lock does not guard lag_limit, which can be shorter than the interval of a healthy host's reports.
  static constexpr Duration kMinimumSilence = 10s;
  const Duration silence_limit = std::max(Duration(spec.settings().lag_limit_us()), kMinimumSilence);
  // After a failover, the source site can be lost together with the host.
  if (spec.serving_site() != pb::SERVING_SITE_SOURCE &&
      group.runtime.get_monotonic_time() - group.source.report_time > silence_limit)
    return {};
  const auto has_failed = [&](const pb::SourceReport::Host& host) {
    return host.presence() == pb::SourceReport::PRESENCE_DETACHED || Duration(host.silence_us()) > silence_limit ||
           std::ranges::any_of(host.report().streams(), [&](const pb::HostReport::Stream& stream) {
             return stream.id() == location.stream->id() && !stream.problem().empty();
           });
  };
  return location.stream->is_joining() ||
                 list_pending_hosts(group.source, {location.stream->host()}, has_failed).empty()
             ? Status()
             : unlocked;
}

bool is_volume_failed_over(const pb::GroupSpec& spec, const std::string& name) {
  const auto has_name = [&](const pb::VolumeSpec& volume) { return is_active(volume) && volume.name() == name; };
  return std::ranges::any_of(spec.streams(), [&](const pb::StreamSpec& stream) {
    return get_export_generation(spec, stream) != 0 && std::ranges::any_of(stream.volumes(), has_name);
  });
}

Task<Status> plan_failed_over_removal(ReplicatedGroup& group, std::string name) {
  CO_RETURN_IF_ERROR(co_await group.copies.wait_for_summaries({}, kCopyTimeout));
  CO_RETURN_IF_ERROR(check_failed_over_removal(group, group.store.create_draft(), name));
  CO_ASSIGN_OR_RETURN(const ClientList clients, co_await list_failed_over_clients(group));
  if (clients.empty()) co_return Status();
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "clients are connected to the volumes of group={} at the recovery site: {}; "
                       "disconnect them before removing volume={}",
                       group.get_name(), format_clients(clients), name);
}

Task<Status> begin_failed_over_removal(ReplicatedGroup& group, AdminRequest request) {
  const std::string name = request.get_argument("volume");
  co_return co_await group.store.commit_command(request, [&](GroupDraft& draft) -> Status {
    RETURN_IF_ERROR(check_failed_over_removal(group, draft, name));
    const bool is_source_drained = draft.state->is_source_drained();
    repeat_failover(group, draft);
    draft.state.edit_value().set_is_source_drained(is_source_drained);
    draft.state.edit_value().mutable_failover()->set_removed_volume(name);
    return {};
  });
}

Result<Json> finish_failed_over_removal(ReplicatedGroup& group, GroupDraft& draft, const std::string& name) {
  GroupDraft discarded_draft = draft;
  RETURN_IF_ERROR(apply_removal(group, discarded_draft, name, /*needs_hold=*/false));
  return apply_removal(group, draft, name, /*needs_hold=*/true);
}

Task<Status> admit_joining_streams(ReplicatedGroup& group) {
  // The source site holds a host's writes for consistent points once the host has reported a range. So only the streams
  // that were ready before the grant are admitted after it.
  const auto spec_before_grant = group.store.get_spec();
  std::set<StreamId> ready_ids;
  for (const pb::StreamSpec& stream : spec_before_grant->streams()) {
    if (is_active(stream) && is_ready_to_join(group, stream)) ready_ids.insert(stream.id());
  }
  const auto is_ready = [&](const pb::StreamSpec& stream) {
    return ready_ids.contains(stream.id()) && is_active(stream) && is_ready_to_join(group, stream);
  };
  const auto can_admit = [&](const pb::GroupSpec& spec) {
    return std::ranges::any_of(spec.streams(), is_ready) && check_source_is_serving(spec, "admitting volumes") &&
           group.copies.get_points().list_unknown_streams().empty();
  };
  const Duration report_age = group.runtime.get_monotonic_time() - group.source.report_time;
  if (!can_admit(*spec_before_grant) || report_age > kMaximumAdmissionReportAge + group.source.extra_report_interval)
    co_return Status{};
  const Result<VolumeChangeGrant> grant = co_await request_volume_change_grant(group);
  if (!grant) co_return Status{};  // The next maintenance pass repeats the request.
  co_return co_await commit_with_frozen_points(group, [&](GroupDraft& draft) -> Status {
    if (!can_admit(*draft.spec)) return {};
    for (pb::StreamSpec& stream : *draft.spec.edit_value().mutable_streams()) {
      if (!is_ready(stream)) continue;
      stream.set_is_joining(false);
      const Point bound = apply_volume_change_grant(draft, *grant, get_offered_bound(group.copies));
      *stream.mutable_required_after() = to_proto(bound.gsn);
      stream.set_required_after_time_us(to_microseconds(bound.time));
    }
    return {};
  });
}

void drop_trimmed_definitions(RestorableGroup& group, GroupDraft& draft) {
  const Gsn oldest =
      std::min(get_oldest_needed_gsn(*draft.retention), get_oldest_archived_gsn(group, *draft.retention));
  const auto is_trimmed = [&](const pb::CoordinatorState::Exclusion& exclusion) {
    return exclusion.generation() < get_generation(oldest.term) && exclusion.unfenced_stream_ids().empty();
  };
  if (std::ranges::any_of(draft.state->exclusions(), is_trimmed)) {
    erase_elements(*draft.state.edit_value().mutable_exclusions(), is_trimmed);
  }
  record_retired_write_totals(group, draft);
  pb::GroupSpec spec = *draft.spec;
  const std::vector<Versioned<pb::ImageRecord>> images = group.store.list_images();
  for (pb::StreamSpec& stream : *spec.mutable_streams()) drop_trimmed_volumes(stream, images, oldest);
  erase_elements(*spec.mutable_streams(), [&](const pb::StreamSpec& stream) {
    const bool is_unused = stream.volumes().empty() || (stream.is_joining() && !is_active(stream));
    if (!is_unused) return false;
    pb::CoordinatorState& state = draft.state.edit_value();
    const pb::CoordinatorState::WriteTotals totals = get_write_totals(group, state, stream.id());
    state.set_deleted_written_bytes(state.deleted_written_bytes() + totals.written_bytes());
    state.set_deleted_write_count(state.deleted_write_count() + totals.write_count());
    state.mutable_retired_write_totals()->erase(stream.id());
    state.mutable_history_ids()->erase(stream.id());
    state.mutable_abandoned_rollback_generations()->erase(stream.id());
    draft.retention.edit_value().mutable_adoptions()->erase(stream.id());
    return true;
  });
  // Only removals were made, so the size shows whether there was one.
  if (spec.ByteSizeLong() == draft.spec->ByteSizeLong()) return;
  TIDEMARK_PROBE("coordinator_trimmed_definitions_dropped");
  *spec.mutable_history()->mutable_dropped_through() =
      to_proto(std::max(oldest, from_proto(spec.history().dropped_through())));
  draft.spec.edit_value() = std::move(spec);
}

}  // namespace tidemark::coordinator
