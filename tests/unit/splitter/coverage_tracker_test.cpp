// Each test is named after the rule of the coverage protocol that it checks.
#include "splitter/write_path/coverage_tracker.h"

#include <gtest/gtest.h>

namespace tidemark::splitter {
namespace {

Point make_point(uint64_t index, uint64_t term = 1) {
  return {{term, index}, to_wall_time(static_cast<int64_t>(index))};
}

class CoverageTrackerTest : public testing::Test {
 protected:
  uint64_t send_request(bool is_clean = true) {
    tracker.note_request(++request_count, is_clean);
    return request_count;
  }
  bool receive_grant(uint64_t request_number, uint64_t index, uint64_t term = 1) {
    return tracker.note_grant(request_number, make_point(index, term), make_point(index, term));
  }
  void open_range(uint64_t index) {
    ASSERT_TRUE(receive_grant(send_request(), index));
    ASSERT_TRUE(tracker.take_watermark());
  }

  CoverageTracker tracker;
  uint64_t request_count = 0;
};

TEST_F(CoverageTrackerTest, RangeOpensAtFirstGsnOfGrantAndExtendsToLast) {
  tracker.set_gap_reason(pb::GAP_REASON_INITIAL_COPY);
  EXPECT_TRUE(tracker.note_grant(send_request(), make_point(5), make_point(8)));
  EXPECT_EQ(tracker.take_watermark(), (Watermark{make_point(5), make_point(8), pb::GAP_REASON_INITIAL_COPY}));
  EXPECT_FALSE(tracker.take_watermark());
  EXPECT_FALSE(receive_grant(send_request(), 20));
  EXPECT_EQ(tracker.take_watermark(), (Watermark{make_point(5), make_point(20), pb::GAP_REASON_INITIAL_COPY}));
}

TEST_F(CoverageTrackerTest, OpenAfterResync) {
  const uint64_t dirty_request = send_request(false);
  const uint64_t clean_request = send_request();
  EXPECT_FALSE(receive_grant(dirty_request, 1));
  EXPECT_FALSE(tracker.has_unsent_watermark());
  EXPECT_TRUE(receive_grant(clean_request, 2));
}

TEST_F(CoverageTrackerTest, OpenAfterNumbering) {
  tracker.require_numbering(7);
  EXPECT_FALSE(tracker.needs_opening_request(true));
  const uint64_t early_request = send_request();
  tracker.note_numbered(7);
  EXPECT_FALSE(receive_grant(early_request, 1));
  EXPECT_TRUE(tracker.needs_opening_request(true));
  EXPECT_TRUE(receive_grant(send_request(), 2));
}

TEST_F(CoverageTrackerTest, OpenAfterResyncNumbering) {
  const uint64_t request = send_request();
  tracker.require_numbering(3);
  tracker.note_numbered(3);
  EXPECT_FALSE(receive_grant(request, 1));
}

TEST_F(CoverageTrackerTest, CloseCancelsOpen) {
  const uint64_t request = send_request();
  tracker.close_range(pb::GAP_REASON_OVERFLOW);
  EXPECT_FALSE(receive_grant(request, 1));
  EXPECT_FALSE(tracker.is_range_open());
}

TEST_F(CoverageTrackerTest, OpenAfterTermSwitch) {
  const uint64_t old_term_request = send_request();
  tracker.close_range(pb::GAP_REASON_TERM_CHANGE);
  EXPECT_FALSE(receive_grant(old_term_request, 1, 2));
  EXPECT_TRUE(receive_grant(send_request(), 2, 2));
}

TEST_F(CoverageTrackerTest, LaterRequestOpensWhenFirstGrantIsLost) {
  send_request();
  EXPECT_TRUE(receive_grant(send_request(), 2));
}

TEST_F(CoverageTrackerTest, ClosedRangeKeepsItsUnsentWatermark) {
  open_range(1);
  receive_grant(send_request(), 4);
  tracker.close_range(pb::GAP_REASON_OVERFLOW);
  EXPECT_EQ(tracker.take_watermark()->last, make_point(4));
}

TEST_F(CoverageTrackerTest, CloseOnCrashDiscardsUnsentWatermark) {
  open_range(1);
  receive_grant(send_request(), 4);
  tracker.discard_range();
  EXPECT_FALSE(tracker.take_watermark());
}

TEST_F(CoverageTrackerTest, GapIsAttributedToCauseThatNeedsResync) {
  open_range(1);
  for (const auto reason : {pb::GAP_REASON_GRANT_TIMEOUT, pb::GAP_REASON_OVERFLOW, pb::GAP_REASON_TERM_CHANGE}) {
    tracker.close_range(reason);
  }
  receive_grant(send_request(), 9);
  EXPECT_EQ(tracker.take_watermark()->preceding_gap_reason, pb::GAP_REASON_OVERFLOW);
}

TEST_F(CoverageTrackerTest, OpenAtLastLateWrite) {
  open_range(1);
  const uint64_t request = send_request();
  tracker.note_late_writes(2);
  tracker.note_numbered(1);
  EXPECT_FALSE(receive_grant(request, 3));
  tracker.note_record_gsn(2, make_point(6).gsn);
  tracker.note_numbered(3);
  EXPECT_TRUE(tracker.note_grant(send_request(), make_point(5), make_point(7)));
  const Watermark watermark = tracker.take_watermark().value();
  EXPECT_EQ(watermark.first.gsn, make_point(6).gsn);
  EXPECT_EQ(watermark.preceding_gap_reason, pb::GAP_REASON_GRANT_TIMEOUT);
}

TEST_F(CoverageTrackerTest, LateWriteOpensNoRangeWithARequestFromBeforeTheTermSwitch) {
  open_range(1);
  const uint64_t old_term_request = send_request();
  tracker.note_late_writes(1);
  tracker.close_range(pb::GAP_REASON_TERM_CHANGE);
  tracker.note_record_gsn(1, make_point(1, 2).gsn);
  tracker.note_numbered(1);
  EXPECT_FALSE(receive_grant(old_term_request, 1, 2));
  EXPECT_TRUE(receive_grant(send_request(), 2, 2));
}

class ClosingEventTest : public CoverageTrackerTest, public testing::WithParamInterface<pb::GapReason> {};

TEST_P(ClosingEventTest, GrantInFlightDoesNotExtendRange) {
  open_range(1);
  const uint64_t request = send_request();
  tracker.close_range(GetParam());
  EXPECT_FALSE(receive_grant(request, 2));
  EXPECT_FALSE(tracker.take_watermark());
  EXPECT_TRUE(receive_grant(send_request(), 3));
  EXPECT_EQ(tracker.take_watermark(), (Watermark{make_point(3), make_point(3), GetParam()}));
}

INSTANTIATE_TEST_SUITE_P(CloseOnDrop, ClosingEventTest, testing::Values(pb::GAP_REASON_OVERFLOW));
INSTANTIATE_TEST_SUITE_P(CloseOnError, ClosingEventTest, testing::Values(pb::GAP_REASON_LOCAL_WRITE_ERROR));
INSTANTIATE_TEST_SUITE_P(CloseOnTermChange, ClosingEventTest, testing::Values(pb::GAP_REASON_TERM_CHANGE));

}  // namespace
}  // namespace tidemark::splitter
