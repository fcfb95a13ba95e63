#include "recovery/archiving/stream_archiver.h"

#include "archive/archive_location.h"
#include "archive/key_store.h"
#include "archive/lost_history.h"
#include "archive/stream_upkeep.h"
#include "base/log.h"
#include "recovery/archiving/archive_maintenance.h"
#include "recovery/archiving/log_continuity.h"
#include "recovery/archiving/log_upload.h"

namespace tidemark {
namespace {

constexpr Duration kStreamArchiverStepInterval = 1s;
constexpr Duration kStreamArchiverRetryDelay = 2s;
// Afterwards, the comparison is repeated with a newer view.
constexpr Duration kWritePermissionTimeout = 3s;

// The watermark of the last readable GSNs may be in a gap of the log.
Gsn find_last_covered_gsn(const pb::StreamSummary& summary, Gsn maximum_gsn) {
  for (auto range = summary.ranges().rbegin(); range != summary.ranges().rend(); ++range) {
    if (from_proto(range->first().gsn()) <= maximum_gsn) return std::min(maximum_gsn, from_proto(range->last().gsn()));
  }
  return {};
}

// Lives while the group writes to one directory.
class StreamArchiver {
 public:
  StreamArchiver(const ArchivedPrimary& primary, pb::ArchiveLocation location)
      : primary_(primary), copy_(primary.copy), location_(std::move(location)) {
    report_.set_stream_id(copy_.identity.stream_id);
    tasks_.spawn(run_writers());
  }
  StreamArchiver(const StreamArchiver&) = delete;
  ~StreamArchiver() { copy_.archive_exchange.remove_report(copy_.identity.stream_id); }

 private:
  // Returns whether more work is pending.
  using Step = std::function<Task<Result<bool>>()>;

  Task<> run_writers() {
    while (true) {
      const Status status = co_await copy_.appliance.archives->run_until_rotation(location_.url(), run_writer());
      if (has_error_code(status, ErrorCode::kConflict)) continue;
      if (!has_error_code(status, ErrorCode::kStaleEpoch)) record_outcome("open", status);
      co_await sleep_for(copy_.runtime, kStreamArchiverRetryDelay);
    }
  }

  // Returns only on failure.
  Task<Status> run_writer() {
    CO_ASSIGN_OR_RETURN(const archive::Archive located,
                        co_await copy_.appliance.archives->locate_archive(location_.url()));
    CO_ASSIGN_OR_RETURN(const archive::Archive opened, co_await load_keys(located, archive::Access::kWrite));
    const std::string directory =
        archive::get_stream_directory(archive::get_directory_id(location_), copy_.identity.stream_id);
    const WallTime lock_end_time = archive::get_object_lock(get_settings(), copy_.runtime.get_wall_time()).end_time;
    CO_ASSIGN_OR_RETURN(const auto writer,
                        co_await archive::StreamWriter::open_stream(
                            opened, directory, {}, lock_end_time, std::bind_front(&StreamArchiver::check_view, this)));
    archive::DeviceLimits& limits = copy_.appliance.archives->get_limits(location_.url());
    archive::StreamUpkeep upkeep(opened, *writer);
    LogUpload upload(primary_, *opened.store, *writer, limits);
    CO_RETURN_IF_ERROR(co_await upload.join_log(report_.continuity()));
    report_.clear_continuity();
    report_.mutable_continuity()->set_state(pb::LogContinuity::STATE_CONTINUED);
    ArchiveMaintenance maintenance(primary_, opened, *writer, upkeep.get_scrubber(), limits.snapshot_slots);
    const ArchiveExchange& exchange = copy_.archive_exchange;
    const std::map<std::string, Step> steps{
        {"append", [&] { return upload_log(upload); }},
        {"snapshot", [&] { return maintenance.write_next_snapshot(); }},
        {"compact", [&] { return compact_stream(upkeep, maintenance, upload); }},
        {"lock", [&] { return upkeep.extend_lock(get_settings()); }},
        {"scrub", [&] { return upkeep.get_scrubber().run_next_step(exchange.get_scrub_id()); }}};
    const Promise<Status> failure;
    TaskScope step_tasks;
    for (const auto& [name, step] : steps)
      step_tasks.spawn(repeat_step(*writer, upkeep, maintenance, name, step, failure));
    co_return co_await failure.wait_for_value();
  }

  // Opening fences the other writers, so a deposed primary and the primary of another history must fail here. kConflict
  // if the coordinator has not permitted writes within kWritePermissionTimeout.
  Task<Status> check_view(std::shared_ptr<const archive::StreamView> view) {
    CO_ASSIGN_OR_RETURN(const pb::LogContinuity continuity, co_await continuity_check_.compare_logs(view));
    if (continuity.state() != pb::LogContinuity::STATE_CONTINUED) {
      report_.Clear();
      report_.set_stream_id(copy_.identity.stream_id);
      reported_view_.reset();
    }
    *report_.mutable_continuity() = continuity;
    report_.set_lost_term(continuity.lost_history().last().gsn().term());
    problems_.clear();
    record_outcome("open", {});
    ArchiveExchange& exchange = copy_.archive_exchange;
    const auto may_write = [&] { return exchange.may_write(location_, copy_.identity.stream_id, continuity.state()); };
    if (co_await wait_until(copy_.runtime, exchange.get_exchange_signal(), kWritePermissionTimeout, may_write))
      co_return Status();
    co_return make_error(ErrorCode::kConflict, "the coordinator has not permitted writes to the directory");
  }

