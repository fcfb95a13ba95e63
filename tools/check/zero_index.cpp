#include "check/zero_index.h"

#include <algorithm>

namespace tools {

ZeroIndex::ZeroIndex(const std::string& volume_name, const SectorMap& sectors, const WriteIndex& index) {
  std::vector<Write> writes;
  for (const WriteNumber number : index.get_zero_writes(volume_name)) writes.push_back(index.get_write(number));
  std::ranges::sort(writes, std::greater(), &Write::acknowledge_ns);
  for (const Write& write : writes) {
    for (uint64_t sector = write.first_sector; sector < std::min(write.end_sector, sectors.is_zero.size()); ++sector) {
      if (!sectors.is_zero[sector]) continue;
      if (write.acknowledge_ns == kNever) {
        unanswered_requests_by_sector_[sector].push_back(write);
        continue;
      }
      std::vector<Request>& requests = requests_by_sector_[sector];
      if (requests.empty() || write.issue_ns < requests.back().issue_ns) {
        requests.push_back({write.acknowledge_ns, write.issue_ns});
      }
    }
  }
}

int64_t ZeroIndex::find_overwrite_time_ns(uint64_t sector, const Write& write) const {
  int64_t time_ns = kNever;
  if (const auto entry = requests_by_sector_.find(sector); entry != requests_by_sector_.end()) {
    const auto end = std::ranges::upper_bound(entry->second, write.issue_ns, std::greater(), &Request::acknowledge_ns);
    if (end != entry->second.begin()) time_ns = std::prev(end)->issue_ns;
  }
  if (const auto entry = unanswered_requests_by_sector_.find(sector); entry != unanswered_requests_by_sector_.end()) {
    for (const Write& request : entry->second) {
      if (!request.must_precede(write)) time_ns = std::min(time_ns, request.issue_ns);
    }
  }
  return time_ns;
}

}  // namespace tools
