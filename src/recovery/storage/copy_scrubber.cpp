#include "recovery/storage/copy_scrubber.h"

#include "control/pacing.h"
#include "journal/integrity/file_checker.h"
#include "recovery/storage/copy_state_file.h"

namespace tidemark {
namespace {

// Together, 16 MiB/s for all copies of an appliance, unless kScrubPeriod needs more.
constexpr uint64_t kStepBytes = 4 * kMebibyte;
constexpr Duration kCopyScrubberStepInterval = 250ms;
// A step is up to a thousand random reads at once, so a copy with this many writes per second takes smaller ones.
constexpr double kBusyWritesPerSecond = 1000;
constexpr uint64_t kBusyStepBytes = kMebibyte;
// An idle copy takes two steps per second, which suffices for 80 TB.
constexpr double kMaximumScrubStepBytes = 32 * kMebibyte;
// Bounds the burst after the scrub has been suspended.
constexpr Duration kMaximumScrubBacklog = 1h;
constexpr Duration kMinimumPause = 10s;
constexpr Duration kMaximumPause = 24h;
constexpr int kUptimeDivisor = 4;
constexpr Duration kFileCheckInterval = 2s;

}  // namespace

Duration compute_scrub_pause(Duration uptime) {
  return std::clamp(uptime / kUptimeDivisor, kMinimumPause, kMaximumPause);
}

void ScrubBacklog::add_time(Duration elapsed, uint64_t stored_bytes) {
  const double bytes_per_second = static_cast<double>(stored_bytes) / to_seconds(kScrubPeriod);
  bytes_ =
      std::min(bytes_ + bytes_per_second * to_seconds(elapsed), bytes_per_second * to_seconds(kMaximumScrubBacklog));
}

bool ScrubBacklog::needs_extra_step() const { return bytes_ >= kStepBytes; }

uint64_t ScrubBacklog::take_step_bytes(uint64_t minimum_bytes) {
  const double step_bytes = std::clamp(bytes_, static_cast<double>(minimum_bytes), kMaximumScrubStepBytes);
  bytes_ -= std::min(bytes_, step_bytes);
  return static_cast<uint64_t>(step_bytes);
}

CopyScrubber::CopyScrubber(const HostedCopy& copy, CopyStore& store)
    : copy_(copy), store_(store), start_time_(copy.get_time()), pass_time_(start_time_ + kMinimumPause) {}

void CopyScrubber::update_backlog() {
  const MonotonicTime previous_time = std::max(std::exchange(backlog_time_, copy_.get_time()), pass_time_);
  const auto needs = copy_.resources.copy_space_needs.find(copy_.identity.stream_id);
  if (needs == copy_.resources.copy_space_needs.end()) return;
  backlog_.add_time(backlog_time_ - previous_time, needs->second.stored_bytes);
}

// Reserving a step gives the appliance's copies equal turns.
bool CopyScrubber::take_turn() {
  if (!turn_time_) {
    turn_time_ = std::max(copy_.get_time(), copy_.resources.next_scrub_time);
    copy_.resources.next_scrub_time = *turn_time_ + kCopyScrubberStepInterval;
  }
  if (copy_.get_time() < *turn_time_) return false;
  turn_time_.reset();
  return true;
}

Task<> CopyScrubber::check_files_if_due() {
  if (copy_.get_time() < file_check_time_ || store_.get_damage()) co_return;
  file_check_time_ = copy_.get_time() + kFileCheckInterval * get_pacing_factor(copy_.appliance);
  // The access is held until the result is applied, so that no rebuild replaces the files in between.
  const auto access = co_await store_.acquire_shared_access();
  const Status status = co_await store_.run_with_access(
      [&file_system = copy_.runtime.get_file_system(), directory = store_.get_directory()](CopyFiles& files) -> Status {
        RETURN_IF_ERROR(journal::check_file_size(file_system, get_state_path(directory), kStateSlotBytes));
        return files.get_journal().check_next_files();
      });
  if (has_error_code(status, ErrorCode::kCorruption)) store_.mark_damaged(status.error());
  if (has_error_code(status, ErrorCode::kIoError) || has_error_code(status, ErrorCode::kNoSpace)) {
    store_.close(status.error());
  }
}

uint64_t CopyScrubber::choose_step_bytes() {
  const auto write_count = static_cast<double>(store_.get_tail().write_count_total());
  const Duration elapsed = copy_.get_time() - std::exchange(step_time_, copy_.get_time());
  const bool is_busy =
      write_count - std::exchange(step_write_count_, write_count) > kBusyWritesPerSecond * to_seconds(elapsed);
  return is_busy ? kBusyStepBytes : kStepBytes;
}

Task<Status> CopyScrubber::scrub_if_due() {
  if (copy_.get_time() < pass_time_ || !store_.is_ready() || store_.get_damage()) co_return Status();
  update_backlog();
  if (!backlog_.needs_extra_step() && (copy_.resources.has_append_backlog() || !take_turn())) co_return Status();
  const auto step = copy_.resources.disk_scheduler.try_begin_step(IoClass::kScrub);
  if (!step) co_return Status();
  const uint64_t step_bytes = backlog_.take_step_bytes(choose_step_bytes());
  CO_ASSIGN_OR_RETURN(const bool has_pass_ended, co_await store_.run_with_files([step_bytes](CopyFiles& files) {
    return files.get_journal().scrub_next(step_bytes);
  }));
  if (has_pass_ended) pass_time_ = copy_.get_time() + compute_scrub_pause(copy_.get_time() - start_time_);
  co_return Status();
}

}  // namespace tidemark
