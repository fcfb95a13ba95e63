// Distinguishes the pins of the thinned history, which the copies and the coordinator account separately.
#pragma once

#include <string>

#include "control/site.pb.h"

namespace tidemark {

inline const std::string kKeptPinPrefix = "kept/";  // + GSN

inline bool is_kept_pin(const pb::Retention::Pin& pin) { return pin.name().starts_with(kKeptPinPrefix); }

}  // namespace tidemark
