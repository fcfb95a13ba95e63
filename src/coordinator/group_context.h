// What the parts of one group's coordinator share.
#pragma once

#include <optional>

#include "coordinator/archiving/archive_progress.h"
#include "coordinator/archiving/archive_reads.h"
#include "coordinator/copy_monitor.h"
#include "coordinator/group_snapshot.h"
#include "coordinator/group_store.h"
#include "coordinator/pairing/paired_direction.h"
#include "coordinator/retention/journal_size_estimator.h"
#include "protocol/group_lock.h"
#include "protocol/spec_history.h"

namespace tidemark::coordinator {

// Outlives every task that refers to it.
struct GroupContext {
  GroupContext(ApplianceContext& appliance, Leadership leadership)
      : appliance(appliance), runtime(appliance.runtime), store(appliance, std::move(leadership)) {}

  const std::string& get_name() const { return store.get_group_name(); }
  GroupSnapshot get_snapshot() {
    return {*store.get_spec(), *store.get_state(), *store.get_retention(), copies.get_points()};
  }
  GroupSnapshot get_snapshot(const GroupDraft& draft) {
    return {*draft.spec, *draft.state, *draft.retention, copies.get_points()};
  }
  Status check_unlocked(std::string_view action) const {
    return check_group_is_unlocked(*store.get_spec(), runtime.get_wall_time(), action);
  }
  void record_event(std::string kind, std::string message) const {
    appliance.events.record_event(get_name(), std::move(kind), std::move(message));
  }

  ApplianceContext& appliance;
  Runtime& runtime;
  GroupStore store;
  // Notified after each report from a copy or from the source site.
  Signal changed;
  std::optional<pb::SourceReport> source_report;
  uint64_t source_spec_revision = 0;  // The one that the source site had stored when it built `source_report`.
  SpecVersion source_spec_version;    // The last that it has named. Its reports count only if etcd includes that.
  // When `source_report` arrived or, without one, when this coordinator started.
  MonotonicTime source_report_time = runtime.get_monotonic_time();
  // When `source_report` can have been built, if that is known.
  std::optional<MonotonicTime> earliest_source_report_time;
  std::optional<MonotonicTime> disk_exhaustion_time;  // Since when maintenance has found an appliance out of space.
  JournalSizeEstimator journal_size_estimator;
  ArchiveProgress archive;
  PairedDirection paired;
  ArchiveReads archive_reads;
  Duration extra_report_interval{};  // By how much pacing may delay the next `source_report`.
  ActivityTracker activity{appliance, store.get_group_id()};
  CopyMonitor copies{appliance, store, changed, activity};
};

}  // namespace tidemark::coordinator
