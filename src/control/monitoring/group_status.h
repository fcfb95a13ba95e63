// The result of `group status`, which both sites derive from the same two reports.
#pragma once

#include <optional>

#include "control/admin/admin_request.h"
#include "protocol/group.pb.h"

namespace tidemark {

struct GroupObservation {
  Site site = Site::kSource;  // The observer.
  std::optional<pb::SourceReport> source;
  std::optional<pb::RecoveryReport> recovery;
  // The time since the other site's report arrived or, without one, since this coordinator started.
  Duration remote_silence{};
  // An upper bound on the age of that report, which may have waited in the link or for a suspended process. The
  // recovery site has none for a report that follows no reply of its coordinator.
  std::optional<Duration> remote_report_age = Duration::zero();
  std::optional<std::string> remote_version_mismatch;  // See version_mismatch.h.
  Duration extra_report_interval{};  // By how much control/pacing.h may delay the other site's next report.
  Duration details_age{};            // By how much the details_json of `recovery` is older than its other fields.
};

std::string_view get_presence_name(pb::SourceReport::Presence presence);

Json build_group_status(const pb::GroupSpec& spec, const GroupObservation& observation);

// Returns the hosts whose required streams have no committed sync session of `session_revision`.
std::vector<std::string> list_hosts_without_sync(const pb::GroupSpec& spec, const pb::RecoveryReport& recovery,
                                                 uint32_t session_revision);

}  // namespace tidemark
