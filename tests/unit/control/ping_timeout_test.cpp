#include "control/peers/ping_timeout.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

constexpr MonotonicTime kStartTime{1h};

TEST(PingTimeoutTest, CoversARecentPauseAndThenForgetsIt) {
  PingTimeout timeout;
  timeout.record_ping(kStartTime, kStartTime + 800ms, true);
  timeout.record_ping(kStartTime + 1s, kStartTime + 1001ms, true);
  EXPECT_EQ(timeout.get_timeout(kStartTime + 20min), 800ms);
  EXPECT_EQ(timeout.get_timeout(kStartTime + 40min), PingTimeout::kMinimumTimeout);
}

TEST(PingTimeoutTest, GrowsAfterAFalseAlarmButNotAfterAnOutage) {
  PingTimeout timeout;
  timeout.record_ping(kStartTime, kStartTime + 1s, false);
  timeout.record_ping(kStartTime + 40s, kStartTime + 40s, true);
  EXPECT_EQ(timeout.get_timeout(kStartTime + 1min), PingTimeout::kMinimumTimeout);

  timeout.record_ping(kStartTime + 60s, kStartTime + 61s, false);
  timeout.record_ping(kStartTime + 61s, kStartTime + 61300ms, true);
  EXPECT_EQ(timeout.get_timeout(kStartTime + 2min), PingTimeout::kMaximumTimeout);
}

TEST(OverloadTimeoutTest, DoublesTheSlowestPingUntilTheLatencyHasFallen) {
  OverloadTimeout timeout;
  timeout.record_reply(kStartTime, kStartTime + 700ms);
  timeout.record_reply(kStartTime + 1s, kStartTime + 1001ms);
  EXPECT_EQ(timeout.get_timeout(kStartTime + 20s), 1400ms);
  timeout.record_reply(kStartTime + 20s, kStartTime + 20400ms);
  EXPECT_EQ(timeout.get_timeout(kStartTime + 45s), 1400ms);
  EXPECT_EQ(timeout.get_timeout(kStartTime + 55s), 0ms);
  timeout.record_reply(kStartTime + 1min, kStartTime + 2min);
  EXPECT_EQ(timeout.get_timeout(kStartTime + 2min), OverloadTimeout::kMaximumTimeout);
}

}  // namespace
}  // namespace tidemark
