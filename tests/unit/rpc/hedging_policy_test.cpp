#include "rpc/hedging_policy.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

TEST(HedgingPolicyTest, HedgesAtMostOneRequestIn32) {
  HedgingPolicy policy;
  int hedge_count = 0;
  for (int count = 0; count < 320; ++count) {
    policy.record_reply(kMebibyte, 50ms, MonotonicTime());
    for (; policy.may_hedge(kMebibyte); ++hedge_count) policy.record_hedge();
  }
  EXPECT_EQ(hedge_count, 10);
}

TEST(HedgingPolicyTest, SmallRequestsEarnNoBudget) {
  HedgingPolicy policy;
  for (int count = 0; count < 320; ++count) policy.record_reply(kKibibyte, 50ms, MonotonicTime());
  EXPECT_FALSE(policy.may_hedge(kMebibyte));
}

TEST(HedgingPolicyTest, WaitsForUsualTransitTimeAndWhileRepliesArrive) {
  HedgingPolicy policy;
  for (int count = 0; count < 320; ++count) policy.record_reply(kMebibyte, 300ms, MonotonicTime(10s));
  EXPECT_GT(policy.get_hedge_time(MonotonicTime(10s)), MonotonicTime(10s + 300ms));
  EXPECT_EQ(policy.get_hedge_time(MonotonicTime(1s)), MonotonicTime(10s + HedgingPolicy::kMinimumStall));
}

}  // namespace
}  // namespace tidemark
