// What the parts of one group's coordinator share.
#pragma once

#include <optional>

#include "coordinator/copy_monitor.h"
#include "coordinator/group_store.h"
#include "coordinator/retention/journal_size_estimator.h"
#include "protocol/spec_history.h"

namespace tidemark::coordinator {

// Outlives every task that refers to it.
struct GroupContext {
  GroupContext(ApplianceContext& appliance, Leadership leadership)
      : appliance(appliance), runtime(appliance.runtime), store(appliance, std::move(leadership)) {}

  const std::string& get_name() const { return store.get_group_name(); }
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
  std::optional<MonotonicTime> disk_exhaustion_time;  // Since when maintenance has found an appliance out of space.
  JournalSizeEstimator journal_size_estimator;
  CopyMonitor copies{appliance, store, changed};
};

}  // namespace tidemark::coordinator
