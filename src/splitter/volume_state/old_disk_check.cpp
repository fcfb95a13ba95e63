#include "splitter/volume_state/old_disk_check.h"

#include "base/checksum.h"
#include "base/log.h"
#include "base/run_all.h"
#include "protocol/stream_summary.h"
#include "splitter/restore/image_copier.h"
#include "splitter/volume_state/replaced_blocks.h"

namespace tidemark::splitter {
namespace {

// A volume whose pending comparison ends within this time is refused before anything is replicated from it.
constexpr Duration kInitialComparisonTimeout = 1s;
constexpr uint64_t kMaximumInitialComparisonBytes = 1024 * kMebibyte;
constexpr size_t kConcurrentBlockCheckCount = 64;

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
  volume.get_trust().refuse_difference(
      fmt::format("{}, and it differs from the recovery copy at offset={}", cause, missing_write.extent.offset));
  volume.get_evidence().note_missing_write(missing_write);
  volume.log_refusal();
  return volume.get_store().persist_state();
}

// Compares bytes, because a client may have written a part of the block, or the recovery site may have lost it.
Task<Status> check_block(VolumeComparer& comparer, const ContentCheck& check, Extent block) {
  StreamVolume& member = comparer.get_member();
  const auto writes = co_await comparer.get_remote().read(check.at, ExtentSet(block));
  CO_RETURN_IF_ERROR(co_await comparer.get_remote().require_position(check.position));
  if (has_error_code(writes, ErrorCode::kLostData)) co_return Status();
  CO_RETURN_IF_ERROR(writes);
  CO_ASSIGN_OR_RETURN(const Buffer local_data,
                      co_await member.volume.get_file().read_extents({block}, ReadCaching::kBypass));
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
                                   std::string_view cause, Gsn at = kMaximumGsn) {
  StreamVolume& member = comparer.get_member();
  // A new state marks every region, and none is known to be allowed to differ.
  if (member.volume.get_trust().get_baseline() != TrustState::kNew) slice.candidates.remove(member.unverified);
  const VolumeFile::WriteWatch watch(member.volume.get_file(), slice.candidates);
  co_return co_await check_slice(comparer, {position, watch, cause, at}, slice);
}

Task<Status> check_unmarked_regions(VolumeComparer& comparer, StreamPosition position, std::string_view cause,
                                    Gsn at = kMaximumGsn) {
  StreamVolume& member = comparer.get_member();
  LocalVolume& volume = member.volume;
  const Status status = co_await comparer.scan_data(at, {0, volume.get_size()}, [&](ComparisonSlice slice) {
    return check_unmarked_blocks(comparer, std::move(slice), position, cause, at);
  });
  if (volume.is_refused() || !member.is_member()) co_return Status();
  CO_RETURN_IF_ERROR(status);
  if (volume.get_trust().get_baseline() != TrustState::kNew) volume.get_trust().finish_comparison();
  co_return Status();
}

// The resync will replace the failed-over writes, so the image from before the failover applies.
Task<Status> check_against_last_production_image(VolumeComparer& comparer, pb::StreamSummary summary) {
  LocalVolume& volume = comparer.get_member().volume;
  // Summaries that version 0.3.0 stored lack the field.
  if (summary.state_epoch() == 0) summary.set_state_epoch(get_generation_base(volume.get_state().generation()));
  const Status status = co_await check_unmarked_regions(comparer, from_proto(summary.position()), kUnmarkedRegionCause,
                                                        get_production_end_gsn(summary));
  if (!has_error_code(status, ErrorCode::kTrimmed)) co_return status;
  volume.get_trust().refuse("it needs a comparison with its image from before the failover, which was trimmed");
  volume.log_refusal();
  co_return Status();
}

Task<Status> check_sent_blocks(VolumeComparer& comparer, ContentCheck check, ComparisonSlice slice,
                               const ExtentSet& unsent) {
  slice.candidates.remove(unsent);
  co_return co_await check_slice(comparer, check, slice);
}

bool needs_initial_comparison(const LocalVolume& volume) {
  return volume.get_trust().get_baseline() == TrustState::kProvisional &&
         volume.get_state().trust().comparison().compared_bytes() == 0 &&
         volume.get_size() <= kMaximumInitialComparisonBytes;
}

Task<Status> check_content(Runtime& runtime, VolumeComparer& comparer, const pb::OpenEpoch::Reply& reply) {
  const LocalVolume& volume = comparer.get_member().volume;
  const TrustState baseline = volume.get_trust().get_baseline();
  const StreamPosition position = from_proto(reply.summary().position());
  if (baseline == TrustState::kNew) {
    if (reply.summary().state_counter() == 0) co_return Status();
    CO_ASSIGN_OR_RETURN(const bool has_data, co_await has_remote_data(comparer.get_remote(), volume.get_size()));
    if (!has_data && reply.summary().ranges().empty()) co_return Status();
    co_return co_await check_unmarked_regions(comparer, position, "its state file was missing or damaged");
  }
  if (baseline == TrustState::kKnown) co_return Status();
  if (const std::optional<pb::GapReason> change = volume.get_trust().find_history_change(reply)) {
    if (change != pb::GAP_REASON_FAILBACK) co_return Status();
    co_return co_await check_against_last_production_image(comparer, reply.summary());
  }
  Task<Status> comparison = check_unmarked_regions(comparer, position, kUnmarkedRegionCause);
  if (baseline == TrustState::kUnknown) {
    TIDEMARK_PROBE("splitter_unmarked_regions_compared");
    co_return co_await std::move(comparison);
  }
  if (!needs_initial_comparison(volume)) co_return Status();
  // After a timeout or an error, the background comparison decides.
  std::ignore = co_await run_with_timeout(runtime, kInitialComparisonTimeout, std::move(comparison));
  co_return Status();
}

// Returns the GSN of the last consistent image that the host has produced. The summary must have a sync session.
Gsn get_repair_gsn(const pb::StreamSummary& summary) {
  const Gsn production_end_gsn = get_production_end_gsn(summary);
  if (get_consistent_gsn(summary) < production_end_gsn) return get_read_gsn(summary, get_consistent_gsn(summary));
  const Gsn session_end = from_proto(summary.sync_sessions().rbegin()->end());
  return from_proto(summary.state_write_gsn()) <= session_end ? production_end_gsn : session_end;
}

// Refuses the volume, and returns the refusal, if `slice` differs from the image at `at`.
Task<Status> check_slice_for_foreign_writes(VolumeComparer& comparer, Gsn at, StreamPosition position,
                                            ComparisonSlice slice) {
  const StreamVolume& member = comparer.get_member();
  const Result<ExtentSet> differences = co_await comparer.find_differences(at, slice);
  // The repair would overwrite all of a slice that has an unreadable block.
  if (!has_error_code(differences, ErrorCode::kIoError)) CO_RETURN_IF_ERROR(differences);
  const ExtentSet& blocks = differences ? *differences : slice.candidates;
  if (blocks.is_empty()) co_return Status();
  CO_RETURN_IF_ERROR(co_await comparer.get_remote().require_position(position));
  if (!member.is_member()) co_return Status();
  if (!member.volume.is_refused()) {
    member.volume.get_trust().refuse(
        fmt::format("another program may have written to it before the restart, and it differs from the recovery copy "
                    "at offset={}",
                    blocks.get_first().offset));
    member.volume.log_refusal();
  }
  co_return std::unexpected(member.volume.get_refusal());
}

// Without the write log, `extents` are whole regions, in which a foreign write is indistinguishable from an
// unacknowledged one. After a reported mismatch, only the operator can choose the correct side.
Task<Status> check_for_foreign_writes(VolumeComparer& comparer, Gsn at, StreamPosition position, ExtentSet extents) {
  const pb::VolumeState& state = comparer.get_member().volume.get_state();
  if (!state.has_mismatch() || !state.trust().has_unconfirmed_marks() || extents.is_empty()) co_return Status();
  co_return co_await comparer.scan_ranges(at, std::move(extents), [&](ComparisonSlice slice) {
    return check_slice_for_foreign_writes(comparer, at, position, std::move(slice));
  });
}

// The stream holds every acknowledged write, so a difference is a write that no client has seen, the content of an old
// disk, or a foreign write.
Task<Status> repair_marked_regions(VolumeComparer& comparer, const pb::StreamSummary& summary) {
  TIDEMARK_PROBE("splitter_marked_regions_repaired");
  StreamVolume& member = comparer.get_member();
  const Gsn read_gsn = get_repair_gsn(summary);
  const ExtentSet extents = member.volume.get_trust().get_repair_extents(member.unverified, summary);
  CopyProgress progress;
  ImageCopier copier(comparer, read_gsn, progress);
  copier.set_required_position(from_proto(summary.position()));
  const bool covers_every_mark = extents.get_total_bytes() == member.unverified.get_total_bytes();
  Status status = co_await check_for_foreign_writes(comparer, read_gsn, from_proto(summary.position()), extents);
  if (member.volume.is_refused()) co_return co_await member.volume.get_store().persist_state();
  if (status) status = co_await copier.copy_ranges(extents);
  CO_RETURN_IF_ERROR(co_await comparer.get_remote().require_position(from_proto(summary.position())));
  // Only the volume has what the recovery site has lost.
  if (has_error_code(status, ErrorCode::kLostData) || has_error_code(status, ErrorCode::kTrimmed)) {
    co_return Status();
  }
  CO_RETURN_IF_ERROR(status);
  CO_RETURN_IF_ERROR(co_await member.volume.get_file().sync());
  member.dirty.clear();  // Only the copy has written, and its blocks are unverified too.
  if (covers_every_mark) note_repaired_cache_loss(member.volume.get_state());
  if (read_gsn == kMaximumGsn) member.unverified.remove(extents);
  spdlog::info("volume_repaired volume={} transferred_bytes={}", member.volume.get_name(), progress.transferred_bytes);
  co_return Status();
}

}  // namespace

