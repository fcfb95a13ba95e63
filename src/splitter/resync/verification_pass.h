// Compares production volumes with every copy, while clients write. It changes neither side.
#pragma once

#include "splitter/resync/volume_comparer.h"

namespace tidemark::splitter {

// Whether the stream's volumes should equal its copies, apart from the writes in flight.
bool is_verifiable(const StreamWriter& writer);

struct SliceVerification {
  uint64_t compared_bytes = 0;
  std::vector<CopyDifferences> copies;
};

// Requires is_verifiable. Blocks that a client writes meanwhile are skipped, so there is no false alarm. It updates the
// volume's `mismatched` and `lost` blocks. A mismatch also sets has_mismatch, which outlasts a restart.
Task<Result<SliceVerification>> verify_slice(VolumeComparer& comparer, ComparisonSlice slice);

// Whether verify_slice may succeed when it is repeated.
bool is_transient_verification_error(const Error& error);

enum class PassScope : uint8_t {
  kAllSlices,
  kSlicesWithLostBlocks,  // For the others, it does not read the volume.
};

// One verification of whole volumes. With `is_paced`, it reads at the highest rate that VerificationPacer permits.
class VerificationPass {
 public:
  using Mismatches = std::map<std::pair<std::string, std::string>, ExtentSet>;  // By volume and appliance.

  VerificationPass(HostContext& host, StreamWriter& writer, std::vector<StreamVolume*> members, PassScope scope,
                   bool is_paced = true);

  // Call it once. It waits a bounded time for a resync to finish and for the recovery site to answer.
  Task<Status> compare_volumes();

  // Holes on both sides count in these three.
  uint64_t get_total_bytes() const { return total_bytes_; }
  uint64_t get_remaining_bytes() const { return total_bytes_ - std::min(total_bytes_, visited_bytes_); }
  uint64_t get_compared_bytes() const { return compared_bytes_; }
  const Mismatches& get_mismatches() const { return mismatches_; }

 private:
  Task<Status> wait_until_verifiable();
  Task<Status> fail_without_progress();
  Task<Status> compare_volume(StreamVolume& member);
  Task<Result<bool>> is_in_scope(const RemoteVolume& remote, const ComparisonSlice& slice);
  Task<Status> compare_slice(VolumeComparer& comparer, ComparisonSlice slice);

  HostContext& host_;
  StreamWriter& writer_;
  std::vector<StreamVolume*> members_;
  PassScope scope_;
  ScanSlots slots_;
  MonotonicTime last_slice_time_;
  uint64_t total_bytes_ = 0;
  uint64_t visited_bytes_ = 0;
  uint64_t compared_bytes_ = 0;
  Mismatches mismatches_;
};

// Runs until it is cancelled. It calls `run_pass` for the volumes that satisfy `is_selected` at once, and then at
// growing intervals for at most a tenth of the time. Each pass is logged as `event_name`.
Task<> verify_repeatedly(HostContext& host, StreamWriter& writer, bool (*is_selected)(const StreamVolume*),
                         std::function<Task<Status>(std::vector<StreamVolume*>)> run_pass, std::string_view event_name);

}  // namespace tidemark::splitter
