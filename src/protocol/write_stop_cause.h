// Names the workflow for which a specification stops the hosts' writes, for messages.
#pragma once

#include <string_view>

#include "protocol/group.pb.h"

namespace tidemark {

inline std::string_view get_write_stop_cause(const pb::GroupSpec& spec) {
  if (spec.restore().is_switchover()) return "switchover";
  return spec.has_restore() ? "rollback" : "planned failover";
}

}  // namespace tidemark
