#include "coordinator/retention/overwrite_detector.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace tidemark::coordinator {
namespace {

constexpr uint64_t kMinimumBytes = 10'000;

class OverwriteDetectorTest : public testing::Test {
 protected:
  // Reports every 100 ms. A point's index is its time in those steps.
  void write_at_rate(uint64_t bytes_per_second, Duration duration) {
    for (int64_t count = 0; count < duration / 100ms; ++count) {
      total_bytes += bytes_per_second / 10;
      ++step;
      detector.add_sample(step * 100ms, {{{1, step}, {}}}, total_bytes, kMinimumBytes);
    }
  }

  OverwriteDetector detector;
  uint64_t step = 0;
  uint64_t total_bytes = 0;
};

TEST_F(OverwriteDetectorTest, FindsAPointJustBeforeEachOverwrite) {
  for (int count = 0; count < 3; ++count) {
    write_at_rate(0, 8s);
    write_at_rate(100'000, 1s);
  }
  const std::vector<KeptPoint> points = detector.list_points();
  ASSERT_EQ(points.size(), 3);
  for (uint64_t index = 0; index < 3; ++index) {
    EXPECT_LE(points[index].point.gsn.index, 80 + 90 * index);
    EXPECT_GE(points[index].point.gsn.index, 73 + 90 * index);
  }
}

TEST_F(OverwriteDetectorTest, TakesAnUnfinishedOverwriteForABulkOneIfItsStartIsTrimmed) {
  write_at_rate(0, 8s);
  write_at_rate(1000, 100ms);
  write_at_rate(0, 9s);
  const uint64_t start_step = step;
  write_at_rate(1000, 100ms);
  detector.confirm_overwrites_below({1, start_step - 10});
  EXPECT_TRUE(detector.list_points().empty());
  detector.confirm_overwrites_below({1, step});
  const std::vector<KeptPoint> points = detector.list_points();
  ASSERT_EQ(points.size(), 1);
  EXPECT_LE(points[0].point.gsn.index, start_step);
  EXPECT_GE(points[0].point.gsn.index, start_step - 7);
}

TEST_F(OverwriteDetectorTest, FindsAnOverwriteUnderASteadyLoadAndIgnoresABriefPeak) {
  write_at_rate(1000, 60s);
  detector.forget_points_below({1, 500});
  write_at_rate(5000, 1s);
  write_at_rate(1000, 29s);
  EXPECT_TRUE(detector.list_points().empty());
  write_at_rate(3000, 20s);
  const std::vector<KeptPoint> points = detector.list_points();
  ASSERT_EQ(points.size(), 1);
  EXPECT_LE(points[0].point.gsn.index, 900);
  EXPECT_GE(points[0].point.gsn.index, 890);
}

// An expected failure: journal/bugs/bulk_overwrite_drops_preceding_point.md.
TEST_F(OverwriteDetectorTest, FindsAnOverwriteThatDoesNotDoubleTheRate) {
  write_at_rate(1000, 60s);
  detector.forget_points_below({1, 500});
  write_at_rate(1500, 60s);
  const bool is_overwrite_missed = detector.list_points().empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_overwrite_missed), "is_overwrite_missed");
}

TEST_F(OverwriteDetectorTest, RecognizesTheLaterPhasesOfAnOverwrite) {
  for (const Duration pause : {600s, 600s, 1s, 20s, 100s, 55s}) {
    write_at_rate(0, pause);
    write_at_rate(100'000, 1s);
  }
  std::vector<bool> flags;
  for (const KeptPoint& kept : detector.list_points()) flags.push_back(kept.continues_overwrite);
  EXPECT_EQ(flags, (std::vector{false, false, true, true, false, false}));
}

TEST_F(OverwriteDetectorTest, MeasuresAPauseFromTheEndOfAPhaseWhoseStartIsTrimmed) {
  write_at_rate(0, 60s);
  write_at_rate(100'000, 20s);
  detector.forget_points_below({1, step});
  EXPECT_TRUE(detector.list_points().empty());
  write_at_rate(100'000, 20s);
  write_at_rate(0, 10s);
  write_at_rate(100'000, 1s);
  const std::vector<KeptPoint> points = detector.list_points();
  ASSERT_EQ(points.size(), 1);
  EXPECT_TRUE(points[0].continues_overwrite);
}

TEST_F(OverwriteDetectorTest, OverwriteIsNoPhaseOfASteadyLoadWhoseStartIsTrimmed) {
  write_at_rate(0, 600s);
  write_at_rate(1000, 600s);
  detector.forget_points_below({1, step});
  write_at_rate(0, 10s);
  write_at_rate(100'000, 1s);
  const std::vector<KeptPoint> points = detector.list_points();
  ASSERT_EQ(points.size(), 1);
  EXPECT_FALSE(points[0].continues_overwrite);
}

}  // namespace
}  // namespace tidemark::coordinator
