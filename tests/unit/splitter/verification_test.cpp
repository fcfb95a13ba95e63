// The background verification, its pacing, and the resending of lost blocks.
#include <gtest/gtest.h>

#include "splitter/resync/verification_pacer.h"
#include "splitter_fixture.h"

namespace tidemark::splitter {
namespace {

class VerificationTest : public SplitterTest {
 protected:
  const pb::HostReport::Stream& get_report() const { return site.last_report.streams(0); }
};

TEST_F(VerificationTest, MismatchIsReportedAcrossARestartUntilItIsOverwritten) {
  write_block(0, 1);
  write_foreign_byte(kMebibyte);
  world.scheduler.run_for(10s);
  EXPECT_EQ(get_report().mismatch_bytes(), kBlock);
  stop_splitter();
  start_splitter();
  world.scheduler.run_for(500ms);
  EXPECT_FALSE(world.scheduler.run_until([this] { return get_report().problem().empty(); }, 1min));
  EXPECT_THAT(get_report().problem(), testing::ContainsRegex("verify group0 --repair.*rollback group0 --volume data"));
  EXPECT_EQ(get_resync_bytes(), 0);
  write_block(kMebibyte, 2);
  EXPECT_TRUE(world.scheduler.run_until([this] { return get_report().problem().empty(); }, 10s));
}

TEST_F(VerificationTest, ConcurrentWritesCauseNoMismatch) {
  site.link_round_trip = 300ms;
  for (uint64_t index = 0; index < 600; ++index) {
    ASSERT_TRUE(wait_for_write(start_write(index * 37 % 64 * 512, static_cast<uint8_t>(index), 512)));
    world.scheduler.run_for(50ms);
    ASSERT_EQ(get_report().problem(), "");
  }
  EXPECT_NE(get_report().verified_time_us(), 0);
}

TEST_F(VerificationTest, PositionOutlastsRestarts) {
  ASSERT_TRUE(wait_for_write(start_write(0, 1, FakeSite::kVolumeBytes)));
  config.background_verify_bytes_per_second = kMebibyte / 10;
  for (int run_count = 1; run_count <= 4; ++run_count) {
    stop_splitter();
    start_splitter();
    world.scheduler.run_for(25s);  // For 3 of the 8 slices.
    EXPECT_EQ(get_report().verified_time_us() != 0, run_count >= 3) << "run_count=" << run_count;
  }
}

TEST_F(VerificationTest, RateOfZeroTurnsItOff) {
  stop_splitter();
  config.background_verify_bytes_per_second = 0;
  start_splitter();
  world.scheduler.run_for(1min);
  EXPECT_EQ(get_report().verified_time_us(), 0);
}

TEST_F(VerificationTest, OnlyTheLostBlockIsResent) {
  ASSERT_TRUE(wait_for_write(start_write(0, 1, kMebibyte)));
  world.scheduler.run_for(1min);
  site.lost_block_offsets = {5 * kBlock};
  world.scheduler.run_for(1min);
  EXPECT_EQ(get_resync_bytes(), kBlock);
  EXPECT_EQ(get_last_gap_reason(), pb::GAP_REASON_LOST_BLOCKS);
  EXPECT_THAT(site.lost_block_offsets, testing::IsEmpty());
  EXPECT_EQ(get_report().problem(), "");
}

TEST_F(VerificationTest, LostBlockIsNotResentFromAVolumeWithAMismatch) {
  write_block(5 * kBlock, 1);
  write_foreign_byte(kMebibyte);
  world.scheduler.run_for(1min);
  site.lost_block_offsets = {5 * kBlock};
  world.scheduler.run_for(1min);
  EXPECT_EQ(get_resync_bytes(), 0);
  write_block(kMebibyte, 2);
  world.scheduler.run_for(1min);
  EXPECT_EQ(get_resync_bytes(), kBlock);
}

class VerificationPacerTest : public testing::Test {
 protected:
  Task<bool> simulate_read(Duration read_time) {
    co_await sleep_for(runtime, read_time);
    co_return true;
  }

  Task<> run_reads(Duration read_time, bool is_background) {
    while (co_await pacer.run_read(simulate_read(read_time))) {
      ++read_count;
      if (is_background) co_await pacer.pause_after_background_slice(kMebibyte, read_time);
    }
  }

  SimulatedWorld world;
  MemoryFileSystem disk;
  SimulatedRuntime runtime{world, disk, {.name = "host0"}};
  VerificationPacer pacer{runtime, 4 * kMebibyte};
  int read_count = 0;
  TaskScope streams;
};

TEST_F(VerificationPacerTest, AllStreamsTogetherReadForHalfOfTheTime) {
  for (int index = 0; index < 8; ++index) streams.spawn(run_reads(100ms, /*is_background=*/false));
  world.scheduler.run_for(100s);
  EXPECT_NEAR(read_count, 500, 5);
}

TEST_F(VerificationPacerTest, BackgroundReadsOfAFastDiskKeepTheRate) {
  for (int index = 0; index < 8; ++index) streams.spawn(run_reads(1ms, /*is_background=*/true));
  world.scheduler.run_for(100s);
  EXPECT_NEAR(read_count, 400, 10);
}

TEST_F(VerificationPacerTest, BackgroundReadsOfASlowDiskTakeUnderAHundredthOfTheTime) {
  streams.spawn(run_reads(20ms, /*is_background=*/true));
  world.scheduler.run_for(100s);
  EXPECT_THAT(read_count, testing::AllOf(testing::Gt(25), testing::Lt(50)));
}

TEST_F(VerificationPacerTest, HungReadDoesNotStopOtherVolumes) {
  streams.spawn(run_reads(1h, /*is_background=*/false));
  streams.spawn(run_reads(100ms, /*is_background=*/false));
  world.scheduler.run_for(100s);
  EXPECT_GT(read_count, 400);
}

}  // namespace
}  // namespace tidemark::splitter
