#include "coordinator/commands/recovery_plans.h"

#include "control/peers/version_mismatch.h"
#include "coordinator/commands/arguments.h"
#include "coordinator/commands/export_clients.h"
#include "coordinator/commands/export_generations.h"
#include "coordinator/commands/exports.h"
#include "coordinator/pairing/paired_rollback.h"
#include "coordinator/pairing/unsaved_content.h"
#include "coordinator/placement/copy_placement.h"
#include "coordinator/points/point_resolver.h"
#include "coordinator/workflows/failback.h"
#include "coordinator/workflows/failover.h"
#include "coordinator/workflows/host_progress.h"
#include "coordinator/workflows/host_replacement.h"
#include "coordinator/workflows/newer_points.h"
#include "coordinator/workflows/rollback.h"
#include "protocol/export_generation.h"

namespace tidemark::coordinator {
namespace {

// Reports normally arrive more often than this, also over a link with a round trip of 800 ms.
constexpr Duration kSourceSilenceThreshold = 1500ms;

// Sets the plan's target, and returns it.
Task<Result<ResolvedPoint>> resolve_target(Task<Result<ResolvedPoint>> resolution, CommandPlan& plan) {
  CO_ASSIGN_OR_RETURN(const ResolvedPoint resolved, co_await std::move(resolution));
  plan.target = describe_point(resolved);
  for (const Json& warning : plan.target.value("warnings", Json()))
    plan.warnings.push_back(warning.get<std::string>() + '.');
  co_return resolved;
}

// A final cut has its own streams.
std::set<std::string> list_missing_volumes(RestorableGroup& group, Gsn gsn, const HostSet& excluded_hosts) {
  std::vector<StreamId> stream_ids = group.copies.get_points().list_streams_at(gsn);
  if (is_final_cut_address(gsn)) {
    if (const auto cut = select_cut(group, group.store.create_draft(), {gsn, {}}, excluded_hosts))
      stream_ids = cut->get_stream_ids();
  }
  return list_omitted_volumes(*group.store.get_spec(), stream_ids, excluded_hosts);
}

Result<std::set<std::string>> list_volumes_without_rollback(RestorableGroup& group, const PairedDirection& paired,
                                                            const ResolvedPoint& target) {
  const Gsn gsn = target.point.gsn;
  const auto spec = group.store.get_spec();
  if (!is_paired_target(target)) return list_missing_volumes(group, gsn, {});
  ASSIGN_OR_RETURN(const PairedImages images, select_paired_images(paired, *spec, target, {}));
  std::set<std::string> names;
  for (const pb::StreamSpec& stream : spec->streams()) {
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      if (is_active(volume) && !images.contains(volume.id())) names.insert(volume.name());
    }
  }
  return names;
}

// Returns the point to which a repeated failover without a target changes all served volumes, if there is one.
std::optional<Point> find_newer_point(JournaledGroup& group, const HostSet& excluded_hosts) {
  const GroupSnapshot snapshot = group.get_snapshot();
  if (group.store.get_spec()->serving_site() != pb::SERVING_SITE_RECOVERY || has_writes_since_failover(snapshot))
    return std::nullopt;
  return select_newer_cut(snapshot, excluded_hosts).transform(&ImageCut::get_point);
}

std::string format_point(Point point) { return fmt::format("point {} ({})", point.gsn, format_time(point.time)); }

HostSet list_silent_hosts(const ReplicatedGroup& group) {
  return list_pending_hosts(
      group.source, list_active_hosts(*group.store.get_spec()),
      [](const pb::SourceReport::Host& host) { return host.presence() != pb::SourceReport::PRESENCE_SILENT; });
}

void add_unreachable_host_warning(const ReplicatedGroup& group, CommandPlan& plan) {
  const bool is_source_silent = group.runtime.get_monotonic_time() - group.source.report_time >
                                kSourceSilenceThreshold + group.source.extra_report_interval;
  const HostSet hosts = is_source_silent ? list_active_hosts(*group.store.get_spec()) : list_silent_hosts(group);
  if (hosts.empty()) return;
  plan.warnings.push_back(
      fmt::format("Not reachable from the recovery site: {} may keep accepting writes. Stop the applications there.",
                  fmt::join(hosts, ", ")));
}

// Returns the hosts that hold back the group's points. The streams show them even without a report from the source
// site.
HostSet list_delaying_hosts(ReplicatedGroup& group) {
  if (group.source.report) return list_silent_hosts(group);
  const auto spec = group.store.get_spec();
  const OfferedPoints& points = group.copies.get_points();
  const WallTime newest_time = points.find_newest_label().value_or(Point{}).time;
  HostSet hosts = list_active_hosts(*spec);
  const std::map<std::string, Point> host_points = points.list_latest_host_points();
  std::erase_if(hosts, [&](const std::string& host) {
    return !host_points.contains(host) || newest_time - host_points.at(host).time <= kSourceSilenceThreshold;
  });
  return hosts;
}

// The failover chooses its point after fencing, so this is the least that it serves.
Task<Status> add_latest_point(RestorableGroup& group, HostSet excluded_hosts, CommandPlan& plan) {
  CO_ASSIGN_OR_RETURN(const ResolvedPoint latest,
                      co_await resolve_failover_point(group, kLatestPointName, excluded_hosts));
  const Duration age =
      compute_point_age(latest.point, group.copies.get_latest_arrival(), group.runtime.get_wall_time());
  plan.consequences.push_back(fmt::format(
      "The latest point is {} ({}), which is {} old. Later writes will be missing, unless they were acknowledged in "
      "synchronous mode or a newer point is offered first.",
      latest.point.gsn, format_time(latest.point.time), format_duration(age)));
  if (!latest.warning.empty()) plan.warnings.push_back(latest.warning + '.');
  for (const std::string& host : list_delaying_hosts(group)) {
    // A failover cannot exclude every host.
    if (excluded_hosts.contains(host) || excluded_hosts.size() + 1 >= list_active_hosts(*group.store.get_spec()).size())
      continue;
    plan.warnings.push_back(fmt::format(
        "Host {0} is silent, so the other hosts' newer writes are left out although they have reached the recovery "
        "site; --exclude-host {0} serves them.",
        host));
  }
  co_return Status();
}

// Returns the clients of the failed-over volumes of the streams that satisfy `is_selected`.
Task<ClientList> list_stream_clients(StoredGroup& group, std::function<bool(const pb::StreamSpec&)> is_selected) {
  const auto spec = group.store.get_spec();
  std::vector<std::string> export_names;
  for (const pb::StreamSpec& stream : spec->streams()) {
    if (get_export_generation(*spec, stream) == 0 || !is_selected(stream)) continue;
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      if (is_active(volume)) export_names.push_back(get_failover_export_name(spec->name(), volume.name()));
    }
  }
  ClientList clients = co_await list_export_clients(group.appliance, export_names);
  // One volume's name can be a prefix of another's.
  std::erase_if(clients,
                [&](const auto& client) { return std::ranges::count(export_names, client.export_name()) == 0; });
  co_return clients;
}

