#include "recovery/storage/trim_backlog.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

constexpr uint64_t kNormalBytes = 1'000'000;
constexpr uint64_t kSpareBytes = 9'000'000;
constexpr uint64_t kAllowanceBytes = kNormalBytes + kSpareBytes;

class TrimBacklogTest : public testing::Test {
 protected:
  std::optional<uint64_t> get_rate_limit(uint64_t backlog_bytes) {
    sample.bytes = backlog_bytes;
    backlog.record_sample(now, sample);
    return backlog.get_append_bytes_per_second(now);
  }

  // Appends up to `offered_bytes` per second, and trims `trimmed_bytes` once a second. Returns the last second's bytes.
  uint64_t run_load(uint64_t offered_bytes, uint64_t trimmed_bytes, int second_count) {
    constexpr int kTicksPerSecond = 100;
    uint64_t appended_bytes = 0;
    for (int second = 0; second < second_count; ++second) {
      appended_bytes = 0;
      for (int tick = 0; tick < kTicksPerSecond; ++tick) {
        now += Duration(1s) / kTicksPerSecond;
        const uint64_t bytes = std::min(get_rate_limit(sample.bytes).value_or(UINT64_MAX), offered_bytes);
        sample.bytes += bytes / kTicksPerSecond;
        appended_bytes += bytes / kTicksPerSecond;
      }
      sample.bytes -= std::min(sample.bytes, trimmed_bytes);
      backlog.record_progress(now, trimmed_bytes);
    }
    return appended_bytes;
  }

  TrimBacklog backlog;
  TrimBacklog::Sample sample{.normal_bytes = kNormalBytes, .spare_bytes = kSpareBytes};
  MonotonicTime now;
};

TEST_F(TrimBacklogTest, RateLimitFallsGraduallyFromHalfOfTheAllowance) {
  EXPECT_EQ(get_rate_limit(kAllowanceBytes / 2), std::nullopt);
  uint64_t previous_limit = UINT64_MAX;
  for (uint64_t percent = 55; percent <= 100; percent += 5) {
    const uint64_t limit = get_rate_limit(kAllowanceBytes * percent / 100).value_or(UINT64_MAX);
    EXPECT_LT(limit, previous_limit) << "percent=" << percent;
    previous_limit = limit;
  }
  EXPECT_EQ(previous_limit, 0);
}

TEST_F(TrimBacklogTest, SpaceThatGarbageHasTakenLowersTheAllowance) {
  sample.spare_bytes = 0;
  EXPECT_EQ(get_rate_limit(kNormalBytes / 4), std::nullopt);
  sample.missing_bytes = kNormalBytes / 4 * 3;
  EXPECT_EQ(get_rate_limit(kNormalBytes / 4), 0);
}

TEST_F(TrimBacklogTest, SlowTrimmingSetsTheRateWithinTheAllowance) {
  EXPECT_NEAR(run_load(5'000'000, 500'000, 60), 500'000, 5000);
  EXPECT_LT(sample.bytes + 500'000, kAllowanceBytes);
}

TEST_F(TrimBacklogTest, AppendsContinueWhileAnOversizedBacklogShrinks) {
  sample.bytes = 10 * kAllowanceBytes;
  EXPECT_NEAR(run_load(5'000'000, 1'000'000, 30), 500'000, 10'000);
  EXPECT_LT(sample.bytes, 9 * kAllowanceBytes);
}

TEST_F(TrimBacklogTest, AdvanceOfTheTrimPointDoesNotLowerTheRateLimitFurther) {
  sample.retained_bytes = 5 * kAllowanceBytes;
  const std::optional<uint64_t> limit = get_rate_limit(kAllowanceBytes * 3 / 4);
  sample.retained_bytes -= kAllowanceBytes;
  EXPECT_EQ(get_rate_limit(sample.bytes + kAllowanceBytes), limit);
  get_rate_limit(0);
  EXPECT_EQ(get_rate_limit(kAllowanceBytes), 0);
}

TEST_F(TrimBacklogTest, LogThatHasShrunkIsNotRefilledOnAShortDisk) {
  sample.missing_bytes = 1;
  sample.retained_bytes = kAllowanceBytes;
  get_rate_limit(kAllowanceBytes * 3 / 4);
  sample.retained_bytes = 0;
  EXPECT_EQ(get_rate_limit(kAllowanceBytes * 7 / 4), 0);
}

TEST_F(TrimBacklogTest, StalledTrimmingLimitsNoAppend) {
  EXPECT_EQ(get_rate_limit(kAllowanceBytes), 0);
  now += TrimBacklog::kStallTimeout;
  EXPECT_EQ(get_rate_limit(kAllowanceBytes), 0);
  now += 1s;
  EXPECT_EQ(get_rate_limit(kAllowanceBytes), std::nullopt);
  backlog.record_progress(now, 0);
  EXPECT_EQ(get_rate_limit(kAllowanceBytes), 0);
}

TEST_F(TrimBacklogTest, FailingTrimmingLimitsNoAppend) {
  sample.is_failing = true;
  EXPECT_EQ(get_rate_limit(kAllowanceBytes), std::nullopt);
}

TEST_F(TrimBacklogTest, OnlyALastingExcessIsOverdue) {
  get_rate_limit(kNormalBytes + 1);
  now += TrimBacklog::kOverdueDelay;
  EXPECT_FALSE(backlog.is_overdue(now));
  now += 1s;
  EXPECT_TRUE(backlog.is_overdue(now));
  get_rate_limit(kNormalBytes);
  EXPECT_FALSE(backlog.is_overdue(now));
}

}  // namespace
}  // namespace tidemark
