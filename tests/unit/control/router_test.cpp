#include "control/router.h"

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

}  // namespace
}  // namespace tidemark
