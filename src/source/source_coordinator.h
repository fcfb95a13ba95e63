// The source site's coordinator of one group: it keeps the term current, sequences, and covers for stopped hosts.
#pragma once

#include <map>
#include <string>

#include "source/coverage_proxy.h"
#include "source/report_exchange.h"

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
  Task<Result<Json>> get_status() { return reports_.get_status(); }
  Task<Result<Json>> set_mode(AdminRequest request);

 private:
  Task<> maintain_term();
  bool needs_new_term() const;
  Task<Status> commit_new_term();
  Task<> maintain_proxies();

  SourceGroupState state_;
  ReportExchange reports_{state_};
  std::map<std::string, CoverageProxy> proxies_;
  TaskScope tasks_;
};

}  // namespace tidemark
