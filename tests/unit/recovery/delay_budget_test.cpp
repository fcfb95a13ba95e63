#include "recovery/delay_budget.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

TEST(DelayBudgetTest, PermitsAQuarterOfTheTimeInBoundedDelays) {
  DelayBudget budget(50ms);
  Duration total_delay{};
  Duration current_delay{};
  for (MonotonicTime now; now < MonotonicTime(10s); now += 3ms) {
    budget.update_state(now, true);
    current_delay = budget.is_exhausted() ? 0ms : current_delay + 3ms;
    total_delay += budget.is_exhausted() ? 0ms : 3ms;
    ASSERT_LE(current_delay, 51ms);
  }
  EXPECT_NEAR(to_seconds(total_delay), 2.5, 0.1);
}

}  // namespace
}  // namespace tidemark
