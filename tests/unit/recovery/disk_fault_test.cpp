// The recovery cases of docs/internals/copies.md that concern full, failing and corrupt disks.
#include "recovery/storage/copy_directory.h"
#include "recovery/storage/copy_state_file.h"
#include "recovery_site.h"

namespace tidemark {
namespace {

class DiskFaultTest : public RecoverySiteTest {
 protected:
  void fill_disk(const std::string& name) { get_node(name).disk.set_capacity(get_node(name).disk.get_used_bytes()); }
  void free_disk(const std::string& name) { get_node(name).disk.set_capacity(std::nullopt); }
};

TEST_F(DiskFaultTest, FullPrimaryHandsOverAndReturnsWhenSpaceIsFree) {
  write_blocks(10);
  fill_disk("a");
  wait_for_problem("a", "full");
  write_blocks(10);
  wait_for_members("b", {"b"});
  free_disk("a");
  wait_for_members("a", {"a", "b"});
  expect_copies(2, get_last_gsn());
}

TEST_F(DiskFaultTest, FullBackupActivatesNoStandbyUntilThatHasSpareSpace) {
  spec_.mutable_streams(0)->set_standby("c");
  put_value(kGroupPrefix + kGroup, spec_);
  write_blocks(10);
  // It accepts writes, but is below the reserve for pins.
  MemoryFileSystem& standby_disk = get_node("c").disk;
  const auto filler = standby_disk.open_file("/filler", OpenMode::kCreateIfMissing).value();
  ASSERT_TRUE(filler->write(0, std::vector<uint8_t>(32 * kMebibyte, 1)));
  standby_disk.set_capacity(standby_disk.get_used_bytes() * 26 / 25);
  world_.scheduler.run_for(5s);
  fill_disk("b");
  wait_for_problem("b", "full");
  write_blocks(10);
  wait_for_members("a", {"a"});
  world_.scheduler.run_for(5s);
  EXPECT_EQ(get_copy_set().active_standby(), "");

  free_disk("c");
  wait_for_condition("the standby", [&] { return contains_name(get_copy_set().partial_members(), "c"); });
}

TEST_F(DiskFaultTest, FullDiskKeepsThePreviousCopyOfARebuildThatHasLostItsSource) {
  write_blocks(5);
  crash_node("b");
  write_blocks(300);
  trim_log();
  // Below 2 GiB, the disk monitor notices a full disk before the copy notices that its primary is silent.
  get_node("b").disk.set_capacity(kGibibyte);
  start_node("b");
  const auto has_previous_copy = [&] {
    return std::ranges::any_of(get_node("b").disk.list_files(kDataDirectory),
                               [](const std::string& path) { return path.contains(".previous"); });
  };
  world_.scheduler.run_until(has_previous_copy, 5s);
  ASSERT_TRUE(has_previous_copy());

  crash_node("a");
  fill_disk("b");
  world_.scheduler.run_for(5s);
  free_disk("b");
  declare_lost("a");

  wait_for_members("b", {"b"});
  EXPECT_FALSE(has_event("history_lost"));
  expect_copies(1, {kTerm, 5});
}

// Every block changes while the backup is down, and its disk has no room for both versions.
TEST_F(DiskFaultTest, RebuildDiscardsOutdatedLayersThatLeaveNoRoom) {
  write_blocks(300);
  trim_log();
  world_.scheduler.run_for(5s);
  crash_node("b");
  write_blocks(300);
  trim_log();
  MemoryFileSystem& disk = get_node("b").disk;
  disk.set_capacity(disk.get_used_bytes() + kBlockCount * kBlockBytes * 2 / 5);
  start_node("b");
  wait_for_members("a", {"a", "b"});
  expect_copies(2, get_last_gsn());
}

TEST_F(DiskFaultTest, FullDisksWithholdCreditAndStillServeReads) {
  write_blocks(10);
  for (const char* name : {"a", "b"}) fill_disk(name);
  for (const char* name : {"a", "b"}) wait_for_problem(name, "full");
  const Batch batch = make_batch();
  EXPECT_FALSE(run_task(append_batch(batch, 10s)));
  expect_copies(2, {kTerm, 10});
  for (const char* name : {"a", "b"}) free_disk(name);
  EXPECT_TRUE(run_task(append_batch(batch)));
}

// The fences cross a page boundary of the log, whatever its length is.
TEST_F(DiskFaultTest, FailoverSucceedsWithoutAnyFreeSpace) {
  write_blocks(10);
  world_.scheduler.run_for(1s);
  for (const char* name : {"a", "b"}) fill_disk(name);
  for (const char* name : {"a", "b"}) wait_for_problem(name, "full");
  constexpr uint32_t kGeneration = 50;
  for (uint32_t generation = 1; generation < kGeneration; ++generation) {
    ASSERT_TRUE(open_epoch(get_generation_base(generation))) << "generation=" << generation;
  }
  fail_over(kGeneration, get_last_gsn());
  EXPECT_TRUE(read_volume(*open_device("c", "group/group0/volume0")) == make_image(get_last_gsn()));
  wait_for_condition("a point of the recovery site's sequencer", [&] {
    return get_report(get_copy_set().primary()).summary().highest_gsn().term() > get_generation_base(kGeneration);
  });
}

TEST_F(DiskFaultTest, CopyWithFailingSyncsLeavesTheSetAndReturns) {
  for (const auto& [failing, healthy] : {std::pair("a", "b"), std::pair("b", "a")}) {
    get_node(failing).disk.set_faults({.sync_error_probability = 1});
    write_blocks(10);
    EXPECT_THAT(get_copy_set().in_sync(), testing::ElementsAre(healthy));
    get_node(failing).disk.set_faults({});
    wait_for_members("a", {"a", "b"});
    expect_copies(2, get_last_gsn());
  }
  EXPECT_TRUE(has_event("copy_disk_error"));
}

TEST_F(DiskFaultTest, SoleMemberAcknowledgesNothingWhileSyncsFail) {
  crash_node("b");
  write_blocks(5);
  get_node("a").disk.set_faults({.sync_error_probability = 1});
  const Batch batch = make_batch();
  EXPECT_FALSE(run_task(append_batch(batch, 10s)));
  get_node("a").disk.set_faults({});
  EXPECT_TRUE(run_task(append_batch(batch)));
  crash_node("a");
  start_node("a");
  expect_copies(1, get_last_gsn());
}

TEST_F(DiskFaultTest, SoleMemberCheckpointsNoViewThatIsOnlyInThePageCache) {
  crash_node("b");
  write_blocks(5);
  MemoryFileSystem& disk = get_node("a").disk;
  const std::string state_path = get_state_path(get_copy_directory());
  crash_node("a");
  disk.set_faults({.sync_error_probability = 1, .path_prefix = state_path});
  start_node("a");
  world_.scheduler.run_for(10s);
  crash_node("a");
  disk.set_faults({});
  start_node("a");
  expect_copies(1, get_last_gsn());
  EXPECT_FALSE(has_event("history_lost"));
}

TEST_F(DiskFaultTest, StateFileOfAnInterruptedCreationSurvivesAPowerLoss) {
  crash_node("b");
  write_blocks(5);
  crash_node("a");
  // The creation has written the state file, but has not synced its directory.
  MemoryFileSystem& disk = get_node("a").disk;
  const pb::StoredCopyState state = read_copy_state(disk, get_copy_directory()).value();
  ASSERT_TRUE(invalidate_copy_directory(disk, get_copy_directory()));
  ASSERT_TRUE(write_copy_state(disk, get_copy_directory(), state));
  start_node("a");
  write_blocks(5);
  disk.lose_power(PowerLossMode::kDropAll);
  crash_node("a");
  start_node("a");
  expect_copies(1, get_last_gsn());
  EXPECT_FALSE(has_event("history_lost"));
}

TEST_F(DiskFaultTest, ScrubRepairsEachCopyFromTheOther) {
  write_blocks(200);
  trim_log();
  write_blocks(40);
  ASSERT_GT(corrupt_block("a", 180), 0);
  ASSERT_GT(corrupt_block("b", 205), 0);
  for (const char* name : {"a", "b"}) {
    wait_for_condition("the repair", [&] { return get_report(name).repair_count() > 0; });
  }
  EXPECT_EQ(get_copy_set().view(), 1);
  expect_copies(2, get_last_gsn());
}

TEST_F(DiskFaultTest, ReadOfCorruptDataUsesTheBackup) {
  write_blocks(100);
  create_image("image0", get_last_gsn());
  const auto device = open_device("a", "image/image0/volume0");
  ASSERT_GT(corrupt_block("a", 70), 0);
  EXPECT_TRUE(read_volume(*device) == make_image(get_last_gsn()));
}

TEST_F(DiskFaultTest, SoleMemberReturnsAnErrorForCorruptData) {
  crash_node("b");
  write_blocks(100);
  create_image("image0", get_last_gsn());
  const auto device = open_device("a", "image/image0/volume0");
  ASSERT_GT(corrupt_block("a", 70), 0);
  EXPECT_TRUE(has_error_code(run_task(device->read({0, device->get_size()})), ErrorCode::kIoError));
  wait_for_problem("a", "corrupt");
}

TEST_F(DiskFaultTest, CorruptImageWriteIsRepaired) {
  write_blocks(10);
  create_image("image0", get_last_gsn());
  const auto device = open_device("c", "image/image0/volume0");
  ASSERT_TRUE(run_task(device->write(0, make_block(1000), true)));
  const std::string expected_image = read_volume(*device);
  ASSERT_GT(corrupt_block("a", 1000), 0);
  EXPECT_TRUE(read_volume(*device) == expected_image);
  wait_for_condition("the event", [&] { return has_event("copy_repaired"); });
  wait_for_members("a", {"a", "b"});
  crash_node("b");
  EXPECT_TRUE(read_volume(*device) == expected_image);
}

TEST_F(DiskFaultTest, ScrubFindsACorruptImageWriteOnTheBackup) {
  write_blocks(10);
  create_image("image0", get_last_gsn());
  const auto device = open_device("c", "image/image0/volume0");
  ASSERT_TRUE(run_task(device->write(0, make_block(1000), false)));
  const std::string expected_image = read_volume(*device);
  ASSERT_GT(corrupt_block("b", 1000), 0);
  wait_for_condition("the event", [&] { return has_event("copy_repaired"); });
  wait_for_members("a", {"a", "b"});
  crash_node("a");
  EXPECT_TRUE(read_volume(*device) == expected_image);
}

}  // namespace
}  // namespace tidemark
