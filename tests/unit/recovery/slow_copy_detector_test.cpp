#include "recovery/replication/slow_copy_detector.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

constexpr MonotonicTime kStartTime{1h};

TEST(SlowCopyDetectorTest, RequiresALagAndAFasterPeer) {
  EXPECT_TRUE(is_copy_slow(1s, 400ms, 10ms));
  EXPECT_FALSE(is_copy_slow(500ms, 400ms, 10ms));
  EXPECT_FALSE(is_copy_slow(10s, 400ms, 300ms));
  EXPECT_FALSE(is_copy_slow(10s, 20ms, 1ms));
}

TEST(SlowCopyDetectorTest, SingleStallDoesNotRaiseTheWriteLatency) {
  WriteLatencyFilter filter;
  for (const Duration duration : {5ms, 5ms, 2000ms}) filter.record_write(duration);
  EXPECT_EQ(filter.get_latency(), 5ms);
  for (const Duration duration : {300ms, 400ms}) filter.record_write(duration);
  EXPECT_EQ(filter.get_latency(), 300ms);
}

TEST(SlowCopyDetectorTest, DiskKeepsItsHighestLatencyForTwoSeconds) {
  DiskLatencyPeak peak;
  peak.record_latency(kStartTime, 300ms);
  peak.record_latency(kStartTime + 1s, 5ms);
  EXPECT_EQ(peak.get_latency(kStartTime + 1s), 300ms);
  EXPECT_EQ(peak.get_latency(kStartTime + 2s), 0ms);
}

TEST(SlowCopyDetectorTest, LagIncludesTheHostsBacklogButNotTheClockOffset) {
  const auto make_header = [](Duration label) {
    return BatchHeader{.covered_last_index = 1, .covered_last_time_us = label.count()};
  };
  CommitLagMeter meter;
  meter.record_append(kStartTime, make_header(500h));
  meter.record_commit(kStartTime + 5ms);
  EXPECT_EQ(meter.get_lag(kStartTime + 1s), 5ms);

  meter.record_append(kStartTime + 3s, make_header(500h + 1s));
  EXPECT_NEAR(to_seconds(meter.get_lag(kStartTime + 3500ms)), 2.5, 0.01);
}

TEST(SlowCopyDetectorTest, AdmissionDelayDoublesPerIncidentAndExpires) {
  AdmissionDelay delay;
  EXPECT_EQ(delay.get_delay(kStartTime), 0s);
  for (const Duration time : {0ms, 100ms, 900ms}) delay.record_slow_copy(kStartTime + time);
  EXPECT_EQ(delay.get_delay(kStartTime + 1s), 10s);
  delay.record_slow_copy(kStartTime + 20s);
  EXPECT_EQ(delay.get_delay(kStartTime + 21s), 20s);
  EXPECT_EQ(delay.get_delay(kStartTime + 1h), 0s);
}

}  // namespace
}  // namespace tidemark
