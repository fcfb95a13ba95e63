#include "coordinator/placement/backlog_detector.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace tidemark::coordinator {
namespace {

// The arguments are MiB. The samples are 5 s apart.
bool detect_backlog(uint64_t committed_size, uint64_t initial_buffered_size, uint64_t final_buffered_size) {
  BacklogDetector detector;
  EXPECT_FALSE(detector.add_sample({0, initial_buffered_size * kMebibyte, MonotonicTime()}));
  return detector.add_sample({committed_size * kMebibyte, final_buffered_size * kMebibyte, MonotonicTime() + 5s});
}

TEST(BacklogDetectorTest, DetectsABacklogThatGrowsBeyondOneSecond) {
  EXPECT_TRUE(detect_backlog(100, 15, 25));
  EXPECT_FALSE(detect_backlog(100, 5, 15));
  EXPECT_FALSE(detect_backlog(100, 50, 40));
}

// As above, for a stream that has lacked credit for `credit_wait` between the samples.
bool detect_limited_backlog(uint64_t initial_buffered_size, uint64_t final_buffered_size, Duration credit_wait) {
  BacklogDetector detector;
  EXPECT_FALSE(detector.add_sample({0, initial_buffered_size * kMebibyte, MonotonicTime(), 1min}));
  return detector.add_sample(
      {100 * kMebibyte, final_buffered_size * kMebibyte, MonotonicTime() + 5s, 1min + credit_wait});
}

TEST(BacklogDetectorTest, IgnoresABacklogThatHasCredit) {
  EXPECT_TRUE(detect_limited_backlog(100, 150, 4s));
  EXPECT_FALSE(detect_limited_backlog(100, 150, 1s));
  EXPECT_FALSE(detect_limited_backlog(100, 150, -1min));
}

TEST(BacklogDetectorTest, DetectsASlowCatchUpAndCopiesFarSlowerThanTheLoad) {
  EXPECT_TRUE(detect_limited_backlog(500, 490, 5s));
  EXPECT_FALSE(detect_limited_backlog(200, 150, 5s));
  EXPECT_TRUE(detect_limited_backlog(100, 400, 5s));
}

TEST(BacklogDetectorTest, IgnoresAnOutage) {
  EXPECT_FALSE(detect_backlog(0, 5, 105));
  EXPECT_FALSE(detect_backlog(30, 5, 75));
}

}  // namespace
}  // namespace tidemark::coordinator
