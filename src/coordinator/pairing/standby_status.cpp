#include "coordinator/pairing/standby_status.h"

#include "control/monitoring/group_status.h"
#include "coordinator/archiving/archived_history.h"
#include "coordinator/pairing/follow_targets.h"
#include "coordinator/pairing/roles.h"
#include "coordinator/pairing/site_conflict.h"
#include "coordinator/pairing/standby_definition.h"
#include "coordinator/pairing/switchover.h"
#include "coordinator/pairing/unsaved_content.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

// Under load the replica always lacks the last round, so it counts as seeded up to this backlog per volume.
constexpr uint64_t kMaximumUnseededBytes = 256 * kMebibyte;
constexpr Duration kLoadWindow = 5s;

using Problems = std::vector<std::string>;

// The hosts of a direction that was demoted without them are restored before they follow.
void add_restore_problems(const PairedDirection& paired, Problems& problems) {
  problems.emplace_back(
      paired.spec.has_restore()
          ? "the disks of the standby hosts are being saved in a salvage image, and restored"
          : "the disks of the standby hosts are restored once all of them run and a point is offered");
  if (!paired.state->has_remote_contact())
    problems.emplace_back("that restore needs the other site, which is unreachable");
  for (const pb::SourceReport::Host& host : paired.state->report().hosts()) {
    const pb::HostReport::RestoreProgress& restore = host.report().restore();
    for (const std::string& text : std::set{restore.refusal(), restore.failure(), restore.problem(), host.problem()}) {
      if (!text.empty()) problems.push_back(fmt::format("host={}: {}", host.name(), text));
    }
  }
}

void add_volume_problems(StoredGroup& group, const PairedDirection& paired, bool is_planned, Problems& problems) {
  const auto spec = group.store.get_spec();
  const StandbyProgress progress(*paired.state, group.store.get_state()->pair().follow_id());
  const bool is_under_load = group.runtime.get_monotonic_time() < paired.target_time + kLoadWindow;
  std::map<std::string, std::set<std::string>> volumes_by_problem;
  for (const pb::StreamSpec* stream : list_followed_streams(*spec)) {
    for (const pb::VolumeSpec& volume : stream->volumes()) {
      if (!is_active(volume)) continue;
      const StandbyVolume* report = progress.find_report(volume);
      std::string problem;
      if (stream->is_excluded()) {
        problem = "excluded from the failover; fail over to a point that has every volume, or run `volume remove`";
      } else if (has_newer_standby_host(*group.store.get_state(), *stream)) {
        problem = fmt::format(
            "may have writes that the point of the failover lacks; copy what you need from the disks, and discard them "
            "with `standby add {} {}={} --overwrite`",
            spec->name(), stream->host(), stream->paired_host());
      } else if (report == nullptr) {
        problem = fmt::format("not reported by host={}; start its splitter", stream->paired_host());
      } else if (!report->problem().empty()) {
        problem = report->problem();
      } else if (!progress.find_applied_gsn(volume)) {
        problem = "being filled or compared";
      } else if (is_planned && !report->has_seeded_gsn() &&
                 !(is_under_load && report->unseeded_bytes() <= kMaximumUnseededBytes)) {
        problem = "being copied to the replica of the reverse direction";
      }
      if (!problem.empty()) volumes_by_problem[problem].insert(volume.name());
    }
  }
  for (const auto& [problem, names] : volumes_by_problem)
    problems.push_back(fmt::format("standby volumes {}: {}", format_names(names), problem));
}

std::string_view get_standby_presence(const pb::SourceReport& report, const std::string& name) {
  const auto host = std::ranges::find(report.hosts(), name, &pb::SourceReport::Host::name);
  return host == report.hosts().end() ? "unknown" : get_presence_name(host->presence());
}

Json describe_standby_hosts(GroupStore& store, const PairedDirection& paired) {
  const auto spec = store.get_spec();
  const auto& reply = paired.state ? *paired.state : pb::ExchangePairState::Reply::default_instance();
  const StandbyProgress progress(reply, store.get_state()->pair().follow_id());
  std::map<std::pair<std::string, std::string>, std::pair<uint64_t, uint64_t>> bytes_by_host;
  for (const pb::StreamSpec* stream : list_followed_streams(*spec)) {
    auto& [remaining_bytes, unseeded_bytes] = bytes_by_host[{stream->host(), stream->paired_host()}];
    for (const pb::VolumeSpec& volume : stream->volumes()) {
      const StandbyVolume* report = progress.find_report(volume);
      if (report == nullptr || !is_active(volume)) continue;
      remaining_bytes += report->remaining_bytes();
      unseeded_bytes += report->unseeded_bytes();
    }
  }
  Json hosts = Json::array();
  for (const auto& [names, bytes] : bytes_by_host) {
    hosts.push_back({{"host", names.first},
                     {"standby_host", names.second.empty() ? Json() : Json(names.second)},
                     {"presence", get_standby_presence(reply.report(), names.second)},
                     {"remaining_bytes", bytes.first},
                     {"unseeded_bytes", bytes.second}});
  }
  return hosts;
}

}  // namespace

