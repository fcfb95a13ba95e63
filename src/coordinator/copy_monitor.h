// Follows the copies of a group's streams on the recovery appliances, and keeps the offered points current.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/pacing.h"
#include "coordinator/group_store.h"
#include "coordinator/points/offered_points.h"
#include "coordinator/retention/catch_up_pacer.h"
#include "coordinator/retention/log_budget.h"
#include "coordinator/retention/trim_plan.h"

namespace tidemark::coordinator {

using CopyReport = pb::WatchCopies::Reply::Copy;

inline uint64_t get_stored_bytes(const CopyReport& copy) {
  return copy.log_bytes() + copy.replica_bytes() + copy.pin_bytes();
}

class CopyMonitor {
 public:
  struct ApplianceReport {
    pb::WatchCopies::Reply reply;  // The summaries that it had are present but empty.
    std::map<StreamId, int> copy_indexes;
    MonotonicTime arrival_time;
    Duration disk_full_duration{};  // Since the first of the consecutive reports with is_disk_full.
  };

  // Notifies `changed` after every report, and records the writes and faults that it shows in `activity`.
  CopyMonitor(ApplianceContext& appliance, GroupStore& store, Signal& changed, ActivityTracker& activity);

  // The result agrees with the store's current values until the caller suspends.
  const OfferedPoints& get_points();
  // The time since the newest offered point advanced, or nullopt until this monitor has seen it advance.
  std::optional<Duration> get_point_age() const;
  // Returns the newest offered GSN, with this appliance's time at which it arrived, or zero if that is unknown.
  Point get_latest_arrival() const;

  // These two return nullptr if the appliance is down or has not answered the last request.
  const ApplianceReport* find_report(const std::string& appliance) const;
  const CopyReport* find_copy(StreamId stream_id, const std::string& appliance) const;
  // The appliances that hold or should hold a copy.
  const std::set<std::string>& get_appliances() const { return appliances_; }
  // Counts the copies that are up, reconciled and in the stream's in-sync set.
  size_t count_healthy_copies(StreamId stream_id) const;
  // Whether the stream's primary is up and reconciled.
  bool is_served(StreamId stream_id) const;
  JournalFootprint get_footprint() const;
  // Samples the coverage, and returns pb::RecoveryReport::send_horizon.
  std::optional<Gsn> update_send_horizon();

  // Waits until no stream outside `excluded_hosts` is unknown; kUnavailable names the hosts of those that still are.
  Task<Status> wait_for_summaries(HostSet excluded_hosts, Duration timeout);
  // On success, the summaries of `stream_ids` include every batch that was committed before the call.
  Task<Status> refresh_summaries(std::vector<StreamId> stream_ids);
  // Returns a report that `appliance` has built after the call. A stored report can be several seconds old.
  Task<Result<pb::WatchCopies::Reply>> fetch_current_report(std::string appliance) {
    return fetch_report(std::move(appliance), 0, Duration::zero());
  }
  // No further point becomes offered while the reservation is held.
  Task<Semaphore::Reservation> freeze_points() { return apply_mutex_.acquire(); }

  // Sets the delay between an appliance's reports, within fixed bounds.
  void set_poll_delay(double seconds);

 private:
  struct StreamUsage {
    uint64_t log_bytes = 0;
    std::vector<LogSegment> segments;
  };

  Task<> follow_placement();
  Task<> watch_appliance(std::string appliance);
  Task<Result<pb::WatchCopies::Reply>> fetch_report(std::string appliance, uint64_t known_version, Duration hold);
  Task<Result<pb::WatchCopies::Reply>> call_after_activation(RpcCaller& route, pb::WatchCopies request);
  // Compares `reply` with the appliance's stored report and with the applied summaries.
  bool has_activity(const std::string& appliance, const pb::WatchCopies::Reply& reply) const;
  Task<> apply_summaries(const pb::WatchCopies& request, const pb::WatchCopies::Reply& reply);
  Task<> adopt_new_histories(const pb::WatchCopies::Reply& reply);
  bool has_adopted_history(const CopyReport& copy) const;
  bool is_from_current_primary(const CopyReport& copy) const;
  // `reply` replaces the appliance's stored report, and is empty if the request has failed.
  void update_log_budget(const std::string& appliance, const pb::WatchCopies::Reply& reply);
  void store_report(const std::string& appliance, pb::WatchCopies::Reply reply);

  ApplianceContext& appliance_;
  GroupStore& store_;
  Signal& changed_;
  ActivityTracker& activity_;
  OfferedPoints points_;
  LogBudget log_budget_;
  CatchUpPacer catch_up_pacer_;
  int64_t spec_revision_ = -1;
  int64_t state_revision_ = -1;
  int64_t retention_revision_ = -1;
  std::optional<Gsn> latest_gsn_;
  std::optional<MonotonicTime> point_advance_time_;
  std::set<std::string> appliances_;
  std::set<std::string> reporting_appliances_;  // Also the reachable ones that still store an earlier copy.
  std::set<std::string> watched_appliances_;
  std::map<std::string, ApplianceReport> reports_;
  std::map<StreamId, StreamUsage> usages_;  // From each stream's last known primary.
  std::map<StreamId, uint64_t> views_;      // Of each stream's last summary.
  Duration poll_delay_;
  Semaphore apply_mutex_;
  TaskScope tasks_;
};

}  // namespace tidemark::coordinator
