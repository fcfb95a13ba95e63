#include "splitter/volume_file.h"

#include <filesystem>

#include "base/checksum.h"
#include "base/log.h"
#include "base/units.h"

namespace tidemark::splitter {
namespace {

// Copying this much takes about as long as the two thread switches of a job.
constexpr uint64_t kMaximumInlineBytes = 256 * kKibibyte;
// Inline writes that take kBlockingWriteTime or longer may use one part in kBlockingShareDivisor of the thread's time,
// plus kBlockingAllowance. Beyond that, writes use jobs for kJobPeriod.
constexpr Duration kBlockingWriteTime = 1ms;
constexpr Duration kBlockingAllowance = 20ms;
constexpr int kBlockingShareDivisor = 5;
constexpr Duration kJobPeriod = 500ms;
// Beyond this many separate extents, one fdatasync of the whole file is cheaper.
constexpr size_t kMaximumSyncExtentCount = 64;
// A preempted write is slow too, and jobs would only add to the load. Telling it from a blocked one costs a system call
// per write, so that is done only for this long after a slow write.
constexpr Duration kBlockCountingPeriod = 50ms;

struct OpenedFile {
  std::shared_ptr<File> file;
  std::shared_ptr<File> extent_sync_file;
  FileAttributes attributes;
};

Result<OpenedFile> open_volume_file(FileSystem& file_system, const std::string& path, OpenMode mode,
                                    OpenedFile opened) {
  if (!opened.file) {
    const std::string directory = std::filesystem::path(path).parent_path();
    if (mode != OpenMode::kExisting) RETURN_IF_ERROR(file_system.create_directories(directory));
    ASSIGN_OR_RETURN(opened.file, file_system.open_file(path, mode));
    RETURN_IF_ERROR(opened.file->lock_exclusively());
    ASSIGN_OR_RETURN(opened.extent_sync_file, file_system.open_file(path, OpenMode::kExisting));
    if (mode != OpenMode::kExisting) RETURN_IF_ERROR(file_system.sync_directory(directory));
  }
  ASSIGN_OR_RETURN(opened.attributes, opened.file->get_attributes());
  return opened;
}

// Returns the checksum for the write log.
Result<std::optional<uint32_t>> apply_write(File& file, const LocalWrite& write) {
  if (write.is_zeros()) {
    RETURN_IF_ERROR(file.write_zeros(write.extent, write.may_deallocate));
    return std::nullopt;
  }
  RETURN_IF_ERROR(file.write(write.extent.offset, write.data.get_span()));
  return compute_crc32c(write.data.get_span());
}

}  // namespace

Result<Buffer> read_file_extents(File& file, const std::vector<Extent>& extents, FileReader reader) {
  uint64_t total_bytes = 0;
  for (const Extent extent : extents) total_bytes += extent.length;
  Buffer data = Buffer::allocate(total_bytes);
  uint64_t position = 0;
  for (const Extent extent : extents) {
    RETURN_IF_ERROR((file.*reader)(extent.offset, data.get_span().subspan(position, extent.length)));
    position += extent.length;
  }
  return data;
}

Result<std::vector<Extent>> list_file_data(File& file, Extent range, size_t maximum_count) {
  std::vector<Extent> extents;
  uint64_t offset = range.offset;
  while (offset < range.get_end() && extents.size() < maximum_count) {
    ASSIGN_OR_RETURN(const std::optional<Extent> data, file.find_next_data(offset));
    if (!data || data->offset >= range.get_end()) break;
    const uint64_t start = std::max(data->offset, offset);
    offset = std::min(data->get_end(), range.get_end());
    extents.push_back({start, offset - start});
  }
  return extents;
}

VolumeFile::WriteWatch::WriteWatch(VolumeFile& file, ExtentSet watched) : watched_(std::move(watched)) {
  for (const JobWrite& write : file.job_writes_) note_write(write.extent);
  file.watches_.push_back(*this);
}

void VolumeFile::WriteWatch::note_write(Extent extent) {
  if (watched_.overlaps(extent)) written_.add(extent);
}

VolumeFile::VolumeFile(Runtime& runtime, std::string path)
    : runtime_(runtime),
      path_(std::move(path)),
      sync_([this] { return sync_file(); }),
      extent_sync_([this] { return sync_requested_extents(); }) {}

Task<Status> VolumeFile::open(OpenMode mode) {
  CO_ASSIGN_OR_RETURN(OpenedFile opened,
                      co_await run_job(runtime_, [file_system = &runtime_.get_file_system(), path = path_, mode,
                                                  current = OpenedFile{file_, extent_sync_file_}] {
                        return open_volume_file(*file_system, path, mode, current);
                      }));
  file_ = std::move(opened.file);
  extent_sync_file_ = std::move(opened.extent_sync_file);
  attributes_ = opened.attributes;
  co_return Status();
}

Task<Status> VolumeFile::grow(uint64_t size_bytes) {
  CO_RETURN_IF_ERROR(co_await open(OpenMode::kExisting));
  if (attributes_.size_bytes < size_bytes) {
    if (attributes_.is_block_device) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "block device path={} has size_bytes={}; enlarge it to at least {}", path_,
                           attributes_.size_bytes, size_bytes);
    }
    CO_RETURN_IF_ERROR(co_await run_job(runtime_, [file = file_, size_bytes] { return file->resize(size_bytes); }));
    attributes_.size_bytes = size_bytes;
    has_unsynced_writes_ = true;
  }
  co_return co_await sync();
}

