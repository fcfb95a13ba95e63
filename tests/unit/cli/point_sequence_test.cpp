#include "cli/point_sequence.h"

#include <gtest/gtest.h>

namespace tidemark::cli {
namespace {

std::string format_points(Gsn first, Gsn last) {
  const Json point_list = Json::parse(R"({"ranges": [
      {"first": "1.3", "last": "1.5"}, {"first": "1.9", "last": "1.9"}, {"first": "4294967296.0", "last": "4294967296.2"}]})");
  const PointSequence sequence = PointSequence::create(point_list, first, last).value();
  std::vector<Gsn> points(sequence.get_size());
  for (uint64_t index = 0; index < points.size(); ++index) points[index] = sequence.get_point(index);
  return fmt::format("{}", fmt::join(points, " "));
}

TEST(PointSequenceTest, SkipsGapsAndClipsToItsEnds) {
  EXPECT_EQ(format_points({1, 4}, {4294967296, 1}), "1.4 1.5 1.9 4294967296.0 4294967296.1");
  EXPECT_EQ(format_points({1, 5}, {4294967296, 0}), "1.5 1.9 4294967296.0");
}

TEST(PointSequenceTest, HandlesEndsInOneRange) {
  EXPECT_EQ(format_points({1, 3}, {1, 5}), "1.3 1.4 1.5");
  EXPECT_EQ(format_points({1, 3}, {1, 4}), "1.3 1.4");
}

TEST(PointSequenceTest, IncludesAPinnedEndOutsideTheRanges) { EXPECT_EQ(format_points({1, 1}, {1, 4}), "1.1 1.3 1.4"); }

}  // namespace
}  // namespace tidemark::cli