  pb::GroupSettings get_settings() const { return copy_.get_group_spec()->settings(); }

  Task<Result<bool>> upload_log(LogUpload& upload) {
    const Result<bool> has_more_work = co_await upload.upload_next_batches();
    report_.set_is_store_full(has_error_code(has_more_work, ErrorCode::kNoSpace));
    report_.set_reserved_bytes(upload.update_reserve());
    co_return has_more_work;
  }

  Task<Result<bool>> compact_stream(archive::StreamUpkeep& upkeep, ArchiveMaintenance& maintenance,
                                    const LogUpload& upload) const {
    CO_RETURN_IF_ERROR(co_await upkeep.expire_objects(get_settings(), maintenance.find_retention()));
    // If the uploads stop, the log that contains their last point does not expire, so it must stay small.
    if (upload.is_store_nearly_full()) co_return false;
    co_return co_await maintenance.merge_next_logs();
  }

  Task<> repeat_step(const archive::StreamWriter& writer, const archive::StreamUpkeep& upkeep,
                     const ArchiveMaintenance& maintenance, std::string step_name, Step run_step,
                     Promise<Status> failure) {
    while (true) {
      const Result<bool> has_more_work = co_await run_step();
      if (has_error_code(has_more_work, ErrorCode::kStaleEpoch))
        co_return failure.set_value(std::unexpected(has_more_work.error()));
      if (std::exchange(reported_view_, writer.get_view()) != writer.get_view()) describe_view(*reported_view_);
      update_position(maintenance);
      upkeep.fill_report(report_);
      record_outcome(step_name, has_more_work ? Status() : std::unexpected(has_more_work.error()));
      if (has_more_work.value_or(false)) continue;
      co_await wait_for_signal(copy_.runtime, copy_.archive_exchange.get_fetch_signal(),
                               has_more_work ? kStreamArchiverStepInterval : kStreamArchiverRetryDelay);
    }
  }

  // Every copy keeps the log after this position, so the image of a missing base is not trimmed.
  void update_position(const ArchiveMaintenance& maintenance) {
    if (report_.has_position() &&
        from_proto(report_.position()) == from_proto(reported_view_->stream.summary().position()))
      return;
    const StreamPosition previous = copy_.archive_exchange.get_archived_position(location_, copy_.identity.stream_id);
    *report_.mutable_position() = to_proto(maintenance.find_releasable_position(*reported_view_).value_or(previous));
  }

  void describe_view(const archive::StreamView& view) {
    const pb::StreamSummary& summary = view.stream.summary();
    if (!summary.ranges().empty() && view.graph.get_intact_graph().is_readable(view.get_highest_gsn()))
      *report_.mutable_covered_point() = summary.ranges().rbegin()->last();

    report_.clear_unreadable_intervals();
    if (summary.ranges().empty()) return;
    std::vector<archive::GsnInterval> readable_intervals = view.graph.get_intact_graph().list_gapless_intervals();
    readable_intervals.push_back({view.get_highest_gsn(), kMaximumGsn});
    const Gsn floor_gsn =
        copy_.archive_exchange.find_retention(location_).value_or(archive::RetainedPoints()).floor_gsn;
    Gsn after = get_previous_gsn(std::max(floor_gsn, from_proto(summary.ranges(0).first().gsn())));
    for (const archive::GsnInterval& readable : readable_intervals) {
      if (after < readable.after) {
        pb::StreamArchiveReport::Interval& interval = *report_.add_unreadable_intervals();
        *interval.mutable_after() = to_proto(find_last_covered_gsn(summary, after));
        *interval.mutable_last() = to_proto(readable.after);
      }
      after = std::max(after, readable.last);
    }
    for (const pb::LostHistory& history : view.stream.lost_histories()) {
      if (from_proto(history.last_reused_gsn()) < floor_gsn) continue;
      pb::StreamArchiveReport::Interval& interval = *report_.add_unreadable_intervals();
      *interval.mutable_after() = to_proto(find_last_covered_gsn(summary, from_proto(history.after_gsn())));
      *interval.mutable_last() = history.last_reused_gsn();
    }
  }

  void record_outcome(const std::string& step_name, const Status& status) {
    if (status) {
      problems_.erase(step_name);
    } else if (problems_.insert_or_assign(step_name, status.error().message).second) {
      spdlog::warn("archive_step_failed stream={:x} step={} error={:?}", copy_.identity.stream_id, step_name,
                   status.error().message);
    }
    report_.set_problem(problems_.empty() ? "" : problems_.begin()->second);
    copy_.archive_exchange.set_report(location_, report_);
  }

  const ArchivedPrimary& primary_;
  LocalCopy& copy_;
  const pb::ArchiveLocation location_;
  ContinuityCheck continuity_check_{primary_};
  std::shared_ptr<const archive::StreamView> reported_view_;
  pb::StreamArchiveReport report_;
  std::map<std::string, std::string> problems_;  // By step name.
  TaskScope tasks_;
};

}  // namespace

Task<> archive_stream(ArchivedPrimary primary) {
  while (true) {
    const pb::ArchiveLocation location = primary.copy.get_archive_location();
    std::optional<StreamArchiver> archiver;
    if (!location.url().empty()) archiver.emplace(primary, location);
    while (archive::is_same_location(primary.copy.get_archive_location(), location))
      co_await primary.copy.control_changed.wait();
  }
}

}  // namespace tidemark