bool VolumeFile::can_write_inline(const LocalWrite& write, MonotonicTime now) const {
  return !write.is_zeros() && write.extent.length <= kMaximumInlineBytes && now >= next_inline_time_;
}

Status VolumeFile::write_inline(LocalWrite& write, MonotonicTime now) {
  if (sync_failure_) return std::unexpected(*sync_failure_);
  note_write_start(write.extent);
  std::optional<uint64_t> initial_block_count;
  if (now < block_counting_end_time_) initial_block_count = runtime_.count_thread_blocks();
  Status status = file_->write(write.extent.offset, write.data.get_span());
  write.data_checksum = compute_crc32c(write.data.get_span());
  if (status) write_log_.append_finish(write.extent, write.data_checksum);
  has_unsynced_writes_ = true;
  account_blocking_time(now, initial_block_count);
  return status;
}

void VolumeFile::account_blocking_time(MonotonicTime start_time, std::optional<uint64_t> initial_block_count) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (now - start_time < kBlockingWriteTime) return;
  block_counting_end_time_ = now + kBlockCountingPeriod;
  if (initial_block_count == runtime_.count_thread_blocks()) return;
  const Duration decayed_time = (start_time - last_blocking_time_) / kBlockingShareDivisor;
  blocked_time_ = std::max(blocked_time_ - decayed_time, 0us) + (now - start_time);
  last_blocking_time_ = now;
  if (blocked_time_ < kBlockingAllowance) return;
  blocked_time_ = 0us;
  next_inline_time_ = now + kJobPeriod;
}

Task<Status> VolumeFile::write_in_job(LocalWrite write) {
  if (sync_failure_) co_return std::unexpected(*sync_failure_);
  note_write_start(write.extent);
  const auto entry = job_writes_.insert(job_writes_.end(), {++last_job_serial_, write.extent});
  job_extents_.add(write.extent);
  // The completion callback of a cancelled job cannot reach this object, so callers run this task to its end.
  const ScopeExit finish([this, entry] {
    job_extents_.remove(entry->extent);
    job_writes_.erase(entry);
    has_unsynced_writes_ = true;
    write_finished_.notify_all();
  });
  CO_ASSIGN_OR_RETURN(
      const std::optional<uint32_t> data_checksum,
      co_await run_job(runtime_, [file = file_, write = std::move(write)] { return apply_write(*file, write); }));
  if (!sync_failure_) write_log_.append_finish(entry->extent, data_checksum);
  co_return Status();
}

void VolumeFile::note_write_start(Extent extent) {
  write_log_.append_start(extent);
  for (WriteWatch& watch : watches_) watch.note_write(extent);
}

bool VolumeFile::has_write_in_progress(Extent extent) const {
  return !job_writes_.empty() && job_extents_.overlaps(extent);
}

