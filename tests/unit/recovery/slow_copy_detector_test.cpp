#include "recovery/replication/slow_copy_detector.h"

#include <gtest/gtest.h>

#include "recovery/replication/admission_delay.h"

namespace tidemark {
namespace {

constexpr MonotonicTime kStartTime{1h};

TEST(SlowCopyDetectorTest, RequiresALagAndAFasterPeer) {
  const auto is_copy_slow = [](Duration lag, Duration latency, Duration peer_latency, double peer_speed = 10) {
    SpeedObservation observation{.primary = {.write_latency = peer_latency, .write_bytes_per_second = peer_speed},
                                 .backup = {.write_latency = latency, .write_bytes_per_second = 1},
                                 .commit_lag = lag,
                                 .current_duration = 1min};
    const bool is_backup_slow = SlowCopyDetector().is_backup_slow(kStartTime, observation);
    std::swap(observation.primary, observation.backup);
    EXPECT_EQ(SlowCopyDetector().is_primary_slow(kStartTime, observation), is_backup_slow);
    return is_backup_slow;
  };
  EXPECT_TRUE(is_copy_slow(2100ms, 400ms, 10ms));
  EXPECT_FALSE(is_copy_slow(1900ms, 400ms, 10ms));
  EXPECT_FALSE(is_copy_slow(10s, 400ms, 300ms));
  EXPECT_FALSE(is_copy_slow(10s, 20ms, 1ms));
  EXPECT_FALSE(is_copy_slow(10s, 400ms, 10ms, /*peer_speed=*/1.5));
}

TEST(SlowCopyDetectorTest, EarlierBacklogIsNoEvidenceAgainstADisk) {
  SlowCopyDetector detector;
  SpeedObservation observation{.primary = {.write_latency = 10ms, .write_bytes_per_second = 10},
                               .backup = {.write_latency = 10ms, .write_bytes_per_second = 10},
                               .commit_lag = 20s,
                               .arrival_lag = 20s,
                               .current_duration = 1min};
  const auto record_reply = [&] {
    detector.record_message(kStartTime);
    detector.record_reply(kStartTime, kStartTime, 0, observation);
  };
  record_reply();
  observation.backup = {.write_latency = 1s, .write_bytes_per_second = 1};
  for (const auto& [lag, is_slow] : {std::pair(22s, false), std::pair(31s, true)}) {
    observation.commit_lag = observation.arrival_lag = lag;
    record_reply();
    EXPECT_EQ(detector.is_backup_slow(kStartTime, observation), is_slow);
    SpeedObservation swapped = observation;
    std::swap(swapped.primary, swapped.backup);
    EXPECT_EQ(detector.is_primary_slow(kStartTime, swapped), is_slow);
  }
}

TEST(SlowCopyDetectorTest, SpeedOfADiskDoesNotDependOnItsQueue) {
  for (const int queue_depth : {1, 20}) {
    SpeedMeter meter;
    for (MonotonicTime start_time = kStartTime; start_time < kStartTime + 10s; start_time += 2s) {
      for (int index = 1; index <= queue_depth; ++index)
        meter.record_request(start_time, start_time + index * 100ms, 1000);
    }
    EXPECT_NEAR(meter.get_bytes_per_second(), 10'000, 1500);
  }
}

TEST(SlowCopyDetectorTest, SingleStallOfManyRequestsDoesNotRaiseTheLatency) {
  LatencyMeter meter;
  MonotonicTime now = kStartTime;
  const auto run_requests = [&](Duration latency, int round_count) {
    for (; round_count > 0; --round_count, now += latency) {
      for (int index = 0; index < 8; ++index) meter.begin_request(now);
      for (int index = 0; index < 8; ++index) meter.end_request(now, now + latency);
    }
    return meter.get_sustained_latency(now);
  };
  EXPECT_EQ(run_requests(5ms, 400), 5ms);
  EXPECT_EQ(run_requests(990ms, 1), 5ms);
  for (int index = 0; index < 300; ++index) ASSERT_EQ(run_requests(5ms, 1), 5ms);
  EXPECT_EQ(run_requests(300ms, 5), 300ms);
  EXPECT_EQ(meter.get_sustained_latency(now + 250ms), 0ms);
}

TEST(SlowCopyDetectorTest, LatencyIncludesARequestInProgress) {
  LatencyMeter meter;
  meter.begin_request(kStartTime);
  EXPECT_EQ(meter.get_sustained_latency(kStartTime + 1s), 0s);
  EXPECT_EQ(meter.get_sustained_latency(kStartTime + 2s), 2s);
}

TEST(SlowCopyDetectorTest, ThroughputDropsBehindASlowLinkButNotInABurst) {
  for (const uint64_t later_bytes : {500, 950, 1500}) {
    ThroughputMeter meter;
    MonotonicTime now = kStartTime;
    for (; now < kStartTime + 30s; now += 10ms) meter.record_bytes(now, 1000);
    EXPECT_FALSE(meter.has_dropped(now));
    for (; now < kStartTime + 31s; now += 10ms) meter.record_bytes(now, later_bytes);
    EXPECT_EQ(meter.has_dropped(now), later_bytes == 500);
  }
}

TEST(SlowCopyDetectorTest, BurstOfDelayedRepliesDoesNotHideASlowLink) {
  const SpeedObservation observation{
      .backup = {.throughput_ratio = 0.4}, .commit_lag = 1100ms, .current_duration = 1min};
  SlowCopyDetector detector;
  MonotonicTime now = kStartTime;
  const auto exchange_message = [&](Duration latency, uint64_t payload_bytes) {
    detector.record_message(now);
    detector.record_reply(now, now + latency, payload_bytes, observation);
    now += latency;
  };
  while (now < kStartTime + 30s) exchange_message(10ms, 1000);
  EXPECT_FALSE(detector.is_backup_slow(now, observation));
  exchange_message(1500ms, 50'000);
  EXPECT_TRUE(detector.is_backup_slow(now, observation));
  for (int count = 0; count < 8; ++count) exchange_message(200ms, 20'000);
  EXPECT_FALSE(detector.is_backup_slow(now, observation));
}

TEST(SlowCopyDetectorTest, DropOfThroughputDuringACatchUpRemovesNoBackup) {
  const SpeedObservation observation{
      .backup = {.throughput_ratio = 0.4}, .commit_lag = 41s, .arrival_lag = 40s, .current_duration = 1min};
  SlowCopyDetector detector;
  for (MonotonicTime now = kStartTime; now < kStartTime + 40s; now += 200ms) {
    detector.record_message(now);
    detector.record_reply(now, now + 200ms, now < kStartTime + 30s ? 1000 : 400, observation);
    ASSERT_FALSE(detector.is_backup_slow(now + 200ms, observation));
  }
}

TEST(SlowCopyDetectorTest, LatePrimarySuspectsItsLinkAlthoughItsBackupReceivesLessToo) {
  SpeedObservation observation{.primary = {.throughput_ratio = 0.5},
                               .backup = {.throughput_ratio = 0.55},
                               .commit_lag = 1100ms,
                               .current_duration = 1min};
  EXPECT_FALSE(SlowCopyDetector().is_primary_slow(kStartTime, observation));
  observation.removal_time = kStartTime - 1s;
  EXPECT_TRUE(SlowCopyDetector().is_primary_slow(kStartTime, observation));
  observation.primary.throughput_ratio = 0.9;
  EXPECT_FALSE(SlowCopyDetector().is_primary_slow(kStartTime, observation));
}

TEST(SlowCopyDetectorTest, EndOfABurstIsNoDropOfThroughput) {
  ThroughputMeter meter;
  for (Duration time{}; time < 1min; time += 10ms) {
    meter.record_bytes(kStartTime + time, time % 20s < 3s ? 10'000 : 1000);
    ASSERT_FALSE(meter.has_dropped(kStartTime + time)) << "time_ms=" << time / 1ms;
  }
}

TEST(SlowCopyDetectorTest, StartOfAnOutageLeavesNoAdmissionDelay) {
  AdmissionDelay delay;
  delay.record_slow_copy(kStartTime);
  delay.record_downtime(kStartTime + 2s, 1s);
  delay.record_downtime(kStartTime + 30s, 10s);
  EXPECT_EQ(delay.get_delay(kStartTime + 30s), 10s);
  delay.record_downtime(kStartTime + 30s, 29s);
  EXPECT_EQ(delay.get_delay(kStartTime + 30s), 0s);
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

TEST(SlowCopyDetectorTest, ClockThatJumpsBackCausesNoLag) {
  CommitLagMeter meter;
  MonotonicTime now = kStartTime;
  for (const Duration label : {100s, 101s, 42s, 43s}) {
    meter.record_append(now += 1s, {.covered_last_index = 1, .covered_last_time_us = label.count()});
    meter.record_commit(now);
    EXPECT_EQ(meter.get_lag(now), 0s);
  }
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
