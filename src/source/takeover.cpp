#include "source/takeover.h"

#include "control/admin/command_log.h"
#include "control/pairing/forced_takeover.h"
#include "control/pairing/paired_request.h"
#include "control/store/direction_store.h"
#include "protocol/group_spec.h"
#include "protocol/joining_hosts.h"
#include "protocol/pair_epoch.h"
#include "source/ordering_repair.h"
#include "source/takeover_planner.h"
#include "source/write_stop.h"

namespace tidemark {
namespace {

constexpr Duration kContactTimeout = 3s;
constexpr Duration kHostTimeout = 15s;

using PairedSummary = pb::ExchangePairState::Summary;

struct Takeover {
  TakeoverPlan plan;
  PairedSummary paired;
};

bool has_pending_takeover(const SourceGroupState& state) {
  return is_takeover_pending(*state.get_spec(), state.get_ordering()->takeover_id());
}

// No point has the volumes of a joining host, so production does not depend on it.
std::set<std::string> list_voting_hosts(const pb::GroupSpec& spec) {
  std::set<std::string> hosts = list_active_hosts(spec);
  std::erase_if(hosts, [&](const std::string& host) { return is_joining_host(spec, host); });
  return hosts;
}

// Returns a host without a report since `start_time` that has its vote on `proposed_takeover_id`, if that is not 0. A
// host of version 0.6.0 does not vote, so any report counts.
std::optional<std::string> find_silent_host(const SourceGroupState& state, MonotonicTime start_time,
                                            uint64_t proposed_takeover_id) {
  for (const std::string& host : list_voting_hosts(*state.get_spec())) {
    const auto session = state.sessions.find(host);
    if (session == state.sessions.end() || session->second.report_time < start_time) return host;
    const pb::HostReport& report = session->second.report;
    if (proposed_takeover_id != 0 && report.has_prepared_takeover_id() &&
        report.prepared_takeover_id() != proposed_takeover_id)
      return host;
  }
  return std::nullopt;
}

// Returns why some host's disks cannot be served. See find_silent_host for the parameters.
std::optional<std::string> find_host_refusal(const SourceGroupState& state, MonotonicTime start_time,
                                             uint64_t proposed_takeover_id = 0) {
  if (const std::optional<std::string> host = find_silent_host(state, start_time, proposed_takeover_id))
    return fmt::format("host={} is stopped or unreachable; start its splitter", *host);
  for (const std::string& host : list_voting_hosts(*state.get_spec())) {
    if (const std::string& refusal = state.sessions.at(host).report.takeover_refusal(); !refusal.empty())
      return fmt::format("host={}: {}", host, refusal);
  }
  return std::nullopt;
}

Error describe_takeover_refusal(const SourceGroupState& state, const std::string& reason) {
  return {ErrorCode::kFailedPrecondition,
          fmt::format("the source site cannot take over group={}: {}", state.leadership.group, reason)};
}

Error describe_disk_refusal(const SourceGroupState& state, const std::string& reason, const PairedSummary& paired) {
  return describe_takeover_refusal(
      state, reason + (paired.has_latest_point() ? "; `failover` serves this site's journal instead" : ""));
}

// The result is empty without a pairing, or if the journal is silent and the command is forced.
Task<Result<PairedSummary>> fetch_paired_summary(SourceGroupState& state, PairLink& link, const AdminRequest& request,
                                                 uint64_t proposed_takeover_id = 0) {
  if (!state.get_spec()->has_pairing()) co_return PairedSummary();
  const Result<PairedSummary> summary = co_await link.fetch_summary(proposed_takeover_id);
  if (summary || request.has_flag(kForceArgument)) co_return summary.value_or(PairedSummary());
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "{}, and it may have newer data than the disks; start its appliances, or pass --force",
                       summary.error().message);
}

// An empty site that has replaced a lost one gets the specification of a failed-over group, without any data.
bool lacks_remote_data(const SourceGroupState& state) {
  return state.recovery_report && !state.is_source_serving() && !state.recovery_report->has_latest_point() &&
         !state.recovery_report->is_latest_point_unknown();
}

Task<Result<Takeover>> prepare_takeover(SourceGroupState& state, PairLink& link, const AdminRequest& request) {
  if (!state.get_ordering().exists()) co_return make_error(ErrorCode::kWrongNode, "the group is still being created");
  const MonotonicTime start_time = state.context.runtime.get_monotonic_time();
  const auto has_remote_contact = [&] { return state.recovery_report_time > start_time; };
  state.request_exchange();
  co_await state.wait_until(kContactTimeout,
                            [&] { return has_remote_contact() && !find_host_refusal(state, start_time); });
  CO_ASSIGN_OR_RETURN(const PairedSummary paired, co_await fetch_paired_summary(state, link, request));
  const pb::GroupSpec spec = get_effective_spec(state);
  const bool has_standby_role = is_standby(spec, state.get_ordering()->activation());
  const std::optional<std::string> refusal = find_host_refusal(state, start_time);
  const Result<TakeoverPlan> plan = plan_takeover(
      {.is_pending = has_pending_takeover(state),
       .is_standby = has_standby_role,
       .is_serving = !has_standby_role && state.is_source_serving() && !spec.has_restore() && !spec.is_quiesced(),
       .has_intact_disks = !refusal,
       .has_remote_contact = has_remote_contact(),
       .lacks_remote_data = lacks_remote_data(state),
       .has_site_conflict = has_remote_contact() && state.recovery_report->has_site_conflict(),
       .is_forced = request.has_flag(kForceArgument),
       .is_paired_failed_over = paired.is_failed_over(),
       .has_paired_point = paired.has_latest_point(),
       .has_paired_conflict = paired.has_site_conflict()});
  if (plan) co_return Takeover{*plan, paired};
  co_return std::unexpected(plan.error().code == ErrorCode::kUnsavedContent
                                ? describe_disk_refusal(state, *refusal, paired)
                                : describe_takeover_refusal(state, plan.error().message));
}

Task<Status> commit_proposal(SourceGroupState& state, uint64_t takeover_id) {
  const auto lock = co_await state.ordering_mutex.acquire();
  const auto stored = state.get_ordering();
  if (stored->proposed_takeover_id() == takeover_id) co_return Status();
  pb::OrderingRecord ordering = *stored;
  ordering.set_proposed_takeover_id(takeover_id);
  co_return co_await state.commit({{stored.get_condition()}, {make_put(stored.key, ordering)}});
}

// Succeeds if the hosts and this site's journal agree to `takeover_id`. Returns the journal's summary as of its vote.
Task<Result<PairedSummary>> collect_votes(SourceGroupState& state, PairLink& link, const AdminRequest& request,
                                          uint64_t takeover_id) {
  const MonotonicTime start_time = state.context.runtime.get_monotonic_time();
  CO_RETURN_IF_ERROR(co_await commit_proposal(state, takeover_id));
  CO_ASSIGN_OR_RETURN(PairedSummary paired, co_await fetch_paired_summary(state, link, request, takeover_id));
  if (paired.is_failed_over())
    co_return std::unexpected(describe_takeover_refusal(state, "this site's journal has failed over meanwhile"));
  co_await state.wait_until(kHostTimeout, [&] { return !find_silent_host(state, start_time, takeover_id); });
  if (const std::optional<std::string> refusal = find_host_refusal(state, start_time, takeover_id))
    co_return std::unexpected(describe_disk_refusal(state, *refusal, paired));
  co_return paired;
}

// PairLink would withdraw the proposal too, but a `failover` right after the refusal must not find the journal's vote.
Task<> release_votes(SourceGroupState& state, PairLink& link) {
  if (!co_await withdraw_takeover_proposal(state) || !state.get_spec()->has_pairing()) co_return;
  // The journal sends the second summary after it has stored the effect of the reply to the first.
  if (co_await link.fetch_summary()) std::ignore = co_await link.fetch_summary();
}

pb::AcceptTakeover build_acceptance(const SourceGroupState& state, uint64_t takeover_id) {
  pb::AcceptTakeover acceptance;
  acceptance.set_group(state.leadership.group);
  acceptance.set_takeover_id(takeover_id);
  return acceptance;
}

// `takeover_id` is the agreed proposal if the plan resumes the hosts.
Task<Status> commit_takeover(SourceGroupState& state, const AdminRequest& request, const Takeover& takeover,
                             uint64_t takeover_id) {
  const auto lock = co_await state.ordering_mutex.acquire();
  const auto stored = state.get_ordering();
  pb::OrderingRecord ordering = *stored;
  if (takeover.plan.resumes_hosts && !has_pending_takeover(state)) {
    if (ordering.proposed_takeover_id() != takeover_id)
      co_return make_error(ErrorCode::kUnavailable, "etcd has lost the proposal of takeover_id={:x}", takeover_id);
    ordering.set_takeover_id(takeover_id);
    // The mode belongs to the direction that was active last.
    const pb::Mode mode = takeover.paired.has_mode() ? takeover.paired.mode() : ordering.mode();
    // The hosts acknowledge asynchronously meanwhile, so their later sessions must not continue the earlier ones.
    restart_mode(ordering, mode == pb::MODE_SYNC ? pb::MODE_SYNC : pb::MODE_ASYNC, /*awaits_sessions=*/false);
  }
  ordering.clear_proposed_takeover_id();
  if (takeover.plan.requests_acceptance) ordering.set_chosen_takeover_id(ordering.takeover_id());
  Transaction transaction{{stored.get_condition(), state.get_spec().get_condition()}, {make_put(stored.key, ordering)}};
  if (takeover.plan.resumes_hosts && state.get_spec()->has_pairing() &&
      takeover.paired.paired_takeover_id() != takeover_id) {
    const pb::AcceptTakeover record = build_acceptance(state, ordering.takeover_id());
    transaction.writes.push_back(
        make_put(std::string(kPairedKeyPrefix) + kForcedTakeoverPrefix + record.group(), record));
  }
  co_return co_await state.commit_command(request, std::move(transaction));
}

Task<Status> execute_plan(SourceGroupState& state, PairLink& link, const AdminRequest& request, Takeover takeover) {
  CO_RETURN_IF_ERROR(CommandLog(state.context.mirror, state.leadership.group).check_command(request));
  const uint64_t takeover_id = state.context.runtime.generate_random();
  if (takeover.plan.resumes_hosts) {
    const Result<PairedSummary> paired = co_await collect_votes(state, link, request, takeover_id);
    if (!paired) co_await release_votes(state, link);
    CO_ASSIGN_OR_RETURN(takeover.paired, paired);
  }
  if (takeover.plan.rejects_remote_writes) {
    pb::RejectRemoteWrites rejection;
    rejection.set_group(state.leadership.group);
    CO_RETURN_IF_ERROR(co_await state.context.paired.call(rejection, kPairCommandTimeout));
  }
  co_return co_await commit_takeover(state, request, takeover, takeover_id);
}

// Only the stored choice is sent, so a repeated command completes it, and never decides a later conflict.
Task<Status> send_stored_choice(SourceGroupState& state) {
  const uint64_t takeover_id = state.get_ordering()->takeover_id();
  if (!has_pending_takeover(state) || state.get_ordering()->chosen_takeover_id() != takeover_id) co_return Status();
  const pb::AcceptTakeover acceptance = build_acceptance(state, takeover_id);
  CO_RETURN_IF_ERROR(co_await state.context.router.get_coordinator_route(Site::kRecovery, acceptance.group())
                         .call(acceptance, kPairCommandTimeout));
  state.request_exchange();
  co_await state.wait_until(kHostTimeout, [&] { return !has_pending_takeover(state); });
  if (has_pending_takeover(state) || state.is_source_serving()) co_return Status();
  co_return std::unexpected(
      describe_takeover_refusal(state, "another command has fenced its hosts meanwhile; see `group status`"));
}

Task<Status> wait_for_hosts(SourceGroupState& state) {
  std::string pending_host;
  const uint64_t spec_revision = state.get_spec()->revision();
  const auto has_resumed = [&](const std::string& host) {
    pending_host = host;
    const auto session = state.sessions.find(host);
    if (session == state.sessions.end()) return state.is_detached(host);
    const pb::HostReport& report = session->second.report;
    return has_pending_takeover(state) ? report.takeover_id() == state.get_ordering()->takeover_id()
                                       : report.spec_revision() >= spec_revision;
  };
  const auto have_resumed = [&] { return std::ranges::all_of(list_voting_hosts(*state.get_spec()), has_resumed); };
  if (co_await state.wait_until(kHostTimeout, have_resumed)) co_return Status();
  co_return make_error(ErrorCode::kTimeout,
                       "the takeover of group={} is recorded, but host={} does not serve after timeout={}; see `group "
                       "status`",
                       state.leadership.group, pending_host, format_duration(kHostTimeout));
}

}  // namespace

