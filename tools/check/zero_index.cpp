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
      std::vector<Request>& requests = requests_by_sector_[sector];
      if (requests.empty() || write.issue_ns < requests.back().issue_ns) {
        requests.push_back({write.acknowledge_ns, write.issue_ns});
      }
    }
  }
}

int64_t ZeroIndex::find_overwrite_time_ns(uint64_t sector, int64_t issue_ns) const {
  const auto entry = requests_by_sector_.find(sector);
  if (entry == requests_by_sector_.end()) return kNever;
  const auto end = std::ranges::upper_bound(entry->second, issue_ns, std::greater(), &Request::acknowledge_ns);
  return end == entry->second.begin() ? kNever : std::prev(end)->issue_ns;
}

}  // namespace tools
