// Batches, relays, overflows and spilling.
#include <gtest/gtest.h>

#include "splitter_fixture.h"

namespace tidemark::splitter {
namespace {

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
