#include "splitter/resync/local_resync.h"

#include "base/log.h"

namespace tidemark::splitter {
namespace {

constexpr Duration kLocalResyncPollInterval = 200ms;
constexpr uint64_t kAssumedLinkBytesPerSecond = 100 * kMebibyte;
// After a power loss, only the comparison can spare the operator a confirmation; see volume_state/replaced_blocks.h.
constexpr Duration kLostCacheDelay = 30s;

bool has_lost_unverified_blocks(const StreamVolume* member) {
  return !member->unverified.is_empty() && member->volume.get_state().has_lost_cache();
}

bool should_skip_comparison(const HostContext& host, const StreamWriter& writer, Duration elapsed) {
  uint64_t unverified_bytes = 0;
  uint64_t dirty_bytes = 0;
  for (const StreamVolume* member : writer.list_volumes()) {
    unverified_bytes += member->unverified.get_total_bytes();
    dirty_bytes += member->dirty.get_total_bytes();
  }
  if (elapsed < kLostCacheDelay && std::ranges::any_of(writer.list_volumes(), has_lost_unverified_blocks)) return false;
  return unverified_bytes != 0 && !writer.is_paused() && !writer.is_suspended() &&
         to_seconds(elapsed) * kAssumedLinkBytesPerSecond >= static_cast<double>(unverified_bytes) &&
         can_spill_resync(host, unverified_bytes + dirty_bytes);
}

}  // namespace

bool can_spill_resync(const HostContext& host, uint64_t resync_bytes) {
  return host.spill_store.get_free_bytes() >= 2 * resync_bytes + host.buffer.get_capacity_bytes();
}

Task<> resync_without_comparison(HostContext& host, StreamWriter& writer) {
  const MonotonicTime start_time = host.runtime.get_monotonic_time();
  while (true) {
    co_await sleep_for(host.runtime, kLocalResyncPollInterval);
    if (!should_skip_comparison(host, writer, host.runtime.get_monotonic_time() - start_time)) continue;
    TIDEMARK_PROBE("splitter_comparison_skipped");
    spdlog::info("comparison_skipped stream={:x}", writer.get_stream_id());
    for (StreamVolume* member : writer.list_volumes()) {
      // StoredBacklog stores the state before it sends a block.
      if (has_lost_unverified_blocks(member)) member->volume.get_state().set_has_replaced_blocks(true);
      for (const Extent extent : writer.take_unverified_extents(*member).list_extents())
        writer.mark_dirty(*member, extent, pb::GAP_REASON_HOST_CRASH);
    }
    // A resync that waits for room may now use the spill.
    host.changed.notify_all();
  }
}

}  // namespace tidemark::splitter
