#include "splitter/resync/verification_pass.h"

#include "base/checksum.h"
#include "base/log.h"
#include "base/run_all.h"
#include "io/execution/ticks.h"

namespace tidemark::splitter {
namespace {

constexpr Duration kResyncTimeout = 30s;
constexpr Duration kCommitTimeout = 45s;
// A slice can wait behind those of every other stream, for the disk and for the group's bandwidth limit.
constexpr Duration kSliceTimeout = 10min;
constexpr Duration kResyncPollInterval = 50ms;
constexpr Duration kVerificationPassPollInterval = 1s;
// They hide the round trips between the paced reads. A pass without reads is paced by taking one slice at a time.
constexpr uint64_t kConcurrentSliceCount = 4;
// Each slice has one read in flight at a time, first at the copies and then at the host.
constexpr uint64_t kUnpacedSliceCount = 32;
constexpr int kMaximumAttempts = 5;
constexpr int kPausePerPassTime = 9;
constexpr Duration kMaximumDoubledPause = 1h;

uint64_t get_slice_count(PassScope scope, bool is_paced) {
  if (scope != PassScope::kAllSlices) return 1;
  return is_paced ? kConcurrentSliceCount : kUnpacedSliceCount;
}

bool has_lost_block(const pb::HashExtents::Reply::CopyHashes& copy) {
  for (ByteSpan hashes = to_bytes(copy.hashes()); !hashes.empty(); hashes = hashes.subspan(sizeof(ContentHash))) {
    if (is_all_zeros(hashes.first(sizeof(ContentHash)))) return true;
  }
  return false;
}

void record_differences(StreamVolume& member, const std::vector<CopyDifferences>& copies) {
  for (const CopyDifferences& copy : copies) {
    member.lost.add(copy.lost_extents);
    ExtentSet mismatched = copy.extents;
    mismatched.remove(copy.lost_extents);
    if (mismatched.is_empty()) continue;
    TIDEMARK_PROBE("splitter_verify_mismatch");
    member.mismatched.add(mismatched);
    member.volume.note_foreign_writer(/*has_mismatch=*/true);
  }
}

// Differences are expected if the copies have lost the batches up to `position`, or a restore has begun since.
Task<Status> check_stream_is_unchanged(VolumeComparer& comparer, StreamPosition position) {
  CO_RETURN_IF_ERROR(co_await comparer.get_remote().require_position(position));
  const StreamWriter& writer = comparer.get_member().writer;
  if (writer.is_recording() && writer.get_committed_position().epoch == position.epoch && !writer.is_suspended()) {
    co_return Status();
  }
  co_return make_error(ErrorCode::kUnavailable, "stream={:x} was interrupted during a comparison",
                       writer.get_stream_id());
}

}  // namespace

bool is_verifiable(const StreamWriter& writer) {
  return writer.is_recording() && !writer.is_incomplete() && writer.is_clean() && !writer.is_suspended();
}

bool is_transient_verification_error(const Error& error) {
  return error.code == ErrorCode::kTrimmed || is_retryable(error);
}

// Each write is either committed at the compared GSN, or seen by the watch.
Task<Result<SliceVerification>> verify_slice(VolumeComparer& comparer, ComparisonSlice slice) {
  StreamVolume& member = comparer.get_member();
  if (slice.candidates.is_empty() || !member.is_member()) co_return SliceVerification();
  const VolumeFile::WriteWatch watch(member.volume.get_file(), slice.candidates);
  CO_RETURN_IF_ERROR(co_await member.writer.wait_for_commit());
  const StreamPosition position = member.writer.get_committed_position();
  CO_ASSIGN_OR_RETURN(auto copies,
                      co_await comparer.find_differences_of_every_copy(member.writer.get_committed_gsn(), slice));
  ExtentSet written;
  for (const Extent extent : watch.get_written().list_extents()) written.add(expand_to_blocks(extent));
  slice.candidates.remove(written);
  for (CopyDifferences& copy : copies) {
    copy.extents.remove(written);
    copy.lost_extents.remove(written);
  }
  std::erase_if(copies, [](const CopyDifferences& copy) { return copy.extents.is_empty(); });
  if (!copies.empty()) CO_RETURN_IF_ERROR(co_await check_stream_is_unchanged(comparer, position));
  if (!member.is_member()) co_return SliceVerification();
  const uint64_t known_bytes = member.mismatched.get_total_bytes();
  member.mismatched.remove(slice.candidates);
  member.lost.remove(slice.candidates);
  record_differences(member, copies);
  if (member.mismatched.get_total_bytes() > known_bytes) {
    spdlog::error("verify_mismatch volume={} appliance={} offset={} mismatch_bytes={}", member.volume.get_name(),
                  copies.front().appliance, copies.front().extents.get_first().offset,
                  member.mismatched.get_total_bytes());
  }
  co_return SliceVerification{slice.candidates.get_total_bytes(), std::move(copies)};
}

VerificationPass::VerificationPass(HostContext& host, StreamWriter& writer, std::vector<StreamVolume*> members,
                                   PassScope scope, bool is_paced)
    : host_(host),
      writer_(writer),
      members_(std::move(members)),
      scope_(scope),
      slots_(get_slice_count(scope, is_paced)) {
  slots_.is_paced = is_paced;
  for (const StreamVolume* member : members_) total_bytes_ += member->volume.get_size();
}

Task<Status> VerificationPass::compare_volumes() {
  CO_RETURN_IF_ERROR(co_await wait_until_verifiable());
  last_slice_time_ = host_.runtime.get_monotonic_time();
  std::vector<Task<Status>> tasks;
  tasks.reserve(members_.size());
  for (StreamVolume* member : members_) tasks.push_back(compare_volume(*member));
  co_return co_await wait_for_first(run_all(std::move(tasks)), fail_without_progress());
}

Task<Status> VerificationPass::wait_until_verifiable() {
  const MonotonicTime deadline = host_.runtime.get_monotonic_time() + kResyncTimeout;
  while (!is_verifiable(writer_)) {
    if (host_.runtime.get_monotonic_time() >= deadline || writer_.is_paused() || writer_.is_suspended()) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "host={} has blocks that are not replicated yet; verify when the group is replicating",
                           host_.config.name);
    }
    co_await sleep_for(host_.runtime, kResyncPollInterval);
  }
  co_return Status();
}

