#include "io/execution/latency_probe.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>

namespace tidemark {
namespace {

class LatencyProbeTest : public testing::Test {
 protected:
  // Returns the share of `duration` in the latency-bound mode.
  double run_client(Duration duration, const std::function<Duration()>& draw_interval) {
    Duration latency_bound_time{};
    for (const auto end_time = now + duration; now < end_time;) {
      const Duration interval = draw_interval();
      if (probe.is_latency_bound()) latency_bound_time += interval;
      now += interval;
      probe.record_replies(now, 1);
    }
    return to_seconds(latency_bound_time) / to_seconds(duration);
  }
  double run_serial_client(Duration duration) {
    return run_client(duration, [this] { return probe.is_latency_bound() ? 130us : 260us; });
  }
  double run_fixed_rate_client(Duration duration) {
    return run_client(duration, [] { return 130us; });
  }

  LatencyProbe probe;
  LatencyProbe::Clock::time_point now{1h};
};

TEST_F(LatencyProbeTest, ModeFollowsAChangeOfTheClientWithinTwoSeconds) {
  for (int round = 0; round < 2; ++round) {
    run_serial_client(2s);
    EXPECT_GT(run_serial_client(10s), 0.9);
    run_fixed_rate_client(2s);
    EXPECT_LT(run_fixed_rate_client(10s), 0.05);
  }
}

TEST_F(LatencyProbeTest, PoissonArrivalsAreNotLatencyBound) {
  std::mt19937_64 generator(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::exponential_distribution interval_us(1.0 / 400);
  EXPECT_LT(run_client(100s, [&] { return Duration(std::llround(interval_us(generator))); }), 0.1);
}

TEST_F(LatencyProbeTest, ClientAfterAPauseStartsLatencyBound) {
  run_fixed_rate_client(2s);
  now += 1s;
  run_serial_client(1500us);
  EXPECT_GT(run_serial_client(5ms), 0.9);
}

TEST_F(LatencyProbeTest, IsolatedRequestsAreNotLatencyBound) {
  EXPECT_EQ(run_client(10s, [] { return 400ms; }), 0);
}

}  // namespace
}  // namespace tidemark
