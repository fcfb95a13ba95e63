#include <gtest/gtest-spi.h>

#include "io/execution/ticks.h"
#include "splitter/volume_state/state_file.h"
#include "splitter_fixture.h"

namespace tidemark::splitter {
namespace {

constexpr uint64_t kForeignOffset = FakeSite::kVolumeBytes - kBlock;

// Block 0 has the value 1 at `target`, and 2 in production.
class RollbackTest : public SplitterTest {
 protected:
  void SetUp() override {
    SplitterTest::SetUp();
    write_block(0, 1);
    wait_for_replication();
    target = site.get_covered_gsn();
    write_block(0, 2);
    wait_for_replication();
    device.reset();
  }

  pb::Restore& add_rollback() {
    pb::Restore& restore = *site.assignment.mutable_spec()->mutable_restore();
    restore.set_id(1);
    restore.set_phase(pb::Restore::PHASE_OVERWRITE);
    *restore.mutable_cut()->mutable_point() = to_proto(target);
    site.publish_assignment();
    return restore;
  }

  bool wait_for_round() {
    return world.scheduler.run_until([&] { return site.last_report.restore().is_done(); }, 60s);
  }

  // Another program writes to the idle volume, just after a periodic inspection.
  void write_foreign_block() {
    world.scheduler.run_for(get_time_until_tick(*runtime, 1s) + 3s + 10ms);
    write_foreign_byte(kForeignOffset);
  }

  void add_switchover() {
    pb::Restore& restore = add_rollback();
    restore.set_phase(pb::Restore::PHASE_PREPARE);
    restore.set_is_switchover(true);
    site.publish_assignment();
  }

  Gsn target;
};

TEST_F(RollbackTest, UndoesAForeignWriteSinceTheLastInspection) {
  site.changed_extent = {0, kBlock};
  write_foreign_block();
  add_rollback();
  ASSERT_TRUE(wait_for_round());
  EXPECT_EQ(read_production_byte(0), 1);
  EXPECT_EQ(read_production_byte(kForeignOffset), 0);
}

TEST_F(RollbackTest, SwitchoverIsRefusedAfterAForeignWriteSinceTheLastInspection) {
  write_foreign_block();
  add_switchover();
  const auto has_verdict = [&] {
    return site.last_report.restore().is_done() || !site.last_report.restore().refusal().empty();
  };
  ASSERT_TRUE(world.scheduler.run_until(has_verdict, 60s));
  EXPECT_FALSE(site.last_report.restore().is_done());
  EXPECT_THAT(site.last_report.restore().refusal(), testing::HasSubstr("another program may have written"));
}

TEST_F(RollbackTest, SwitchoverIsConfirmedWithoutAForeignWrite) {
  add_switchover();
  ASSERT_TRUE(wait_for_round());
  EXPECT_EQ(site.last_report.restore().refusal(), "");
}

// PHASE_COPY has finished, and the final cut differs from its cut in no block.
class PreparedFailbackTest : public RollbackTest {
 protected:
  void SetUp() override {
    RollbackTest::SetUp();
    site.changed_extent = {0, kBlock};
    site.assignment.mutable_spec()->set_serving_site(pb::SERVING_SITE_RECOVERY);
    target = site.get_covered_gsn();
    pb::Restore& restore = *site.assignment.mutable_spec()->mutable_restore();
    restore.set_id(1);
    restore.set_kind(pb::Restore::KIND_FAILBACK);
    restore.set_phase(pb::Restore::PHASE_COPY);
    *restore.mutable_cut()->mutable_point() = to_proto(target);
    site.publish_assignment();
    ASSERT_TRUE(wait_for_round());
  }

  void start_last_round() {
    pb::GroupSpec& spec = *site.assignment.mutable_spec();
    spec.set_serving_site(pb::SERVING_SITE_NONE);
    spec.set_generation(spec.generation() + 1);
    spec.mutable_restore()->set_round(1);
    spec.mutable_restore()->set_phase(pb::Restore::PHASE_OVERWRITE);
    *spec.mutable_restore()->mutable_cut()->mutable_point() = to_proto(Gsn{target.term, target.index + 1});
    site.publish_assignment();
  }

