// The recovery cases of docs/internals/copies.md that concern crashes, partitions, replaced disks and placement.
#include <algorithm>

#include "recovery_site.h"

namespace tidemark {
namespace {

class ViewChangeTest : public RecoverySiteTest {
 protected:
  bool has_copy_files(const std::string& name) {
    const std::set<std::string> appliance_paths{"/data/copies/lock",    "/data/copies/probe", "/data/copies/reserve",
                                                "/data/copies/witness", "/data/owner",        "/data/etcd-progress"};
    return std::ranges::any_of(get_node(name).disk.list_files(kDataDirectory), [&](const std::string& path) {
      return !appliance_paths.contains(path) && !path.starts_with("/data/catalogs/");
    });
  }
  // The images up to `last_gsn` are exact, and a later one is refused.
  void expect_salvaged_history(Gsn last_gsn) {
    expect_copies(get_copy_set().in_sync_size(), last_gsn);
    pb::ReadExtents request;
    *request.mutable_at() = to_proto(get_last_gsn());
    EXPECT_FALSE(run_task(call_primary(request, {}, 5s)));
    wait_for_condition("the event", [&] { return has_event("copy_salvaged"); });
    EXPECT_FALSE(has_event("history_lost"));
  }

  void expect_new_history(uint64_t old_history_id) {
    const auto reply = open_epoch(position_.epoch + 1);
    ASSERT_TRUE(reply);
    EXPECT_NE(reply->history_id(), old_history_id);
    EXPECT_EQ(reply->summary().write_count_total(), 0);
    wait_for_condition("the event", [&] { return has_event("history_lost"); });
  }
};

TEST_F(ViewChangeTest, BackupTakesOverAndThePreferredPrimaryReturns) {
  write_blocks(10);
  crash_node("a");
  const Duration crash_time = world_.scheduler.get_time();
  write_blocks(1);
  EXPECT_LT(to_seconds(world_.scheduler.get_time() - crash_time), 1.5);
  write_blocks(10);
  start_node("a");
  wait_for_members("a", {"a", "b"});
  expect_copies(2, {kTerm, 5});
  expect_copies(2, get_last_gsn());
}

TEST_F(ViewChangeTest, SuspendedPrimaryCommitsNothingWhenItResumes) {
  write_blocks(5);
  get_node("a").process->runtime.suspend();
  world_.network.block_traffic(etcd_.get_name(), "a");
  const Batch stale_batch = make_batch();
  wait_for_members("b", {"b"});
  ASSERT_TRUE(open_epoch(2));
  get_node("a").process->runtime.resume();
  pb::AppendBatch request;
  request.set_stream_id(kStreamId);
  EXPECT_FALSE(run_task(get_client("a").call(request, 20s, {stale_batch.get_bytes()})));

  world_.network.unblock_traffic(etcd_.get_name(), "a");
  wait_for_members("a", {"a", "b"});
  EXPECT_EQ(get_report("a").summary().write_count_total(), 5);
  --last_index_;
  write_blocks(3);
  expect_copies(2, get_last_gsn());
}

TEST_F(ViewChangeTest, RestartedCopyWaitsForTheOtherMember) {
  write_blocks(5);
  const auto old_disk = save_disk("a");
  write_blocks(5);
  crash_node("a");
  crash_node("b");
  replace_disk("a", old_disk);
  start_node("a");
  wait_for_problem("a", "appliance=b");
  EXPECT_FALSE(run_task(call_primary(pb::ListWrites(), {}, 30s)));
  EXPECT_FALSE(get_report("a").has_summary());
  start_node("b");
  wait_for_members("a", {"a", "b"});
  expect_copies(2, get_last_gsn());
}

TEST_F(ViewChangeTest, RemovedCopyNeverTakesOver) {
  crash_node("b");
  write_blocks(5);
  crash_node("a");
  start_node("b");
  wait_for_problem("b", "appliance=a");
  EXPECT_FALSE(run_task(call_primary(pb::ListWrites(), {}, 30s)));
  start_node("a");
  wait_for_members("a", {"a", "b"});
  expect_copies(2, get_last_gsn());
}

TEST_F(ViewChangeTest, DeclaringTheOtherMemberLostEndsTheWait) {
  write_blocks(5);
  crash_node("a");
  crash_node("b");
  start_node("b");
  wait_for_problem("b", "appliance=a");
  declare_lost("a");
  wait_for_members("b", {"b"});
  expect_copies(1, get_last_gsn());
  EXPECT_TRUE(etcd_.read_prefix(kLostCopyPrefix).entries.empty());
}

TEST_F(ViewChangeTest, EmptyDiskIsRebuiltWithHistoryAndPins) {
  const Gsn pin{kTerm, 30};
  write_blocks(300);
  trim_log({pin});
  const Gsn trim_point = get_last_gsn();
  write_blocks(20);
  crash_node("a");
  replace_disk("a");
  start_node("a");
  write_blocks(20);
  wait_for_members("a", {"a", "b"});
  for (const Gsn at : {pin, trim_point, get_last_gsn()}) expect_copies(2, at);
}

TEST_F(ViewChangeTest, CopyBehindTheTrimPointIsRebuilt) {
  write_blocks(5);
  crash_node("b");
  write_blocks(300);
  trim_log();
  start_node("b");
  wait_for_members("a", {"a", "b"});
  expect_copies(2, get_last_gsn());
}

// The rebuild of "b" stops after each number of disk mutations in turn, and "a" is then lost for good.
class InterruptedRebuildTest : public ViewChangeTest, public testing::WithParamInterface<int> {};

TEST_P(InterruptedRebuildTest, LeavesTheOldCopyOrTheNewOne) {
  write_blocks(5);
  crash_node("b");
  write_blocks(300);
  trim_log();
  start_node("b");
  MemoryFileSystem& disk = get_node("b").disk;
  const uint64_t last_mutation_count = disk.get_mutation_count() + GetParam();
  world_.scheduler.run_until([&] { return disk.get_mutation_count() >= last_mutation_count; }, 2s);
  crash_node("a");
  if (GetParam() % 2 == 0) {
    crash_node("b");
    start_node("b");
  }
  world_.scheduler.run_for(5s);
  declare_lost("a");
  wait_for_members("b", {"b"});
  const Gsn last_gsn = from_proto(get_report("b").summary().highest_gsn());
  EXPECT_THAT(last_gsn.index, testing::AnyOf(5, last_index_));
  expect_copies(1, last_gsn);
}

INSTANTIATE_TEST_SUITE_P(Steps, InterruptedRebuildTest, testing::Range(1, 90, 3));

TEST_F(ViewChangeTest, FinishedRebuildDeletesTheOldCopy) {
  write_blocks(5);
  crash_node("b");
  write_blocks(300);
  trim_log();
  start_node("b");
  wait_for_members("a", {"a", "b"});
  wait_for_condition("the deletion", [&] {
    return std::ranges::none_of(get_node("b").disk.list_files(kDataDirectory),
                                [](const std::string& path) { return path.contains(".previous"); });
  });
}

TEST_F(ViewChangeTest, SoleMemberRestartsWithItsData) {
  crash_node("b");
  write_blocks(5);
  world_.scheduler.run_for(3s);
  write_blocks(5);
  crash_node("a");
  start_node("a");
  expect_copies(1, get_last_gsn());
}

TEST_F(ViewChangeTest, SoleMemberWithAnOldDiskServesOnlyThePointsThatItHolds) {
  write_blocks(2);
  crash_node("b");
  write_blocks(3);
  const auto old_disk = save_disk("a");
  write_blocks(5);
  world_.scheduler.run_for(3s);
  restart_on_disks({{"a", old_disk}});
  wait_for_problem("a", "appliance=b");
  start_node("b");
  wait_for_members("a", {"a", "b"});
  expect_salvaged_history({kTerm, 5});
}

TEST_F(ViewChangeTest, CopyOutsideTheSetContinuesWhenTheSoleMemberIsEmpty) {
  write_blocks(5);
  crash_node("b");
  write_blocks(5);
  restart_on_disks({{"a", nullptr}});
  world_.scheduler.run_for(20s);
  wait_for_problem("a", "appliance=b");
  start_node("b");
  wait_for_problem("b", "appliances=a are empty");
  declare_lost("a");
  wait_for_members("a", {"a", "b"});
  expect_salvaged_history({kTerm, 5});
}

TEST_F(ViewChangeTest, RunningCopyOutsideTheSetContinuesWhenTheSoleMemberIsDeclaredLost) {
  write_blocks(5);
  get_node("b").process->runtime.suspend();
  world_.network.block_traffic("a", "b");
  write_blocks(5);
  crash_node("a");
  world_.network.reset_channels("a", "b");
  get_node("b").process->runtime.resume();
  wait_for_problem("b", "declare-lost");
  declare_lost("a");
  wait_for_members("b", {"b"});
  expect_salvaged_history({kTerm, 5});
}

TEST_F(ViewChangeTest, DeclaringTheCopyOutsideTheSetLostStartsANewHistory) {
  const uint64_t history_id = get_copy_set().history_id();
  crash_node("b");
  write_blocks(5);
  restart_on_disks({{"a", nullptr}});
  wait_for_problem("a", "appliance=b");
  declare_lost("b");
  wait_for_problem("a", "appliances=a are empty");
  declare_lost("a");
  expect_new_history(history_id);
}

TEST_F(ViewChangeTest, LossOfEveryDiskStartsANewHistoryOnceItIsDeclared) {
  const uint64_t history_id = get_copy_set().history_id();
  write_blocks(5);
  for (const char* name : {"a", "b"}) crash_node(name);
  for (const char* name : {"a", "b"}) {
    replace_disk(name);
    start_node(name);
  }
  for (const char* name : {"a", "b"}) {
    world_.scheduler.run_for(20s);
    EXPECT_EQ(get_copy_set().history_id(), history_id);
    declare_lost(name);
  }
  expect_new_history(history_id);
  wait_for_members("a", {"a", "b"});
}

TEST_F(ViewChangeTest, DeclaringEveryMemberLostStartsANewHistoryElsewhere) {
  const uint64_t history_id = get_copy_set().history_id();
  write_blocks(5);
  for (const char* name : {"a", "b"}) {
    crash_node(name);
    declare_lost(name);
  }
  set_placement({"c"});
  expect_new_history(history_id);
}

TEST_F(ViewChangeTest, MovedCopyIsDeletedOnlyAfterItsReplacementIsInSync) {
  write_blocks(20);
  crash_node("c");
  set_placement({"c", "b"});
  world_.scheduler.run_for(20s);
  expect_copies(2, get_last_gsn());
  start_node("c");
  wait_for_members("c", {"b", "c"});
  wait_for_condition("the deletion", [&] { return !has_copy_files("a"); });
  expect_copies(2, get_last_gsn());
}

TEST_F(ViewChangeTest, DataIsDeletedForATombstoneButNotForAMissingGroup) {
  write_blocks(5);
  crash_node("b");
  delete_value(kGroupPrefix + kGroup);
  start_node("b");
  world_.scheduler.run_for(20s);
  EXPECT_TRUE(has_copy_files("a") && has_copy_files("b"));
  put_value(kDeletedGroupPrefix + format_id(kGroupId), spec_);
  wait_for_condition("the deletion", [&] { return !has_copy_files("a") && !has_copy_files("b"); });
}

TEST_F(ViewChangeTest, ThreeCopiesSurviveTwoLosses) {
  set_placement({"a", "b", "c"});
  wait_for_members("a", {"a", "b", "c"});
  write_blocks(10);
  crash_node("a");
  crash_node("b");
  write_blocks(10);
  expect_copies(1, get_last_gsn());
}

}  // namespace
}  // namespace tidemark
