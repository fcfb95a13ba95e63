#include "splitter/volume_state/background_comparison.h"

#include "base/log.h"
#include "base/run_all.h"
#include "splitter/volume_state/old_disk_check.h"

namespace tidemark::splitter {
namespace {

constexpr Duration kBackgroundComparisonPollInterval = 100ms;
constexpr Duration kBackgroundComparisonRetryDelay = 1s;
// Clients that keep the disk busy slow the reads down, which lengthens the pauses.
constexpr int kPausePerReadTime = 4;
constexpr uint64_t kSliceBytes = 16 * kMebibyte;
constexpr size_t kMaximumConcurrentVolumeCount = 32;
// Without client writes, nothing else stores the progress.
constexpr uint64_t kProgressStoreBytes = kGibibyte;

bool is_provisional(const StreamVolume* member) {
  return member->volume.get_trust().get_baseline() == TrustState::kProvisional;
}

bool is_refused(const StreamVolume* member) { return member->is_member() && member->volume.is_refused(); }

uint64_t get_next_offset(const LocalVolume& volume) { return volume.get_state().trust().comparison().next_offset(); }

uint64_t get_remaining_bytes(const LocalVolume& volume) {
  return volume.get_size() - volume.get_state().trust().comparison().compared_bytes();
}

// A failed sync may have discarded replicated writes from the page cache.
bool is_comparable(StreamVolume& member) {
  return member.writer.is_clean() && !member.writer.is_suspended() && !member.volume.get_file().get_sync_failure();
}

// Each write is either committed or seen by the watch.
Task<Status> check_replicated_slice(VolumeComparer& comparer, ComparisonSlice slice) {
  StreamVolume& member = comparer.get_member();
  if (slice.candidates.is_empty()) co_return Status();
  const VolumeFile::WriteWatch watch(member.volume.get_file(), slice.candidates);
  CO_RETURN_IF_ERROR(co_await member.writer.wait_for_commit());
  slice.has_remote_data = true;  // Clients may have written since the listing.
  co_return co_await check_slice(comparer, {member.writer.get_committed_position(), watch, kUnmarkedRegionCause},
                                 slice);
}

Task<Status> advance_comparison(Runtime& runtime, VolumeComparer& comparer, ComparisonSlice slice) {
  StreamVolume& member = comparer.get_member();
  // The scan starts one more slice after a failed one.
  if (slice.span.offset > get_next_offset(member.volume)) co_return Status();
  while (member.is_member() && !is_comparable(member)) co_await sleep_for(runtime, kBackgroundComparisonPollInterval);
  const Duration previous_read_time = comparer.get_read_time();
  if (member.is_member()) CO_RETURN_IF_ERROR(co_await check_replicated_slice(comparer, slice));
  if (!member.is_member()) {
    co_return make_error(ErrorCode::kUnavailable, "volume={} has left its group", member.volume.get_name());
  }
  member.volume.get_trust().advance_comparison(slice.span.get_end());
  if (slice.span.offset / kProgressStoreBytes != slice.span.get_end() / kProgressStoreBytes) {
    CO_RETURN_IF_ERROR(co_await member.volume.get_store().persist_state());
  }
  co_await sleep_for(runtime, kPausePerReadTime * (comparer.get_read_time() - previous_read_time));
  co_return Status();
}

Task<Status> compare_volume(HostContext& host, StreamVolume& member) {
  TIDEMARK_PROBE("splitter_background_comparison");
  LocalVolume& volume = member.volume;
  ScanSlots slots(1, kSliceBytes);
  VolumeComparer comparer(host, member, slots);
  const uint64_t offset = get_next_offset(volume);
  CO_RETURN_IF_ERROR(co_await comparer.scan_data(
      kMaximumGsn, {offset, std::min(volume.get_size() - offset, get_remaining_bytes(volume))},
      [&](ComparisonSlice slice) { return advance_comparison(host.runtime, comparer, std::move(slice)); }));
  if (!member.is_member() || get_remaining_bytes(volume) != 0) co_return Status();
  spdlog::info("comparison_finished volume={}", volume.get_name());
  volume.get_trust().finish_comparison();
  co_return co_await volume.get_store().persist_state();
}

// A refusal must not wait for the other volumes.
Task<Status> wait_for_refusal(Runtime& runtime, std::vector<StreamVolume*> members) {
  while (std::ranges::none_of(members, is_refused)) co_await sleep_for(runtime, kBackgroundComparisonPollInterval);
  co_return Status();
}

// Each volume takes two round trips, so small ones are compared together. They then read no more than one slice.
std::vector<StreamVolume*> select_pending_volumes(const StreamWriter& writer) {
  std::vector<StreamVolume*> members;
  uint64_t total_bytes = 0;
  for (StreamVolume* member : writer.list_recorded_volumes()) {
    if (!is_provisional(member)) continue;
    total_bytes += get_remaining_bytes(member->volume);
    if (!members.empty() && (total_bytes > kSliceBytes || members.size() == kMaximumConcurrentVolumeCount)) break;
    members.push_back(member);
  }
  return members;
}

}  // namespace

Task<bool> run_pending_comparisons(HostContext& host, StreamWriter& writer) {
  std::string logged_error;
  while (true) {
    const std::vector<StreamVolume*> members = select_pending_volumes(writer);
    if (members.empty()) co_return true;
    std::vector<Task<Status>> comparisons;
    comparisons.reserve(members.size());
    for (StreamVolume* member : members) comparisons.push_back(compare_volume(host, *member));
    const Status status =
        co_await wait_for_first(run_all(std::move(comparisons)), wait_for_refusal(host.runtime, members));
    if (std::ranges::any_of(members, is_refused)) co_return false;
    if (status) continue;
    if (std::exchange(logged_error, status.error().message) != status.error().message) {
      spdlog::warn("comparison_failed stream={:x} error={}", writer.get_stream_id(), logged_error);
    }
    co_await sleep_for(host.runtime, kBackgroundComparisonRetryDelay);
  }
}

uint64_t count_uncompared_bytes(const StreamWriter& writer) {
  uint64_t total_bytes = 0;
  for (const StreamVolume* member : writer.list_recorded_volumes()) {
    if (is_provisional(member)) total_bytes += get_remaining_bytes(member->volume);
  }
  return total_bytes;
}

}  // namespace tidemark::splitter
