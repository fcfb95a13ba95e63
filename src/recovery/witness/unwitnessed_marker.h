// A file in a copy's directory that exists while its primary has acknowledged writes that no witness or checkpoint
// has. After a power loss, nothing shows whether the disks have kept those. See
// journal/bugs/unwitnessed_loss_is_silent.md.
#pragma once

#include <string>

#include "base/synchronization.h"
#include "io/execution/runtime.h"
#include "protocol/gsn.h"
#include "recovery/copy.pb.h"

namespace tidemark {

// Runtime thread only. A failure of the disk is logged, and delays no acknowledgement.
class UnwitnessedMarker {
 public:
  explicit UnwitnessedMarker(Runtime& runtime) : runtime_(runtime) {}

  // `commit_marker_view` is the view in the stream's CommitMarker, which is exact until the machine restarts.
  Task<> open(std::string copy_directory, uint64_t commit_marker_view);
  // Precedes each acknowledgement of `progress` without a record. Only the first one in a view waits for the disk.
  Task<> record_acknowledgement(pb::CopyProgress progress);
  // Precedes a restart after `view`, one of whose witnesses has lost its record.
  Task<> record_empty_witness(uint64_t view);
  // Removes the file if `checkpoint` has every recorded acknowledgement.
  Task<> remove_if_witnessed(pb::CopyProgress checkpoint);

  // Whether the view `restart_view` began from disks that may lack acknowledged writes.
  bool is_restart_unverified(uint64_t restart_view) const { return has_rebooted_ && restart_view > stored_view_; }
  // Call it once the copy is known to have every acknowledged write.
  void confirm_disk() { has_rebooted_ = false; }

 private:
  Task<> write_file(uint64_t view);

  Runtime& runtime_;
  std::string path_;
  uint64_t stored_view_ = 0;                                  // 0 without the file.
  bool has_rebooted_ = false;                                 // Since the file was written.
  std::pair<uint64_t, StreamPosition> last_acknowledgement_;  // Its view and position.
  Semaphore file_mutex_;
};

}  // namespace tidemark
