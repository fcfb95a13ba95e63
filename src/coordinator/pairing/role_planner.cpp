#include "coordinator/pairing/role_planner.h"

namespace tidemark::coordinator {
namespace {

bool is_superseded(const RoleFacts& facts) { return facts.paired_active_epoch > facts.epoch; }

// Whether this site may have writes that the hosts lack.
bool has_served_since_hosts(const RoleFacts& facts) {
  if (is_superseded(facts)) return true;
  if (facts.is_standby) return !facts.is_activated;
  return facts.serving_site != pb::SERVING_SITE_SOURCE && facts.has_journal_writes;
}

// kRecordActivation suffices for a standby of the hosts' epoch that has not fenced them.
bool has_lost_activation(const RoleFacts& facts) {
  if (facts.host_active_epoch < facts.epoch || facts.paired_active_epoch > facts.host_active_epoch) return false;
  return facts.host_active_epoch > facts.epoch || (facts.is_standby && facts.serving_site != pb::SERVING_SITE_SOURCE);
}

}  // namespace

bool has_site_conflict(const RoleFacts& facts) {
  return facts.has_late_writes || (facts.has_takeover && has_served_since_hosts(facts));
}

RoleStep plan_role_step(const RoleFacts& facts) {
  using enum RoleStep;
  if (has_lost_activation(facts)) return kAdoptActiveHosts;
  // The other site may have a later specification, which a demotion would override. Only exports must end before that.
  if (is_superseded(facts))
    return facts.awaits_source_spec && facts.serving_site != pb::SERVING_SITE_RECOVERY ? kNone : kDemote;
  if (facts.is_standby && !facts.is_activated && facts.are_hosts_ahead) return kAdoptStandbyHosts;
  if (has_site_conflict(facts)) return kNone;
  if (facts.has_takeover) return kAcceptTakeover;
  if (!facts.is_standby) return kNone;
  if (facts.is_activated) return kRecordActivation;
  // Until the other direction offers a point, the hosts' disks are the only consistent image at their site.
  const bool may_overwrite_hosts = facts.paired_active_epoch == facts.epoch - 1 && facts.has_paired_point;
  const bool needs_restore = facts.serving_site == pb::SERVING_SITE_NONE && !facts.has_workflow;
  return needs_restore && facts.are_hosts_fenced && may_overwrite_hosts ? kRestoreHosts : kNone;
}

}  // namespace tidemark::coordinator
