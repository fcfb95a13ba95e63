#include "splitter/write_path/volume_file.h"

#include <ranges>

#include "base/checksum.h"
#include "base/units.h"
#include "nbd/data_extents.h"

namespace tidemark::splitter {
namespace {

// Copying this much takes about as long as the two thread switches of a job.
constexpr uint64_t kMaximumInlineBytes = 256 * kKibibyte;
// Copying this much takes about as long as waking a thread.
constexpr uint64_t kMinimumOffloadedBytes = 64 * kKibibyte;
// Inline writes may block for one part in kBlockingShareDivisor of the time, plus kBlockingAllowance. Beyond that, each
// write gets a worker for kJobPeriod.
constexpr Duration kBlockingAllowance = 20ms;
constexpr int kBlockingShareDivisor = 5;
constexpr Duration kJobPeriod = 500ms;
// Beyond this many separate extents, one fdatasync of the whole file is cheaper.
constexpr size_t kMaximumSyncExtentCount = 64;
// The write log retains about this many finished writes.
constexpr size_t kLoggedWriteCount = 32;

Status apply_write(File& file, LocalWrite& write) {
  if (write.is_zeros()) return file.write_zeros(write.extent, write.may_deallocate);
  RETURN_IF_ERROR(file.write(write.extent.offset, write.data.get_span()));
  if (write.precedes_flush) file.start_writeback(write.extent);
  write.data_checksum = compute_crc32c(write.data.get_span());
  return {};
}

}  // namespace

Result<Buffer> read_file_extents(File& file, const std::vector<Extent>& extents, ReadCaching caching) {
  uint64_t total_bytes = 0;
  for (const Extent extent : extents) total_bytes += extent.length;
  const bool is_cached = caching == ReadCaching::kUse;
  Buffer data = is_cached ? Buffer::allocate(total_bytes) : allocate_aligned_buffer(total_bytes);
  // Otherwise the disk would get one small request at a time.
  if (is_cached && extents.size() > 1) {
    for (const Extent extent : extents) file.prefetch(extent);
  }
  uint64_t position = 0;
  for (const Extent extent : extents) {
    const MutableByteSpan bytes = data.get_span().subspan(position, extent.length);
    RETURN_IF_ERROR(is_cached ? file.read(extent.offset, bytes) : file.read_uncached(extent.offset, bytes));
    position += extent.length;
  }
  return data;
}

Result<std::vector<Extent>> list_file_data(File& file, Extent range, size_t maximum_count,
                                           uint64_t maximum_hole_bytes) {
  std::vector<Extent> extents;
  uint64_t offset = range.offset;
  while (offset < range.get_end() && extents.size() < maximum_count) {
    ASSIGN_OR_RETURN(const std::optional<Extent> data, file.find_next_data(offset));
    if (!data || data->offset >= range.get_end()) break;
    const uint64_t start = std::max(data->offset, offset);
    offset = std::min(data->get_end(), range.get_end());
    append_data_extent(extents, {start, offset - start}, maximum_hole_bytes);
  }
  return extents;
}

VolumeFile::WriteWatch::WriteWatch(VolumeFile& file, ExtentSet watched) : watched_(std::move(watched)) {
  for (const Extent extent : file.list_writes_in_progress()) note_write(extent);
  file.watches_.push_back(*this);
}

void VolumeFile::WriteWatch::note_write(Extent extent) {
  if (watched_.overlaps(extent)) written_.add(extent);
}

VolumeFile::VolumeFile(Runtime& runtime, std::string path)
    : runtime_(runtime),
      path_(std::move(path)),
      jobs_(runtime),
      sync_([this] { return sync_file(); }),
      extent_sync_([this] { return sync_requested_extents(); }, 1, [this] { return wait_for_extent_sync_deadline(); }) {
}

Task<Status> VolumeFile::open(OpenMode mode) {
  const Semaphore::Reservation lock = co_await open_mutex_.acquire();
  if (!file_) {
    CO_ASSIGN_OR_RETURN(file_, co_await run_job(jobs_, [file_system = &runtime_.get_file_system(), path = path_, mode,
                                                        record = cache_record_] {
                          return GuardedFile::open(*file_system, path, mode, record);
                        }));
  }
  CO_ASSIGN_OR_RETURN(attributes_, co_await run_job(jobs_, [file = file_] { return file->get_attributes(); }));
  co_return Status();
}

Task<> VolumeFile::close() {
  const Semaphore::Reservation lock = co_await open_mutex_.acquire();
  std::shared_ptr<const void> descriptors = file_ ? file_->close() : nullptr;
  co_await wait_for_current_writes();
  write_log_.close();
  cache_record_->close();
  co_await run_job(jobs_, [descriptors = std::move(descriptors)]() mutable {
    descriptors.reset();
    return true;
  });
}

Task<Status> VolumeFile::grow(uint64_t size_bytes) {
  CO_RETURN_IF_ERROR(co_await open(OpenMode::kExisting));
  if (attributes_.size_bytes < size_bytes) {
    if (attributes_.is_block_device) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "block device path={} has size_bytes={}; enlarge it to at least {}", path_,
                           attributes_.size_bytes, size_bytes);
    }
    CO_RETURN_IF_ERROR(co_await run_job(jobs_, [file = file_, size_bytes] { return file->resize(size_bytes); }));
    attributes_.size_bytes = size_bytes;
    has_unsynced_writes_ = true;
  }
  co_return co_await sync();
}

