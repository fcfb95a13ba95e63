// Measures on a host whether its round trip to the sequencer is much longer than to other appliances.
#pragma once

#include "protocol/host.pb.h"
#include "rpc/client.h"

namespace tidemark {

// Takes at most a second.
Task<ReplyResult<pb::CompareLatency>> compare_latency(Runtime& runtime, RpcClientPool& clients,
                                                      pb::CompareLatency request);

}  // namespace tidemark
