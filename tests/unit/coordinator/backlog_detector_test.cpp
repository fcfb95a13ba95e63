#include "coordinator/placement/backlog_detector.h"

#include <gtest/gtest.h>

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

TEST(BacklogDetectorTest, IgnoresAnOutage) {
  EXPECT_FALSE(detect_backlog(0, 5, 105));
  EXPECT_FALSE(detect_backlog(30, 5, 75));
}

}  // namespace
}  // namespace tidemark::coordinator
