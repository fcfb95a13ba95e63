#include "control/monitoring/group_status.h"

#include <fmt/ranges.h>

#include "control/monitoring/group_health.h"
#include "control/peers/version_mismatch.h"
#include "protocol/group_spec.h"
#include "protocol/joining_hosts.h"
#include "protocol/pair_epoch.h"
#include "protocol/point_age.h"
#include "protocol/sync_mode.h"

namespace tidemark {
namespace {

// Reports normally arrive more often than this, also over a link with a round trip of 800 ms.
constexpr Duration kSilenceThreshold = 1500ms;
// The flag is raised early by up to this much, which covers the time that reports spend in transit.
constexpr Duration kMaximumLagMargin = 1s;
// Longer than a reboot.
constexpr Duration kStoppedHostWarningDelay = 5min;

using Reasons = std::vector<std::string>;

bool is_failed_over(const pb::GroupSpec& spec) { return spec.serving_site() != pb::SERVING_SITE_SOURCE; }

bool is_taken_over(const pb::GroupSpec& spec, const GroupObservation& observation) {
  return observation.source && is_takeover_pending(spec, observation.source->takeover_id());
}

bool is_remote_site_silent(const GroupObservation& observation) {
  return observation.remote_silence > kSilenceThreshold + observation.extra_report_interval;
}

bool has_point(const GroupObservation& observation) {
  return observation.recovery && observation.recovery->has_latest_point();
}

bool has_history(const GroupObservation& observation) {
  return has_point(observation) || (observation.recovery && observation.recovery->is_latest_point_unknown());
}

bool is_joining(const pb::GroupSpec& spec, StreamId stream_id) {
  const pb::StreamSpec* stream = find_stream(spec, stream_id);
  return stream == nullptr || stream->is_joining();
}

Duration count_if_silent(const pb::GroupSpec& spec, Duration age, Duration expected_delay = 0us) {
  return age > std::min(kSilenceThreshold + expected_delay, Duration(spec.settings().lag_limit_us())) ? age : 0us;
}

// The lag that the hosts report, aged by the time since their report.
Duration compute_host_lag(const pb::GroupSpec& spec, const GroupObservation& observation) {
  const Duration source_lag(observation.source->lag_us());
  const Duration report_age = std::max(observation.remote_silence, *observation.remote_report_age);
  if (observation.site == Site::kSource)
    return std::max(source_lag, count_if_silent(spec, report_age, observation.extra_report_interval));
  // A host may have written since its last report, which was already this old in the source site's report.
  Duration host_silence{};
  const std::set<std::string> joining_hosts = list_joining_hosts(spec);
  for (const auto& host : observation.source->hosts()) {
    if (!joining_hosts.contains(host.name())) host_silence = std::max(host_silence, Duration(host.silence_us()));
  }
  return std::max(source_lag > 0us ? source_lag + report_age : 0us,
                  count_if_silent(spec, report_age + host_silence, observation.extra_report_interval));
}

// Even an idle group's latest point advances, so a write that it lacks can be as old as its last advance.
std::optional<Duration> compute_point_lag(const pb::GroupSpec& spec, const GroupObservation& observation) {
  const Duration age(observation.recovery->point_age_us());
  if (age < 0us) return std::nullopt;
  const Duration idle_delay = is_failed_over(spec) ? 0us : get_idle_point_delay(observation.source);
  if (observation.site == Site::kRecovery) return count_if_silent(spec, age, idle_delay);
  return count_if_silent(spec, age + observation.remote_silence, idle_delay + observation.extra_report_interval);
}

std::optional<Duration> compute_lag(const pb::GroupSpec& spec, const GroupObservation& observation) {
  if (!has_point(observation) || is_taken_over(spec, observation)) return std::nullopt;
  const std::optional<Duration> point_lag = compute_point_lag(spec, observation);
  if (is_failed_over(spec)) return point_lag;
  if (!observation.source || !observation.remote_report_age) return std::nullopt;
  // After a failback, no host knows the age of the writes that the last point of the recovery site lacks.
  if (get_generation(observation.recovery->latest_point().gsn().term()) < spec.generation()) return std::nullopt;
  const auto has_unknown_lag = [](const pb::SourceReport::Host& host) { return host.report().is_lag_unknown(); };
  if (std::ranges::any_of(observation.source->hosts(), has_unknown_lag)) return std::nullopt;

  // A splitter or source coordinator that has restarted does not know the age of earlier writes.
  return point_lag ? std::optional(std::max(compute_host_lag(spec, observation), *point_lag)) : std::nullopt;
}

std::string_view get_state_name(const pb::GroupSpec& spec, const GroupObservation& observation) {
  if (is_taken_over(spec, observation)) return "tracking";
  if (is_failed_over(spec)) return "failed_over";
  if (spec.has_restore() && !spec.restore().is_switchover()) return "rolling_back";
  if (spec.settings().is_paused()) return "paused";
  if (observation.recovery && !has_history(observation)) return "initializing";
  pb::StreamState worst_state = pb::STREAM_STATE_REPLICATING;
  for (const auto& host : (observation.source ? *observation.source : pb::SourceReport::default_instance()).hosts()) {
    for (const auto& stream : host.report().streams()) {
      if (!is_joining(spec, stream.id())) worst_state = std::max(worst_state, stream.state());
    }
  }
  if (worst_state >= pb::STREAM_STATE_TRACKING) return "tracking";
  if (worst_state == pb::STREAM_STATE_INITIALIZING && !has_history(observation)) return "initializing";
  return worst_state == pb::STREAM_STATE_REPLICATING ? "replicating" : "resyncing";
}

std::string_view get_mode_name(const pb::GroupSpec& spec, const GroupObservation& observation, Reasons& reasons) {
  const pb::Mode mode = observation.source ? observation.source->mode() : spec.settings().initial_mode();
  if (mode == pb::MODE_ASYNC) return "async";
  if (is_taken_over(spec, observation)) return "sync_pending";
  if (is_failed_over(spec)) return "sync";
  if (mode == pb::MODE_LEAVING_SYNC) {
    reasons.emplace_back("leaving synchronous mode: writes wait until every host has confirmed");
    return "sync_pending";
  }
  if (!observation.recovery) return "sync_pending";
  const uint32_t revision =
      observation.source ? get_session_revision(*observation.source) : observation.recovery->highest_mode_revision();
  const std::vector<std::string> hosts = list_hosts_without_sync(spec, *observation.recovery, revision);
  if (hosts.empty()) return "sync";
  reasons.push_back(fmt::format("synchronous mode is not yet in force on {}", fmt::join(hosts, ", ")));
  if (observation.source && observation.source->awaits_sessions()) {
    reasons.emplace_back(
        "the source etcd was replaced, a rollback was cancelled, or the group has switched over, so writes wait for "
        "those hosts; start them, or "
        "run `tidemark group set-mode` with async and --stopped-host");
  }
  return "sync_pending";
}

bool has_current_remote_report(const GroupObservation& observation) {
  return observation.remote_report_age && !is_remote_site_silent(observation);
}

bool has_current_report(const GroupObservation& observation, Site site) {
  return observation.site == site || has_current_remote_report(observation);
}

// What is known about a host now, given the age of its report.
struct HostView {
  HostView(const pb::SourceReport::Host& host, const GroupObservation& observation)
      : report_age(Duration(host.silence_us()) +
                   (observation.site == Site::kSource ? 0us : observation.remote_silence)) {
    const bool is_silent = host.presence() == pb::SourceReport::PRESENCE_SILENT;
    is_current = !is_silent && has_current_report(observation, Site::kSource);
    if (is_silent || is_current) presence = get_presence_name(host.presence());
    if (host.report().is_lag_unknown()) return;
    const pb::HostReport& report = host.report();
    lag = Duration(report.has_own_lag_us() ? report.own_lag_us() : report.lag_us()) + (is_current ? 0us : report_age);
  }

