#include "coordinator/status/failover_readiness.h"

#include "coordinator/archiving/archived_history.h"
#include "coordinator/pairing/roles.h"
#include "coordinator/spec_recovery.h"
#include "coordinator/workflows/partial_rollback.h"
#include "coordinator/workflows/possible_restore.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

// Below the time that `group list` waits for a status.
constexpr Duration kImportedHistoryTimeout = 2s;
constexpr Duration kImportedHistoryLifetime = 5s;

// Until its first failover, an imported group has points only in the archive.
bool is_imported(const pb::GroupSpec& spec) {
  return std::ranges::any_of(spec.former_archives(), &pb::ArchiveLocation::awaits_failover);
}

bool has_failover_point(RestorableGroup& group) {
  if (group.copies.get_points().find_latest_point()) return true;
  const auto& history = group.archive_reads.history;
  return is_imported(*group.store.get_spec()) && history && !history->get_last_point().gsn.is_zero();
}

}  // namespace

Task<> refresh_imported_history(RestorableGroup& group) {
  if (!is_imported(*group.store.get_spec())) co_return;
  if (!co_await run_with_timeout(group.runtime, kImportedHistoryTimeout,
                                 ArchivedHistory::load_history(group, {}, kImportedHistoryLifetime)))
    group.archive_reads.history = nullptr;
}

std::vector<std::string> list_failover_errors(RestorableGroup& group) {
  std::vector<std::string> errors;
  const Status etcd_status = group.appliance.heartbeat.check_writable();
  if (!etcd_status) {
    errors.push_back(fmt::format("the recovery site's etcd commits no writes; check its quorum and its quota ({})",
                                 etcd_status.error().message));
  }
  if (has_lost_spec_changes(group)) {
    errors.emplace_back(
        "the recovery site's etcd has lost changes of the group, as after a restore from a backup, and has not "
        "recovered them yet");
  }
  const auto spec = group.store.get_spec();
  if (std::ranges::count(group.appliance.router.get_remote_directory().deleted_group_ids(), spec->id()) != 0) {
    errors.emplace_back(
        "the recovery site lacks changes, as after a restore from a backup: this group was deleted since, and no host "
        "replicates to it; copy what you need from its points, delete it, and create any later group again");
  }
  HostSet hosts_without_primary;
  HostSet hosts_without_intact_copy;
  std::map<std::string, std::string> errors_by_primary;
  for (const pb::StreamSpec& stream : spec->streams()) {
    if (!is_required_at(stream, kMaximumGsn) || stream.is_excluded()) continue;
    if (!group.copies.is_served(stream.id())) {
      hosts_without_primary.insert(stream.host());
      continue;
    }
    const std::string primary = group.store.get_copy_set(stream.id())->primary();
    if (const std::string& error = group.copies.find_copy(stream.id(), primary)->failover_error(); !error.empty()) {
      errors_by_primary[primary] = error;
    } else if (group.copies.count_healthy_copies(stream.id()) == 0) {
      hosts_without_intact_copy.insert(stream.host());
    }
  }
  // Without a quorum, every primary would repeat the first error.
  if (!etcd_status) errors_by_primary.clear();
  for (const auto& [primary, error] : errors_by_primary) {
    errors.push_back(fmt::format("appliance={} has a primary copy, but {}", primary, error));
  }
  if (!hosts_without_primary.empty()) {
    errors.push_back(fmt::format("volumes of {} have no primary copy", format_names(hosts_without_primary)));
  }
  if (!hosts_without_intact_copy.empty()) {
    errors.push_back(fmt::format("volumes of {} have no intact copy", format_names(hosts_without_intact_copy)));
  }
  if (const Status status = check_space_for_undo(group); !status) errors.push_back(status.error().message);
  if (const Status status = check_current_final_cut_is_certain(group, {}); !status)
    errors.push_back(status.error().message);
  if (!has_failover_point(group)) errors.emplace_back("no offered point is known");
  if (spec->pairing().is_standby()) {
    errors.emplace_back("the recovery site has not learned that the hosts at the source site serve the group");
  } else if (const Status status = check_journal_is_current(group.get_snapshot(), {}); !status) {
    errors.push_back(status.error().message);
  }
  return errors;
}

}  // namespace tidemark::coordinator
