// The repair of marked regions after a crash in synchronous mode.
#include <gtest/gtest.h>

#include "splitter/volume_state/state_file.h"
#include "splitter_fixture.h"

namespace tidemark::splitter {
namespace {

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

TEST_F(SynchronousCrashTest, RepairedOldDiskIsNoLossOfCachedWrites) {
  kill_splitter();
  disk.lose_power();
  disk.restore_snapshot(kPath, old_file);
  start_splitter();
  wait_for_replication();
  EXPECT_EQ(get_last_gap_reason(), pb::GAP_REASON_HOST_CRASH);
}

TEST_F(SynchronousCrashTest, ResyncAfterACancelledRepairReportsTheReplacedBlocks) {
  kill_splitter();
  disk.lose_power();
  disk.restore_snapshot(kPath, old_file);
  site.is_link_up = false;
  start_splitter();
  set_mode(pb::MODE_ASYNC);
  site.is_link_up = true;
  wait_for_replication();
  ASSERT_EQ(read_production_byte(kBlock), 0);
  EXPECT_EQ(get_last_gap_reason(), pb::GAP_REASON_REPLACED_BLOCKS);
}

TEST_F(SynchronousCrashTest, WriteIsSyncedWhileTheStateFileClaimsThat) {
  ASSERT_TRUE(StateFile(disk, kStatePath).load()->state->syncs_every_write());
  set_mode(pb::MODE_ASYNC);
  write_block(0, 3);
  const bool claims_synced_writes = StateFile(disk, kStatePath).load()->state->syncs_every_write();
  kill_splitter();
  disk.lose_power(PowerLossMode::kDropAll);
  EXPECT_TRUE(!claims_synced_writes || read_production_byte(0) == 3);
}

TEST_F(SynchronousCrashTest, SuspectedForeignWriterWithoutAMismatchDoesNotPreventTheRepair) {
  site.is_link_up = false;
  start_write(kBlock, 3);
  world.scheduler.run_for(3s);
  // The content stays the same, and the modification time changes.
  const auto file = *disk.open_file(kPath, OpenMode::kExisting);
  ASSERT_TRUE(file->write(0, std::array<uint8_t, 1>{1}) && file->sync());
  world.scheduler.run_for(3s);
  kill_splitter();
  disk.lose_power();
  ASSERT_TRUE(StateFile(disk, kStatePath).load()->state->has_foreign_writer());
  ASSERT_EQ(read_production_byte(kBlock), 3);
  site.is_link_up = true;
  start_splitter();
  wait_for_replication();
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
    // The read must neither wait for the repair, nor return the content that the repair will replace.
    EXPECT_TRUE(has_error_code(world.scheduler.run_until_complete(device->read({kBlock, kBlock})),
                               ErrorCode::kPermissionDenied));
  }
  site.assignment.mutable_spec()->set_serving_site(pb::SERVING_SITE_SOURCE);
  site.publish_assignment();
  wait_for_replication();
  EXPECT_EQ(read_production_byte(kBlock), 2);
}

TEST_F(SynchronousCrashTest, FencedVolumeStaysReadableAfterACrashWithoutPowerLoss) {
  kill_splitter();
  site.assignment.mutable_spec()->set_serving_site(pb::SERVING_SITE_RECOVERY);
  site.publish_assignment();
  start_splitter();
  world.scheduler.run_for(2s);
  ASSERT_NE(device, nullptr);
  EXPECT_TRUE(world.scheduler.run_until_complete(device->read({kBlock, kBlock})));
}

TEST_F(SynchronousCrashTest, RepairCopiesNoWriteOfAConcurrentFailover) {
  constexpr uint8_t kFailedOverByte = 9;
  site.is_link_up = false;
  start_write(kBlock, 3);
  world.scheduler.run_for(1s);
  kill_splitter();
  const uint64_t previous_epoch = site.copy.summary.position().epoch();
  start_splitter();
  site.is_link_up = true;
  ASSERT_TRUE(world.scheduler.run_until([&] { return site.copy.summary.position().epoch() > previous_epoch; }));

  // The failover follows the reply to OpenEpoch, and precedes the repair's first read.
  const uint64_t term = get_generation_base(1) + 1;
  const Buffer data = Buffer::allocate(kBlock);
  std::ranges::fill(data.get_span(), kFailedOverByte);
  BatchBuilder builder;
  builder.add_write(Point{.gsn = {term, 1}}, site.list_records().back().volume_id, kBlock, data);
  const BatchHeader header{.stream_id = 1, .epoch = term, .sequence = 1, .term = term};
  site.copy.batches.push_back(*Batch::parse(concatenate_buffers(builder.encode(header))));
  *site.copy.summary.mutable_position() = to_proto(header.get_position());
  std::ignore = world.scheduler.run_until([&] { return read_production_byte(kBlock) == kFailedOverByte; }, 2s);
  site.is_link_up = false;  // A real site refuses the fenced epoch, unlike FakeSite.
  site.assignment.mutable_spec()->set_serving_site(pb::SERVING_SITE_RECOVERY);
  site.publish_assignment();
  world.scheduler.run_for(2s);

  const Result<Buffer> content = world.scheduler.run_until_complete(device->read({kBlock, kBlock}));
  const bool has_failed_over_byte = content && content->data()[0] == kFailedOverByte;
  EXPECT_FALSE(has_failed_over_byte);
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

}  // namespace
}  // namespace tidemark::splitter