Task<Result<CommandPlan>> describe_takeover_plan(SourceGroupState& state, PairLink& link, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const Takeover takeover, co_await prepare_takeover(state, link, request));
  const std::string& group = state.leadership.group;
  CommandPlan plan;
  if (takeover.plan.resumes_hosts) {
    plan.consequences.push_back(fmt::format(
        "The hosts at the source site will serve group {} as they last had it. Every write that the other site "
        "has accepted since then is lost, unless that site returns.",
        group));
    if (state.recovery_report && state.get_spec()->serving_site() == pb::SERVING_SITE_RECOVERY &&
        state.recovery_report->has_latest_point()) {
      plan.consequences.push_back(fmt::format("The other site served the failed-over volumes at least until {}.",
                                              format_time(from_proto(state.recovery_report->latest_point()).time)));
    }
    plan.warnings.emplace_back("Confirm that the other site is stopped, or both sites will accept writes.");
    if (state.get_spec()->has_pairing() && !takeover.paired.has_paired_takeover_id()) {
      plan.warnings.emplace_back(
          "This site's journal cannot confirm the group's mode, so the hosts keep the one that they last had. Check it "
          "with `group status`.");
    }
    if (takeover.paired.has_latest_point()) {
      plan.warnings.push_back(fmt::format("`failover` would keep the writes up to {}.",
                                          format_time(from_proto(takeover.paired.latest_point()).time)));
    }
  }
  if (takeover.plan.rejects_remote_writes || takeover.plan.requests_acceptance) {
    plan.consequences.push_back(
        fmt::format("Group {} continues with the data of the source site. The other site stops accepting writes, and "
                    "those that only it has remain in a salvage image or a bookmark.",
                    group));
  }
  plan.needs_confirmation = !plan.consequences.empty();
  co_return plan;
}

