// The choice of a channel class for one message.
#pragma once

#include "base/units.h"
#include "io/network/network.h"

namespace tidemark {

// Encrypting a small payload on the runtime's thread is faster than waking an I/O thread at each end, twice per call.
// The call must have a small reply, and may overtake earlier calls of the other class.
inline ChannelClass select_channel_class(const BufferChain& payload) {
  return get_total_size(payload) <= 32 * kKibibyte ? ChannelClass::kControl : ChannelClass::kBulk;
}

}  // namespace tidemark
