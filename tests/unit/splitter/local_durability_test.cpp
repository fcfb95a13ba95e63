// Local write errors, failed syncs and FUA writes.
#include <gtest/gtest.h>

#include "splitter_fixture.h"

namespace tidemark::splitter {
namespace {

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

}  // namespace
}  // namespace tidemark::splitter
