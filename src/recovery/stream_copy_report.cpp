// The methods of StreamCopy that report its state to the coordinator.
#include "control/copy_restarts.h"
#include "protocol/stream_summary.h"
#include "recovery/images/child_creation.h"
#include "recovery/images/child_loss.h"
#include "recovery/storage/repair_sources.h"
#include "recovery/stream_copy.h"

namespace tidemark {
namespace {

// In a failover, a primary appends batches, reads the new generation from etcd, and may have to remove a backup.
std::string describe_failover_error(const HostedCopy& stream, const CopyStore& store) {
  if (const Status status = store.check_writable(); !status) return status.error().message;
  if (const Status status = store.get_recent_append_status(); !status) {
    return "its last append failed: " + status.error().message;
  }
  if (!stream.resources.has_failover_space)
    return "its disk is full, and its reserve file is used up; free space there";
  return stream.appliance.heartbeat.check_writable() ? "" : "it cannot write to the recovery site's etcd";
}

// Returns zero while another copy may still repair the log, or can be built from it.
Gsn find_unreadable_log_gsn(const RecordedStream& stream, const BackfillSource& source) {
  Gsn gsn;
  for (const std::string& name : stream.list_placement()) gsn = std::max(gsn, source.get_unreadable_log_gsn(name));
  const auto is_blocked = [&](const std::string& name) { return !source.get_unreadable_log_gsn(name).is_zero(); };
  return !gsn.is_zero() && std::ranges::all_of(list_repair_sources(stream), is_blocked) ? gsn : Gsn();
}

}  // namespace

std::string StreamCopy::describe_problem(const pb::CopySet& copy_set) const {
  std::string open_error =
      store_.get_open_error().empty() ? "" : fmt::format("; this copy cannot be opened: {}", store_.get_open_error());
  if (store_.get_intact_progress().has_position())
    open_error += "; `copy declare-lost` keeps the points before the damage";
  const Membership& membership = copy_.appliance.membership;
  if (membership.is_disconnected_from_etcd(copy_.get_appliance_name())) return "it does not reach etcd";
  if (!problem_.empty()) return problem_ + open_error;
  if (store_.is_closed()) return store_.check_ready().error().message;
  if (store_.get_damage()) return store_.get_damage()->message;
  if (const Status status = store_.check_writable(); !status) return status.error().message;
  if (copy_.resources.is_disk_full) {
    return fmt::format("the disk is full, with {} available", format_size(copy_.resources.disk_space.available_bytes));
  }
  if (!maintenance_.get_problem().empty()) return maintenance_.get_problem();
  if (membership.is_disconnected_from_peers(copy_.get_appliance_name())) {
    return "it does not reach all running recovery appliances";
  }
  if (membership.is_disconnected_from_remote_site(copy_.get_appliance_name())) {
    return "its connections to or from the source site fail";
  }
  if (primary_) return primary_->get_problem();
  if (session_ && session_->get_view() == copy_set.view())
    return session_->is_current() ? suffix_.describe_progress() : session_->describe_problem();
  if (suffix_.is_receiving()) return suffix_.describe_progress();
  if (copy_set.view() == 0) return "the stream is being created";
  return fmt::format("waiting for the primary copy on appliance={}", copy_set.primary());
}

uint64_t StreamCopy::measure_test_image_bytes() {
  const std::optional<ChildStream>& child = copy_.identity.child;
  if (!child || !store_.is_ready() ||
      copy_.appliance.mirror.get_value<pb::ImageRecord>(kImagePrefix + child->image_id)->has_salvage()) {
    return 0;
  }
  const JournalUsage usage = store_.get_files().get_journal().get_usage();
  return usage.log_bytes + usage.replica_bytes;
}

bool StreamCopy::is_in_sync(const pb::CopySet& copy_set) const {
  return is_reconciled() && contains_name(copy_set.in_sync(), copy_.get_appliance_name()) && !store_.get_damage() &&
         !store_.has_repair_request() && store_.check_writable() &&
         copy_.appliance.membership.is_fit(copy_.get_appliance_name());
}

void StreamCopy::add_to_parent_report(pb::WatchCopies::Reply::Copy& report, const std::string& image_id) const {
  const auto copy_set = copy_.get_copy_set();
  if (!was_history_served(copy_, *copy_set) && !is_copy_set_swept(copy_.appliance.mirror, *copy_.identity.child))
    return;
  if (!is_in_sync(*copy_set)) report.set_has_unsynced_child(true);
  std::string problem = describe_problem(*copy_set);
  if (problem.empty() && unwitnessed_marker_.is_restart_unverified(get_newest_restart(*copy_set).view()))
    problem = fmt::format("{}; this warning ends when the image is written again, closed or deleted",
                          kUnverifiedImageProblem);
  if (report.problem().empty() && !problem.empty()) report.set_problem(fmt::format("image={}: {}", image_id, problem));
  if (primary_) report.set_commit_witness(std::max(report.commit_witness(), primary_->get_commit_witness()));
  report.set_repair_count(report.repair_count() + maintenance_.get_repair_count());
  if (!store_.is_ready()) return;
  const JournalUsage usage = store_.get_files().get_journal().get_usage();
  report.set_pin_bytes(report.pin_bytes() + usage.log_bytes + usage.replica_bytes);
}

pb::WatchCopies::Reply::Copy StreamCopy::build_report(Gsn first_range_end, int maximum_range_count) {
  const auto copy_set = copy_.get_copy_set();
  pb::WatchCopies::Reply::Copy report;
  report.set_stream_id(copy_.identity.stream_id);
  report.set_view(primary_ ? primary_->get_replicator().get_view() : copy_set->view());
  report.set_history_id(std::max(store_.get_progress().history_id(), store_.get_intact_progress().history_id()));
  report.set_restart_view(get_newest_restart(*copy_set).view());
  report.set_is_restart_unverified(unwitnessed_marker_.is_restart_unverified(report.restart_view()));
  report.set_problem(describe_problem(*copy_set));
  report.set_repair_count(maintenance_.get_repair_count());
  report.set_is_partial(session_ && session_->is_current() && suffix_.get_store().check_writable() &&
                        contains_name(copy_set->partial_members(), copy_.get_appliance_name()));
  suffix_.add_to_report(report);
  if (!store_.is_ready()) return report;

  report.set_is_in_sync(is_in_sync(*copy_set));
  const JournalUsage usage = store_.get_files().get_journal().get_usage(store_.get_trim_point());
  add_journal_usage(usage, report);
  *report.mutable_history() = maintenance_.describe_history(usage);
  if (!primary_ || !primary_->get_replicator().is_established()) return report;

  *report.mutable_summary() = primary_->get_replicator().copy_committed_summary(first_range_end, maximum_range_count);
  report.set_has_more_ranges(report.summary().ranges_size() == maximum_range_count);
  *report.mutable_log_demand() = primary_->get_replicator().get_log_limiter().measure_demand();
  for (const auto& [backup, link] : primary_->get_replicator().get_links()) {
    if (link.is_excluded_persistently()) report.add_excluded_backups(backup);
  }
  for (std::string& name : primary_->get_replicator().list_limiting_appliances())
    report.add_limiting_appliances(std::move(name));
  // A backup whose catch-up is blocked may still repair the log from its previous copy.
  if (maintenance_.has_failed_repair())
    *report.mutable_unreadable_log_gsn() = to_proto(find_unreadable_log_gsn(copy_, backfill_source_));
  *report.mutable_floor_gsn() = to_proto(usage.floor_gsn);
  for (const Gsn pin : maintenance_.list_trimmed_pins(usage)) *report.add_trimmed_pins() = to_proto(pin);
  report.set_commit_witness(primary_->get_commit_witness());
  report.set_failover_error(describe_failover_error(copy_, store_));
  for (const TrimCandidate& candidate : usage.candidates) {
    pb::WatchCopies::Reply::TrimCandidate& entry = *report.add_candidates();
    *entry.mutable_last_gsn() = to_proto(candidate.last_gsn);
    entry.set_bytes(candidate.bytes);
    entry.set_last_time_us(candidate.last_time_us);
  }
  return report;
}

}  // namespace tidemark