void add_spill_warning(const SourceObservation& source, CommandPlan& plan) {
  if (!source.report) return;
  uint64_t spilled_bytes = 0;
  for (const auto& host : source.report->hosts()) {
    for (const auto& stream : host.report().streams()) spilled_bytes += stream.spilled_bytes();
  }
  if (spilled_bytes == 0) return;
  plan.warnings.push_back(
      fmt::format("Production stays stopped until the link has carried the {} of writes that the hosts have spilled.",
                  format_size(spilled_bytes)));
}

bool has_target(const AdminRequest& request) {
  return request.find_argument("at").value_or(kLatestPointName) != kLatestPointName;
}

// A repeated attempt only awaits the result, so the state that its first attempt has changed cannot refuse it.
bool has_begun(const GroupStore& store, const AdminRequest& request) {
  return store.get_commands().contains_command(request);
}

// It is no refusal, because the operator may stop the applications between the plan and the command. An empty `names`
// selects every volume.
Task<> add_rollback_client_warning(StoredGroup& group, std::vector<std::string> names, CommandPlan& plan) {
  constexpr Duration kClientListTimeout = 3s;
  ClientList clients =
      (co_await run_with_timeout(group.runtime, kClientListTimeout,
                                 list_production_clients(group, list_active_hosts(*group.store.get_spec()))))
          .value_or(ClientList());
  std::erase_if(clients, [&](const pb::ConnectedClient& client) {
    return !names.empty() && std::ranges::count(names, client.export_name()) == 0;
  });
  if (clients.empty()) co_return;
  plan.warnings.push_back(
      fmt::format("The hosts refuse the rollback while these clients are connected: {}.", format_clients(clients)));
}

