// Carries the sender's cluster version in every frame, so that no node handles a message of a version that it does not
// have itself, also on a connection from before `upgrade finalize`.
#pragma once

#include "io/execution/runtime.h"

namespace tidemark {

// Adopts the version of the peer, which has passed check_peer_version. Each message that is sent on the result must
// come from encode_frame. A received frame of a higher version:
//  - closes the channel if this release does not support that version;
//  - raises this node's version if an appliance has sent it;
//  - otherwise waits until this node has that version, and closes the channel after a timeout.
std::unique_ptr<Channel> create_versioned_channel(Runtime& runtime, std::unique_ptr<Channel> channel);

}  // namespace tidemark
