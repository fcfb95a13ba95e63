#include "coordinator/status/recovery_report.h"

#include <algorithm>

#include "control/peers/version_mismatch.h"
#include "coordinator/archiving/archive_status.h"
#include "coordinator/archiving/archived_history.h"
#include "coordinator/commands/exports.h"
#include "coordinator/commands/history_deletion.h"
#include "coordinator/commands/volume_change_grant.h"
#include "coordinator/pairing/lost_switchover.h"
#include "coordinator/pairing/standby_status.h"
#include "coordinator/placement/copy_placement.h"
#include "coordinator/placement/redundancy.h"
#include "coordinator/points/hold_expiry.h"
#include "coordinator/points/pending_bookmarks.h"
#include "coordinator/points/point_resolver.h"
#include "coordinator/retention/disk_space.h"
#include "coordinator/retention/thinner.h"
#include "coordinator/status/failed_over_warnings.h"
#include "coordinator/status/failover_readiness.h"
#include "coordinator/status/unverified_restarts.h"
#include "coordinator/workflows/host_progress.h"
#include "coordinator/workflows/resync_holds.h"
#include "coordinator/workflows/rollback.h"
#include "coordinator/workflows/write_stop.h"
#include "protocol/group_spec.h"
#include "protocol/point_age.h"
#include "protocol/stream_summary.h"