  Duration report_age;
  std::string_view presence = "unknown";
  bool is_current = false;
  std::optional<Duration> lag;
};

// A host's streams, added up.
struct HostProgress {
  explicit HostProgress(const pb::HostReport& report) {
    for (const auto& stream : report.streams()) {
      state = std::max(state, stream.state());
      buffered_bytes += stream.buffered_bytes();
      spilled_bytes += stream.spilled_bytes();
      remaining_bytes += stream.resync_remaining_bytes();
      uncompared_bytes += stream.uncompared_bytes();
      bytes_per_second += stream.resync_bytes_per_second();
      if (!stream.problem().empty()) problems.insert(stream.problem());
    }
  }

  pb::StreamState state = pb::STREAM_STATE_REPLICATING;
  uint64_t buffered_bytes = 0;
  uint64_t spilled_bytes = 0;
  uint64_t remaining_bytes = 0;
  uint64_t uncompared_bytes = 0;
  uint64_t bytes_per_second = 0;
  std::set<std::string> problems;
};

void add_host_reasons(const pb::SourceReport::Host& host, const HostProgress& progress, Reasons& reasons) {
  for (const std::string& problem : progress.problems)
    reasons.push_back(fmt::format("host {}: {}", host.name(), problem));
  if (progress.uncompared_bytes != 0 && progress.state != pb::STREAM_STATE_REFUSED) {
    reasons.push_back(fmt::format("host {} has restarted and is comparing its volumes with the recovery copy: {} left",
                                  host.name(), format_size(progress.uncompared_bytes)));
  }
  if (progress.state == pb::STREAM_STATE_TRACKING) {
    reasons.push_back(
        fmt::format("host {} is tracking {} of dirty blocks", host.name(), format_size(progress.remaining_bytes)));
  } else if (progress.state == pb::STREAM_STATE_RESYNCING || progress.state == pb::STREAM_STATE_INITIALIZING) {
    std::string reason =
        fmt::format("host {} is {}: {} left", host.name(),
                    progress.state == pb::STREAM_STATE_RESYNCING ? "resyncing" : "making its initial copy",
                    format_size(progress.remaining_bytes));
    if (progress.bytes_per_second != 0) {
      reason +=
          ", about " + format_duration(std::chrono::seconds(progress.remaining_bytes / progress.bytes_per_second + 1));
    }
    reasons.push_back(std::move(reason));
  }
}

// Names the hosts whose writes wait for the link or for the recovery site.
void add_backlog_reason(const pb::GroupSpec& spec, const GroupObservation& observation, Reasons& reasons) {
  std::vector<std::string> hosts;
  uint64_t buffered_bytes = 0;
  for (const auto& host : observation.source->hosts()) {
    const HostView view(host, observation);
    const uint64_t host_bytes = HostProgress(host.report()).buffered_bytes;
    if (!view.is_current || view.lag <= kSilenceThreshold || host_bytes == 0) continue;
    hosts.push_back(host.name());
    buffered_bytes += host_bytes;
  }
  if (hosts.empty()) return;
  const uint64_t limit = spec.settings().bandwidth_limit_bytes_per_second();
  reasons.push_back(fmt::format("{} of writes on {} wait for the link or for the recovery site{}",
                                format_size(buffered_bytes), fmt::join(hosts, ", "),
                                limit == 0 ? "" : fmt::format(", with bandwidth_limit={}/s", format_size(limit))));
}

Json get_spill_fields(const pb::HostReport::Spill& spill, const HostProgress& progress) {
  Json tolerance_seconds;
  if (spill.bytes_per_second() != 0) tolerance_seconds = spill.free_bytes() / spill.bytes_per_second();
  if (progress.state == pb::STREAM_STATE_TRACKING && progress.remaining_bytes != 0) tolerance_seconds = 0;
  return {{"spilled_bytes", progress.spilled_bytes},
          {"spill_capacity_bytes", spill.capacity_bytes()},
          {"outage_tolerance_seconds", tolerance_seconds}};
}

Json get_verification_fields(const pb::HostReport& report) {
  uint64_t mismatch_bytes = 0;
  int64_t time_us = report.streams().empty() ? 0 : INT64_MAX;
  for (const auto& stream : report.streams()) {
    mismatch_bytes += stream.mismatch_bytes();
    time_us = std::min(time_us, stream.verified_time_us());
  }
  return {{"mismatch_bytes", mismatch_bytes},
          {"verified_time", time_us == 0 ? Json() : Json(format_time(to_wall_time(time_us)))}};
}

// Returns null unless a `verify` is running. A stream that has finished its part counts with its volumes' sizes.
Json get_verify_progress(const pb::GroupSpec& spec, const GroupObservation& observation) {
  if (!observation.source) return nullptr;
  std::optional<uint64_t> remaining_bytes;
  for (const auto& host : observation.source->hosts()) {
    if (!HostView(host, observation).is_current) continue;
    for (const auto& stream : host.report().streams()) {
      if (stream.verify_total_bytes() != 0)
        remaining_bytes = remaining_bytes.value_or(0) + stream.verify_remaining_bytes();
    }
  }
  if (!remaining_bytes) return nullptr;
  uint64_t total_bytes = 0;
  for (const pb::StreamSpec& stream : spec.streams()) {
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      if (is_active(stream) && is_active(volume)) total_bytes += get_volume_size(volume).value_or(0);
    }
  }
  return {{"remaining_bytes", std::min(*remaining_bytes, total_bytes)}, {"total_bytes", total_bytes}};
}

void add_hosts(const pb::GroupSpec& spec, const GroupObservation& observation, Json& status, Reasons& reasons) {
  const pb::SourceReport& source = *observation.source;
  uint64_t remaining_bytes = 0;
  for (const auto& host : source.hosts()) {
    const HostView view(host, observation);
    const HostProgress progress(host.report());
    if (!host.problem().empty()) reasons.push_back(fmt::format("host {}: {}", host.name(), host.problem()));
    if (host.presence() != pb::SourceReport::PRESENCE_SILENT) {
      if (!is_failed_over(spec)) add_host_reasons(host, progress, reasons);
    } else if (host.problem().starts_with(kVersionMismatchProblem)) {
      reasons.push_back(fmt::format("host {} replicates nothing until the versions agree", host.name()));
    } else if (spec.has_restore() ||
               (!is_failed_over(spec) && (is_joining_host(spec, host.name()) || source.hosts_size() == 1))) {
      reasons.push_back(fmt::format("host {} has been silent for {}; start its splitter or restore its network",
                                    host.name(), format_duration(view.report_age)));
    } else if (!is_failed_over(spec)) {
      reasons.push_back(
          fmt::format("host {0} has been silent for {1}; start its splitter or restore its network. Until then, newer "
                      "points need --exclude-host {0}",
                      host.name(), format_duration(view.report_age)));
    }
    if (host.presence() == pb::SourceReport::PRESENCE_DETACHED && status["lag_seconds"].is_null() &&
        has_point(observation) && !is_failed_over(spec) && !is_joining_host(spec, host.name())) {
      reasons.push_back(fmt::format(
          "host {} is stopped, and may have writes that no point contains; start its splitter", host.name()));
    }
    if (Duration(host.stopped_us()) > kStoppedHostWarningDelay && !is_failed_over(spec)) {
      status["warnings"].push_back(
          fmt::format("the splitter of host {} has been stopped for more than {}, and nothing that is written to its "
                      "volumes meanwhile is protected; start it, or run `tidemark volume remove`",
                      host.name(), format_duration(kStoppedHostWarningDelay)));
    }
    if (const auto& restore = host.report().restore();
        spec.has_restore() && restore.id() == spec.restore().id() && !restore.problem().empty()) {
      reasons.push_back(fmt::format("the restore waits for host {}: {}", host.name(), restore.problem()));
    }
    remaining_bytes += progress.remaining_bytes;
    const int64_t expiry_time_us = host.report().certificate_expiry_time_us();
    status["hosts"].push_back(
        {{"name", host.name()},
         {"presence", view.presence},
         {"report_age_seconds", to_seconds(view.report_age)},
         {"lag_seconds", view.lag ? Json(to_seconds(*view.lag)) : Json()},
         {"certificate_expiry_time", expiry_time_us == 0 ? Json() : Json(format_time(to_wall_time(expiry_time_us)))},
         {"buffered_bytes", progress.buffered_bytes},
         {"resync_remaining_bytes", progress.remaining_bytes}});
    status["hosts"].back().update(get_verification_fields(host.report()));
    status["hosts"].back().update(get_spill_fields(host.report().spill(), progress));
    if (const std::string& problem = host.report().spill().problem(); !problem.empty() && view.is_current) {
      status["warnings"].push_back(fmt::format(
          "host {} cannot spill, so a burst or link outage beyond its buffer loses points: {}", host.name(), problem));
    }
  }
  status["resync_remaining_bytes"] = remaining_bytes;
  if (has_current_report(observation, Site::kSource) && (observation.site == Site::kSource || !is_failed_over(spec))) {
    for (const std::string& warning : source.warnings()) status["warnings"].push_back(warning);
  }
  if (!is_failed_over(spec) && !source.sequencer().empty()) status["sequencer"] = source.sequencer();
  if (!is_failed_over(spec) && status["lagging"] == true) add_backlog_reason(spec, observation, reasons);
  if (!source.etcd_error().empty()) {
    reasons.push_back("the source site's etcd commits no writes, so no host can attach: " + source.etcd_error());
  }
}

// A recovery coordinator that has never heard from the source site knows from the streams which hosts stopped first.
void add_hosts_from_coverage(const pb::GroupSpec& spec, GroupObservation observation, Json& status, Reasons& reasons) {
  if (!observation.recovery || is_failed_over(spec) || !is_remote_site_silent(observation)) return;
  const std::map<std::string, int64_t> leads_us(observation.recovery->coverage_lead_us().begin(),
                                                observation.recovery->coverage_lead_us().end());
  int64_t maximum_lead_us = 0;
  for (const auto& [name, lead_us] : leads_us) maximum_lead_us = std::max(maximum_lead_us, lead_us);
  if (Duration(maximum_lead_us) <= kSilenceThreshold) return;
  observation.source.emplace();
  for (const auto& [name, lead_us] : leads_us) {
    pb::SourceReport::Host& host = *observation.source->add_hosts();
    host.set_name(name);
    host.set_silence_us(maximum_lead_us - lead_us);
    host.mutable_report()->set_is_lag_unknown(true);
    // Without a current report, this shows as `unknown`.
    if (Duration(host.silence_us()) <= kSilenceThreshold) host.set_presence(pb::SourceReport::PRESENCE_ATTACHED);
  }
  add_hosts(spec, observation, status, reasons);
}

// `status` has the recovery site's claim that the other direction is active. The source site can be the first to know
// that this direction's hosts serve the group.
bool is_direction_passive(const pb::GroupSpec& spec, const GroupObservation& observation, const Json& status) {
  return status.value("passive", false) && spec.pairing().is_standby() &&
         has_current_report(observation, Site::kRecovery) && !is_taken_over(spec, observation) &&
         !(observation.source && observation.source->has_activation());
}

// An old report says nothing about the present, so `failover_ready` then stays null.
void add_failover_readiness(const GroupObservation& observation, Json& status) {
  if (!observation.recovery || !has_current_report(observation, Site::kRecovery)) return;
  const pb::RecoveryReport& recovery = *observation.recovery;
  if (recovery.is_failover_ready() || !recovery.failover_errors().empty()) {
    status["failover_ready"] = recovery.is_failover_ready();
  }
  for (const std::string& error : recovery.failover_errors()) status["failover_errors"].push_back(error);
}

void add_recovery_fields(const pb::RecoveryReport& recovery, Json& status, Reasons& reasons) {
  if (Result<Json> details = parse_json_object(recovery.details_json())) {
    for (const Json& warning : status.value("warnings", Json())) (*details)["warnings"].push_back(warning);
    status.update(*details);
  }
  if (recovery.has_latest_point()) {
    const Point point = from_proto(recovery.latest_point());
    status["latest_point"] = format_gsn(point.gsn);
    status["latest_time"] = format_time(point.time);
  } else if (!recovery.is_latest_point_unknown()) {
    reasons.emplace_back("no point is offered yet");
  }
  status["degraded"] = recovery.is_degraded();
  status["journal_bytes"] = recovery.journal_bytes();
  status["resync_bytes_total"] = recovery.resync_bytes_total();
  reasons.insert(reasons.end(), recovery.reasons().begin(), recovery.reasons().end());
}

// Replaces with null what a silent recovery site has last reported about its own health. Its points and counters stay,
// as lower bounds, and so does `degraded`, which the API defines as a boolean.
void clear_outdated_recovery_fields(Json& status) {
  const auto clear_fields = [](Json& object, std::initializer_list<const char*> fields) {
    for (const char* field : fields) {
      if (object.contains(field)) object[field] = nullptr;
    }
  };
  clear_fields(status, {"write_copy_count", "complete_copy_count", "rebuild_remaining_bytes", "commit_witness",
                        "switchover_ready", "window_seconds"});
  if (status.contains("copies")) {
    for (Json& copy : status["copies"])
      clear_fields(copy, {"alive", "in_sync_count", "primary_count", "disk_available_bytes"});
  }
  if (status.contains("archive")) clear_fields(status["archive"], {"failing", "lag_seconds"});
  if (!status.contains("standby")) return;
  status["standby"].update({{"ready", nullptr}, {"reasons", {"the recovery site, which has them, sends no reports"}}});
  for (Json& host : status["standby"]["hosts"]) host["presence"] = "unknown";
}

void add_lag_fields(const pb::GroupSpec& spec, const GroupObservation& observation, Json& status, Reasons& reasons) {
  const Duration limit(spec.settings().lag_limit_us());
  const std::optional<Duration> lag = compute_lag(spec, observation);
  const bool is_lagging = !lag || *lag >= limit - std::min(kMaximumLagMargin, limit / 5);
  status["lagging"] = is_lagging;
  status["lag_seconds"] = lag ? Json(to_seconds(*lag)) : Json();
  if (is_lagging) {
    reasons.push_back(lag ? fmt::format("lag is {} and its limit is {}", format_duration(*lag), format_duration(limit))
                          : "lag is unknown");
  }
  const bool needs_other_site = observation.site == Site::kSource || !is_failed_over(spec);
  if (needs_other_site && is_remote_site_silent(observation)) {
    reasons.push_back(fmt::format("no report from the {} site for {}: {}",
                                  get_site_name(observation.site == Site::kSource ? Site::kRecovery : Site::kSource),
                                  format_duration(observation.remote_silence),
                                  observation.remote_version_mismatch.value_or("the link or that site is down")));
  }
}

}  // namespace

