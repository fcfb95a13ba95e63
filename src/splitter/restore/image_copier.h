// Makes a production volume equal to one of its images, transferring only the blocks that differ.
#pragma once

#include "splitter/resync/volume_comparer.h"

namespace tidemark::splitter {

struct CopyProgress {
  uint64_t transferred_bytes = 0;
  uint64_t remaining_bytes = 0;  // Of the ranges that are being scanned.
};

// One scan's part of CopyProgress::remaining_bytes.
class RemainingBytes {
 public:
  RemainingBytes(CopyProgress& progress, uint64_t bytes) : progress_(progress), bytes_(bytes) {
    progress_.remaining_bytes += bytes;
  }
  RemainingBytes(const RemainingBytes&) = delete;
  ~RemainingBytes() { subtract_bytes(bytes_); }

  void add_bytes(uint64_t bytes) {
    bytes_ += bytes;
    progress_.remaining_bytes += bytes;
  }
  void subtract_bytes(uint64_t bytes) {
    bytes = std::min(bytes, bytes_);
    bytes_ -= bytes;
    progress_.remaining_bytes -= bytes;
  }

 private:
  CopyProgress& progress_;
  uint64_t bytes_;
};

// Returns `error` with the volume and the offset in its message.
std::unexpected<Error> add_error_location(Error error, const LocalVolume& volume, uint64_t offset);

// No client may use the volume, and its stream must not be resyncing. Overwritten blocks are marked dirty, so an
// abandoned copy is replicated or compared later. Nothing is durable before the volume is synced.
//
// Each copy writes to the file's holes last, so it frees space before it allocates any. It overwrites the blocks that
// it cannot read.
class ImageCopier {
 public:
  static constexpr uint64_t kVisitorCount = 24;  // For the comparer's ScanSlots; each also transfers its slice.

  // Replaces LocalVolume::overwrite, and must mark the blocks dirty. The stream may then be resyncing.
  using BlockWriter = std::function<Task<Status>(std::vector<LocalWrite>)>;

  ImageCopier(VolumeComparer& comparer, Gsn at, CopyProgress& progress, BlockWriter write_blocks = nullptr)
      : comparer_(comparer),
        member_(comparer.get_member()),
        at_(at),
        progress_(progress),
        write_blocks_(std::move(write_blocks)) {}

  // For an image that another writer of the stream would change: each read must pass RemoteVolume::require_position
  // before its blocks are written.
  void set_required_position(StreamPosition position) { required_position_ = position; }

  Task<Status> copy_ranges(ExtentSet ranges);
  Task<Status> copy_volume() { return copy_ranges(ExtentSet({0, member_.volume.get_size()})); }
  // Copies `ranges` and the blocks that may differ between the images at `since` and `until`, or the whole volume if
  // that history has been trimmed.
  Task<Status> copy_changes(ExtentSet ranges, Gsn since, Gsn until);
  // For a volume that equals the image at `since`, so that nearly all of the changed blocks differ.
  Task<Status> copy_changes_without_comparison(Gsn since);

 private:
  VolumeComparer::SliceVisitor make_visitor(RemainingBytes& remaining);
  // These two add the differing blocks in holes to `unallocated_blocks_`, and copy the others.
  Task<Status> copy_allocated_ranges(ExtentSet ranges);
  Task<Status> copy_slice(ComparisonSlice slice, RemainingBytes& remaining);
  // Moves the blocks that are known to be in holes from `candidates` to `uncompared_holes_`.
  Task<Status> defer_holes(ExtentSet& candidates);
  Task<Status> copy_unallocated_blocks();
  Task<Status> copy_blocks(ExtentSet blocks);
  Task<Status> copy_extents(ExtentSet extents);
  Task<Status> overwrite_blocks(std::vector<LocalWrite> writes);

  VolumeComparer& comparer_;
  StreamVolume& member_;
  Gsn at_;
  CopyProgress& progress_;
  BlockWriter write_blocks_;
  std::optional<StreamPosition> required_position_;
  ExtentSet unallocated_blocks_;
  ExtentSet uncompared_holes_;  // They differ only where the archived image has data.
  RemainingBytes unallocated_bytes_{progress_, 0};
};

}  // namespace tidemark::splitter
