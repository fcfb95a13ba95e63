#include "splitter/resync/verifier.h"

#include "base/log.h"
#include "base/run_all.h"

namespace tidemark::splitter {
namespace {

constexpr Duration kResyncTimeout = 30s;
constexpr Duration kProgressTimeout = 45s;
constexpr Duration kPollInterval = 50ms;
constexpr int kMaximumAttempts = 5;

class StreamVerifier {
 public:
  StreamVerifier(HostContext& host, StreamWriter& writer)
      : host_(host), writer_(writer), last_progress_time_(host.runtime.get_monotonic_time()) {}

  Task<Result<VerifyResult>> run() {
    CO_RETURN_IF_ERROR(co_await wait_until_comparable());
    CO_RETURN_IF_ERROR(co_await wait_for_first(verify_volumes(), fail_without_progress()));
    VerifyResult result{.compared_bytes = compared_bytes_};
    for (StreamVolume* member : writer_.list_volumes()) member->mismatched = {};
    for (const auto& [key, mismatch] : mismatches_) {
      TIDEMARK_PROBE("splitter_verify_mismatch");
      const std::string& volume_name = mismatch.member->volume.get_name();
      spdlog::error("verify_mismatch volume={} appliance={} mismatch_bytes={}", volume_name, key.second,
                    mismatch.extents.get_total_bytes());
      for (const Extent extent : mismatch.extents.list_extents()) {
        result.mismatches.push_back({volume_name, key.second, extent});
      }
      mismatch.member->mismatched.add(mismatch.extents);
    }
    co_return result;
  }

 private:
  struct CopyMismatch {
    StreamVolume* member = nullptr;
    ExtentSet extents;
  };

  Task<Status> wait_until_comparable() {
    const MonotonicTime deadline = host_.runtime.get_monotonic_time() + kResyncTimeout;
    while (!writer_.is_recording() || writer_.is_incomplete() || !writer_.is_clean() || writer_.is_suspended()) {
      if (host_.runtime.get_monotonic_time() >= deadline || writer_.is_paused() || writer_.is_suspended()) {
        co_return make_error(ErrorCode::kFailedPrecondition,
                             "host={} has blocks that are not replicated yet; verify when the group is replicating",
                             host_.config.name);
      }
      co_await sleep_for(host_.runtime, kPollInterval);
      last_progress_time_ = host_.runtime.get_monotonic_time();
    }
    co_return Status();
  }

  Task<Status> fail_without_progress() {
    while (host_.runtime.get_monotonic_time() < last_progress_time_ + kProgressTimeout) {
      co_await sleep_for(host_.runtime, last_progress_time_ + kProgressTimeout - host_.runtime.get_monotonic_time());
    }
    co_return make_error(ErrorCode::kFailedPrecondition, "the recovery site did not answer host={} within {}",
                         host_.config.name, format_duration(kProgressTimeout));
  }

  Task<Status> verify_volumes() {
    std::vector<Task<Status>> tasks;
    for (StreamVolume* member : writer_.list_volumes()) tasks.push_back(verify_volume(*member));
    return run_all(std::move(tasks));
  }

  Task<Status> verify_volume(StreamVolume& member) {
    VolumeComparer comparer(host_, member, slots_);
    co_return co_await comparer.scan_data(kMaximumGsn, {0, member.volume.get_size()}, [&](ComparisonSlice slice) {
      return verify_slice_with_retries(comparer, std::move(slice));
    });
  }

  Task<Status> verify_slice_with_retries(VolumeComparer& comparer, ComparisonSlice slice) {
    compared_bytes_ += slice.span.length - slice.candidates.get_total_bytes();
    for (int attempt = 1; !slice.candidates.is_empty(); ++attempt) {
      const Status status = co_await verify_slice(comparer, slice);
      last_progress_time_ = host_.runtime.get_monotonic_time();
      const bool is_transient =
          has_error_code(status, ErrorCode::kTrimmed) || (!status && is_retryable(status.error()));
      if (!is_transient || attempt == kMaximumAttempts) co_return status;
    }
    co_return Status();
  }

  // Each write is either committed at the compared GSN, or seen by the watch.
  Task<Status> verify_slice(VolumeComparer& comparer, const ComparisonSlice& slice) {
    StreamVolume& member = comparer.get_member();
    CO_RETURN_IF_ERROR(co_await wait_until_comparable());
    const VolumeFile::WriteWatch watch(member.volume.get_file(), slice.candidates);
    CO_RETURN_IF_ERROR(co_await writer_.wait_for_commit());
    CO_ASSIGN_OR_RETURN(auto copies,
                        co_await comparer.find_differences_of_every_copy(writer_.get_committed_gsn(), slice));
    if (!member.is_member()) co_return Status();
    ExtentSet compared = slice.candidates;
    for (const Extent written : watch.get_written().list_extents()) {
      compared.remove(expand_to_blocks(written));
      for (CopyDifferences& copy : copies) copy.extents.remove(expand_to_blocks(written));
    }
    compared_bytes_ += compared.get_total_bytes();
    for (const CopyDifferences& copy : copies) {
      if (copy.extents.is_empty()) continue;
      CopyMismatch& mismatch = mismatches_[{member.id, copy.appliance}];
      mismatch.member = &member;
      mismatch.extents.add(copy.extents);
    }
    co_return Status();
  }

  HostContext& host_;
  StreamWriter& writer_;
  ScanSlots slots_;
  MonotonicTime last_progress_time_;
  uint64_t compared_bytes_ = 0;
  std::map<std::pair<VolumeId, std::string>, CopyMismatch> mismatches_;  // By volume and appliance.
};

}  // namespace

Task<Result<VerifyResult>> verify_stream(HostContext& host, StreamWriter& writer) {
  StreamVerifier verifier(host, writer);
  co_return co_await verifier.run();
}

void repair_mismatches(StreamWriter& writer) {
  for (StreamVolume* member : writer.list_volumes()) {
    for (const Extent extent : member->mismatched.list_extents()) {
      member->volume.accept_foreign_write(extent);
      writer.mark_dirty(*member, extent, pb::GAP_REASON_VERIFY_MISMATCH);
    }
    if (!member->mismatched.is_empty()) writer.note_unreplicated_content(*member, member->mismatched.get_bounds());
    member->mismatched = {};
  }
}

}  // namespace tidemark::splitter
