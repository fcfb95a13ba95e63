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

  // The earliest time at which zeros can have replaced `write` in `sector`; or kNever.
  int64_t find_overwrite_time_ns(uint64_t sector, const Write& write) const;

 private:
  struct Request {
    int64_t acknowledge_ns;
    int64_t issue_ns;
  };

  // The acknowledged requests, in descending order of both times. One whose interval lies within another's is omitted.
  std::unordered_map<uint64_t, std::vector<Request>> requests_by_sector_;
  std::unordered_map<uint64_t, std::vector<Write>> unanswered_requests_by_sector_;
};

}  // namespace tools
