#include "recovery/storage/space_share.h"

#include <algorithm>
#include <cmath>

#include "base/saturating.h"
#include "control/disk_reserve.h"

namespace tidemark {
namespace {

uint64_t scale_to_share(uint64_t bytes, uint64_t weight, uint64_t total_weight) {
  const double share = static_cast<double>(weight) / static_cast<double>(std::max({weight, total_weight, uint64_t{1}}));
  return std::llround(share * static_cast<double>(bytes));
}

}  // namespace

void SpaceNeeds::add_copy(const SpaceNeeds& copy) {
  working_bytes = std::max(working_bytes, copy.working_bytes);
  reclaimable_bytes += copy.reclaimable_bytes;
  garbage_bytes += copy.garbage_bytes;
  pin_bytes += copy.pin_bytes;
  awaited_trim_bytes += copy.awaited_trim_bytes;
  stored_bytes += copy.stored_bytes;
  backlog_bytes += copy.backlog_bytes;
  trimmed_bytes += copy.trimmed_bytes;
  log_growth_bytes += copy.log_growth_bytes;
  backlog_reserve_bytes += copy.backlog_reserve_bytes;
}

// A log that is trimmed by size stays between 3/4 and 5/4 of `share_bytes`. A shorter one counts in that proportion.
void SpaceNeeds::set_log_size(uint64_t log_bytes, uint64_t share_bytes) {
  backlog_reserve_bytes = std::min(share_bytes / 4, log_bytes / 3);
  log_growth_bytes = subtract_saturating(5 * backlog_reserve_bytes, log_bytes);
}

SpaceShare compute_space_share(const DiskSpace& space, const SpaceNeeds& total, const SpaceNeeds& copy) {
  const uint64_t required_bytes =
      get_pin_reserve_bytes(space.total_bytes) + total.working_bytes + total.log_growth_bytes;
  const uint64_t surplus_bytes = subtract_saturating(space.available_bytes, required_bytes);
  const uint64_t missing_bytes = subtract_saturating(required_bytes, space.available_bytes);
  const uint64_t total_reserve_bytes = std::max(total.backlog_reserve_bytes, copy.backlog_reserve_bytes);
  const uint64_t remaining_bytes = subtract_saturating(total_reserve_bytes, missing_bytes);
  // A copy that trims much needs its reserve, and the others leave theirs unused.
  const uint64_t reserve_bytes =
      std::min(copy.backlog_reserve_bytes,
               std::max(scale_to_share(remaining_bytes, copy.backlog_reserve_bytes, total_reserve_bytes),
                        scale_to_share(remaining_bytes, copy.trimmed_bytes, total.trimmed_bytes)));
  return {.available_bytes = scale_to_share(space.available_bytes, copy.stored_bytes, total.stored_bytes),
          // A trim that waits for space turns no backlog into garbage.
          .spare_bytes = scale_to_share(surplus_bytes, copy.stored_bytes, total.stored_bytes) +
                         (total.awaited_trim_bytes == 0 ? reserve_bytes : 0),
          .missing_bytes = copy.backlog_reserve_bytes - reserve_bytes +
                           scale_to_share(subtract_saturating(missing_bytes, total_reserve_bytes),
                                          copy.backlog_reserve_bytes, total_reserve_bytes),
          .extra_backlog_bytes = subtract_saturating(surplus_bytes, total.backlog_bytes) / 2};
}

}  // namespace tidemark
