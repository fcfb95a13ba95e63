// Turns what an operator names, a WHEN or "now", into an offered point.
#pragma once

#include <string>

#include "coordinator/group/restorable_group.h"
#include "coordinator/points/image_cut.h"
#include "coordinator/points/time_resolution.h"

namespace tidemark::coordinator {

// The time that an operation waits for a stream's primary copy.
inline constexpr Duration kCopyTimeout = 15s;

// `when` is "latest", a point, a bookmark name, an RFC 3339 time or "DURATION ago". The point may be trimmed as soon as
// the caller suspends, so a transaction that pins it calls select_cut. "latest" fails with kPointNotOffered if its
// point precedes the last change of sites, because the other direction can then have newer ones.
Task<Result<ResolvedPoint>> resolve_point(RestorableGroup& group, std::string when, HostSet excluded_hosts);
// As resolve_point, without that check. A failover can extend such a point; see check_journal_is_current.
Task<Result<ResolvedPoint>> resolve_failover_point(RestorableGroup& group, std::string when, HostSet excluded_hosts);

// Whether `gsn` precedes the last change of sites, so that the other direction can have newer content.
bool precedes_site_change(Gsn gsn, const pb::GroupSpec& spec);

// Returns the cut of a resolved point, or kPointNotOffered.
Result<ImageCut> select_cut(RestorableGroup& group, const GroupDraft& draft, Point point,
                            const HostSet& excluded_hosts = {});

// Whether a transaction may have failed with `error` because trimming has left its resolved point only in the archive.
bool may_be_archived(const RestorableGroup& group, const Error& error);

// `result` is that of a transaction that pins the resolved point `gsn`. If may_be_archived holds for it, resolves `gsn`
// again, which reserves the archived cut and can wait for an upload, and returns the result of `retry` instead.
template <typename T, typename Retry>
Task<Result<T>> retry_if_archived(RestorableGroup& group, Result<T> result, Gsn gsn, HostSet excluded_hosts,
                                  Retry retry) {
  if (result || !may_be_archived(group, result.error())) co_return result;
  CO_RETURN_IF_ERROR(co_await resolve_point(group, format_gsn(gsn), std::move(excluded_hosts)));
  co_return co_await retry();
}

// Returns an offered point that holds every write acknowledged before the call, or kTimeout. If `*grant` has a value,
// the point holds those before that grant instead, and is its point if that is offered. After kTimeout, `*grant` is the
// one whose point can still be offered, if any.
Task<Result<Point>> capture_point(JournaledGroup& group, HostSet excluded_hosts, Duration timeout,
                                  std::optional<pb::RequestGrant::Reply>* grant = nullptr);
// `point.current` at the recovery site.
Task<Result<Json>> grant_failed_over_point(StoredGroup& group, AdminRequest request);

// Returns by how much the interval of the group's idle watermarks exceeds the minimum, at the serving site.
Duration get_idle_watermark_delay(const ReplicatedGroup& group);
// Makes the streams of an idle group send a watermark now, unless the sequencer is unreachable.
Task<> request_watermark_round(StoredGroup& group);

// Returns the labels that each of `stream_ids` has around the key of `request`.
Task<Result<std::vector<Point>>> find_labels(ApplianceContext& appliance, pb::FindLabel request,
                                             std::vector<StreamId> stream_ids);

// Returns the `point` and `time` fields of a result.
Json describe_point(Point point);
Json describe_point(const ResolvedPoint& resolved);
// Adds the warning and `earlier_by_seconds`, if `resolved` has them.
void add_resolution_fields(Json& result, const ResolvedPoint& resolved);

}  // namespace tidemark::coordinator
