// Requests that take longer on the link, or behind a bandwidth limit, than their caller's timeout.
#include <gtest/gtest.h>

#include "control/copy_sets.h"
#include "protocol/batch.h"
#include "protocol/stream.pb.h"
#include "relay/relay.h"
#include "support/site_appliance.h"

namespace tidemark {
namespace {

class SlowRequestTest : public testing::Test {
 protected:
  static constexpr StreamId kStreamId = 5;
  static constexpr Duration kCallTimeout = 20s;

  SlowRequestTest() {
    RpcDispatcher& primary = recovery.context.dispatcher;
    primary.add_raw_handler(get_method_id<pb::ReadExtents>(), Access::kAppliances,
                            [this](const Buffer&, CallContext& call) { return answer_request(call, 2 * kMebibyte); });
    primary.add_raw_handler(get_method_id<pb::WriteSalvage>(), Access::kAppliances,
                            [this](const Buffer&, CallContext& call) { return answer_request(call, 0); });
    primary.add_raw_handler(get_method_id<pb::AppendBatch>(), Access::kAppliances,
                            [this](const Buffer&, CallContext& call) { return answer_request(call, 0); });
    world.scheduler.run_for(2s);
    pb::GroupSpec spec;
    spec.set_name("group0");
    spec.set_id(1);
    spec.mutable_settings()->set_bandwidth_limit_bytes_per_second(kMebibyte / 30);
    spec.add_streams()->set_id(kStreamId);
    spec.mutable_streams(0)->set_host("host0");
    pb::CopySet copy_set;
    copy_set.set_primary("recovery0");
    for (SiteAppliance* appliance : {&source, &recovery}) {
      ControlMirror& mirror = appliance->context.mirror;
      EXPECT_TRUE(world.scheduler.run_until_complete(
          mirror.commit({.writes = {make_put(kGroupPrefix + "group0", spec),
                                    make_put(get_copy_set(mirror, kStreamId).key, copy_set)}})));
    }
    world.scheduler.run_for(2s);
  }
  ~SlowRequestTest() override { source.context.dispatcher.cancel_handlers(); }

  Task<Result<Buffer>> answer_request(CallContext& call, size_t reply_bytes) {
    ++request_count;
    call.reply_payload = {Buffer::allocate_zeros(reply_bytes)};
    co_return Buffer();
  }

  template <typename Request>
  Task<ReplyResult<Request>> call_relay(size_t payload_bytes = 0) {
    Request request;
    request.set_stream_id(kStreamId);
    return client.call(request, kCallTimeout, {Buffer::allocate_zeros(payload_bytes)});
  }

  SimulatedWorld world;
  SiteAppliance source{world, Site::kSource, "source0", "recovery0"};
  SiteAppliance recovery{world, Site::kRecovery, "recovery0", "source0"};
  Relay relay{source.context};
  MemoryFileSystem host_disk;
  SimulatedRuntime host_runtime{world, host_disk, {.name = "host0", .role = Role::kSplitter}};
  RpcDispatcher host_dispatcher;
  RpcClient client{host_runtime, host_dispatcher, "source0", ChannelClass::kBulk};
  int request_count = 0;
};

TEST_F(SlowRequestTest, ReadOnASlowLinkDoesNotTimeOut) {
  world.network.set_wan_conditions({.latency = 20ms, .bytes_per_second = 10'000});
  EXPECT_TRUE(world.scheduler.run_until_complete(call_relay<pb::ReadExtents>(), 1h));
  EXPECT_EQ(request_count, 1);
}

TEST_F(SlowRequestTest, WritesBehindABandwidthLimitDoNotTimeOut) {
  std::vector<Task<ReplyResult<pb::WriteSalvage>>> writes;
  while (writes.size() < 8) writes.push_back(call_relay<pb::WriteSalvage>(kMebibyte));
  for (const auto& reply : world.scheduler.run_until_complete(wait_for_all(std::move(writes)), 1h)) EXPECT_TRUE(reply);
  EXPECT_EQ(request_count, 8);
}

TEST_F(SlowRequestTest, AbandonedWriteIsNotForwarded) {
  ASSERT_TRUE(world.scheduler.run_until_complete(call_relay<pb::WriteSalvage>(kMebibyte)));
  EXPECT_FALSE(
      world.scheduler.run_until_complete(run_with_timeout(host_runtime, 1s, call_relay<pb::WriteSalvage>(kMebibyte))));
  world.scheduler.run_for(2min);
  EXPECT_EQ(request_count, 1);
}

TEST_F(SlowRequestTest, RevertRecordDoesNotWaitForTheBandwidthLimit) {
  ASSERT_TRUE(world.scheduler.run_until_complete(call_relay<pb::WriteSalvage>(kMebibyte)));
  BatchBuilder builder;
  builder.add_revert({{1, 2}}, {1, 1});
  pb::AppendBatch request;
  request.set_stream_id(kStreamId);
  const BufferChain batch = builder.encode({.stream_id = kStreamId, .epoch = 1, .sequence = 1, .term = 1});
  const Duration start_time = world.scheduler.get_time();
  EXPECT_TRUE(world.scheduler.run_until_complete(client.call(request, kCallTimeout, batch), 1h));
  EXPECT_LT(world.scheduler.get_time() - start_time, 1s);
}

TEST_F(SlowRequestTest, RequestTimesOutWhileTheLinkIsCut) {
  ASSERT_TRUE(world.scheduler.run_until_complete(call_relay<pb::ReadExtents>()));
  world.network.block_traffic("source", "recovery");
  const Duration start_time = world.scheduler.get_time();
  EXPECT_FALSE(world.scheduler.run_until_complete(call_relay<pb::ReadExtents>(), 1h));
  EXPECT_LE(world.scheduler.get_time() - start_time, kCallTimeout);
}

}  // namespace
}  // namespace tidemark
