#include "base/busy_detector.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

class BusyDetectorTest : public testing::Test {
 protected:
  // Returns the state at the start of the next period.
  bool run_period(int operation_count, uint64_t operation_bytes) {
    for (int index = 0; index < operation_count; ++index) {
      detector.note_operation(operation_bytes);
      detector.is_busy(now);
    }
    now += kBusyPeriod;
    return detector.is_busy(now);
  }

  void SetUp() override { ASSERT_FALSE(detector.is_busy(now)); }

  BusyDetector detector{{.operation_count = 10, .total_bytes = 1000}};
  MonotonicTime now;
};

TEST_F(BusyDetectorTest, NeedsBothThresholdsWithinOnePeriod) {
  EXPECT_FALSE(run_period(9, 1000));
  EXPECT_FALSE(run_period(9, 1000));
  EXPECT_FALSE(run_period(99, 10));
  EXPECT_TRUE(run_period(10, 100));
}

TEST_F(BusyDetectorTest, StaysBusyDownToHalfTheThreshold) {
  ASSERT_TRUE(run_period(10, 100));
  EXPECT_TRUE(run_period(5, 100));
  EXPECT_FALSE(run_period(4, 1000));
}

TEST_F(BusyDetectorTest, AnIdlePeriodEndsTheBusyState) {
  ASSERT_TRUE(run_period(10, 100));
  for (int index = 0; index < 10; ++index) detector.note_operation(100);
  EXPECT_FALSE(detector.is_busy(now + 2 * kBusyPeriod));
}

}  // namespace
}  // namespace tidemark
