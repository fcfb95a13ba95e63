// The properties of pins on which the copies and the coordinator must agree.
#pragma once

#include <algorithm>

#include "control/site.pb.h"
#include "protocol/gsn.h"

namespace tidemark {

inline bool omits_stream(const pb::Retention::Pin& pin, StreamId stream_id) {
  return std::ranges::count(pin.omitted_stream_ids(), stream_id) != 0;
}

// Whether it belongs to the thinned history, which is accounted separately.
inline bool is_kept_pin(const pb::Retention::Pin& pin) { return pin.owner() == pb::PIN_OWNER_KEPT_POINT; }

}  // namespace tidemark
