#include <gtest/gtest.h>

#include "splitter/shipping/congestion_window.h"
#include "splitter/shipping/lag_tracker.h"
#include "splitter/shipping/record_buffer.h"

namespace tidemark::splitter {
namespace {

constexpr uint64_t kRequestBytes = 64 * kKibibyte;

// Fills the window and answers every request after `latency`.
void run_round_trip(CongestionWindow& window, Duration latency, MonotonicTime& now) {
  int request_count = 0;
  for (; !window.is_full(); ++request_count) window.add_request(kRequestBytes);
  now += latency;
  for (; request_count > 0; --request_count) {
    window.remove_request(kRequestBytes);
    window.note_reply(kRequestBytes, latency, now);
  }
}

TEST(CongestionWindowTest, QuadruplesPerRoundTripOnLongFastLinkAndDoublesOnceRequestsQueue) {
  CongestionWindow window;
  MonotonicTime now;
  for (int round = 0; round < 2; ++round) run_round_trip(window, 800ms, now);
  EXPECT_EQ(window.get_window_bytes(), 16 * CongestionWindow::kInitialBytes);
  run_round_trip(window, 900ms, now);
  EXPECT_EQ(window.get_window_bytes(), 32 * CongestionWindow::kInitialBytes);
}

TEST(CongestionWindowTest, DoesNotGrowWhileUnused) {
  CongestionWindow window;
  for (int round = 0; round < 1000; ++round) {
    window.add_request(kRequestBytes);
    window.remove_request(kRequestBytes);
    window.note_reply(kRequestBytes, 40ms, MonotonicTime(round * 40ms));
  }
  EXPECT_EQ(window.get_window_bytes(), CongestionWindow::kInitialBytes);
}

TEST(CongestionWindowTest, BoundsQueueOnSlowLink) {
  constexpr uint64_t kBytesPerSecond = 1'000'000;
  CongestionWindow window;
  MonotonicTime now;
  for (int round = 0; round < 4; ++round) run_round_trip(window, 40ms, now);
  for (int round = 0; round < 100; ++round) {
    run_round_trip(window, 40ms + Duration(1s) * window.get_window_bytes() / kBytesPerSecond, now);
  }
  EXPECT_LT(window.get_window_bytes(), 3 * kBytesPerSecond);
}

TEST(CongestionWindowTest, RecoversFromItsMinimumWhileOtherStreamsKeepAQueue) {
  CongestionWindow window;
  MonotonicTime now;
  window.note_reply(0, 40ms, now);
  for (int round = 0; round < 5; ++round) run_round_trip(window, 600ms, now);
  ASSERT_EQ(window.get_window_bytes(), CongestionWindow::kMinimumBytes);
  for (int round = 0; round < 15; ++round) run_round_trip(window, 340ms, now);
  EXPECT_GT(window.get_window_bytes(), 8 * kMebibyte);
  EXPECT_LT(window.get_window_bytes(), 16 * kMebibyte);
}

TEST(RecordBufferTest, DropsHeaviestVolumeFirst) {
  RecordBuffer buffer(8000);
  RecordBuffer::Charge charge(buffer);
  uint64_t heavy_bytes = 0;
  uint64_t light_bytes = 0;
  buffer.add_volume_bytes(heavy_bytes, 6800);
  buffer.add_volume_bytes(light_bytes, 199);
  charge.add(6999);
  EXPECT_FALSE(buffer.should_drop(heavy_bytes));
  charge.add(1);
  EXPECT_TRUE(buffer.should_drop(heavy_bytes));
  EXPECT_FALSE(buffer.should_drop(light_bytes));
  charge.add(1000);
  EXPECT_TRUE(buffer.should_drop(light_bytes));
}

TEST(RecordBufferTest, OverflowEndsWhenQuarterIsFreeOrVolumeHasDrained) {
  RecordBuffer buffer(8000);
  RecordBuffer::Charge charge(buffer);
  charge.add(6000);
  EXPECT_TRUE(buffer.should_keep_dropping(1));
  EXPECT_FALSE(buffer.should_keep_dropping(0));
  charge.shrink_to(5999);
  EXPECT_FALSE(buffer.should_keep_dropping(5999));
}

TEST(RecordBufferTest, ChargesReturnTheirBytes) {
  RecordBuffer buffer(8000);
  {
    RecordBuffer::Charge charge(buffer);
    charge.add(5000);
    EXPECT_FALSE(buffer.has_room_for_resync(5000));
    charge.split(2000).shrink_to(100);
    EXPECT_EQ(buffer.get_used_bytes(), 3000);
    EXPECT_TRUE(buffer.has_room_for_resync(3000));
  }
  EXPECT_EQ(buffer.get_used_bytes(), 0);
}

TEST(LagTrackerTest, ReportsOldestWriteAboveOfferedPoint) {
  LagTracker tracker;
  tracker.add_write({1, 10}, MonotonicTime(1s));
  tracker.add_write({1, 20}, MonotonicTime(2s));
  tracker.note_offered_point({1, 19});
  EXPECT_EQ(tracker.get_oldest_write_time(), MonotonicTime(2s));
  tracker.add_write({2, 1}, MonotonicTime(1500ms));
  tracker.note_offered_point({1, 20});
  EXPECT_EQ(tracker.get_oldest_write_time(), MonotonicTime(1500ms));
  tracker.note_offered_point({2, 1});
  EXPECT_FALSE(tracker.get_oldest_write_time());
}

TEST(LagTrackerTest, MergedSamplesNeverUnderstateLag) {
  constexpr uint64_t kWriteCount = 50000;
  LagTracker tracker;
  for (uint64_t index = 1; index <= kWriteCount; ++index) tracker.add_write({1, index}, MonotonicTime(index * 10ms));
  for (uint64_t index = 0; index < kWriteCount; index += 97) {
    tracker.note_offered_point({1, index});
    ASSERT_LE(tracker.get_oldest_write_time().value_or(MonotonicTime::max()), MonotonicTime((index + 1) * 10ms));
  }
}

}  // namespace
}  // namespace tidemark::splitter
