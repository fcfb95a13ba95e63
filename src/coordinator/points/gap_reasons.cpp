#include "coordinator/points/gap_reasons.h"

#include <fmt/format.h>

#include <vector>

namespace tidemark::coordinator {
namespace {

std::string format_gap_reason(pb::GapReason reason, const HostSet& hosts) {
  const auto name_hosts = [&](std::string_view text) { return fmt::format("{} on {}", text, format_names(hosts)); };
  switch (reason) {
    case pb::GAP_REASON_INITIAL_COPY:
      return name_hosts("initial copy");
    case pb::GAP_REASON_OVERFLOW:
      return name_hosts("buffer overflow and resync");
    case pb::GAP_REASON_SPILL_DISCARDED:
      return name_hosts("discarded spill and resync");
    case pb::GAP_REASON_GRANT_TIMEOUT:
      return name_hosts("sequencer timeout");
    case pb::GAP_REASON_TERM_CHANGE:
      return "sequencer change";
    case pb::GAP_REASON_HOST_CRASH:
      return name_hosts("splitter crash and resync");
    case pb::GAP_REASON_CACHE_LOSS:
    case pb::GAP_REASON_REPLACED_BLOCKS:
      return name_hosts("loss of cached writes and resync");
    case pb::GAP_REASON_HOST_RESTART:
      return name_hosts("splitter restart");
    case pb::GAP_REASON_LOCAL_WRITE_ERROR:
      return name_hosts("local write error and resync");
    case pb::GAP_REASON_PAUSED:
      return "replication paused";
    case pb::GAP_REASON_ROLLBACK:
      return "rollback";
    case pb::GAP_REASON_FAILOVER:
      return "failover";
    case pb::GAP_REASON_FAILBACK:
      return "failback";
    case pb::GAP_REASON_SWITCHOVER:
      return "switchover";
    case pb::GAP_REASON_HOST_STOPPED:
      return name_hosts("splitter stop");
    case pb::GAP_REASON_VERIFY_MISMATCH:
      return name_hosts("verify mismatch and resync");
    case pb::GAP_REASON_LOST_BLOCKS:
      return name_hosts("resync of lost blocks");
    case pb::GAP_REASON_COPY_CHANGE:
      return "change of primary copy";
    default:
      return name_hosts("interruption");
  }
}

}  // namespace

std::string format_gap_reasons(const std::map<pb::GapReason, HostSet>& hosts_by_reason) {
  if (hosts_by_reason.empty()) return "change of the group's volumes";
  std::vector<std::string> descriptions;
  descriptions.reserve(hosts_by_reason.size());
  for (const auto& [reason, hosts] : hosts_by_reason) descriptions.push_back(format_gap_reason(reason, hosts));
  return fmt::to_string(fmt::join(descriptions, "; "));
}

}  // namespace tidemark::coordinator
