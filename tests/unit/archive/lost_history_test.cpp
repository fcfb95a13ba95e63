// Detection of reused GSNs, and the images that follow a lost history.
#include "archive/lost_history.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "archive/snapshot_plan.h"

namespace tidemark::archive {
namespace {

constexpr uint64_t kFailoverTerm = get_generation_base(1);

struct TestRange {
  uint64_t term = 0;
  uint64_t first_index = 0;
  uint64_t last_index = 0;
  uint64_t term_id = 0;
  int64_t time_us = 0;
};

pb::StreamSummary make_summary(const std::vector<TestRange>& ranges) {
  pb::StreamSummary summary;
  for (const TestRange& entry : ranges) {
    pb::CoverageRange& range = *summary.add_ranges();
    *range.mutable_first() = to_proto(Point{{entry.term, entry.first_index}, to_wall_time(entry.time_us)});
    *range.mutable_last() = to_proto(Point{{entry.term, entry.last_index}, to_wall_time(entry.time_us)});
    range.set_term_id(entry.term_id);
    *summary.mutable_highest_gsn() = range.last().gsn();
    summary.set_term_id(entry.term_id);
  }
  return summary;
}

Span& add_log(pb::ArchivedStream& stream, Gsn after_gsn, Gsn last_gsn) {
  Span& log = *stream.add_spans();
  *log.mutable_after_gsn() = to_proto(after_gsn);
  *log.mutable_last_gsn() = to_proto(last_gsn);
  return log;
}

pb::ArchivedStream make_archived_stream(const std::vector<TestRange>& ranges) {
  pb::ArchivedStream stream;
  *stream.mutable_summary() = make_summary(ranges);
  add_log(stream, {}, from_proto(stream.summary().highest_gsn()));
  return stream;
}

std::string format_reused_interval(const pb::ArchivedStream& stream, const std::vector<TestRange>& journal_ranges,
                                   bool is_log_prefix = false) {
  const auto history = detect_lost_history(StreamView(stream), make_summary(journal_ranges), is_log_prefix);
  if (!history) return "none";
  return fmt::format("({}, {}]", get_reused_interval(*history).after, get_reused_interval(*history).last);
}

TEST(LostHistoryTest, OlderJournalAndItsLaterRangesReuseNothing) {
  const auto stream = make_archived_stream({{1, 1, 50, 11}, {2, 1, 50, 12}});
  EXPECT_EQ(format_reused_interval(stream, {{1, 1, 20, 11}}), "none");
  EXPECT_EQ(format_reused_interval(stream, {{1, 1, 20, 11}, {2, 60, 70, 12}}), "none");
  EXPECT_EQ(format_reused_interval(stream, {{1, 1, 20, 11}, {3, 1, 9, 13}}), "none");
}

TEST(LostHistoryTest, TermWithAnotherIdentifierIsReusedUntilItEnds) {
  const auto stream = make_archived_stream({{1, 1, 50, 11}, {2, 1, 50, 12}, {3, 1, 50, 13}});
  for (const bool is_log_prefix : {false, true}) {
    EXPECT_EQ(format_reused_interval(stream, {{1, 1, 20, 11}, {2, 1, 9, 22}}, is_log_prefix), "(2.0, 3.0]");
    EXPECT_EQ(format_reused_interval(stream, {{2, 1, 9, 22}, {4, 1, 9, 24}}, is_log_prefix), "(2.0, 2.9]");
    EXPECT_EQ(format_reused_interval(stream, {{3, 1, 99, 23}}, is_log_prefix), "(3.0, 3.50]");
  }
}

// A scan of the term for each range would not end within the test's timeout.
TEST(LostHistoryTest, FindsTheReuseAfterHalfAMillionGaps) {
  constexpr uint64_t kGapCount = 500'000;
  std::vector<TestRange> ranges;
  ranges.reserve(kGapCount + 1);
  for (uint64_t index = 0; index < kGapCount; ++index) ranges.push_back({1, 10 * index + 1, 10 * index + 5, 11});
  ranges.push_back({2, 1, 50, 12});
  const auto stream = make_archived_stream(ranges);
  EXPECT_EQ(format_reused_interval(stream, ranges), "none");
  ranges.back().term_id = 22;
  EXPECT_EQ(format_reused_interval(stream, ranges), "(2.0, 2.50]");
}

TEST(LostHistoryTest, TimeIdentifiesTheFirstPointOfAGeneration) {
  const auto stream = make_archived_stream({{1, 1, 50, 11}, {kFailoverTerm, 1, 1, 0, 100}});
  EXPECT_EQ(format_reused_interval(stream, {{kFailoverTerm, 1, 1, 0, 100}}, true), "none");
  EXPECT_NE(format_reused_interval(stream, {{kFailoverTerm, 1, 1, 0, 200}}, true), "none");
}

TEST(LostHistoryTest, JournalThatContinuesAnEarlierGenerationHasDiverged) {
  EXPECT_EQ(format_reused_interval(make_archived_stream({{1, 1, 50, 11}, {kFailoverTerm, 1, 1}}), {{1, 1, 60, 11}}),
            "(1.50, 2.0]");
  // The archived points of generation 0 have expired.
  EXPECT_EQ(format_reused_interval(make_archived_stream({{kFailoverTerm, 1, 1}}), {{1, 1, 60, 11}}), "(1.0, 2.0]");
}

TEST(LostHistoryTest, RecordedHistoryHidesOnlyItsOwnRanges) {
  auto stream = make_archived_stream({{2, 1, 50, 12}});
  *stream.add_lost_histories() = detect_lost_history(StreamView(stream), make_summary({{2, 1, 9, 22}}), false).value();
  EXPECT_NE(find_final_lost_history(stream), nullptr);
  *stream.mutable_summary() = make_summary({{2, 1, 50, 12}, {3, 1, 9, 23}});
  EXPECT_EQ(find_final_lost_history(stream), nullptr);
  EXPECT_EQ(format_reused_interval(stream, {{2, 1, 9, 22}, {3, 1, 20, 23}}, true), "none");
  EXPECT_EQ(format_reused_interval(stream, {{2, 1, 9, 32}}, false), "(2.0, 3.0]");
}

// An expected failure: journal/bugs/unrecorded_reuse_hides_later_archived_points.md.
TEST(LostHistoryTest, PointsArchivedAfterAnUnrecordedReuseAreNotReused) {
  // The log has restarted without a LostHistory, and its term=3 is the journal's.
  const StreamView view(make_archived_stream({{2, 1, 99, 12}, {3, 1, 50, 23}}));
  const auto history = detect_lost_history(view, make_summary({{2, 1, 99, 22}, {3, 1, 60, 23}}), true);
  ASSERT_TRUE(history);
  ASSERT_TRUE(get_reused_interval(*history).contains({2, 20}));
  const bool is_later_point_reused = get_reused_interval(*history).contains({3, 20});
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_later_point_reused), "is_later_point_reused");
}

TEST(LostHistoryTest, LaterRevertIntoALostHistoryNeedsANewBase) {
  const auto add_revert = [](Span& log, Gsn gsn, Gsn target) {
    Span::Revert& revert = *log.add_reverts();
    *revert.mutable_gsn() = to_proto(gsn);
    *revert.mutable_target() = to_proto(target);
  };
  auto stream = make_archived_stream({{2, 1, 50, 12}});
  add_revert(*stream.mutable_spans(0), {2, 40}, {2, 5});
  *stream.add_lost_histories() = detect_lost_history(StreamView(stream), make_summary({{2, 1, 9, 22}}), false).value();
  *stream.mutable_summary() = make_summary({{2, 1, 50, 12}, {3, 1, 30, 23}});
  add_revert(add_log(stream, {3, 10}, {3, 30}), {3, 20}, {2, 5});
  const StreamView view(stream);
  EXPECT_TRUE(view.graph.is_readable({2, 45}));
  EXPECT_FALSE(view.graph.is_readable({3, 25}));
  EXPECT_EQ(find_missing_base(view), (Gsn{3, 20}));
}

}  // namespace
}  // namespace tidemark::archive
