// The source site's coordinator of one group: it keeps the term current, sequences, and exchanges reports with the
// recovery site.
#pragma once

#include <map>
#include <string>

#include "source/coverage_proxy.h"
#include "source/group_state.h"

namespace tidemark {

class SourceCoordinator : public GroupCoordinator {
 public:
  SourceCoordinator(ApplianceContext& context, Leadership leadership);

  SourceGroupState& get_state() { return state_; }
  // Tasks that use the coordinator across a suspension run in this scope.
  TaskScope& get_scope() { return tasks_; }

  // Never suspends.
  ReplyResult<pb::RequestGrant> grant_locally(const pb::RequestGrant& request);
  // Also reaches a self-sequenced host.
  Task<ReplyResult<pb::RequestGrant>> request_grant(pb::RequestGrant request);
  Task<Result<Json>> get_status();
  Task<Result<Json>> set_mode(AdminRequest request);

 private:
  Task<> maintain_term();
  bool needs_new_term() const;
  Task<Status> commit_new_term();
  Task<> maintain_proxies();
  Task<> exchange_reports();
  Task<Status> fail_on_peer_change();
  Task<Status> exchange_report();
  Versioned<pb::RecoveryReport> get_stored_report() const;
  Task<Status> store_report();
  Task<> store_reports();
  Task<Status> store_spec(pb::GroupSpec spec);

  SourceGroupState state_;
  uint64_t started_exchange_count_ = 0;
  uint64_t successful_exchange_number_ = 0;
  int64_t previous_reply_time_us_ = 0;
  MonotonicTime earliest_report_time_ = state_.start_time;  // When the recovery report can have been built.
  bool is_exchange_requested_ = false;
  Signal exchange_requested_;
  std::map<std::string, CoverageProxy> proxies_;
  Semaphore report_mutex_;
  TaskScope tasks_;
};

}  // namespace tidemark
