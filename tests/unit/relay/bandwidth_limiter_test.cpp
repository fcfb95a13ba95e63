#include "relay/bandwidth_limiter.h"

#include <gtest/gtest.h>

#include "support/simulated_runtime.h"

namespace tidemark {
namespace {

constexpr uint64_t kBatchBytes = 1'000'000;

class BandwidthLimiterTest : public testing::Test {
 protected:
  Task<> send_batch() {
    co_await limiter.wait_for_admission(kBatchBytes);
    ++admitted_count;
  }

  Task<> send_background_batches() {
    while (true) {
      co_await limiter.wait_for_admission(kBatchBytes, TrafficClass::kBackground);
      ++background_count;
    }
  }

  void start_batches(int batch_count) {
    for (int index = 0; index < batch_count; ++index) senders.spawn(send_batch());
  }

  SimulatedWorld world;
  MemoryFileSystem disk;
  SimulatedRuntime runtime{world, disk, {.name = "relay", .site = "source"}};
  uint64_t bytes_per_second = kBatchBytes;
  BandwidthLimiter limiter{runtime, [this] { return bytes_per_second; }};
  int admitted_count = 0;
  int background_count = 0;
  TaskScope senders;
};

TEST_F(BandwidthLimiterTest, AdmitsBatchesAtTheLimit) {
  start_batches(100);
  world.scheduler.run_for(9500ms);
  EXPECT_EQ(admitted_count, 10);
}

TEST_F(BandwidthLimiterTest, RaisedOrRemovedLimitAppliesToWaitingBatches) {
  bytes_per_second = 1000;
  start_batches(100);
  world.scheduler.run_for(10s);
  EXPECT_EQ(admitted_count, 1);
  bytes_per_second = 10 * kBatchBytes;
  world.scheduler.run_for(2s);
  EXPECT_NEAR(admitted_count, 22, 3);
  bytes_per_second = 0;
  world.scheduler.run_for(300ms);
  EXPECT_EQ(admitted_count, 100);
}

TEST_F(BandwidthLimiterTest, NewLimitDoesNotApplyToABatchThatHadNone) {
  bytes_per_second = 0;
  start_batches(1);
  world.scheduler.run_for(1s);
  bytes_per_second = 1000;
  start_batches(1);
  world.scheduler.run_for(1s);
  EXPECT_EQ(admitted_count, 2);
}

TEST_F(BandwidthLimiterTest, CancelledBatchesConsumeNoBandwidth) {
  start_batches(100);
  world.scheduler.run_for(500ms);
  senders.cancel_all();
  start_batches(1);
  world.scheduler.run_for(1s);
  EXPECT_EQ(admitted_count, 2);
}

TEST_F(BandwidthLimiterTest, ForegroundDoesNotWaitForBackground) {
  senders.spawn(send_background_batches());
  for (int batch_count = 1; batch_count <= 50; ++batch_count) {
    start_batches(1);
    EXPECT_EQ(admitted_count, batch_count);
    world.scheduler.run_for(2s);
  }
  EXPECT_NEAR(background_count, 50, 1);
}

TEST_F(BandwidthLimiterTest, BackgroundGetsATenthOfASaturatedLimit) {
  start_batches(200);
  senders.spawn(send_background_batches());
  world.scheduler.run_for(100s);
  EXPECT_NEAR(background_count, 10, 1);
  EXPECT_NEAR(admitted_count + background_count, 100, 2);
}

TEST_F(BandwidthLimiterTest, UnusedReservationAdmitsTheNextTransfer) {
  start_batches(3);
  limiter.add_usage(-static_cast<int64_t>(kBatchBytes), TrafficClass::kForeground);
  world.scheduler.run_for(1ms);
  EXPECT_EQ(admitted_count, 2);
}

}  // namespace
}  // namespace tidemark
