#include "coordinator/pairing/queueing_detector.h"

#include <gtest/gtest.h>

namespace tidemark::coordinator {
namespace {

TEST(QueueingDetectorTest, IgnoresLinkLatencyAndClockOffset) {
  for (const Duration clock_offset : {-1h, 0h, 1h}) {
    QueueingDetector detector;
    const MonotonicTime now;
    detector.record_sample(now, clock_offset + 400ms, 900ms);
    detector.record_sample(now, clock_offset + 500ms, 1s);
    EXPECT_FALSE(detector.is_queueing(now));
    detector.record_sample(now, clock_offset + 700ms, 1200ms);
    EXPECT_TRUE(detector.is_queueing(now));
    EXPECT_FALSE(detector.is_queueing(now + 2s));
  }
}

TEST(QueueingDetectorTest, IgnoresTheOldPointsOfAnIdleGroup) {
  QueueingDetector detector;
  detector.record_sample({}, 20ms, 0ms);
  detector.record_sample({}, 900ms, 0ms);
  EXPECT_FALSE(detector.is_queueing({}));
}

}  // namespace
}  // namespace tidemark::coordinator
