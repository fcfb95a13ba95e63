#include "coordinator/points/provisional_points.h"

#include <gmock/gmock.h>

#include "coordinator/points/final_cut.h"
#include "coordinator/retention/trim_plan.h"
#include "history_fixture.h"

namespace tidemark::coordinator {
namespace {

using testing::HasSubstr;

// host2 restarted after 1.10, and is still comparing its volumes.
class ProvisionalPointsTest : public HistoryFixture {
 protected:
  ProvisionalPointsTest() {
    add_streams(2);
    cover_range(1, 1, 1, 90);
    cover_range(2, 1, 1, 10);
    *summaries[2].mutable_provisional()->mutable_after() = to_proto(Gsn{1, 10});
    *summaries[2].mutable_provisional()->mutable_last() = to_proto(Gsn{1, 40});
    cover_range(2, 1, 20, 40);
  }

  void withdraw_points() {
    *summaries[2].add_withdrawn() = summaries[2].provisional();
    summaries[2].clear_provisional();
    publish_summary(2);
  }
};

TEST_F(ProvisionalPointsTest, LastEarlierPointIsPinnedAndNamedUntilTheComparisonEnds) {
  trim_to(make_point(1, 30));
  trim_to(make_point(1, 35));
  EXPECT_EQ(format_ranges(), "1.10-1.10 1.35-1.40");
  EXPECT_THAT(describe_provisional_point(spec, points, {1, 40}, {}), HasSubstr("--at 1.10"));
  EXPECT_EQ(describe_provisional_point(spec, points, {1, 10}, {}), "");
  EXPECT_EQ(describe_provisional_point(spec, points, {1, 40}, {"host2"}), "");
  summaries[2].clear_provisional();
  publish_summary(2);
  trim_to(make_point(1, 35));
  EXPECT_EQ(format_ranges(), "1.35-1.40");
}

TEST_F(ProvisionalPointsTest, WithdrawalIncludesHeldBookmarksAndOtherStreamsTails) {
  set_pin(retention, make_pin(get_bookmark_pin_id("held"), make_point(1, 25)));
  trim_to(make_point(1, 30));
  for (const StreamId stream_id : {1, 2}) {
    pb::SyncSession& session = *summaries[stream_id].add_sync_sessions();
    session.set_revision(1);
    *session.mutable_end() = to_proto(Gsn{1, 40});
    append_write(stream_id, 1, 38 + stream_id);
  }
  withdraw_points();
  EXPECT_EQ(format_ranges(), "1.10-1.10");
  EXPECT_EQ(format_ranges({"host2"}), "1.10-1.10 1.25-1.25 1.30-1.90");
  EXPECT_TRUE(compute_final_cut(points, state, retention, {1, 10}, {1, 2}).overrides().empty());
}

TEST_F(ProvisionalPointsTest, PointBeforeAWithdrawalIsRetainedAsLongAsTheFirstPointAfterIt) {
  withdraw_points();
  cover_range(2, 1, 60, 90);
  trim_to(make_point(1, 50));
  EXPECT_EQ(format_ranges(), "1.10-1.10 1.60-1.90");
  trim_to(make_point(1, 70));
  EXPECT_EQ(format_ranges(), "1.70-1.90");
}

TEST_F(ProvisionalPointsTest, LastConsistentImageStaysPinnedDuringAResync) {
  *summaries[2].mutable_consistent_gsn() = to_proto(Gsn{1, 40});
  append_write(2, 1, 80);
  trim_to(make_point(1, 50));
  trim_to(make_point(1, 60));
  remove_pin(retention, kLatestPin);
  EXPECT_TRUE(is_gsn_pinned(retention, 2, {1, 40}));
  *summaries[2].mutable_consistent_gsn() = to_proto(Gsn{1, 90});
  cover_range(2, 1, 85, 90);
  trim_to(make_point(1, 70));
  EXPECT_FALSE(is_gsn_pinned(retention, 2, {1, 40}));
}

}  // namespace
}  // namespace tidemark::coordinator
