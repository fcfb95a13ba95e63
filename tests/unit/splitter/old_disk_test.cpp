// What a start refuses as an old disk, and what it compares.
#include <gtest/gtest.h>

#include "base/object_bytes.h"
#include "protocol/stream_summary.h"
#include "splitter/volume_state/state_file.h"
#include "splitter_fixture.h"

namespace tidemark::splitter {
namespace {

using testing::HasSubstr;

TEST_F(SplitterTest, SnapshotWithoutAFlushedWriteIsRefusedAfterPowerLossUnderLoad) {
  write_block(0, 1);
  write_block(kBlock, 1);
  world.scheduler.run_for(1s);
  const auto old_volume = disk.take_snapshot(kPath);
  const auto old_state = disk.take_snapshot(kStatePath);
  ASSERT_TRUE(wait_for_write(start_write(2 * kBlock, 2, kBlock, /*force_unit_access=*/true)));
  for (int count = 0; count < 15; ++count) {
    write_block(3 * kBlock, 3);
    world.scheduler.run_for(10ms);
  }
  kill_splitter();
  disk.lose_power();
  disk.restore_snapshot(kPath, old_volume);
  disk.restore_snapshot(kStatePath, old_state);
  EXPECT_THAT(restart_and_get_refusal(), testing::HasSubstr("its state file is older"));
}

TEST_F(SplitterTest, CrashResendsOnlyDifferencesAndReportsUnknownLag) {
  write_block(0, 1);
  wait_for_replication();
  site.is_link_up = false;
  write_block(kBlock, 2);
  kill_splitter();
  start_splitter();
  EXPECT_TRUE(site.last_report.is_lag_unknown());
  site.is_link_up = true;
  wait_for_replication();
  EXPECT_EQ(get_resync_bytes(), kBlock);
  EXPECT_EQ(get_last_gap_reason(), pb::GAP_REASON_HOST_CRASH);
  world.scheduler.run_for(1s);
  EXPECT_FALSE(site.last_report.is_lag_unknown());
}

class OldWriteLogTest : public SplitterTest {
 protected:
  void restore_files_from_before_last_write();
};

void OldWriteLogTest::restore_files_from_before_last_write() {
  write_block(0, 1);
  world.scheduler.run_for(1s);
  std::map<std::string, MemoryFileSystem::Snapshot> old_files;
  for (const std::string& path : disk.list_files("/")) old_files[path] = disk.take_snapshot(path);
  write_block(kBlock, 2);
  ASSERT_TRUE(world.scheduler.run_until([&] { return site.list_records().size() == 2; }));
  kill_splitter();
  for (const auto& [path, snapshot] : old_files) disk.restore_snapshot(path, snapshot);
}

TEST_F(OldWriteLogTest, RecordingDuringALinkCutKeepsTheEvidence) {
  restore_files_from_before_last_write();
  const std::vector<uint8_t> image = site.build_image();
  site.is_link_up = false;
  start_splitter();
  world.scheduler.run_for(3s);
  // Only a full batch is sealed before the epoch opens.
  ASSERT_TRUE(wait_for_write(start_write(2 * kBlock, 3, 4 * kMebibyte)));
  write_block(2 * kBlock, 4);
  world.scheduler.run_for(1s);
  ASSERT_NE(site.last_report.streams(0).buffered_bytes(), 0);
  site.is_link_up = true;
  world.scheduler.run_for(10s);
  EXPECT_THAT(site.last_report.streams(0).problem(), HasSubstr("its write log ends at"));
  EXPECT_TRUE(site.build_image() == image);
}

TEST_F(OldWriteLogTest, OldVolumeWithItsStateAndLogIsRefusedAfterOneCommittedWrite) {
  restore_files_from_before_last_write();
  EXPECT_THAT(restart_and_get_refusal(), HasSubstr("its write log ends at"));
  kill_splitter();
  disk.lose_power();
  EXPECT_THAT(restart_and_get_refusal(), HasSubstr("older than the recovery copy"));
}

class DamagedSlotTest : public SplitterTest {
 protected:
  void write_and_wait_for_counter(uint64_t offset) {
    const uint64_t state_counter = site.copy.summary.state_counter();
    ASSERT_TRUE(wait_for_write(start_write(offset, 1, kBlock, /*force_unit_access=*/true)));
    ASSERT_TRUE(world.scheduler.run_until([&] { return site.copy.summary.state_counter() > state_counter; }));
  }

