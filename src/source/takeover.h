// `group takeover` resumes production on this site's disks without the other site.
//
// It first commits pb::OrderingRecord::proposed_takeover_id. The hosts stop overwriting their disks and report whether
// those are intact, and the other direction's journal at this site stores that it will not fail over. Unless all agree,
// the proposal is withdrawn. Otherwise it becomes pb::OrderingRecord::takeover_id.
//
// The hosts then serve without GSNs or epochs, so the takeover uses no
// generation. It is pending until the recovery coordinator stores the identifier in the specification, which either
// keeps the hosts' writes or fences them again; see coordinator/pairing/site_conflict.h.
#pragma once

#include "source/pair_link.h"

namespace tidemark {

Task<Result<CommandPlan>> describe_takeover_plan(SourceGroupState& state, PairLink& link, AdminRequest request);
Task<Result<Json>> take_over_group(SourceGroupState& state, PairLink& link, AdminRequest request);

// The caller must hold PairLink::get_takeover_mutex.
Task<Status> withdraw_takeover_proposal(SourceGroupState& state);

// Commits a host's pending takeover again if etcd has lost it. Otherwise no site would ever resolve it.
Task<Status> restore_lost_takeover(SourceGroupState& state, uint64_t takeover_id);

}  // namespace tidemark
