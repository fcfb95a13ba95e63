#include "control/store/control_mirror.h"

#include <gtest/gtest.h>

#include "support/simulated_etcd.h"

namespace tidemark {
namespace {

Task<> undo_next_change(SimulatedEtcd& etcd, bool reuses_revision) {
  const StoreSnapshot backup = etcd.read_prefix("");
  co_await etcd.wait_for_change("");
  etcd.restore_data(backup);
  if (reuses_revision) std::ignore = etcd.commit({.writes = {{"other", ""}}});
}

TEST(ControlMirrorTest, FollowsARestoredClusterThatHasReachedItsRevision) {
  SimulatedWorld world;
  SimulatedEtcd etcd(world);
  MemoryFileSystem disk;
  SimulatedRuntime runtime(world, disk, {.name = "appliance"});
  const std::unique_ptr<ControlStore> store = etcd.create_client(runtime);
  ControlMirror mirror(runtime, *store);
  ASSERT_TRUE(etcd.commit({.writes = {{"changed", "old"}}}));
  world.scheduler.run_for(1s);
  for (const std::string key : {"changed", "created"}) {
    const StoreSnapshot backup = etcd.read_prefix("");
    ASSERT_TRUE(world.scheduler.run_until_complete(mirror.commit({.writes = {{key, "lost"}}})));
    etcd.restore_data(backup);
    ASSERT_EQ(etcd.commit({.writes = {{"other", ""}}}).value(), mirror.get_revision());
    world.scheduler.run_for(10s);
    EXPECT_TRUE(etcd.commit({.conditions = {{key, mirror.get_key_revision(key)}}})) << key;
  }
}

TEST(ControlMirrorTest, CommitFailsIfTheClusterThatTookItWasReplaced) {
  SimulatedWorld world;
  SimulatedEtcd etcd(world);
  MemoryFileSystem disk;
  SimulatedRuntime runtime(world, disk, {.name = "appliance"});
  const std::unique_ptr<ControlStore> store = etcd.create_client(runtime);
  ControlMirror mirror(runtime, *store);
  world.scheduler.run_for(1s);
  for (const bool reuses_revision : {false, true}) {
    TaskScope tasks;
    tasks.spawn(undo_next_change(etcd, reuses_revision));
    const Status status = world.scheduler.run_until_complete(mirror.commit({.writes = {{"key", ""}}}));
    EXPECT_TRUE(has_error_code(status, ErrorCode::kUnavailable)) << reuses_revision;
    world.scheduler.run_for(10s);
  }
}

}  // namespace
}  // namespace tidemark
