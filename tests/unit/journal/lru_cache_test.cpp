#include <gtest/gtest.h>

#include "base/units.h"
#include "journal/journal_cache.h"

namespace tidemark::journal {
namespace {

TEST(LruCacheTest, ShardsShareTheCapacityAndEraseAFileTogether) {
  constexpr uint64_t kValueCost = 64 * kKibibyte;
  constexpr uint64_t kCapacityCount = 4096;
  LruCache<uint64_t> cache(kCapacityCount * kValueCost);
  const auto count_values = [&](uint64_t file_id, uint64_t begin_index, uint64_t end_index) {
    uint64_t value_count = 0;
    for (uint64_t index = begin_index; index < end_index; ++index) {
      if (cache.find(file_id, index * kValueCost) == index) ++value_count;
    }
    return value_count;
  };
  for (uint64_t index = 0; index < 10'000; ++index) cache.insert(1, index * kValueCost, index, kValueCost);
  EXPECT_EQ(count_values(1, 0, 10'000), kCapacityCount);
  EXPECT_EQ(count_values(1, 7000, 10'000), 3000);
  cache.insert(2, 0, 0, kValueCost);
  cache.erase_file(1);
  EXPECT_EQ(count_values(1, 0, 10'000), 0);
  EXPECT_EQ(count_values(2, 0, 1), 1);
}

}  // namespace
}  // namespace tidemark::journal
