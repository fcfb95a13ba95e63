#include "splitter/shipping/relay_balancer.h"

#include <gmock/gmock.h>

#include "support/simulated_runtime.h"

namespace tidemark::splitter {
namespace {

class RelayBalancerTest : public testing::Test {
 protected:
  RelayBalancerTest() { relays.set_addresses({"a:1", "b:1", "c:1", "d:1"}); }

  // Returns each relay's share of 100 batches, in the order of preference.
  std::vector<int> send_batches(bool is_latency_critical = false) {
    std::vector<int> batch_counts(transit_times.size());
    for (int count = 0; count < 100; ++count) {
      const RelayClient& relay = balancer.select_relay(nullptr, is_latency_critical);
      const auto index = std::ranges::find(relays.list_relays(), &relay) - relays.list_relays().begin();
      ++batch_counts[index];
      balancer.record_transit_time(relay, transit_times[index]);
    }
    return batch_counts;
  }

  SimulatedWorld world;
  MemoryFileSystem disk;
  SimulatedRuntime runtime{world, disk};
  RpcDispatcher dispatcher;
  RpcClientPool clients{runtime, dispatcher};
  RelayPool relays{runtime, clients};
  RelayBalancer balancer{relays, 40ms};
  std::vector<Duration> transit_times{40ms, 40ms, 40ms, 40ms};
};

TEST_F(RelayBalancerTest, UsesTwoRelaysAndReplacesASuspectedOne) {
  EXPECT_THAT(send_batches(), testing::ElementsAre(50, 50, 0, 0));
  relays.list_relays().front()->mark_unresponsive();
  EXPECT_THAT(send_batches(), testing::ElementsAre(0, 50, 50, 0));
}

TEST_F(RelayBalancerTest, AddsARelayOnlyWhileAnotherIsSlow) {
  transit_times[0] = 120ms;
  EXPECT_THAT(send_batches(), testing::ElementsAre(testing::Lt(10), testing::Gt(40), testing::Gt(40), 0));
  transit_times[0] = 40ms;
  send_batches();
  EXPECT_EQ(send_batches()[2], 0);
}

TEST_F(RelayBalancerTest, LatencyCriticalBatchesAvoidASlowerRelayUntilItRecovers) {
  transit_times[0] = 50ms;
  EXPECT_LT(send_batches(true)[0], 4);
  transit_times[0] = 40ms;
  for (int round = 0; round < 3; ++round) send_batches(true);
  EXPECT_THAT(send_batches(true), testing::ElementsAre(50, 50, 0, 0));
}

TEST_F(RelayBalancerTest, UsesFourRelaysWhileAllQueue) {
  relays.set_addresses({"a:1", "b:1", "c:1", "d:1", "e:1"});
  transit_times.assign(5, 100ms);
  const auto is_used = testing::Gt(20);
  EXPECT_THAT(send_batches(), testing::ElementsAre(is_used, is_used, is_used, is_used, 0));
}

}  // namespace
}  // namespace tidemark::splitter
