// What the streams of one group share on a host.
#pragma once

#include "protocol/batch.h"
#include "protocol/group_spec.h"
#include "splitter/shipping/lag_tracker.h"
#include "splitter/shipping/send_horizon.h"
#include "splitter/write_holds.h"
#include "splitter/write_path/grant_pipeline.h"

namespace tidemark::splitter {

// It outlives the streams. HostContext::changed is notified when one of the admission fields changes.
struct GroupContext {
  // These return nullptr if the volume admits clients or writes.
  const Error* find_client_refusal(VolumeId volume_id) const {
    return restore_refusal && is_volume_restored(restored_volume_ids, volume_id) ? &*restore_refusal : nullptr;
  }
  const Error* find_write_refusal(VolumeId volume_id) const {
    return fence_refusal ? &*fence_refusal : find_client_refusal(volume_id);
  }
  bool delays_writes() const { return is_holding_writes || !write_holds.is_empty(); }

  GrantPipeline pipeline;
  LagTracker lag;
  SendHorizon send_horizon;
  Codec codec = Codec::kNone;  // For compression in the splitter.

  std::optional<Error> restore_refusal;
  std::vector<VolumeId> restored_volume_ids;
  std::optional<Error> fence_refusal;
  bool is_holding_writes = false;
  WriteHolds write_holds;
  uint64_t recorded_epoch = 0;  // See pb::AttachHost.

  // A stream cannot continue in its epoch; `newest_epoch` is the recovery site's. Handled in a later turn.
  std::function<void(uint64_t newest_epoch, bool is_joining)> on_epoch_superseded;
};

}  // namespace tidemark::splitter
