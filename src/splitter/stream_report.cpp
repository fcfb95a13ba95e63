// The methods of Stream that report its state to the coordinator.
#include "splitter/resync/mismatches.h"
#include "splitter/stream.h"
#include "splitter/volume_state/background_comparison.h"

namespace tidemark::splitter {
namespace {

// A stream that dropped a record this recently is reported as tracking, not as resyncing.
constexpr Duration kRecentDropPeriod = 1s;

}  // namespace

std::string Stream::describe_pending_check() const {
  for (const StreamVolume* member : writer_.list_volumes()) {
    const LocalVolume& volume = member->volume;
    if (volume.get_state().group().is_fenced()) continue;
    if (volume.get_trust().is_awaiting_repair()) {
      return fmt::format("the clients of volume={} wait until it is checked against the recovery site",
                         volume.get_name());
    }
    if (volume.get_trust().get_baseline() == TrustState::kUnknown) {
      return fmt::format(
          "volume={} may have changed while the splitter was stopped; points resume when all of it has "
          "been compared with the recovery copy",
          volume.get_name());
    }
  }
  return "";
}

pb::StreamState Stream::get_state() const {
  if (!find_recording_error().empty()) return pb::STREAM_STATE_REFUSED;
  if (writer_.is_standby() ? writer_.is_clean() : !writer_.is_resync_pending()) {
    return describe_pending_check().empty() ? pb::STREAM_STATE_REPLICATING : pb::STREAM_STATE_TRACKING;
  }
  if (is_initializing_ && !writer_.has_committed_range()) return pb::STREAM_STATE_INITIALIZING;
  const bool has_dropped_recently =
      host_.runtime.get_monotonic_time() - kRecentDropPeriod < writer_.get_last_drop_time();
  const bool is_sending = resynchronizer_ && !has_dropped_recently && !writer_.is_stalled();
  return is_sending ? pb::STREAM_STATE_RESYNCING : pb::STREAM_STATE_TRACKING;
}

pb::HostReport::Stream Stream::build_report() {
  pb::HostReport::Stream report;
  report.set_id(get_id());
  report.set_state(get_state());
  report.set_has_no_range(checked_reply_.has_summary() && get_checked_summary().ranges().empty() &&
                          !writer_.has_committed_range());
  report.set_buffered_bytes(writer_.get_buffered_bytes() + backlog_.get_spilled_bytes());
  report.set_spilled_bytes(get_spilled_bytes());
  if (writer_.is_recording()) report.set_uncompared_bytes(count_uncompared_bytes(writer_));
  report.set_credit_wait_us_total(writer_.get_credit_wait().count());
  verifier_.add_to_report(report);
  std::string problem = find_recording_error();
  if (may_record_incompletely() && !problem_.empty()) problem += "; the stream's other volumes wait: " + problem_;
  for (StreamVolume* member : writer_.list_volumes()) {
    report.set_resync_remaining_bytes(report.resync_remaining_bytes() + member->dirty.get_total_bytes() +
                                      member->unverified.get_total_bytes());
    for (const AddedPart& part : member->added_parts) {
      report.set_resync_remaining_bytes(report.resync_remaining_bytes() +
                                        std::max(part.unread.get_total_bytes(), kBlockBytes));
    }
    if (outdated_size_bytes_.contains(member->id))
      (*report.mutable_larger_size_bytes())[member->id] = member->volume.get_size();
    if (problem.empty()) problem = member->volume.describe_storage_problem();
    if (problem.empty()) problem = describe_mismatches(*member);
    if (problem.empty()) {
      problem = member->volume.request_failure.describe_failure(member->volume.get_name(),
                                                                host_.runtime.get_monotonic_time());
    }
  }
  if (problem.empty() && problem_.empty()) problem = describe_pending_check();
  if (resynchronizer_) report.set_resync_bytes_per_second(resynchronizer_->get_bytes_per_second());
  if (problem.empty() && resynchronizer_) problem = resynchronizer_->get_problem();
  report.set_problem(problem.empty() ? problem_ : problem);
  return report;
}

}  // namespace tidemark::splitter
