#include "splitter/old_disk_check.h"

#include "base/checksum.h"
#include "base/log.h"
#include "splitter/volume_comparer.h"

namespace tidemark::splitter {
namespace {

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

// Returns the blocks that are known to be allowed to differ. Clients may add to them during a comparison.
ExtentSet list_exempt_extents(LocalVolume& volume) {
  return volume.get_state().is_new_to_stream() ? ExtentSet() : volume.get_store().get_intents().get_marked_extents();
}

// The next start then refuses the volume without the recovery site, and even if all of its regions are marked.
Task<Status> store_missing_block(VolumeComparer& comparer, Extent block) {
  StreamVolume& member = comparer.get_member();
  CO_ASSIGN_OR_RETURN(const auto writes, co_await comparer.get_remote().read(kMaximumGsn, ExtentSet(block)));
  if (!member.is_member() || !member.volume.is_refused() || member.volume.is_being_accepted) co_return Status();
  pb::VolumeState::FinishedWrite& missing_write = *member.volume.get_state().mutable_missing_write();
  *missing_write.mutable_extent() = to_proto(writes.front().extent);
  missing_write.set_is_zeros(writes.front().is_zeros());
  missing_write.set_data_checksum(compute_crc32c(writes.front().data.get_span()));
  co_return co_await member.volume.get_store().store();
}

// Fails after refusing the volume, which ends the scan.
Task<Status> require_equal_slice(VolumeComparer& comparer, ComparisonSlice slice, std::string_view cause) {
  StreamVolume& member = comparer.get_member();
  slice.candidates.remove(list_exempt_extents(member.volume));
  CO_ASSIGN_OR_RETURN(ExtentSet differences, co_await comparer.find_differences(kMaximumGsn, slice));
  differences.remove(list_exempt_extents(member.volume));
  if (differences.is_empty() || !member.is_member()) co_return Status();
  if (!member.volume.is_refused()) {
    const Extent block = differences.take_prefix(kBlockBytes).get_first();
    member.volume.refuse(fmt::format("{}, and it differs from the recovery copy at offset={}", cause, block.offset));
    CO_RETURN_IF_ERROR(co_await store_missing_block(comparer, block));
  }
  co_return std::unexpected(member.volume.get_refusal());
}

Task<Status> require_equal_content(VolumeComparer& comparer, std::string_view cause) {
  const LocalVolume& volume = comparer.get_member().volume;
  const Status status = co_await comparer.scan_data(kMaximumGsn, {0, volume.get_size()}, [&](ComparisonSlice slice) {
    return require_equal_slice(comparer, std::move(slice), cause);
  });
  co_return volume.is_refused() ? Status() : status;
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

Task<Status> check_against_recovery_site(HostContext& host, StreamVolume& member, const pb::OpenEpoch::Reply& reply) {
  LocalVolume& volume = member.volume;
  if (!volume.is_refused()) CO_RETURN_IF_ERROR(co_await check_counters(volume, reply.summary()));
  if (volume.is_refused() || !member.is_member()) co_return Status();
  ScanSlots slots;
  VolumeComparer comparer(host, member, slots);
  const pb::VolumeState& state = volume.get_state();
  if (state.is_new_to_stream() && reply.summary().state_counter() != 0) {
    CO_ASSIGN_OR_RETURN(const bool has_data, co_await has_remote_data(comparer.get_remote(), volume.get_size()));
    if (has_data) co_return co_await require_equal_content(comparer, "its state file was missing or damaged");
  } else if (state.must_compare_unmarked_regions() && !find_history_change(state, reply)) {
    TIDEMARK_PROBE("splitter_unmarked_regions_compared");
    co_return co_await require_equal_content(comparer, "it had no recent write to this region");
  }
  co_return Status();
}

}  // namespace tidemark::splitter
