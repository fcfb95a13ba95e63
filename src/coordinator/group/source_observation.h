// What a recovery coordinator knows of its group's source site.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"
#include "protocol/group.pb.h"
#include "protocol/spec_history.h"

namespace tidemark::coordinator {

// Only RecoveryCoordinator::exchange_state writes it.
struct SourceObservation {
  std::optional<pb::SourceReport> report;
  uint64_t spec_revision = 0;  // The one that the source site had stored when it built `report`.
  SpecVersion spec_version;    // The last that it has named. Its reports count only if etcd includes that.
  // When `report` arrived or, without one, when this coordinator started.
  MonotonicTime report_time;
  // When `report` can have been built, if that is known.
  std::optional<MonotonicTime> earliest_report_time;
  Duration extra_report_interval{};                          // By how much pacing may delay the next `report`.
  google::protobuf::Map<uint64_t, pb::Gsn> lost_write_gsns;  // See pb::ExchangeGroupState.
};

// Whether some host's report of a stream satisfies `predicate`.
template <std::predicate<const pb::HostReport::Stream&> Predicate>
bool has_stream_report(const SourceObservation& source, Predicate predicate) {
  return source.report && std::ranges::any_of(source.report->hosts(), [&](const pb::SourceReport::Host& host) {
           return std::ranges::any_of(host.report().streams(), predicate);
         });
}

inline bool is_stream_refused(const SourceObservation& source, uint64_t stream_id) {
  return has_stream_report(source, [stream_id](const pb::HostReport::Stream& stream) {
    return stream.id() == stream_id && stream.state() == pb::STREAM_STATE_REFUSED;
  });
}

}  // namespace tidemark::coordinator
