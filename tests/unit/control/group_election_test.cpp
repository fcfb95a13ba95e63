#include "control/peers/group_election.h"

#include <gtest/gtest.h>

#include "control/pacing.h"
#include "protocol/group.pb.h"
#include "rpc/server.h"
#include "support/simulated_etcd.h"

namespace tidemark {
namespace {

struct TestCoordinator : GroupCoordinator {
  explicit TestCoordinator(Leadership leadership) : leadership(std::move(leadership)) {}
  Task<Status> check_successor(std::string address) override {
    if (address == "blocked:1") co_return make_error(ErrorCode::kFailedPrecondition, "no host reaches it");
    co_return Status();
  }
  uint64_t count_granted_gsns() override { return granted_gsn_count; }

  Leadership leadership;
  uint64_t granted_gsn_count = 0;
};

// An appliance whose group.status returns its own name.
struct Node {
  Node(SimulatedWorld& world, SimulatedEtcd& etcd, const std::string& name)
      : runtime(world, disk, {.name = name}),
        store(etcd.create_client(runtime)),
        context(runtime, {.name = name, .site = Site::kRecovery, .address = name + ":1"}, *store) {
    EXPECT_TRUE(server.listen(context.config.address));
    context.admin.add_handler("group.status", std::bind_front(&Node::get_status, this));
    context.admin.add_handler("image.list", std::bind_front(&Node::get_status, this));
  }
  ~Node() {
    context.dispatcher.cancel_handlers();
    context.admin.cancel_operations();
  }

  Result<TestCoordinator*> find_coordinator() const { return election.find_coordinator<TestCoordinator>("group"); }
  Task<Result<Json>> get_status(AdminRequest /*request*/) const {
    CO_RETURN_IF_ERROR(find_coordinator());
    co_return Json{{"name", context.config.name}};
  }

  MemoryFileSystem disk;
  SimulatedRuntime runtime;
  std::unique_ptr<ControlStore> store;
  ApplianceContext context;
  RpcServer server{runtime, context.dispatcher};
  GroupElection election{context, [](Leadership leadership) { return std::make_unique<TestCoordinator>(leadership); }};
};

class GroupElectionTest : public testing::Test {
 protected:
  GroupElectionTest() {
    for (const char* name : {"a", "b", "c"}) nodes.emplace_back(world, etcd, name);
    pb::GroupSpec spec;
    spec.set_name("group");
    EXPECT_TRUE(etcd.commit({.writes = {make_put(kGroupPrefix + "group", spec)}}));
    world.scheduler.run_for(2s);
  }

  std::vector<Node*> list_leaders() {
    std::vector<Node*> leaders;
    for (Node& node : nodes) {
      if (node.find_coordinator()) leaders.push_back(&node);
    }
    return leaders;
  }
  void add_groups(int group_count) {
    for (int index = 0; index < group_count; ++index) {
      pb::GroupSpec spec;
      spec.set_name(fmt::format("group{}", index));
      EXPECT_TRUE(etcd.commit({.writes = {make_put(kGroupPrefix + spec.name(), spec)}}));
    }
    world.scheduler.run_for(5s);
  }
  void suspend_node(Node& node, Duration duration) {
    node.runtime.suspend();
    world.scheduler.run_for(duration);
    node.runtime.resume();
    world.scheduler.run_for(1s);
  }
  Node& get_other_node(const Node* node) { return &nodes.front() == node ? nodes.back() : nodes.front(); }
  Result<Json> execute_status(Node& node, Json arguments = {{"group", "group"}}) {
    return world.scheduler.run_until_complete(node.context.admin.execute({"group.status", std::move(arguments)}));
  }

  SimulatedWorld world;
  SimulatedEtcd etcd{world};
  std::list<Node> nodes;
};

class LeaderBalancerTest : public GroupElectionTest {
 protected:
  LeaderBalancerTest() {
    for (int index = 1; index < 32; ++index) {
      pb::GroupSpec spec;
      spec.set_name(fmt::format("group{}", index));
      spec.add_streams();
      EXPECT_TRUE(etcd.commit({.writes = {make_put(kGroupPrefix + spec.name(), spec)}}));
    }
    world.scheduler.run_for(25s);
  }

