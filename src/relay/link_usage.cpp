#include "relay/link_usage.h"

namespace tidemark {
namespace {

constexpr double kLightGroupDivisor = 4;

}  // namespace

void LinkUsage::add_bytes(uint64_t group_id, int64_t bytes) {
  auto& total_bytes = group_bytes_[group_id];
  total_bytes += bytes;
  if (total_bytes == 0) group_bytes_.erase(group_id);
}

// The mean is weighted by bytes, so any number of quiet groups beside a saturating one are light.
bool LinkUsage::is_light(uint64_t group_id) const {
  double own_bytes = 0;
  double total_bytes = 0;
  double square_sum = 0;
  for (const auto& entry : group_bytes_) {
    const auto bytes = static_cast<double>(entry.second);
    if (entry.first == group_id) own_bytes = bytes;
    total_bytes += bytes;
    square_sum += bytes * bytes;
  }
  return kLightGroupDivisor * own_bytes * total_bytes <= square_sum;
}

}  // namespace tidemark
