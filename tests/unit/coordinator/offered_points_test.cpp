#include <gmock/gmock.h>

#include <random>
#include <set>

#include "coordinator/points/pins.h"
#include "coordinator/points/time_resolution.h"
#include "history_fixture.h"

namespace tidemark::coordinator {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class OfferedPointsTest : public HistoryFixture {
 protected:
  void trim_to(uint64_t term, uint64_t index) {
    *retention.mutable_trim_point() = to_proto(Gsn{term, index});
    retention.set_trim_time_us(to_microseconds(make_point(term, index).time));
    apply_definitions();
  }
};

TEST_F(OfferedPointsTest, OffersNothingUntilEveryStreamIsKnown) {
  add_streams(2);
  cover_range(1, 1, 1, 10);
  EXPECT_THAT(points.list_unknown_streams(), ElementsAre(2));
  EXPECT_EQ(format_ranges(), "");
  EXPECT_THAT(points.list_unknown_streams({"host2"}), IsEmpty());
  EXPECT_EQ(format_ranges({"host2"}), "1.1-1.10");
}

TEST_F(OfferedPointsTest, IntersectsRangesAndKeepsTheirLabels) {
  add_streams(2);
  cover_range(1, 1, 1, 10);
  cover_range(2, 1, 4, 6);
  cover_range(2, 1, 9, 20, pb::GAP_REASON_OVERFLOW);
  EXPECT_EQ(format_ranges(), "1.4-1.6 1.9-1.10");
  EXPECT_EQ(points.find_latest_point(), make_point(1, 10));
  EXPECT_EQ(points.find_range_at_or_after({1, 7})->first, make_point(1, 9));
  EXPECT_EQ(points.find_range_at_or_before({1, 8})->last, make_point(1, 6));
  EXPECT_EQ(points.describe_gap({1, 6}, {1, 9}), "buffer overflow and resync on host2");
}

TEST_F(OfferedPointsTest, SearchesDoNotDependOnTheirOrder) {
  add_streams(1);
  for (uint64_t index = 10; index < 60; index += 10)
    cover_range(1, 1, index, index + 2, index == 30 ? pb::GAP_REASON_CACHE_LOSS : pb::GAP_REASON_GRANT_TIMEOUT);
  for (const uint64_t index : {10, 20, 20, 40, 30, 50, 10}) {
    EXPECT_EQ(points.find_range_at_or_after({1, index - 5})->first, make_point(1, index));
    EXPECT_EQ(points.find_range_at_or_after({1, index + 2})->first, make_point(1, index));
  }
  EXPECT_FALSE(points.find_range_at_or_after({1, 53}));
  EXPECT_EQ(points.find_range_start(1, {}, {pb::GAP_REASON_CACHE_LOSS})->gsn, (Gsn{1, 30}));
  EXPECT_FALSE(points.find_range_start(1, {1, 30}, {pb::GAP_REASON_CACHE_LOSS}));
}

TEST_F(OfferedPointsTest, ReportsWithoutACommonPointDoNotRepeatTheSearch) {
  constexpr uint64_t kReportCount = 1000;
  add_streams(2);
  for (const StreamId stream_id : {1, 2}) cover_range(stream_id, 1, 1, 5);
  for (uint64_t report = 1; report <= kReportCount; ++report) {
    cover_range(1 + report % 2, 1, 10 * report, 10 * report + 5);
    ASSERT_EQ(points.find_latest_point(), make_point(1, 5));
  }
  EXPECT_LT(points.get_search_step_count(), 5 * kReportCount);
  EXPECT_EQ(points.find_latest_point({"host1"}, {1, 20}), make_point(1, 15));
  cover_range(2, 1, 10 * (kReportCount - 1), 10 * kReportCount + 1);
  EXPECT_EQ(points.find_latest_point(), make_point(1, 10 * kReportCount + 1));
}

TEST_F(OfferedPointsTest, RestartedStreamCanCoverAnEarlierGap) {
  add_streams(2);
  cover_range(1, 1, 10, 15);
  cover_range(2, 1, 20, 25);
  cover_range(1, 1, 30, 35);
  ASSERT_FALSE(points.find_latest_point());
  pb::Retention::Adoption& adoption = (*retention.mutable_adoptions())[2];
  adoption.set_restart_view(1);
  points.set_retention(retention);
  ASSERT_FALSE(points.find_latest_point());
  cover_range(2, 1, 12, 13);
  EXPECT_EQ(points.find_latest_point(), make_point(1, 13));
}

TEST_F(OfferedPointsTest, ExtendsTheOpenRangeAndIgnoresAnOlderSummary) {
  add_streams(1);
  cover_range(1, 1, 1, 5);
  const pb::StreamSummary older_summary = summaries[1];
  cover_range(1, 1, 1, 9);
  points.apply_summary(1, older_summary);
  EXPECT_EQ(format_ranges(), "1.1-1.9");
  EXPECT_EQ(from_proto(points.find_summary(1)->highest_gsn()), (Gsn{1, 9}));
}

TEST_F(OfferedPointsTest, RefusesATermWithTwoIdentifiers) {
  add_streams(2);
  for (const StreamId stream_id : {1, 2}) {
    cover_range(stream_id, 1, 1, 3);
    cover_range(stream_id, 2, 1, 10, pb::GAP_REASON_TERM_CHANGE, 100 + stream_id);
  }
  EXPECT_EQ(format_ranges(), "1.1-1.3");
  EXPECT_EQ(points.find_latest_point(), make_point(1, 3));
}

TEST_F(OfferedPointsTest, RequiresAnAddedStreamOnlyAfterItHasJoined) {
  add_streams(1);
  pb::StreamSpec& added = add_stream(2);
  added.set_is_joining(true);
  apply_definitions();
  cover_range(1, 1, 1, 30);
  cover_range(2, 1, 8, 20);
  EXPECT_EQ(format_ranges(), "1.1-1.30");

  added.set_is_joining(false);
  *added.mutable_required_after() = to_proto(Gsn{1, 12});
  apply_definitions();
  EXPECT_EQ(format_ranges(), "1.1-1.20");
  EXPECT_THAT(points.list_streams_at({1, 12}), ElementsAre(1));
  EXPECT_THAT(points.list_streams_at({1, 13}), ElementsAre(1, 2));
}

TEST_F(OfferedPointsTest, ContinuesWithoutARetiredStream) {
  add_streams(1);
  *add_stream(2).mutable_retired_after() = to_proto(Gsn{1, 10});
  apply_definitions();
  cover_range(1, 1, 1, 30);
  cover_range(2, 1, 3, 10);
  EXPECT_EQ(format_ranges(), "1.3-1.30");
  EXPECT_THAT(points.list_streams_at({1, 10}), ElementsAre(1, 2));
  EXPECT_THAT(points.list_streams_at({1, 11}), ElementsAre(1));
}

TEST_F(OfferedPointsTest, OmitsAnExcludedStreamInItsGenerationOnly) {
  pb::CoordinatorState::Exclusion& exclusion = *state.add_exclusions();
  exclusion.set_generation(1);
  exclusion.add_stream_ids(2);
  add_streams(2);
  const uint64_t failover_term = get_generation_base(1) + 1;
  const uint64_t failback_term = get_generation_base(2) + 1;
  cover_range(1, failover_term, 1, 5);
  cover_range(1, failback_term, 1, 5);
  cover_range(2, 1, 1, 5);
  EXPECT_EQ(points.find_latest_point(), make_point(failover_term, 5));
  cover_range(2, failback_term, 2, 4);
  EXPECT_EQ(points.find_latest_point(), make_point(failback_term, 4));
  EXPECT_TRUE(points.is_offered({failover_term, 3}));
}

TEST_F(OfferedPointsTest, OffersOnlyPinnedPointsBelowTheTrimPoint) {
  add_streams(2);
  cover_range(1, 1, 1, 30);
  cover_range(2, 1, 1, 30);
  set_pin(retention, make_pin(get_bookmark_pin_id("whole"), make_point(1, 5)));
  set_pin(retention, make_pin(get_bookmark_pin_id("partial"), make_point(1, 8), {"host2"}));
  trim_to(1, 20);
  EXPECT_EQ(format_ranges(), "1.5-1.5 1.20-1.30");
  EXPECT_EQ(format_ranges({"host2"}), "1.5-1.5 1.8-1.8 1.20-1.30");
  EXPECT_FALSE(points.is_offered({1, 19}));
  EXPECT_THAT(points.describe_gap({1, 5}, {1, 20}), HasSubstr("trimmed"));

  trim_to(1, 31);
  EXPECT_EQ(points.find_latest_point(), make_point(1, 5));
}

TEST_F(OfferedPointsTest, PinStillLacksAReplacedHost) {
  add_streams(2);
  cover_range(1, 1, 1, 30);
  cover_range(2, 1, 1, 5);
  spec.mutable_streams(1)->set_host("replacement");
  set_pin(retention, make_pin(get_bookmark_pin_id("partial"), make_point(1, 8), {"replacement"}));
  trim_to(1, 20);
  EXPECT_EQ(format_ranges(), "");
  EXPECT_EQ(format_ranges({"replacement"}), "1.8-1.8 1.20-1.30");
}

TEST_F(OfferedPointsTest, GapBetweenKeptPointsIsReportedOnBothSidesOfAnotherPin) {
  add_streams(1);
  cover_range(1, 1, 1, 30);
  Pin before_gap = make_pin({pb::PIN_OWNER_KEPT_POINT, "1.3"}, make_point(1, 3));
  before_gap.set_precedes_gap(true);
  set_pin(retention, before_gap);
  set_pin(retention, make_pin(get_bookmark_pin_id("undo"), make_point(1, 5)));
  set_pin(retention, make_pin({pb::PIN_OWNER_KEPT_POINT, "1.9"}, make_point(1, 9)));
  trim_to(1, 20);
  EXPECT_THAT(points.describe_gap({1, 3}, {1, 5}), HasSubstr("had a gap between 1.3 and 1.9"));
  EXPECT_THAT(points.describe_gap({1, 5}, {1, 9}), HasSubstr("had a gap between 1.3 and 1.9"));
  EXPECT_THAT(points.describe_gap({1, 9}, {1, 20}), testing::StartsWith("thinned"));
}

TEST_F(OfferedPointsTest, ForgetsAStreamWhoseHistoryWasReplaced) {
  add_streams(2);
  cover_range(1, 1, 1, 30);
  cover_range(2, 1, 1, 20);
  (*state.mutable_history_ids())[2] = 99;
  apply_definitions();
  EXPECT_THAT(points.list_unknown_streams(), ElementsAre(2));
  summaries.erase(2);
  cover_range(2, 1, 25, 28, pb::GAP_REASON_INITIAL_COPY);
  EXPECT_EQ(format_ranges(), "1.25-1.28");
}

TEST_F(OfferedPointsTest, OffersOnlyWhatAnAdoptedRestartHasKept) {
  add_streams(1);
  cover_range(1, 1, 1, 10);
  const pb::StreamSummary older_summary = summaries[1];
  cover_range(1, 1, 1, 20);
  (*retention.mutable_adoptions())[1].set_restart_view(2);
  *(*retention.mutable_adoptions())[1].mutable_kept_gsn() = to_proto(Gsn{1, 12});
  apply_definitions();
  EXPECT_EQ(format_ranges(), "1.1-1.12");
  EXPECT_TRUE(points.list_unknown_streams().empty());
  points.apply_summary(1, older_summary);
  EXPECT_EQ(format_ranges(), "1.1-1.10");
}

TEST_F(OfferedPointsTest, AgreesWithAPointByPointIntersectionOfRandomRanges) {
  constexpr size_t kStreamCount = 5;
  constexpr uint64_t kLastIndex = 5000;
  std::mt19937_64 random(1);
  add_streams(kStreamCount);
  std::map<uint64_t, size_t> cover_counts;
  for (StreamId stream_id = 1; stream_id <= kStreamCount; ++stream_id) {
    for (uint64_t first = 1 + random() % 5; first < kLastIndex;) {
      const uint64_t last = first + random() % 30;
      cover_range(stream_id, 1, first, last);
      for (uint64_t index = first; index <= last; ++index) ++cover_counts[index];
      first = last + 1 + random() % 6;
    }
  }
  trim_to(1, 100);
  std::set<uint64_t> expected_indexes;
  for (const auto& [index, cover_count] : cover_counts) {
    if (cover_count == kStreamCount && index >= 100) expected_indexes.insert(index);
  }
  std::set<uint64_t> listed_indexes;
  for (const OfferedRange& range : points.list_ranges()) {
    for (uint64_t index = range.first.gsn.index; index <= range.last.gsn.index; ++index) listed_indexes.insert(index);
  }
  EXPECT_EQ(listed_indexes, expected_indexes);
  for (uint64_t index = 1; index < kLastIndex; ++index) {
    ASSERT_EQ(points.is_offered({1, index}), expected_indexes.contains(index)) << "index=" << index;
  }
}

TEST_F(OfferedPointsTest, ARangeThatEndsAtAnAddedStreamHasTheStoredLabel) {
  add_streams(2);
  *spec.mutable_streams(1)->mutable_required_after() = to_proto(Gsn{1, 10});
  spec.mutable_streams(1)->set_required_after_time_us(to_microseconds(make_point(1, 10).time));
  apply_definitions();
  cover_range(1, 1, 1, 90);
  cover_range(2, 1, 5, 90);
  EXPECT_EQ(points.find_range_at_or_after({})->last.time, make_point(1, 10).time);
  EXPECT_EQ(points.find_range_at_or_after({1, 11})->first.time, make_point(1, 10).time);
  EXPECT_FALSE(points.find_range_at_or_after({1, 11})->has_first_label);
}

TEST_F(OfferedPointsTest, AKeptPointThatAnOlderVersionHasMislabelledDoesNotHideLaterTimes) {
  add_streams(2);
  *spec.mutable_streams(1)->mutable_required_after() = to_proto(Gsn{1, 10});
  set_pin(retention, make_pin({pb::PIN_OWNER_KEPT_POINT, "1.10"}, {{1, 10}, make_point(1, 80).time}));
  set_pin(retention, make_pin({pb::PIN_OWNER_KEPT_POINT, "1.20"}, make_point(1, 20)));
  *retention.mutable_trim_point() = to_proto(Gsn{1, 30});
  retention.set_trim_time_us(to_microseconds(make_point(1, 30).time));
  apply_definitions();
  cover_range(1, 1, 1, 90);
  cover_range(2, 1, 5, 90);
  const TimeResolution resolution =
      resolve_time(make_point(1, 50).time, {make_point(1, 50), make_point(1, 51)}, points.list_ranges());
  EXPECT_EQ(resolution.position, (Gsn{1, 50}));
  EXPECT_FALSE(resolution.has_backward_labels);
}

}  // namespace
}  // namespace tidemark::coordinator
