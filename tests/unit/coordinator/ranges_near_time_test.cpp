#include "coordinator/points/time_resolution.h"
#include "history_fixture.h"
#include "support/seeded_random.h"

namespace tidemark::coordinator {
namespace {

class RangesNearTimeTest : public HistoryFixture {};

TEST_F(RangesNearTimeTest, FewOfManyRangesAreListed) {
  add_streams(3);
  cover_range(1, 1, 1, 200'000);
  cover_range(2, 1, 1, 100'000);
  for (uint64_t index = 10; index < 100'000; index += 10) cover_range(3, 1, index, index + 5);
  for (const uint64_t index : {0, 12, 50'002, 50'007, 150'000})
    EXPECT_LE(points.list_ranges_near(make_point(1, index).time, {}).size(), 5) << "index=" << index;
  const Point point = make_point(1, 50'000);
  EXPECT_EQ(resolve_time(point.time, {}, points.list_ranges_near(point.time, {})).point, point);
}

// Each seed has a stream that joins later, a trim, and a clock that sometimes runs backwards.
TEST_F(RangesNearTimeTest, ResolutionEqualsThatOfAllRanges) {
  constexpr uint64_t kIndexCount = 300;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SeededRandom random(seed);
    std::vector<Point> labels{make_point(1, 0)};
    for (uint64_t index = 1; index <= kIndexCount; ++index) {
      labels.push_back({{1, index}, labels.back().time + (random.draw_boolean(0.005) ? -30s : 1s)});
    }
    spec.Clear();
    points = {};
    add_streams(3);
    const Point boundary = labels[random.draw_below(kIndexCount)];
    *spec.mutable_streams(2)->mutable_required_after() = to_proto(boundary.gsn);
    spec.mutable_streams(2)->set_required_after_time_us(to_microseconds(boundary.time));
    retention.Clear();
    apply_definitions();
    for (const pb::StreamSpec& stream : spec.streams()) {
      summaries[stream.id()].clear_ranges();
      for (uint64_t first = 1, last = 0; (last = first + random.draw_below(stream.id() * 10)) <= kIndexCount;
           first = last + random.draw_between(2, 4)) {
        pb::CoverageRange& range = *summaries[stream.id()].add_ranges();
        *range.mutable_first() = to_proto(labels[first]);
        *range.mutable_last() = to_proto(labels[last]);
      }
      publish_summary(stream.id());
    }
    trim_to(labels[random.draw_below(kIndexCount / 2)]);
    const HostSet excluded_hosts = random.draw_boolean() ? HostSet{"host1"} : HostSet{};
    for (const Point& label : labels) {
      const WallTime time = label.time + random.draw_below(2) * 500ms;
      const std::vector<Point> recorded{label, labels[random.draw_below(kIndexCount)]};
      const TimeResolution expected = resolve_time(time, recorded, points.list_ranges(excluded_hosts));
      const TimeResolution actual = resolve_time(time, recorded, points.list_ranges_near(time, excluded_hosts));
      ASSERT_EQ(actual.has_backward_labels, expected.has_backward_labels) << "seed=" << seed;
      if (expected.has_backward_labels) continue;
      ASSERT_EQ(std::pair(actual.position, actual.point), std::pair(expected.position, expected.point))
          << "seed=" << seed;
    }
  }
}

}  // namespace
}  // namespace tidemark::coordinator
