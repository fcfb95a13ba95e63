// Divides a disk's free space between the logs and the garbage of its copies. It does no I/O. See
// journal/short-disks.md.
#pragma once

#include <cstdint>

#include "io/files/file_system.h"

namespace tidemark {

// Of one copy, or of all copies on a disk. See JournalUsage.
struct SpaceNeeds {
  // Takes the higher working_bytes, and sums the other fields.
  void add_copy(const SpaceNeeds& copy);
  // Sets log_growth_bytes and backlog_reserve_bytes for a log that trimming keeps at `share_bytes`.
  void set_log_size(uint64_t log_bytes, uint64_t share_bytes);

  uint64_t working_bytes = 0;
  uint64_t reclaimable_bytes = 0;
  uint64_t garbage_bytes = 0;
  uint64_t pin_bytes = 0;
  uint64_t awaited_trim_bytes = 0;
  uint64_t stored_bytes = 0;           // Of the log and the layers.
  uint64_t backlog_bytes = 0;          // See TrimBacklog::get_excess_bytes.
  uint64_t trimmed_bytes = 0;          // A sum that decays.
  uint64_t log_growth_bytes = 0;       // What appends can add to the log while trimming waits.
  uint64_t backlog_reserve_bytes = 0;  // The part of the grown log that is backlog.
};

// A trim turns backlog into files of a layer without taking or freeing space, and garbage in those makes compaction
// cheaper. So garbage may take a copy's backlog reserve, and the backlog that slows appends is then smaller by as much.
struct SpaceShare {
  uint64_t available_bytes = 0;      // Of the disk's available space, in proportion to the stored bytes.
  uint64_t spare_bytes = 0;          // See StreamJournal::set_spare_bytes.
  uint64_t missing_bytes = 0;        // Of log_growth_bytes, because other data has taken them.
  uint64_t extra_backlog_bytes = 0;  // By how much the backlogs of all copies may grow beyond their reserves.
};

// `total` includes `copy`, unless that is new. The shares of all copies leave the reserve for pins.
SpaceShare compute_space_share(const DiskSpace& space, const SpaceNeeds& total, const SpaceNeeds& copy);

}  // namespace tidemark