bool VolumeFile::is_inline_write(const LocalWrite& write) const {
  return !write.is_zeros() && write.extent.length <= kMaximumInlineBytes && !job_period_timer_;
}

void VolumeFile::start_write(LocalWrite write, WriteCompletion on_finish) {
  if (const std::optional<Error> failure = get_sync_failure())
    return on_finish(std::move(write), std::unexpected(*failure));
  for (WriteWatch& watch : watches_) watch.note_write(write.extent);
  const ActiveWrite active{++last_write_serial_, write.extent};
  if (!is_inline_write(write))
    return job_writers_.spawn(run_job_write(active, {std::move(write), std::move(on_finish)}));
  inline_writes_.push_back(active);
  queued_writes_.push_back({std::move(write), std::move(on_finish)});
  if (inline_writer_.is_empty()) inline_writer_.spawn(run_inline_writes());
}

Task<Status> VolumeFile::write(LocalWrite write) {
  const Promise<Status> outcome;
  start_write(std::move(write), [outcome](const LocalWrite&, Status status) { outcome.set_value(std::move(status)); });
  return outcome.wait_for_value();
}

Task<> VolumeFile::run_inline_writes() {
  while (!queued_writes_.empty()) {
    co_await sleep_for(runtime_, 0us);  // Collects the writes of this turn.
    const auto requests = std::make_shared<std::vector<WriteRequest>>(std::exchange(queued_writes_, {}));
    uint64_t batch_bytes = 0;
    for (const WriteRequest& request : *requests) {
      write_log_.append_start(request.write.extent);
      batch_bytes += request.write.extent.length;
    }
    const auto submit_job =
        batch_bytes < kMinimumOffloadedBytes ? &Runtime::submit_inline_job : &Runtime::submit_offloadable_job;
    const Promise<Duration> blocked_time;
    (runtime_.*submit_job)(
        [file = file_, batch = std::span(*requests)] {
          for (WriteRequest& request : batch) request.status = apply_write(*file, request.write);
        },
        // It owns the batch, whose callbacks must be destroyed on the runtime's thread.
        [blocked_time, requests](Duration time) { blocked_time.set_value(time); });
    account_blocked_time(co_await blocked_time.wait_for_value());
    finish_inline_writes(*requests);
  }
}

void VolumeFile::finish_inline_writes(std::vector<WriteRequest>& requests) {
  has_unsynced_writes_ = true;
  for (size_t index = 0; index < requests.size(); ++index) {
    WriteRequest& request = requests[index];
    // The log must not claim data that the volume no longer has, even if the process crashes in this loop.
    const std::span later_requests = std::span(requests).subspan(index + 1);
    const auto overwrites = [&](const WriteRequest& later) {
      return later.write.extent.overlaps(request.write.extent);
    };
    if (later_requests.size() < kLoggedWriteCount && std::ranges::none_of(later_requests, overwrites)) {
      log_finished_write(request);
    }
    inline_writes_.pop_front();
    request.on_finish(std::move(request.write), std::move(request.status));
  }
  write_finished_.notify_all();
}

