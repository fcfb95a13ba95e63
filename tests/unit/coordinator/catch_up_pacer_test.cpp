#include "coordinator/retention/catch_up_pacer.h"

#include <gtest/gtest.h>

namespace tidemark::coordinator {
namespace {

// A GSN's index is its label in seconds, and the log has one segment of 10 bytes per second.
class CatchUpPacerTest : public testing::Test {
 protected:
  static Point make_point(uint64_t seconds) { return {{1, seconds}, WallTime(1s * static_cast<int64_t>(seconds))}; }

  void record_coverage(uint64_t lowest_seconds) {
    pacer.record_sample({make_point(lowest_seconds), make_point(newest_seconds), make_point(trim_seconds),
                         committed_bytes, has_unavailable_copy},
                        now);
  }

  void commit_backlog(int second_count, uint64_t bytes_per_second, uint64_t coverage_speed = 1) {
    for (int second = 0; second < second_count; ++second) {
      now += 1s;
      committed_bytes += bytes_per_second;
      record_coverage(backlog_seconds += coverage_speed);
    }
  }

  std::optional<Gsn> find_horizon(uint64_t journal_size_bytes) const {
    JournalFootprint footprint;
    for (uint64_t seconds = newest_seconds; seconds > trim_seconds; --seconds) {
      footprint.segments.push_back({1, make_point(seconds).gsn, 10, make_point(seconds).time});
      footprint.retained_bytes += 10;
    }
    return pacer.find_send_horizon(footprint, journal_size_bytes);
  }

  CatchUpPacer pacer;
  MonotonicTime now;
  uint64_t newest_seconds = 100;
  uint64_t trim_seconds = 0;
  uint64_t backlog_seconds = 0;
  uint64_t committed_bytes = 0;
  bool has_unavailable_copy = false;
};

TEST_F(CatchUpPacerTest, SetsAHorizonOnceHalfOfTheJournalIsUnoffered) {
  record_coverage(19);
  EXPECT_EQ(find_horizon(1600), make_point(29).gsn);
  record_coverage(20);
  EXPECT_EQ(find_horizon(1600), std::nullopt);
}

TEST_F(CatchUpPacerTest, LeavesTwoSecondsOfLeadInASmallJournal) {
  record_coverage(97);
  EXPECT_EQ(find_horizon(16), make_point(99).gsn);
  record_coverage(99);
  EXPECT_EQ(find_horizon(16), std::nullopt);
}

TEST_F(CatchUpPacerTest, StreamBelowTheTrimPointKeepsItsPriorityWhileItUsesTheFreedCapacity) {
  trim_seconds = 90;
  commit_backlog(5, 1000);
  EXPECT_EQ(find_horizon(100), std::nullopt);
  commit_backlog(1, 1000);
  EXPECT_EQ(find_horizon(100), make_point(90).gsn);
  commit_backlog(40, 900);
  EXPECT_EQ(find_horizon(100), make_point(90).gsn);
  commit_backlog(8, 500, 2);
  EXPECT_EQ(find_horizon(100), make_point(90).gsn);
}

TEST_F(CatchUpPacerTest, StreamBelowTheTrimPointLosesItsPriorityIfCapacityBecomesIdle) {
  trim_seconds = 90;
  commit_backlog(6, 1000);
  commit_backlog(4, 500);
  EXPECT_EQ(find_horizon(100), std::nullopt);
  commit_backlog(19, 1000);
  EXPECT_EQ(find_horizon(100), std::nullopt);
  commit_backlog(1, 1000);
  EXPECT_EQ(find_horizon(100), make_point(90).gsn);
}

TEST_F(CatchUpPacerTest, StreamNearTheTrimPointHasPriorityAtAnyRate) {
  trim_seconds = 90;
  backlog_seconds = 65;
  commit_backlog(1, 1000);
  for (const uint64_t bytes_per_second : {1000, 500, 500, 500}) {
    commit_backlog(4, bytes_per_second);
    EXPECT_EQ(find_horizon(100), make_point(90).gsn);
  }
}

TEST_F(CatchUpPacerTest, IgnoresAHostThatBecomesSilent) {
  record_coverage(99);
  record_coverage(100);
  for (; newest_seconds < 110; ++newest_seconds, now += 1s) {
    record_coverage(100);
    EXPECT_FALSE(pacer.is_catching_up(now));
  }
}

TEST_F(CatchUpPacerTest, EndsACatchUpWhoseCoverageStops) {
  for (const uint64_t lowest_seconds : {10, 11}) {
    record_coverage(lowest_seconds);
    EXPECT_TRUE(pacer.is_catching_up(now));
    now += 5s;
    record_coverage(lowest_seconds);
    EXPECT_FALSE(pacer.is_catching_up(now));
  }
}

TEST_F(CatchUpPacerTest, WaitsLongerWhileACopyIsUnavailable) {
  has_unavailable_copy = true;
  for (int second = 0; second < 20; ++second, now += 1s) {
    record_coverage(10);
    EXPECT_EQ(pacer.is_catching_up(now), second < 15);
  }
}

}  // namespace
}  // namespace tidemark::coordinator