bool VolumeFile::must_delay_write(Extent extent) const {
  return has_write_in_progress(extent) ||
         std::ranges::any_of(exclusive_reads_, [extent](Extent read) { return read.overlaps(extent); });
}

std::vector<Extent> VolumeFile::list_writes_in_progress() const {
  std::vector<Extent> extents;
  for (const JobWrite& write : job_writes_) extents.push_back(write.extent);
  return extents;
}

Task<> VolumeFile::wait_for_current_writes() {
  const uint64_t last_serial = last_job_serial_;
  while (!job_writes_.empty() && job_writes_.front().serial <= last_serial) co_await write_finished_.wait();
}

Task<Status> VolumeFile::sync_file() {
  if (sync_failure_) co_return std::unexpected(*sync_failure_);
  if (!std::exchange(has_unsynced_writes_, false)) co_return Status();
  co_return note_sync_result(co_await run_job(runtime_, [file = file_] { return file->sync(); }));
}

uint64_t VolumeFile::request_extent_sync(Extent extent) {
  if (!requested_extents_.empty() && requested_extents_.back().get_end() == extent.offset) {
    requested_extents_.back().length += extent.length;
  } else if (requested_extents_.size() <= kMaximumSyncExtentCount) {
    requested_extents_.push_back(extent);
  }
  return extent_sync_.request_round();
}

Task<Status> VolumeFile::sync_requested_extents() {
  if (sync_failure_) co_return std::unexpected(*sync_failure_);
  co_return note_sync_result(
      co_await run_job(runtime_, [file = extent_sync_file_, extents = std::exchange(requested_extents_, {})] {
        return extents.size() > kMaximumSyncExtentCount ? file->sync() : file->sync_extents(extents);
      }));
}

Status VolumeFile::note_sync_result(const Status& status) {
  if (sync_failure_) return std::unexpected(*sync_failure_);
  if (status) return {};
  TIDEMARK_PROBE("splitter_local_sync_failed");
  write_log_.append_start({0, attributes_.size_bytes});  // The unsynced writes may be lost.
  spdlog::error("volume_sync_failed path={} error={}", path_, status.error().message);
  sync_failure_ = Error{ErrorCode::kIoError,
                        fmt::format("path={} accepts no writes after a failed fdatasync ({}); repair the disk and "
                                    "restart the splitter",
                                    path_, status.error().message)};
  return std::unexpected(*sync_failure_);
}

// The kernel does not keep a write from changing a page that a read is copying, which would tear a sector. So a read
// that has met a write is repeated, and only then holds writes back; otherwise reads could starve them.
Task<Result<Buffer>> VolumeFile::read(Extent extent) {
  if (!has_write_in_progress(extent)) {
    if (extent.length <= kMaximumInlineBytes) {
      Buffer data = Buffer::allocate(extent.length);
      if (file_->try_read_cached(extent.offset, data.get_span())) co_return data;
    }
    const WriteWatch watch(*this, ExtentSet(extent));
    Result<Buffer> data = co_await read_extents({extent});
    if (watch.get_written().is_empty()) co_return data;
  }
  const auto entry = exclusive_reads_.insert(exclusive_reads_.end(), extent);
  const ScopeExit admit_writes([this, entry] {
    exclusive_reads_.erase(entry);
    write_finished_.notify_all();
  });
  while (has_write_in_progress(extent)) co_await write_finished_.wait();
  co_return co_await read_extents({extent});
}

Task<Result<Buffer>> VolumeFile::read_extents(std::vector<Extent> extents, FileReader reader) {
  return run_job(runtime_, [file = file_, extents = std::move(extents), reader] {
    return read_file_extents(*file, extents, reader);
  });
}

Task<Result<std::vector<Extent>>> VolumeFile::list_data(Extent range, size_t maximum_count) {
  return run_job(runtime_,
                 [file = file_, range, maximum_count] { return list_file_data(*file, range, maximum_count); });
}

Task<Result<bool>> VolumeFile::has_data(Extent range) {
  CO_ASSIGN_OR_RETURN(const std::vector<Extent> extents, co_await list_data(range, 1));
  co_return !extents.empty();
}

}  // namespace tidemark::splitter
