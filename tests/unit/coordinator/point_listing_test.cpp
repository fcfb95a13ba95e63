#include "coordinator/points/point_listing.h"

#include <gmock/gmock.h>

#include "history_fixture.h"
#include "io/network/network.h"

namespace tidemark::coordinator {
namespace {

std::vector<OfferedRange> make_ranges(uint32_t generation, uint64_t range_count) {
  const uint64_t term = get_generation_base(generation) + 1;
  std::vector<OfferedRange> ranges;
  ranges.reserve(range_count);
  for (uint64_t index = 0; index < range_count; ++index)
    ranges.push_back({make_point(term, 1'000'000'000 + 3 * index), make_point(term, 1'000'000'001 + 3 * index)});
  return ranges;
}

const PointDescriber kDescriber{[](Gsn, Gsn) { return "grant timeout on host0"; }, [](Gsn) { return false; }};

TEST(PointListingTest, ManyGapsFitInAMessage) {
  const std::vector<OfferedRange> ranges = make_ranges(1, 300'000);
  const Json listing = describe_ranges(ranges, kDescriber);
  EXPECT_LT(listing.dump().size(), kMaximumMessageBytes);
  EXPECT_GT(listing["ranges"].size(), 100'000);
  EXPECT_EQ(listing["ranges"].front()["first"], format_gsn(ranges.front().first.gsn));
  EXPECT_EQ(listing["ranges"].back()["last"], format_gsn(ranges.back().last.gsn));
  EXPECT_EQ(listing["warnings"].size(), 1);
}

TEST(PointListingTest, KeepsTheEndsOfEachGenerationAndCountsTheOmittedRanges) {
  std::vector<OfferedRange> ranges = make_ranges(0, 10);
  std::ranges::copy(make_ranges(1, 10), std::back_inserter(ranges));
  EXPECT_FALSE(describe_ranges(ranges, kDescriber).contains("warnings"));
  const Json listing = describe_ranges(ranges, kDescriber, /*maximum_bytes=*/1);
  std::vector<std::string> reasons;
  for (const Json& gap : listing["gaps"]) reasons.push_back(gap["reason"]);
  EXPECT_THAT(reasons, testing::ElementsAre(testing::StartsWith("omitted: range_count=8 "), "grant timeout on host0",
                                            testing::StartsWith("omitted: range_count=7 "), "grant timeout on host0"));
}

}  // namespace
}  // namespace tidemark::coordinator
