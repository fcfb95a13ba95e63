#include "source/takeover.h"

#include "control/admin/command_log.h"
#include "control/pairing/paired_request.h"
#include "protocol/group_spec.h"
#include "protocol/pair_epoch.h"
#include "source/ordering_repair.h"
#include "source/takeover_planner.h"
#include "source/write_stop.h"

namespace tidemark {
namespace {

constexpr Duration kContactTimeout = 3s;
constexpr Duration kHostTimeout = 15s;

struct Takeover {
  TakeoverPlan plan;
  pb::ExchangePairState::Summary paired;
};

bool has_pending_takeover(const SourceGroupState& state) {
  return is_takeover_pending(*state.get_spec(), state.get_ordering()->takeover_id());
}

// Returns why some host's disks cannot be served, judging by the reports since `start_time`.
std::optional<std::string> find_host_refusal(const SourceGroupState& state, MonotonicTime start_time) {
  for (const std::string& host : list_active_hosts(*state.get_spec())) {
    const auto session = state.sessions.find(host);
    if (session == state.sessions.end() || session->second.report_time < start_time)
      return fmt::format("host={} is stopped or unreachable; start its splitter", host);
    if (const std::string& refusal = session->second.report.takeover_refusal(); !refusal.empty())
      return fmt::format("host={}: {}", host, refusal);
  }
  return std::nullopt;
}

Task<Result<Takeover>> prepare_takeover(SourceGroupState& state, PairLink& link, const AdminRequest& request) {
  if (!state.get_ordering().exists()) co_return make_error(ErrorCode::kWrongNode, "the group is still being created");
  const MonotonicTime start_time = state.context.runtime.get_monotonic_time();
  const auto has_remote_contact = [&] { return state.recovery_report_time > start_time; };
  state.request_exchange();
  co_await state.wait_until(kContactTimeout,
                            [&] { return has_remote_contact() && !find_host_refusal(state, start_time); });
  Takeover takeover;
  if (state.get_spec()->has_pairing()) {
    const auto summary = co_await link.fetch_summary();
    if (!summary && !request.has_flag(kForceArgument)) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "{}, and it may have newer data than the disks; start its appliances, or pass --force",
                           summary.error().message);
    }
    takeover.paired = summary.value_or(takeover.paired);
  }
  const pb::GroupSpec spec = get_effective_spec(state);
  const bool has_standby_role = is_standby(spec, state.get_ordering()->activation());
  const std::optional<std::string> refusal = find_host_refusal(state, start_time);
  const Result<TakeoverPlan> plan = plan_takeover(
      {.is_pending = has_pending_takeover(state),
       .is_standby = has_standby_role,
       .is_serving = !has_standby_role && state.is_source_serving() && !spec.has_restore() && !spec.is_quiesced(),
       .has_intact_disks = !refusal,
       .has_remote_contact = has_remote_contact(),
       .has_site_conflict = has_remote_contact() && state.recovery_report->has_site_conflict(),
       .is_forced = request.has_flag(kForceArgument),
       .is_paired_failed_over = takeover.paired.is_failed_over(),
       .has_paired_point = takeover.paired.has_latest_point(),
       .has_paired_conflict = takeover.paired.has_site_conflict()});
  if (plan) co_return Takeover{*plan, takeover.paired};
  std::string reason = plan.error().message;
  if (plan.error().code == ErrorCode::kUnsavedContent) {
    reason = *refusal;
    if (takeover.paired.has_latest_point()) reason += "; `failover` serves this site's journal instead";
  }
  co_return make_error(ErrorCode::kFailedPrecondition, "the source site cannot take over group={}: {}", spec.name(),
                       reason);
}

Task<Status> commit_takeover(SourceGroupState& state, const AdminRequest& request, bool resumes_hosts) {
  const auto lock = co_await state.ordering_mutex.acquire();
  const auto stored = state.get_ordering();
  pb::OrderingRecord ordering = *stored;
  if (resumes_hosts && !has_pending_takeover(state)) {
    ordering.set_takeover_id(state.context.runtime.generate_random());
    // The hosts acknowledge asynchronously meanwhile, so their later sessions must not continue the earlier ones.
    restart_mode(ordering, ordering.mode() == pb::MODE_SYNC ? pb::MODE_SYNC : pb::MODE_ASYNC,
                 /*awaits_sessions=*/false);
  }
  co_return co_await state.commit_command(
      request, {{stored.get_condition(), state.get_spec().get_condition()}, {make_put(stored.key, ordering)}});
}

Task<Status> execute_plan(SourceGroupState& state, const AdminRequest& request, TakeoverPlan plan) {
  CO_RETURN_IF_ERROR(CommandLog(state.context.mirror, state.leadership.group).check_command(request));
  if (plan.rejects_remote_writes) {
    pb::RejectRemoteWrites rejection;
    rejection.set_group(state.leadership.group);
    CO_RETURN_IF_ERROR(co_await state.context.paired.call(rejection, kPairCommandTimeout));
  }
  CO_RETURN_IF_ERROR(co_await commit_takeover(state, request, plan.resumes_hosts));
  if (!plan.requests_acceptance) co_return Status();
  pb::AcceptTakeover acceptance;
  acceptance.set_group(state.leadership.group);
  acceptance.set_takeover_id(state.get_ordering()->takeover_id());
  CO_RETURN_IF_ERROR(co_await state.context.router.get_coordinator_route(Site::kRecovery, acceptance.group())
                         .call(acceptance, kPairCommandTimeout));
  state.request_exchange();
  co_await state.wait_until(kHostTimeout, [&] { return !has_pending_takeover(state); });
  co_return Status();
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
  const auto have_resumed = [&] { return std::ranges::all_of(list_active_hosts(*state.get_spec()), has_resumed); };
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
  // A late repetition must not count as the operator's choice in a later conflict.
  if (!CommandLog(state.context.mirror, state.leadership.group).contains_command(request)) {
    CO_ASSIGN_OR_RETURN(const Takeover takeover, co_await prepare_takeover(state, link, request));
    CO_RETURN_IF_ERROR(co_await execute_plan(state, request, takeover.plan));
  }
  CO_RETURN_IF_ERROR(co_await wait_for_hosts(state));
  Json result{{"group", state.leadership.group}, {"production_site", get_site_name(Site::kSource)}};
  if (has_pending_takeover(state))
    result["warnings"].push_back("no second site has the new writes; `group status` says how protection resumes");
  co_return result;
}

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
