#include "splitter/volume_state/replaced_blocks.h"

#include "base/log.h"

namespace tidemark::splitter {
namespace {

// A block that is dirty, or that a resync is reading, has a client's write that the stream has dropped.
ExtentSet remove_dropped_writes(const StreamVolume& member, ExtentSet blocks) {
  for (const ExtentSet* read : member.resync_reads) blocks.remove(*read);
  for (const Extent extent : blocks.list_extents()) {
    for (uint64_t offset = round_down(extent.offset, kBlockBytes); offset < extent.get_end(); offset += kBlockBytes) {
      if (member.dirty.contains(offset)) blocks.remove(Extent{offset, kBlockBytes});
    }
  }
  return blocks;
}

}  // namespace

Task<Status> record_replaced_blocks(VolumeComparer& comparer, ComparisonSlice slice, const ExtentSet& differences) {
  StreamVolume& member = comparer.get_member();
  LocalVolume& volume = member.volume;
  const auto is_undecided = [&] {
    const pb::VolumeState& state = volume.get_state();
    return member.is_member() && state.has_lost_cache() && !state.has_replaced_blocks();
  };
  if (!is_undecided()) co_return Status();
  slice.candidates = remove_dropped_writes(member, differences);
  if (slice.candidates.is_empty()) co_return Status();
  // Every other write of a client is committed before the second comparison, or seen by the watch.
  const VolumeFile::WriteWatch watch(volume.get_file(), slice.candidates);
  CO_RETURN_IF_ERROR(co_await member.writer.wait_for_commit());
  CO_ASSIGN_OR_RETURN(ExtentSet replaced, co_await comparer.find_differences(kMaximumGsn, slice));
  replaced.remove(watch.get_written());
  if (replaced.is_empty() || !is_undecided()) co_return Status();
  TIDEMARK_PROBE("splitter_committed_blocks_replaced");
  spdlog::warn("committed_blocks_replaced volume={} offset={}", volume.get_name(), replaced.get_first().offset);
  volume.get_state().set_has_replaced_blocks(true);
  co_return co_await volume.get_store().persist_state();
}

void note_repaired_cache_loss(pb::VolumeState& state) {
  state.clear_may_lack_committed_writes();
  state.clear_has_lost_cache();
}

void clear_cache_loss(pb::VolumeState& state) {
  note_repaired_cache_loss(state);
  state.clear_has_replaced_blocks();
}

}  // namespace tidemark::splitter
