#include "base/extent_set.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

namespace tidemark {
namespace {

using testing::ElementsAre;

TEST(ExtentSetTest, MatchesByteModel) {
  constexpr uint64_t kSizeBytes = 200;
  std::mt19937_64 random(1);
  ExtentSet extents;
  std::vector<bool> model(kSizeBytes);
  for (int step = 0; step < 5000; ++step) {
    const uint64_t offset = random() % kSizeBytes;
    const Extent extent{offset, 1 + random() % std::min<uint64_t>(30, kSizeBytes - offset)};
    const auto first = model.begin() + static_cast<ptrdiff_t>(offset);
    const auto end = first + static_cast<ptrdiff_t>(extent.length);
    ASSERT_EQ(extents.overlaps(extent), std::find(first, end, true) != end);
    const bool is_added = random() % 2 == 0;
    is_added ? extents.add(extent) : extents.remove(extent);
    std::fill(first, end, is_added);
    std::vector<bool> actual(kSizeBytes);
    for (const Extent listed : extents.list_extents()) {
      ASSERT_TRUE(listed.offset == 0 || !actual[listed.offset - 1]);
      std::fill_n(actual.begin() + static_cast<ptrdiff_t>(listed.offset), listed.length, true);
    }
    ASSERT_EQ(actual, model);
    ASSERT_EQ(extents.get_total_bytes(), std::ranges::count(model, true));
  }
}

TEST(ExtentSetTest, TakePrefixSplitsExtent) {
  ExtentSet extents({10, 10});
  extents.add(Extent{30, 10});
  EXPECT_THAT(extents.take_prefix(15).list_extents(), ElementsAre(Extent{10, 10}, Extent{30, 5}));
  EXPECT_THAT(extents.list_extents(), ElementsAre(Extent{35, 5}));
}

}  // namespace
}  // namespace tidemark