  void damage_newest_slot() {
    const auto read_sequence = [this](uint64_t slot_offset) {
      uint64_t sequence = 0;
      disk.get_content(kStatePath).read(slot_offset + 16, get_mutable_object_bytes(sequence));
      return sequence;
    };
    disk.flip_bit(kStatePath,
                  (read_sequence(0) > read_sequence(StateFile::kSlotBytes) ? 0 : StateFile::kSlotBytes) + 100);
  }
};

TEST_F(DamagedSlotTest, CurrentDiskIsServedWithoutItsLastStore) {
  // The last store is first that of an epoch, and then that of a counter.
  for (const bool has_write : {false, true}) {
    if (has_write) write_and_wait_for_counter(0);
    kill_splitter();
    damage_newest_slot();
    start_splitter();
    ASSERT_NE(device, nullptr);
    wait_for_replication();
  }
}

TEST_F(DamagedSlotTest, StateThatLacksSeveralStoresIsRefused) {
  write_and_wait_for_counter(0);
  const auto old_volume = disk.take_snapshot(kPath);
  const auto old_state = disk.take_snapshot(kStatePath);
  write_and_wait_for_counter(kBlock);
  kill_splitter();
  disk.lose_power();
  disk.restore_snapshot(kPath, old_volume);
  disk.restore_snapshot(kStatePath, old_state);
  damage_newest_slot();
  EXPECT_THAT(restart_and_get_refusal(), HasSubstr("its state file is older"));
}

TEST_F(SplitterTest, VolumeWithoutStateFileIsRefusedOnlyIfItDiffers) {
  write_block(0, 1);
  const auto old_file = disk.take_snapshot(kPath);
  write_block(0, 2);
  stop_splitter();
  ASSERT_TRUE(disk.remove_path(kStatePath));
  start_splitter();
  wait_for_replication();
  EXPECT_EQ(get_resync_bytes(), 0);
  stop_splitter();
  ASSERT_TRUE(disk.remove_path(kStatePath));
  disk.restore_snapshot(kPath, old_file);
  EXPECT_THAT(restart_and_get_refusal(), HasSubstr("state file was missing"));
}

TEST_F(SplitterTest, VolumeHalfSecondOldIsRefusedAfterPowerLossUnderFlushingLoad) {
  MemoryFileSystem::Snapshot old_file;
  for (uint64_t index = 0; index < 1000; ++index) {
    if (index == 950) old_file = disk.take_snapshot(kPath);
    ASSERT_TRUE(wait_for_write(start_write(index * kBlock, 1, kBlock, true)));
    world.scheduler.run_for(10ms);
  }
  kill_splitter();
  world.scheduler.run_for(1s);
  disk.lose_power();
  disk.restore_snapshot(kPath, old_file);
  EXPECT_THAT(restart_and_get_refusal(), HasSubstr("recently written and flushed"));
}

TEST_F(SplitterTest, VolumeWithoutLastWriteOfZerosIsRefusedAfterPowerLoss) {
  write_block(0, 1);
  const auto old_file = disk.take_snapshot(kPath);
  write_block(0, 0);
  world.scheduler.run_for(1min);  // The region is no longer marked.
  kill_splitter();
  disk.lose_power();
  disk.restore_snapshot(kPath, old_file);
  EXPECT_THAT(restart_and_get_refusal(), HasSubstr("recently written and flushed"));
}

TEST_F(SplitterTest, VolumeWithoutLastWriteOfEarlierCrashIsRefusedAfterPowerLoss) {
  write_block(0, 1);
  world.scheduler.run_for(1s);
  const auto old_file = disk.take_snapshot(kPath);
  write_block(kBlock, 2);
  kill_splitter();
  ASSERT_TRUE(disk.remove_path("/volume.tidemark.writes"));  // It would supply a fingerprint.
  start_splitter();
  world.scheduler.run_for(1min);  // The region is no longer marked.
  kill_splitter();
  disk.lose_power();
  disk.restore_snapshot(kPath, old_file);
  EXPECT_THAT(restart_and_get_refusal(), HasSubstr("differs from the recovery copy at offset=4096"));
  kill_splitter();
  site.is_link_up = false;
  EXPECT_THAT(restart_and_get_refusal(), HasSubstr("lacks the recent write at offset=4096"));
}

// The region is unmarked at the crash, and the last writes stored the bytes that `old_file` holds.
class RewrittenVolumeTest : public SplitterTest {
 protected:
  static constexpr uint64_t kChangedOffset = 5 * kBlock;
  static constexpr uint64_t kSector = 512;

  void SetUp() override {
    SplitterTest::SetUp();
    write_block(0, 1);
    old_file = disk.take_snapshot(kPath);
    write_block(kChangedOffset, 2);
    for (int count = 0; count < 60; ++count) write_block(0, 1);
    world.scheduler.run_for(1min);
    good_gsn = site.get_covered_gsn();
    kill_splitter();
  }

  // The round trip exceeds the time for which a start waits for the comparison.
  void start_with_background_comparison() {
    site.link_round_trip = 600ms;
    start_splitter();
    ASSERT_TRUE(world.scheduler.run_until([&] { return get_uncompared_bytes() != 0; }));
  }

