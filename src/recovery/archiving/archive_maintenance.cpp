#include "recovery/archiving/archive_maintenance.h"

#include "archive/intervals.h"
#include "archive/snapshot_plan.h"
#include "protocol/archive_fetch.h"
#include "protocol/group_spec.h"
#include "recovery/archiving/snapshot_sources.h"
#include "recovery/copy_query.h"

namespace tidemark {

std::optional<archive::RetainedPoints> ArchiveMaintenance::find_retention() const {
  std::optional<archive::RetainedPoints> points = copy_.archive_exchange.find_retention(copy_.get_archive_location());
  if (points)
    points->pinned_gsns.merge(
        list_fetch_dependencies(primary_.store.get_tail(), copy_.retention.get_trim_cut(), copy_.retention.list_pins())
            .archived_gsns);
  return points;
}

Gsn ArchiveMaintenance::get_journal_floor_gsn() const {
  return primary_.store.is_ready() ? primary_.store.get_files().get_journal().get_usage().floor_gsn : Gsn();
}

std::vector<archive::GsnInterval> ArchiveMaintenance::list_intervals_without_base(
    const archive::StreamView& view) const {
  const Gsn floor_gsn =
      copy_.archive_exchange.find_retention(copy_.get_archive_location()).value_or(archive::RetainedPoints()).floor_gsn;
  const Gsn start_gsn = get_next_gsn(from_proto(copy_.get_group_spec()->settings().archive().after_gsn()));
  return list_unreadable_log_intervals(view, std::max({floor_gsn, start_gsn, get_journal_floor_gsn()}));
}

std::optional<StreamPosition> ArchiveMaintenance::find_releasable_position(const archive::StreamView& view) const {
  if (!find_missing_base(view) && list_intervals_without_base(view).empty())
    return from_proto(view.stream.summary().position());
  if (complete_view_) return from_proto(complete_view_->stream.summary().position());
  return std::nullopt;
}

std::set<VolumeId> ArchiveMaintenance::list_volume_ids() const {
  std::set<VolumeId> volume_ids;
  const auto spec = copy_.get_group_spec();
  if (const pb::StreamSpec* stream = find_stream(*spec, copy_.identity.stream_id)) {
    for (const pb::VolumeSpec& volume : stream->volumes()) volume_ids.insert(volume.id());
  }
  return volume_ids;
}

// The journal frees a volume that has left the specification, which then reads as zeros.
Task<Result<Buffer>> ArchiveMaintenance::read_retained_volume(pb::QueryCopy query) {
  const VolumeId volume_id = query.read_extents().volume_id();
  Result<Buffer> payload = co_await primary_.read_committed(std::move(query));
  if (list_volume_ids().contains(volume_id)) co_return payload;
  co_return make_error(ErrorCode::kNotFound, "volume_id={} has left the journal", volume_id);
}

Task<Result<bool>> ArchiveMaintenance::write_next_snapshot() {
  const auto slot = co_await snapshot_slots_.acquire();
  const auto view = writer_.get_view();
  if (const std::optional<Gsn> base_gsn = find_missing_base(*view)) co_return co_await write_base(*base_gsn);

  const auto at = find_pending_snapshot(*view, find_retention().value_or(archive::RetainedPoints()).snapshot_gsns);
  if (at) co_return co_await write_snapshot(view, *at, std::nullopt);
  CO_ASSIGN_OR_RETURN(const bool has_written, co_await write_earlier_base());
  if (has_written) co_return true;
  co_return co_await supersede_standby_log();
}

// A passive direction has no new snapshot point, so its floor never passes the writes of its standby hosts. The delay
// of one interval lets a watermark reveal a point among them.
Task<Result<bool>> ArchiveMaintenance::supersede_standby_log() {
  const auto spec = copy_.get_group_spec();
  if (!spec->pairing().is_standby() || copy_.get_time() < standby_snapshot_time_) co_return false;
  const auto view = writer_.get_view();
  const std::optional<Gsn> after_gsn = find_start_of_uncovered_log(*view, standby_snapshot_gsn_);
  if (after_gsn && find_pending_snapshot(*view, {standby_snapshot_gsn_}))
    CO_RETURN_IF_ERROR(co_await write_snapshot(view, standby_snapshot_gsn_, after_gsn));
  standby_snapshot_gsn_ = writer_.get_view()->get_highest_gsn();
  standby_snapshot_time_ = copy_.get_time() + archive::get_snapshot_interval(Duration(spec->settings().retention_us()));
  co_return false;
}

Task<Result<bool>> ArchiveMaintenance::write_snapshot(std::shared_ptr<const archive::StreamView> view, Gsn at,
                                                      std::optional<Gsn> superseded_after_gsn) {
  CO_ASSIGN_OR_RETURN(const uint64_t available_bytes, co_await archive_.store->get_available_bytes());
  CO_ASSIGN_OR_RETURN(auto image, archive::ImageReader::open_image(archive_, view, at));
  // The specification may have dropped a removed volume since.
  std::set<VolumeId> volume_ids = image.list_volume_ids();
  CommittedReader read_journal;
  if (at >= find_continuous_log_start(*view))
    read_journal = std::bind_front(&ArchiveMaintenance::read_retained_volume, this);
  ArchivedImageSource source(copy_.runtime, std::move(read_journal), std::move(image), at);
  const Status status = co_await writer_.add_snapshot(
      source, std::move(volume_ids), choose_snapshot_parent(*view, at, available_bytes), at, superseded_after_gsn);
  if (status) co_return true;
  if (archive::is_damage(status.error())) {
    const std::vector<archive::ImageLayer> layers = view->graph.find_layers(at).value();
    std::vector<archive::Span> spans;
    spans.reserve(layers.size());
    for (const archive::ImageLayer& layer : layers) spans.push_back(*layer.span);
    CO_RETURN_IF_ERROR(co_await scrubber_.verify_spans(std::move(spans)));
  }
  co_return std::unexpected(status.error());
}

Task<Result<Buffer>> ArchiveMaintenance::read_base_image(pb::QueryCopy query) {
  const Gsn at = get_queried_images(query).at;
  Result<Buffer> payload = co_await primary_.read_committed(std::move(query));
  if (!has_error_code(payload, ErrorCode::kLostData)) co_return payload;
  const std::vector<pb::ArchiveFetch> chain = list_fetch_chain(primary_.store.get_tail(), at);
  if (chain.empty()) co_return payload;
  unreadable_fetch_gsns_.insert(from_proto(chain.front().first_gsn()));
  co_return make_error(ErrorCode::kFailedPrecondition, "the image at gsn={} has blocks that were not fetched: {}", at,
                       payload.error().message);
}

Task<Result<bool>> ArchiveMaintenance::write_earlier_base() {
  const auto view = writer_.get_view();
  if (!find_retention() || view == complete_view_ || !primary_.store.is_ready()) co_return false;
  for (const archive::GsnInterval& interval : list_intervals_without_base(*view)) {
    if (abandoned_interval_ends_.contains(interval.last)) continue;
    const Result<bool> has_written = co_await write_base(get_next_gsn(interval.after), interval.last);
    if (has_written.value_or(false)) TIDEMARK_PROBE("archive_earlier_base_written");
    if (has_written.value_or(false) || (!has_written && is_retryable(has_written.error()))) co_return has_written;
    if (has_error_code(has_written, ErrorCode::kStaleEpoch)) co_return has_written;
    if (!has_written && !has_error_code(has_written, ErrorCode::kFailedPrecondition))
      abandoned_interval_ends_.insert(interval.last);
  }
  complete_view_ = view;
  co_return false;
}

Task<Result<bool>> ArchiveMaintenance::write_base(Gsn lowest_gsn, Gsn last_gsn) {
  CO_RETURN_IF_ERROR(primary_.store.check_ready());
  Gsn at = std::max(lowest_gsn, get_journal_floor_gsn());
  for (const pb::ArchiveFetch& fetch : primary_.store.get_tail().archive_fetches()) {
    if (from_proto(fetch.first_gsn()) <= at && unreadable_fetch_gsns_.contains(from_proto(fetch.first_gsn())))
      at = std::max(at, fetch.has_end_gsn() ? from_proto(fetch.end_gsn()) : kMaximumGsn);
  }
  if (at > std::min(last_gsn, writer_.get_view()->get_highest_gsn())) co_return false;
  Gsn since;
  for (const Gsn pin : must_write_full_base_ ? std::set<Gsn>() : copy_.retention.list_pins()) {
    if (copy_.retention.may_have_lost(pin) && !primary_.replicator.covers_gsn(pin)) continue;
    if (writer_.get_view()->graph.may_differ_from_journal(pin)) continue;
    if (pin < at && writer_.get_view()->graph.get_intact_graph().is_readable(pin)) since = pin;
  }
  if (!since.is_zero()) TIDEMARK_PROBE("archive_resumed_with_changed_blocks");
  // An earlier base is useful only with blocks from images within its interval.
  const auto get_later_gsn = [&] {
    return last_gsn == kMaximumGsn ? writer_.get_view()->get_highest_gsn()
                                   : std::min(get_journal_floor_gsn(), last_gsn);
  };
  JournalSource source(copy_.runtime, std::bind_front(&ArchiveMaintenance::read_base_image, this), get_later_gsn, at);
  const Status status = co_await writer_.add_snapshot(source, list_volume_ids(), since, at);
  // The pin may have ended or been lost.
  must_write_full_base_ = !status && !is_retryable(status.error());
  CO_RETURN_IF_ERROR(status);
  co_return true;
}

Task<Result<bool>> ArchiveMaintenance::merge_next_logs() {
  const auto view = writer_.get_view();
  const Result<bool> has_merged = co_await writer_.merge_next_logs();
  if (has_merged || !archive::is_damage(has_merged.error())) co_return has_merged;
  std::vector<archive::Span> logs;
  for (const archive::Span* log : view->graph.get_intact_graph().plan_merge(archive_.keyring->get_newest_key_id()))
    logs.push_back(*log);
  CO_RETURN_IF_ERROR(co_await scrubber_.verify_spans(std::move(logs)));
  co_return has_merged;
}

}  // namespace tidemark
