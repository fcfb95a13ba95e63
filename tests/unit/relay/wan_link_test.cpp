#include "relay/wan_link.h"

#include <gtest/gtest.h>

#include "support/site_appliance.h"

namespace tidemark {
namespace {

// One connection of 10 MB/s, whose receiver acknowledges every batch at once.
class WanLinkTest : public testing::Test {
 protected:
  WanLinkTest() {
    world.network.set_wan_conditions({.latency = 20ms, .bytes_per_second = 10'000'000});
    recovery.context.dispatcher.add_raw_handler(
        get_method_id<pb::AppendBatch>(), Access::kAppliances,
        [this](const Buffer&, CallContext& call) { return acknowledge_batch(call.connection.get()); });
    world.scheduler.run_for(2s);
  }

  // With `commit_delay`, every reply takes that long: in transit on the first connection, and in the primary otherwise.
  Task<Result<Buffer>> acknowledge_batch(const RpcConnection* connection) {
    if (commit_delay == 0us) co_return Buffer();
    if (slow_connection == nullptr) slow_connection = connection;
    pb::AppendBatch::Reply reply;
    if (connection == slow_connection) {
      ++slow_batch_count;
    } else {
      reply.set_primary_duration_us(commit_delay / 1us);
    }
    co_await sleep_for(recovery.runtime, commit_delay);
    co_return serialize_message(reply);
  }

  Task<> send_batches(uint64_t group_id, BatchClass batch_class, size_t batch_bytes = 100'000) {
    const OutgoingMessage request{{}, {Buffer::allocate_zeros(batch_bytes)}};
    while (co_await link.send_batch(batch_class, request)) ++batch_counts[group_id];
  }

  void start_senders(uint64_t group_id, int sender_count, BatchClass batch_class = BatchClass::kHeavy) {
    for (int index = 0; index < sender_count; ++index) senders.spawn(send_batches(group_id, batch_class));
  }

  // Lets the queues fill, then counts the batches of 10 s.
  void measure_batch_counts() {
    world.scheduler.run_for(5s);
    batch_counts.clear();
    world.scheduler.run_for(10s);
  }