  ControlMirror& get_mirror() { return nodes.front().context.mirror; }
  int64_t count_groups(const std::string& appliance) {
    return std::ranges::count_if(get_mirror().list_values<pb::LeaderRecord>(kLeaderPrefix),
                                 [&](const auto& leader) { return leader->appliance() == appliance; });
  }
};

TEST_F(LeaderBalancerTest, AddedAppliancesTakeTheirShareAndThenNothingMoves) {
  for (const char* name : {"d", "e", "f", "g", "h"}) nodes.emplace_back(world, etcd, name);
  world.scheduler.run_for(30s);
  for (const Node& node : nodes) EXPECT_LE(std::abs(count_groups(node.context.config.name) - 4), 1);
  const int64_t revision = get_mirror().get_prefix_revision(kLeaderPrefix);
  world.scheduler.run_for(60s);
  EXPECT_EQ(get_mirror().get_prefix_revision(kLeaderPrefix), revision);
}

TEST_F(LeaderBalancerTest, BusyGroupStaysAndGetsAnApplianceOfItsOwn) {
  Node* leader = list_leaders().front();
  for (int second = 0; second < 90; ++second) {
    leader->find_coordinator().value()->granted_gsn_count += 300'000;
    world.scheduler.run_for(1s);
  }
  EXPECT_EQ(count_groups(leader->context.config.name), 1);
}

TEST_F(LeaderBalancerTest, UnreachableOrRestartingApplianceTakesNoGroup) {
  nodes.emplace_back(world, etcd, "blocked");
  for (const Duration uptime : {10s, 25s, 50s}) {
    nodes.emplace_back(world, etcd, "restarting");
    world.scheduler.run_for(uptime);
    EXPECT_EQ(count_groups("restarting"), 0);
    nodes.pop_back();
  }
  EXPECT_EQ(count_groups("blocked"), 0);
}

TEST_F(LeaderBalancerTest, GroupWithACommandOrAWorkflowStays) {
  Node* leader = list_leaders().front();
  for (const auto& stored : get_mirror().list_values<pb::GroupSpec>(kGroupPrefix)) {
    pb::GroupSpec spec = *stored;
    spec.set_is_quiesced(spec.name() != "group");
    ASSERT_TRUE(etcd.commit({.writes = {make_put(stored.key, spec)}}));
  }
  nodes.emplace_back(world, etcd, "d");
  {
    const auto command = leader->find_coordinator().value()->track_command();
    world.scheduler.run_for(30s);
    EXPECT_EQ(count_groups("d"), 0);
  }
  world.scheduler.run_for(10s);
  EXPECT_EQ(count_groups("d"), 1);
}

TEST_F(GroupElectionTest, MirrorOfAReplacedClusterCommitsNothingToItsSuccessor) {
  ControlMirror& mirror = nodes.front().context.mirror;
  etcd.erase_data();
  const Status status = world.scheduler.run_until_complete(mirror.commit({.writes = {{"stale", "value"}}}));
  EXPECT_TRUE(has_error_code(status, ErrorCode::kConflict));
  EXPECT_TRUE(etcd.read_prefix("stale").entries.empty());
  EXPECT_TRUE(world.scheduler.run_until_complete(mirror.commit({.writes = {{"current", "value"}}})));
}

TEST_F(GroupElectionTest, CommitToARestoredClusterFailsIfTheMirrorRefusesIt) {
  ControlMirror& mirror = nodes.front().context.mirror;
  const StoreSnapshot old_cluster = etcd.read_prefix("");
  ASSERT_TRUE(world.scheduler.run_until_complete(mirror.commit({.writes = {{"current", "value"}}})));
  mirror.set_store_check([](const StoreSnapshot&) -> Task<Status> {
    co_return make_error(ErrorCode::kUnavailable, "the cluster is old");
  });
  etcd.restore_data(old_cluster);
  EXPECT_FALSE(world.scheduler.run_until_complete(mirror.commit({.writes = {{"stale", "value"}}})));
}

TEST_F(GroupElectionTest, RepeatedTransactionDoesNotReachARestoredCluster) {
  ControlMirror& mirror = nodes.front().context.mirror;
  ASSERT_TRUE(world.scheduler.run_until_complete(mirror.commit({.writes = {{"key", "old"}}})));
  const StoreSnapshot old_cluster = etcd.read_prefix("");
  const Transaction transaction{{{"key", mirror.get_key_revision("key")}}, {{"key", "new"}}};
  ASSERT_TRUE(world.scheduler.run_until_complete(mirror.commit(transaction)));
  etcd.restore_data(old_cluster);
  EXPECT_FALSE(world.scheduler.run_until_complete(mirror.commit(transaction)));
  EXPECT_EQ(etcd.read_prefix("key").entries.at(0).value, "old");
}

TEST_F(GroupElectionTest, LeaderStopsIfAReplacedClusterHasAnotherRecordAtItsRevision) {
  Node* old_leader = list_leaders().front();
  const Transaction::Condition guard = old_leader->find_coordinator().value()->leadership.guard;
  const StoreSnapshot old_cluster = etcd.read_prefix("");
  etcd.erase_data();
  Transaction transaction;
  for (const StoreEntry& entry : old_cluster.entries) {
    if (!entry.key.starts_with("store/") && entry.key != guard.key)
      transaction.writes.push_back({entry.key, entry.value});
  }
  while (etcd.commit(transaction).value() < guard.revision - 1) {
  }
  const ApplianceContext& successor = get_other_node(old_leader).context;
  pb::LeaderRecord record;
  record.set_appliance(successor.config.name);
  record.set_incarnation(successor.membership.get_incarnation());
  ASSERT_EQ(etcd.commit({.writes = {make_put(guard.key, record)}}).value(), guard.revision);
  world.scheduler.run_for(10s);
  ASSERT_EQ(list_leaders().size(), 1);
  EXPECT_NE(list_leaders().front(), old_leader);
}

TEST_F(GroupElectionTest, RestartedApplianceWithoutTheLinkReplacesNoLeader) {
  world.scheduler.run_for(10s);
  Node* leader = list_leaders().front();
  const int64_t revision = leader->find_coordinator().value()->leadership.guard.revision;
  const std::string name = get_other_node(leader).context.config.name;
  for (int restart_count = 0; restart_count < 30; ++restart_count) {
    nodes.remove_if([&](const Node& node) { return node.context.config.name == name; });
    nodes.emplace_back(world, etcd, name);
    world.scheduler.run_for(8013ms);
    ASSERT_EQ(leader->context.mirror.get_key_revision(kLeaderPrefix + "group"), revision) << restart_count;
  }
}

TEST_F(GroupElectionTest, RoutesAnOperationToTheOneLeader) {
  ASSERT_EQ(list_leaders().size(), 1);
  for (Node& node : nodes) EXPECT_EQ(execute_status(node).value()["name"], list_leaders().front()->context.config.name);
}

TEST_F(GroupElectionTest, KeepsTheLeadersOfManyGroupsWhileStallsGrowAndStillReplacesAFailedOne) {
  add_groups(300);
  world.scheduler.run_for(2min);  // The balancer finishes its moves.
  const ControlMirror& mirror = nodes.front().context.mirror;
  ASSERT_EQ(mirror.count_keys(kLeaderPrefix), 301);
  const int64_t revision = mirror.get_prefix_revision(kLeaderPrefix);
  for (const Duration stall : {800ms, 2000ms, 5000ms}) {
    for (Node& node : nodes) suspend_node(node, stall);
  }
  EXPECT_EQ(mirror.get_prefix_revision(kLeaderPrefix), revision);

  nodes.back().runtime.suspend();
  world.scheduler.run_for(12s);
  for (const auto& leader : mirror.list_values<pb::LeaderRecord>(kLeaderPrefix)) ASSERT_NE(leader->appliance(), "c");
}

TEST_F(GroupElectionTest, PacesThePollsOfAnIdleGroupOnlyAmongManyGroups) {
  ApplianceContext& context = nodes.front().context;
  ActivityTracker activity(context, 0);
  const auto count_polls = [&](bool is_active) {
    int poll_count = 0;
    for (const auto deadline = context.runtime.get_monotonic_time() + 80s;
         context.runtime.get_monotonic_time() < deadline; ++poll_count) {
      if (is_active) activity.record_activity();
      world.scheduler.run_until_complete(activity.wait_for_poll(1s));
    }
    return poll_count;
  };
  EXPECT_NEAR(count_polls(false), 80, 1);
  add_groups(300);
  EXPECT_NEAR(count_polls(false), 10, 1);
  EXPECT_NEAR(count_polls(true), 80, 1);
}

TEST_F(GroupElectionTest, StoresABurstOfEventsInOrderInFewTransactions) {
  ApplianceContext& context = nodes.front().context;
  const int64_t revision = context.mirror.get_revision();
  for (int index = 0; index < 1200; ++index) {
    if (index % 600 == 0) world.scheduler.run_for(5s);
    if (index == 700) context.events.record_guarded_event({kLeaderPrefix + "group", 1}, "group", "deposed", "");
    context.events.record_event("group", "numbered", std::to_string(index));
  }
  world.scheduler.run_for(5s);
  EXPECT_LT(context.mirror.get_revision() - revision, 100);
  const auto events = context.events.list_events();
  ASSERT_EQ(events.size(), 1000);
  for (size_t index = 0; index < events.size(); ++index)
    ASSERT_EQ(events[index]->message(), std::to_string(1199 - index));
}

TEST_F(GroupElectionTest, ReplacesASuspendedLeaderAndFencesItsTransactions) {
  Node* old_leader = list_leaders().front();
  const Transaction::Condition guard = old_leader->find_coordinator().value()->leadership.guard;
  old_leader->runtime.suspend();
  EXPECT_NE(execute_status(get_other_node(old_leader)).value()["name"], old_leader->context.config.name);
  EXPECT_TRUE(has_error_code(etcd.commit({.conditions = {guard}}), ErrorCode::kConflict));
  old_leader->runtime.resume();
  world.scheduler.run_for(2s);
  ASSERT_EQ(list_leaders().size(), 1);
  EXPECT_NE(list_leaders().front(), old_leader);
}

TEST_F(GroupElectionTest, KeepsItsLeaderWithoutAnEtcdQuorum) {
  const std::vector<Node*> leaders = list_leaders();
  etcd.set_quorum(false);
  world.scheduler.run_for(30s);
  EXPECT_EQ(list_leaders(), leaders);
  EXPECT_TRUE(execute_status(get_other_node(leaders.front())));
  etcd.set_quorum(true);
  world.scheduler.run_for(30s);
  EXPECT_EQ(list_leaders(), leaders);
}

TEST_F(GroupElectionTest, ReplacesALeaderThatCannotReachEtcd) {
  Node* old_leader = list_leaders().front();
  const std::string name = old_leader->context.config.name;
  world.network.block_traffic(name, etcd.get_name());
  world.scheduler.run_for(10s);
  EXPECT_NE(execute_status(get_other_node(old_leader)).value()["name"], name);
  world.network.unblock_traffic(name, etcd.get_name());
  world.scheduler.run_for(10s);
  ASSERT_EQ(list_leaders().size(), 1);
  EXPECT_NE(list_leaders().front(), old_leader);
}

TEST_F(GroupElectionTest, ReplacedLeaderAnswersNoReadAndFlagsItsStatus) {
  Node* old_leader = list_leaders().front();
  const auto list_images = [&] {
    return world.scheduler.run_until_complete(old_leader->context.admin.execute({"image.list", {{"group", "group"}}}));
  };
  etcd.set_quorum(false);
  EXPECT_TRUE(list_images());
  Json status = execute_status(*old_leader).value();
  EXPECT_FALSE(status.contains(kUnconfirmedCoordinatorField));
  EXPECT_EQ(status["warnings"],
            Json::array({"the recovery site's etcd, which a failover needs, has not answered appliance=" +
                         old_leader->context.config.name}));
  etcd.set_quorum(true);
  world.network.block_traffic(old_leader->context.config.name, "*");
  world.network.block_traffic("*", old_leader->context.config.name);
  world.scheduler.run_for(2s);
  ASSERT_EQ(list_leaders().size(), 2);
  EXPECT_TRUE(has_error_code(list_images(), ErrorCode::kWrongNode));
  EXPECT_TRUE(execute_status(*old_leader).value().value(kUnconfirmedCoordinatorField, false));
}

Task<Result<Json>> report_missing_bookmark(AdminRequest /*request*/) {
  co_return make_error(ErrorCode::kNotFound, "the bookmark does not exist");
}

TEST_F(GroupElectionTest, ReplacedLeaderDoesNotReportAnObjectAsMissing) {
  Node* old_leader = list_leaders().front();
  old_leader->context.admin.add_handler("image.open", report_missing_bookmark);
  const auto open_image = [&] {
    return world.scheduler.run_until_complete(
        old_leader->context.admin.execute({"image.open", {{"group", "group"}, {"at", "bookmark"}}}));
  };
  EXPECT_TRUE(has_error_code(open_image(), ErrorCode::kNotFound));
  world.network.block_traffic(old_leader->context.config.name, "*");
  world.network.block_traffic("*", old_leader->context.config.name);
  world.scheduler.run_for(2s);
  ASSERT_EQ(list_leaders().size(), 2);
  EXPECT_TRUE(has_error_code(open_image(), ErrorCode::kUnavailable));
}

TEST_F(GroupElectionTest, MovesOffADrainingAppliance) {
  Node* old_leader = list_leaders().front();
  const auto stored =
      old_leader->context.mirror.get_value<pb::ApplianceRecord>(kAppliancePrefix + old_leader->context.config.name);
  pb::ApplianceRecord record = *stored;
  record.set_is_draining(true);
  ASSERT_TRUE(etcd.commit({.writes = {make_put(stored.key, record)}}));
  world.scheduler.run_for(2s);
  ASSERT_EQ(list_leaders().size(), 1);
  EXPECT_NE(list_leaders().front(), old_leader);
}

TEST_F(GroupElectionTest, FollowsEtcdAcrossACompaction) {
  Node* leader = list_leaders().front();
  world.network.block_traffic("*", etcd.get_name());
  world.network.block_traffic(etcd.get_name(), "*");
  ASSERT_TRUE(etcd.commit({.writes = {make_delete(kGroupPrefix + "group")}}));
  ASSERT_TRUE(etcd.commit({.writes = {make_delete(kLeaderPrefix + "group")}}));
  etcd.compact_history();
  world.scheduler.run_for(10s);
  EXPECT_TRUE(leader->find_coordinator());
  world.network.unblock_traffic("*", etcd.get_name());
  world.network.unblock_traffic(etcd.get_name(), "*");
  world.scheduler.run_for(10s);
  EXPECT_TRUE(list_leaders().empty());
}

TEST_F(GroupElectionTest, RefusesInvalidArguments) {
  EXPECT_TRUE(has_error_code(execute_status(nodes.front(), {{"group", "other"}}), ErrorCode::kNotFound));
  for (const Json& arguments : {Json::object(), Json{{"group", "../x"}}, Json{{"group", 1}},
                                Json{{"group", "group"}, {"site", "moon"}}, Json{{"group", "group"}, {"x", "y"}}}) {
    EXPECT_TRUE(has_error_code(execute_status(nodes.front(), arguments), ErrorCode::kInvalidArgument)) << arguments;
  }
}

}  // namespace
}  // namespace tidemark