// A failback overwrites a refused disk, but needs a volume that its host has opened.
void add_missing_volume_warnings(const ReplicatedGroup& group, const HostReplacement& replacement, CommandPlan& plan) {
  const auto spec = group.store.get_spec();
  HostSet replaced_hosts;
  for (const auto& [host, new_host] : replacement.new_hosts) replaced_hosts.insert(host);
  const std::vector<StreamId> served_ids = list_served_streams(*spec);
  for (const auto& [stream_id, problem] : list_refused_streams(group.source, *spec, replaced_hosts)) {
    if (std::ranges::count(served_ids, stream_id) != 0 && !problem.contains(" is refused"))
      plan.warnings.push_back(fmt::format("The failback is refused until this is corrected: {}.", problem));
  }
}

}  // namespace

Task<Result<CommandPlan>> describe_failover_plan(RestorableGroup& group, AdminRequest request) {
  if (!has_begun(group.store, request)) {
    CO_ASSIGN_OR_RETURN(const FailoverPlan failover, co_await plan_failover(group, request));
    if (is_failover_finished(group, failover)) CO_RETURN_IF_ERROR(check_finished_failover(group.store, failover));
  }
  CO_ASSIGN_OR_RETURN(const HostSet excluded_hosts, parse_excluded_hosts(request, *group.store.get_spec()));
  const bool is_first = group.store.get_spec()->serving_site() == pb::SERVING_SITE_SOURCE;
  CommandPlan plan;
  if (is_first) {
    plan.consequences.push_back(fmt::format(
        "Group {} will be served at the recovery site. A host refuses writes once it learns of that, but one that is "
        "cut off goes on writing, so stop its applications.",
        group.get_name()));
    add_unreachable_host_warning(group, plan);
  } else {
    plan.consequences.push_back(fmt::format("Group {} has already failed over.", group.get_name()));
    if (group.store.get_spec()->has_restore()) plan.consequences.emplace_back("Its failback will be cancelled.");
  }
  Gsn gsn = kMaximumGsn;
  if (has_target(request)) {
    CO_ASSIGN_OR_RETURN(
        const ResolvedPoint target,
        co_await resolve_target(resolve_point(group, request.get_argument("at"), excluded_hosts), plan));
    const Point point = target.point;
    gsn = point.gsn;
    plan.consequences.push_back(fmt::format("Every write after {} will be missing.", format_point(point)));
    if (may_standby_disks_be_newer(group.get_snapshot())) {
      plan.warnings.emplace_back(
          "The standby hosts' disks may be newer. `group takeover` would resume on them, and is refused after this "
          "failover. They stay unchanged until `standby add --overwrite`.");
    }
  } else if (is_first && request.has_flag("planned")) {
    CO_RETURN_IF_ERROR(check_no_volume_is_joining(*group.store.get_spec(), excluded_hosts));
    plan.consequences.emplace_back(
        "The hosts first stop accepting writes and send the remaining ones, so the served volumes lack none.");
    add_spill_warning(group.source, plan);
  } else if (is_first) {
    CO_RETURN_IF_ERROR(co_await add_latest_point(group, excluded_hosts, plan));
  } else if (const std::optional<Point> point = find_newer_point(group, excluded_hosts)) {
    plan.consequences.push_back(fmt::format("Its volumes change to the newer {}.", format_point(*point)));
  }
  if (!excluded_hosts.empty())
    plan.consequences.push_back(fmt::format("The volumes of {} will not be served.", format_names(excluded_hosts)));
  if (request.has_flag("planned")) co_return plan;
  const auto omitted_names = list_missing_volumes(group, gsn, excluded_hosts);
  if (!omitted_names.empty()) {
    plan.warnings.push_back(
        fmt::format("The point lacks the volumes {}, so they will not be served.", fmt::join(omitted_names, ", ")));
  }
  co_return plan;
}

