#include "relay/group_bandwidth.h"

#include <gtest/gtest.h>

#include <deque>

#include "relay/relay.h"
#include "support/site_appliance.h"

namespace tidemark {
namespace {

constexpr uint64_t kTransferBytes = 1'000'000;
constexpr uint64_t kLimitBytesPerSecond = 8 * kTransferBytes;

// The instances in `relays` share the appliance source1, and reserve at source0.
class GroupBandwidthTest : public testing::Test {
 protected:
  GroupBandwidthTest() {
    world.scheduler.run_for(2s);
    pb::GroupSpec spec;
    spec.set_name("group0");
    spec.set_id(1);
    spec.mutable_settings()->set_bandwidth_limit_bytes_per_second(kLimitBytesPerSecond);
    pb::LeaderRecord leader;
    leader.set_appliance("source0");
    const auto record = coordinator.context.mirror.get_value<pb::ApplianceRecord>(kAppliancePrefix + "source0");
    for (SiteAppliance* appliance : {&coordinator, &peer}) {
      EXPECT_TRUE(world.scheduler.run_until_complete(appliance->context.mirror.commit(
          {.writes = {make_put(kGroupPrefix + "group0", spec), make_put(kLeaderPrefix + "group0", leader),
                      make_put(record.key, *record)}})));
    }
    world.scheduler.run_for(2s);
    while (relays.size() < 8) relays.emplace_back(peer.context, spec, [] { return kLimitBytesPerSecond; });
  }
  ~GroupBandwidthTest() override { coordinator.context.dispatcher.cancel_handlers(); }

  Task<> run_transfers(GroupBandwidth& relay, pb::LinkDirection direction, uint64_t used_bytes = kTransferBytes) {
    while (true) {
      const uint64_t reserved_bytes =
          co_await relay.reserve_bytes(direction, kTransferBytes, TrafficClass::kForeground);
      co_await sleep_for(peer.runtime, 10ms);
      relay.correct_usage(direction, reserved_bytes, used_bytes, TrafficClass::kForeground);
      transferred_bytes += used_bytes;
    }
  }

  double measure_fraction_of_limit() {
    transferred_bytes = 0;
    world.scheduler.run_for(100s);
    return static_cast<double>(transferred_bytes) / (100 * kLimitBytesPerSecond);
  }

  SimulatedWorld world;
  SiteAppliance coordinator{world, Site::kSource, "source0", "recovery0"};
  SiteAppliance peer{world, Site::kSource, "source1", "recovery0"};
  Relay coordinator_relay{coordinator.context};
  std::deque<GroupBandwidth> relays;
  uint64_t transferred_bytes = 0;
  TaskScope transfers;
};

TEST_F(GroupBandwidthTest, AnyNumberOfBusyRelaysPassesTheLimit) {
  for (GroupBandwidth& relay : relays) {
    transfers.spawn(run_transfers(relay, pb::LINK_DIRECTION_TO_COPIES));
    transfers.spawn(run_transfers(relay, pb::LINK_DIRECTION_TO_COPIES));
    EXPECT_NEAR(measure_fraction_of_limit(), 1, 0.01);
  }
}

TEST_F(GroupBandwidthTest, EachDirectionHasTheWholeLimit) {
  transfers.spawn(run_transfers(relays[0], pb::LINK_DIRECTION_TO_COPIES));
  transfers.spawn(run_transfers(relays[0], pb::LINK_DIRECTION_TO_HOSTS));
  EXPECT_NEAR(measure_fraction_of_limit(), 2, 0.02);
}

TEST_F(GroupBandwidthTest, CompressedRepliesCountWithTheirActualSize) {
  transfers.spawn(run_transfers(relays[0], pb::LINK_DIRECTION_TO_HOSTS, kTransferBytes / 4));
  EXPECT_NEAR(measure_fraction_of_limit(), 1, 0.01);
}

TEST_F(GroupBandwidthTest, TransfersContinueWithinTheLimitWhileTheCoordinatorHangs) {
  transfers.spawn(run_transfers(relays[0], pb::LINK_DIRECTION_TO_COPIES));
  coordinator.runtime.suspend();
  const double fraction = measure_fraction_of_limit();
  EXPECT_GT(fraction, 0.4);
  EXPECT_LE(fraction, 1);
  coordinator.runtime.resume();
  world.scheduler.run_for(10s);
  EXPECT_NEAR(measure_fraction_of_limit(), 1, 0.01);
}

}  // namespace
}  // namespace tidemark
