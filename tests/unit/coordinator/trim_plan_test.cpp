#include "coordinator/retention/trim_plan.h"

#include <gtest/gtest-spi.h>

#include "coordinator/points/pins.h"
#include "history_fixture.h"

namespace tidemark::coordinator {
namespace {

constexpr uint64_t kSegmentBytes = 64;
constexpr uint64_t kLimitBytes = 10 * kSegmentBytes;

// Segment N ends at GSN 1.N. They alternate between two streams and are listed by stream.
JournalFootprint make_footprint(uint64_t segment_count) {
  JournalFootprint footprint{.retained_bytes = segment_count * kSegmentBytes};
  for (const StreamId stream_id : {1, 2}) {
    for (uint64_t index = stream_id; index <= segment_count; index += 2) {
      footprint.segments.push_back({stream_id, {1, index}, kSegmentBytes});
    }
  }
  return footprint;
}

uint64_t choose_index(uint64_t segment_count, uint64_t headroom_bytes, std::optional<Gsn> latest) {
  const auto segment = choose_segment_to_trim(make_footprint(segment_count), kLimitBytes, {headroom_bytes}, latest);
  return segment ? segment->last_gsn.index : 0;
}

TEST(SizeTrimTest, KeepsAJournalThatFits) { EXPECT_EQ(choose_index(10, 0, Gsn{1, 10}), 0); }

TEST(SizeTrimTest, ReleasesTheOldestSegmentsOfAllStreams) { EXPECT_EQ(choose_index(14, 0, Gsn{1, 14}), 5); }

TEST(SizeTrimTest, LeavesHeadroomOfAtMostAnEighthOfTheLimit) {
  EXPECT_EQ(choose_index(10, kSegmentBytes / 2, Gsn{1, 10}), 1);
  EXPECT_EQ(choose_index(10, 100 * kSegmentBytes, Gsn{1, 10}), 2);
}

TEST(SizeTrimTest, TakesLargerStepsOfAtMostASixteenthUnderFastGrowth) {
  const auto choose_index_for_step = [](uint64_t step_segment_count) {
    const TrimPace pace{.step_bytes = step_segment_count * kSegmentBytes};
    return choose_segment_to_trim(make_footprint(65), 64 * kSegmentBytes, pace, Gsn{1, 65})->last_gsn.index;
  };
  EXPECT_EQ(choose_index_for_step(0), 2);
  EXPECT_EQ(choose_index_for_step(3), 4);
  EXPECT_EQ(choose_index_for_step(100), 5);
}

// An expected failure: journal/bugs/uneven_catch_up_trims_unoffered_points.md.
TEST(SizeTrimTest, KeepsThePointsThatAnAbsentHostHasYetToCover) {
  const bool has_passed_coverage = choose_index(30, 0, Gsn{1, 2}) > 2;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_passed_coverage), "has_passed_coverage");
}

TEST(SizeTrimTest, PassesTheLatestPointOnlyAboveTheLimitItself) {
  EXPECT_EQ(choose_index(12, 4 * kSegmentBytes, Gsn{1, 2}), 2);
  EXPECT_EQ(choose_index(16, 4 * kSegmentBytes, Gsn{1, 2}), 8);
}

TEST(AgeTrimTest, ChoosesTheNewestSampleThatHasReachedTheRetention) {
  pb::CoordinatorState state;
  for (const int index : {1, 2, 3}) {
    pb::CoordinatorState::AgeSample& sample = *state.add_age_samples();
    sample.set_elapsed_us(Duration(index * 10s).count());
    *sample.mutable_point() = to_proto(make_point(1, index));
  }
  EXPECT_EQ(find_expired_point(state, 69s, 60s), std::nullopt);
  EXPECT_EQ(find_expired_point(state, 85s, 60s), make_point(1, 2));
}

using TrimPointTest = HistoryFixture;

TEST_F(TrimPointTest, LimitsEachStreamToItsCommittedLog) {
  add_streams(3);
  cover_range(1, 1, 1, 50);
  cover_range(2, 1, 1, 10);
  advance_trim_point(retention, spec, state, points, make_point(1, 30));
  EXPECT_EQ(get_stream_gsn(retention.trim_cut(), 1), (Gsn{1, 30}));
  EXPECT_EQ(get_stream_gsn(retention.trim_cut(), 2), (Gsn{1, 10}));
  EXPECT_EQ(get_stream_gsn(retention.trim_cut(), 3), Gsn{});

  cover_range(2, 1, 1, 60);
  advance_trim_point(retention, spec, state, points, make_point(1, 20));
  EXPECT_EQ(from_proto(retention.trim_point()), (Gsn{1, 30}));
  EXPECT_EQ(get_stream_gsn(retention.trim_cut(), 2), (Gsn{1, 30}));
}

TEST_F(TrimPointTest, PinsTheLastPointWithoutASilentHostDuringAResyncOfTheOthers) {
  add_streams(3);
  cover_range(1, 1, 1, 10);
  cover_range(2, 1, 1, 40);
  cover_range(3, 1, 1, 45);
  for (const uint64_t index : {30, 60, 70}) {
    trim_to(make_point(1, index));
    EXPECT_EQ(points.find_latest_point({"host1"}), make_point(1, 40));
    EXPECT_EQ(points.find_latest_point({"host1", "host2"}), make_point(1, 45));
  }
  cover_range(1, 1, 80, 95);
  trim_to(make_point(1, 85));
  EXPECT_EQ(points.find_latest_point({"host1"}), make_point(1, 40));
  cover_range(2, 1, 90, 95);
  cover_range(3, 1, 90, 95);
  trim_to(make_point(1, 85));
  EXPECT_TRUE(retention.pins().empty());
}

TEST_F(TrimPointTest, NewestPointOfAHostIsNotPinnedInTheStreamsThatLackIt) {
  add_streams(2);
  cover_range(1, 1, 1, 10);
  append_write(1, 1, 70);
  cover_range(2, 1, 1, 40);
  append_write(2, 1, 70);
  trim_to(make_point(1, 60));
  EXPECT_EQ(points.find_latest_point({"host1"}), make_point(1, 40));
  EXPECT_TRUE(is_gsn_readable(retention, 1, {1, 10}));
  EXPECT_TRUE(is_gsn_readable(retention, 2, {1, 40}));
  EXPECT_FALSE(is_gsn_readable(retention, 1, {1, 40}));
}

TEST_F(TrimPointTest, PinsTheLastConsistentImageUntilANewerOneIsOffered) {
  add_streams(2);
  cover_range(1, 1, 1, 100);
  cover_range(2, 1, 1, 10);
  for (const uint64_t index : {30, 60}) {
    advance_trim_point(retention, spec, state, points, make_point(1, index));
    apply_definitions();
    EXPECT_EQ(format_ranges(), "1.10-1.10");
  }
  cover_range(2, 1, 90, 95, pb::GAP_REASON_OVERFLOW);
  update_required_pins();
  apply_definitions();
  EXPECT_EQ(format_ranges(), "1.90-1.95");
  EXPECT_TRUE(retention.pins().empty());
}

}  // namespace
}  // namespace tidemark::coordinator