Task<Result<ClientList>> list_failover_clients(JournaledGroup& group, AdminRequest request) {
  // The clients may already be those of the new volumes.
  if (has_begun(group.store, request)) co_return ClientList();
  const bool is_first = group.store.get_spec()->serving_site() == pb::SERVING_SITE_SOURCE;
  const bool is_planned = request.has_flag("planned");
  // A planned failover to a target, or of a failed-over group, changes no export.
  if (is_planned ? !is_first || has_target(request) : is_first) co_return ClientList();
  CO_ASSIGN_OR_RETURN(const HostSet excluded_hosts, parse_excluded_hosts(request, *group.store.get_spec()));
  if (!is_planned) {
    const bool replaces_content = has_target(request) || find_newer_point(group, excluded_hosts);
    co_return co_await list_stream_clients(group, [&](const pb::StreamSpec& stream) {
      return replaces_content || excluded_hosts.contains(stream.host());
    });
  }
  Result<ClientList> clients = co_await list_production_clients(group, excluded_hosts);
  if (!clients) {
    clients.error().message +=
        "; the planned failover was cancelled before it changed anything; without --planned, writes that have not "
        "reached the recovery site are left behind";
  }
  co_return clients;
}

Task<Result<CommandPlan>> describe_rollback_plan(RestorableGroup& group, const PairedDirection& paired,
                                                 AdminRequest request) {
  if (!has_begun(group.store, request)) {
    CO_ASSIGN_OR_RETURN(const ResolvedPoint target, co_await plan_rollback(group, paired, request));
    GroupDraft discarded_draft = group.store.create_draft();
    CO_RETURN_IF_ERROR(add_rollback_intent(group, paired, discarded_draft, request, target, /*restore_id=*/1));
  }
  CommandPlan plan;
  CO_ASSIGN_OR_RETURN(const ResolvedPoint target,
                      co_await resolve_target(resolve_rollback_point(group, paired, request.get_argument("at")), plan));
  const Point point = target.point;
  const std::vector<std::string> names = request.get_list_argument("volumes");
  // The hosts of a suspended rollback have drained already.
  const bool resolves_after_drain =
      request.get_argument("at") == kLatestPointName && !group.store.get_state()->restore().is_suspended();
  if (resolves_after_drain) plan.target = Json();
  plan.consequences.push_back(fmt::format(
      "This overwrites the production volumes{} of group {}, removing {}.",
      names.empty() ? "" : fmt::format(" {}", fmt::join(names, ", ")), group.get_name(),
      resolves_after_drain ? "every change that the recovery site lacks once the hosts have sent their backlog"
                           : "every write after " + format_point(point)));
  CO_ASSIGN_OR_RETURN(const auto untouched_names, list_volumes_without_rollback(group, paired, target));
  if (!names.empty()) {
    plan.consequences.emplace_back(
        "The other volumes keep their later writes, so they may be inconsistent with these.");
  } else if (!untouched_names.empty()) {
    plan.warnings.push_back(
        fmt::format("The point lacks the volumes {}, so they stay unchanged, and may be inconsistent with the others.",
                    fmt::join(untouched_names, ", ")));
  }
  plan.consequences.emplace_back("A held bookmark keeps the newest point, so another rollback can undo this one.");
  add_spill_warning(group.source, plan);
  // This is no refusal, because the report can precede a repair.
  for (const auto& [stream_id, problem] : list_refused_streams(group.source, *group.store.get_spec(), {}))
    plan.warnings.push_back(fmt::format("The rollback can be refused until this is corrected: {}.", problem));
  co_await add_rollback_client_warning(group, names, plan);
  if (request.has_flag("discard_unreplicated"))
    plan.consequences.emplace_back("Writes that have not reached the recovery site are lost for good.");
  co_return plan;
}