Task<Status> check_slice(VolumeComparer& comparer, ContentCheck check, const ComparisonSlice& slice) {
  const LocalVolume& volume = comparer.get_member().volume;
  CO_ASSIGN_OR_RETURN(ExtentSet differences, co_await comparer.find_differences(check.at, slice));
  differences.remove(check.watch.get_written());
  while (!differences.is_empty() && !volume.is_refused()) {
    std::vector<Task<Status>> checks;
    while (!differences.is_empty() && checks.size() < kConcurrentBlockCheckCount) {
      const uint64_t offset = round_down(differences.get_first().offset, kBlockBytes);
      const Extent block{offset, std::min(kBlockBytes, slice.span.get_end() - offset)};
      differences.remove(block);
      if (!comparer.get_member().dirty.contains(offset)) checks.push_back(check_block(comparer, check, block));
    }
    CO_RETURN_IF_ERROR(co_await run_all(std::move(checks)));
  }
  if (volume.is_refused()) co_return std::unexpected(volume.get_refusal());
  co_return Status();
}

Task<Status> check_recorded_volume(HostContext& host, StreamVolume& member, ScanSlots& slots, StreamPosition position) {
  LocalVolume& volume = member.volume;
  if (!needs_initial_comparison(volume)) co_return Status();
  const Extent whole{0, volume.get_size()};
  const VolumeFile::WriteWatch watch(volume.get_file(), ExtentSet(whole));
  const ExtentSet uncommitted = volume.get_file().get_write_log().list_uncommitted_extents().value_or(
      volume.get_store().get_intents().get_marked_extents());
  ExtentSet unsent;
  for (const Extent extent : uncommitted.list_extents()) unsent.add(expand_to_blocks(extent));
  VolumeComparer comparer(host, member, slots);
  const auto visitor = [&](ComparisonSlice slice) {
    return check_sent_blocks(comparer, {position, watch, kUnmarkedRegionCause}, std::move(slice), unsent);
  };
  std::ignore = co_await run_with_timeout(host.runtime, kInitialComparisonTimeout,
                                          comparer.scan_data(kMaximumGsn, whole, visitor));
  if (volume.is_refused()) co_return std::unexpected(volume.get_refusal());
  co_return Status();
}

