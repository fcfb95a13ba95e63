// The trim and write-zeroes requests that can explain the zero sectors of one volume's image.
#pragma once

#include <unordered_map>
#include <vector>

#include "check/volume_scan.h"

namespace tools {

// Immutable after construction.
class ZeroIndex {
 public:
  ZeroIndex(const std::string& volume_name, const SectorMap& sectors, const WriteIndex& index);

  // The earliest time at which zeros can have replaced, in `sector`, a write issued at `issue_ns`; or kNever.
  int64_t find_overwrite_time_ns(uint64_t sector, int64_t issue_ns) const;

 private:
  struct Request {
    int64_t acknowledge_ns;
    int64_t issue_ns;
  };

  // Per sector, in descending order of both times. A request whose interval lies within another's is omitted.
  std::unordered_map<uint64_t, std::vector<Request>> requests_by_sector_;
};

}  // namespace tools
