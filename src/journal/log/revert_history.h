// The effect on the layers of the reverts that trimming has passed. It does no I/O. See journal/trimmed-reverts.md.
//
// Trimming copies no data for a revert. Instead, the records that it has undone are *abandoned*: reads skip them, and
// merges drop them. While a pin between a revert and its target still needs some of those, the revert is *active*, and
// reads follow it as they do in the log.
#pragma once

#include <set>
#include <span>
#include <vector>

#include "journal/log/segment.h"

namespace tidemark::journal {

struct RevertEffects {
  std::vector<Revert> active_reverts;            // Ascending. Their targets must stay pinned.
  std::vector<GsnInterval> abandoned_intervals;  // Ascending and disjoint.
};

// `reverts` are ascending. The readable images are those at `pins`, and those from the last revert on.
RevertEffects compute_revert_effects(std::span<const Revert> reverts, std::set<Gsn> pins);

}  // namespace tidemark::journal