  // No comparison of the changed block is free of a write.
  void write_sector_while_comparing() {
    while (get_uncompared_bytes() != 0 && wait_for_write(start_write(kChangedOffset, 3, kSector))) {
      world.scheduler.run_for(50ms);
    }
    world.scheduler.run_for(5s);
  }

  uint64_t get_uncompared_bytes() const { return site.last_report.streams(0).uncompared_bytes(); }

  MemoryFileSystem::Snapshot old_file;
  Gsn good_gsn;
};

TEST_F(RewrittenVolumeTest, OldCopyIsRefusedAtStart) {
  disk.restore_snapshot(kPath, old_file);
  EXPECT_THAT(restart_and_get_refusal(), HasSubstr("at offset=20480. The recovery copy is untouched"));
}

TEST_F(RewrittenVolumeTest, OldCopyThatAppearsAfterTheStartIsCompared) {
  ASSERT_TRUE(disk.remove_path(kPath));
  start_splitter();
  disk.restore_snapshot(kPath, old_file);
  world.scheduler.run_for(5s);
  EXPECT_THAT(site.last_report.streams(0).problem(), HasSubstr("at offset=20480"));
}

TEST_F(RewrittenVolumeTest, OldCopyIsRefusedInBackgroundAlthoughClientOverwritesPartOfTheBlock) {
  disk.restore_snapshot(kPath, old_file);
  start_with_background_comparison();
  write_sector_while_comparing();
  EXPECT_EQ(site.last_report.streams(0).state(), pb::STREAM_STATE_REFUSED);
  EXPECT_THAT(site.last_report.streams(0).problem(),
              HasSubstr(fmt::format("at offset=20992. The points up to point={} are untouched", good_gsn)));
  EXPECT_EQ(site.build_image()[kChangedOffset + kSector], 2);
  EXPECT_TRUE(is_withdrawn(site.copy.summary, site.get_covered_gsn()));
  EXPECT_EQ(get_consistent_gsn(site.copy.summary), good_gsn);
  kill_splitter();
  EXPECT_THAT(restart_and_get_refusal(), HasSubstr("lacks the recent write at offset=20992"));
}

// The second start sees the same as if the old copy had arrived only then.
TEST_F(RewrittenVolumeTest, RefusalWithdrawsThePointsOfAnEarlierRunOnTheSameOldCopy) {
  disk.restore_snapshot(kPath, old_file);
  start_with_background_comparison();
  ASSERT_TRUE(world.scheduler.run_until([&] { return site.get_covered_gsn() > good_gsn; }));
  const Gsn first_run_point = site.get_covered_gsn();
  ASSERT_NE(site.last_report.streams(0).state(), pb::STREAM_STATE_REFUSED);
  kill_splitter();
  start_with_background_comparison();
  world.scheduler.run_for(20s);
  ASSERT_EQ(site.last_report.streams(0).state(), pb::STREAM_STATE_REFUSED);
  EXPECT_TRUE(is_withdrawn(site.copy.summary, first_run_point));
}

TEST_F(RewrittenVolumeTest, ComparisonContinuesAfterCleanStop) {
  disk.restore_snapshot(kPath, old_file);
  start_with_background_comparison();
  site.is_link_up = false;
  stop_splitter();
  site.is_link_up = true;
  start_splitter();
  ASSERT_NE(device, nullptr);
  world.scheduler.run_for(20s);
  EXPECT_EQ(site.last_report.streams(0).state(), pb::STREAM_STATE_REFUSED);
}

TEST_F(RewrittenVolumeTest, CurrentFilePassesUnderWritesWithoutResync) {
  start_with_background_comparison();
  write_sector_while_comparing();
  wait_for_replication();
  EXPECT_EQ(site.last_report.streams(0).problem(), "");
  EXPECT_EQ(get_resync_bytes(), 0);
  EXPECT_FALSE(site.copy.summary.has_provisional());
}

TEST_F(RewrittenVolumeTest, RecoverySiteThatLosesBatchesDuringComparisonCausesNoRefusal) {
  start_with_background_comparison();
  site.copy = {.history_id = 2};
  site.link_round_trip = 40ms;
  wait_for_replication();
  EXPECT_EQ(site.last_report.streams(0).problem(), "");
}

TEST_F(SplitterTest, VolumeWithoutStateFileIsRefusedIfTheRecoveryCopyIsEmpty) {
  stop_splitter();
  ASSERT_TRUE(disk.remove_path(kStatePath));
  ASSERT_TRUE((*disk.open_file(kPath, OpenMode::kExisting))->write(0, to_bytes("old data")));
  EXPECT_THAT(restart_and_get_refusal(), HasSubstr("state file was missing"));
}

}  // namespace
}  // namespace tidemark::splitter
