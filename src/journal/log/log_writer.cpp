#include "journal/log/log_writer.h"

#include "journal/log/delta_codec.h"
#include "journal/log/segment_replay.h"
#include "protocol/stream_summary.h"

namespace tidemark::journal {
namespace {

constexpr uint64_t kMaximumSegmentBytes = 256 * kMebibyte;
// Bounds the memory of a segment's index entries when its records are tiny.
constexpr uint64_t kMaximumSegmentRecords = 128 * 1024;
// Bounds one write and sync, and so the amount by which a segment exceeds its size.
constexpr uint64_t kMaximumCommitBytes = 64 * kMebibyte;
// Storing the parity at this interval adds 0.4% to the written bytes.
constexpr uint64_t kParityIntervalBytes = kMebibyte;

Result<ReplayedSegment> replay_and_restore_segment(JournalState& state, uint32_t segment_id) {
  while (true) {
    auto replayed = replay_segment(state.get_directory(), segment_id, kLastPosition, state.get_damage_log());
    const bool is_damaged =
        has_error_code(replayed, ErrorCode::kCorruption) || has_error_code(replayed, ErrorCode::kIoError);
    if (!is_damaged || !restore_damaged_sector(state.get_directory(), segment_id).value_or(false)) return replayed;
  }
}

// After a failed sync, the page cache can hold bytes that no later sync writes unless they are written again.
Status rewrite_unconfirmed_frames(const WritableSegment& writable) {
  const Extent unconfirmed =
      make_extent(writable.header.durable_end_offset, writable.segment.descriptor.total.end_offset);
  for (const Extent part : split_extent(unconfirmed, kMebibyte)) {
    const Buffer bytes = Buffer::allocate(part.length);
    RETURN_IF_ERROR(writable.file->read(part.offset, bytes.get_span()));
    RETURN_IF_ERROR(writable.file->write(part.offset, bytes.get_span()));
  }
  return unconfirmed.length == 0 ? Status() : writable.file->sync();
}

Status clear_successor_flag(const Segment& segment) {
  ASSIGN_OR_RETURN(SegmentPrologue prologue, read_segment_prologue(*segment.file, segment.descriptor.id));
  prologue.header.has_successor = 0;
  ASSIGN_OR_RETURN(const auto file, segment.file->open());
  RETURN_IF_ERROR(write_segment_header(*file, segment.descriptor.id, prologue.header));
  return file->sync();
}

// Returns the layout with `segment` and its successors no longer indexed.
Layout unindex_suffix(const View& view, const SegmentDescriptor& segment) {
  Layout layout = *view.layout;
  const Gsn last_gsn = segment.start.last_gsn;
  layout.first_tail_segment_id = std::min(layout.first_tail_segment_id, segment.id);
  layout.segments.keep_prefix(view.find_segment_index(segment.id));
  std::erase_if(layout.reverts, [&](const Revert& revert) { return revert.gsn > last_gsn; });
  std::erase_if(layout.runs, [&](const IndexRun& run) { return run.descriptor.after_gsn >= last_gsn; });
  for (IndexRun& run : layout.runs) run.descriptor.last_gsn = std::min(run.descriptor.last_gsn, last_gsn);
  return layout;
}

}  // namespace

Status LogWriter::recover() {
  const std::scoped_lock lock(mutex_);
  const Directory& directory = state_.get_directory();
  ASSIGN_OR_RETURN(const std::vector<std::string> names, directory.file_system.list_directory(directory.path));
  const std::shared_ptr<const Layout> layout = state_.get_view()->layout;
  SegmentList tail;
  const Segment* predecessor = layout->segments.empty() ? nullptr : &layout->segments.get_last();
  for (uint32_t segment_id = layout->first_tail_segment_id;; ++segment_id) {
    ASSIGN_OR_RETURN(ReplayedSegment replayed, replay_and_restore_segment(state_, segment_id));
    const Segment& segment = replayed.writable.segment;
    RETURN_IF_ERROR(check_segment_follows(segment, predecessor));
    predecessor = tail.emplace_back(std::make_shared<Segment>(segment)).get();
    active_ = std::move(replayed.writable);
    summary_ = std::move(replayed.summary);
    if (is_last_segment(active_, names)) break;
  }
  View recovered = *state_.get_view();
  recovered.tail = tail;
  ASSIGN_OR_RETURN(summary_, load_earlier_ranges(state_.get_directory(), recovered, std::move(summary_)));
  RETURN_IF_ERROR(rewrite_unconfirmed_frames(active_));
  for (const auto& segment : tail) {
    RETURN_IF_ERROR(restore_segment_prologue(*segment, segment != tail.back()));
    if (segment != tail.back()) RETURN_IF_ERROR(restore_segment_parity(*segment));
  }
  // A snapshot or a suffix begins with an empty segment of the oldest version.
  if (active_.segment.is_empty() && !has_parity(active_.header) &&
      has_parity({.version = directory.cache->get_segment_version()})) {
    ASSIGN_OR_RETURN(auto empty, create_segment(directory, active_.segment.descriptor.id, summary_, std::nullopt));
    activate_segment(std::move(empty));
    tail.back() = std::make_shared<Segment>(active_.segment);
  } else {
    ASSIGN_OR_RETURN(parity_, reset_segment_end(active_));
  }
  state_.update_view([&](View& view, pb::StreamSummary& summary) {
    view.tail = std::move(tail);
    summary = summary_;
  });
  return {};
}

Status LogWriter::append(std::span<const Batch> batches) {
  const std::scoped_lock lock(mutex_);
  RETURN_IF_ERROR(write_status_);
  while (!batches.empty()) {
    if (is_active_segment_full()) RETURN_IF_ERROR(store_failure(seal_active_segment()));
    const LogSpan& total = active_.segment.descriptor.total;
    const uint64_t limit_offset = std::min<uint64_t>(segment_bytes_, total.end_offset + kMaximumCommitBytes);
    size_t count = 0;
    Status validity;
    for (uint64_t offset = total.end_offset; count < batches.size() && (count == 0 || offset < limit_offset); ++count) {
      validity = validate_next_batch(summary_, batches[count]);
      if (validity) validity = check_records(batches[count]);
      if (!validity) break;
      apply_batch(summary_, batches[count]);
      offset += sizeof(FrameHeader) + batches[count].get_bytes().size();
    }
    if (count != 0) RETURN_IF_ERROR(store_failure(write_batches(batches.first(count))));
    RETURN_IF_ERROR(validity);
    batches = batches.subspan(count);
  }
  return {};
}

// The duration counts from the end of the first span, so that a short retention does not create tiny files.
bool LogWriter::is_active_segment_full() const {
  const Segment& segment = active_.segment;
  if (segment.is_empty()) return false;
  const LogSpan& total = segment.descriptor.total;
  const Duration duration = to_wall_time(total.last_time_us) - to_wall_time(segment.spans.front().last_time_us);
  return total.end_offset >= segment_bytes_ || total.record_count >= kMaximumSegmentRecords ||
         duration > segment_duration_.load();
}

Status LogWriter::check_records(const Batch& batch) const {
  for (uint32_t index = 0; index < batch.get_header().record_count; ++index) {
    const RecordHeader header = batch.get_record_header(index);
    if (get_delta_depth(header) != 0) {
      return make_error(ErrorCode::kInvalidArgument, "record index={} has reserved flags={:#x}", header.index,
                        header.flags);
    }
    if (header.type != RecordType::kRevert) continue;
    RETURN_IF_ERROR(batch.verify_stored_bytes());
    const Record record = batch.list_records()[index];
    const Gsn gsn{batch.get_header().term, record.header.index};
    const Gsn target = get_revert_target(record);
    if (target >= gsn) return make_error(ErrorCode::kInvalidArgument, "revert gsn={} has later target={}", gsn, target);
    const std::shared_ptr<const View> view = state_.get_view();
    // A rebuild replays the log from applied_gsn, which a repair can leave below the floor.
    if (gsn > view->layout->floor_gsn) RETURN_IF_ERROR(view->check_retained(target));
  }
  return {};
}

Status LogWriter::write_batches(std::span<const Batch> batches) {
  Segment& segment = active_.segment;
  const uint64_t begin_offset = segment.descriptor.total.end_offset;
  BufferChain frame_bytes;
  std::vector<IndexEntry> entries;
  for (const Batch& batch : batches) segment.add_batch(batch, frame_bytes, entries);
  parity_.add_frames(frame_bytes);
  RETURN_IF_ERROR(frame_writer_.write_frames(*active_.file, begin_offset, frame_bytes));
  RETURN_IF_ERROR(active_.file->sync());
  active_.header.durable_end_offset = segment.descriptor.total.end_offset;
  RETURN_IF_ERROR(write_segment_header(*active_.file, segment.descriptor.id, active_.header));
  if (stores_parity_per_commit_ || parity_.get_unstored_bytes() >= kParityIntervalBytes)
    RETURN_IF_ERROR(store_parity());

  segment.add_entries(std::move(entries));
  const auto published_segment = std::make_shared<const Segment>(segment);
  state_.update_view([&](View& view, pb::StreamSummary& summary) {
    view.tail.back() = published_segment;
    for (const Batch& batch : batches) apply_batch(summary, batch);
  });
  return {};
}

Status LogWriter::store_parity() { return parity_.store(*active_.file, active_.segment.descriptor.id, active_.header); }

void LogWriter::activate_segment(WritableSegment empty) {
  active_ = std::move(empty);
  parity_ = SegmentParity(active_.segment, active_.header);
  frame_writer_.reset_position();
}

Status LogWriter::seal_active_segment() {
  trim_summary(summary_, state_.get_view()->layout->floor_gsn);
  const uint32_t segment_id = active_.segment.descriptor.id;
  RETURN_IF_ERROR(store_parity());
  // The releases that read earlier versions expect every range in each header.
  if (!has_parity({.version = state_.get_directory().cache->get_segment_version()})) header_ranges_ = {};
  ASSIGN_OR_RETURN(WritableSegment next, create_segment(state_.get_directory(), segment_id + 1,
                                                        header_ranges_.make_header_summary(segment_id + 1, summary_),
                                                        segment_pool_.take_spare_path()));
  active_.header.has_successor = 1;
  RETURN_IF_ERROR(write_segment_header(*active_.file, segment_id, active_.header));
  activate_segment(std::move(next));
  const auto published_segment = std::make_shared<const Segment>(active_.segment);
  state_.update_view([&](View& view, pb::StreamSummary&) { view.tail.push_back(published_segment); });
  return {};
}

Status LogWriter::seal_if_passed(Gsn trim_point) {
  const auto is_passed = [&](const SegmentDescriptor& descriptor) {
    return descriptor.total.has_labels() && trim_point > descriptor.start.last_gsn;
  };
  if (!is_passed(state_.get_view()->tail.back()->descriptor)) return {};
  const std::scoped_lock lock(mutex_);
  // Trimming continues after a failed append, since it may free the space that the append lacked.
  if (!write_status_ || !is_passed(active_.segment.descriptor)) return {};
  return store_failure(seal_active_segment());
}

Status LogWriter::seal_unless_empty() {
  const std::scoped_lock lock(mutex_);
  RETURN_IF_ERROR(write_status_);
  return active_.segment.is_empty() ? Status() : store_failure(seal_active_segment());
}

Status LogWriter::truncate(StreamPosition last) {
  const std::scoped_lock lock(mutex_);
  RETURN_IF_ERROR(write_status_);
  const std::shared_ptr<const View> view = state_.get_view();
  const size_t index = view->find_segment([&](const LogSpan& total) { return total.last_position > last; });
  if (index == view->get_segment_count()) return {};
  const SegmentDescriptor& descriptor = view->get_segment(index).descriptor;
  // Recovery could not follow an interrupted truncation across a gap.
  if (active_.segment.descriptor.id - descriptor.id != view->get_segment_count() - 1 - index)
    return make_error(ErrorCode::kTrimmed, "position={} is inside a backfilled interval", last);
  ASSIGN_OR_RETURN(ReplayedSegment kept,
                   replay_segment(state_.get_directory(), descriptor.id, last, state_.get_damage_log()));
  const Gsn highest_gsn = kept.writable.segment.descriptor.total.last_gsn;
  if (last < descriptor.start.last_position ||
      highest_gsn < std::min(view->layout->floor_gsn, view->get_highest_gsn())) {
    return make_error(ErrorCode::kTrimmed, "the batches after position={} reach below oldest_retained_gsn={}", last,
                      view->layout->floor_gsn);
  }
  ASSIGN_OR_RETURN(kept.summary, load_earlier_ranges(state_.get_directory(), *view, std::move(kept.summary)));
  header_ranges_ = {};
  TIDEMARK_PROBE("journal_truncated");
  return store_failure(discard_suffix(*view, std::move(kept.writable), std::move(kept.summary)));
}

// A crash at any step leaves a valid log that is at least as long as the truncated one.
Status LogWriter::discard_suffix(const View& view, WritableSegment kept, pb::StreamSummary summary) {
  const SegmentDescriptor descriptor = kept.segment.descriptor;
  const Layout layout = unindex_suffix(view, descriptor);
  RETURN_IF_ERROR(state_.commit_layout(layout, [&](View& truncated) {
    std::erase_if(truncated.tail, [&](const auto& segment) { return segment->descriptor.id >= descriptor.id; });
    truncated.tail.push_back(std::make_shared<Segment>(kept.segment));
  }));
  state_.update_view([&](View&, pb::StreamSummary& published_summary) { published_summary = summary; });
  state_.wait_for_readers();
  state_.get_damage_log().remove_segment_damage(descriptor.id, UINT32_MAX);

  const Directory& directory = state_.get_directory();
  for (uint32_t segment_id = active_.segment.descriptor.id; segment_id > descriptor.id; --segment_id) {
    RETURN_IF_ERROR(clear_successor_flag(view.get_segment_by_id(segment_id - 1)));
    RETURN_IF_ERROR(directory.file_system.remove_path(view.get_segment_by_id(segment_id).file->get_path()));
    RETURN_IF_ERROR(directory.sync());
  }
  for (size_t index = layout.runs.size(); index < view.layout->runs.size(); ++index) {
    state_.get_damage_log().remove_run_damage(view.layout->runs[index].descriptor.id);
    RETURN_IF_ERROR(directory.file_system.remove_path(view.layout->runs[index].file->get_path()));
  }
  active_ = std::move(kept);
  frame_writer_.reset_position();
  summary_ = std::move(summary);
  ASSIGN_OR_RETURN(parity_, reset_segment_end(active_));
  return {};
}

Result<pb::StreamSummary> LogWriter::read_start_summary(const Segment& segment) {
  const std::scoped_lock lock(mutex_);  // An append rewrites the active segment's header.
  ASSIGN_OR_RETURN(SegmentPrologue prologue, read_segment_prologue(*segment.file, segment.descriptor.id));
  return load_earlier_ranges(state_.get_directory(), *state_.get_view(), std::move(prologue.summary));
}

Status LogWriter::restore_prologue(const Segment& segment) {
  std::unique_lock lock(mutex_);
  const bool is_active = segment.descriptor.id == active_.segment.descriptor.id;
  // After a failed append, active_ and parity_ describe frames that may not be durable.
  const bool is_writable = is_active && write_status_;
  RETURN_IF_ERROR(restore_segment_prologue(is_writable ? active_.segment : segment, !is_active));
  if (is_active) return is_writable ? store_parity() : Status();
  lock.unlock();
  return restore_segment_parity(segment);
}

Status LogWriter::flush_parity() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  return lock && write_status_ && parity_.get_unstored_bytes() != 0 ? store_parity() : Status();
}

Result<bool> LogWriter::restore_sector(uint32_t segment_id) {
  std::unique_lock lock(mutex_);
  if (segment_id != active_.segment.descriptor.id) {
    lock.unlock();
  } else if (write_status_) {
    RETURN_IF_ERROR(store_parity());
  }
  return restore_damaged_sector(state_.get_directory(), segment_id);
}

void LogWriter::set_segment_bytes(uint64_t segment_bytes) {
  segment_bytes_ = std::min(segment_bytes, kMaximumSegmentBytes);
}

void LogWriter::record_failure(const Error& error) {
  const std::scoped_lock lock(mutex_);
  if (write_status_) write_status_ = std::unexpected(error);
}

Status LogWriter::store_failure(Status status) {
  if (!status) write_status_ = status;
  return status;
}

}  // namespace tidemark::journal
