#include "sequencer/watermark_pacing.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

TEST(WatermarkBudgetTest, SlowsTheRoundsOfLargeGroups) {
  const WatermarkBudget budget(3000);
  EXPECT_EQ(budget.compute_pacing(150, 30s).round_interval, 50ms);
  EXPECT_EQ(budget.compute_pacing(151, 30s).round_interval, 125ms);
  EXPECT_EQ(budget.compute_pacing(400, 30s).round_interval, 250ms);
  EXPECT_EQ(budget.compute_pacing(4000, 30s).round_interval, 500ms);
}

TEST(WatermarkBudgetTest, SlowsTheRoundsBesideManyOtherGroups) {
  WatermarkBudget budget(3000);
  budget.add_streams(100);
  EXPECT_EQ(budget.compute_pacing(64, 30s).round_interval, 50ms);
  EXPECT_EQ(budget.compute_pacing(2, 30s).round_interval, 125ms);
}

TEST(WatermarkBudgetTest, SlowsIdleGroupsWithinTheirLagLimits) {
  WatermarkBudget budget(3000);
  budget.add_streams(1000);
  EXPECT_EQ(budget.compute_pacing(2, 1h).idle_interval, 5s);
  EXPECT_EQ(budget.compute_pacing(2, 7s).idle_interval, 1s);
  EXPECT_EQ(budget.compute_pacing(2, 1s).idle_interval, 500ms);
  budget.add_streams(-951);
  EXPECT_EQ(budget.compute_pacing(2, 1h).idle_interval, 500ms);
}

}  // namespace
}  // namespace tidemark
