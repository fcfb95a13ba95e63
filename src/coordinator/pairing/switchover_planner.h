// Decides the next step of the switchover in progress. It does no I/O, and switchover.h executes its results.
//
//   PHASE_DRAINING     kDrainHosts, kSelectCut                        the hosts serve the group
//   PHASE_FENCING      kFenceStreams, kSelectCut                      the group is failed over
//   PHASE_COPYING      kCopyCut, kConfirmWriteStop, kDemote
//   PHASE_ACTIVATING   kFenceStreams, kGrantActivation, kAwaitService, kFinish
//
// kCancel is possible until kDemote has committed.
#pragma once

#include "coordinator/coordinator.pb.h"

namespace tidemark::coordinator {

// The steps that the running attempt has completed in the current phase. A new attempt repeats them.
struct SwitchoverProgress {
  auto operator<=>(const SwitchoverProgress&) const = default;

  bool has_failed = false;
  bool has_drained = false;
  bool has_fenced = false;
  bool has_copied = false;
  bool has_confirmed_write_stop = false;
  bool has_awaited_service = false;
};

struct SwitchoverFacts {
  pb::SwitchoverIntent::Phase phase{};
  bool is_planned = false;
  bool has_granted_activation = false;
};

enum class SwitchoverStep : uint8_t {
  kDrainHosts,        // Waits until the hosts refuse clients, and a point has every write.
  kFenceStreams,      // In the specification's generation.
  kSelectCut,         // Commits PHASE_COPYING with the drained point, or with the fenced heads.
  kCopyCut,           // Waits until the standby volumes equal the cut and, if planned, their replica does too.
  kConfirmWriteStop,  // Afterwards the hosts do not resume by themselves, however long the link is down.
  kDemote,            // Commits PHASE_ACTIVATING, and makes this direction the standby.
  kGrantActivation,   // Commits the activation, which every later exchange sends to the other direction.
  kAwaitService,
  kFinish,
  kCancel,  // The hosts, or the journal, serve the group again.
};

SwitchoverStep plan_switchover_step(const SwitchoverFacts& facts, const SwitchoverProgress& progress);

}  // namespace tidemark::coordinator
