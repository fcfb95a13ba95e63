#include "splitter/write_path/stream_writer.h"

#include "base/log.h"

namespace tidemark::splitter {

StreamWriter::StreamWriter(HostContext& host, Dependencies dependencies, StreamId stream_id)
    : host_(host),
      pipeline_(dependencies.pipeline),
      lag_(dependencies.lag),
      send_horizon_(dependencies.send_horizon),
      admission_(dependencies.admission),
      stream_id_(stream_id),
      charge_(host.buffer) {
  pipeline_.add_consumer(*this);
}

StreamWriter::~StreamWriter() {
  while (!members_.empty()) remove_volume(*members_.back());
  stop_recording();
  pipeline_.remove_consumer(*this);
}

StreamVolume& StreamWriter::add_volume(LocalVolume& volume) {
  StreamVolume& member =
      volumes_.emplace_back(volume, *this, volume.get_state().volume_id(), DirtyBlocks(host_.config.dirty_bitmap_bytes),
                            DirtyBlocks(host_.config.dirty_bitmap_bytes));
  member.stored_restrictions = get_restrictions(volume.get_state().group());
  volume.membership = &member;
  members_.push_back(&member);
  recorded_members_.push_back(&member);
  return member;
}

void StreamWriter::remove_volume(StreamVolume& member) {
  member.volume.membership = nullptr;
  member.dirty.clear();
  member.unverified = {};
  std::erase(members_, &member);
  std::erase(recorded_members_, &member);
}

void StreamWriter::set_incomplete(bool is_provisional) {
  is_incomplete_ = true;
  has_provisional_absence_ = is_provisional;
  std::erase_if(recorded_members_, [](const StreamVolume* member) { return member->volume.is_refused(); });
}

void StreamWriter::start_recording(uint64_t epoch) {
  committed_position_ = {epoch, 0};
  first_gsn_ = sealed_gsn_ = {};
  last_asynchronous_sequence_ = 0;
  is_rejected_ = false;
  queue_ = std::make_shared<BatchQueue>(host_, stream_id_, committed_position_);
  sender_.emplace(host_, *queue_, send_horizon_,
                  BatchSender::Callbacks{.on_commit = [this](const auto& batches) { handle_commit(batches); },
                                         .on_rejection =
                                             [this](const Error& error) {
                                               spdlog::warn("batch_rejected stream={:x} error={}", stream_id_,
                                                            error.message);
                                               is_rejected_ = true;
                                               progress_.notify_all();
                                             },
                                         .on_resume = [this] { batches_->seal_overdue_batch(); }});
  batches_.emplace(host_, *queue_, *sender_, [this] { send_batch(); });
  progress_.notify_all();
  request_opening();
}

void StreamWriter::start_sending(Duration round_trip, Gsn highest_gsn) {
  committed_gsn_ = highest_gsn;
  log_sent_gsn(std::max(highest_gsn, sealed_gsn_));
  sender_->start_sending(round_trip);
  batches_->seal_overdue_batch();
  begin_session_if_needed();
  progress_.notify_all();
}

void StreamWriter::stop_recording() {
  if (std::exchange(is_incomplete_, false)) recorded_members_ = members_;
  if (!is_recording()) return;
  coverage_.discard_range();
  acknowledgements_->end_session();
  std::vector<RecordedExtent> extents = queue_->stop_transfers();
  std::ranges::copy(batches_->list_extents(), std::back_inserter(extents));
  batches_.reset();
  sender_.reset();
  queue_.reset();
  for (StreamVolume* member : members_) {
    if (member->spilled.is_empty()) continue;
    // The volume's state keeps its marks of the uncommitted ones, and there can be millions.
    member->dirty.take_blocks(member->spilled);
    member->has_deferred_resync = false;
    note_marked_blocks(pb::GAP_REASON_COPY_CHANGE);
  }
  for (const StreamRecord& record : unnumbered_) {
    if (record.member != nullptr) extents.push_back(record.get_recorded_extent());
    if (record.kind == RecordKind::kClientWrite) note_unprotected_write(record.time);
  }
  release_extents(extents, true);
  unnumbered_.clear();
  released_count_ = 0;
  charge_.shrink_to(0);
  committed_ticket_ = last_queued_ticket_ = 0;
  coverage_.note_numbered(last_ticket_);
  acknowledgements_->release(last_ticket_);
  progress_.notify_all();
  host_.changed.notify_all();
}

void StreamWriter::set_mode(pb::Mode mode, uint32_t revision, uint32_t session_revision) {
  // A batch without the revision ends the session at the recovery site.
  if (acknowledgements_->set_mode(mode, revision, session_revision)) send_batch();
  if (pipeline_.is_timed_out()) handle_grant_timeout();
  set_paused(is_pause_requested_);
  begin_session_if_needed();
  host_.changed.notify_all();
  publish_grown_sizes();
}

void StreamWriter::set_paused(bool is_paused) {
  is_pause_requested_ = is_paused;
  if (this->is_paused()) close_range(pb::GAP_REASON_PAUSED);
  request_opening();
}

void StreamWriter::set_suspended(bool is_suspended, bool keeps_range_open) {
  is_suspended_ = is_suspended;
  keeps_range_open_ = is_suspended && keeps_range_open;
  if (keeps_range_open_) return request_opening();
  if (is_suspended) close_range(pb::GAP_REASON_ROLLBACK);
  for (StreamVolume* member : members_) {
    if (!std::exchange(member->has_deferred_resync, false)) continue;
    note_marked_blocks(pb::GAP_REASON_ROLLBACK);
    rollback_range_number_ = resync_range_number_;
  }
  request_opening();
}

void StreamWriter::set_standby(bool is_standby) {
  if (std::exchange(is_standby_, is_standby) == is_standby) return;
  note_marked_blocks(pb::GAP_REASON_SWITCHOVER);
  coverage_.set_gap_reason(pb::GAP_REASON_SWITCHOVER);
  unprotected_time_ = MonotonicTime::max();
  request_opening();
}

void StreamWriter::note_copied_write(StreamVolume& member, Extent extent) {
  ++write_count_;
  written_.notify_all();
  mark_dirty(member, extent, pb::GAP_REASON_SWITCHOVER);
}

void StreamWriter::begin_session_if_needed() {
  if (!acknowledgements_->needs_session() || !coverage_.is_range_open() || !has_open_epoch()) return;
  if (acknowledgements_->is_asynchronous()) {
    // The first write of the session would wait for the whole backlog.
    if (get_spilled_bytes() != 0) return;
    acknowledgements_->hold_until_session();
    send_batch();
    last_asynchronous_sequence_ = queue_->get_last_sequence();
  }
  if (has_asynchronous_backlog()) return;
  acknowledgements_->begin_session();
  for (StreamVolume* member : recorded_members_) member->volume.set_sync_policy(true);
  send_batch();
}

std::optional<WriteAnnouncement> StreamWriter::announce_write(const StreamVolume& member) {
  if (!is_recording() || is_paused() || member.is_overflowing) return std::nullopt;
  return WriteAnnouncement{stream_id_, pipeline_.announce_record()};
}

uint64_t StreamWriter::record_write(StreamVolume& member, LocalWrite write,
                                    std::optional<WriteAnnouncement> announcement, MonotonicTime now) {
  ++write_count_;
  written_.notify_all();
  const uint64_t ticket = last_ticket_ + 1;
  if (const std::optional<Error>& refusal = admission_.get_fence_refusal()) acknowledgements_->fail(ticket, *refusal);
  const std::optional<pb::GapReason> reason = find_drop_reason(member, write);
  member.is_overflowing = reason == pb::GAP_REASON_OVERFLOW;
  if (reason) {
    if (member.is_overflowing) TIDEMARK_PROBE("splitter_buffer_overflow");
    last_ticket_ = ticket;
    last_drop_time_ = now;
    note_unprotected_write(now);
    mark_dirty(member, write.extent, *reason);
    close_range(*reason);
    coverage_.require_numbering(last_queued_ticket_);
    release_unnumbered_writes();
    return ticket;
  }
  // The record replaces the resync of the blocks that it covers, so no range may open before it.
  if (!member.dirty.is_empty() && member.dirty.remove_covered(write.extent)) coverage_.require_numbering(ticket);
  queue_record({RecordKind::kClientWrite, now, &member, std::move(write)}, announcement);
  if (pipeline_.is_timed_out()) handle_grant_timeout();
  return ticket;
}

std::optional<pb::GapReason> StreamWriter::find_drop_reason(const StreamVolume& member, const LocalWrite& write) const {
  if (!is_recording()) return pb::GAP_REASON_HOST_RESTART;
  if (is_paused()) return pb::GAP_REASON_PAUSED;
  // The write began while the volume was unprotected, and the group defines a smaller size.
  if (write.extent.get_end() > member.volume.get_size()) return pb::GAP_REASON_INITIAL_COPY;
  const bool lacks_space = member.is_overflowing ? host_.buffer.should_keep_dropping(member.buffered_bytes)
                                                 : host_.buffer.should_drop(member.buffered_bytes);
  // Such a record adds no point, and a resync that waits for the spill might never get its turn.
  const bool delays_resync = get_spilled_bytes() != 0 && has_marked_blocks();
  if ((lacks_space || delays_resync) && acknowledgements_->is_asynchronous()) return pb::GAP_REASON_OVERFLOW;
  return std::nullopt;
}

void StreamWriter::queue_record(StreamRecord record, std::optional<WriteAnnouncement> announcement) {
  // During the local write, the volume can have changed its stream, or the stream its pipeline.
  if (announcement && announcement->stream_id == stream_id_) {
    record.first_request_number = std::min(announcement->first_request_number, pipeline_.get_next_request_number());
  } else {
    record.first_request_number = pipeline_.announce_record();
  }
  charge_.add(record.get_charged_bytes());
  if (record.member != nullptr)
    host_.buffer.add_volume_bytes(record.member->buffered_bytes, record.get_charged_bytes());
  record.ticket = last_queued_ticket_ = ++last_ticket_;
  unnumbered_.push_back(std::move(record));
  pipeline_.schedule_request();
}

void StreamWriter::release_unnumbered_writes() {
  if (released_count_ < unnumbered_.size()) note_unprotected_write(unnumbered_[released_count_].time);
  released_count_ = unnumbered_.size();
  acknowledgements_->release(last_ticket_);
}

void StreamWriter::mark_dirty(StreamVolume& member, Extent extent, pb::GapReason reason) {
  if (!member.is_member() || extent.offset >= member.volume.get_size()) return;
  extent.length = std::min(extent.length, member.volume.get_size() - extent.offset);
  member.dirty.add(extent);
  member.has_deferred_resync = false;
  member.volume.mark_backlog(extent);
  note_marked_blocks(reason);
}

void StreamWriter::mark_overwritten(StreamVolume& member, Extent extent) {
  if (!keeps_range_open_ || !member.is_member() || member.prevents_range())
    return mark_dirty(member, extent, pb::GAP_REASON_ROLLBACK);
  member.dirty.add(extent);
  member.has_deferred_resync = true;
  member.volume.mark_backlog(extent);
}

void StreamWriter::mark_unverified(StreamVolume& member, const ExtentSet& extents, pb::GapReason reason) {
  if (extents.is_empty()) return;
  member.unverified.add(extents);
  member.are_marks_in_backlog = member.has_deferred_resync = false;
  for (const Extent extent : extents.list_extents()) member.volume.mark_backlog(extent);
  note_marked_blocks(reason);
}

ExtentSet StreamWriter::take_unverified_extents(StreamVolume& member) {
  ExtentSet extents = std::exchange(member.unverified, {});
  if (is_clean()) resync_range_number_ = 0;
  return extents;
}

void StreamWriter::note_unreplicated_content(StreamVolume& member, Extent range) {
  member.volume.get_trust().note_unreplicated_content(
      range, is_recording() ? std::optional(pipeline_.get_highest_gsn()) : std::nullopt);
}

void StreamWriter::note_restored(pb::GapReason reason) {
  for (StreamVolume* member : members_) {
    member->dirty.clear();
    member->unverified = {};
  }
  resync_range_number_ = 0;
  publish_grown_sizes();
  unprotected_time_ = MonotonicTime::max();
  coverage_.set_gap_reason(reason);
}

void StreamWriter::publish_grown_sizes() {
  if (is_resync_pending() && !acknowledgements_->is_asynchronous()) return;
  for (StreamVolume* member : members_) {
    if (member->added_parts.empty()) member->served_size_bytes.reset();
  }
}

void StreamWriter::note_marked_blocks(pb::GapReason reason) {
  close_range(reason);
  resync_range_number_ = range_count_ + 1;
  marked_.notify_all();
}

void StreamWriter::close_range(pb::GapReason reason) {
  if (coverage_.is_range_open()) {
    spdlog::info("range_closed stream={:x} reason={}", stream_id_, pb::GapReason_Name(reason));
  }
  coverage_.close_range(reason);
  if (coverage_.has_unsent_watermark()) send_batch();
}

void StreamWriter::end_resync_read() {
  --resync_read_count_;
  coverage_.require_numbering(last_queued_ticket_);
  request_opening();
}

void StreamWriter::add_resync_record(StreamVolume& member, LocalWrite write) {
  queue_record({RecordKind::kResync, host_.runtime.get_monotonic_time(), &member, std::move(write)});
}

void StreamWriter::add_revert_record(Gsn target) {
  coverage_.require_numbering(last_ticket_ + 1);
  queue_record({.kind = RecordKind::kRevert, .time = host_.runtime.get_monotonic_time(), .revert_target = target});
}

void StreamWriter::request_opening() {
  if (needs_opening_request()) pipeline_.schedule_request();
}

bool StreamWriter::is_clean() const {
  return resync_read_count_ == 0 && std::ranges::all_of(recorded_members_, &StreamVolume::is_clean);
}

bool StreamWriter::may_open_range() const {
  return is_recording() && !is_paused() && (!is_suspended_ || keeps_range_open_) && !is_standby_ &&
         resync_read_count_ == 0 && !has_marked_blocks();
}

bool StreamWriter::is_drained() const {
  return is_clean() && !is_incomplete_ && coverage_.is_range_open() && committed_range_number_ == range_count_ &&
         committed_ticket_ >= last_queued_ticket_;
}

uint64_t StreamWriter::get_buffered_bytes() const {
  uint64_t total_bytes = get_spilled_bytes();
  for (const StreamVolume& member : volumes_) total_bytes += member.buffered_bytes;
  return total_bytes;
}

MonotonicTime StreamWriter::get_oldest_waiting_time() const {
  return released_count_ < unnumbered_.size() ? unnumbered_[released_count_].time : MonotonicTime::max();
}

bool StreamWriter::needs_opening_request() const {
  return !coverage_.is_range_open() && coverage_.needs_opening_request(may_open_range());
}

void StreamWriter::note_request(uint64_t request_number) {
  if (!coverage_.is_range_open()) coverage_.note_request(request_number, may_open_range());
}

uint32_t StreamWriter::consume_grant(const Grant& grant, uint32_t used_count) {
  if (!is_recording()) return used_count;
  if (first_gsn_.is_zero()) first_gsn_ = grant.first.gsn;
  term_ = grant.first.gsn.term;
  term_id_ = grant.term_id;
  MonotonicTime oldest_write_time = MonotonicTime::max();
  while (used_count < grant.count && !unnumbered_.empty() &&
         unnumbered_.front().first_request_number <= grant.request_number) {
    const StreamRecord& record = unnumbered_.front();
    if (record.kind == RecordKind::kClientWrite) oldest_write_time = std::min(oldest_write_time, record.time);
    const Point point = grant.get_point(used_count++);
    coverage_.note_record_gsn(record.ticket, point.gsn);
    batches_->append_record(record, point, charge_.split(record.get_charged_bytes()));
    unnumbered_.pop_front();
    if (released_count_ > 0) --released_count_;
  }
  coverage_.note_numbered(get_numbered_ticket());
  acknowledgements_->release(get_numbered_ticket());
  if (coverage_.note_grant(grant.request_number, grant.first, grant.get_last())) {
    spdlog::info("range_opened stream={:x} gsn={}", stream_id_, grant.first.gsn);
    ++range_count_;
    oldest_write_time = std::min(oldest_write_time, get_unprotected_time());
    unprotected_time_ = MonotonicTime::max();
    begin_session_if_needed();
  }
  if (oldest_write_time != MonotonicTime::max()) lag_.add_write(grant.get_last().gsn, oldest_write_time);
  // A batch adds no point before the next round, so with slow rounds it waits for that.
  const WatermarkPacing& pacing = pipeline_.get_pacing();
  const Duration minimum_linger = pacing.has_slow_rounds() && !grant.is_for_round ? pacing.round_interval * 5 / 4 : 0us;
  if (has_unsent_content()) batches_->schedule_seal(acknowledgements_->is_in_session(), minimum_linger);
  request_opening();
  return used_count;
}

void StreamWriter::handle_round() {
  if (has_unsent_content()) batches_->schedule_seal(acknowledgements_->is_in_session(), 0us);
}

void StreamWriter::handle_grant_timeout() {
  if (!acknowledgements_->is_asynchronous() || released_count_ == unnumbered_.size()) return;
  if (coverage_.is_range_open()) spdlog::info("range_closed stream={:x} reason=GAP_REASON_GRANT_TIMEOUT", stream_id_);
  coverage_.note_late_writes(last_queued_ticket_);
  if (coverage_.has_unsent_watermark()) send_batch();
  release_unnumbered_writes();
}

void StreamWriter::handle_term_change() {
  close_range(pb::GAP_REASON_TERM_CHANGE);
  seal_batch();
}

void StreamWriter::seal_batch() {
  if (has_unsent_content()) send_batch();
}

void StreamWriter::send_batch() {
  BatchHeader header{.sync_revision = acknowledgements_->get_session_revision(), .state_counter = state_counter_};
  if (is_incomplete_ && has_provisional_absence_) header.flags |= kProvisionalFlag;
  for (const StreamVolume* member : recorded_members_) {
    if (member->volume.get_trust().get_baseline() == TrustState::kProvisional) header.flags |= kProvisionalFlag;
  }
  BatchProgress progress{.last_ticket = get_numbered_ticket(),
                         .session_number = acknowledgements_->get_session_number(),
                         .last_gsn = batches_->get_last_record_gsn()};
  if (has_unsent_content()) {
    header.term = term_;
    header.term_id = term_id_;
  }
  const std::optional<Watermark> watermark = coverage_.take_watermark();
  if (watermark) progress.range_number = range_count_;
  if (watermark && !is_incomplete_) {
    set_watermark(header, watermark->first, watermark->last);
    header.gap_reason = static_cast<uint8_t>(watermark->preceding_gap_reason);
    const auto may_lack_writes = [](const StreamVolume* member) {
      return member->volume.get_state().may_lack_committed_writes();
    };
    // After a sequencing gap, an earlier range has had these reasons.
    const bool may_follow_resync = !is_sequencing_reason(watermark->preceding_gap_reason);
    if (may_follow_resync && std::ranges::any_of(members_, may_lack_writes))
      header.gap_reason = pb::GAP_REASON_CACHE_LOSS;
    const auto has_replaced_blocks = [](const StreamVolume* member) {
      return member->volume.get_state().has_replaced_blocks();
    };
    if (may_follow_resync && !is_joining_ && std::ranges::any_of(members_, has_replaced_blocks))
      header.gap_reason = pb::GAP_REASON_REPLACED_BLOCKS;
    progress.last_gsn = std::max(progress.last_gsn, watermark->last.gsn);
  }
  if ((batches_->has_records() || header.has_watermark()) && std::exchange(has_history_loss_, false))
    header.flags |= kHistoryLossFlag;
  if (batches_->has_records()) {
    sealed_gsn_ = progress.last_gsn;
    // Until the epoch is open, the logged GSN is evidence for the old-disk check.
    if (has_open_epoch()) log_sent_gsn(sealed_gsn_);
  }
  batches_->seal_batch(header, codec_, progress);
}

void StreamWriter::log_sent_gsn(Gsn gsn) {
  for (StreamVolume* member : recorded_members_) member->volume.get_file().get_write_log().set_sent_gsn(gsn);
}

void StreamWriter::handle_commit(const std::vector<QueuedBatch>& batches) {
  const uint64_t previous_ticket = committed_ticket_;
  const bool is_first_commit = committed_position_.sequence == 0;
  for (const QueuedBatch& batch : batches) {
    const BatchProgress& progress = batch.encoded.progress;
    release_extents(batch.extents, false);
    committed_ticket_ = progress.last_ticket;
    committed_gsn_ = std::max(committed_gsn_, progress.last_gsn);
    if (progress.range_number != 0) covered_gsn_ = progress.last_gsn;
    committed_range_number_ = std::max(committed_range_number_, progress.range_number);
    acknowledgements_->note_commit(progress.session_number, progress.last_ticket);
  }
  committed_position_ = queue_->get_committed_position();
  publish_grown_sizes();
  for (StreamVolume* member : recorded_members_) {
    // If the recovery site loses only watermarks, no block needs a comparison.
    if (is_first_commit || committed_ticket_ != previous_ticket)
      member->volume.get_file().get_write_log().set_committed_position(committed_position_);
    if (!member->spilled.is_empty() && get_spilled_bytes() == 0) member->spilled.clear();
  }
  begin_session_if_needed();
  batches_->seal_overdue_batch();
  progress_.notify_all();
  host_.changed.notify_all();
}

void StreamWriter::release_extents(const std::vector<RecordedExtent>& extents, bool is_discarded) {
  for (const RecordedExtent& recorded : extents) {
    host_.buffer.remove_volume_bytes(recorded.member->buffered_bytes, recorded.charged_bytes);
    if (is_discarded && recorded.extent.length != 0)
      mark_dirty(*recorded.member, recorded.extent, pb::GAP_REASON_COPY_CHANGE);
  }
}

Task<Status> StreamWriter::wait_for_commit() {
  const uint64_t epoch = committed_position_.epoch;
  const uint64_t ticket = last_queued_ticket_;
  while (is_recording() && committed_position_.epoch == epoch) {
    if (committed_ticket_ >= ticket && has_open_epoch()) co_return Status();
    co_await progress_.wait();
  }
  co_return make_error(ErrorCode::kUnavailable, "stream={:x} has no open epoch at the recovery site", stream_id_);
}

}  // namespace tidemark::splitter
