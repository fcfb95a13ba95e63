#include "coordinator/pairing/lost_switchover.h"

#include "coordinator/pairing/follow_targets.h"
#include "coordinator/pairing/roles.h"
#include "coordinator/pairing/site_conflict.h"
#include "coordinator/spec_recovery.h"
#include "protocol/pair_epoch.h"

namespace tidemark::coordinator {
namespace {

// Returns the report of the host with the latest specification, and of an activated one among those. It is empty while
// the source site has a later specification, which takes precedence.
pb::HostReport select_newest_host_report(const ReplicatedGroup& group) {
  if (!group.source.report || group.source.report->hosts().empty() || has_lost_spec_changes(group)) return {};
  const auto get_rank = [](const pb::SourceReport::Host& host) {
    return std::tuple(host.report().generation(), host.report().active_pair_epoch(),
                      host.report().minimum_spec_revision());
  };
  return std::ranges::max_element(group.source.report->hosts(), {}, get_rank)->report();
}

// The draft's generation and revision then exceed the host's, so it accepts the specification.
void advance_past_host(GroupDraft& draft, const pb::HostReport& host) {
  pb::GroupSpec& spec = draft.spec.edit_value();
  spec.set_revision(std::max(spec.revision(), host.minimum_spec_revision()));
  spec.set_generation(std::max(spec.generation(), host.generation()));
  spec.set_generation(draft.get_next_generation());
  if (host.fenced_generation() != 0) spec.set_serving_site(pb::SERVING_SITE_NONE);
}

}  // namespace

void add_host_role_facts(const ReplicatedGroup& group, RoleFacts& facts) {
  const auto spec = group.store.get_spec();
  const pb::HostReport host = select_newest_host_report(group);
  facts.host_active_epoch = find_current_active_epoch(host);
  facts.are_hosts_ahead = host.generation() > spec->generation() || host.minimum_spec_revision() > spec->revision();
}

Task<Status> adopt_active_hosts(ReplicatedGroup& group) {
  const pb::HostReport host = select_newest_host_report(group);
  if (find_current_active_epoch(host) < get_pair_epoch(*group.store.get_spec()))
    co_return make_error(ErrorCode::kConflict, "the role of group={} has changed", group.get_name());
  CO_RETURN_IF_ERROR(co_await resume_production(group, [&](GroupDraft& draft) {
    advance_past_host(draft, host);
    if (draft.spec->has_pairing()) restart_following(draft, group.runtime.generate_random());
  }));
  group.record_event("specification_recovered",
                     "both sites had lost a switchover, and the group has its hosts' role again; repeat any change of "
                     "its volumes or settings since the backup");
  co_return Status();
}

void adopt_standby_hosts(const ReplicatedGroup& group, GroupDraft& draft) {
  demote_direction(draft, get_pair_epoch(*draft.spec), draft.spec->serving_site() == pb::SERVING_SITE_SOURCE);
  advance_past_host(draft, select_newest_host_report(group));
}

}  // namespace tidemark::coordinator
