#include "coordinator/pairing/switchover_planner.h"

namespace tidemark::coordinator {

SwitchoverStep plan_switchover_step(const SwitchoverFacts& facts, const SwitchoverProgress& progress) {
  using enum SwitchoverStep;
  using Intent = pb::SwitchoverIntent;
  if (progress.has_failed && facts.phase != Intent::PHASE_ACTIVATING) return kCancel;
  switch (facts.phase) {
    case Intent::PHASE_DRAINING:
      return progress.has_drained ? kSelectCut : kDrainHosts;
    case Intent::PHASE_FENCING:
      return progress.has_fenced ? kSelectCut : kFenceStreams;
    case Intent::PHASE_COPYING:
      if (!progress.has_copied) return kCopyCut;
      return facts.is_planned && !progress.has_confirmed_write_stop ? kConfirmWriteStop : kDemote;
    case Intent::PHASE_ACTIVATING:
      if (!facts.has_granted_activation) return progress.has_fenced ? kGrantActivation : kFenceStreams;
      return progress.has_awaited_service ? kFinish : kAwaitService;
    default:
      return kCancel;
  }
}

}  // namespace tidemark::coordinator
