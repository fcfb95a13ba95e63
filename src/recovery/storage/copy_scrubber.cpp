#include "recovery/storage/copy_scrubber.h"

namespace tidemark {
namespace {

// Together, at most 16 MiB/s for all copies of an appliance.
constexpr uint64_t kStepBytes = 4 * kMebibyte;
constexpr Duration kStepInterval = 250ms;
constexpr Duration kMinimumPause = 10s;
constexpr Duration kMaximumPause = 24h;
constexpr int kUptimeDivisor = 4;

}  // namespace

Duration compute_scrub_pause(Duration uptime) {
  return std::clamp(uptime / kUptimeDivisor, kMinimumPause, kMaximumPause);
}

CopyScrubber::CopyScrubber(CopyContext& context, CopyStore& store)
    : context_(context), store_(store), start_time_(context.get_time()), pass_time_(start_time_ + kMinimumPause) {}

// Reserving a step gives the appliance's copies equal turns.
bool CopyScrubber::take_turn() {
  if (!turn_time_) {
    turn_time_ = std::max(context_.get_time(), context_.resources.next_scrub_time);
    context_.resources.next_scrub_time = *turn_time_ + kStepInterval;
  }
  if (context_.get_time() < *turn_time_) return false;
  turn_time_.reset();
  return true;
}

Task<Status> CopyScrubber::scrub_if_due() {
  if (context_.get_time() < pass_time_ || store_.get_damage() || !take_turn()) co_return Status();
  const auto step = context_.resources.disk_scheduler.try_begin_step(IoClass::kScrub);
  if (!step) co_return Status();
  if (!has_scrubbed_journal_) {
    CO_ASSIGN_OR_RETURN(has_scrubbed_journal_, co_await store_.run_with_files([](CopyFiles& files) {
      return files.get_journal().scrub_next(kStepBytes);
    }));
    if (!has_scrubbed_journal_) co_return Status();
  }
  const Result<bool> has_pass_ended =
      co_await store_.run_with_files([](CopyFiles& files) { return files.scrub_overlays(kStepBytes); });
  if (has_error_code(has_pass_ended, ErrorCode::kCorruption)) store_.mark_damaged(has_pass_ended.error());
  CO_RETURN_IF_ERROR(has_pass_ended);
  if (*has_pass_ended) {
    has_scrubbed_journal_ = false;
    pass_time_ = context_.get_time() + compute_scrub_pause(context_.get_time() - start_time_);
  }
  co_return Status();
}

}  // namespace tidemark
