#include "control/store/control_mirror.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "support/simulated_etcd.h"

namespace tidemark {
namespace {

Task<> undo_next_change(SimulatedEtcd& etcd, std::vector<std::string> later_keys) {
  const StoreSnapshot backup = etcd.read_prefix("");
  co_await etcd.wait_for_change("");
  etcd.restore_data(backup);
  for (const std::string& key : later_keys) std::ignore = etcd.commit({.writes = {{key, "other"}}});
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

// Commits "key" to a cluster that is then restored, and that writes `later_keys` before the mirror notices.
Status commit_before_restore(std::vector<std::string> later_keys) {
  SimulatedWorld world;
  SimulatedEtcd etcd(world);
  MemoryFileSystem disk;
  SimulatedRuntime runtime(world, disk, {.name = "appliance"});
  const std::unique_ptr<ControlStore> store = etcd.create_client(runtime);
  ControlMirror mirror(runtime, *store);
  world.scheduler.run_for(1s);
  TaskScope tasks;
  tasks.spawn(undo_next_change(etcd, std::move(later_keys)));
  return world.scheduler.run_until_complete(mirror.commit({.writes = {{"key", ""}}}));
}

TEST(ControlMirrorTest, CommitFailsIfTheClusterThatTookItWasReplaced) {
  for (const auto& later_keys : std::vector<std::vector<std::string>>{{}, {"other"}, {"key"}}) {
    EXPECT_TRUE(has_error_code(commit_before_restore(later_keys), ErrorCode::kUnavailable))
        << testing::PrintToString(later_keys);
  }
}

// An expected failure: journal/bugs/commit_succeeds_in_replaced_etcd.md.
TEST(ControlMirrorTest, CommitFailsIfTheReplacementWritesItsKeyLater) {
  const bool has_succeeded = commit_before_restore({"other", "key"}).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_succeeded), "has_succeeded");
}

}  // namespace
}  // namespace tidemark