void VolumeFile::account_blocked_time(Duration blocked_time) {
  if (blocked_time == 0us) return;
  const MonotonicTime now = runtime_.get_monotonic_time();
  const Duration decayed_time = (now - blocked_time - last_blocking_time_) / kBlockingShareDivisor;
  blocked_time_ = std::max(blocked_time_ - decayed_time, 0us) + blocked_time;
  last_blocking_time_ = now;
  if (blocked_time_ < kBlockingAllowance) return;
  blocked_time_ = 0us;
  job_period_timer_ = runtime_.start_timer(kJobPeriod, [this] { job_period_timer_.reset(); });
}

Task<> VolumeFile::run_job_write(ActiveWrite active, WriteRequest request) {
  write_log_.append_start(active.extent);
  const auto entry = job_writes_.insert(job_writes_.end(), active);
  job_extents_.add(active.extent);
  const auto finished = job_finished_signals_.try_emplace(active.extent.get_end()).first;
  std::tie(request.status, request.write.data_checksum) =
      co_await run_job(jobs_, [file = file_, write = request.write]() mutable {
        Status status = apply_write(*file, write);
        return std::pair(std::move(status), write.data_checksum);
      });
  job_extents_.remove(active.extent);
  job_writes_.erase(entry);
  const auto signal_node = job_finished_signals_.extract(finished);
  has_unsynced_writes_ = true;
  log_finished_write(request);
  request.on_finish(std::move(request.write), std::move(request.status));
  signal_node.mapped().notify_all();
  write_finished_.notify_all();
}

Signal& VolumeFile::get_delay_signal(Extent extent) {
  return job_extents_.overlaps(extent) ? job_finished_signals_.upper_bound(extent.offset)->second : write_finished_;
}

void VolumeFile::log_finished_write(const WriteRequest& request) {
  if (!request.status) return;
  const LocalWrite& write = request.write;
  write_log_.append_finish(write.extent, write.is_zeros() ? std::nullopt : std::optional(write.data_checksum));
}

bool VolumeFile::has_write_in_progress(Extent extent) const {
  return job_extents_.overlaps(extent) || std::ranges::any_of(inline_writes_, [extent](const ActiveWrite& write) {
           return write.extent.overlaps(extent);
         });
}

bool VolumeFile::must_delay_write(const LocalWrite& write) const {
  const Extent extent = write.extent;
  return (is_inline_write(write) ? job_extents_.overlaps(extent) : has_write_in_progress(extent)) ||
         has_exclusive_read(extent);
}

bool VolumeFile::has_exclusive_read(Extent extent) const {
  return std::ranges::any_of(exclusive_reads_, [extent](Extent read) { return read.overlaps(extent); });
}

std::vector<Extent> VolumeFile::list_writes_in_progress() const {
  std::vector<Extent> extents;
  for (const ActiveWrite& write : job_writes_) extents.push_back(write.extent);
  for (const ActiveWrite& write : inline_writes_) extents.push_back(write.extent);
  return extents;
}

Task<> VolumeFile::wait_for_current_writes() {
  const auto has_current_write = [last_serial = last_write_serial_](const auto& writes) {
    return !writes.empty() && writes.front().serial <= last_serial;
  };
  while (has_current_write(job_writes_) || has_current_write(inline_writes_)) co_await write_finished_.wait();
}

Task<Status> VolumeFile::sync() { co_return co_await sync_.run_round(); }

Task<Status> VolumeFile::sync_file() {
  if (const std::optional<Error> failure = get_sync_failure()) co_return std::unexpected(*failure);
  if (!std::exchange(has_unsynced_writes_, false)) {
    // A write can be acknowledged after the sync that has covered it.
    cache_record_->note_sync(cache_record_->get_idle_write_count());
    co_return Status();
  }
  const Status status = co_await run_job(runtime_, [file = file_] { return file->sync(); });
  has_unsynced_writes_ = has_unsynced_writes_ || !status;
  co_return status;
}

