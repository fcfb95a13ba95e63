#include "recovery/storage/disk_probe.h"

#include <array>

#include "base/units.h"
#include "io/execution/ticks.h"

namespace tidemark {
namespace {

constexpr Duration kProbeInterval = 2s;
constexpr std::array<uint8_t, 4096> kProbeBlock = {1};

// Opens the file if `file` is null, and returns it.
Result<std::shared_ptr<File>> write_probe_block(FileSystem& file_system, const std::string& path,
                                                std::shared_ptr<File> file) {
  if (!file) {
    ASSIGN_OR_RETURN(file, file_system.open_file(path, OpenMode::kCreateIfMissing));
  }
  RETURN_IF_ERROR(file->write(0, kProbeBlock));
  RETURN_IF_ERROR(file->sync());
  return file;
}

}  // namespace

void DiskProbe::start(const std::string& directory) {
  directory_ = directory;
  tasks_.spawn(write_periodically(directory + "/probe"));
}

Status DiskProbe::check_writable() const {
  if (read_start_time_ && runtime_.get_monotonic_time() - *read_start_time_ > kDiskWriteTimeout) {
    return make_error(ErrorCode::kUnavailable, "its disk has not completed a read for over {}",
                      format_duration(kDiskWriteTimeout));
  }
  if (!attempt_time_ || runtime_.get_monotonic_time() - *attempt_time_ <= kDiskWriteTimeout) return {};
  return make_error(ErrorCode::kUnavailable, "its disk has completed no write for over {}{}{}",
                    format_duration(kDiskWriteTimeout), last_error_.empty() ? "" : ": ", last_error_);
}

uint64_t DiskProbe::request_attempt() {
  requested_attempt_ = attempt_count_ + 1;
  write_requested_.notify_all();
  return requested_attempt_;
}

Task<Status> DiskProbe::test_disk() {
  const uint64_t attempt = request_attempt();
  if (!co_await wait_until(runtime_, write_finished_, kDiskWriteTimeout,
                           [this, attempt] { return finished_attempt_ >= attempt; }))
    co_return Status();
  if (!last_error_.empty()) co_return make_error(ErrorCode::kIoError, "{}", last_error_);
  // The open file outlasts its directory.
  const Result<DiskSpace> space = co_await run_job(
      runtime_,
      [&file_system = runtime_.get_file_system(), path = directory_] { return file_system.get_disk_space(path); });
  CO_RETURN_IF_ERROR(space);
  co_return Status();
}

Task<bool> DiskProbe::confirm_writable() {
  const uint64_t attempt = request_attempt();
  co_return co_await wait_until(runtime_, write_finished_, kDiskWriteTimeout,
                                [this, attempt] { return successful_attempt_ >= attempt; });
}

// A read error is local to its sector, and the copies handle their own.
Task<> DiskProbe::read_block(std::shared_ptr<File> file) {
  read_start_time_ = runtime_.get_monotonic_time();
  std::ignore = co_await run_job(runtime_, [file = std::move(file)] {
    return file->read_uncached(0, allocate_aligned_buffer(kProbeBlock.size()).get_span());
  });
  read_start_time_.reset();
}

Task<> DiskProbe::write_periodically(std::string path) {
  std::shared_ptr<File> file;
  while (true) {
    ++attempt_count_;
    if (!attempt_time_) attempt_time_ = runtime_.get_monotonic_time();
    const Result<std::shared_ptr<File>> written = co_await run_job(
        runtime_, std::bind_front(write_probe_block, std::ref(runtime_.get_file_system()), path, file));
    file = written.value_or(file);
    const bool has_failed = !written && written.error().code != ErrorCode::kNoSpace;
    last_error_ = has_failed ? written.error().message : "";
    if (!has_failed) {
      attempt_time_.reset();
      success_time_ = runtime_.get_monotonic_time();
      successful_attempt_ = attempt_count_;
    }
    finished_attempt_ = attempt_count_;
    write_finished_.notify_all();
    if (written) co_await read_block(file);
    if (requested_attempt_ > attempt_count_) continue;
    co_await wait_for_signal(runtime_, write_requested_, get_time_until_tick(runtime_, kProbeInterval));
  }
}

}  // namespace tidemark
