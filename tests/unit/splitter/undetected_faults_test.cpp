// Expected failures: faults that leave the same evidence as a harmless event. docs/known-issues.md describes them.
#include <gtest/gtest-spi.h>

#include "splitter/volume_state/state_file.h"
#include "splitter_fixture.h"

namespace tidemark::splitter {
namespace {

class UndetectedFaultTest : public SplitterTest {
 protected:
  // The returned file lacks a replicated write to block 1, whose region is marked, and matches all evidence.
  MemoryFileSystem::Snapshot take_old_snapshot() {
    write_block(0, 1);
    MemoryFileSystem::Snapshot old_file = disk.take_snapshot(kPath);
    write_block(kBlock, 2);
    for (int count = 0; count < 60; ++count) write_block(0, 1);
    EXPECT_TRUE(wait_for_write(start_write(0, 1, kBlock, /*force_unit_access=*/true)));
    world.scheduler.run_for(1s);
    return old_file;
  }

  void lose_power() {
    kill_splitter();
    disk.lose_power();
  }

  // Returns the first byte of block 1 in production and in the newest image, once the start's checks have ended.
  std::pair<int, int> start_and_read_copies() {
    start_splitter();
    world.scheduler.run_for(10s);
    return {read_production_byte(kBlock), site.build_image()[kBlock]};
  }
};

TEST_F(UndetectedFaultTest, OldDiskThatDiffersOnlyInMarkedRegionsIsNotReplicated) {
  const auto old_file = take_old_snapshot();
  lose_power();
  disk.restore_snapshot(kPath, old_file);
  const int replicated_byte = start_and_read_copies().second;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(replicated_byte, 2), "replicated_byte");
}

TEST_F(UndetectedFaultTest, OldDiskIsRepairedWithinTheBoundsOfAVerificationsRepair) {
  set_mode(pb::MODE_SYNC);
  const auto old_file = take_old_snapshot();
  lose_power();
  disk.restore_snapshot(kPath, old_file);
  {
    // As `verify --repair` leaves the state for mismatches in blocks 0 and 2.
    StateFile state_file(disk, kStatePath);
    LoadedState loaded = state_file.load().value();
    *loaded.state->mutable_trust()->mutable_unreplicated_range() = to_proto(Extent{0, 3 * kBlock});
    ASSERT_TRUE(state_file.store(*loaded.state, loaded.sectors));
  }
  const int production_byte = start_and_read_copies().first;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(production_byte, 2), "production_byte");
}

TEST_F(UndetectedFaultTest, SynchronousRepairKeepsAnUnverifiedForeignWrite) {
  set_mode(pb::MODE_SYNC);
  write_block(0, 1);
  write_foreign_byte(kBlock);
  lose_power();
  const int production_byte = start_and_read_copies().first;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(production_byte, kForeignByte), "production_byte");
}

// Like another machine's write, this one changes no attribute of the device.
TEST_F(UndetectedFaultTest, UnreportedForeignWriteIsFoundWithoutAVerification) {
  config.background_verify_bytes_per_second = 0;
  use_block_device();
  world.scheduler.run_for(10s);
  write_foreign_byte(kBlock);
  world.scheduler.run_for(1min);
  const bool is_reported = !site.last_report.streams(0).problem().empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_reported), "is_reported");
}

}  // namespace
}  // namespace tidemark::splitter
