// Shows that an appliance's mirror is recent enough to answer a reading operation, with or without etcd.
#pragma once

#include "control/peers/router.h"
#include "control/store/control_mirror.h"

namespace tidemark {

enum class MirrorConfirmation : uint8_t { kNone, kByAppliances, kByEtcd };

// Confirms that the mirror holds every change of a group, a coordinator or an image that completed before the call.
// Without etcd, every other appliance of the site must answer that it has seen no later one.
Task<MirrorConfirmation> confirm_mirror(Runtime& runtime, const ApplianceConfig& config, ControlMirror& mirror,
                                        Router& router);

// Returns a revision at or after the last such change in `mirror`, or INT64_MAX if it is not loaded.
int64_t get_coordination_revision(const ControlMirror& mirror);

}  // namespace tidemark
