// Chooses the cuts that a workflow holds before it overwrites or abandons content; see holds.h. It does no I/O.
#pragma once

#include <vector>

#include "control/hold.pb.h"
#include "coordinator/points/image_cut.h"

namespace tidemark::coordinator {

struct Hold {
  pb::HoldCause cause{};
  ImageCut cut;
  // Its kAutomaticHoldDuration begins only at start_hold_expiry.
  bool is_indefinite = false;
};

// Returns holds of the newest offered point, and then of the newest point of each of `hosts` that is later because
// another host has stopped covering, in ascending order. Points after `last_gsn`, which must end a generation, are
// ignored. They fit into one transaction, so with many hosts select_distant_points chooses among them.
std::vector<Hold> plan_newest_holds(const GroupSnapshot& group, pb::HoldCause cause, const HostSet& hosts,
                                    Gsn last_gsn = kMaximumGsn);

// Returns a few holds of the points in which hosts of `cut` have writes that it lacks, the newest first.
std::vector<Hold> plan_newer_holds(const GroupSnapshot& group, const ImageCut& cut);

}  // namespace tidemark::coordinator
