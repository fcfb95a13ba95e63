#include "base/object_bytes.h"
#include "splitter/volume_state/uncommitted_extents.h"
#include "splitter_fixture.h"

namespace tidemark::splitter {
namespace {

constexpr const char* kSpillDirectory = "/data/spill";

class SpillingTest : public SplitterTest {
 protected:
  SpillingTest() {
    config.data_directory = "/data";
    config.buffer_bytes = 2 * kMebibyte;
    config.spill_bytes = 32 * kMebibyte;
    config.compression_stage = CompressionStage::kRelay;
  }

  void write_sequentially(uint64_t total_bytes) {
    constexpr uint64_t kWriteBytes = 64 * kKibibyte;
    for (uint64_t offset = 0; offset < total_bytes; offset += kWriteBytes) {
      ASSERT_TRUE(wait_for_write(start_write(offset % FakeSite::kVolumeBytes, ++value, kWriteBytes)));
      world.scheduler.run_for(10ms);
    }
  }

  void write_during_link_cut(uint64_t total_bytes) {
    site.is_link_up = false;
    write_sequentially(total_bytes);
    site.is_link_up = true;
  }

  void stop_with_backlog(uint64_t total_bytes) {
    site.is_link_up = false;
    write_sequentially(total_bytes);
    stop_splitter();
  }

  void restore_link_and_replicate() {
    site.is_link_up = true;
    wait_for_replication();
  }

  // Returns a new point, and the content that it must have.
  std::pair<Gsn, std::vector<uint8_t>> capture_point() {
    std::pair point{site.take_gsns(1), std::vector<uint8_t>(FakeSite::kVolumeBytes)};
    disk.get_content(kPath).read(0, point.second);
    world.scheduler.run_for(1s);
    return point;
  }

  void expect_point(const std::pair<Gsn, std::vector<uint8_t>>& point) {
    EXPECT_TRUE(std::ranges::any_of(site.copy.summary.ranges(), [&](const pb::CoverageRange& range) {
      return from_proto(range.first().gsn()) <= point.first && point.first <= from_proto(range.last().gsn());
    }));
    EXPECT_TRUE(site.build_image(point.first) == point.second);
  }

  std::string find_spill_file(std::string_view suffix) const {
    const std::vector<std::string> paths = disk.list_files(kSpillDirectory);
    return paths.at(std::ranges::find_if(paths, [&](const auto& path) { return path.ends_with(suffix); }) -
                    paths.begin());
  }

  void expect_resync_after_start() {
    start_splitter();
    write_block(0, ++value);
    restore_link_and_replicate();
    EXPECT_GT(get_resync_bytes(), 0);
    world.scheduler.run_for(35s);
    EXPECT_THAT(disk.list_files(kSpillDirectory), testing::IsEmpty());
  }

  // The link must be down.
  void expect_point_after_start(Duration delay) {
    start_splitter();
    world.scheduler.run_for(delay);
    const auto point = capture_point();
    write_sequentially(4 * kMebibyte);
    restore_link_and_replicate();
    expect_point(point);
  }

  void reach_send_horizon() {
    wait_for_replication();
    site.send_horizon = site.get_covered_gsn();
    world.scheduler.run_for(2s);
  }