// Even an idle stream commits watermarks, unless it is paused.
Task<Status> VerificationPass::fail_without_progress() {
  StreamPosition position = writer_.get_committed_position();
  MonotonicTime commit_time = last_slice_time_;
  while (true) {
    co_await sleep_for(host_.runtime, kVerificationPassPollInterval);
    const MonotonicTime now = host_.runtime.get_monotonic_time();
    if (position != writer_.get_committed_position()) commit_time = now;
    position = writer_.get_committed_position();
    if (now >= std::max(commit_time, last_slice_time_) + kCommitTimeout || now >= last_slice_time_ + kSliceTimeout) {
      co_return make_error(
          ErrorCode::kFailedPrecondition,
          "host={} has compared no block for {}, because the recovery site or a volume does not answer",
          host_.config.name, format_duration(now - last_slice_time_));
    }
  }
}

Task<Status> VerificationPass::compare_volume(StreamVolume& member) {
  if (!member.is_member()) co_return Status();
  VolumeComparer comparer(host_, member, slots_);
  const Status status =
      co_await comparer.scan_data(kMaximumGsn, {0, member.volume.get_size()},
                                  [&](ComparisonSlice slice) { return compare_slice(comparer, std::move(slice)); });
  if (status && member.is_member() && scope_ == PassScope::kAllSlices) {
    member.volume.get_state().set_verified_time_us(to_microseconds(host_.runtime.get_wall_time()));
  }
  co_return status;
}

Task<Result<bool>> VerificationPass::is_in_scope(const RemoteVolume& remote, const ComparisonSlice& slice) {
  if (scope_ == PassScope::kAllSlices || slice.candidates.is_empty()) co_return !slice.candidates.is_empty();
  CO_ASSIGN_OR_RETURN(const auto reply, co_await remote.hash_blocks(kMaximumGsn, slice.candidates.list_extents(),
                                                                    /*from_every_copy=*/true, slots_.hash_window));
  co_return std::ranges::any_of(reply.copies(), has_lost_block);
}

Task<Status> VerificationPass::compare_slice(VolumeComparer& comparer, ComparisonSlice slice) {
  CO_ASSIGN_OR_RETURN(const bool should_verify, co_await is_in_scope(comparer.get_remote(), slice));
  Result<SliceVerification> result;
  for (int attempt = 0; attempt < kMaximumAttempts && should_verify; ++attempt) {
    CO_RETURN_IF_ERROR(co_await wait_until_verifiable());
    result = co_await verify_slice(comparer, slice);
    if (result || !is_transient_verification_error(result.error())) break;
  }
  last_slice_time_ = host_.runtime.get_monotonic_time();
  CO_RETURN_IF_ERROR(result);
  visited_bytes_ += slice.span.length;
  compared_bytes_ += slice.span.length - slice.candidates.get_total_bytes() + result->compared_bytes;
  for (const CopyDifferences& copy : result->copies) {
    mismatches_[{comparer.get_member().volume.get_name(), copy.appliance}].add(copy.extents);
  }
  co_return Status();
}

Task<> verify_repeatedly(HostContext& host, StreamWriter& writer, bool (*is_selected)(const StreamVolume*),
                         std::function<Task<Status>(std::vector<StreamVolume*>)> run_pass,
                         std::string_view event_name) {
  Duration pause = kVerificationPassPollInterval;
  MonotonicTime next_pass_time = MonotonicTime::min();
  while (true) {
    co_await sleep_until_tick(host.runtime, kVerificationPassPollInterval);
    std::vector<StreamVolume*> members;
    std::ranges::copy_if(writer.list_volumes(), std::back_inserter(members), is_selected);
    if (members.empty()) {
      pause = kVerificationPassPollInterval;
      next_pass_time = MonotonicTime::min();
      continue;
    }
    const MonotonicTime start_time = host.runtime.get_monotonic_time();
    if (start_time < next_pass_time || !is_verifiable(writer)) continue;
    const Status status = co_await run_pass(std::move(members));
    const MonotonicTime now = host.runtime.get_monotonic_time();
    if (status) {
      pause = std::min(2 * pause, kMaximumDoubledPause);
      spdlog::info("{} stream={:x}", event_name, writer.get_stream_id());
    }
    next_pass_time = now + std::max(pause, kPausePerPassTime * (now - start_time));
  }
}

}  // namespace tidemark::splitter
