// A standby takes the new batches while a member is out, and never counts as a complete copy before its backfill.
#include "recovery_site.h"

namespace tidemark {
namespace {

// "b" is down with a prefix of the stream, and "c" has the rest.
class StandbyTest : public RecoverySiteTest {
 protected:
  void SetUp() override {
    RecoverySiteTest::SetUp();
    spec_.mutable_streams(0)->set_standby("c");
    put_value(kGroupPrefix + kGroup, spec_);
    write_blocks(40);
    crash_node("b");
    write_blocks(10);
    wait_for_condition("the standby", [&] { return contains_name(get_copy_set().partial_members(), "c"); });
    write_blocks(10);
  }

  bool has_copy_files(const std::string& name) {
    return std::ranges::any_of(get_node(name).disk.list_files(kDataDirectory),
                               [](const std::string& path) { return path.starts_with(get_copy_directory()); });
  }
};

class StandbyOverrideTest : public RecoverySiteTest {
 protected:
  void expect_standby_after_loss(const std::string& standby, const std::string& overriding_standby) {
    spec_.mutable_streams(0)->set_standby(standby);
    pb::StreamSpec::StandbyOverride& entry = *spec_.mutable_streams(0)->add_standby_overrides();
    entry.set_member("b");
    entry.set_standby(overriding_standby);
    put_value(kGroupPrefix + kGroup, spec_);
    write_blocks(10);
    crash_node("b");
    write_blocks(10);
    wait_for_condition("the standby", [&] { return contains_name(get_copy_set().partial_members(), "c"); });
    EXPECT_EQ(get_copy_set().active_standby(), "c");
  }
};

TEST_F(StandbyOverrideTest, ReplacesTheStandbyForItsMember) { expect_standby_after_loss("absent", "c"); }
TEST_F(StandbyOverrideTest, IsIgnoredIfItsApplianceIsUnusable) { expect_standby_after_loss("c", "absent"); }

TEST_F(StandbyTest, FetchesNoBaseAndIsDeletedWhenTheMemberReturns) {
  world_.scheduler.run_for(10s);
  EXPECT_TRUE(get_report("c").is_partial());
  EXPECT_FALSE(get_report("c").is_in_sync());
  EXPECT_LT(get_report("c").log_bytes(), 30 * kBlockBytes);
  expect_copies(1, get_last_gsn());

  start_node("b");
  wait_for_members("a", {"a", "b"});
  wait_for_condition("the deletion", [&] { return !has_copy_files("c"); });
  EXPECT_THAT(get_copy_set().partial_members(), testing::IsEmpty());
  expect_copies(2, get_last_gsn());
}

TEST_F(StandbyTest, IsBackfilledOnceThePlacementNamesIt) {
  const Gsn pin{kTerm, 20};
  trim_log({pin});
  set_placement({"a", "c"});
  wait_for_members("a", {"a", "c"});
  expect_copies(2, pin);
  expect_copies(2, get_last_gsn());
}

TEST_F(StandbyTest, TakesOverOnlyAfterTheEarlierMemberHasSuppliedTheBase) {
  crash_node("a");
  world_.scheduler.run_for(30s);
  EXPECT_EQ(get_copy_set().primary(), "a");

  start_node("b");
  wait_for_members("b", {"b", "c"});
  EXPECT_THAT(get_copy_set().restarts(), testing::IsEmpty());
  expect_copies(2, get_last_gsn());
}

TEST_F(StandbyTest, TakeoverUsesTheConnectionTableOfTheSuffix) {
  fail_over(1, get_last_gsn());
  const auto device = open_device("c", "group/group0/volume0");
  ASSERT_TRUE(run_task(device->write(0, make_block(1000), false)));
  crash_node("a");
  start_node("b");
  EXPECT_TRUE(run_task(device->write(0, make_block(1001), false)));
}

TEST_F(StandbyTest, SuffixThatCannotBeOpenedIsReplaced) {
  crash_node("c");
  for (const char* name : {"manifest", "manifest.duplicate"})
    get_node("c").disk.flip_bit(get_copy_directory() + ".suffix/journal/" + name, 6);
  start_node("c");
  write_blocks(10);
  set_placement({"a", "c"});
  wait_for_members("a", {"a", "c"});
  expect_copies(2, get_last_gsn());
}

TEST_F(StandbyTest, DoesNotTakeOverAfterCommitsWithoutIt) {
  get_node("c").process->runtime.suspend();
  write_blocks(10);
  crash_node("a");
  get_node("c").process->runtime.resume();
  start_node("b");
  world_.scheduler.run_for(30s);
  EXPECT_EQ(get_copy_set().primary(), "a");
}

TEST_F(StandbyTest, SalvageAfterItsRestartKeepsTheWritesOfItsSuffix) {
  for (const char* name : {"a", "c"}) crash_node(name);
  declare_lost("a");
  for (const char* name : {"b", "c"}) start_node(name);
  wait_for_members("b", {"b", "c"});
  expect_copies(2, get_last_gsn());
}

}  // namespace
}  // namespace tidemark
