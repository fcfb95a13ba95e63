#include "coordinator/points/history_withdrawal.h"

#include <gmock/gmock.h>

#include "control/copy_restarts.h"
#include "coordinator/points/final_cut.h"
#include "coordinator/points/pins.h"
#include "history_fixture.h"

namespace tidemark::coordinator {
namespace {

// Both streams have covered 1.1-1.100, and points 1.5 and 1.15 are pinned.
class LostPinTest : public HistoryFixture {
 protected:
  void SetUp() override {
    add_streams(2);
    cover_range(1, 1, 1, 100);
    cover_range(2, 1, 1, 100);
    set_pin(retention, make_pin(get_bookmark_pin_id("intact"), make_point(1, 5)));
    set_pin(retention, make_pin(get_bookmark_pin_id("lost"), make_point(1, 15)));
  }

  // Restarts stream 2 from a disk that ends at `last_index`.
  void restart_stream(uint64_t last_index) {
    copy_set_.set_view(copy_set_.view() + 1);
    add_restart(copy_set_, get_adoption(retention, 2), make_point(1, last_index));
  }

  bool commit_adoption() {
    const bool is_truncated = adopt_restarts(retention, spec.streams(1), copy_set_, points);
    apply_definitions();
    return is_truncated;
  }

  void set_trim_point(uint64_t index) {
    *retention.mutable_trim_point() = to_proto(Gsn{1, index});
    apply_definitions();
  }

  pb::CopySet copy_set_;
};

TEST_F(LostPinTest, LatestPointHasItsOwnLabelAfterARestart) {
  restart_stream(10);
  commit_adoption();
  EXPECT_EQ(points.find_latest_point(), make_point(1, 10));
}

TEST_F(LostPinTest, PinAboveTheRestartIsNotOfferedBelowTheTrimPoint) {
  set_trim_point(20);
  restart_stream(10);
  EXPECT_TRUE(commit_adoption());
  cover_range(2, 1, 1, 10);
  EXPECT_EQ(format_ranges(), "1.5-1.5");
  EXPECT_TRUE(is_pin_lost(retention, get_bookmark_pin_id("lost")));
  EXPECT_FALSE(is_pin_lost(retention, get_bookmark_pin_id("intact")));
}

TEST_F(LostPinTest, PinIsWithdrawnAlthoughTheGapWasTrimmedBeforeTheAdoption) {
  set_trim_point(50);
  restart_stream(10);
  restart_stream(100);
  commit_adoption();
  cover_range(2, 1, 30, 100);
  EXPECT_EQ(format_ranges(), "1.5-1.5 1.50-1.100");
  EXPECT_TRUE(points.is_offered({1, 15}, {"host2"}));
}

TEST_F(LostPinTest, RestartWithoutALossWithdrawsNothing) {
  set_pin(retention, make_pin(get_bookmark_pin_id("without_host2"), make_point(1, 200), {"host2"}));
  restart_stream(100);
  EXPECT_FALSE(commit_adoption());
  for (const char* name : {"intact", "lost", "without_host2"})
    EXPECT_FALSE(is_pin_lost(retention, get_bookmark_pin_id(name))) << name;
}

TEST_F(LostPinTest, AdoptedRestartDoesNotAffectLaterPins) {
  restart_stream(10);
  commit_adoption();
  set_pin(retention, make_pin(get_bookmark_pin_id("later"), make_point(1, 150)));
  restart_stream(200);
  commit_adoption();
  EXPECT_FALSE(is_pin_lost(retention, get_bookmark_pin_id("later")));
}

TEST_F(LostPinTest, FailoverUsesNoTailAfterAKnownLoss) {
  append_write(1, 1, 120);
  append_write(2, 1, 110);
  advance_minimum_gsn(retention, points, make_point(1, 100), {1, 2});
  ASSERT_EQ(compute_final_cut(points, state, retention, {1, 100}, {1, 2}).overrides().size(), 2);
  restart_stream(100);
  commit_adoption();
  cover_range(2, 1, 1, 100);
  EXPECT_TRUE(compute_final_cut(points, state, retention, {1, 100}, {1, 2}).overrides().empty());
}

TEST_F(LostPinTest, FailoverUsesNoTailAfterASalvageThatPrecedesTheCoordinator) {
  append_write(1, 1, 120);
  advance_minimum_gsn(retention, points, make_point(1, 100), {1});
  restart_stream(100);
  copy_set_.set_salvage_view(copy_set_.view());
  EXPECT_TRUE(commit_adoption());
  EXPECT_TRUE(compute_final_cut(points, state, retention, {1, 100}, {1, 2}).overrides().empty());
}

}  // namespace
}  // namespace tidemark::coordinator
