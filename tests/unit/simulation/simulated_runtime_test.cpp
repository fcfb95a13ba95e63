#include "support/simulated_runtime.h"

#include <gtest/gtest.h>

#include "support/simulated_etcd.h"

namespace tidemark {
namespace {

class SimulatedRuntimeTest : public testing::Test {
 protected:
  void SetUp() override {
    const auto accept_channel = [this](std::unique_ptr<Channel> channel) {
      server_channel = std::move(channel);
      server_channel->start([this](Buffer message) { received += to_text(message.get_span()); }, [](Error) {});
    };
    listener = server.get_network().listen("server:1", accept_channel).value();
    client_channel =
        world.scheduler.run_until_complete(client.get_network().connect("server:1", ChannelClass::kControl)).value();
    client_channel->start([](Buffer) {}, [this](Error) { is_closed = true; });
  }

  void send_and_wait(std::string_view text) {
    client_channel->send({Buffer::copy_from(to_bytes(text))});
    world.scheduler.run_for(1s);
  }

  SimulatedWorld world;
  MemoryFileSystem disk;
  SimulatedRuntime client{world, disk, {.name = "client"}};
  SimulatedRuntime server{world, disk, {.name = "server"}};
  std::unique_ptr<Listener> listener;
  std::unique_ptr<Channel> client_channel;
  std::unique_ptr<Channel> server_channel;
  std::string received;
  bool is_closed = false;
};

TEST_F(SimulatedRuntimeTest, APartitionHoldsMessagesInOrder) {
  world.network.block_traffic("client", "*");
  send_and_wait("a");
  send_and_wait("b");
  EXPECT_EQ(received, "");
  world.network.unblock_traffic("client", "*");
  send_and_wait("c");
  EXPECT_EQ(received, "abc");
}

TEST_F(SimulatedRuntimeTest, ASuspendedProcessRunsItsEventsAfterResuming) {
  const auto timer = server.start_timer(500ms, [this] { received += "timer"; });
  server.suspend();
  send_and_wait("a");
  EXPECT_EQ(received, "");
  server.resume();
  world.scheduler.run_for(1ms);
  EXPECT_EQ(received, "atimer");
}

TEST_F(SimulatedRuntimeTest, APeerLearnsOfAPowerLossOnlyBySending) {
  world.scheduler.run_for(1s);
  world.network.abandon_channels("server");
  server.kill();
  server_channel.reset();
  world.scheduler.run_for(1s);
  EXPECT_FALSE(is_closed);
  send_and_wait("a");
  EXPECT_TRUE(is_closed);
}

TEST_F(SimulatedRuntimeTest, SomeFailedCommitsTakeEffect) {
  constexpr size_t kCommitCount = 40;
  SimulatedEtcd etcd(world);
  etcd.set_conditions({.request_failure_probability = 1});
  const auto store = etcd.create_client(client);
  for (size_t index = 0; index < kCommitCount; ++index) {
    EXPECT_FALSE(world.scheduler.run_until_complete(store->commit({.writes = {{std::to_string(index), "value"}}})));
  }
  world.scheduler.run_for(10s);
  EXPECT_GT(etcd.read_prefix("").entries.size(), 0);
  EXPECT_LT(etcd.read_prefix("").entries.size(), kCommitCount);
}

}  // namespace
}  // namespace tidemark
