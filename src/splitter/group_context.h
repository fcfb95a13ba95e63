// What the streams of one group share on a host.
#pragma once

#include "protocol/batch.h"
#include "splitter/grant_pipeline.h"
#include "splitter/lag_tracker.h"

namespace tidemark::splitter {

// It outlives the streams. HostContext::changed is notified when one of the admission fields changes.
struct GroupContext {
  GrantPipeline pipeline;
  LagTracker lag;
  Codec codec = Codec::kNone;  // For compression in the splitter.

  std::optional<Error> client_refusal;
  std::optional<Error> write_refusal;
  bool is_holding_writes = false;

  // A stream cannot continue in its epoch; `newest_epoch` is the recovery site's. Handled in a later turn.
  std::function<void(uint64_t newest_epoch)> on_epoch_superseded;
};

}  // namespace tidemark::splitter
