// Starts and stops: attachment, detachment and volumes without a file or state.
#include <gtest/gtest.h>

#include "splitter/local_volume.h"
#include "splitter_fixture.h"

namespace tidemark::splitter {
namespace {

using testing::HasSubstr;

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

TEST_F(SplitterTest, DiskThatIsAbsentAfterTheLastFailbackRoundIsServedWhenItReturns) {
  pb::GroupSpec& spec = *site.assignment.mutable_spec();
  spec.set_serving_site(pb::SERVING_SITE_NONE);
  pb::Restore& restore = *spec.mutable_restore();
  restore.set_id(1);
  restore.set_kind(pb::Restore::KIND_FAILBACK);
  restore.set_phase(pb::Restore::PHASE_OVERWRITE);
  restore.set_discards_unsaved_content(true);
  site.publish_assignment();
  ASSERT_TRUE(world.scheduler.run_until([&] { return site.last_report.restore().is_done(); }));
  disk.detach_file(kPath, /*is_unmounted=*/false);
  world.scheduler.run_for(3s);

  spec.clear_restore();
  spec.set_serving_site(pb::SERVING_SITE_SOURCE);
  site.publish_assignment();
  world.scheduler.run_for(1s);
  disk.reattach_files();
  world.scheduler.run_for(3s);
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

}  // namespace
}  // namespace tidemark::splitter
