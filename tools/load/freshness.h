// Detects reads that return data which an acknowledged write had already replaced.
#pragma once

#include <cstdint>
#include <vector>

#include "common/history.h"

namespace tools {

// The acknowledged writes of one volume, in 16 bytes per sector of the packed working set. Used by one thread.
class FreshnessTracker {
 public:
  void add_acknowledged_write(const WriteRecord& record, uint64_t first_sector);

  // Whether a read issued at or after `read_ns` must not find, in `sector`, data acknowledged at `acknowledge_ns`.
  bool is_replaced(uint64_t sector, int64_t acknowledge_ns, int64_t read_ns) const;

 private:
  struct Interval {
    int64_t issue_ns = 0;
    int64_t acknowledge_ns = 0;
  };

  std::vector<Interval> latest_writes_;  // Per sector, the acknowledged write that was issued last.
};

}  // namespace tools
