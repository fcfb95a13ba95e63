// Measures on a host whether the sequencer answers much more slowly, or stalls more often, than other appliances.
#pragma once

#include "protocol/host.pb.h"
#include "rpc/client.h"

namespace tidemark {

// Takes at most a second.
Task<ReplyResult<pb::CompareLatency>> compare_latency(Runtime& runtime, RpcClientPool& clients,
                                                      pb::CompareLatency request);

// Takes half a minute, unless it finds the sequencer slow earlier.
Task<ReplyResult<pb::CountStalls>> count_stalls(Runtime& runtime, RpcClientPool& clients, Duration grant_timeout,
                                                pb::CountStalls request);

}  // namespace tidemark
