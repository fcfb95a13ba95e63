#include "recovery/storage/trim_backlog.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

// Each GSN stands for one byte of the log.
class TrimBacklogTest : public testing::Test {
 protected:
  // Advances by one second, and returns the bytes for which appends wait.
  uint64_t advance_log(uint64_t passed_bytes, uint64_t trimmed_bytes) {
    now += 1s;
    sample.last_gsn.index += passed_bytes;
    sample.floor_gsn.index += trimmed_bytes;
    sample.bytes = sample.last_gsn.index - sample.floor_gsn.index;
    if (trimmed_bytes != 0) backlog.record_progress(now);
    return sample.bytes - backlog.record_sample(now, sample);
  }

  TrimBacklog backlog;
  TrimBacklog::Sample sample;
  MonotonicTime now;
};

TEST_F(TrimBacklogTest, BacklogThatIsTrimmedInTimeIsNeverDeferred) {
  sample.has_room = true;
  advance_log(300, 0);
  for (int second = 0; second < 100; ++second) EXPECT_EQ(advance_log(100, 100), 300);
}

TEST_F(TrimBacklogTest, SlowTrimmingUsesTheRoomAndThenLimitsOnlyTheGrowth) {
  sample.has_room = true;
  for (int second = 0; second < 6; ++second) advance_log(100, 10);
  for (int second = 0; second < 100; ++second) EXPECT_EQ(advance_log(100, 10), 0) << "second=" << second;
  sample.has_room = false;
  for (uint64_t second = 1; second < 100; ++second) EXPECT_EQ(advance_log(11, 10), second);
}

TEST_F(TrimBacklogTest, StalledTrimmingIsDeferredWithoutRoom) {
  for (int second = 0; second <= TrimBacklog::kStallTimeout / 1s; ++second) EXPECT_NE(advance_log(100, 0), 0);
  EXPECT_EQ(advance_log(100, 0), 0);
  EXPECT_TRUE(backlog.is_stalled(now));
  EXPECT_EQ(advance_log(0, 100), 0);
  EXPECT_FALSE(backlog.is_stalled(now));
}

TEST_F(TrimBacklogTest, FailingTrimmingIsDeferredAtOnce) {
  sample.is_failing = true;
  EXPECT_EQ(advance_log(100, 0), 0);
  sample.is_failing = false;
  EXPECT_EQ(advance_log(0, sample.bytes), 0);
  sample.has_room = true;
  EXPECT_EQ(advance_log(100, 0), 100);
}

}  // namespace
}  // namespace tidemark
