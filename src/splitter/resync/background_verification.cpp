#include "splitter/resync/background_verification.h"

#include "base/log.h"
#include "splitter/resync/verification_pass.h"

namespace tidemark::splitter {
namespace {

// One read request, so that a client's request waits for no more than that.
constexpr uint64_t kSliceBytes = kMebibyte;
constexpr Duration kBackgroundVerificationPollInterval = 1s;
// These separate the rounds over all volumes, with and without a client write since the start of the previous round.
// The first is in idle intervals, so that the listings of many small volumes do not load a large site.
constexpr int kRoundPauseIntervalCount = 6;
constexpr Duration kIdleRoundPause = 1h;
// Each volume costs a listing at the recovery site, even if it is empty.
constexpr uint64_t kListingCostBytes = kSliceBytes;
// Without client writes, nothing else stores the position.
constexpr Duration kStoreInterval = 1min;

// A volume in another state has its own comparison, which refuses an old disk.
bool may_verify(const StreamVolume& member) {
  return is_verifiable(member.writer) && !member.writer.is_paused() && !member.volume.get_file().get_sync_failure() &&
         member.volume.get_trust().get_state() == TrustState::kKnown;
}

class BackgroundVerification {
 public:
  BackgroundVerification(HostContext& host, StreamWriter& writer)
      : host_(host), writer_(writer), next_store_time_(host.runtime.get_monotonic_time() + kStoreInterval) {}

  // An interrupted volume comes first, and then the one whose verification is oldest.
  Task<> run_round() {
    std::vector<StreamVolume*> members = writer_.list_volumes();
    std::ranges::sort(members, {}, [](const StreamVolume* member) {
      const pb::VolumeState& state = member->volume.get_state();
      return std::tuple(state.verification_offset() == 0, state.verified_time_us(), member->id);
    });
    for (StreamVolume* member : members) {
      const Status status = co_await verify_volume(*member);
      if (!status && member->is_member()) log_failure(*member, status.error());
      co_await host_.verification_pacer.pause_after_background_slice(kListingCostBytes, 0us);
    }
  }

 private:
  static void log_failure(const StreamVolume& member, const Error& error) {
    spdlog::warn("background_verification_failed volume={} offset={} error={}", member.volume.get_name(),
                 member.volume.get_state().verification_offset(), error.message);
  }

  Task<Status> wait_until_permitted(const StreamVolume& member) {
    while (member.is_member() && !may_verify(member))
      co_await sleep_for(host_.runtime, kBackgroundVerificationPollInterval);
    if (member.is_member()) co_return Status();
    co_return make_error(ErrorCode::kFailedPrecondition, "volume={} has left its group", member.volume.get_name());
  }

  Task<Status> verify_volume(StreamVolume& member) {
    CO_RETURN_IF_ERROR(co_await wait_until_permitted(member));
    LocalVolume& volume = member.volume;
    const uint64_t offset = std::min(volume.get_state().verification_offset(), volume.get_size());
    ScanSlots slots(1, kSliceBytes);
    slots.is_paced = true;
    VolumeComparer comparer(host_, member, slots);
    has_skipped_slice_ = false;
    CO_RETURN_IF_ERROR(co_await comparer.scan_data(
        kMaximumGsn, {offset, volume.get_size() - offset},
        [&](ComparisonSlice slice) { return advance_position(comparer, std::move(slice)); }));
    if (!member.is_member()) co_return Status();
    TIDEMARK_PROBE("splitter_background_verification_finished");
    volume.get_state().clear_verification_offset();
    if (!has_skipped_slice_) volume.get_state().set_verified_time_us(to_microseconds(host_.runtime.get_wall_time()));
    co_return Status();
  }

  // A slice that fails permanently is skipped, so that one unreadable sector does not hide the rest of the volume.
  Task<Status> advance_position(VolumeComparer& comparer, ComparisonSlice slice) {
    StreamVolume& member = comparer.get_member();
    const Duration previous_read_time = comparer.get_read_time();
    Result<SliceVerification> result;
    while (true) {
      CO_RETURN_IF_ERROR(co_await wait_until_permitted(member));
      result = co_await verify_slice(comparer, slice);
      if (member.is_member() && (result || !is_transient_verification_error(result.error()))) break;
      co_await sleep_for(host_.runtime, kBackgroundVerificationPollInterval);
    }
    if (!result && !std::exchange(has_skipped_slice_, true)) log_failure(member, result.error());
    member.volume.get_state().set_verification_offset(slice.span.get_end());
    if (const MonotonicTime now = host_.runtime.get_monotonic_time(); now >= next_store_time_) {
      next_store_time_ = now + kStoreInterval;
      CO_RETURN_IF_ERROR(co_await member.volume.get_store().persist_state());
    }
    co_await host_.verification_pacer.pause_after_background_slice(slice.candidates.get_total_bytes(),
                                                                   comparer.get_read_time() - previous_read_time);
    co_return Status();
  }

  HostContext& host_;
  StreamWriter& writer_;
  MonotonicTime next_store_time_;
  bool has_skipped_slice_ = false;  // Of the current volume.
};

}  // namespace

Task<> verify_in_background(HostContext& host, StreamWriter& writer) {
  if (host.config.background_verify_bytes_per_second == 0) co_return;
  BackgroundVerification verification(host, writer);
  uint64_t write_count = 0;
  MonotonicTime next_idle_round_time = MonotonicTime::min();
  while (true) {
    co_await sleep_for(host.runtime, kRoundPauseIntervalCount * writer.get_pacing().idle_interval);
    if (writer.get_write_count() == write_count && host.runtime.get_monotonic_time() < next_idle_round_time) continue;
    write_count = writer.get_write_count();
    co_await verification.run_round();
    next_idle_round_time = host.runtime.get_monotonic_time() + kIdleRoundPause;
  }
}

}  // namespace tidemark::splitter