  uint8_t value = 0;
};

TEST_F(SpillingTest, SendHorizonDelaysBatchesUntilItAdvances) {
  reach_send_horizon();
  write_sequentially(4 * kMebibyte);
  const auto first_point = capture_point();
  write_sequentially(4 * kMebibyte);
  const auto second_point = capture_point();
  EXPECT_LT(site.get_covered_gsn(), first_point.first);
  site.send_horizon = first_point.first;
  world.scheduler.run_for(5s);
  expect_point(first_point);
  EXPECT_LT(site.get_covered_gsn(), second_point.first);
  site.send_horizon.reset();
  world.scheduler.run_for(5s);
  expect_point(second_point);
}

TEST_F(SpillingTest, SendHorizonOutlastsAChangeOfTheSourceCoordinator) {
  reach_send_horizon();
  write_sequentially(kMebibyte);
  const Gsn point = capture_point().first;
  site.has_recovery_report = false;
  world.scheduler.run_for(10s);
  EXPECT_LT(site.get_covered_gsn(), point);
  world.scheduler.run_for(10s);
  EXPECT_GT(site.get_covered_gsn(), point);
}

TEST_F(SpillingTest, HostReportsTheWaitForCreditButNotForTheSendHorizon) {
  const auto measure_credit_wait = [this] {
    const int64_t initial_us = site.last_report.streams(0).credit_wait_us_total();
    world.scheduler.run_for(5s);
    return Duration(site.last_report.streams(0).credit_wait_us_total() - initial_us);
  };
  reach_send_horizon();
  write_sequentially(8 * kMebibyte);
  EXPECT_EQ(measure_credit_wait(), 0us);
  site.link_bytes_per_second = 200'000;
  site.send_horizon.reset();
  EXPECT_GT(measure_credit_wait(), 2500ms);
}

TEST_F(SpillingTest, IdleStreamResumesItsWatermarksAfterTheSendHorizon) {
  reach_send_horizon();
  const auto point = capture_point();
  EXPECT_LT(site.get_covered_gsn(), point.first);
  site.send_horizon.reset();
  world.scheduler.run_for(1s);
  expect_point(point);
}

TEST_F(SpillingTest, SendHorizonCausesNoOverflow) {
  reach_send_horizon();
  write_sequentially(64 * kMebibyte);
  site.send_horizon.reset();
  wait_for_replication();
  EXPECT_EQ(site.copy.summary.ranges_size(), 1);
  EXPECT_EQ(get_resync_bytes(), 0);
}

TEST_F(SpillingTest, CleanStopDrainsPastTheSendHorizon) {
  reach_send_horizon();
  write_sequentially(4 * kMebibyte);
  stop_splitter();
  EXPECT_TRUE(site.detach_gsn.has_value());
}

TEST_F(SpillingTest, LinkCutsOfManyBuffersLeaveNoGapAndNoFile) {
  for (int cut = 0; cut < 3; ++cut) {
    write_during_link_cut(20 * kMebibyte);
    wait_for_replication();
  }
  EXPECT_EQ(site.copy.summary.ranges_size(), 1);
  EXPECT_EQ(get_resync_bytes(), 0);
  EXPECT_THAT(disk.list_files("/data"), testing::ElementsAre("/data/appliances", "/data/cluster-version"));
}

TEST_F(SpillingTest, UnansweredBatchesDoNotFillTheBuffer) {
  site.link_round_trip = 5s;
  write_sequentially(16 * kMebibyte);
  site.link_round_trip = 40ms;
  wait_for_replication();
  EXPECT_EQ(site.copy.summary.ranges_size(), 1);
}

TEST_F(SpillingTest, CatchUpLeavesBufferSpaceForNewWrites) {
  write_during_link_cut(20 * kMebibyte);
  write_sequentially(20 * kMebibyte);
  wait_for_replication();
  EXPECT_EQ(site.copy.summary.ranges_size(), 1);
}

TEST_F(SpillingTest, SegmentsOfAKilledSplitterAreDeletedEvenWithSpillingOff) {
  write_during_link_cut(8 * kMebibyte);
  kill_splitter();
  ASSERT_FALSE(disk.list_files(kSpillDirectory).empty());
  config.spill_bytes = 0;
  start_splitter();
  wait_for_replication();
  world.scheduler.run_for(2s);
  EXPECT_THAT(disk.list_files(kSpillDirectory), testing::IsEmpty());
}

TEST_F(SpillingTest, SpilledWritesTakeNoBufferSpaceEach) {
  site.is_link_up = false;
  for (uint64_t index = 0; index < 20'000; ++index) {
    ASSERT_TRUE(wait_for_write(start_write(index * 512 % FakeSite::kVolumeBytes, ++value, 512)));
  }
  site.is_link_up = true;
  wait_for_replication();
  EXPECT_EQ(site.copy.summary.ranges_size(), 1);
}

TEST_F(SpillingTest, FullSpillFileFallsBackToDirtyTracking) {
  write_during_link_cut(40 * kMebibyte);
  wait_for_replication();
  EXPECT_EQ(get_last_gap_reason(), pb::GAP_REASON_OVERFLOW);
}

TEST_F(SpillingTest, WriteErrorFallsBackToDirtyTracking) {
  disk.set_faults({.write_error_probability = 1, .path_prefix = "/data"});
  write_during_link_cut(8 * kMebibyte);
  wait_for_replication();
  EXPECT_EQ(get_last_gap_reason(), pb::GAP_REASON_OVERFLOW);
}

TEST_F(SpillingTest, ReadErrorCausesResync) {
  write_during_link_cut(8 * kMebibyte);
  disk.set_faults({.read_error_probability = 1, .path_prefix = "/data"});
  wait_for_replication();
  EXPECT_GT(get_resync_bytes(), 0);
}

TEST_F(SpillingTest, SpilledBatchesTakeNoBufferSpaceEach) {
  stop_splitter();
  config.buffer_bytes = 128 * kKibibyte;
  start_splitter();
  site.is_link_up = false;
  for (uint64_t index = 0; index < 2000; ++index) {
    write_block(index * kBlock % FakeSite::kVolumeBytes, ++value);
    world.scheduler.run_for(1ms);
  }
  restore_link_and_replicate();
  EXPECT_EQ(get_resync_bytes(), 0);
}

TEST_F(SpillingTest, AutomaticSizeLeavesHalfOfTheFreeSpace) {
  write_sequentially(FakeSite::kVolumeBytes);
  stop_splitter();
  config.spill_bytes.reset();
  disk.set_capacity(disk.get_used_bytes() + 16 * kMebibyte);
  start_splitter();
  site.is_link_up = false;
  write_sequentially(20 * kMebibyte);
  EXPECT_NEAR(disk.get_used_bytes(kSpillDirectory), 8 * kMebibyte, kMebibyte / 2.0);
  restore_link_and_replicate();
}

TEST_F(SpillingTest, SpaceIsReleasedWhenOtherFilesFillTheDisk) {
  site.is_link_up = false;
  write_sequentially(8 * kMebibyte);
  disk.set_capacity(disk.get_used_bytes());
  world.scheduler.run_for(3s);
  EXPECT_THAT(disk.list_files(kSpillDirectory), testing::IsEmpty());
  restore_link_and_replicate();
  EXPECT_EQ(get_last_gap_reason(), pb::GAP_REASON_SPILL_DISCARDED);
}

TEST_F(SpillingTest, GapOfATransientWriteErrorEndsDuringTheLinkCut) {
  site.is_link_up = false;
  disk.set_faults({.write_error_probability = 1, .path_prefix = "/data"});
  write_sequentially(4 * kMebibyte);
  disk.set_faults({});
  world.scheduler.run_for(5s);
  const auto point = capture_point();
  write_sequentially(4 * kMebibyte);
  restore_link_and_replicate();
  EXPECT_GT(get_resync_bytes(), 0);
  expect_point(point);
}

TEST_F(SpillingTest, WritesInsideAGapDoNotExtendTheSpill) {
  site.is_link_up = false;
  write_sequentially(40 * kMebibyte);
  site.link_round_trip = 400ms;  // Half of the buffer per round trip is less than the load.
  site.is_link_up = true;
  write_sequentially(30 * kMebibyte);
  EXPECT_LT(site.last_report.streams(0).spilled_bytes(), 28 * kMebibyte);
  wait_for_replication();
}

TEST_F(SpillingTest, RestartsDuringALinkCutKeepThePointsOfEveryProcess) {
  site.is_link_up = false;
  std::vector<std::pair<Gsn, std::vector<uint8_t>>> points;
  for (const uint64_t total_bytes : {6 * kMebibyte, 128 * kKibibyte, 5 * kMebibyte}) {
    write_sequentially(total_bytes);
    points.push_back(capture_point());
    stop_splitter();
    EXPECT_FALSE(site.detach_gsn);
    disk.lose_power(PowerLossMode::kDropAll);
    start_splitter();
  }
  restore_link_and_replicate();
  for (const auto& point : points) expect_point(point);
  EXPECT_EQ(get_resync_bytes(), 0);
  EXPECT_THAT(disk.list_files(kSpillDirectory), testing::IsEmpty());
}

TEST_F(SpillingTest, LossOfTheAttachmentKeepsThePointsOfALinkCut) {
  site.is_link_up = false;
  write_sequentially(4 * kMebibyte);
  const auto point = capture_point();
  site.needs_outdated_attachment = true;
  world.scheduler.run_for(5s);
  restore_link_and_replicate();
  expect_point(point);
  EXPECT_EQ(get_resync_bytes(), 0);
}

TEST_F(SpillingTest, FullSpillKeepsItsPointsAcrossARestart) {
  site.is_link_up = false;
  write_sequentially(30 * kMebibyte);
  const auto point = capture_point();
  write_sequentially(10 * kMebibyte);
  // The copy has these zeros before the stored batches, but not after them.
  for (uint64_t offset = 0; offset < kMebibyte; offset += kBlock) write_block(offset, 0);
  stop_splitter();
  site.is_link_up = true;
  expect_resync_after_start();
  expect_point(point);
}

TEST_F(SpillingTest, CrashAfterAResumedBacklogCausesResync) {
  stop_with_backlog(6 * kMebibyte);
  start_splitter();
  world.scheduler.run_for(30s);
  kill_splitter();
  disk.lose_power();
  expect_resync_after_start();
}

TEST_F(SpillingTest, MissingSegmentCausesResync) {
  stop_with_backlog(6 * kMebibyte);
  ASSERT_TRUE(disk.remove_path(find_spill_file(".batches")));
  expect_resync_after_start();
  EXPECT_EQ(get_last_gap_reason(), pb::GAP_REASON_SPILL_DISCARDED);
}

TEST_F(SpillingTest, DamagedSegmentCausesResync) {
  stop_with_backlog(6 * kMebibyte);
  const std::string path = find_spill_file(".batches");
  disk.flip_bit(path, disk.get_content(path).get_size() - 1);
  expect_resync_after_start();
  EXPECT_EQ(get_last_gap_reason(), pb::GAP_REASON_SPILL_DISCARDED);
}

TEST_F(SpillingTest, DamagedManifestCausesResync) {
  stop_with_backlog(6 * kMebibyte);
  disk.flip_bit(find_spill_file(".backlog"), 20);
  expect_resync_after_start();
}

TEST_F(SpillingTest, SpillOfAnEarlierStopCausesResync) {
  stop_with_backlog(6 * kMebibyte);
  const MemoryFileSystem::Snapshot stale_spill = disk.take_snapshot(kSpillDirectory);
  start_splitter();
  stop_with_backlog(kMebibyte);
  disk.restore_snapshot(kSpillDirectory, stale_spill);
  expect_resync_after_start();
}

TEST_F(SpillingTest, SnapshotOfTheWholeHostIsRefusedAfterItsBacklogWasContinued) {
  stop_with_backlog(6 * kMebibyte);
  std::map<std::string, MemoryFileSystem::Snapshot> snapshots;
  for (const char* path : {kPath, kStatePath, kSpillDirectory}) snapshots[path] = disk.take_snapshot(path);
  start_splitter();
  write_block(0, ++value);
  restore_link_and_replicate();
  kill_splitter();
  for (const auto& [path, snapshot] : snapshots) disk.restore_snapshot(path, snapshot);
  const std::vector<uint8_t> image = site.build_image();
  site.is_link_up = false;
  start_splitter();
  write_block(kBlock, ++value);
  site.is_link_up = true;
  world.scheduler.run_for(20s);
  EXPECT_EQ(site.last_report.streams(0).state(), pb::STREAM_STATE_REFUSED);
  EXPECT_TRUE(site.build_image() == image);
}

TEST_F(SpillingTest, StartDuringALinkCutHasPointsAfterADrainedStop) {
  stop_splitter();
  ASSERT_TRUE(site.detach_gsn);
  site.is_link_up = false;
  start_splitter();
  write_sequentially(kMebibyte);
  world.scheduler.run_for(2s);
  const auto point = capture_point();
  write_sequentially(8 * kMebibyte);
  restore_link_and_replicate();
  expect_point(point);
}

TEST_F(SpillingTest, StopWithDirtyBlocksDuringALinkCutHasPointsAfterTheStart) {
  site.is_link_up = false;
  disk.set_faults({.write_error_probability = 1, .path_prefix = "/data"});
  write_sequentially(4 * kMebibyte);
  stop_splitter();
  disk.set_faults({});
  expect_point_after_start(5s);
}

TEST_F(SpillingTest, CrashDuringALinkCutHasPointsAfterTheStart) {
  site.is_link_up = false;
  write_sequentially(6 * kMebibyte);
  kill_splitter();
  expect_point_after_start(5s);
  EXPECT_EQ(get_last_gap_reason(), pb::GAP_REASON_HOST_CRASH);
}

TEST_F(SpillingTest, PowerLossDuringALinkCutHasPointsAndHoldsTheReplacedBlocks) {
  site.is_link_up = false;
  write_sequentially(kMebibyte);
  ASSERT_TRUE(wait_for_write(start_write(0, ++value, kBlock, /*force_unit_access=*/true)));
  world.scheduler.run_for(1s);
  kill_splitter();
  disk.lose_power();
  expect_point_after_start(35s);
  EXPECT_EQ(get_last_gap_reason(), pb::GAP_REASON_REPLACED_BLOCKS);
}

TEST_F(SpillingTest, PowerLossDuringALinkCutHasPointsAlthoughWritesHaveSpilled) {
  site.is_link_up = false;
  write_block(0, ++value);
  kill_splitter();
  disk.lose_power();
  start_splitter();
  world.scheduler.run_for(2s);
  write_sequentially(4 * kMebibyte);
  world.scheduler.run_for(35s);
  const auto point = capture_point();
  restore_link_and_replicate();
  expect_point(point);
}

TEST_F(SpillingTest, ShortLinkCutAfterAPowerLossKeepsTheComparison) {
  ASSERT_TRUE(wait_for_write(start_write(0, ++value, kBlock, /*force_unit_access=*/true)));
  wait_for_replication();
  kill_splitter();
  disk.lose_power();
  site.is_link_up = false;
  start_splitter();
  world.scheduler.run_for(10s);
  restore_link_and_replicate();
  EXPECT_EQ(get_resync_bytes(), 0);
  EXPECT_EQ(get_last_gap_reason(), pb::GAP_REASON_CACHE_LOSS);
}

TEST_F(SpillingTest, GsnsThatTheStreamHasPassedAreNotSentAfterACrash) {
  write_block(0, ++value);
  wait_for_replication();
  kill_splitter();
  site.is_link_up = false;
  start_splitter();
  world.scheduler.run_for(5s);
  const auto point = capture_point();
  // As if a restored source etcd had repeated these GSNs.
  *site.copy.summary.mutable_highest_gsn() = to_proto(site.take_gsns(1));
  restore_link_and_replicate();
  EXPECT_GT(from_proto(site.copy.summary.ranges().rbegin()->first().gsn()), point.first);
}

// Each marked extent is an entry of the ring, and marking millions of them in one turn blocks every client.
TEST_F(SpillingTest, DiscardedSpillIsNotMarkedExtentByExtent) {
  constexpr uint64_t kExtentCount = FakeSite::kVolumeBytes / (2 * kBlock);
  const auto count_ring_entries = [this] {
    UncommittedExtents::Position position;
    (*disk.open_volatile_file(config.runtime_directory + "/host0/data.uncommitted", UncommittedExtents::kFileBytes))
        ->read(0, get_mutable_object_bytes(position));
    return position.sequence;
  };
  stop_splitter();
  config.buffer_bytes = 128 * kKibibyte;
  start_splitter();
  wait_for_replication();
  site.is_link_up = false;
  for (uint64_t index = 0; index < kExtentCount; ++index) {
    write_block(2 * index * kBlock, ++value | 1);
    world.scheduler.run_for(1ms);
  }
  const uint64_t entry_count = count_ring_entries();
  ASSERT_GE(entry_count, kExtentCount);
  disk.set_capacity(disk.get_used_bytes());
  world.scheduler.run_for(3s);
  ASSERT_EQ(site.last_report.streams(0).resync_remaining_bytes(), kExtentCount * kBlock);
  EXPECT_LT(count_ring_entries() - entry_count, kExtentCount / 8);
}

TEST_F(SpillingTest, WriteBeforeTheAttachmentNeedsNoComparisonOfTheBacklog) {
  stop_with_backlog(6 * kMebibyte);
  site.is_reachable = false;
  start_splitter();
  write_block(0, ++value);
  site.is_reachable = true;
  world.scheduler.run_for(5s);
  const auto point = capture_point();
  write_sequentially(kMebibyte);
  restore_link_and_replicate();
  expect_point(point);
  EXPECT_EQ(get_resync_bytes(), kBlock);
}

TEST_F(SpillingTest, OldBlockDeviceThatStartsDuringALinkCutIsRefusedBeforeItSends) {
  use_block_device();
  write_block(0, 1);
  stop_splitter();
  const std::vector<uint8_t> image = site.build_image();
  const Gsn covered_gsn = site.get_covered_gsn();
  // No fingerprint has this block, so only a comparison finds the difference.
  ASSERT_TRUE((*disk.open_file(kPath, OpenMode::kExisting))->write(5 * kBlock, to_bytes("old data")));
  site.is_link_up = false;
  start_splitter();
  ASSERT_NE(device, nullptr);
  world.scheduler.run_for(5s);
  write_block(kBlock, 3);
  world.scheduler.run_for(1s);
  ASSERT_NE(site.last_report.streams(0).buffered_bytes(), 0);
  site.is_link_up = true;
  world.scheduler.run_for(20s);
  EXPECT_EQ(site.last_report.streams(0).state(), pb::STREAM_STATE_REFUSED);
  EXPECT_EQ(site.get_covered_gsn(), covered_gsn);
  EXPECT_TRUE(site.build_image() == image);
}

TEST_F(SpillingTest, CurrentBlockDeviceKeepsThePointsOfALinkCut) {
  use_block_device();
  write_sequentially(kMebibyte);
  stop_splitter();
  site.is_link_up = false;
  start_splitter();
  world.scheduler.run_for(2s);
  write_sequentially(kMebibyte / 2);
  ASSERT_TRUE(wait_for_write(start_write(kMebibyte - 512, ++value, 512)));
  const auto point = capture_point();
  restore_link_and_replicate();
  expect_point(point);
}

TEST_F(SpillingTest, WritesAfterAChangeToSynchronousModeDoNotWaitForTheStoredBacklog) {
  stop_with_backlog(20 * kMebibyte);
  site.assignment.set_mode(pb::MODE_SYNC);
  site.assignment.set_mode_revision(site.assignment.mode_revision() + 1);
  site.publish_assignment();
  start_splitter();
  world.scheduler.run_for(1s);
  const PendingWrite write = start_write(0, ++value);
  world.scheduler.run_for(1s);
  // Only the recovery site knows that no session of this mode has begun.
  EXPECT_FALSE(write.has_value());
  site.link_bytes_per_second = kMebibyte;
  site.is_link_up = true;
  ASSERT_TRUE(wait_for_write(write));
  EXPECT_LT(site.copy.summary.written_bytes_total(), 10 * kMebibyte);
  wait_for_replication();
  EXPECT_EQ(get_resync_bytes(), 0);
  write_block(0, ++value);
  EXPECT_EQ(site.copy.summary.sync_sessions_size(), 1);
}

}  // namespace
}  // namespace tidemark::splitter
