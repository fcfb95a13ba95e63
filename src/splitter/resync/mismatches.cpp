#include "splitter/resync/mismatches.h"

#include "io/execution/ticks.h"

namespace tidemark::splitter {
namespace {

constexpr Duration kMismatchesPollInterval = 1s;
constexpr uint64_t kMaximumRecheckBytes = 16 * kMebibyte;

// The end of the last mismatch makes it true again.
bool needs_verification(const StreamVolume* member) {
  return member->volume.get_state().has_foreign_writer() && member->mismatched.is_empty();
}

// The program is more likely a reader, such as a backup.
bool is_only_open_elsewhere(const StreamVolume* member) {
  return member->volume.is_open_elsewhere() && !member->volume.get_state().has_foreign_writer();
}

// A client may have overwritten the blocks. It stops at the first one that still differs, so that costs a single read.
Task<> recheck_mismatches(HostContext& host, StreamVolume& member) {
  ScanSlots slots;
  slots.is_paced = true;
  VolumeComparer comparer(host, member, slots);
  for (uint64_t length = kBlockBytes;
       member.is_member() && !member.mismatched.is_empty() && is_verifiable(member.writer);
       length = std::min(2 * length, kMaximumRecheckBytes)) {
    ComparisonSlice slice{.candidates = member.mismatched.take_prefix(length)};
    member.mismatched.add(slice.candidates);
    slice.span = slice.candidates.get_bounds();
    if (!co_await verify_slice(comparer, slice) || member.mismatched.overlaps(slice.span)) co_return;
  }
}

Task<> verify_suspected_volumes(HostContext& host, StreamWriter& writer, Verifier& verifier) {
  std::vector<StreamVolume*> members;
  std::ranges::copy_if(writer.list_volumes(), std::back_inserter(members), needs_verification);
  if (members.empty()) co_return;
  std::map<VolumeId, uint64_t> write_counts;
  for (const StreamVolume* member : members) write_counts[member->id] = member->volume.get_foreign_write_count();
  const MonotonicTime start_time = host.runtime.get_monotonic_time();
  if (!co_await verifier.run_automatic_pass(members)) co_return;
  for (StreamVolume* member : members) {
    // A mismatch raises the count too.
    if (member->is_member() && member->volume.get_foreign_write_count() == write_counts[member->id]) {
      member->volume.get_state().clear_has_foreign_writer();
      member->volume.get_state().clear_has_mismatch();
    }
  }
  // A loop device makes it repeat for as long as that is attached.
  co_await sleep_for(host.runtime, host.runtime.get_monotonic_time() - start_time);
}

}  // namespace

Task<> track_mismatches(HostContext& host, StreamWriter& writer, Verifier& verifier) {
  TaskScope scope;
  scope.spawn(verify_repeatedly(host, writer, is_only_open_elsewhere,
                                std::bind_front(&Verifier::run_automatic_pass, &verifier), "open_volume_compared"));
  while (true) {
    co_await sleep_until_tick(host.runtime, kMismatchesPollInterval);
    for (StreamVolume* member : std::vector(writer.list_volumes())) {
      if (!member->mismatched.is_empty()) co_await recheck_mismatches(host, *member);
    }
    co_await verify_suspected_volumes(host, writer, verifier);
  }
}

void repair_mismatches(StreamWriter& writer) {
  for (StreamVolume* member : writer.list_volumes()) {
    ExtentSet blocks = std::exchange(member->mismatched, {});
    if (!blocks.is_empty()) member->volume.get_state().clear_has_mismatch();
    blocks.add(std::exchange(member->lost, {}));
    for (const Extent extent : blocks.list_extents()) {
      member->volume.accept_foreign_write(extent);
      writer.mark_dirty(*member, extent, pb::GAP_REASON_VERIFY_MISMATCH);
    }
    if (!blocks.is_empty()) writer.note_unreplicated_content(*member, blocks.get_bounds());
  }
}

std::string describe_mismatches(const StreamVolume& member) {
  const LocalVolume& volume = member.volume;
  if (!volume.get_state().has_foreign_writer()) return "";
  if (member.mismatched.is_empty()) {
    return fmt::format(
        "volume={} is being compared with the recovery copy, because it has differed from it, or another program or a "
        "loop device has had write access to path={}",
        volume.get_name(), volume.get_config().path);
  }
  return fmt::format(
      "volume={0} differs from the recovery copy in mismatch_bytes={1}: another program has written to path={2}, or "
      "its "
      "disk is damaged. Stop any such program. If production is correct, run `tidemark verify {3} --repair`; if it is "
      "damaged, run `tidemark rollback {3} --volume {0} --at latest`",
      volume.get_name(), member.mismatched.get_total_bytes(), volume.get_config().path,
      volume.get_state().group().name());
}

}  // namespace tidemark::splitter
