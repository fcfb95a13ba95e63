#include "coordinator/points/time_resolution.h"

#include "history_fixture.h"

namespace tidemark::coordinator {
namespace {

const std::vector<OfferedRange> kRanges = {{make_point(1, 10), make_point(1, 20)},
                                           {make_point(1, 40), make_point(1, 50)}};

WallTime get_time(uint64_t index) { return make_point(1, index).time; }

TEST(TimeResolutionTest, ChoosesTheLastLabelOfAnyStreamAtOrBeforeTheTime) {
  const std::vector<Point> labels = {make_point(1, 12), make_point(1, 18), make_point(1, 14), make_point(1, 16)};
  EXPECT_EQ(resolve_time(get_time(15), labels, kRanges).point, make_point(1, 14));
  EXPECT_EQ(resolve_time(get_time(14), labels, kRanges).point, make_point(1, 14));
  EXPECT_FALSE(resolve_time(get_time(15), labels, kRanges).has_backward_labels);
}

TEST(TimeResolutionTest, ResolvesTheEndsOfARangeToThemselves) {
  for (const uint64_t index : {10, 20, 40, 50}) {
    EXPECT_EQ(resolve_time(get_time(index), {}, kRanges).point, make_point(1, index));
  }
}

TEST(TimeResolutionTest, RefusesATimeOutsideEveryRange) {
  for (const WallTime time : {get_time(10) - 1us, get_time(20) + 1us, get_time(40) - 1us, get_time(50) + 1us}) {
    EXPECT_EQ(resolve_time(time, {}, kRanges).point, std::nullopt);
  }
  EXPECT_EQ(resolve_time(get_time(30), {}, kRanges).position, (Gsn{1, 20}));
}

TEST(TimeResolutionTest, StopsAtTheFirstLaterLabelAndReportsABackwardStep) {
  const Point after_clock_step{{1, 17}, get_time(11)};
  const TimeResolution resolution =
      resolve_time(get_time(13), {make_point(1, 12), make_point(1, 15), after_clock_step}, kRanges);
  EXPECT_EQ(resolution.point, make_point(1, 12));
  EXPECT_TRUE(resolution.has_backward_labels);
}

}  // namespace
}  // namespace tidemark::coordinator
