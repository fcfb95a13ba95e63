// The source coordinator's side of a paired group: it passes the other direction's follow orders to the standby hosts,
// returns their progress, and commits their activation. See docs/internals/switchover.md.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "protocol/pairing.pb.h"
#include "source/group_state.h"

namespace tidemark {

class PairLink {
 public:
  // `state` must outlive the link.
  explicit PairLink(SourceGroupState& state);

  Task<ReplyResult<pb::ExchangePairState>> exchange_state(pb::ExchangePairState request);
  Task<ReplyResult<pb::FollowPairedJournal>> serve_standby_host(std::string host, pb::FollowPairedJournal request);
  // Returns a summary that the other direction has sent after the call, or kUnavailable. Unless
  // `proposed_takeover_id` is 0, the summary has the journal's vote for that takeover, or is_failed_over.
  Task<Result<pb::ExchangePairState::Summary>> fetch_summary(uint64_t proposed_takeover_id = 0);
  // A proposed takeover is withdrawn once nobody holds this.
  Semaphore& get_takeover_mutex() { return takeover_mutex_; }

 private:
  struct HostProgress {
    uint64_t process_id = 0;  // Of the host's attachment at that time.
    google::protobuf::RepeatedPtrField<pb::FollowPairedJournal::Volume> volumes;
  };

  void accept_order(const pb::ExchangePairState& request);
  std::optional<MonotonicTime> find_first_activation_time() const;
  pb::ExchangePairState::Reply build_reply() const;
  pb::FollowPairedJournal::Reply build_host_reply(const std::string& host) const;
  Task<> withdraw_abandoned_proposals();
  Task<> restore_group_at_empty_site();

  SourceGroupState& state_;
  pb::FollowOrder order_;
  int64_t order_revision_ = 0;
  pb::ExchangePairState::Summary summary_;
  MonotonicTime order_time_ = MonotonicTime::min();
  Signal order_received_;
  // By pair epoch and host: it has served since then.
  std::map<uint32_t, std::map<std::string, MonotonicTime>> activation_times_;
  std::map<std::string, HostProgress> progress_;
  Semaphore takeover_mutex_;
  TaskScope tasks_;
};

// Forwards the other direction's requests to create and delete a standby group to the recovery site.
void add_standby_group_forwarding(ApplianceContext& context);

}  // namespace tidemark