Task<Result<Json>> take_over_group(SourceGroupState& state, PairLink& link, AdminRequest request) {
  if (const auto lock = co_await link.get_takeover_mutex().acquire();
      !CommandLog(state.context.mirror, state.leadership.group).contains_command(request)) {
    CO_ASSIGN_OR_RETURN(const Takeover takeover, co_await prepare_takeover(state, link, request));
    CO_RETURN_IF_ERROR(co_await execute_plan(state, link, request, takeover));
  }
  CO_RETURN_IF_ERROR(co_await send_stored_choice(state));
  CO_RETURN_IF_ERROR(co_await wait_for_hosts(state));
  Json result{{"group", state.leadership.group}, {"production_site", get_site_name(Site::kSource)}};
  if (has_pending_takeover(state))
    result["warnings"].push_back("no second site has the new writes; `group status` says how protection resumes");
  co_return result;
}

Task<Status> withdraw_takeover_proposal(SourceGroupState& state) { return commit_proposal(state, 0); }

Task<Status> restore_lost_takeover(SourceGroupState& state, uint64_t takeover_id) {
  const auto is_lost = [&] {
    return is_takeover_pending(*state.get_spec(), takeover_id) && !has_pending_takeover(state);
  };
  if (!is_lost()) co_return Status();
  const auto lock = co_await state.ordering_mutex.acquire();
  if (!is_lost()) co_return Status();
  const auto stored = state.get_ordering();
  pb::OrderingRecord ordering = *stored;
  ordering.set_takeover_id(takeover_id);
  co_return co_await state.commit({{stored.get_condition()}, {make_put(stored.key, ordering)}});
}

}  // namespace tidemark
