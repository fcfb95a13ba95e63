// Which direction of a group is active, as far as one etcd namespace knows.
#pragma once

#include <optional>
#include <string>

#include "config/node_config.h"
#include "control/store/control_mirror.h"

namespace tidemark {

struct PairView {
  bool is_paired = false;
  Direction active_direction = Direction::kForward;
  uint32_t active_epoch = 0;  // Of two views, the one with the higher epoch is current; see protocol/pair_epoch.h.
};

// `role` is that of the appliance that owns `mirror`. Returns nullopt if the mirror lacks the group's specification.
std::optional<PairView> find_pair_view(const ControlMirror& mirror, Site role, const std::string& group);

}  // namespace tidemark