Task<Result<CommandPlan>> describe_failback_plan(ReplicatedGroup& group, AdminRequest request) {
  CO_ASSIGN_OR_RETURN(const HostReplacement replacement, co_await plan_host_replacement(group, request));
  if (!has_begun(group.store, request)) CO_RETURN_IF_ERROR(check_failback_is_possible(*group.store.get_spec()));
  CommandPlan plan{
      {fmt::format("This overwrites the production volumes of group {} with the recovery site's, which {}.",
                   group.get_name(), request.has_flag("prepare") ? "go on serving" : "then stop serving"),
       "From the first pass until the cutover, only the recovery site has usable volumes.",
       fmt::format("Production writes that the failover left behind are {}.",
                   request.has_flag("discard_unreplicated") ? "lost for good" : "first saved in a salvage image")}};
  for (const auto& [host, new_host] : replacement.new_hosts) {
    plan.consequences.push_back(
        fmt::format("Host {} replaces host {}, whose disks stay as they are and become read-only.", new_host, host));
  }
  add_missing_volume_warnings(group, replacement, plan);
  plan.needs_confirmation =
      !request.has_flag("prepare") || request.has_flag("discard_unreplicated") || !replacement.new_hosts.empty();
  if (request.has_flag("forget_clients")) co_return plan;
  const auto spec = group.store.get_spec();
  const ClientList clients = co_await list_unconfirmed_clients(
      group, list_stream_hosts(*spec, list_served_streams(*spec)), /*is_restore_pending=*/true);
  if (!clients.empty()) {
    plan.warnings.push_back(fmt::format(
        "Volumes will be read-only for NBD clients without a generation, because these may have cached their content: "
        "{}. Stop them, and pass --forget-clients.",
        format_clients(clients)));
  }
  co_return plan;
}

Task<Result<CommandPlan>> describe_copy_loss_plan(JournaledGroup& group, AdminRequest request) {
  const std::string name = request.get_argument("appliance");
  CO_RETURN_IF_ERROR(list_streams_awaiting(group, name));
  CommandPlan plan{{fmt::format(
      "Group {} will continue without the copies on appliance {}. History that only that appliance holds is lost for "
      "good, acknowledged synchronous writes and salvage images included.",
      group.get_name(), name)}};
  if (const auto mismatch = find_version_mismatch(group.appliance, name))
    plan.warnings.push_back(fmt::format("Appliance {} is not lost: it {}.", name, *mismatch));
  co_return plan;
}

Task<Result<ClientList>> list_copy_loss_clients(JournaledGroup& group, AdminRequest request) {
  const ServedLoss loss = find_served_loss(group, request.get_argument("appliance"));
  // With an older copy, every volume goes back to its point. The clients of the lost streams have no service anyway.
  co_return co_await list_stream_clients(group, [&](const pb::StreamSpec& stream) {
    return loss.has_older_copy && std::ranges::count(loss.stream_ids, stream.id()) == 0;
  });
}

}  // namespace tidemark::coordinator
