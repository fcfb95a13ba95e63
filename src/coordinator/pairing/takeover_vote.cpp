#include "coordinator/pairing/takeover_vote.h"

#include "control/pairing/forced_takeover.h"
#include "protocol/pair_epoch.h"

namespace tidemark::coordinator {
namespace {

uint64_t choose_takeover_vote(const PairedDirection& paired, const pb::GroupSpec& spec,
                              const pb::CoordinatorState& state) {
  // A forced takeover, or one of version 0.6.0, is pending without a proposal.
  if (const uint64_t pending_id = paired.state->report().takeover_id(); pending_id != 0) return pending_id;
  const bool is_failing_over =
      !spec.pairing().is_standby() && (spec.serving_site() != pb::SERVING_SITE_SOURCE || state.has_failover());
  if (paired.state->proposed_takeover_id() != 0 && !is_failing_over) return paired.state->proposed_takeover_id();
  // An accepted takeover excludes a failover until this direction has demoted itself.
  const bool is_superseded = paired.state->is_active() && get_pair_epoch(paired.spec) > get_pair_epoch(spec);
  return is_superseded ? state.paired_takeover_id() : 0;
}

}  // namespace

void update_takeover_vote(const PairedDirection& paired, uint64_t reported_id, GroupDraft& draft) {
  // The reply is known to be current only with respect to the reported vote.
  if (draft.state->paired_takeover_id() != reported_id) return;
  if (const uint64_t takeover_id = choose_takeover_vote(paired, *draft.spec, *draft.state); takeover_id != reported_id)
    draft.state.edit_value().set_paired_takeover_id(takeover_id);
}

void adopt_forced_takeover(const StoredGroup& group, GroupDraft& draft) {
  const auto record = group.appliance.mirror.get_value<pb::AcceptTakeover>(kForcedTakeoverPrefix + group.get_name());
  draft.other_keys.conditions.push_back(record.get_condition());
  if (!record.exists()) return;
  draft.state.edit_value().set_paired_takeover_id(record->takeover_id());
  draft.other_keys.writes.push_back(make_delete(record.key));
}

Status check_no_paired_takeover(const pb::GroupSpec& spec, const pb::CoordinatorState& state) {
  if (state.paired_takeover_id() == 0 || !spec.has_pairing()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the hosts at this site serve group={} after `group takeover`, or that command is running; if it "
                    "has failed, start this site's appliances of both directions, and repeat the failover",
                    spec.name());
}

}  // namespace tidemark::coordinator
