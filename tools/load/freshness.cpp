#include "load/freshness.h"

namespace tools {

void FreshnessTracker::add_acknowledged_write(const WriteRecord& record, uint64_t first_sector) {
  const uint64_t end_sector = first_sector + uint64_t{record.sector_count};
  if (end_sector > latest_writes_.size()) latest_writes_.resize(end_sector);
  const Interval write{record.issue_ns, record.acknowledge_ns};
  for (uint64_t sector = first_sector; sector < end_sector; ++sector) {
    if (write.issue_ns > latest_writes_[sector].issue_ns) latest_writes_[sector] = write;
  }
}

bool FreshnessTracker::is_replaced(uint64_t sector, int64_t acknowledge_ns, int64_t read_ns) const {
  if (sector >= latest_writes_.size()) return false;
  return acknowledge_ns < latest_writes_[sector].issue_ns && latest_writes_[sector].acknowledge_ns < read_ns;
}

}  // namespace tools
