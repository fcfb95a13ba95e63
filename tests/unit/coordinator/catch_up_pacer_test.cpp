#include "coordinator/retention/catch_up_pacer.h"

#include <gtest/gtest.h>

namespace tidemark::coordinator {
namespace {

// A GSN's index is its label in seconds, and the log has one segment of 10 bytes per second.
class CatchUpPacerTest : public testing::Test {
 protected:
  static Point make_point(uint64_t seconds) { return {{1, seconds}, WallTime(1s * static_cast<int64_t>(seconds))}; }

  void record_coverage(uint64_t lowest_seconds) {
    pacer.record_coverage(make_point(lowest_seconds), make_point(newest_seconds), now);
  }

  std::optional<Gsn> find_horizon(uint64_t journal_size_bytes, uint64_t trim_seconds = 0) const {
    JournalFootprint footprint;
    for (uint64_t seconds = newest_seconds; seconds > trim_seconds; --seconds) {
      footprint.segments.push_back({1, make_point(seconds).gsn, 10, make_point(seconds).time});
      footprint.retained_bytes += 10;
    }
    return pacer.find_send_horizon(footprint, journal_size_bytes, make_point(trim_seconds).gsn);
  }

  CatchUpPacer pacer;
  MonotonicTime now;
  uint64_t newest_seconds = 100;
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

TEST_F(CatchUpPacerTest, SetsNoHorizonForCoverageBelowTheTrimPoint) {
  record_coverage(10);
  EXPECT_NE(find_horizon(900, 10), std::nullopt);
  EXPECT_EQ(find_horizon(900, 11), std::nullopt);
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
  record_coverage(10);
  EXPECT_FALSE(pacer.is_catching_up(now));
  record_coverage(11);
  EXPECT_TRUE(pacer.is_catching_up(now));
  now += 5s;
  record_coverage(11);
  EXPECT_FALSE(pacer.is_catching_up(now));
}

}  // namespace
}  // namespace tidemark::coordinator