  SimulatedWorld world;
  SiteAppliance source{world, Site::kSource, "source0", "recovery0"};
  SiteAppliance recovery{world, Site::kRecovery, "recovery0", "source0"};
  WanLink link{source.runtime, source.context.router, "recovery0", 1};
  std::map<uint64_t, int> batch_counts;
  Duration commit_delay{};
  const RpcConnection* slow_connection = nullptr;
  int slow_batch_count = 0;
  TaskScope senders;
};

TEST_F(WanLinkTest, SendsSmallBatchesAheadOfTheQueueOfAFullLink) {
  start_senders(1, 400);
  senders.spawn(send_batches(2, BatchClass::kHeavy, 20'000));
  measure_batch_counts();
  EXPECT_NEAR(batch_counts[1], 1000, 50);
  EXPECT_GT(batch_counts[2], 10s / 60ms);
}

TEST_F(WanLinkTest, FirstLargeSynchronousBatchAfterSmallOnesWaitsForNoHandshake) {
  const auto send_batch = [this](size_t batch_bytes) {
    const OutgoingMessage request{{}, {Buffer::allocate_zeros(batch_bytes)}};
    return world.scheduler.run_until_complete(link.send_batch(BatchClass::kSynchronous, request));
  };
  ASSERT_TRUE(send_batch(4096));
  const Duration start_time = world.scheduler.get_time();
  ASSERT_TRUE(send_batch(50'000));
  EXPECT_LT(world.scheduler.get_time() - start_time, 80ms);
}

TEST_F(WanLinkTest, SendsSynchronousAndLightBatchesAheadOfTheQueue) {
  start_senders(1, 400);
  start_senders(2, 1, BatchClass::kSynchronous);
  start_senders(3, 1, BatchClass::kLight);
  measure_batch_counts();
  EXPECT_GT(batch_counts[3], 10s / 60ms);
  EXPECT_GT(batch_counts[2], 10s / 60ms);
}

TEST_F(WanLinkTest, KeepsSequentialSynchronousBatchesOnOneConnection) {
  WanLink wide_link(source.runtime, source.context.router, "recovery0", 4);
  const auto measure_latency = [&] {
    const MonotonicTime start_time = source.runtime.get_monotonic_time();
    EXPECT_TRUE(world.scheduler.run_until_complete(
        wide_link.send_batch(BatchClass::kSynchronous, {{}, {Buffer::allocate_zeros(8192)}})));
    return source.runtime.get_monotonic_time() - start_time;
  };
  EXPECT_GT(measure_latency(), 60ms);
  for (int count = 0; count < 4; ++count) EXPECT_LT(measure_latency(), 45ms);
}

TEST_F(WanLinkTest, OpensEveryConnectionAtTheFirstLargeBatch) {
  world.network.set_wan_conditions({.latency = 20ms});
  WanLink wide_link(source.runtime, source.context.router, "recovery0", 4);
  const auto measure_latency = [&](size_t batch_count) {
    std::vector<Task<Result<IncomingMessage>>> batches;
    while (batches.size() < batch_count) {
      batches.push_back(wide_link.send_batch(BatchClass::kHeavy, {{}, {Buffer::allocate_zeros(2 << 20)}}));
    }
    const MonotonicTime start_time = source.runtime.get_monotonic_time();
    for (const auto& reply : world.scheduler.run_until_complete(wait_for_all(std::move(batches)))) EXPECT_TRUE(reply);
    const Duration latency = source.runtime.get_monotonic_time() - start_time;
    world.scheduler.run_for(1s);
    return latency;
  };
  EXPECT_GT(measure_latency(1), 60ms);
  EXPECT_LT(measure_latency(4), 60ms);
}

TEST_F(WanLinkTest, AvoidsASlowConnectionAlthoughAllRepliesWaitForIt) {
  WanLink wide_link(source.runtime, source.context.router, "recovery0", 4);
  commit_delay = 800ms;
  const auto count_slow_batches = [&] {
    slow_batch_count = 0;
    std::vector<Task<Result<IncomingMessage>>> batches;
    while (batches.size() < 20)
      batches.push_back(wide_link.send_batch(BatchClass::kHeavy, {{}, {Buffer::allocate_zeros(300'000)}}));
    for (const auto& reply : world.scheduler.run_until_complete(wait_for_all(std::move(batches)))) EXPECT_TRUE(reply);
    return slow_batch_count;
  };
  EXPECT_EQ(count_slow_batches(), 5);
  EXPECT_EQ(count_slow_batches(), 1);
}

TEST_F(WanLinkTest, DeliversABatchThatTakesManyMinutes) {
  world.network.set_wan_conditions({.latency = 20ms, .bytes_per_second = 50'000});
  EXPECT_TRUE(world.scheduler.run_until_complete(
      link.send_batch(BatchClass::kHeavy, {{}, {Buffer::allocate_zeros(28 << 20)}}), 1h));
}

TEST_F(WanLinkTest, UsesTheBandwidthOfEveryConnection) {
  WanLink wide_link(source.runtime, source.context.router, "recovery0", 4);
  std::vector<Task<Result<IncomingMessage>>> batches;
  while (batches.size() < 40)
    batches.push_back(wide_link.send_batch(BatchClass::kHeavy, {{}, {Buffer::allocate_zeros(1'000'000)}}));
  const MonotonicTime start_time = source.runtime.get_monotonic_time();
  for (const auto& reply : world.scheduler.run_until_complete(wait_for_all(std::move(batches)))) EXPECT_TRUE(reply);
  EXPECT_LT(source.runtime.get_monotonic_time() - start_time, 1300ms);
}

}  // namespace
}  // namespace tidemark
