#include "splitter/old_disk_check.h"

#include "base/checksum.h"
#include "base/log.h"
#include "base/run_all.h"

namespace tidemark::splitter {
namespace {

// A volume whose pending comparison ends within this time is refused before anything is replicated from it.
constexpr Duration kInitialComparisonTimeout = 1s;
constexpr size_t kConcurrentBlockCheckCount = 64;

// Whether the recovery site still has everything that it committed up to `position`.
bool contains_position(const pb::StreamSummary& summary, StreamPosition position) {
  return position.epoch == 0 || position == from_proto(summary.position()) ||
         std::ranges::any_of(summary.previous_epochs(), [position](const pb::StreamPosition& end) {
           return end.epoch() == position.epoch && end.sequence() >= position.sequence;
         });
}

bool is_in_same_generation(const pb::VolumeState& state, const pb::StreamSummary& summary) {
  return state.generation() == get_generation(summary.position().epoch());
}

Task<Result<bool>> has_remote_data(const RemoteVolume& remote, uint64_t size_bytes) {
  for (uint64_t offset = 0; offset < size_bytes;) {
    CO_ASSIGN_OR_RETURN(const auto listing,
                        co_await remote.list_changes(kMaximumGsn, {}, {offset, size_bytes - offset}));
    if (!listing.extents.is_empty()) co_return true;
    offset = listing.end_offset;
  }
  co_return false;
}

// The stored write makes the next start refuse the volume without the recovery site, even if all regions are marked.
Task<Status> refuse_volume(LocalVolume& volume, const LocalWrite& missing_write, std::string_view cause) {
  volume.refuse(
      fmt::format("{}, and it differs from the recovery copy at offset={}", cause, missing_write.extent.offset));
  pb::VolumeState::FinishedWrite& stored = *volume.get_state().mutable_missing_write();
  *stored.mutable_extent() = to_proto(missing_write.extent);
  stored.set_is_zeros(missing_write.is_zeros());
  stored.set_data_checksum(compute_crc32c(missing_write.data.get_span()));
  return volume.get_store().store();
}

// Compares bytes, because a client may have written a part of the block, or the recovery site may have lost it.
Task<Status> check_block(VolumeComparer& comparer, const ContentCheck& check, Extent block) {
  StreamVolume& member = comparer.get_member();
  const auto writes = co_await comparer.get_remote().read(kMaximumGsn, ExtentSet(block));
  CO_RETURN_IF_ERROR(co_await comparer.get_remote().require_position(check.position));
  if (has_error_code(writes, RemoteVolume::kLostBlockError)) co_return Status();
  CO_RETURN_IF_ERROR(writes);
  CO_ASSIGN_OR_RETURN(const Buffer local_data, co_await member.volume.get_file().read_extents({block}));
  if (!member.is_member() || member.volume.is_refused()) co_return Status();
  for (const LocalWrite& write : *writes) {
    ExtentSet unwritten(write.extent);
    unwritten.remove(check.watch.get_written());
    for (const Extent extent : unwritten.list_extents()) {
      LocalWrite expected{.extent = extent};
      if (!write.is_zeros()) expected.data = write.data.get_slice(extent.offset - write.extent.offset, extent.length);
      const ByteSpan actual = local_data.get_span().subspan(extent.offset - block.offset, extent.length);
      if (expected.is_zeros() ? is_all_zeros(actual) : std::ranges::equal(actual, expected.data.get_span())) continue;
      co_return co_await refuse_volume(member.volume, expected, check.cause);
    }
  }
  co_return Status();
}

Task<Status> check_unmarked_blocks(VolumeComparer& comparer, ComparisonSlice slice, StreamPosition position,
                                   std::string_view cause) {
  LocalVolume& volume = comparer.get_member().volume;
  // A new state marks every region, and none is known to be allowed to differ.
  if (!volume.get_state().is_new_to_stream()) {
    slice.candidates.remove(volume.get_store().get_intents().get_marked_extents());
  }
  const VolumeFile::WriteWatch watch(volume.get_file(), slice.candidates);
  co_return co_await check_slice(comparer, {position, watch, cause}, slice);
}

Task<Status> check_unmarked_regions(VolumeComparer& comparer, StreamPosition position, std::string_view cause) {
  StreamVolume& member = comparer.get_member();
  LocalVolume& volume = member.volume;
  const Status status = co_await comparer.scan_data(kMaximumGsn, {0, volume.get_size()}, [&](ComparisonSlice slice) {
    return check_unmarked_blocks(comparer, std::move(slice), position, cause);
  });
  if (volume.is_refused() || !member.is_member()) co_return Status();
  CO_RETURN_IF_ERROR(status);
  // Nothing compares the regions that clients have marked since the start.
  ExtentSet skipped = volume.get_store().get_intents().get_marked_extents();
  skipped.remove(member.unverified);
  if (skipped.is_empty()) volume.get_state().clear_pending_comparison();
  co_return Status();
}

Task<Status> check_counters(LocalVolume& volume, const pb::StreamSummary& summary) {
  pb::VolumeState& state = volume.get_state();
  if (state.state_counter() == 0) co_return Status();
  const std::optional<Gsn> sent_gsn = volume.get_file().get_write_log().get_sent_gsn();
  const Gsn last_write_gsn = from_proto(summary.last_write().gsn());
  if (state.state_counter() < summary.state_counter()) {
    volume.refuse(fmt::format("its state has state_counter={}, and the recovery site has seen {}",
                              state.state_counter(), summary.state_counter()));
  } else if (sent_gsn && *sent_gsn < last_write_gsn && is_in_same_generation(state, summary)) {
    volume.refuse(
        fmt::format("its write log ends at gsn={}, and the recovery site has gsn={}", *sent_gsn, last_write_gsn));
    state.set_is_behind_recovery_site(true);
    co_return co_await volume.get_store().store();
  }
  co_return Status();
}

}  // namespace

std::optional<pb::GapReason> find_history_change(const pb::VolumeState& state, const pb::OpenEpoch::Reply& reply) {
  if (reply.summary().ranges().empty()) return pb::GAP_REASON_INITIAL_COPY;
  if (!is_in_same_generation(state, reply.summary())) return pb::GAP_REASON_FAILBACK;
  if ((state.history_id() != 0 && state.history_id() != reply.history_id()) ||
      !contains_position(reply.summary(), from_proto(state.committed_position()))) {
    TIDEMARK_PROBE("splitter_recovery_site_behind");
    return pb::GAP_REASON_COPY_CHANGE;
  }
  return std::nullopt;
}

Task<Status> check_slice(VolumeComparer& comparer, ContentCheck check, const ComparisonSlice& slice) {
  const LocalVolume& volume = comparer.get_member().volume;
  CO_ASSIGN_OR_RETURN(ExtentSet differences, co_await comparer.find_differences(kMaximumGsn, slice));
  differences.remove(check.watch.get_written());
  while (!differences.is_empty() && !volume.is_refused()) {
    std::vector<Task<Status>> checks;
    while (!differences.is_empty() && checks.size() < kConcurrentBlockCheckCount) {
      const uint64_t offset = round_down(differences.get_first().offset, kBlockBytes);
      const Extent block{offset, std::min(kBlockBytes, slice.span.get_end() - offset)};
      differences.remove(block);
      checks.push_back(check_block(comparer, check, block));
    }
    CO_RETURN_IF_ERROR(co_await run_all(std::move(checks)));
  }
  if (volume.is_refused()) co_return std::unexpected(volume.get_refusal());
  co_return Status();
}

Task<Status> check_against_recovery_site(HostContext& host, StreamVolume& member, ScanSlots& slots,
                                         const pb::OpenEpoch::Reply& reply) {
  LocalVolume& volume = member.volume;
  if (!volume.is_refused()) CO_RETURN_IF_ERROR(co_await check_counters(volume, reply.summary()));
  if (volume.is_refused() || !member.is_member()) co_return Status();
  VolumeComparer comparer(host, member, slots);
  const pb::VolumeState& state = volume.get_state();
  const StreamPosition position = from_proto(reply.summary().position());
  if (state.is_new_to_stream()) {
    if (reply.summary().state_counter() == 0) co_return Status();
    CO_ASSIGN_OR_RETURN(const bool has_data, co_await has_remote_data(comparer.get_remote(), volume.get_size()));
    if (has_data)
      co_return co_await check_unmarked_regions(comparer, position, "its state file was missing or damaged");
  } else if (find_history_change(state, reply)) {
    co_return Status();
  } else if (state.must_compare_unmarked_regions()) {
    TIDEMARK_PROBE("splitter_unmarked_regions_compared");
    co_return co_await check_unmarked_regions(comparer, position, kUnmarkedRegionCause);
  } else if (state.has_pending_comparison() && state.pending_comparison().next_offset() == 0) {
    // After a timeout or an error, the background comparison decides.
    std::ignore = co_await run_with_timeout(host.runtime, kInitialComparisonTimeout,
                                            check_unmarked_regions(comparer, position, kUnmarkedRegionCause));
  }
  co_return Status();
}

}  // namespace tidemark::splitter
