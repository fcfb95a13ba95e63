// The limits on groups, volumes, streams and tombstones. The simulation's count_limits has those within a group.
#include <gtest/gtest.h>

#include "control/store/tombstones.h"
#include "coordinator/commands/group_operations.h"
#include "coordinator/commands/volume_selection.h"
#include "support/simulated_etcd.h"
#include "support/simulated_runtime.h"

namespace tidemark::coordinator {
namespace {

// One recovery appliance, without a source site.
class SiteLimitsTest : public testing::Test {
 protected:
  SiteLimitsTest() { world_.scheduler.run_for(1s); }

  void put_group(const std::string& key, uint64_t id) {
    pb::GroupSpec spec;
    spec.set_name(fmt::format("group{}", id));
    spec.set_id(id);
    ASSERT_TRUE(etcd_.commit({.writes = {make_put(key, spec)}}));
  }

  Result<Json> execute(Task<Result<Json>> (*operation)(ApplianceContext&, AdminRequest), const std::string& group) {
    world_.scheduler.run_for(1s);
    return world_.scheduler.run_until_complete(operation(context_, {.arguments = {{"group", group}}}));
  }

  Status add_hosts(size_t host_count, size_t volumes_per_host) {
    HostInventories inventories;
    std::vector<std::string> selectors;
    for (size_t host_index = 0; host_index < host_count; ++host_index) {
      pb::HostInventory& inventory = inventories[selectors.emplace_back(fmt::format("host{}", host_index))];
      for (size_t index = 0; index < volumes_per_host; ++index) {
        pb::HostInventory::Volume& volume = *inventory.add_volumes();
        volume.set_name(fmt::format("volume{}-{}", host_index, index));
        volume.set_size_bytes(kMebibyte);
      }
    }
    pb::GroupSpec spec;
    uint32_t last_volume_id = 0;
    return add_streams(context_, selectors, inventories, spec, last_volume_id);
  }

  SimulatedWorld world_;
  SimulatedEtcd etcd_{world_, "recovery"};
  MemoryFileSystem disk_;
  SimulatedRuntime runtime_{world_, disk_, {.name = "a", .site = "recovery"}};
  std::unique_ptr<ControlStore> store_ = etcd_.create_client(runtime_);
  ApplianceContext context_{runtime_, {.name = "a", .site = Site::kRecovery, .address = "a:1"}, *store_};
};

TEST_F(SiteLimitsTest, SiteHoldsAThousandGroups) {
  for (uint64_t id = 1; id < 1000; ++id) put_group(fmt::format("{}group{}", kGroupPrefix, id), id);
  // The request names no volume, which is checked after the count.
  EXPECT_TRUE(has_error_code(execute(create_group, "new"), ErrorCode::kInvalidArgument));
  put_group(kGroupPrefix + "group1000", 1000);
  EXPECT_TRUE(has_error_code(execute(create_group, "new"), ErrorCode::kLimitExceeded));
}

TEST_F(SiteLimitsTest, GroupHolds4096Volumes) {
  EXPECT_TRUE(add_hosts(1, 4096));
  EXPECT_TRUE(has_error_code(add_hosts(1, 4097), ErrorCode::kLimitExceeded));
}

TEST_F(SiteLimitsTest, GroupHolds1024Streams) {
  EXPECT_TRUE(add_hosts(1024, 1));
  EXPECT_TRUE(has_error_code(add_hosts(1025, 1), ErrorCode::kLimitExceeded));
}

TEST_F(SiteLimitsTest, DeletionRemovesTheOldestTombstonesBeyondTheLimit) {
  const auto has_tombstone = [&](uint64_t id) {
    return !etcd_.read_prefix(kDeletedGroupPrefix + format_id(id)).entries.empty();
  };
  for (uint64_t id = 1002; id > 1; --id) put_group(kDeletedGroupPrefix + format_id(id), id);
  put_group(kGroupPrefix + "group1", 1);
  ASSERT_TRUE(execute(delete_group, "group1"));
  EXPECT_EQ(etcd_.read_prefix(kDeletedGroupPrefix).entries.size(), kMaximumTombstoneCount);
  EXPECT_TRUE(has_tombstone(1) && has_tombstone(1000));
  EXPECT_FALSE(has_tombstone(1001));
}

}  // namespace
}  // namespace tidemark::coordinator
