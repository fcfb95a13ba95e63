#include "coordinator/retention/journal_size_estimator.h"

#include <gtest/gtest.h>

namespace tidemark::coordinator {
namespace {

constexpr Duration kRetention = 1000s;

// The hosts write 1,000 bytes per second, and the GSN's index counts the seconds.
void add_sample(JournalSizeEstimator& estimator, uint64_t seconds, uint64_t resync_bytes) {
  estimator.add_sample({MonotonicTime(std::chrono::seconds(seconds)), {1, seconds}, 1000 * seconds, resync_bytes},
                       kRetention);
}

TEST(JournalSizeEstimatorTest, ExtrapolatesTheCompressedLog) {
  JournalSizeEstimator estimator;
  add_sample(estimator, 100, 5000);
  EXPECT_EQ(estimator.estimate_size({.trim_gsn = {1, 90}, .bytes = 4000, .duration = 10s}, kRetention), 400'000U);
}

TEST(JournalSizeEstimatorTest, DoesNotExtrapolateAResync) {
  JournalSizeEstimator estimator;
  add_sample(estimator, 1, 0);
  add_sample(estimator, 100, 1'000'000'000);
  EXPECT_EQ(estimator.estimate_size({.trim_gsn = {1, 99}, .bytes = 64'000'000, .duration = 4ms}, kRetention),
            1'050'000U);
  add_sample(estimator, 120, 1'000'000'000);
  EXPECT_EQ(estimator.estimate_size({.trim_gsn = {1, 110}, .bytes = 4000, .duration = 10s}, kRetention), 400'000U);
}

TEST(JournalSizeEstimatorTest, NewCoordinatorHasNoEstimateForALogThatStartsInAGap) {
  JournalSizeEstimator estimator;
  add_sample(estimator, 100, 1'000'000'000);
  EXPECT_FALSE(estimator.estimate_size(
      {.trim_gsn = {1, 99}, .bytes = 64'000'000, .duration = 4ms, .starts_in_gap = true}, kRetention));
}

}  // namespace
}  // namespace tidemark::coordinator
