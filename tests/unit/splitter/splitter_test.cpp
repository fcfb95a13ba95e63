// The splitter against scripted appliances, in simulated time. Tests named after a protocol rule check that rule.
#include "splitter/splitter.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/stream_summary.h"
#include "splitter/local_volume.h"
#include "splitter_fixture.h"

namespace tidemark::splitter {
namespace {

using testing::HasSubstr;

TEST_F(SplitterTest, RequestAfterReceipt) {
  const PendingWrite first = start_held_write(0, 1);
  const PendingWrite second = start_held_write(kBlock, 2);
  answer_held_grant(1, site.take_gsns(1));
  EXPECT_TRUE(first.has_value());
  answer_held_grant(0, site.take_gsns(1));
  EXPECT_FALSE(second.has_value());
  answer_held_grant(2, site.take_gsns(1));
  EXPECT_TRUE(second.has_value());
}

TEST_F(SplitterTest, DiscardReorderedGrants) {
  start_held_write(0, 1);
  const PendingWrite second = start_held_write(0, 2);
  const Gsn lower = site.take_gsns(1);
  answer_held_grant(0, site.take_gsns(1));
  answer_held_grant(1, lower);
  EXPECT_FALSE(second.has_value());
  answer_held_grant(2, site.take_gsns(1));
  wait_for_replication();
  EXPECT_EQ(site.copy.summary.ranges_size(), 1);
}

TEST_F(SplitterTest, EachTurnSendsOneRequestWithoutWaitingForEarlierReplies) {
  write_block(0, 1);
  site.is_holding_grants = true;
  for (uint8_t write_count = 1; write_count <= 6; ++write_count) {
    for (uint8_t index = 0; index < write_count; ++index) start_write(index * kBlock, write_count);
    world.scheduler.run_for(200us);
    ASSERT_EQ(site.held_grants.size(), write_count);
    EXPECT_EQ(site.held_grants.back().count, write_count);
  }
}

TEST_F(SplitterTest, GrantThatPrecedesTheLocalWriteNumbersItAfterwards) {
  write_block(0, 1);
  runtime->set_job_delays({.stall_probability = 1, .maximum_stall = 1000s});
  const PendingWrite write = start_held_write(0, 2);
  runtime->set_job_delays({});
  const Gsn gsn = site.take_gsns(1);
  answer_held_grant(0, gsn);
  world.scheduler.run_for(200ms);
  ASSERT_EQ(read_production_byte(0), 1);
  EXPECT_FALSE(write.has_value());
  EXPECT_LT(site.get_covered_gsn(), gsn);
  ASSERT_TRUE(world.scheduler.run_until([&] { return write.has_value(); }, 1000s));
  EXPECT_EQ(site.held_grants.size(), 1);
  wait_for_replication();
  EXPECT_EQ(site.build_image(gsn)[0], 2);
}

TEST_F(SplitterTest, LateRequestIsRepeatedBeforeTheGrantTimeout) {
  const PendingWrite write = start_held_write(0, 1);
  ASSERT_TRUE(world.scheduler.run_until([&] { return site.held_grants.size() == 2; }, config.grant_timeout / 2));
  answer_held_grant(1, site.take_gsns(1));
  EXPECT_TRUE(write.has_value());
  wait_for_replication();
  EXPECT_EQ(site.copy.summary.ranges_size(), 1);
}

TEST_F(SplitterTest, RejectOldTerms) {
  const Gsn old_term_gsn = site.take_gsns(1);
  site.begin_term(2);
  wait_for_replication();
  EXPECT_EQ(get_last_gap_reason(), pb::GAP_REASON_TERM_CHANGE);
  const PendingWrite write = start_held_write(0, 1);
  answer_held_grant(0, old_term_gsn);
  EXPECT_FALSE(write.has_value());
}

TEST_F(SplitterTest, GrantTimeoutStallsOneWriteAndNeedsNoResync) {
  site.is_holding_grants = true;
  const Duration start_time = world.scheduler.get_time();
  for (uint8_t value = 1; value <= 100; ++value) write_block(0, value);
  EXPECT_LT(world.scheduler.get_time() - start_time, 100ms);
  wait_for_replication();
  EXPECT_EQ(get_last_gap_reason(), pb::GAP_REASON_GRANT_TIMEOUT);
  EXPECT_EQ(site.build_image(from_proto(site.copy.summary.ranges(1).first().gsn()))[0], 100);
  EXPECT_EQ(get_resync_bytes(), 0);
}

TEST_F(SplitterTest, StallOfTheSplitterIsNoGrantTimeout) {
  const PendingWrite write = start_held_write(0, 1);
  runtime->suspend();
  world.scheduler.run_for(2 * config.grant_timeout);
  runtime->resume();
  world.scheduler.run_for(10ms);
  EXPECT_FALSE(write.has_value());
  answer_held_grant(0, site.take_gsns(1));
  wait_for_replication();
  EXPECT_EQ(site.copy.summary.ranges_size(), 1);
}

TEST_F(SplitterTest, ReadWaitsForUnnumberedOverlappingWrite) {
  start_held_write(0, 7);
  const Promise<Result<Buffer>> read;
  writes.spawn(detail::fulfill_promise(device->read({512, 512}), read));
  world.scheduler.run_for(10ms);
  EXPECT_FALSE(read.has_value());
  answer_held_grant(0, site.take_gsns(1));
  EXPECT_EQ(world.scheduler.run_until_complete(read.wait_for_value())->data()[0], 7);
}

// Each round has other job delays, and the read starts either before or after the write.
TEST_F(SplitterTest, ReadInAJobOrBehindAJobNeverReturnsAnUnnumberedWrite) {
  for (uint8_t value = 1; value <= 20; ++value) {
    site.is_holding_grants = true;
    const Promise<Result<Buffer>> read;
    const bool is_read_first = value % 2 == 0;
    if (is_read_first) writes.spawn(detail::fulfill_promise(device->read({0, kMebibyte}), read));
    const PendingWrite write = start_write(0, value, is_read_first ? kBlock : kMebibyte);
    if (!is_read_first) writes.spawn(detail::fulfill_promise(device->read({0, kBlock}), read));
    const Result<Buffer> data = world.scheduler.run_until_complete(read.wait_for_value());
    world.scheduler.run_for(1us);
    EXPECT_TRUE(data->data()[0] != value || write.has_value()) << "round=" << int{value};
    wait_for_replication();
  }
}

// A simulated read is atomic. Its result shows whether it ran concurrently with the write, which could tear a real one.
TEST_F(SplitterTest, ReadInAJobIsRepeatedAfterAnOverlappingWrite) {
  runtime->set_job_delays({.maximum_delay = 5ms});
  write_block(0, 100);
  for (uint8_t value = 1; value <= 20; ++value) {
    const Promise<Result<Buffer>> read;
    writes.spawn(detail::fulfill_promise(device->read({0, kMebibyte}), read));
    start_write(0, value, kMebibyte);
    EXPECT_EQ(world.scheduler.run_until_complete(read.wait_for_value())->data()[0], value);
    world.scheduler.run_until_complete(writes.wait_until_empty());
  }
}

TEST_F(SplitterTest, OverlapOrder) {
  runtime->set_job_delays({.maximum_delay = 5ms});
  for (uint8_t round = 0; round < 10; ++round) {
    for (uint8_t value = 1; value < 10; ++value)
      start_write(value * kBlock, value + 10 * round, value % 2 == 0 ? kBlock : kMebibyte);
    world.scheduler.run_until_complete(writes.wait_until_empty());
    wait_for_replication();
  }
}

TEST_F(SplitterTest, ErrorMarksDirty) {
  write_block(0, 1);
  disk.set_faults({.write_error_probability = 1});
  EXPECT_FALSE(wait_for_write(start_write(0, 2, 64 * kBlock)));
  disk.set_faults({});
  wait_for_replication();
  EXPECT_EQ(get_last_gap_reason(), pb::GAP_REASON_LOCAL_WRITE_ERROR);
}

TEST_F(SplitterTest, FailedSyncIsNotAcknowledgedAndIsReported) {
  write_block(0, 1);
  disk.set_faults({.sync_error_probability = 1});
  EXPECT_FALSE(wait_for_write(start_write(kBlock, 2, kBlock, true)));
  disk.set_faults({});
  EXPECT_FALSE(wait_for_write(start_write(kBlock, 3)));
  world.scheduler.run_for(1s);
  EXPECT_THAT(site.last_report.streams(0).problem(), testing::HasSubstr("fdatasync"));
}

TEST_F(SplitterTest, FailedSyncAtStartDiscardsTheCachedPagesAndRefusesEarlierClients) {
  const uint64_t restore_generation = device->get_restore_generation();
  write_block(0, 1);
  world.scheduler.run_for(1s);  // A start syncs the fingerprinted blocks.
  write_block(kBlock, 2);
  kill_splitter();
  config.volumes[0].state_path = "/state";
  ASSERT_TRUE(disk.rename_path(kStatePath, "/state"));
  disk.set_faults({.sync_error_probability = 1, .path_prefix = kPath});
  start_splitter();
  disk.set_faults({});
  world.scheduler.run_for(5s);
  const auto opened = world.scheduler.run_until_complete(splitter->open_export("data"));
  EXPECT_NE(opened.value()->get_restore_generation(), restore_generation);
  EXPECT_EQ(read_production_byte(kBlock), 0);
  wait_for_replication();
  EXPECT_EQ(get_last_gap_reason(), pb::GAP_REASON_CACHE_LOSS);
}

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

TEST_F(SplitterTest, OldVolumeWithItsStateAndLogIsRefusedAfterOneCommittedWrite) {
  write_block(0, 1);
  world.scheduler.run_for(1s);
  std::map<std::string, MemoryFileSystem::Snapshot> old_files;
  for (const std::string& path : disk.list_files("/")) old_files[path] = disk.take_snapshot(path);
  write_block(kBlock, 2);
  ASSERT_TRUE(world.scheduler.run_until([&] { return site.list_records().size() == 2; }));
  kill_splitter();
  for (const auto& [path, snapshot] : old_files) disk.restore_snapshot(path, snapshot);
  EXPECT_THAT(restart_and_get_refusal(), HasSubstr("its write log ends at"));
  kill_splitter();
  disk.lose_power();
  EXPECT_THAT(restart_and_get_refusal(), HasSubstr("older than the recovery copy"));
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

// `old_file` lacks a synchronously acknowledged write in a marked region, and matches all evidence.
class SynchronousCrashTest : public SplitterTest {
 protected:
  void SetUp() override {
    SplitterTest::SetUp();
    set_mode(pb::MODE_SYNC);
    write_block(0, 1);
    old_file = disk.take_snapshot(kPath);
    write_block(kBlock, 2);
    for (int count = 0; count < 60; ++count) write_block(0, 1);
    world.scheduler.run_for(1s);
  }

  void set_mode(pb::Mode mode) {
    site.assignment.set_mode(mode);
    site.assignment.set_mode_revision(site.assignment.mode_revision() + 1);
    site.publish_assignment();
    world.scheduler.run_for(1s);
  }

  MemoryFileSystem::Snapshot old_file;
};

TEST_F(SynchronousCrashTest, WaitingWriteFailsWhenItsVolumeIsOpenedAgain) {
  site.is_link_up = false;
  const PendingWrite write = start_write(2 * kBlock, 3);
  world.scheduler.run_for(1s);
  const auto current_file = disk.take_snapshot(kPath);
  ASSERT_TRUE((*disk.open_file(kPath, OpenMode::kExisting))->resize(0));
  disk.restore_snapshot(kPath, current_file);
  world.scheduler.run_for(3s);
  site.is_link_up = true;
  EXPECT_FALSE(wait_for_write(write));
  wait_for_replication();
}

TEST_F(SynchronousCrashTest, OldDiskIsRepairedInsteadOfOverwritingAnAcknowledgedWrite) {
  kill_splitter();
  disk.lose_power();
  disk.restore_snapshot(kPath, old_file);
  start_splitter();
  wait_for_replication();
  EXPECT_EQ(read_production_byte(kBlock), 2);
  EXPECT_EQ(get_resync_bytes(), 0);
}

TEST_F(SynchronousCrashTest, RepairOutlastsAFailoverThatExcludesTheHost) {
  kill_splitter();
  disk.lose_power();
  disk.restore_snapshot(kPath, old_file);
  site.assignment.mutable_spec()->set_serving_site(pb::SERVING_SITE_RECOVERY);
  site.publish_assignment();
  for (int start_count = 0; start_count < 2; ++start_count) {
    kill_splitter();
    start_splitter();
    world.scheduler.run_for(2s);
    ASSERT_NE(device, nullptr);
    EXPECT_TRUE(world.scheduler.run_until_complete(device->read({0, kBlock})));
  }
  site.assignment.mutable_spec()->set_serving_site(pb::SERVING_SITE_SOURCE);
  site.publish_assignment();
  wait_for_replication();
  EXPECT_EQ(read_production_byte(kBlock), 2);
}

TEST_F(SynchronousCrashTest, RecoverySiteThatLostTheLastWriteDoesNotOverwriteIt) {
  const FakeSite::Copy old_copy = site.copy;
  write_block(kBlock, 3);
  kill_splitter();
  world.scheduler.run_for(1s);
  site.copy = old_copy;
  start_splitter();
  wait_for_replication();
  EXPECT_EQ(read_production_byte(kBlock), 3);
}

TEST_F(SynchronousCrashTest, ReadWaitsForTheRepairUntilTheModeChanges) {
  kill_splitter();
  disk.lose_power();
  site.is_link_up = false;
  start_splitter();
  const Promise<Result<Buffer>> read;
  writes.spawn(detail::fulfill_promise(device->read({0, kBlock}), read));
  world.scheduler.run_for(5s);
  EXPECT_FALSE(read.has_value());
  set_mode(pb::MODE_ASYNC);
  EXPECT_TRUE(read.has_value());
  write_block(kBlock, 3);
  site.is_link_up = true;
  wait_for_replication();
  EXPECT_EQ(read_production_byte(kBlock), 3);
}

TEST_F(SplitterTest, RestartRepeatsLastFailbackRoundOfPartlyOverwrittenVolume) {
  pb::GroupSpec& spec = *site.assignment.mutable_spec();
  spec.set_serving_site(pb::SERVING_SITE_NONE);
  pb::Restore& restore = *spec.mutable_restore();
  restore.set_id(1);
  restore.set_kind(pb::Restore::KIND_FAILBACK);
  restore.set_phase(pb::Restore::PHASE_OVERWRITE);
  restore.set_discards_unsaved_content(true);
  site.publish_assignment();
  ASSERT_TRUE(world.scheduler.run_until([&] { return site.last_report.restore().is_done(); }));
  kill_splitter();
  {
    // A retry after a failed store in finish_replacement stores the final generation with is_partly_overwritten.
    SimulatedRuntime volume_runtime(world, disk);
    LocalVolume volume(volume_runtime, config.volumes[0], config.name, "/run", config.data_directory,
                       std::make_shared<IntentPolicy>());
    ASSERT_TRUE(world.scheduler.run_until_complete(volume.open()));
    ASSERT_EQ(volume.get_state().generation(), spec.generation());
    ASSERT_TRUE(volume.get_trust().begin_overwrite());
    ASSERT_TRUE(world.scheduler.run_until_complete(volume.get_store().persist_state()));
  }
  site.last_report.Clear();
  start_splitter();
  ASSERT_TRUE(world.scheduler.run_until([&] { return site.last_report.restore().is_done(); }));

  spec.clear_restore();
  spec.set_serving_site(pb::SERVING_SITE_SOURCE);
  site.publish_assignment();
  world.scheduler.run_for(1s);
  const auto opened = world.scheduler.run_until_complete(splitter->open_export("data"));
  EXPECT_TRUE(opened) << opened.error().message;
}

TEST_F(SplitterTest, FileThatAppearsAfterTheStartIsCheckedAndReplicated) {
  write_block(0, 1);
  const auto old_file = disk.take_snapshot(kPath);
  write_block(0, 2);
  for (const bool is_current : {true, false}) {
    stop_splitter();
    const auto current_file = disk.take_snapshot(kPath);
    ASSERT_TRUE(disk.remove_path(kPath));
    EXPECT_THAT(restart_and_get_refusal(), HasSubstr("the file is missing"));
    disk.restore_snapshot(kPath, is_current ? current_file : old_file);
    world.scheduler.run_for(3s);
    EXPECT_EQ(world.scheduler.run_until_complete(splitter->open_export("data")).has_value(), is_current);
    if (is_current) wait_for_replication();
  }
  EXPECT_EQ(site.build_image()[0], 2);
}

TEST_F(SplitterTest, CrashLeavesOnlyUncommittedWritesToCompare) {
  for (uint64_t index = 0; index < 100; ++index) write_block(index * 2 * kBlock, 1);
  world.scheduler.run_for(1s);
  site.is_link_up = false;
  write_block(kBlock, 2);
  kill_splitter();
  start_splitter();
  EXPECT_EQ(site.last_report.streams(0).resync_remaining_bytes(), kBlock);
  site.is_link_up = true;
  wait_for_replication();
}

TEST_F(SplitterTest, VolumeWithoutStateFileIsRefusedIfTheRecoveryCopyIsEmpty) {
  stop_splitter();
  ASSERT_TRUE(disk.remove_path(kStatePath));
  ASSERT_TRUE((*disk.open_file(kPath, OpenMode::kExisting))->write(0, to_bytes("old data")));
  EXPECT_THAT(restart_and_get_refusal(), HasSubstr("state file was missing"));
}

TEST_F(SplitterTest, VolumeWithoutStateFileIsNotServedUntilAnApplianceAnswers) {
  const uint64_t restore_generation = device->get_restore_generation();
  stop_splitter();
  ASSERT_TRUE(disk.remove_path(kStatePath));
  site.is_reachable = false;
  start_splitter();
  EXPECT_EQ(device, nullptr);
  site.is_reachable = true;
  wait_for_replication();
  device = world.scheduler.run_until_complete(splitter->open_export("data")).value();
  EXPECT_NE(device->get_restore_generation(), restore_generation);
}

TEST_F(SplitterTest, VolumeThatWasConfirmedAsUnprotectedIsServedWithoutAnAppliance) {
  ASSERT_TRUE((*disk.open_file("/spare", OpenMode::kCreateIfMissing))->resize(kMebibyte));
  config.volumes.push_back({.name = "spare", .path = "/spare"});
  for (const bool is_reachable : {true, false}) {
    stop_splitter();
    site.is_reachable = is_reachable;
    start_splitter();
    world.scheduler.run_for(2s);
  }
  EXPECT_TRUE(world.scheduler.run_until_complete(splitter->open_export("spare")));
}

TEST_F(SplitterTest, AttachExceptionAppliesAfterCrash) {
  kill_splitter();
  site.is_reachable = false;
  start_splitter();
  write_block(0, 1);
  site.is_reachable = true;
  wait_for_replication();
}

TEST_F(SplitterTest, DrainBeforeDetachAndAttachBeforeAck) {
  write_block(0, 1);
  stop_splitter();
  EXPECT_EQ(site.detach_gsn, site.get_covered_gsn());
  EXPECT_EQ(site.build_image()[0], 1);
  site.is_reachable = false;
  start_splitter();
  const PendingWrite write = start_write(0, 2);
  world.scheduler.run_for(10s);
  EXPECT_FALSE(write.has_value());
  site.is_reachable = true;
  EXPECT_TRUE(wait_for_write(write));
}

TEST_F(SplitterTest, OldDiskIsRefusedAfterStopWithoutDetachIfEveryWriteWasCommitted) {
  write_block(0, 1);
  const auto old_file = disk.take_snapshot(kPath);
  write_block(kBlock, 2);
  for (int count = 0; count < 60; ++count) write_block(0, 1);  // `old_file` then matches every fingerprint.
  wait_for_replication();
  site.is_link_up = false;
  world.scheduler.run_for(2s);
  stop_splitter();
  ASSERT_FALSE(site.detach_gsn);
  disk.restore_snapshot(kPath, old_file);
  site.is_link_up = true;
  start_splitter();
  world.scheduler.run_for(5s);
  EXPECT_EQ(site.last_report.streams(0).state(), pb::STREAM_STATE_REFUSED);
  EXPECT_EQ(site.build_image()[kBlock], 2);
}

TEST_F(SplitterTest, UncommittedWriteIsReplicatedAfterStopWithoutDetach) {
  site.is_link_up = false;
  write_block(kBlock, 2);
  stop_splitter();
  ASSERT_EQ(site.build_image()[kBlock], 0);
  site.is_link_up = true;
  start_splitter();
  wait_for_replication();
  EXPECT_EQ(site.build_image()[kBlock], 2);
}

TEST_F(SplitterTest, WriteBeforeProtectionIsFingerprinted) {
  write_block(0, 1);
  stop_splitter();
  const auto old_file = disk.take_snapshot(kPath);
  ASSERT_TRUE(disk.remove_path(kStatePath));
  pb::VolumeState unprotected_state;
  unprotected_state.mutable_trust();
  ASSERT_TRUE(StateFile(disk, kStatePath).store(unprotected_state, {}));
  site.copy = {};
  site.is_reachable = false;
  start_splitter();
  write_block(kBlock, 2);
  site.is_reachable = true;
  wait_for_replication();
  stop_splitter();
  disk.restore_snapshot(kPath, old_file);
  EXPECT_THAT(restart_and_get_refusal(), HasSubstr("recently written"));
}

TEST_F(SplitterTest, DetachNeedsOpenRange) {
  site.assignment.mutable_spec()->mutable_settings()->set_is_paused(true);
  site.publish_assignment();
  world.scheduler.run_for(1s);
  write_block(0, 1);
  stop_splitter();
  EXPECT_FALSE(site.detach_gsn);
}

TEST_F(SplitterTest, FencedHostReportsAnUnknownLag) {
  site.copy.summary.mutable_position()->set_epoch(get_generation_base(1));
  world.scheduler.run_for(2s);
  EXPECT_TRUE(site.last_report.is_lag_unknown());
}

TEST_F(SplitterTest, FenceLearnedFromRecoverySiteSurvivesRestart) {
  site.copy.summary.mutable_position()->set_epoch(get_generation_base(1));
  world.scheduler.run_for(2s);
  EXPECT_FALSE(wait_for_write(start_write(0, 1)));
  kill_splitter();
  site.is_reachable = false;
  start_splitter();
  EXPECT_FALSE(wait_for_write(start_write(0, 1)));
  EXPECT_TRUE(world.scheduler.run_until_complete(device->read({0, kBlock})));
}

TEST_F(SplitterTest, RecoverySiteThatLostCommittedBatchesIsComparedWhole) {
  const FakeSite::Copy old_copy = site.copy;
  write_block(0, 1);
  world.scheduler.run_for(1min);  // The region is no longer marked.
  site.copy = old_copy;
  wait_for_replication();
  EXPECT_EQ(get_last_gap_reason(), pb::GAP_REASON_COPY_CHANGE);
}

TEST_F(SplitterTest, NewHistoryGetsInitialCopyWithoutZeros) {
  write_block(0, 1);
  write_block(kBlock, 0);
  world.scheduler.run_for(1min);
  site.copy = {.history_id = 2};
  wait_for_replication();
  EXPECT_EQ(get_last_gap_reason(), pb::GAP_REASON_INITIAL_COPY);
  EXPECT_EQ(site.list_records().size(), 1);
}

TEST_F(SplitterTest, SourceSiteThatLostItsTermsGetsHigherOne) {
  site.begin_term(5);
  write_block(0, 1);
  wait_for_replication();
  kill_splitter();
  site.begin_term(1);
  start_splitter();
  write_block(0, 2);
  EXPECT_TRUE(world.scheduler.run_until([this] { return site.get_covered_gsn().term > 5; }));
  wait_for_replication();
}

TEST_F(SplitterTest, AttachesAgainAfterAnAttachmentWithALowerTerm) {
  site.begin_term(5);
  write_block(0, 1);
  wait_for_replication();
  site.begin_term(1);
  site.needs_outdated_attachment = true;
  EXPECT_TRUE(world.scheduler.run_until([this] { return site.get_covered_gsn().term > 5; }, 10s));
}

TEST_F(SplitterTest, BatchesOfSuspendedRelayAreResentWithinSecond) {
  site.get_runtime(1).suspend();
  for (uint8_t value = 1; value <= 20; ++value) {
    write_block(value * kBlock, value);
    world.scheduler.run_for(10ms);
  }
  EXPECT_TRUE(world.scheduler.run_until([this] { return site.copy.summary.write_count_total() == 20; }, 1s));
  EXPECT_EQ(site.copy.summary.ranges_size(), 1);
}

TEST_F(SplitterTest, BatchesOfRelayWithoutLinkAreResent) {
  site.isolated_relay_index = 1;
  for (uint8_t value = 1; value <= 20; ++value) {
    write_block(value * kBlock, value);
    world.scheduler.run_for(10ms);
  }
  EXPECT_TRUE(world.scheduler.run_until([this] { return site.copy.summary.write_count_total() == 20; }, 1200ms));
}

TEST_F(SplitterTest, SlowRelayDelaysFewBatches) {
  site.slow_relay_index = 1;
  world.scheduler.run_for(5s);
  int delayed_count = 0;
  for (uint8_t value = 1; value <= 100; ++value) {
    write_block(0, value);
    const auto is_committed = [this, value] { return site.copy.summary.write_count_total() == value; };
    if (!world.scheduler.run_until(is_committed, 200ms)) ++delayed_count;
    ASSERT_TRUE(world.scheduler.run_until(is_committed, 1s));
  }
  EXPECT_LE(delayed_count, 5);
}

TEST_F(SplitterTest, SlowLinkCausesNoResendStorm) {
  constexpr uint64_t kWriteBytes = 128 * kKibibyte;
  site.link_bytes_per_second = 100'000;
  site.link_round_trip = 800ms;
  for (uint64_t offset = 0; offset < FakeSite::kVolumeBytes; offset += kWriteBytes) start_write(offset, 1, kWriteBytes);
  world.scheduler.run_until_complete(writes.wait_until_empty());
  wait_for_replication();
  // One batch may be duplicated before the longer round trip has been measured.
  EXPECT_LT(site.link_bytes, FakeSite::kVolumeBytes + kMebibyte);
}

TEST_F(SplitterTest, CompressionInSplitterShrinksBatches) {
  stop_splitter();
  config.compression_stage = CompressionStage::kSplitter;
  start_splitter();
  ASSERT_TRUE(wait_for_write(start_write(0, 1, kMebibyte)));
  wait_for_replication();
  EXPECT_LT(site.link_bytes, kMebibyte / 10);
}

TEST_F(SplitterTest, BatchesLingerLongerWhileTheyQueue) {
  const auto count_batches = [&] {
    const size_t initial_count = site.copy.batches.size();
    for (int index = 0; index < 1000; ++index) {
      write_block(0, 1);
      world.scheduler.run_for(1ms);
    }
    return site.copy.batches.size() - initial_count;
  };
  const size_t unqueued_count = count_batches();
  site.link_round_trip += 100ms;
  EXPECT_LT(count_batches(), unqueued_count * 2 / 3);
}

TEST_F(SplitterTest, CompressibleWritesOverflowAtTwiceBufferSize) {
  site.is_link_up = false;
  for (uint64_t written_bytes = 0; written_bytes < 2 * config.buffer_bytes; written_bytes += kMebibyte) {
    ASSERT_TRUE(wait_for_write(start_write(0, 1, kMebibyte)));
    world.scheduler.run_for(10ms);
  }
  world.scheduler.run_for(1s);
  EXPECT_EQ(site.last_report.streams(0).state(), pb::STREAM_STATE_TRACKING);
  site.is_link_up = true;
  wait_for_replication();
  EXPECT_EQ(get_last_gap_reason(), pb::GAP_REASON_OVERFLOW);
  EXPECT_EQ(get_resync_bytes(), kMebibyte);
}

TEST_F(SplitterTest, DroppedTrimIsResyncedInFewRecordsAroundLaterWrite) {
  stop_splitter();
  config.buffer_bytes = 128 * kKibibyte;  // A resync reads 8 KiB at a time.
  start_splitter();
  write_block(kMebibyte, 1);
  wait_for_replication();
  const auto set_paused = [this](bool is_paused) {
    site.assignment.mutable_spec()->mutable_settings()->set_is_paused(is_paused);
    site.publish_assignment();
    world.scheduler.run_for(1s);
  };
  set_paused(true);
  ASSERT_TRUE(world.scheduler.run_until_complete(device->write_zeros({0, FakeSite::kVolumeBytes}, true, false)));
  write_block(4 * kMebibyte, 2);
  set_paused(false);
  wait_for_replication();
  EXPECT_LT(site.list_records().size(), 100);
}

TEST_F(SplitterTest, FuaWriteIsDurableWithoutSyncingOtherWrites) {
  write_block(0, 1);
  ASSERT_TRUE(wait_for_write(start_write(kBlock, 2, kBlock, true)));
  kill_splitter();
  disk.lose_power(PowerLossMode::kDropAll);
  EXPECT_EQ(read_production_byte(0), 0);
  EXPECT_EQ(read_production_byte(kBlock), 2);
}

TEST_F(SplitterTest, ManyScatteredFuaWritesAreDurable) {
  std::vector<PendingWrite> pending_writes;
  pending_writes.reserve(200);
  for (uint64_t index = 0; index < 200; ++index)
    pending_writes.push_back(start_write(2 * index * kBlock, 1, kBlock, true));
  for (const PendingWrite& write : pending_writes) ASSERT_TRUE(wait_for_write(write));
  kill_splitter();
  disk.lose_power(PowerLossMode::kDropAll);
  for (uint64_t index = 0; index < 200; ++index) ASSERT_EQ(read_production_byte(2 * index * kBlock), 1);
}

class SpillingTest : public SplitterTest {
 protected:
  SpillingTest() {
    config.data_directory = "/data";
    config.buffer_bytes = 2 * kMebibyte;
    config.spill_bytes = 32 * kMebibyte;
    config.compression_stage = CompressionStage::kRelay;
  }

  void write_during_link_cut(uint64_t total_bytes) {
    constexpr uint64_t kWriteBytes = 64 * kKibibyte;
    site.is_link_up = false;
    for (uint64_t offset = 0; offset < total_bytes; offset += kWriteBytes) {
      ASSERT_TRUE(wait_for_write(start_write(offset % FakeSite::kVolumeBytes, ++value, kWriteBytes)));
      world.scheduler.run_for(10ms);
    }
    site.is_link_up = true;
  }

  uint8_t value = 0;
};

TEST_F(SpillingTest, LinkCutsOfManyBuffersLeaveNoGapAndNoFile) {
  for (int cut = 0; cut < 3; ++cut) {
    write_during_link_cut(20 * kMebibyte);
    wait_for_replication();
  }
  EXPECT_EQ(site.copy.summary.ranges_size(), 1);
  EXPECT_EQ(get_resync_bytes(), 0);
  EXPECT_THAT(disk.list_files("/data"), testing::ElementsAre("/data/appliances"));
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

TEST_F(SplitterTest, IdleHostSendsFewRequestsAndLeavesItsDiskAlone) {
  write_block(0, 1);
  world.scheduler.run_for(1min);
  const uint64_t request_count = site.request_count;
  const uint64_t mutation_count = disk.get_mutation_count();
  world.scheduler.run_for(100s);
  EXPECT_LT(site.request_count - request_count, 12 * 100);
  EXPECT_EQ(disk.get_mutation_count(), mutation_count);
}

}  // namespace
}  // namespace tidemark::splitter
