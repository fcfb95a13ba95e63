// Sends a group's source report to the recovery site, stores the report and specification that return, and derives the
// group's status from both reports.
#pragma once

#include "source/group_state.h"
#include "source/reported_writes.h"

namespace tidemark {

// Whether a host has writes that the latest point lacks, or has changed its state since its `previous` report.
bool has_host_activity(const pb::HostReport& previous, const pb::HostReport& current);

class ReportExchange {
 public:
  // `state` must outlive the exchange.
  explicit ReportExchange(SourceGroupState& state);

  // Waits briefly for a fresh report from the recovery site.
  Task<Result<Json>> get_status();

 private:
  Task<> exchange_reports();
  Task<> wait_for_next_exchange(int idle_factor);
  Task<> follow_key_changes();
  Task<Status> fail_on_peer_change();
  pb::ExchangeGroupState build_request();
  void merge_report(pb::RecoveryReport report);
  Task<Status> exchange_report();
  Versioned<pb::RecoveryReport> get_stored_report() const;
  bool has_unstored_progress() const;
  bool has_unstored_point() const;
  Task<Status> store_report();
  Task<> store_reports();
  Task<> store_point_during_outages();
  Task<> store_reported_writes();
  Task<Status> store_spec(pb::GroupSpec spec);
  Task<Status> restore_lost_mode();

  SourceGroupState& state_;
  uint64_t started_exchange_count_ = 0;
  uint64_t successful_exchange_number_ = 0;
  bool has_failed_exchange_ = false;  // The last one that has ended.
  int64_t previous_reply_time_us_ = 0;
  MonotonicTime earliest_report_time_ = state_.start_time;  // When the recovery report can have been built.
  std::optional<MonotonicTime> details_time_;               // When the report's details_json arrived.
  uint64_t status_exchange_number_ = 0;  // Of the first exchange after the last request for the status.
  size_t attached_host_count_ = 0;       // In the last source report.
  WriteGsns lost_write_gsns_;            // See pb::ExchangeGroupState.
  Semaphore report_mutex_;
  TaskScope tasks_;
};

}  // namespace tidemark
