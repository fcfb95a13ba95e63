// The source site's coordinator of one group: it keeps the term current, sequences, and covers for stopped hosts.
#pragma once

#include <map>
#include <string>

#include "sequencer/grant_table.h"
#include "source/attachment_queue.h"
#include "source/coverage_proxy.h"
#include "source/pair_link.h"
#include "source/report_exchange.h"
#include "source/sequencer_transfers.h"

namespace tidemark {

class SourceCoordinator : public GroupCoordinator {
 public:
  SourceCoordinator(ApplianceContext& context, Leadership leadership, GrantTable& grant_table,
                    WatermarkBudget& watermark_budget, SequencerTransfers& transfers);
  ~SourceCoordinator() override;

  SourceGroupState& get_state() { return state_; }
  AttachmentQueue& get_attachment_queue() { return attachment_queue_; }
  PairLink& get_pair_link() { return pair_link_; }
  // Tasks that use the coordinator across a suspension run in this scope.
  TaskScope& get_scope() { return tasks_; }

  bool has_host(const std::string& host) const;
  void offer_sequencer() { transfers_.offer_sequencer(state_.leadership.group, replace_sequencer(nullptr)); }
  // The grant table answers the host's later requests.
  Task<ReplyResult<pb::RequestGrant>> grant_to_host(pb::RequestGrant request, std::string host);
  // Also reaches a self-sequenced host.
  Task<ReplyResult<pb::RequestGrant>> request_grant(pb::RequestGrant request);
  Task<ReplyResult<pb::WaitForActivity>> wait_for_activity(pb::WaitForActivity request);
  Task<Result<Json>> get_status() { return reports_.get_status(); }
  Task<Result<Json>> set_mode(AdminRequest request);
  Task<Status> check_successor(std::string address) override;
  uint64_t count_granted_gsns() override { return state_.sequencer ? state_.sequencer->count_granted_gsns() : 0; }

 private:
  bool is_steady() override;
  ReplyResult<pb::RequestGrant> grant_locally(const pb::RequestGrant& request);
  // Returns the previous one.
  std::unique_ptr<Sequencer> replace_sequencer(std::unique_ptr<Sequencer> sequencer);
  Task<> continue_term();
  // Until the previous coordinator's sequencer has arrived or is given up, a refusal would end the hosts' ranges.
  Task<> wait_for_transfer();
  Task<> maintain_grant_table();
  Task<> maintain_pacing();
  Task<> maintain_term();
  bool needs_new_term() const;
  Task<Status> commit_new_term();
  Task<> maintain_proxies();

  GrantTable& grant_table_;
  WatermarkBudget& watermark_budget_;
  SequencerTransfers& transfers_;
  bool is_awaiting_transfer_ = true;
  Signal transfer_ended_;
  int64_t budgeted_stream_count_ = 0;
  SourceGroupState state_;
  AttachmentQueue attachment_queue_{state_};
  ReportExchange reports_{state_};
  PairLink pair_link_{state_};
  std::map<std::string, CoverageProxy> proxies_;
  TaskScope tasks_;
};

}  // namespace tidemark
