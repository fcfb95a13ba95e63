#include "rpc/connection_balancer.h"

#include <gmock/gmock.h>

#include "base/units.h"

namespace tidemark {
namespace {

TEST(ConnectionBalancerTest, KeepsLightLoadOnFirstConnection) {
  ConnectionBalancer balancer(4);
  for (int count = 0; count < 4; ++count) EXPECT_EQ(balancer.begin_request(64 * kKibibyte), 0);
  EXPECT_EQ(balancer.begin_request(64 * kKibibyte), 1);
  balancer.end_request(0, 64 * kKibibyte);
  EXPECT_EQ(balancer.begin_request(64 * kKibibyte), 0);
}

TEST(ConnectionBalancerTest, GivesNinthOfRequestsToConnectionThatTakesThreeTimesAsLong) {
  ConnectionBalancer balancer(2);
  balancer.record_transit_time(0, 300ms);
  balancer.record_transit_time(1, 100ms);
  std::vector<int> request_counts(2);
  for (int count = 0; count < 100; ++count) ++request_counts[balancer.begin_request(kMebibyte)];
  EXPECT_THAT(request_counts, testing::ElementsAre(10, 90));
}

}  // namespace
}  // namespace tidemark
