// The records of deleted groups, from which appliances and hosts that were down learn to release them.
#pragma once

#include "control/store/control_mirror.h"
#include "control/store/keys.h"
#include "protocol/group.pb.h"

namespace tidemark {

inline constexpr size_t kMaximumTombstoneCount = 1000;

// Returns the writes that add the tombstone of `spec`, and remove the oldest ones beyond kMaximumTombstoneCount.
std::vector<Transaction::Write> build_tombstone_writes(const ControlMirror& mirror, const pb::GroupSpec& spec);

}  // namespace tidemark
