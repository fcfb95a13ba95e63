// Sends a group's source report to the recovery site, stores the report and specification that return, and derives the
// group's status from both reports.
#pragma once

#include "source/group_state.h"

namespace tidemark {

class ReportExchange {
 public:
  // `state` must outlive the exchange.
  explicit ReportExchange(SourceGroupState& state);

  // Waits briefly for a fresh report from the recovery site.
  Task<Result<Json>> get_status();

 private:
  Task<> exchange_reports();
  Task<Status> fail_on_peer_change();
  Task<Status> exchange_report();
  Versioned<pb::RecoveryReport> get_stored_report() const;
  Task<Status> store_report();
  Task<> store_reports();
  Task<Status> store_spec(pb::GroupSpec spec);
  Task<Status> restore_lost_mode();

  SourceGroupState& state_;
  uint64_t started_exchange_count_ = 0;
  uint64_t successful_exchange_number_ = 0;
  int64_t previous_reply_time_us_ = 0;
  MonotonicTime earliest_report_time_ = state_.start_time;  // When the recovery report can have been built.
  Semaphore report_mutex_;
  TaskScope tasks_;
};

}  // namespace tidemark