  bool wait_for_last_round() {
    return world.scheduler.run_until(
        [&] { return site.last_report.restore().round() == 1 && site.last_report.restore().is_done(); }, 60s);
  }
};

TEST_F(PreparedFailbackTest, UndoesAForeignWriteSinceTheLastInspection) {
  write_foreign_block();
  start_last_round();
  ASSERT_TRUE(wait_for_last_round());
  EXPECT_EQ(read_production_byte(0), 2);
  EXPECT_EQ(read_production_byte(kForeignOffset), 0);
}

TEST_F(PreparedFailbackTest, UndoesAForeignWriteDuringTheLastCopy) {
  site.link_round_trip = 3s;
  start_last_round();
  write_foreign_block();
  ASSERT_FALSE(site.last_report.restore().round() == 1 && site.last_report.restore().is_done());
  ASSERT_TRUE(wait_for_last_round());
  EXPECT_EQ(read_production_byte(kForeignOffset), 0);
}

// A known issue.
TEST_F(PreparedFailbackTest, UndoesTheWritesOfAProgramThatKeepsWriting) {
  site.link_round_trip = 3s;
  start_last_round();
  const auto has_generation = [&] {
    return StateFile(disk, kStatePath).load()->state->generation() == site.assignment.spec().generation();
  };
  uint64_t offset = kForeignOffset;
  for (; !has_generation(); world.scheduler.run_for(100ms)) {
    ASSERT_GT(offset, kBlock);
    write_foreign_byte(offset -= kBlock);
  }
  const bool keeps_foreign_write = read_production_byte(offset) == kForeignByte;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(keeps_foreign_write), "keeps_foreign_write");
}

TEST_F(RollbackTest, OverwritesBlocksThatItCannotRead) {
  disk.set_faults({.read_error_probability = 1, .path_prefix = kPath});
  add_rollback();
  ASSERT_TRUE(world.scheduler.run_until([&] { return read_production_byte(0) == 1; }, 60s));
  disk.set_faults({});  // As on a real disk, the write has replaced the sector.
  EXPECT_TRUE(wait_for_round());
}

TEST_F(RollbackTest, RangeOfAnIdleHostLastsUntilThePartialRollbackClosesIt) {
  pb::Restore& restore = add_rollback();
  restore.add_volume_ids(site.list_records().back().volume_id);
  restore.set_keeps_ranges_open(true);
  ASSERT_TRUE(wait_for_round());
  const uint64_t request_count = site.grant_request_count;
  ASSERT_TRUE(world.scheduler.run_until([&] { return site.grant_request_count > request_count; }));
  const Gsn last_point = site.take_gsns(1);
  restore.clear_keeps_ranges_open();
  site.publish_assignment();
  world.scheduler.run_for(2s);
  EXPECT_GT(site.get_covered_gsn(), last_point);
}

TEST_F(RollbackTest, StateOfAVolumeDoesNotGrowWithTheNumberOfRestoredVolumes) {
  pb::Restore& restore = add_rollback();
  for (VolumeId volume_id = 0; volume_id < 5000; ++volume_id) restore.add_volume_ids(volume_id);
  ASSERT_TRUE(wait_for_round());
  EXPECT_EQ(read_production_byte(0), 1);
  kill_splitter();
  site.is_reachable = false;
  start_splitter();
  EXPECT_EQ(device, nullptr);
}

TEST_F(RollbackTest, LateMountWithAnOldSpecificationDoesNotRepeatTheRollback) {
  pb::GroupSpec& spec = *site.assignment.mutable_spec();
  spec.set_revision(spec.revision() + 1);
  add_rollback();
  ASSERT_TRUE(wait_for_round());
  const pb::GroupSpec old_spec = spec;
  spec.set_revision(spec.revision() + 1);
  spec.mutable_streams(0)->set_completed_rollback_id(spec.restore().id());
  spec.clear_restore();
  site.publish_assignment();
  world.scheduler.run_for(1s);
  device = world.scheduler.run_until_complete(splitter->open_export("data")).value();
  write_block(0, 3);
  wait_for_replication();
  kill_splitter();

  spec = old_spec;
  site.publish_assignment();
  for (const char* path : {kPath, kStatePath}) disk.detach_file(path, /*is_unmounted=*/true);
  start_splitter();
  world.scheduler.run_for(3s);
  disk.reattach_files();
  world.scheduler.run_for(10s);
  EXPECT_EQ(read_production_byte(0), 3);
}

}  // namespace
}  // namespace tidemark::splitter
