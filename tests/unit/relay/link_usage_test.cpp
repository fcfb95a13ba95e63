#include "relay/link_usage.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

TEST(LinkUsageTest, SeparatesManyQuietGroupsFromSeveralSaturatingOnes) {
  LinkUsage usage;
  for (uint64_t group_id = 100; group_id < 400; ++group_id) usage.add_bytes(group_id, 100'000);
  EXPECT_FALSE(usage.is_light(100));
  for (uint64_t group_id = 0; group_id < 10; ++group_id) usage.add_bytes(group_id, 5'000'000);
  EXPECT_TRUE(usage.is_light(100));
  EXPECT_FALSE(usage.is_light(0));
  for (uint64_t group_id = 0; group_id < 10; ++group_id) usage.add_bytes(group_id, -5'000'000);
  EXPECT_FALSE(usage.is_light(100));
}

}  // namespace
}  // namespace tidemark
