#include "splitter/shipping/relay_pool.h"

#include <gtest/gtest.h>

#include <deque>

#include "protocol/host.pb.h"
#include "protocol/stream.pb.h"
#include "relay/relay_load_meter.h"
#include "rpc/server.h"
#include "support/simulated_runtime.h"

namespace tidemark::splitter {
namespace {

struct MeteredRelay {
  MeteredRelay(SimulatedWorld& world, const std::string& name) : runtime(world, disk, {.name = name}) {
    dispatcher.add_handler<pb::AppendBatch>(Access::kNodes, std::bind_front(&MeteredRelay::append_batch, this));
    dispatcher.add_handler<pb::GetRelayLoad>(Access::kNodes, std::bind_front(&MeteredRelay::get_load, this));
    EXPECT_TRUE(server.listen(name + ":1"));
  }

  Task<ReplyResult<pb::AppendBatch>> append_batch(pb::AppendBatch /*request*/, CallContext& call) {
    connections.insert(call.connection);
    total_bytes += call.payload.size();
    co_return pb::AppendBatch::Reply();
  }

  Task<ReplyResult<pb::GetRelayLoad>> get_load(pb::GetRelayLoad /*request*/, CallContext& call) {
    connections.insert(call.connection);
    pb::GetRelayLoad::Reply reply;
    reply.set_bytes_per_second(meter.measure_load(total_bytes, 0, runtime.get_monotonic_time()));
    co_return reply;
  }

  MemoryFileSystem disk;
  SimulatedRuntime runtime;
  RpcDispatcher dispatcher;
  RpcServer server{runtime, dispatcher};
  RelayLoadMeter meter{runtime.get_monotonic_time()};
  uint64_t total_bytes = 0;
  std::set<std::shared_ptr<RpcConnection>> connections;
};

struct SendingHost {
  SendingHost(SimulatedWorld& world, const std::string& name)
      : runtime(world, disk, {.name = name, .role = Role::kSplitter}) {}

  Task<> send_batches(size_t batch_bytes) {
    const BufferChain payload{Buffer::allocate_zeros(batch_bytes)};
    while (true) {
      EXPECT_TRUE(co_await relays.select_relay().call(pb::AppendBatch(), 1s, payload));
      co_await sleep_for(runtime, 50ms);
    }
  }

  MemoryFileSystem disk;
  SimulatedRuntime runtime;
  RpcDispatcher dispatcher;
  RpcClientPool clients{runtime, dispatcher};
  RelayPool relays{runtime, clients};
  TaskScope tasks;
};

// 16 relays, and 64 hosts of which a quarter send four times as much as the others.
class RelayPoolTest : public testing::Test {
 protected:
  RelayPoolTest() {
    std::vector<std::string> addresses;
    for (int index = 0; index < 16; ++index) {
      relays.emplace_back(world, fmt::format("source{}", index));
      addresses.push_back(fmt::format("source{}:1", index));
    }
    for (int index = 0; index < 64; ++index) {
      SendingHost& host = hosts.emplace_back(world, fmt::format("host{}", index));
      host.relays.set_addresses(addresses);
      host.tasks.spawn(host.send_batches(index % 4 == 0 ? 240'000 : 60'000));
    }
  }

  // Returns the highest load of a relay divided by the mean.
  double measure_imbalance() {
    std::vector<double> loads;
    loads.reserve(relays.size());
    for (const MeteredRelay& relay : relays) loads.push_back(-static_cast<double>(relay.total_bytes));
    world.scheduler.run_for(1s);
    double total_load = 0;
    for (size_t index = 0; index < loads.size(); ++index)
      total_load += loads[index] += static_cast<double>(relays[index].total_bytes);
    return std::ranges::max(loads) / total_load * static_cast<double>(loads.size());
  }

  SimulatedWorld world;
  std::deque<MeteredRelay> relays;
  std::deque<SendingHost> hosts;
};

TEST_F(RelayPoolTest, EvensOutASkewedLoadWithFewConnections) {
  EXPECT_GT(measure_imbalance(), 1.4);
  world.scheduler.run_for(45s);
  EXPECT_LT(measure_imbalance(), 1.25);
  world.scheduler.run_for(70s);
  size_t connection_count = 0;
  for (const MeteredRelay& relay : relays)
    connection_count += std::ranges::count_if(relay.connections, &RpcConnection::is_open);
  // Two each for the preferred relays and for one that was replaced within a minute, and those of two comparisons.
  EXPECT_LE(connection_count, 8 * hosts.size());
}

}  // namespace
}  // namespace tidemark::splitter
