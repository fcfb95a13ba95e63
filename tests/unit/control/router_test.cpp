#include "control/peers/router.h"

#include <gtest/gtest.h>

#include "protocol/group.pb.h"
#include "support/site_appliance.h"

namespace tidemark {
namespace {

// Creates group0, group1, ... with the leaders appliance<index> of `leader_indexes`, and returns the etcd revision.
int64_t commit_groups(SimulatedEtcd& etcd, const std::vector<uint64_t>& leader_indexes) {
  Transaction transaction;
  for (size_t group_index = 0; group_index < leader_indexes.size(); ++group_index) {
    pb::GroupSpec spec;
    spec.set_name(fmt::format("group{}", group_index));
    spec.set_id(group_index + 1);
    pb::LeaderRecord leader;
    leader.set_appliance(fmt::format("appliance{}", leader_indexes[group_index]));
    leader.set_incarnation(leader_indexes[group_index] + 1);
    transaction.writes.push_back(make_put(kGroupPrefix + spec.name(), spec));
    transaction.writes.push_back(make_put(kLeaderPrefix + spec.name(), leader));
  }
  return etcd.commit(transaction).value();
}

TEST(RouterTest, FindsSwappedCoordinatorsOfAReplacedEtcdAtTheSameRevision) {
  SimulatedWorld world;
  SiteAppliance source(world, Site::kSource, "source0", "recovery0");
  SiteAppliance recovery(world, Site::kRecovery, "recovery0", "source0");
  const Router& router = recovery.context.router;
  world.scheduler.run_for(10s);
  const int64_t revision = commit_groups(source.etcd, {0, 1});
  world.scheduler.run_for(10s);

  world.network.block_traffic("recovery0", "source0");
  world.scheduler.run_for(10s);
  source.etcd.erase_data();
  world.scheduler.run_for(10s);
  ASSERT_EQ(commit_groups(source.etcd, {1, 0}), revision);
  world.scheduler.run_for(10s);
  ASSERT_EQ(router.find_coordinator(Site::kSource, "group0"), "appliance0");

  world.network.unblock_traffic("recovery0", "source0");
  world.scheduler.run_for(30s);
  EXPECT_EQ(router.find_coordinator(Site::kSource, "group0"), "appliance1");
  EXPECT_EQ(router.find_coordinator(Site::kSource, "group1"), "appliance0");
}

TEST(RouterTest, FindsANewStreamOfARestoredEtcdAtTheSameRevision) {
  SimulatedWorld world;
  SiteAppliance source(world, Site::kSource, "source0", "recovery0");
  SiteAppliance recovery(world, Site::kRecovery, "recovery0", "source0");
  const auto commit_stream = [&](StreamId stream_id) {
    pb::GroupSpec spec;
    spec.set_name("group0");
    spec.add_streams()->set_id(stream_id);
    pb::CopySet copy_set;
    copy_set.set_primary("recovery0");
    return recovery.etcd
        .commit({.writes = {make_put(kGroupPrefix + spec.name(), spec),
                            make_put(kCopySetPrefix + format_id(stream_id), copy_set)}})
        .value();
  };
  world.scheduler.run_for(10s);
  const int64_t revision = commit_stream(1);
  world.scheduler.run_for(10s);

  world.network.block_traffic("source0", "recovery0");
  world.scheduler.run_for(10s);
  recovery.etcd.erase_data();
  world.scheduler.run_for(10s);
  ASSERT_EQ(commit_stream(2), revision);
  world.scheduler.run_for(10s);

  world.network.unblock_traffic("source0", "recovery0");
  world.scheduler.run_for(30s);
  EXPECT_EQ(source.context.router.find_primary(2), "recovery0");
}

}  // namespace
}  // namespace tidemark
