#include "splitter/resync/resynchronizer.h"

#include "base/checksum.h"
#include "base/log.h"
#include "base/run_all.h"
#include "splitter/resync/local_resync.h"
#include "splitter/volume_state/replaced_blocks.h"

namespace tidemark::splitter {
namespace {

constexpr int kConcurrentReadCount = 4;
constexpr uint64_t kMaximumReadBytes = 512 * kKibibyte;
// The reads in progress take at most a quarter of the buffer.
constexpr uint64_t kBufferShareDivisor = 4 * kConcurrentReadCount;
// Resync records that wait to be sent are limited to a share of the congestion window, so that several batches are
// encoded in parallel on a fast link, and few are queued on a slow one.
constexpr uint64_t kMinimumUnsentBytes = 2 * kMebibyte;
constexpr uint64_t kUnsentWindowDivisor = 4;
// The comparison pauses here, so that the blocks are still cached when they are sent and their bitmap stays exact.
constexpr uint64_t kMaximumDirtyBacklogBytes = 256 * kMebibyte;
// The limits of one record of zeros, and of the allocated bytes that are read for it.
constexpr uint64_t kMaximumZeroRunBytes = 256 * kMebibyte;
constexpr uint64_t kMaximumZeroReadBytes = 32 * kMebibyte;
constexpr Duration kBacklogCheckInterval = 50ms;
constexpr Duration kResynchronizerRetryDelay = 500ms;
constexpr Duration kResynchronizerRatePeriod = 2s;

// Returns the runs of zero and non-zero blocks of `extents`, except `excluded`. `data` is their concatenated content.
std::vector<LocalWrite> split_into_writes(const std::vector<Extent>& extents, const Buffer& data,
                                          const ExtentSet& excluded) {
  std::vector<LocalWrite> writes;
  uint64_t position = 0;
  for (const Extent extent : extents) {
    ExtentSet nonzero_runs;
    ExtentSet zero_runs;
    for (uint64_t offset = 0; offset < extent.length; offset += kBlockBytes) {
      const Extent block{extent.offset + offset, std::min(kBlockBytes, extent.length - offset)};
      (is_all_zeros(data.get_span().subspan(position + offset, block.length)) ? zero_runs : nonzero_runs).add(block);
    }
    if (excluded.overlaps(extent)) {
      TIDEMARK_PROBE("splitter_write_during_resync_read");
      nonzero_runs.remove(excluded);
      zero_runs.remove(excluded);
    }
    for (const Extent run : zero_runs.list_extents()) writes.push_back({.extent = run});
    for (const Extent run : nonzero_runs.list_extents()) {
      writes.push_back({.extent = run, .data = data.get_slice(position + run.offset - extent.offset, run.length)});
    }
    position += extent.length;
  }
  // A slice retains the whole read, which the buffer's accounting would miss.
  uint64_t retained_bytes = 0;
  for (const LocalWrite& write : writes) retained_bytes += write.data.size();
  if (retained_bytes < data.size() / 2) {
    for (LocalWrite& write : writes) write.data = Buffer::copy_from(write.data.get_span());
  }
  return writes;
}

// Blocks. Returns a prefix of `range` that holds only zeros.
Result<Extent> find_zero_prefix(File& file, Extent range) {
  ASSIGN_OR_RETURN(const std::vector<Extent> data_extents, list_file_data(file, range, 1));
  if (data_extents.empty()) return range;
  const Buffer buffer = Buffer::allocate(kMaximumReadBytes);
  uint64_t offset = data_extents.front().offset;
  const uint64_t end_offset = std::min(range.get_end(), offset + kMaximumZeroReadBytes);
  while (offset < end_offset) {
    const MutableByteSpan bytes = buffer.get_span().first(std::min(kMaximumReadBytes, end_offset - offset));
    RETURN_IF_ERROR(file.read(offset, bytes));
    if (!is_all_zeros(bytes)) break;
    offset += bytes.size();
  }
  return Extent{range.offset, offset - range.offset};
}

}  // namespace

Resynchronizer::Resynchronizer(HostContext& host, StreamWriter& writer)
    : host_(host), writer_(writer), period_start_time_(host.runtime.get_monotonic_time()) {
  tasks_.spawn(compare_unverified_extents());
  for (int index = 0; index < kConcurrentReadCount; ++index) tasks_.spawn(send_dirty_blocks());
}

uint64_t Resynchronizer::get_bytes_per_second() {
  const MonotonicTime now = host_.runtime.get_monotonic_time();
  const Duration elapsed = now - period_start_time_;
  if (elapsed >= kResynchronizerRatePeriod || (bytes_per_second_ == 0 && elapsed > 0us)) {
    bytes_per_second_ = static_cast<uint64_t>(static_cast<double>(period_bytes_) / to_seconds(elapsed));
    period_bytes_ = 0;
    period_start_time_ = now;
  }
  return bytes_per_second_;
}

Task<> Resynchronizer::wait_after_error(Error error) {
  if (error.message != problem_)
    spdlog::warn("resync_failed stream={:x} error={}", writer_.get_stream_id(), error.message);
  problem_ = std::move(error.message);
  co_await sleep_for(host_.runtime, kResynchronizerRetryDelay);
  problem_.clear();
}

Task<> Resynchronizer::compare_unverified_extents() {
  // Stored batches still change the copy, perhaps in blocks that have no later record.
  while (!writer_.has_open_epoch()) co_await writer_.get_progress_signal().wait();
  while (true) {
    std::vector<Task<Status>> comparisons;
    for (StreamVolume* member : writer_.list_recorded_volumes()) {
      if (!member->unverified.is_empty()) comparisons.push_back(compare_volume(*member));
    }
    if (comparisons.empty()) {
      co_await writer_.get_marked_signal().wait();
    } else if (Status status = co_await run_all(std::move(comparisons)); !status) {
      co_await wait_after_error(std::move(status).error());
    }
  }
}

Task<Status> Resynchronizer::compare_volume(StreamVolume& member) {
  VolumeComparer comparer(host_, member, slots_);
  while (!member.unverified.is_empty()) {
    CO_RETURN_IF_ERROR(co_await comparer.scan_ranges(
        kMaximumGsn, member.unverified,
        [this, &comparer](ComparisonSlice slice) { return compare_slice(comparer, std::move(slice)); }));
  }
  co_return Status();
}

// A client's write during the comparison can only cause a needless resync: the write has its own record or dirty mark,
// and the other bytes do not change at either site.
Task<Status> Resynchronizer::compare_slice(VolumeComparer& comparer, ComparisonSlice slice) {
  StreamVolume& member = comparer.get_member();
  while (member.dirty.get_total_bytes() > kMaximumDirtyBacklogBytes) {
    co_await sleep_for(host_.runtime, kBacklogCheckInterval);
  }
  if (!member.is_member()) co_return Status();
  // Against an image of zeros, as in the initial copy, one read both compares and sends.
  while (!slice.has_remote_data && !slice.candidates.is_empty()) {
    while (!has_room_for_read()) co_await host_.changed.wait();
    if (!member.is_member()) co_return Status();
    CO_RETURN_IF_ERROR(
        co_await send_blocks(member, slice.candidates.take_prefix(get_read_bytes()), /*is_remote_zero=*/true));
  }
  CO_ASSIGN_OR_RETURN(const ExtentSet differences, co_await comparer.find_differences(kMaximumGsn, slice));
  CO_RETURN_IF_ERROR(co_await record_replaced_blocks(comparer, slice, differences));
  for (const Extent extent : differences.list_extents()) writer_.mark_dirty(member, extent, pb::GAP_REASON_HOST_CRASH);
  // The writes that were in progress may hide a difference, so no range opens before they have their GSNs.
  co_await member.volume.get_file().wait_for_current_writes();
  if (!member.is_member() || !member.unverified.overlaps(slice.span)) co_return Status();
  writer_.begin_resync_read();
  uint64_t verified_bytes = 0;
  member.unverified.remove(slice.span, [&verified_bytes](Extent extent) { verified_bytes += extent.length; });
  period_bytes_ += verified_bytes - std::min(verified_bytes, differences.get_total_bytes());
  writer_.end_resync_read();
  co_return Status();
}

StreamVolume* Resynchronizer::select_dirty_volume() {
  const std::vector<StreamVolume*>& members = writer_.list_recorded_volumes();
  for (size_t attempt = 0; attempt < members.size(); ++attempt) {
    StreamVolume* member = members[next_volume_index_++ % members.size()];
    if (!member->dirty.is_empty()) return member;
  }
  return nullptr;
}

// The gap then ends with the local reads, instead of lasting until the link has carried the backlog.
bool Resynchronizer::should_resync_into_spill() const {
  if (writer_.is_joining() || writer_.is_standby()) return false;
  // Synchronous writes would wait for every queued block.
  const bool ends_rollback_gap = writer_.is_resyncing_rollback() && writer_.get_acknowledgements()->is_asynchronous();
  if (writer_.get_spilled_bytes() == 0 && !writer_.is_stalled() && !ends_rollback_gap) return false;
  uint64_t dirty_bytes = 0;
  for (const StreamVolume* member : writer_.list_recorded_volumes()) {
    if (!member->unverified.is_empty()) return false;
    dirty_bytes += member->dirty.get_total_bytes();
  }
  return can_spill_resync(host_, dirty_bytes);
}

bool Resynchronizer::has_room_for_read() const {
  if (host_.buffer.has_room_for_spilled_resync() && should_resync_into_spill()) return true;
  return writer_.get_unsent_bytes() <
             std::max(kMinimumUnsentBytes, writer_.get_window_bytes() / kUnsentWindowDivisor) &&
         (host_.buffer.has_room_for_resync(writer_.get_buffered_bytes()) || writer_.may_exceed_buffer());
}

uint64_t Resynchronizer::get_read_bytes() const {
  return std::clamp(round_down(host_.buffer.get_capacity_bytes() / kBufferShareDivisor, kBlockBytes), kBlockBytes,
                    kMaximumReadBytes);
}

Task<> Resynchronizer::send_dirty_blocks() {
  while (true) {
    StreamVolume* member = select_dirty_volume();
    if (member == nullptr) {
      co_await writer_.get_marked_signal().wait();
    } else if (!has_room_for_read()) {
      co_await host_.changed.wait();
    } else if (Status status =
                   co_await send_blocks(*member, member->dirty.take_next(get_read_bytes()), /*is_remote_zero=*/false);
               !status) {
      co_await wait_after_error(std::move(status).error());
    }
  }
}

Task<Status> Resynchronizer::send_blocks(StreamVolume& member, ExtentSet unsent, bool is_remote_zero) {
  VolumeFile& file = member.volume.get_file();
  unsent.clip({0, member.volume.get_size()});
  member.volume.get_trust().note_unconfirmed_points();
  writer_.begin_resync_read();
  member.resync_reads.push_back(&unsent);
  const ScopeExit finish([this, &member, &unsent] {
    std::erase(member.resync_reads, &unsent);
    for (const Extent extent : unsent.list_extents()) writer_.mark_dirty(member, extent, pb::GAP_REASON_OVERFLOW);
    writer_.end_resync_read();
  });
  bool has_only_zeros = !is_remote_zero;
  {
    const std::vector<Extent> extents = unsent.list_extents();
    const VolumeFile::WriteWatch watch(file, unsent);
    RecordBuffer::Charge charge(host_.buffer);
    charge.add(unsent.get_total_bytes());
    const Result<Buffer> data =
        co_await file.read_extents(extents, is_remote_zero ? ReadCaching::kBypass : ReadCaching::kUse);
    host_.changed.notify_all();
    CO_RETURN_IF_ERROR(data);
    if (!member.is_member()) co_return Status();
    for (LocalWrite& write : split_into_writes(extents, *data, watch.get_written())) {
      if (is_remote_zero && write.is_zeros()) continue;
      has_only_zeros = has_only_zeros && write.is_zeros();
      member.volume.get_evidence().note_resync_record(write);
      writer_.add_resync_record(member, std::move(write));
    }
  }
  writer_.get_written_signal().notify_all();
  if (is_remote_zero) member.unverified.remove(unsent);
  period_bytes_ += std::exchange(unsent, {}).get_total_bytes();
  Status status;
  if (has_only_zeros && !is_sending_zero_run_) status = co_await send_zero_run(member);
  // The excluded bytes belong to writes that may not be recorded yet.
  co_await file.wait_for_current_writes();
  co_return status;
}

// A client dirties a large extent with one trim, far faster than reads that must fit into the buffer can clean it.
Task<Status> Resynchronizer::send_zero_run(StreamVolume& member) {
  ExtentSet run(member.dirty.find_next_run(kMaximumZeroRunBytes));
  run.clip({0, member.volume.get_size()});
  run = run.take_prefix(kMaximumZeroRunBytes);
  if (run.is_empty()) co_return Status();
  is_sending_zero_run_ = true;
  const ScopeExit finish([this] { is_sending_zero_run_ = false; });
  VolumeFile& file = member.volume.get_file();
  const VolumeFile::WriteWatch watch(file, run);
  CO_ASSIGN_OR_RETURN(const Extent prefix,
                      co_await run_job(file.get_jobs(), [handle = file.get_handle(), range = run.get_first()] {
                        return find_zero_prefix(*handle, range);
                      }));
  if (!member.is_member()) co_return Status();
  run.clip(prefix);
  run.remove(watch.get_written());
  for (const Extent extent : run.list_extents()) {
    TIDEMARK_PROBE("splitter_zero_run_resynced");
    member.dirty.remove_covered(extent);
    writer_.add_resync_record(member, {.extent = extent});
  }
  period_bytes_ += run.get_total_bytes();
  co_return Status();
}

Task<> Resynchronizer::run_added_part_copy(StreamVolume& member, Extent extent) {
  TIDEMARK_PROBE("splitter_added_part_copied");
  const auto part = member.added_parts.insert(member.added_parts.end(), {extent, ExtentSet(extent)});
  member.served_size_bytes = member.served_size_bytes.value_or(extent.offset);
  member.volume.mark_backlog(extent);
  member.volume.get_trust().note_unreplicated_content(extent, std::nullopt);
  bool is_committed = false;
  const ScopeExit finish([&] {
    member.added_parts.erase(part);
    if (!member.is_member()) return;
    if (!is_committed) writer_.mark_unverified(member, ExtentSet(extent), pb::GAP_REASON_INITIAL_COPY);
    if (member.added_parts.empty() && writer_.is_resync_pending()) {
      writer_.note_unreplicated_content(member, extent);
    } else if (member.added_parts.empty()) {
      member.volume.get_trust().clear_unreplicated_content();
    }
    writer_.publish_grown_sizes();
  });
  // After a crash, only the mark shows that the stream may lack a part of the data.
  if (!co_await member.volume.get_store().persist_state()) co_return;
  std::vector<Task<Status>> readers;
  readers.reserve(kConcurrentReadCount);
  for (int index = 0; index < kConcurrentReadCount; ++index)
    readers.push_back(send_unread_blocks(member, part->unread));
  is_committed = co_await run_all(std::move(readers)) && co_await writer_.wait_for_commit();
}

// The stream has zeros there, and no client writes there.
Task<Status> Resynchronizer::send_unread_blocks(StreamVolume& member, ExtentSet& unread) {
  VolumeFile& file = member.volume.get_file();
  while (true) {
    while (!has_room_for_read()) co_await host_.changed.wait();
    if (unread.is_empty() || !member.is_member()) co_return Status();
    const Extent extent = unread.take_prefix(get_read_bytes()).get_first();
    CO_ASSIGN_OR_RETURN(const Buffer data, co_await file.read_extents({extent}, ReadCaching::kBypass));
    if (!member.is_member()) co_return Status();
    period_bytes_ += extent.length;
    std::vector<LocalWrite> writes = split_into_writes({extent}, data, {});
    std::erase_if(writes, std::mem_fn(&LocalWrite::is_zeros));
    for (LocalWrite& write : writes) writer_.add_resync_record(member, std::move(write));
    if (!writes.empty() || unread.is_empty() || file.get_attributes().is_block_device) continue;
    const Extent rest = unread.get_first();
    CO_ASSIGN_OR_RETURN(const std::vector<Extent> next_data, co_await file.list_data(rest, 1));
    unread.remove(Extent{0, next_data.empty() ? rest.get_end() : next_data.front().offset});
  }
}

}  // namespace tidemark::splitter
