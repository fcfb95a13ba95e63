// Distinguishes the pins of the thinned history, which the copies and the coordinator account separately.
#pragma once

#include "control/site.pb.h"

namespace tidemark {

inline bool is_kept_pin(const pb::Retention::Pin& pin) { return pin.owner() == pb::PIN_OWNER_KEPT_POINT; }

}  // namespace tidemark
