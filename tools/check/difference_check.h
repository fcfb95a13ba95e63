// Compares the difference between two images with the writes that `point writes` lists between their points.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "check/volume_scan.h"

namespace tools {

class DifferenceCheck {
 public:
  // Uses the entries of `listing` that follow `previous_point`, up to and including `point`.
  DifferenceCheck(const nlohmann::json& listing, const std::string& previous_point, const std::string& point,
                  const WriteIndex& index, ViolationLog& violations);

  size_t get_listed_count() const { return listed_count_; }

  // A sector must have changed exactly if a listed write covers it, and must then hold a recorded write with the
  // offset and length of the last such entry. Only a trim or write-zeroes request may leave it unchanged. Thread-safe.
  void compare_volume(const std::string& name, const SectorMap& previous, const SectorMap& current) const;

 private:
  struct ListedWrite {
    std::string point;
    uint64_t first_sector = 0;
    uint64_t end_sector = 0;
  };

  const WriteIndex& index_;
  ViolationLog& violations_;
  std::map<std::string, std::vector<ListedWrite>> writes_by_volume_;
  size_t listed_count_ = 0;
};

}  // namespace tools
