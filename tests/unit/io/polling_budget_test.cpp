#include "io/execution/polling_budget.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

class PollingBudgetTest : public testing::Test {
 protected:
  static constexpr int kEventCount = 100'000;

  // Returns the mean polling time for events that arrive `gap` after the loop starts to wait.
  Duration poll_for_events(Duration gap) {
    Duration total_time{};
    for (int index = 0; index < kEventCount; ++index, now += gap) {
      const Duration time = std::min(gap, budget.get_allowed_period(now));
      if (time > 0us) budget.record_polling(now, now + time, time == gap);
      total_time += time;
    }
    return total_time / kEventCount;
  }

  PollingBudget budget{100us, 40us};
  PollingBudget::Clock::time_point now;
};

TEST_F(PollingBudgetTest, SpendsAtMostTheCreditOfTheEventsThatItFinds) {
  EXPECT_EQ(poll_for_events(30us), 30us);
  for (const Duration gap : {41us, 60us, 100us}) EXPECT_LE(poll_for_events(gap), 40us);
}

TEST_F(PollingBudgetTest, HardlyPollsForLateEventsAndResumesForPromptOnes) {
  EXPECT_LE(poll_for_events(1ms), 1000us / 20);
  EXPECT_GE(poll_for_events(30us), 29us);
}

}  // namespace
}  // namespace tidemark
