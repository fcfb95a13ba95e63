// How long a send horizon outlasts a fault; see "The send horizon" in docs/internals/flow-control.md.
#pragma once

#include "base/time.h"

namespace tidemark {

// Covers the replacement of a coordinator at either site, or of a stream's copy.
inline constexpr Duration kSendHorizonLifetime = 15s;

}  // namespace tidemark
