// Makes a production volume equal to one of its images, transferring only the blocks that differ.
#pragma once

#include "splitter/volume_comparer.h"

namespace tidemark::splitter {

struct CopyProgress {
  uint64_t transferred_bytes = 0;
  uint64_t remaining_bytes = 0;  // Of the ranges that are being scanned.
};

// No client may use the volume, and its stream must not be resyncing. Overwritten blocks are marked dirty, so an
// abandoned copy is replicated or compared later. Nothing is durable before the volume is synced.
class ImageCopier {
 public:
  static constexpr uint64_t kVisitorCount = 24;  // For the comparer's ScanSlots; each also transfers its slice.

  ImageCopier(VolumeComparer& comparer, Gsn at, CopyProgress& progress)
      : comparer_(comparer), member_(comparer.get_member()), at_(at), progress_(progress) {}
  ImageCopier(const ImageCopier&) = delete;
  ~ImageCopier() { progress_.remaining_bytes -= remaining_bytes_; }

  Task<Status> copy_range(Extent range);
  Task<Status> copy_volume() { return copy_range({0, member_.volume.get_size()}); }
  // Copies the blocks that may differ between the images at `since` and `until`, or the whole volume if that history
  // has been trimmed.
  Task<Status> copy_changes(Gsn since, Gsn until);

 private:
  void set_remaining_bytes(uint64_t bytes);
  Task<Status> copy_slice(ComparisonSlice slice);
  Task<Status> copy_extents(ExtentSet extents);

  VolumeComparer& comparer_;
  StreamVolume& member_;
  Gsn at_;
  CopyProgress& progress_;
  uint64_t remaining_bytes_ = 0;
};

}  // namespace tidemark::splitter
