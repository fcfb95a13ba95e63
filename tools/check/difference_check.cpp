#include "check/difference_check.h"

#include <algorithm>
#include <set>
#include <sstream>

namespace tools {
namespace {

std::pair<uint64_t, uint64_t> parse_point(const std::string& text) {
  std::istringstream stream(text);
  std::pair<uint64_t, uint64_t> point;
  char separator = 0;
  if (!(stream >> point.first >> separator >> point.second) || separator != '.') {
    throw_error("point=\"{}\" is not of the form TERM.INDEX", text);
  }
  return point;
}

}  // namespace

DifferenceCheck::DifferenceCheck(const nlohmann::json& listing, const std::string& previous_point,
                                 const std::string& point, const WriteIndex& index, ViolationLog& violations)
    : index_(index), violations_(violations) {
  for (const auto& entry : listing.at("writes")) {
    const std::string write_point = entry.at("point");
    const auto parsed_point = parse_point(write_point);
    if (parsed_point <= parse_point(previous_point) || parsed_point > parse_point(point)) continue;
    if (!index.get_working_set().contains_offset(entry.at("offset"))) continue;
    const uint64_t offset = index.get_working_set().pack_offset(entry.at("offset"));
    const uint64_t length = entry.at("length");
    writes_by_volume_[entry.at("volume")].push_back(
        {write_point, offset / kSectorBytes, (offset + length + kSectorBytes - 1) / kSectorBytes});
    ++listed_count_;
  }
}

void DifferenceCheck::compare_volume(const std::string& name, const SectorMap& previous,
                                     const SectorMap& current) const {
  const size_t sector_count = current.holders.size();
  if (previous.holders.size() != sector_count) throw_error("volume={} has different sizes in the two images", name);
  std::vector<const ListedWrite*> last_writes(sector_count);
  if (const auto entry = writes_by_volume_.find(name); entry != writes_by_volume_.end()) {
    for (const ListedWrite& listed : entry->second) {
      if (listed.end_sector > sector_count) throw_error("the write at point={} exceeds volume={}", listed.point, name);
      std::fill(last_writes.begin() + listed.first_sector, last_writes.begin() + listed.end_sector, &listed);
    }
  }
  std::set<std::pair<uint64_t, uint64_t>> zeroed_extents;
  for (const WriteNumber number : index_.get_zero_writes(name)) {
    const Write write = index_.get_write(number);
    zeroed_extents.emplace(write.first_sector, write.end_sector);
  }
  for (uint64_t sector = 0; sector < sector_count; ++sector) {
    const ListedWrite* listed = last_writes[sector];
    const bool has_changed = previous.holders[sector] != current.holders[sector];
    if (listed == nullptr && !has_changed) continue;
    if (listed != nullptr) {
      const Write write = index_.get_write(current.holders[sector]);
      const std::pair extent(listed->first_sector, listed->end_sector);
      if (current.is_zero[sector] ? zeroed_extents.contains(extent)
                                  : has_changed && std::pair(write.first_sector, write.end_sector) == extent) {
        continue;
      }
    }
    violations_.add_violation("difference", [&] {
      return fmt::format("the sector at offset={} of volume={} went from {} to {}, but {}",
                         index_.get_working_set().unpack_offset(sector * kSectorBytes), name,
                         index_.describe_write(previous.holders[sector]),
                         index_.describe_write(current.holders[sector]),
                         listed == nullptr ? "no listed write covers it"
                                           : "the write listed at point=" + listed->point + " covers it");
    });
  }
}

}  // namespace tools