namespace tidemark::coordinator {
namespace {

constexpr size_t kMaximumProblemCount = 16;
// The latest point of a healthy group advances several times per second, even without writes.
constexpr Duration kStalledPointAge = 1s;
// A healthy etcd commits within about 10 ms.
constexpr Duration kSlowEtcdLatency = 150ms;

// The history in which every write is a point.
struct RetentionWindow {
  std::optional<Point> oldest;
  Duration length{};
  bool has_shortfall = false;
  bool is_size_limited = false;  // Earlier writes were trimmed to fit journal_size, and no archive has them.
  std::optional<uint64_t> required_journal_bytes;
};

struct StreamTotals {
  uint64_t resync_bytes = 0;
  uint64_t written_bytes = 0;
  uint64_t write_count = 0;
  bool is_complete = true;
};

StreamTotals sum_stream_totals(JournaledGroup& group) {
  const auto spec = group.store.get_spec();
  const OfferedPoints& points = group.copies.get_points();
  StreamTotals totals;
  for (const pb::StreamSpec& stream : spec->streams()) {
    const pb::StreamSummary* summary = points.find_summary(stream.id());
    if (summary == nullptr) {
      totals.is_complete = false;
      continue;
    }
    totals.resync_bytes += summary->resync_bytes_total();
    totals.written_bytes += summary->written_bytes_total();
    totals.write_count += summary->write_count_total();
  }
  return totals;
}

uint64_t compute_resync_total(const pb::CoordinatorState& state, const StreamTotals& totals) {
  return std::max(state.resync_bytes_total(), state.resync_bytes_retired() + totals.resync_bytes);
}

std::optional<uint64_t> estimate_journal_size(JournaledGroup& group, JournalSizeEstimator& journal_size_estimator,
                                              Point oldest, Duration retention) {
  const OfferedPoints& points = group.copies.get_points();
  const StreamTotals totals = sum_stream_totals(group);
  const std::optional<Point> newest = points.find_newest_label();
  if (!totals.is_complete || !newest) return std::nullopt;
  journal_size_estimator.add_sample(
      {group.runtime.get_monotonic_time(), newest->gsn, totals.written_bytes, totals.resync_bytes}, retention);
  const auto stored = group.store.get_retention();
  const Point trim_point = stored->trim_time_us() == 0
                               ? oldest
                               : Point{from_proto(stored->trim_point()), to_wall_time(stored->trim_time_us())};
  return journal_size_estimator.estimate_size({.trim_gsn = trim_point.gsn,
                                               .bytes = group.copies.get_footprint().retained_bytes,
                                               .duration = newest->time - trim_point.time,
                                               .starts_in_gap = !points.is_offered(trim_point.gsn)},
                                              retention);
}

RetentionWindow measure_window(RestorableGroup& group, JournalSizeEstimator& journal_size_estimator) {
  const OfferedPoints& points = group.copies.get_points();
  const std::optional<Point> latest = points.find_latest_point();
  if (!latest) return {};
  const auto first_range = points.find_range_at_or_after(from_proto(group.store.get_retention()->trim_point()));
  RetentionWindow window{.oldest = first_range ? first_range->first : *latest};
  window.length = std::max(latest->time - window.oldest->time, Duration::zero());
  const Duration retention(group.store.get_spec()->settings().retention_us());
  window.is_size_limited = group.store.get_state()->is_size_limited();
  window.has_shortfall = window.is_size_limited && window.length < retention && !is_thinning_accepted(group.store);
  window.required_journal_bytes = estimate_journal_size(group, journal_size_estimator, *window.oldest, retention);
  if (const Point archived = group.archive.window_start; !archived.gsn.is_zero() && archived.gsn < window.oldest->gsn) {
    window.oldest = archived;
    window.length = std::max(latest->time - archived.time, window.length);
    window.is_size_limited = false;
  }
  return window;
}

// The other direction has the history before a switchover. It keeps its last point beyond the retention.
Duration compute_paired_window(const pb::GroupSpec& spec, const RetentionWindow& window,
                               const PairedDirection& paired) {
  const int64_t start_time_us = paired.state ? paired.state->window_start_time_us() : 0;
  if (start_time_us == 0 || !window.oldest || window.is_size_limited || spec.pairing().is_standby())
    return window.length;
  const Duration length = window.length + (window.oldest->time - to_wall_time(start_time_us));
  return std::max(window.length, std::min(length, Duration(spec.settings().retention_us())));
}

void add_stream_fields(const pb::GroupSpec& spec, const OfferedPoints& points, pb::RecoveryReport& report) {
  for (const pb::StreamSpec& stream : spec.streams()) {
    const pb::StreamSummary* summary = points.find_summary(stream.id());
    if (summary == nullptr) continue;
    if (summary->highest_gsn().term() > report.highest_term()) {
      report.set_highest_term(summary->highest_gsn().term());
      report.set_highest_term_id(summary->term_id());
    }
    uint32_t open_revision = 0;
    for (const pb::SyncSession& session : summary->sync_sessions()) {
      report.set_highest_mode_revision(std::max(report.highest_mode_revision(), session.revision()));
      if (!session.has_ended()) open_revision = session.revision();
    }
    if (!summary->sync_sessions().empty()) (*report.mutable_write_gsns())[stream.id()] = summary->state_write_gsn();
    if (open_revision != 0) (*report.mutable_sync_revisions())[stream.id()] = open_revision;
  }
}

// If both sites were restored from a backup, only the archive has the later terms. The source site then begins a term
// above highest_term, because no term has the identifier 0.
void add_archived_term(RestorableGroup& group, const pb::GroupSpec& spec, pb::RecoveryReport& report) {
  const auto require_higher_term = [&](uint64_t term) {
    if (term == 0 || term < report.highest_term() || get_generation(term) != spec.generation()) return;
    report.set_highest_term(term);
    report.set_highest_term_id(0);
  };
  if (const uint64_t term = group.archive.last_defined_gsn.value_or(Gsn()).term;
      term > report.highest_term() && group.copies.get_points().list_unknown_streams().empty())
    require_higher_term(term);
  for (const auto& [stream_id, stream_report] : group.archive.streams) require_higher_term(stream_report.lost_term());
}

void add_copy_health(const JournaledGroup& group, const pb::GroupSpec& spec, pb::RecoveryReport& report) {
  std::set<std::string> down_appliances;
  std::set<std::string> rebuilding_appliances;
  std::set<std::string> problems;
  for (const pb::StreamSpec& stream : spec.streams()) {
    const bool is_degraded =
        group.copies.count_healthy_copies(stream.id()) < static_cast<size_t>(stream.appliances_size());
    if (is_degraded) report.set_is_degraded(true);
    for (const std::string& appliance : stream.appliances()) {
      const CopyReport* copy = group.copies.find_copy(stream.id(), appliance);
      if (copy != nullptr && !copy->problem().empty() && problems.size() < kMaximumProblemCount) {
        problems.insert(fmt::format("copy on {}: {}", appliance, copy->problem()));
      }
      if (copy != nullptr && copy->has_unsynced_child()) {
        report.set_is_degraded(true);
        rebuilding_appliances.insert(appliance);
      }
      if (!is_degraded || (copy != nullptr && copy->is_in_sync())) continue;
      (group.copies.find_report(appliance) == nullptr ? down_appliances : rebuilding_appliances).insert(appliance);
    }
  }
  for (const std::string& appliance : std::set(down_appliances)) {
    if (const auto mismatch = find_version_mismatch(group.appliance, appliance)) {
      report.add_reasons(fmt::format("degraded: recovery appliance {} {}", appliance, *mismatch));
      down_appliances.erase(appliance);
    }
  }
  if (!down_appliances.empty()) {
    report.add_reasons(fmt::format("degraded: recovery appliance {} is down", format_names(down_appliances)));
  }
  if (!rebuilding_appliances.empty()) {
    report.add_reasons(fmt::format("degraded: copies on {} are not in sync yet", format_names(rebuilding_appliances)));
  }
  report.mutable_reasons()->Add(problems.begin(), problems.end());
  if (const std::optional<std::string> problem = find_replacement_problem(group)) report.add_reasons(*problem);
  for (const std::string& appliance : group.copies.get_appliances()) {
    if (group.appliance.membership.is_alive(appliance) || !group.appliance.router.is_reachable(appliance)) continue;
    report.add_reasons(fmt::format("recovery appliance {} reaches {} only through another appliance",
                                   group.appliance.config.name, appliance));
  }
}

// Reports which hosts are ahead of a stalled latest point, and what the appends of the others wait for.
void add_stall_causes(ReplicatedGroup& group, const pb::GroupSpec& spec, pb::RecoveryReport& report) {
  const Duration stalled_age = kStalledPointAge + get_idle_watermark_delay(group);
  if (!report.has_latest_point() || group.copies.get_point_age().value_or(Duration::max()) < stalled_age) return;
  const HostSet hosts = list_active_hosts(spec);
  for (const auto& [host, point] : group.copies.get_points().list_latest_host_points()) {
    if (!hosts.contains(host)) continue;
    (*report.mutable_coverage_lead_us())[host] =
        std::max(point.time - from_proto(report.latest_point()).time, 0us).count();
  }
  std::set<std::string> causes;
  for (const pb::StreamSpec& stream : spec.streams()) {
    const std::string primary = group.store.get_copy_set(stream.id())->primary();
    const CopyReport* copy = group.copies.find_copy(stream.id(), primary);
    if (copy == nullptr) continue;
    if (copy->log_demand().has_stalled_commit()) {
      causes.insert(fmt::format("commits on {} wait for its disk or for a backup", primary));
    } else if (copy->log_demand().waiting_bytes() != 0) {
      causes.insert(fmt::format("appends on {} wait for the journal to be trimmed", primary));
    }
  }
  report.mutable_reasons()->Add(causes.begin(), causes.end());
}

pb::CommitWitness find_slowest_witness(const CopyMonitor& copies) {
  pb::CommitWitness witness = pb::COMMIT_WITNESS_NONE;
  for (const std::string& appliance : copies.get_appliances()) {
    const CopyMonitor::ApplianceReport* report = copies.find_report(appliance);
    if (report == nullptr) continue;
    for (const CopyReport& copy : report->reply.copies()) witness = std::max(witness, copy.commit_witness());
  }
  return witness;
}

Json describe_commit_witness(const CopyMonitor& copies) {
  const pb::CommitWitness witness = find_slowest_witness(copies);
  if (witness == pb::COMMIT_WITNESS_NONE) return nullptr;
  return witness == pb::COMMIT_WITNESS_APPLIANCE ? "appliance" : "etcd";
}

void add_etcd_latency_reason(const JournaledGroup& group, pb::RecoveryReport& report) {
  const Duration latency = group.appliance.heartbeat.get_commit_latency();
  if (latency < kSlowEtcdLatency || find_slowest_witness(group.copies) != pb::COMMIT_WITNESS_ETCD) return;
  report.add_reasons(fmt::format(
      "the recovery site's etcd takes {} per commit, which delays each write; its leader or a majority of its members "
      "is slow. `etcdctl endpoint status` names the leader, and `etcdctl move-leader` replaces it",
      format_duration(latency)));
}

// Replication has priority over the size bound while nothing can be trimmed.
void add_size_reason(const JournaledGroup& group, const pb::GroupSpec& spec, pb::RecoveryReport& report) {
  const uint64_t size_bytes = spec.settings().journal_size_bytes();
  if (report.journal_bytes() / 5 <= size_bytes / 4) return;
  const auto is_served = [&](const pb::StreamSpec& stream) { return group.copies.is_served(stream.id()); };
  std::string_view cause = "trimming is catching up";
  if (!group.appliance.mirror.is_current()) {
    cause = "nothing is trimmed while the recovery site's etcd is unavailable";
  } else if (!std::ranges::all_of(spec.streams(), is_served)) {
    cause = "trimming waits for a stream that has no primary copy";
  }
  report.add_reasons(
      fmt::format("the journal is more than 25% over journal_size={}: {}", format_size(size_bytes), cause));
}

void add_history_reasons(RestorableGroup& group, JournalSizeEstimator& journal_size_estimator,
                         const pb::GroupSpec& spec, pb::RecoveryReport& report) {
  if (const auto stream_ids = group.copies.get_points().list_unknown_streams(); !stream_ids.empty()) {
    report.add_reasons(fmt::format("offered points are unknown until a copy of the volumes of {} is available",
                                   format_names(list_stream_hosts(spec, stream_ids))));
    return;
  }
  if (const int64_t time_us = group.store.get_state()->withdrawal_time_us();
      time_us != 0 && !report.has_latest_point()) {
    report.add_reasons(fmt::format("history was withdrawn at {} because every copy of some volumes was lost",
                                   format_time(to_wall_time(time_us))));
  }
  const RetentionWindow window = measure_window(group, journal_size_estimator);
  if (window.oldest) report.set_window_start_time_us(window.oldest->time.time_since_epoch().count());
  if (window.has_shortfall) {
    std::string reason = fmt::format(
        "journal_size={} cuts the retention of {} short, to {}", format_size(spec.settings().journal_size_bytes()),
        format_duration(Duration(spec.settings().retention_us())), format_duration(window.length));
    if (window.required_journal_bytes > spec.settings().journal_size_bytes()) {
      reason += "; it needs about " + format_size(*window.required_journal_bytes);
      if (const std::string thinned = summarize_thinned_history(group.store); !thinned.empty())
        reason += "; " + thinned;
    }
    if (spec.settings().archive().url().empty())
      reason += "; an archive keeps every write: see `group update --archive`";
    report.add_reasons(std::move(reason));
  }
}

std::string describe_workflow(const pb::GroupSpec& spec, const pb::CoordinatorState& state) {
  if (state.has_switchover()) return "a switchover is in progress";
  if (state.has_failover())
    return state.failover().phase() == pb::FailoverIntent::PHASE_DRAINING ? "a planned failover is draining"
                                                                          : "a failover is in progress";
  const bool is_rollback = spec.restore().kind() == pb::Restore::KIND_ROLLBACK;
  if (state.restore().is_suspended()) {
    if (state.restore().is_preparation()) return "the failback is prepared: disconnect the clients and run `failback`";
    return is_rollback ? describe_suspended_rollback(state.restore())
                       : "failback is suspended: disconnect the clients and run `failback` again";
  }
  if (spec.has_restore()) return is_rollback ? "a rollback is in progress" : "a failback is in progress";
  if (spec.pairing().is_standby()) return "";
  return spec.serving_site() == pb::SERVING_SITE_NONE ? "no site serves the volumes: repeat the failover" : "";
}

// Returns the stopped hosts whose disks lack records of a failover, so that the source site cannot cover for them.
HostSet list_outdated_stopped_hosts(ReplicatedGroup& group, const pb::GroupSpec& spec) {
  if (spec.serving_site() != pb::SERVING_SITE_SOURCE) return {};
  HostSet hosts;
  for (const pb::StreamSpec& stream : spec.streams()) {
    const pb::StreamSummary* summary = group.copies.get_points().find_summary(stream.id());
    if (is_active(stream) && summary != nullptr &&
        from_proto(summary->last_write().gsn()) > get_production_end_gsn(*summary))
      hosts.insert(stream.host());
  }
  const HostSet running_hosts = list_pending_hosts(group.source, hosts, [](const pb::SourceReport::Host& host) {
    return host.presence() == pb::SourceReport::PRESENCE_DETACHED;
  });
  std::erase_if(hosts, [&](const std::string& host) { return running_hosts.contains(host); });
  return hosts;
}

void add_workflow_reasons(ReplicatedGroup& group, const pb::GroupSpec& spec, const std::string& wait_cause,
                          pb::RecoveryReport& report) {
  if (const std::string workflow = describe_workflow(spec, *group.store.get_state()); !workflow.empty()) {
    report.add_reasons(wait_cause.empty() ? workflow : fmt::format("{}; its last delay: {}", workflow, wait_cause));
  }
  if (std::string reason = describe_expiring_holds(group.get_snapshot(), list_held_bookmarks(group.store),
                                                   group.store.get_elapsed_time());
      !reason.empty())
    report.add_reasons(std::move(reason));
  if (std::string reason = describe_pending_resumption(group); !reason.empty()) report.add_reasons(std::move(reason));
  if (const HostSet hosts = list_outdated_stopped_hosts(group, spec); !hosts.empty()) {
    report.add_reasons(fmt::format(
        "hosts={} are stopped and were left out of the last failback; start their splitters. Until then, newer points "
        "are offered only with {}",
        format_names(hosts), format_exclusion_options(hosts)));
  }
  std::set<std::string> joining_volumes;
  std::set<std::string> excluded_volumes;
  for (const pb::StreamSpec& stream : spec.streams()) {
    if (!stream.is_joining() && !stream.is_excluded()) continue;
    for (const pb::VolumeSpec& volume : stream.volumes()) {
      if (is_active(volume)) (stream.is_excluded() ? excluded_volumes : joining_volumes).insert(volume.name());
    }
  }
  if (!joining_volumes.empty()) {
    report.add_reasons(fmt::format("volumes {} are joining and not yet protected", format_names(joining_volumes)));
  }
  if (!excluded_volumes.empty()) {
    report.add_reasons(fmt::format("volumes {} are excluded from the failover", format_names(excluded_volumes)));
  }
}

Json describe_copies(const CopyMonitor& copies) {
  Json entries = Json::array();
  for (const std::string& appliance : copies.get_appliances()) {
    const CopyMonitor::ApplianceReport* report = copies.find_report(appliance);
    const pb::WatchCopies::Reply& reply =
        report != nullptr ? report->reply : pb::WatchCopies::Reply::default_instance();
    const auto sum_field = [&](auto get_field) {
      uint64_t sum = 0;
      for (const CopyReport& copy : reply.copies()) sum += std::invoke(get_field, copy);
      return sum;
    };
    entries.push_back({{"appliance", appliance},
                       {"alive", report != nullptr},
                       {"stream_count", reply.copies_size()},
                       {"in_sync_count", sum_field([](const CopyReport& copy) {
                          return copy.is_in_sync() && !copy.has_unsynced_child();
                        })},
                       {"primary_count", sum_field(&CopyReport::has_summary)},
                       {"journal_bytes", sum_field(&CopyReport::log_bytes)},
                       {"replica_bytes", sum_field(&CopyReport::replica_bytes)},
                       {"pin_bytes", sum_field(&CopyReport::pin_bytes)},
                       {"repair_count", sum_field(&CopyReport::repair_count)},
                       {"disk_available_bytes", reply.disk_available_bytes()}});
  }
  return entries;
}

// Returns the ages of the test writes on which `failover_ready` rests. A later fault is not known yet.
Json describe_evidence(const JournaledGroup& group) {
  const MonotonicTime now = group.runtime.get_monotonic_time();
  std::optional<Duration> disk_age;
  for (const std::string& appliance : group.copies.get_appliances()) {
    if (const CopyMonitor::ApplianceReport* report = group.copies.find_report(appliance)) {
      disk_age = std::max<Duration>(disk_age.value_or(0us),
                                    now - report->arrival_time + Duration(report->reply.disk_write_age_us()));
    }
  }
  const std::optional<MonotonicTime> commit_time = group.appliance.heartbeat.get_commit_time();
  return {{"disk_write_age_seconds", disk_age ? Json(to_seconds(*disk_age)) : Json()},
          {"etcd_write_age_seconds", commit_time ? Json(to_seconds(now - *commit_time)) : Json()}};
}

Json describe_last_bulk_overwrite(const GroupStore& store) {
  const auto retention = store.get_retention();
  std::vector<KeptPoint> points = list_overwrite_candidates(*retention);
  std::ranges::copy_if(list_kept_points(*retention), std::back_inserter(points),
                       [](const KeptPoint& kept) { return kept.overwrite_bytes != 0; });
  if (points.empty()) return nullptr;
  const KeptPoint last = std::ranges::max(points, {}, [](const KeptPoint& kept) { return kept.point.gsn; });
  return {{"preceding_point", format_gsn(last.point.gsn)},
          {"age_seconds", to_seconds(std::max(store.get_elapsed_time() - last.elapsed_time.value_or(0us), 0us))},
          {"bytes", last.overwrite_bytes}};
}

Json describe_restore(const ReplicatedGroup& group, const pb::GroupSpec& spec) {
  constexpr std::array kPhaseNames = {"prepare", "copy", "overwrite", "save"};
  const pb::HostReport::RestoreProgress progress = sum_restore_progress(group.source, spec);
  const bool is_rollback = spec.restore().kind() == pb::Restore::KIND_ROLLBACK;
  const auto state = group.store.get_state();
  const pb::Gsn point =
      is_rollback && state->restore().has_point() ? state->restore().point().gsn() : spec.restore().cut().point();
  return {{"kind", is_rollback ? "rollback" : "failback"}, {"phase", kPhaseNames.at(spec.restore().phase())},
          {"point", format_gsn(from_proto(point))},        {"transferred_bytes", progress.transferred_bytes()},
          {"saved_bytes", progress.saved_bytes()},         {"remaining_bytes", progress.remaining_bytes()}};
}

}  // namespace

pb::RecoveryReport build_recovery_report(RestorableGroup& group, const PairedDirection& paired,
                                         JournalSizeEstimator& journal_size_estimator, const std::string& wait_cause) {
  const auto spec = group.store.get_spec();
  const auto state = group.store.get_state();
  const OfferedPoints& points = group.copies.get_points();
  pb::RecoveryReport report;
  if (const std::optional<Point> latest = points.find_latest_point(); latest && points.list_unknown_streams().empty()) {
    *report.mutable_latest_point() = to_proto(*latest);
  }
  report.set_is_latest_point_unknown(state->has_offered_point() && !points.list_unknown_streams().empty());
  report.set_highest_mode_revision(state->highest_mode_revision());
  Duration point_age = group.copies.get_point_age().value_or(-1us);
  // Only this site knows the interval of a failed-over group's watermarks, so it omits an age that is no lag.
  if (spec->serving_site() == pb::SERVING_SITE_RECOVERY &&
      point_age < kStalledPointAge + get_idle_watermark_delay(group))
    point_age = std::min(point_age, kStalledPointAge);
  report.set_point_age_us(point_age.count());
  const JournalFootprint footprint = group.copies.get_footprint();
  report.set_journal_bytes(footprint.retained_bytes + footprint.initial_copy_bytes);
  if (const auto horizon = group.copies.update_send_horizon()) *report.mutable_send_horizon() = to_proto(*horizon);
  report.set_resync_bytes_total(compute_resync_total(*state, sum_stream_totals(group)));
  add_stream_fields(*spec, points, report);
  add_archived_term(group, *spec, report);
  add_volume_change_term(*spec, *state, report);
  add_pending_bookmark_terms(*spec, *state, report);
  report.set_has_unrecorded_session(report.highest_mode_revision() > state->highest_mode_revision());
  add_copy_health(group, *spec, report);
  for (std::string& error : list_failover_errors(group)) report.add_failover_errors(std::move(error));
  if (const Status status = check_no_switchover_is_lost(group, paired); !status)
    report.add_failover_errors(status.error().message);
  *report.mutable_history_reasons() = report.reasons();
  if (!points.list_unknown_streams().empty()) report.mutable_history_reasons()->MergeFrom(report.failover_errors());
  report.set_is_failover_ready(report.failover_errors().empty());
  add_stall_causes(group, *spec, report);
  add_size_reason(group, *spec, report);
  add_etcd_latency_reason(group, report);
  add_history_reasons(group, journal_size_estimator, *spec, report);
  if (const auto reason = describe_unverified_restarts(group)) report.add_reasons(*reason);
  add_archive_reasons(group, report);
  add_pair_reasons(group, paired, report);
  add_workflow_reasons(group, *spec, wait_cause, report);
  if (std::string reason = describe_unconfirmed_resyncs(group.store); !reason.empty())
    report.add_reasons(std::move(reason));
  if (const Status space = check_space_for_pin(group.copies); !space) report.add_reasons(space.error().message);
  return report;
}

Json describe_recovery_details(RestorableGroup& group, const PairedDirection& paired,
                               JournalSizeEstimator& journal_size_estimator) {
  const auto spec = group.store.get_spec();
  const RetentionWindow window = measure_window(group, journal_size_estimator);
  const StreamTotals totals = sum_stream_totals(group);
  const bool are_points_known = group.copies.get_points().list_unknown_streams().empty();
  const auto state = group.store.get_state();
  const uint64_t written_bytes = state->deleted_written_bytes() + totals.written_bytes;
  const auto describe_total = [&](uint64_t total) { return totals.is_complete ? Json(total) : Json(); };
  const WallTime lock_end_time = get_lock_end_time(spec->settings().lock());
  Json details = describe_copy_count(group.appliance, *spec);
  details.update(describe_redundancy(group));
  details.update(
      {{"recovery_coordinator", group.appliance.config.name},
       {"oldest_point", window.oldest ? Json(format_gsn(window.oldest->gsn)) : Json()},
       {"oldest_time", window.oldest ? Json(format_time(window.oldest->time)) : Json()},
       {"window_seconds", are_points_known ? Json(to_seconds(compute_paired_window(*spec, window, paired))) : Json()},
       {"fetching_hosts", are_points_known ? Json(list_fetching_hosts(group)) : Json()},
       {"retention_shortfall", window.has_shortfall},
       {"required_journal_size_bytes", window.required_journal_bytes ? Json(*window.required_journal_bytes) : Json()},
       {"thinned_history", describe_thinned_history(group, window.required_journal_bytes)},
       {"written_bytes_total", describe_total(written_bytes)},
       {"write_count_total", describe_total(state->deleted_write_count() + totals.write_count)},
       {"replicated_bytes_total", describe_total(written_bytes + compute_resync_total(*state, totals))},
       {"commit_witness", describe_commit_witness(group.copies)},
       {"evidence", describe_evidence(group)},
       {"archive", describe_archive(group, paired)},
       {"locked_until", lock_end_time > group.runtime.get_wall_time() ? Json(format_time(lock_end_time)) : Json()},
       {"last_bulk_overwrite", describe_last_bulk_overwrite(group.store)},
       {"copies", describe_copies(group.copies)}});
  if (const auto warning = find_history_deletion_warning(*state, spec->settings(), group.store.get_elapsed_time()))
    details["warnings"].push_back(*warning);
  add_failed_over_warnings(group, details);
  add_pair_details(group, paired, details);
  if (spec->has_restore() && !spec->restore().is_switchover()) details["restore"] = describe_restore(group, *spec);
  if (spec->serving_site() != pb::SERVING_SITE_SOURCE) details["sequencer"] = group.appliance.config.name;
  if (spec->serving_site() == pb::SERVING_SITE_RECOVERY) details["volumes"] = describe_served_volumes(group);
  return details;
}

void record_resync_total(JournaledGroup& group, GroupDraft& draft) {
  const StreamTotals totals = sum_stream_totals(group);
  const uint64_t total_bytes = compute_resync_total(*draft.state, totals);
  if (total_bytes != draft.state->resync_bytes_total()) draft.state.edit_value().set_resync_bytes_total(total_bytes);
  if (totals.is_complete && draft.state->resync_bytes_retired() + totals.resync_bytes < total_bytes) {
    draft.state.edit_value().set_resync_bytes_retired(total_bytes - totals.resync_bytes);
  }
}

}  // namespace tidemark::coordinator
