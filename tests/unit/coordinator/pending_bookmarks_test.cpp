#include "coordinator/points/pending_bookmarks.h"

#include "history_fixture.h"
#include "protocol/pair_epoch.h"

namespace tidemark::coordinator {
namespace {

class PendingBookmarksTest : public HistoryFixture {
 protected:
  pb::PendingBookmark& add_bookmark(Point point, uint64_t term_id) {
    pb::PendingBookmark& bookmark = *state.add_pending_bookmarks();
    *bookmark.mutable_point() = to_proto(point);
    bookmark.set_term_id(term_id);
    return bookmark;
  }

  // The streams have seen term=2 with term_id=7.
  std::string format_reported_term() const {
    pb::RecoveryReport report;
    report.set_highest_term(2);
    report.set_highest_term_id(7);
    add_pending_bookmark_terms(spec, state, report);
    return fmt::format("term={} term_id={}", report.highest_term(), report.highest_term_id());
  }
};

TEST_F(PendingBookmarksTest, RejectsAPinnedPointOfAnotherSequencer) {
  add_streams(1);
  cover_range(1, 1, 1, 30);
  set_pin(retention, make_pin(get_bookmark_pin_id("other"), make_point(1, 5)));
  trim_to(make_point(1, 20));
  const Point lost_point{{1, 5}, make_point(1, 5).time - 10min};
  EXPECT_FALSE(decide_pending_bookmark(get_snapshot(), add_bookmark(lost_point, 8)).value().has_value());
  EXPECT_TRUE(decide_pending_bookmark(get_snapshot(), add_bookmark(make_point(1, 5), 7)).value().has_value());
}

TEST_F(PendingBookmarksTest, FailsAPointThatADemotedDirectionLacks) {
  add_streams(1);
  cover_range(1, 1, 1, 30);
  const pb::PendingBookmark missing = add_bookmark(make_point(1, 31), 7);
  EXPECT_FALSE(decide_pending_bookmark(get_snapshot(), missing).has_value());
  spec.mutable_pairing()->set_is_standby(true);
  spec.set_generation(get_first_generation(2));
  EXPECT_FALSE(decide_pending_bookmark(get_snapshot(), missing).value().has_value());
  EXPECT_TRUE(decide_pending_bookmark(get_snapshot(), add_bookmark(make_point(1, 30), 7)).value().has_value());
  // The source site has an activation that this site has not recorded yet.
  const Point activated_point = make_point(get_generation_base(spec.generation()) + 1, 1);
  EXPECT_FALSE(decide_pending_bookmark(get_snapshot(), add_bookmark(activated_point, 8)).has_value());
}

TEST_F(PendingBookmarksTest, ReportsTheTermsOfWaitingBookmarks) {
  add_bookmark(make_point(1, 5), 6);
  add_bookmark(make_point(2, 5), 7);
  add_bookmark(make_point(9, 5), 8).set_failure("its point is in a gap");
  add_bookmark(make_point(100000, 5), 8);
  EXPECT_EQ(format_reported_term(), "term=2 term_id=7");
  add_bookmark(make_point(2, 6), 8);
  EXPECT_EQ(format_reported_term(), "term=2 term_id=0");
  add_bookmark(make_point(4, 1), 9);
  EXPECT_EQ(format_reported_term(), "term=4 term_id=9");
}

}  // namespace
}  // namespace tidemark::coordinator
