#include "journal/log/revert_history.h"

#include <algorithm>
#include <ranges>

namespace tidemark::journal {

RevertEffects compute_revert_effects(std::span<const Revert> reverts, std::set<Gsn> pins) {
  RevertEffects effects;
  for (const Revert& revert : std::views::reverse(reverts)) {
    // A later revert has abandoned this one.
    if (!effects.abandoned_intervals.empty() && effects.abandoned_intervals.back().contains(revert.gsn)) continue;
    pins.insert(revert.target);
    const Gsn last_needed_gsn = *std::prev(pins.lower_bound(revert.gsn));
    effects.abandoned_intervals.push_back({last_needed_gsn, revert.gsn});
    if (last_needed_gsn != revert.target) effects.active_reverts.push_back(revert);
  }
  std::ranges::reverse(effects.active_reverts);
  std::ranges::reverse(effects.abandoned_intervals);
  return effects;
}

}  // namespace tidemark::journal
