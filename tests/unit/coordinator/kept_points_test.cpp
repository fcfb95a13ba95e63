#include "coordinator/retention/kept_points.h"

#include <gtest/gtest.h>

namespace tidemark::coordinator {
namespace {

// The GSN's index is the time in seconds.
KeptPoint make_kept_point(uint64_t second) { return {{{1, second}, WallTime(std::chrono::seconds(second))}}; }

std::vector<KeptPoint> keep_points_for(Duration retention) {
  std::vector<KeptPoint> points;
  for (int64_t second = 1; second <= retention / 1s; ++second) {
    points.push_back(make_kept_point(second));
    if (second % 50 == 0) apply_schedule(points, retention);
  }
  return points;
}

TEST(KeptPointsTest, ADayHasAPointPerMinuteForAnHourAndPerQuarterHourBeyond) {
  const std::vector<KeptPoint> points = keep_points_for(24h);
  EXPECT_EQ(points.front(), make_kept_point(1));
  EXPECT_LT(points.size(), 270);
  const WallTime newest_time = points.back().point.time;
  for (size_t index = 1; index < points.size(); ++index) {
    const Duration age = newest_time - points[index - 1].point.time;
    const Duration spacing = points[index].point.time - points[index - 1].point.time;
    EXPECT_LE(spacing, age < 1min ? 1s : age < 1h ? Duration(1min) : 15min) << "age_seconds=" << age / 1s;
  }
  const std::vector<SpacingTier> tiers = list_spacing_tiers(points, newest_time + 1s, 24h);
  ASSERT_EQ(tiers.size(), 4);
  EXPECT_EQ(tiers.front().maximum_spacing, 1s);
  EXPECT_EQ(tiers.back().maximum_spacing, 15min);
}

TEST(KeptPointsTest, BookmarkedPointOutlastsTheScheduleAndItsNeighbours) {
  std::vector<KeptPoint> points;
  for (uint64_t second = 1; second <= 7200; ++second) points.push_back(make_kept_point(second));
  points[1000].is_bookmarked = true;
  const KeptPoint bookmarked = points[1000];
  apply_schedule(points, 24h);
  while (points.size() > 2) drop_nearest_points(points, {}, 1, 24h);
  EXPECT_EQ(points, (std::vector{make_kept_point(1), bookmarked}));
}

TEST(KeptPointsTest, ManyBookmarksDisplaceNoScheduledPointAndNoIsolatedBookmark) {
  std::vector<KeptPoint> points;
  for (uint64_t second = 1; second <= 86'400; ++second) points.push_back(make_kept_point(second));
  std::vector<KeptPoint> expected_points = points;
  apply_schedule(expected_points, 24h);
  for (size_t index = 5000; index < 5999; ++index) points[index].is_bookmarked = true;
  points[1000].is_bookmarked = true;
  expected_points.push_back(points[1000]);
  apply_schedule(points, 24h);
  EXPECT_LE(points.size(), 512);
  for (const KeptPoint& expected : expected_points)
    EXPECT_EQ(std::ranges::count(points, expected.point, &KeptPoint::point), 1)
        << "second=" << expected.point.gsn.index;
}

TEST(KeptPointsTest, BookmarksOfAnAdminOutlastThoseOfOperators) {
  std::vector<KeptPoint> points;
  for (uint64_t second = 1; second <= 86'400; ++second) points.push_back(make_kept_point(second));
  for (size_t index = 10'000; index < 80'000; index += 150) points[index].is_bookmarked = true;
  for (size_t index = 5000; index < 5200; ++index)
    points[index].is_bookmarked = points[index].has_admin_bookmark = true;
  apply_schedule(points, 24h);
  EXPECT_EQ(std::ranges::count(points, true, &KeptPoint::has_admin_bookmark), 200);
  EXPECT_EQ(std::ranges::count(points, true, &KeptPoint::is_bookmarked), 200);

  for (KeptPoint& kept : points) kept.is_bookmarked = true;
  while (points.size() > 210) drop_nearest_points(points, {}, UINT64_MAX, 24h);
  EXPECT_TRUE(std::ranges::all_of(points | std::views::drop(1), &KeptPoint::has_admin_bookmark));
}

TEST(KeptPointsTest, ALongRetentionHasABoundedNumberOfPoints) {
  const std::vector<KeptPoint> points = keep_points_for(30 * 24h);
  EXPECT_EQ(points.front(), make_kept_point(1));
  EXPECT_LT(points.size(), 450);
}

TEST(KeptPointsTest, AClockThatJumpsBackAndForthCannotAccumulatePoints) {
  std::vector<KeptPoint> points;
  for (uint64_t index = 1; index <= 2000; ++index) points.push_back({{{1, index}, WallTime(index % 2 * 48h)}});
  apply_schedule(points, 24h);
  EXPECT_LE(points.size(), 512);
}

TEST(KeptPointsTest, AForwardJumpOfTheClockAgesNoPoint) {
  std::vector<KeptPoint> points;
  for (uint64_t second = 1; second <= 40; ++second) {
    points.push_back(make_kept_point(second));
    points.back().elapsed_time = std::chrono::seconds(second);
    if (second > 30 && second <= 33) points.back().point.time += 1h;
    apply_schedule(points, 24h);
  }
  EXPECT_EQ(points.size(), 40);
}

TEST(KeptPointsTest, ThePointsBeforeTheFirstAndTheNewestOverwriteOutlastTheScheduleAndTheLimit) {
  std::vector<KeptPoint> points;
  for (uint64_t second = 1; second <= 7200; ++second) {
    points.push_back(make_kept_point(second));
    if (second == 13 || second == 21 || second == 29) points.back().overwrite_bytes = 1000;
  }
  apply_schedule(points, 24h);
  EXPECT_EQ(std::ranges::count(points, 1000, &KeptPoint::overwrite_bytes), 3);
  while (points.size() > 2) drop_nearest_points(points, {}, UINT64_MAX, 24h);
  EXPECT_EQ(points[0].point.gsn.index, 13);
  EXPECT_EQ(points[1].point.gsn.index, 29);
}

TEST(KeptPointsTest, NewPointsDoNotShieldOverwritePointsThatExceedTheLimit) {
  std::vector<KeptPoint> points;
  for (uint64_t second = 1; second <= 5; ++second) {
    points.push_back(make_kept_point(second));
    points.back().overwrite_bytes = 1000;
  }
  for (uint64_t second = 6; second <= 10; ++second) {
    points.push_back(make_kept_point(second));
    drop_nearest_points(points, {}, UINT64_MAX, 24h);
  }
  EXPECT_TRUE(points.empty());
}

TEST(KeptPointsTest, ThePointBeforeAnOverwriteOutlastsThoseBeforeItsLaterPhases) {
  std::vector<KeptPoint> points;
  for (const uint64_t second : {1, 1000, 1010, 1020}) {
    points.push_back(make_kept_point(second));
    points.back().overwrite_bytes = 1000;
    points.back().continues_overwrite = second > 1000;
  }
  while (points.size() > 2) drop_nearest_points(points, {}, UINT64_MAX, 24h);
  EXPECT_EQ(points.back().point.gsn.index, 1000);
}

TEST(KeptPointsTest, AGapStaysRecordedWhenThePointBeforeItIsDropped) {
  std::vector<KeptPoint> points;
  for (uint64_t second = 1; second <= 7200; ++second) points.push_back(make_kept_point(second));
  points[50].precedes_gap = true;
  apply_schedule(points, 24h);
  EXPECT_TRUE(points.front().precedes_gap);
}

TEST(KeptPointsTest, LessSpaceGivesCoarserPointsOverTheSameWindow) {
  std::vector<KeptPoint> points = keep_points_for(24h);
  while (points.size() > 40) drop_nearest_points(points, {}, UINT64_MAX, 24h);
  EXPECT_EQ(points.front(), make_kept_point(1));
  for (const SpacingTier& tier : list_spacing_tiers(points, WallTime(24h), 24h)) EXPECT_LE(tier.maximum_spacing, 4h);
}

// An idle minute is followed by ten seconds that each overwrite the whole volume.
TEST(KeptPointsTest, PointsThatHoldNoSpaceOutlastThoseThatDo) {
  std::vector<KeptPoint> points;
  std::map<Gsn, uint64_t> exclusive_bytes;
  for (uint64_t second = 1; second <= 70; ++second) {
    points.push_back(make_kept_point(second));
    exclusive_bytes[{1, second}] = second > 60 ? 1'000'000 : 0;
  }
  drop_nearest_points(points, exclusive_bytes, 9'000'000, 24h);
  ASSERT_EQ(points.size(), 61);
  EXPECT_EQ(points[59], make_kept_point(60));
}

TEST(KeptPointsTest, TheLastPointOfAllHostsIsNotReplacedByOneThatExcludesAHost) {
  std::vector<KeptPoint> points;
  for (uint64_t second = 1; second <= 7200; ++second) {
    points.push_back(make_kept_point(second));
    if (second > 100) points.back().excluded_hosts = {"silent"};
  }
  apply_schedule(points, 24h);
  while (points.size() > 2) drop_nearest_points(points, {}, UINT64_MAX, 24h);
  EXPECT_EQ(points, (std::vector{make_kept_point(1), make_kept_point(100)}));
}

TEST(KeptPointsTest, StoringPointsLeavesOtherPinsAndWithdrawalsUnchanged) {
  pb::Retention retention;
  set_pin(retention, make_pin(kLatestPin, make_kept_point(1).point));
  store_kept_points(retention, {make_kept_point(1), make_kept_point(2)});
  retention.mutable_pins(2)->set_is_lost(true);
  store_kept_points(retention, {make_kept_point(2), make_kept_point(3)});
  EXPECT_EQ(list_kept_points(retention), (std::vector{make_kept_point(2), make_kept_point(3)}));
  EXPECT_NE(find_pin(retention, kLatestPin), nullptr);
  EXPECT_TRUE(is_pin_lost(retention, {pb::PIN_OWNER_KEPT_POINT, "1.2"}));
}

}  // namespace
}  // namespace tidemark::coordinator
