// What may use how much of a recovery disk's last free space. See docs/internals/copies.md.
#pragma once

#include <cstdint>

namespace tidemark {

// As a disk fills, the classes of batches are refused in this order.
enum class SpaceClass : uint8_t {
  kWrites,
  kWatermark,
  kRestoreWatermark,  // Of a group whose rollback, failback or planned failover is running. It needs a last point.
  // Of a rollback that overwrites, and cannot be cancelled. Its revert follows them, so they may use the part of the
  // reserve file that no failover needs.
  kOverwriteWatermark,
  // A new epoch, a revert, or the first watermark of an epoch. Each stream needs a fixed number per failover or
  // restore, so they are never refused, and the reserve file is freed for them.
  kFence,
};

}  // namespace tidemark
