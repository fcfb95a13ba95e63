#include "coordinator/pairing/switchover.h"

#include <fmt/ranges.h>

#include "coordinator/archiving/archived_history.h"
#include "coordinator/commands/command_record.h"
#include "coordinator/commands/export_clients.h"
#include "coordinator/commands/export_generations.h"
#include "coordinator/commands/exports.h"
#include "coordinator/pairing/command_routing.h"
#include "coordinator/pairing/standby_status.h"
#include "coordinator/workflows/failover.h"
#include "coordinator/workflows/host_progress.h"
#include "coordinator/workflows/restore_callers.h"
#include "coordinator/workflows/restore_steps.h"

namespace tidemark::coordinator {
namespace {

// The standby hosts are not ready for a moment after a switchover, a restart or a change of volumes.
constexpr Duration kReadinessTimeout = 10s;
constexpr Duration kSourceSilenceLimit = 3s;

// Returns the result for a repeated command, if the other direction's hosts serve the group.
std::optional<Json> find_finished_switchover(const GroupStore& store, const PairedDirection& paired,
                                             const AdminRequest& request) {
  if (!paired.state || !paired.state->is_active() || paired.spec.serving_site() != pb::SERVING_SITE_SOURCE ||
      paired.spec.has_restore())
    return std::nullopt;
  const pb::WorkflowCommand command = store.get_state()->last_command();
  Json result =
      parse_json_object(command.operation() == request.operation ? command.result_json() : "").value_or(Json::object());
  result.erase("warnings");
  result.update({{"production_site", get_site_name(Site::kRecovery)}, {"already_switched", true}});
  return result;
}

// A planned switchover needs a confirmation of each production host, and a commit in their site's etcd.
void add_production_problems(const ReplicatedGroup& group, std::vector<std::string>& problems) {
  const SourceObservation& source = group.source;
  if (!source.report ||
      group.runtime.get_monotonic_time() > source.report_time + source.extra_report_interval + kSourceSilenceLimit) {
    problems.emplace_back("the source site does not report");
    return;
  }
  if (!source.report->etcd_error().empty()) problems.emplace_back("the source site's etcd commits no writes");
  const auto spec = group.store.get_spec();
  const HostSet absent_hosts = list_pending_hosts(
      source, list_stream_hosts(*spec, list_served_streams(*spec)),
      [](const pb::SourceReport::Host& host) { return host.presence() == pb::SourceReport::PRESENCE_ATTACHED; });
  if (!absent_hosts.empty())
    problems.push_back(
        fmt::format("hosts={} are stopped or unreachable; start their splitters", format_names(absent_hosts)));
  for (const auto& [stream_id, problem] : list_refused_streams(source, *spec, {})) problems.push_back(problem);
}

Status check_switchover_is_ready(ReplicatedGroup& group, const PairedDirection& paired) {
  const auto spec = group.store.get_spec();
  RETURN_IF_ERROR(check_no_workflow_prevents_switchover(*spec));
  RETURN_IF_ERROR(check_no_archive_fetch(group));
  const bool is_planned = spec->serving_site() == pb::SERVING_SITE_SOURCE;
  const std::vector<std::string> problems = list_switchover_problems(group, paired);
  if (problems.empty()) return {};
  const bool is_remote_site_down = is_planned && paired.state && !paired.state->has_remote_contact();
  return make_error(ErrorCode::kFailedPrecondition, "group={} is not ready for a switchover: {}{}", spec->name(),
                    fmt::join(problems, "; "),
                    is_remote_site_down ? "; if the production site is lost, run `failover` first" : "");
}

Status add_intent(ReplicatedGroup& group, const PairedDirection& paired, GroupDraft& draft,
                  const AdminRequest& request) {
  RETURN_IF_ERROR(check_switchover_is_ready(group, paired));
  pb::SwitchoverIntent intent;
  intent.set_id(group.runtime.generate_random());
  intent.set_is_planned(draft.spec->serving_site() == pb::SERVING_SITE_SOURCE);
  intent.set_start_time_us(to_microseconds(group.runtime.get_wall_time()));
  intent.set_initial_transferred_bytes(sum_standby_progress(paired).transferred_bytes());
  if (intent.is_planned()) {
    intent.set_phase(pb::SwitchoverIntent::PHASE_DRAINING);
    ASSIGN_OR_RETURN(const ImageCut latest, ImageCut::select_latest(group.get_snapshot(draft)));
    add_restore(draft, intent.id(), pb::Restore::KIND_ROLLBACK, latest, list_served_streams(*draft.spec));
    draft.spec.edit_value().mutable_restore()->set_is_switchover(true);
    set_restore_callers(draft, request);
  } else {
    intent.set_phase(pb::SwitchoverIntent::PHASE_FENCING);
    carry_over_export_generations(draft.spec.edit_value());
    draft.spec.edit_value().set_generation(draft.get_next_generation());
    draft.spec.edit_value().set_serving_site(pb::SERVING_SITE_NONE);
  }
  *draft.state.edit_value().mutable_switchover() = std::move(intent);
  return {};
}

}  // namespace

Status check_no_workflow_prevents_switchover(const pb::GroupSpec& spec) {
  RETURN_IF_ERROR(check_direction_is_active(spec, "a switchover"));
  if (!spec.has_pairing()) {
    return make_error(ErrorCode::kFailedPrecondition, "group={} has no standby hosts; see `tidemark standby add`",
                      spec.name());
  }
  if (get_pair_epoch(spec) + 4 > kMaximumPairEpoch) {
    return make_error(ErrorCode::kLimitExceeded, "group={} has reached the limit of {} changes of site", spec.name(),
                      get_pair_epoch(spec));
  }
  if (spec.serving_site() == pb::SERVING_SITE_SOURCE) {
    RETURN_IF_ERROR(check_source_is_replicating(spec, "a switchover"));
    if (check_no_volume_is_joining(spec, {})) return {};
    return make_error(ErrorCode::kFailedPrecondition,
                      "volumes of group={} have not finished their initial copy; wait for `volume add`", spec.name());
  }
  if (spec.serving_site() == pb::SERVING_SITE_RECOVERY && !spec.has_restore()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "a {} of group={} has not finished; run `failover` before a switchover",
                    spec.has_restore() ? "failback" : "failover", spec.name());
}

std::vector<std::string> list_switchover_problems(ReplicatedGroup& group, const PairedDirection& paired) {
  const bool is_planned = group.store.get_spec()->serving_site() == pb::SERVING_SITE_SOURCE;
  std::vector<std::string> problems = list_standby_problems(group, paired, is_planned);
  if (!is_planned) return problems;
  add_production_problems(group, problems);
  // add_intent pins that point, which a new coordinator knows only once the copies have reported.
  if (!group.copies.get_points().find_latest_point())
    problems.emplace_back("no offered point is known; see `group status`");
  return problems;
}

Task<Result<std::optional<Json>>> prepare_switchover(ReplicatedGroup& group, const PairedDirection& paired,
                                                     AdminRequest request) {
  if (request.find_argument("to").value_or("recovery") != "recovery") {
    co_return make_error(ErrorCode::kFailedPrecondition, "group={} has no standby hosts at the source site",
                         group.get_name());
  }
  if (group.store.get_state()->has_switchover()) co_return std::nullopt;
  const auto spec = group.store.get_spec();
  if (spec->pairing().is_standby()) {
    co_await wait_until(group.runtime, group.changed, kReadinessTimeout, [&] { return paired.state.has_value(); });
    if (std::optional<Json> result = find_finished_switchover(group.store, paired, request)) co_return result;
  }
  CO_RETURN_IF_ERROR(check_no_workflow_prevents_switchover(*spec));
  co_await wait_until(group.runtime, group.changed, kReadinessTimeout,
                      [&] { return check_switchover_is_ready(group, paired).has_value(); });
  CO_RETURN_IF_ERROR(check_switchover_is_ready(group, paired));
  // The hosts refuse by themselves while they have clients.
  if (spec->serving_site() == pb::SERVING_SITE_SOURCE) co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(const ClientList clients, co_await list_failed_over_clients(group));
  if (clients.empty()) co_return std::nullopt;
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "clients are connected to the failed-over volumes of group={}: {}; disconnect them before a "
                       "switchover",
                       group.get_name(), format_clients(clients));
}

Task<Result<CommandPlan>> describe_switchover_plan(ReplicatedGroup& group, const PairedDirection& paired,
                                                   AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const std::optional<Json> result, co_await prepare_switchover(group, paired, std::move(request)));
  if (result) co_return CommandPlan{.needs_confirmation = false};
  const auto spec = group.store.get_spec();
  CommandPlan plan{
      {fmt::format("The hosts at the recovery site will serve group {}. The hosts at the source site become standby "
                   "hosts, which accept no clients and whose disks follow production.",
                   spec->name())}};
  if (spec->serving_site() != pb::SERVING_SITE_SOURCE) {
    plan.warnings.push_back(
        "Confirm that the applications at the source site are stopped. The writes that only "
        "its hosts have move to a salvage image when it is reachable.");
  }
  co_return plan;
}

Task<Status> begin_switchover(ReplicatedGroup& group, PairedDirection& paired, AdminRequest request) {
  CO_RETURN_IF_ERROR(co_await group.store.commit_command(request, [&](GroupDraft& draft) -> Status {
    record_command(draft, request);
    return draft.state->has_switchover() ? Status() : add_intent(group, paired, draft, request);
  }));
  paired.exchange_requested.notify_all();
  co_return Status();
}

}  // namespace tidemark::coordinator
