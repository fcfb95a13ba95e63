// `group takeover` resumes production on this site's disks without the other site.
//
// It commits pb::OrderingRecord::takeover_id. The hosts then serve without GSNs or epochs, so the takeover uses no
// generation. It is pending until the recovery coordinator stores the identifier in the specification, which either
// keeps the hosts' writes or fences them again; see coordinator/pairing/site_conflict.h.
#pragma once

#include "source/pair_link.h"

namespace tidemark {

Task<Result<CommandPlan>> describe_takeover_plan(SourceGroupState& state, PairLink& link, AdminRequest request);
Task<Result<Json>> take_over_group(SourceGroupState& state, PairLink& link, AdminRequest request);

// Commits a host's pending takeover again if etcd has lost it. Otherwise no site would ever resolve it.
Task<Status> restore_lost_takeover(SourceGroupState& state, uint64_t takeover_id);

}  // namespace tidemark