std::vector<std::string> list_standby_problems(JournaledGroup& group, const PairedDirection& paired, bool is_planned) {
  const auto spec = group.store.get_spec();
  if (!spec->has_pairing()) return {"the group has no standby hosts; see `tidemark standby add`"};
  if (!paired.state) return {"the other direction is unavailable at the journal's site: " + paired.exchange_error};
  if (paired.state->report().takeover_id() != 0) return {"the standby hosts serve the group after a takeover"};
  if (paired.state->is_active() || get_pair_epoch(paired.spec) != get_pair_epoch(*spec) + 1)
    return {"the other site's hosts have not become standby hosts yet"};
  Problems problems;
  if (paired.spec.serving_site() != pb::SERVING_SITE_SOURCE || paired.spec.has_restore()) {
    add_restore_problems(paired, problems);
    return problems;
  }
  if (const HostSet hosts = list_hosts_without_standby(*spec); !hosts.empty())
    return {fmt::format("hosts {} have no standby host; see `tidemark standby add`", format_names(hosts))};
  if (const std::set<std::string> names = list_differing_volumes(*spec, paired.spec); !names.empty()) {
    const std::string& cause = paired.state->standby_problem();
    return {fmt::format("the standby hosts lack the last change of volumes {}{}{}", format_names(names),
                        cause.empty() ? "" : ": ", cause)};
  }
  if (is_planned && !paired.state->has_remote_contact())
    problems.emplace_back("the standby hosts do not reach the journal of the reverse direction");
  if (is_planned && !list_removed_volumes(*spec, paired.spec).empty())
    problems.emplace_back("the standby hosts still have a removed volume");
  if (!list_fetching_hosts(group).empty()) problems.emplace_back("the journal is fetching blocks from the archive");
  add_volume_problems(group, paired, is_planned, problems);
  return problems;
}

pb::FollowPairedJournal::Volume sum_standby_progress(const PairedDirection& paired) {
  StandbyVolume total;
  if (!paired.state) return total;
  for (const StandbyVolume& volume : paired.state->volumes()) {
    total.set_transferred_bytes(total.transferred_bytes() + volume.transferred_bytes());
    total.set_remaining_bytes(total.remaining_bytes() + volume.remaining_bytes());
    total.set_unseeded_bytes(total.unseeded_bytes() + volume.unseeded_bytes());
  }
  return total;
}

void add_pair_reasons(ReplicatedGroup& group, const PairedDirection& paired, pb::RecoveryReport& report) {
  report.set_has_site_conflict(has_site_conflict(collect_role_facts(group, paired)));
  report.set_standby_problem(paired.definition_error);
  if (!group.store.get_spec()->pairing().is_standby() && paired.state) {
    for (const std::string& reason : paired.state->history_reasons())
      report.add_reasons("in the other direction, " + reason);
    if (!paired.definition_error.empty())
      report.add_reasons("a setting from before the switchover is not applied: " + paired.definition_error);
  }
  if (is_in_site_conflict(group, paired)) report.add_reasons(describe_site_conflict(group.get_name()));
}

void add_pair_details(ReplicatedGroup& group, const PairedDirection& paired, Json& details) {
  details["site_conflict"] = is_in_site_conflict(group, paired);
  const auto spec = group.store.get_spec();
  details["passive"] = spec->pairing().is_standby() && paired.state && paired.state->is_active();
  if (!spec->has_pairing() || spec->pairing().is_standby()) return;
  Problems problems = list_switchover_problems(group, paired);
  if (const Status status = check_no_workflow_prevents_switchover(*spec);
      !status && !group.store.get_state()->has_switchover())
    problems.push_back(status.error().message);
  details["switchover_ready"] = problems.empty();
  details["standby"] = {
      {"ready", problems.empty()}, {"reasons", problems}, {"hosts", describe_standby_hosts(group.store, paired)}};
  for (const std::string& problem : problems) details["warnings"].push_back("a switchover is not ready: " + problem);
}

}  // namespace tidemark::coordinator
