#include "sequencer/latency_comparison.h"

#include <gtest/gtest.h>

#include "rpc/server.h"
#include "support/simulated_runtime.h"

namespace tidemark {
namespace {

class LatencyComparisonTest : public testing::Test {
 protected:
  struct Node {
    Node(SimulatedWorld& world, const std::string& name) : runtime(world, disk, {.name = name}) {
      dispatcher.add_raw_handler(get_method_id<pb::ProbeLatency>(), Access::kNodes,
                                 [](Buffer, CallContext&) -> Task<Result<Buffer>> { co_return Buffer(); });
      EXPECT_TRUE(server.listen(name + ":1"));
    }

    MemoryFileSystem disk;
    SimulatedRuntime runtime;
    RpcDispatcher dispatcher;
    RpcServer server{runtime, dispatcher};
  };

  bool is_sequencer_slow() {
    pb::CompareLatency request;
    request.set_sequencer_address("sequencer:1");
    request.add_peer_addresses("peer:1");
    return world.scheduler.run_until_complete(compare_latency(host.runtime, clients, request)).value().is_slow();
  }

  SimulatedWorld world;
  Node sequencer{world, "sequencer"};
  Node peer{world, "peer"};
  Node host{world, "host"};
  RpcClientPool clients{host.runtime, host.dispatcher};
};

TEST_F(LatencyComparisonTest, FindsADelayedSequencerSlow) {
  EXPECT_FALSE(is_sequencer_slow());
  world.network.set_sender_faults("sequencer", {.delay = 20ms});
  EXPECT_TRUE(is_sequencer_slow());
}

TEST_F(LatencyComparisonTest, DoesNotCountASlowHandshake) {
  world.network.block_traffic("sequencer", "host");
  const auto timer = host.runtime.start_timer(900ms, [this] { world.network.unblock_traffic("sequencer", "host"); });
  EXPECT_FALSE(is_sequencer_slow());
}

TEST_F(LatencyComparisonTest, FindsAnUnreachableSequencerSlow) {
  world.network.block_traffic("sequencer", "host");
  EXPECT_TRUE(is_sequencer_slow());
}

}  // namespace
}  // namespace tidemark
