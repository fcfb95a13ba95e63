// A takeover that has skipped the vote of the other direction's journal leaves this key in that direction, in the
// transaction that commits it. The journal turns it into its vote; see coordinator/pairing/takeover_vote.h.
#pragma once

#include <string>

namespace tidemark {

inline const std::string kForcedTakeoverPrefix = "forced-takeovers/";  // + group name: pb::AcceptTakeover

}  // namespace tidemark
