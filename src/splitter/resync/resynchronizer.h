// Compares a stream's unverified extents by hash, and sends its dirty blocks as resync records.
#pragma once

#include "splitter/resync/volume_comparer.h"

namespace tidemark::splitter {

// It runs from construction to destruction, during which the writer must be recording. It never delays a client's
// write: the bytes that a client writes during a read are left to that write's own record.
class Resynchronizer {
 public:
  Resynchronizer(HostContext& host, StreamWriter& writer);

  // Sends the data in `extent`, which a growth has just added, and keeps it from clients until then. If that is
  // interrupted, the extent becomes unverified.
  void copy_added_part(StreamVolume& member, Extent extent) { tasks_.spawn(run_added_part_copy(member, extent)); }

  uint64_t get_bytes_per_second();
  // The last error, until a later step succeeds.
  const std::string& get_problem() const { return problem_; }

 private:
  Task<> wait_after_error(Error error);

  Task<> compare_unverified_extents();
  Task<Status> compare_volume(StreamVolume& member);
  Task<Status> compare_slice(VolumeComparer& comparer, ComparisonSlice slice);

  StreamVolume* select_dirty_volume();
  Task<> send_dirty_blocks();
  bool has_room_for_read() const;
  bool should_resync_into_spill() const;
  uint64_t get_read_bytes() const;
  Task<Status> send_blocks(StreamVolume& member, ExtentSet unsent, bool is_remote_zero);
  Task<Status> send_zero_run(StreamVolume& member);

  Task<> run_added_part_copy(StreamVolume& member, Extent extent);
  Task<Status> send_unread_blocks(StreamVolume& member, ExtentSet& unread);

  HostContext& host_;
  StreamWriter& writer_;
  ScanSlots slots_{8};
  size_t next_volume_index_ = 0;
  bool is_sending_zero_run_ = false;
  std::string problem_;
  uint64_t period_bytes_ = 0;
  MonotonicTime period_start_time_;
  uint64_t bytes_per_second_ = 0;
  TaskScope tasks_;
};

}  // namespace tidemark::splitter
