#include "nbd/serial_client_detector.h"

#include <gtest/gtest.h>

#include <random>

namespace tidemark::nbd {
namespace {

// Returns the share of 100,000 requests after which the client counts as serial. Each takes 50 us.
double measure_serial_share(const std::function<Duration(int)>& get_interval) {
  constexpr int kRequestCount = 100'000;
  SerialClientDetector detector;
  MonotonicTime now;
  int serial_count = 0;
  for (int index = 0; index < kRequestCount; ++index) {
    const Duration interval = get_interval(index);
    now += interval;
    if (detector.note_request(now, /*overlaps_previous=*/interval < 50us)) ++serial_count;
  }
  return static_cast<double>(serial_count) / kRequestCount;
}

TEST(SerialClientDetectorTest, ToleratesRareSlowRequests) {
  EXPECT_GT(measure_serial_share([](int index) { return index % 50 == 0 ? 5000us : 100us; }), 0.99);
}

TEST(SerialClientDetectorTest, IgnoresASlowClient) {
  EXPECT_EQ(measure_serial_share([](int) { return kPollingPeriod + 1us; }), 0);
}

TEST(SerialClientDetectorTest, IgnoresIndependentArrivalsAtAnyRate) {
  std::minstd_rand random;
  for (const double mean_interval_us : {20, 50, 100, 150, 200, 300, 1000}) {
    std::exponential_distribution<double> interval_us(1 / mean_interval_us);
    EXPECT_LT(measure_serial_share([&](int) { return Duration(std::lround(interval_us(random))); }), 0.01)
        << "mean_interval_us=" << mean_interval_us;
  }
}

}  // namespace
}  // namespace tidemark::nbd
