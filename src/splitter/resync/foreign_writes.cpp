#include "splitter/resync/foreign_writes.h"

#include "base/log.h"
#include "splitter/resync/verifier.h"

namespace tidemark::splitter {
namespace {

constexpr Duration kPollInterval = 1s;
// The program is more likely a reader, such as a backup, so its comparisons take at most a tenth of the time.
constexpr int kPausePerComparisonTime = 9;

// After a mismatch, the repair by `verify` makes it true again.
bool needs_comparison(const StreamVolume* member) {
  return member->volume.get_state().has_foreign_writer() && member->mismatched.is_empty();
}

Task<> compare_open_volumes(HostContext& host, StreamWriter& writer) {
  const auto is_suspect = [](const StreamVolume* member) {
    return member->volume.is_open_elsewhere() && !member->volume.get_state().has_foreign_writer();
  };
  for (Duration pause = kPollInterval;;) {
    co_await sleep_for(host.runtime, kPollInterval);
    if (std::ranges::none_of(writer.list_volumes(), is_suspect)) {
      pause = kPollInterval;
      continue;
    }
    const MonotonicTime start_time = host.runtime.get_monotonic_time();
    if (!co_await verify_stream(host, writer)) continue;
    for (StreamVolume* member : writer.list_volumes()) {
      if (is_suspect(member) && !member->mismatched.is_empty()) member->volume.note_foreign_writer();
    }
    const MonotonicTime now = host.runtime.get_monotonic_time();
    pause = std::max(2 * pause, kPausePerComparisonTime * (now - start_time));
    spdlog::info("open_volume_compared stream={:x} pause={}", writer.get_stream_id(), format_duration(pause));
    const MonotonicTime end_time = now + pause;
    while (host.runtime.get_monotonic_time() < end_time && std::ranges::any_of(writer.list_volumes(), is_suspect))
      co_await sleep_for(host.runtime, kPollInterval);
  }
}

}  // namespace

Task<> check_foreign_writes(HostContext& host, StreamWriter& writer) {
  TaskScope scope;
  scope.spawn(compare_open_volumes(host, writer));
  while (true) {
    co_await sleep_for(host.runtime, kPollInterval);
    std::vector<std::pair<StreamVolume*, uint64_t>> write_counts;
    for (StreamVolume* member : writer.list_volumes()) {
      if (needs_comparison(member)) write_counts.emplace_back(member, member->volume.get_foreign_write_count());
    }
    if (write_counts.empty()) continue;
    const MonotonicTime start_time = host.runtime.get_monotonic_time();
    const Result<VerifyResult> result = co_await verify_stream(host, writer);
    for (const auto& [member, write_count] : write_counts) {
      LocalVolume& volume = member->volume;
      if (result && member->is_member() && member->mismatched.is_empty() &&
          volume.get_foreign_write_count() == write_count) {
        volume.get_state().clear_has_foreign_writer();
      }
    }
    // A loop device makes it repeat for as long as that is attached.
    if (result) co_await sleep_for(host.runtime, host.runtime.get_monotonic_time() - start_time);
  }
}

std::string describe_foreign_writes(const StreamVolume& member) {
  const LocalVolume& volume = member.volume;
  if (!volume.get_state().has_foreign_writer()) return "";
  if (member.mismatched.is_empty()) {
    return fmt::format(
        "another program or a loop device has had write access to path={}, so volume={} is being compared with the "
        "recovery copy",
        volume.get_config().path, volume.get_name());
  }
  return fmt::format(
      "another program has written to path={}, and no point has mismatch_bytes={} of volume={}; stop that program, and "
      "run `tidemark verify {}`",
      volume.get_config().path, member.mismatched.get_total_bytes(), volume.get_name(),
      volume.get_state().group().name());
}

}  // namespace tidemark::splitter