std::string_view get_presence_name(pb::SourceReport::Presence presence) {
  if (presence == pb::SourceReport::PRESENCE_SILENT) return "silent";
  return presence == pb::SourceReport::PRESENCE_ATTACHED ? "attached" : "stopped";
}

Json build_group_status(const pb::GroupSpec& spec, const GroupObservation& observation) {
  const pb::GroupSettings& settings = spec.settings();
  Json status = {{"group", spec.name()},
                 {"site", get_site_name(observation.site)},
                 {"state", get_state_name(spec, observation)},
                 {"generation", spec.generation()},
                 {"latest_point", nullptr},
                 {"latest_time", nullptr},
                 {"sequencer", nullptr},
                 {"degraded", false},
                 {"failover_ready", nullptr},
                 {"failover_errors", Json::array()},
                 {"journal_bytes", 0},
                 {"resync_bytes_total", 0},
                 {"hosts", Json::array()},
                 {"verify", get_verify_progress(spec, observation)},
                 {"journal_size_bytes", settings.journal_size_bytes()},
                 {"retention_seconds", to_seconds(Duration(settings.retention_us()))},
                 {"lag_limit_seconds", to_seconds(Duration(settings.lag_limit_us()))},
                 {"bandwidth_limit_bytes_per_second", settings.bandwidth_limit_bytes_per_second()}};
  if (spec.has_pairing()) status["switchover_ready"] = nullptr;
  Reasons reasons;
  add_lag_fields(spec, observation, status, reasons);
  status["mode"] = get_mode_name(spec, observation, reasons);
  if (status["mode"] == "sync" && !is_failed_over(spec) && is_remote_site_silent(observation)) {
    reasons.emplace_back(
        "synchronous writes wait until the sites are connected; `tidemark group set-mode` with async releases them");
  }
  if (is_taken_over(spec, observation)) {
    reasons.emplace_back(
        "the hosts serve the group after `group takeover`, and replicate nothing until the other site "
        "has returned");
  }
  if (settings.is_paused()) reasons.emplace_back("replication is paused; `tidemark group resume` continues it");
  if (observation.source) add_hosts(spec, observation, status, reasons);
  if (!observation.source) add_hosts_from_coverage(spec, observation, status, reasons);
  if (observation.recovery) add_recovery_fields(*observation.recovery, status, reasons);
  if (!has_current_report(observation, Site::kRecovery)) clear_outdated_recovery_fields(status);
  if (observation.site == Site::kSource && status.contains("evidence")) {
    for (Json& age : status["evidence"]) {
      if (age.is_number()) age = age.get<double>() + to_seconds(observation.remote_silence + observation.details_age);
    }
  }
  status["passive"] = is_direction_passive(spec, observation, status);
  if (status["passive"] == true) {
    reasons.emplace(reasons.begin(),
                    "this direction is passive and replicates no production writes; the status of the other direction "
                    "has the group's health");
  } else {
    add_failover_readiness(observation, status);
  }
  status["reasons"] = reasons;
  update_health(status);
  return status;
}

std::vector<std::string> list_hosts_without_sync(const pb::GroupSpec& spec, const pb::RecoveryReport& recovery,
                                                 uint32_t session_revision) {
  std::set<std::string> hosts;
  for (const pb::StreamSpec& stream : spec.streams()) {
    if (!is_required_at(stream, kMaximumGsn)) continue;
    const auto revision = recovery.sync_revisions().find(stream.id());
    if (revision == recovery.sync_revisions().end() || revision->second != session_revision)
      hosts.insert(stream.host());
  }
  return {hosts.begin(), hosts.end()};
}

}  // namespace tidemark