uint64_t VolumeFile::request_extent_sync(Extent extent, Duration round_interval) {
  if (!requested_extents_.empty() && requested_extents_.back().get_end() == extent.offset) {
    requested_extents_.back().length += extent.length;
  } else if (requested_extents_.size() <= kMaximumSyncExtentCount) {
    requested_extents_.push_back(extent);
  }
  if (const MonotonicTime deadline = extent_sync_start_time_ + round_interval; deadline < extent_sync_deadline_) {
    extent_sync_deadline_ = deadline;
    extent_sync_deadline_lowered_.notify_all();
  }
  return extent_sync_.request_round();
}

Task<> VolumeFile::wait_for_extent_sync_deadline() {
  for (MonotonicTime now; (now = runtime_.get_monotonic_time()) < extent_sync_deadline_;)
    co_await wait_for_signal(runtime_, extent_sync_deadline_lowered_, extent_sync_deadline_ - now);
  extent_sync_start_time_ = runtime_.get_monotonic_time();
  extent_sync_deadline_ = MonotonicTime::max();
}

Task<Status> VolumeFile::sync_requested_extents() {
  if (requested_extents_.size() > kMaximumSyncExtentCount) requested_extents_.clear();
  return run_job(runtime_, [file = file_, extents = std::exchange(requested_extents_, {})] {
    return file->sync_extents(extents);
  });
}

// The kernel does not keep a write from changing a page that a read is copying, which would tear a sector. So a read
// that has met a write is repeated, and only then holds writes back; otherwise reads could starve them.
Task<Result<Buffer>> VolumeFile::read(Extent extent) {
  if (!has_write_in_progress(extent)) {
    const WriteWatch watch(*this, ExtentSet(extent));
    Result<Buffer> data = co_await read_once(extent);
    if (watch.get_written().is_empty()) co_return data;
  }
  const auto entry = exclusive_reads_.insert(exclusive_reads_.end(), extent);
  const ScopeExit admit_writes([this, entry] {
    exclusive_reads_.erase(entry);
    write_finished_.notify_all();
  });
  while (has_write_in_progress(extent)) co_await write_finished_.wait();
  co_return co_await read_once(extent);
}

// Even a read that must not wait can block, when it updates the access time or submits read-ahead.
Task<Result<Buffer>> VolumeFile::read_once(Extent extent) {
  if (extent.length <= kMaximumInlineBytes && *inline_read_count_ < DeviceJobQueue::kMaximumRunningCount) {
    const Buffer data = Buffer::allocate(extent.length);
    const auto is_cached = std::make_shared<bool>();
    const Promise<Duration> blocked_time;
    ++*inline_read_count_;
    runtime_.submit_inline_job(
        [file = file_, extent, data, is_cached] { *is_cached = file->try_read_cached(extent.offset, data.get_span()); },
        [blocked_time, count = inline_read_count_](Duration time) {
          --*count;
          blocked_time.set_value(time);
        });
    co_await blocked_time.wait_for_value();
    if (*is_cached) co_return data;
  }
  co_return co_await read_extents({extent});
}

Task<Result<Buffer>> VolumeFile::read_extents(std::vector<Extent> extents, ReadCaching caching) {
  return run_job(jobs_, [file = file_, extents = std::move(extents), caching] {
    return read_file_extents(*file, extents, caching);
  });
}

Task<Result<std::vector<Extent>>> VolumeFile::list_data(Extent range, size_t maximum_count,
                                                        uint64_t maximum_hole_bytes) {
  return run_job(jobs_, [file = file_, range, maximum_count, maximum_hole_bytes] {
    return list_file_data(*file, range, maximum_count, maximum_hole_bytes);
  });
}

Task<Result<bool>> VolumeFile::has_data(Extent range) {
  CO_ASSIGN_OR_RETURN(const std::vector<Extent> extents, co_await list_data(range, 1));
  co_return !extents.empty();
}

}  // namespace tidemark::splitter