Task<Status> check_against_recovery_site(HostContext& host, StreamVolume& member, ScanSlots& slots,
                                         const pb::OpenEpoch::Reply& reply, pb::StreamSummary expected_summary) {
  LocalVolume& volume = member.volume;
  VolumeTrust& trust = volume.get_trust();
  if (volume.is_refused() || !member.is_member()) co_return Status();
  trust.check_epoch(expected_summary, volume.get_file().get_write_log().get_sent_gsn());
  volume.log_refusal();
  if (volume.is_refused()) co_return co_await volume.get_store().persist_state();
  VolumeComparer comparer(host, member, slots);
  if (trust.is_awaiting_repair()) comparer.set_unmetered();
  CO_RETURN_IF_ERROR(co_await check_content(host.runtime, comparer, reply));
  // The next comparison skips the marked regions, which are all of a new state's. A blank disk must not pass then.
  if (member.is_member() && trust.get_state() == TrustState::kNew && !volume.is_refused()) {
    CO_RETURN_IF_ERROR(co_await volume.get_evidence().finish_fingerprints());
  }
  if (trust.is_repairable(reply)) CO_RETURN_IF_ERROR(co_await repair_marked_regions(comparer, reply.summary()));
  trust.finish_repair();
  host.changed.notify_all();
  co_return Status();
}

}  // namespace tidemark::splitter
