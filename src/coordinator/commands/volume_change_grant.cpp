#include "coordinator/commands/volume_change_grant.h"

#include <algorithm>

#include "base/units.h"
#include "control/pending_bookmark.h"
#include "coordinator/workflows/host_progress.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kChangeGrantCallTimeout = 3s;
// It outlasts the election of another source coordinator.
constexpr Duration kChangeGrantTimeout = 10s;
constexpr Duration kChangeGrantRetryDelay = 100ms;
// How long a stream may commit nothing, without and with a reported backlog.
constexpr Duration kLastPointTimeout = 3s;
constexpr Duration kBacklogStallTimeout = 20s;

struct ReportedBacklog {
  uint64_t size_bytes = 0;
  MonotonicTime host_report_time;
};

// Returns nullopt unless the last report has the stream, and its host as attached.
std::optional<ReportedBacklog> find_reported_backlog(const SourceObservation& source, StreamId stream_id) {
  if (!source.report) return std::nullopt;
  for (const pb::SourceReport::Host& host : source.report->hosts()) {
    const auto report = std::ranges::find(host.report().streams(), stream_id, &pb::HostReport::Stream::id);
    if (host.presence() == pb::SourceReport::PRESENCE_ATTACHED && report != host.report().streams().end())
      return ReportedBacklog{report->buffered_bytes(), source.report_time - Duration(host.silence_us())};
  }
  return std::nullopt;
}

// A stream that keeps a volume still delivers its backlog. The operator of a paused group has accepted a gap.
bool may_leave_backlog(const pb::GroupSpec& spec, StreamId stream_id) {
  const pb::StreamSpec* stream = find_stream(spec, stream_id);
  return stream == nullptr || spec.settings().is_paused() ||
         std::ranges::count_if(stream->volumes(), [](const auto& volume) { return is_active(volume); }) != 1;
}

}  // namespace

Task<Result<VolumeChangeGrant>> request_volume_change_grant(JournaledGroup& group) {
  const uint64_t known_term = group.copies.get_points().find_newest_label().value_or(Point{}).gsn.term;
  const pb::RequestGrant request = build_point_request(group.get_name());
  RpcCaller& route = group.appliance.router.get_coordinator_route(Site::kSource, group.get_name());
  CO_ASSIGN_OR_RETURN(VolumeChangeGrant grant, co_await route.call(request, kChangeGrantCallTimeout));
  if (grant.first().gsn().term() >= known_term) co_return grant;
  co_return make_error(ErrorCode::kUnavailable, "the sequencer has term={}, and the journal has term={}",
                       grant.first().gsn().term(), known_term);
}

Task<Result<VolumeChangeGrant>> wait_for_volume_change_grant(JournaledGroup& group, std::string action) {
  const MonotonicTime deadline = group.runtime.get_monotonic_time() + kChangeGrantTimeout;
  while (true) {
    Result<VolumeChangeGrant> grant = co_await request_volume_change_grant(group);
    if (grant) co_return grant;
    if (group.runtime.get_monotonic_time() >= deadline) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "{} needs a point from the sequencer of group={}, which is unavailable ({}); repeat the "
                           "command when the source site is reachable, and start the host if the group has only one",
                           action, group.get_name(), grant.error().message);
    }
    co_await sleep_for(group.runtime, kChangeGrantRetryDelay);
  }
}

Point apply_volume_change_grant(GroupDraft& draft, const VolumeChangeGrant& grant, Point offered_point) {
  const Point granted_point = from_proto(grant.first());
  if (granted_point.gsn.term >= draft.state->volume_change_term()) {
    draft.state.edit_value().set_volume_change_term(granted_point.gsn.term);
    draft.state.edit_value().set_volume_change_term_id(grant.term_id());
  }
  return std::ranges::max(granted_point, offered_point, {}, &Point::gsn);
}

void add_volume_change_term(const pb::GroupSpec& spec, const pb::CoordinatorState& state, pb::RecoveryReport& report) {
  const uint64_t term = state.volume_change_term();
  if (term == 0 || term < report.highest_term() || get_generation(term) != spec.generation()) return;
  // If two sequencers have used the term, 0 ends both.
  const bool is_reused = term == report.highest_term() && state.volume_change_term_id() != report.highest_term_id();
  report.set_highest_term(term);
  report.set_highest_term_id(is_reused ? 0 : state.volume_change_term_id());
}

Task<Result<bool>> wait_for_host_backlog(ReplicatedGroup& group, pb::StreamSpec stream, Gsn gsn) {
  const auto is_reporting = [](const auto& host) { return host.presence() != pb::SourceReport::PRESENCE_SILENT; };
  const HostSet other_hosts = list_other_hosts(*group.store.get_spec(), stream.host());
  Gsn committed_gsn;
  const MonotonicTime start_time = group.runtime.get_monotonic_time();
  MonotonicTime progress_time = start_time;
  // The last backlog that the host has reported since `start_time`. It remains valid during an outage of the host.
  uint64_t last_backlog_bytes = 0;
  MonotonicTime backlog_end_time = start_time;
  while (!group.copies.get_points().find_range_at_or_after(gsn, other_hosts)) {
    if (group.store.get_spec()->serving_site() != pb::SERVING_SITE_SOURCE) co_return false;
    const MonotonicTime now = group.runtime.get_monotonic_time();
    // The stream is ordered, so any later record follows every watermark up to `gsn`.
    const pb::StreamSummary* summary = group.copies.get_points().find_summary(stream.id());
    if (summary != nullptr && committed_gsn < gsn && from_proto(summary->highest_gsn()) > committed_gsn) {
      committed_gsn = from_proto(summary->highest_gsn());
      progress_time = now;
    }
    const bool is_backlog_optional = may_leave_backlog(*group.store.get_spec(), stream.id());
    const std::optional<ReportedBacklog> reported = find_reported_backlog(group.source, stream.id());
    if (reported && reported->host_report_time >= start_time && committed_gsn < gsn) {
      // The last batches can still be in transit, or a restarted host can still be loading them.
      if (reported->size_bytes == 0 && last_backlog_bytes != 0) backlog_end_time = now;
      last_backlog_bytes = reported->size_bytes;
    }
    const uint64_t unreported_bytes = is_backlog_optional ? 0 : last_backlog_bytes;
    const uint64_t backlog_bytes = committed_gsn >= gsn ? 0 : (reported ? reported->size_bytes : unreported_bytes);
    if (backlog_bytes == 0 && !list_pending_hosts(group.source, {stream.host()}, is_reporting).empty()) co_return false;
    MonotonicTime deadline = progress_time + kBacklogStallTimeout;
    if (backlog_bytes == 0)
      deadline = std::min(deadline, std::max(progress_time, backlog_end_time) + kLastPointTimeout);
    if (now >= deadline) {
      if (backlog_bytes == 0 || is_backlog_optional) co_return false;
      co_return make_error(
          ErrorCode::kFailedPrecondition,
          "host={0} has backlog_bytes={1} with earlier points of the volume, and has delivered none "
          "within timeout={2}; repeat the command when `group status` shows progress, or after `tidemark "
          "group pause {3}`, which gives those points up",
          stream.host(), backlog_bytes, format_duration(kBacklogStallTimeout), group.get_name());
    }
    co_await wait_for_signal(group.runtime, group.changed, deadline - now);
  }
  co_return true;
}

}  // namespace tidemark::coordinator
