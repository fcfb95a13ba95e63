// The RPC handlers of a recovery appliance's copies.
#pragma once

#include "recovery/copy_manager.h"

namespace tidemark {

// Registers the requests of stream.proto and copy.proto, and pb::WatchCopies. `copies` must outlive the handlers.
void register_copy_handlers(RpcDispatcher& dispatcher, CopyManager& copies);

}  // namespace tidemark
