#include "coordinator/placement/rate_estimator.h"

#include <gtest/gtest.h>

namespace tidemark::coordinator {
namespace {

constexpr uint64_t kRate = 100'000'000;

class RateEstimatorTest : public testing::Test {
 protected:
  // Returns the estimate as a fraction of kRate.
  double write_for(Duration duration, uint64_t bytes_per_second, Duration move_duration) {
    for (const MonotonicTime end_time = time + duration; time < end_time; time += 1s) {
      estimator.add_sample(total_bytes += bytes_per_second, time, move_duration);
    }
    return static_cast<double>(estimator.get_bytes_per_second()) / kRate;
  }

  RateEstimator estimator{0};
  MonotonicTime time;
  uint64_t total_bytes = 0;
};

TEST_F(RateEstimatorTest, FollowsALoadThatOutlastsAMove) {
  EXPECT_LT(write_for(1min, kRate, 1h), 0.02);
  EXPECT_NEAR(write_for(5h, kRate, 1h), 1, 0.01);
}

TEST_F(RateEstimatorTest, KeepsThePeakThroughAQuietNightAndThenForgetsIt) {
  write_for(5h, kRate, 1h);
  EXPECT_GT(write_for(12h, 0, 1h), 0.8);
  EXPECT_LT(write_for(1h, 0, 0s), 0.01);
}

TEST_F(RateEstimatorTest, CountsARateAsABurstUntilItLastsAndAsSoonAsItEnds) {
  write_for(15s, kRate, 0s);
  EXPECT_EQ(estimator.get_burst_bytes_per_second(), estimator.get_bytes_per_second());
  write_for(2min, kRate, 0s);
  EXPECT_EQ(estimator.get_burst_bytes_per_second(), 0);
  write_for(1s, kRate / 4, 0s);
  EXPECT_NEAR(estimator.get_burst_bytes_per_second(), 0.75 * kRate, 0.01 * kRate);
}

TEST_F(RateEstimatorTest, ContinuesFromAPreviousEstimateAndIgnoresALowerCounter) {
  estimator = RateEstimator(kRate);
  total_bytes = 1000 * kRate;
  write_for(2s, 0, 0s);
  total_bytes = 0;
  EXPECT_NEAR(write_for(2s, 0, 0s), 1, 0.01);
}

}  // namespace
}  // namespace tidemark::coordinator
