#include "coordinator/workflows/host_progress.h"

#include "protocol/group_spec.h"

namespace tidemark::coordinator {

HostSet list_pending_hosts(const SourceObservation& source, HostSet hosts, const HostPredicate& is_done) {
  if (!source.report) return hosts;
  for (const pb::SourceReport::Host& host : source.report->hosts()) {
    if (is_done(host)) hosts.erase(host.name());
  }
  return hosts;
}

bool has_refused_stream(const pb::HostReport& report) {
  return std::ranges::count(report.streams(), pb::STREAM_STATE_REFUSED, &pb::HostReport::Stream::state) != 0;
}

std::map<StreamId, std::string> list_refused_streams(const SourceObservation& source, const pb::GroupSpec& spec,
                                                     const HostSet& excluded_hosts) {
  std::map<StreamId, std::string> problems;
  if (!source.report) return problems;
  for (const pb::SourceReport::Host& host : source.report->hosts()) {
    if (host.presence() != pb::SourceReport::PRESENCE_ATTACHED) continue;
    for (const pb::HostReport::Stream& report : host.report().streams()) {
      const pb::StreamSpec* stream = find_stream(spec, report.id());
      if (report.state() == pb::STREAM_STATE_REFUSED && stream != nullptr && is_active(*stream) &&
          !stream->is_joining() && !excluded_hosts.contains(stream->host()))
        problems[stream->id()] = fmt::format("host={}: {}", stream->host(), report.problem());
    }
  }
  return problems;
}

HostSet list_hosts_without_spec(const SourceObservation& source, HostSet hosts, uint64_t spec_revision) {
  return list_pending_hosts(source, std::move(hosts), [&](const pb::SourceReport::Host& host) {
    // A stopped host starts with the source site's specification.
    return host.report().spec_revision() >= spec_revision ||
           (host.presence() == pb::SourceReport::PRESENCE_DETACHED && source.spec_revision >= spec_revision);
  });
}

Task<HostSet> wait_for_hosts_to_apply_spec(ReplicatedGroup& group, HostSet hosts, Duration timeout) {
  const uint64_t revision = group.store.get_spec()->revision();
  co_await wait_until(group.runtime, group.changed, timeout, [&] {
    hosts = list_hosts_without_spec(group.source, hosts, revision);
    return hosts.empty();
  });
  co_return hosts;
}

uint64_t sum_unreplicated_bytes(const SourceObservation& source, const std::set<StreamId>& stream_ids) {
  uint64_t total_bytes = 0;
  if (!source.report) return total_bytes;
  for (const pb::SourceReport::Host& host : source.report->hosts()) {
    for (const pb::HostReport::Stream& stream : host.report().streams()) {
      if (stream_ids.contains(stream.id())) total_bytes += stream.buffered_bytes() + stream.resync_remaining_bytes();
    }
  }
  return total_bytes;
}

pb::HostReport::RestoreProgress sum_restore_progress(const SourceObservation& source, const pb::GroupSpec& spec) {
  pb::HostReport::RestoreProgress total;
  if (!source.report) return total;
  for (const pb::SourceReport::Host& host : source.report->hosts()) {
    const pb::HostReport::RestoreProgress& progress = host.report().restore();
    if (progress.id() != spec.restore().id()) continue;
    total.set_transferred_bytes(total.transferred_bytes() + progress.transferred_bytes());
    total.set_remaining_bytes(total.remaining_bytes() + progress.remaining_bytes());
    total.set_saved_bytes(total.saved_bytes() + progress.saved_bytes());
  }
  return total;
}

}  // namespace tidemark::coordinator
