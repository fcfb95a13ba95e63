#include "coordinator/pairing/lost_switchover.h"

#include "coordinator/pairing/follow_targets.h"
#include "coordinator/pairing/roles.h"
#include "coordinator/pairing/site_conflict.h"
#include "coordinator/spec_recovery.h"
#include "coordinator/workflows/possible_restore.h"
#include "protocol/group_spec.h"
#include "protocol/pair_epoch.h"

namespace tidemark::coordinator {
namespace {

constexpr Duration kStandbyReportTimeout = 5s;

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

bool may_journal_be_backup(JournaledGroup& group) {
  if (!group.store.get_retention()->has_possible_restore()) return false;
  GroupDraft draft = group.store.create_draft();
  update_possible_restore(group, draft);
  return std::ranges::all_of(list_followed_streams(*draft.spec), [&](const pb::StreamSpec* stream) {
    return std::ranges::count(draft.retention->possible_restore().unconfirmed_stream_ids(), stream->id()) != 0;
  });
}

// Returns the paired hosts that have not shown since `site recover` that they are still standby hosts.
HostSet list_unconfirmed_standby_hosts(const pb::GroupSpec& spec, const PairedDirection& paired) {
  HostSet hosts;
  for (const pb::StreamSpec* stream : list_followed_streams(spec)) {
    if (!stream->paired_host().empty()) hosts.insert(stream->paired_host());
  }
  if (!paired.state) return hosts;
  for (const pb::SourceReport::Host& host : paired.state->report().hosts()) {
    const pb::HostReport& report = host.report();
    if (std::max(report.spec_revision(), report.minimum_spec_revision()) != 0 &&
        find_current_active_epoch(report) <= get_pair_epoch(spec))
      hosts.erase(host.name());
  }
  return hosts;
}

}  // namespace

Status check_no_switchover_is_lost(JournaledGroup& group, const PairedDirection& paired) {
  const auto spec = group.store.get_spec();
  if (!spec->has_pairing() || spec->pairing().is_standby() || spec->serving_site() != pb::SERVING_SITE_SOURCE)
    return {};
  if (paired.state && paired.state->is_active() && get_pair_epoch(paired.spec) > get_pair_epoch(*spec)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the hosts at the recovery site serve group={}, and have newer data than this journal",
                      spec->name());
  }
  if (!may_journal_be_backup(group)) return {};
  const HostSet hosts = list_unconfirmed_standby_hosts(*spec, paired);
  if (hosts.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "standby hosts={} of group={} have not reconnected since `site recover`, and have newer data if "
                    "the group has switched over since a backup; start them, or fail over with --disks-not-restored "
                    "if no recovery appliance's disk was restored, or with --at {} if their disks are lost",
                    format_names(hosts), spec->name(),
                    group.copies.get_points().find_latest_point().value_or(Point{}).gsn);
}

Task<Status> wait_for_standby_host_roles(JournaledGroup& group, const PairedDirection& paired) {
  co_await wait_until(group.runtime, group.changed, kStandbyReportTimeout,
                      [&] { return check_no_switchover_is_lost(group, paired).has_value(); });
  co_return check_no_switchover_is_lost(group, paired);
}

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
