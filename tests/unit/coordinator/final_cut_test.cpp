#include "coordinator/points/final_cut.h"

#include <gmock/gmock.h>

#include "coordinator/retention/trim_plan.h"
#include "history_fixture.h"

namespace tidemark::coordinator {
namespace {

using testing::ElementsAre;

// Two streams whose newest offered point is 1.10.
class FinalCutTest : public HistoryFixture {
 protected:
  FinalCutTest() {
    add_streams(2);
    cover_range(1, 1, 1, 10);
    cover_range(2, 1, 1, 10);
  }

  pb::Cut compute_cut() const { return compute_final_cut(points, state, retention, {1, 10}, {1, 2}); }

  std::vector<uint64_t> compute_indexes() const {
    return {get_stream_gsn(compute_cut(), 1).index, get_stream_gsn(compute_cut(), 2).index};
  }
};

TEST_F(FinalCutTest, IsTheOfferedPointInAsynchronousMode) {
  append_write(1, 1, 15);
  EXPECT_TRUE(compute_cut().overrides().empty());
}

TEST_F(FinalCutTest, EndsEachStreamWithItsSession) {
  add_session(1, 1, 14);
  add_session(2, 1, 17);
  append_write(1, 1, 30);
  EXPECT_THAT(compute_indexes(), ElementsAre(14, 17));
}

TEST_F(FinalCutTest, NeverPrecedesTheOfferedPoint) {
  add_session(1, 1, 4);
  add_session(2, 1, 17);
  EXPECT_THAT(compute_indexes(), ElementsAre(10, 17));
}

TEST_F(FinalCutTest, IgnoresARevisionThatOneStreamHasNotBegun) {
  add_session(1, 1, 12);
  add_session(2, 1, 13);
  add_session(1, 4, 25);
  EXPECT_THAT(compute_indexes(), ElementsAre(12, 13));
}

TEST_F(FinalCutTest, IgnoresSessionsWithARollbackThatCannotBeUndone) {
  add_session(1, 1, 14);
  add_session(2, 1, 17);
  state.set_tail_rule(pb::CoordinatorState::TAIL_RULE_NONE);
  EXPECT_TRUE(compute_cut().overrides().empty());
}

TEST_F(FinalCutTest, IncludesTheRevertOfAStreamWhoseSessionEndedBeforeARollback) {
  add_session(1, 1, 11);
  append_write(1, 1, 20);
  append_write(2, 1, 21);
  advance_minimum_gsn(retention, points, make_point(1, 10), {1, 2});
  add_session(2, 1, 25);
  EXPECT_THAT(compute_indexes(), ElementsAre(20, 25));

  for (const StreamId stream_id : {1, 2}) cover_range(stream_id, 1, 1, 20);
  update_required_pins();
  EXPECT_NE(find_pin(retention, kFloorPin), nullptr);
  for (const StreamId stream_id : {1, 2}) cover_range(stream_id, 1, 1, 21);
  update_required_pins();
  EXPECT_EQ(find_pin(retention, kFloorPin), nullptr);
}

TEST_F(FinalCutTest, KeepsASessionThatTheSummaryDrops) {
  add_session(1, 1, 14);
  add_session(2, 1, 12);
  for (uint32_t revision = 2; revision < 40; ++revision) {
    if (summaries[1].sync_sessions_size() == 16) summaries[1].mutable_sync_sessions()->DeleteSubrange(0, 1);
    add_session(1, revision, 20 + revision);
    update_required_pins();
  }
  EXPECT_THAT(compute_indexes(), ElementsAre(14, 12));
  EXPECT_LE(retention.pins_size(), 16);
}

TEST_F(FinalCutTest, IncludesALaterStreamOnlyWithASessionOfTheCommonRevision) {
  for (const StreamId stream_id : {3, 4, 5}) *add_stream(stream_id).mutable_required_after() = to_proto(Gsn{1, 11});
  apply_definitions();
  add_session(1, 2, 14);
  add_session(2, 2, 17);
  add_session(3, 2, 20);
  add_session(4, 3, 21);
  add_session(5, 2, 8);
  EXPECT_THAT(list_final_streams(points, state, retention, {1, 10}), ElementsAre(1, 2, 3));
}

TEST_F(FinalCutTest, StaysReadableWhenTrimmingPassesIt) {
  add_session(1, 1, 14);
  add_session(2, 1, 17);
  append_write(1, 1, 50);
  advance_trim_point(retention, spec, state, points, make_point(1, 40));
  EXPECT_TRUE(check_cut_is_readable(retention, compute_cut(), {1, 2}));
  remove_pins(retention, pb::PIN_OWNER_SESSION_END);
  EXPECT_TRUE(has_error_code(check_cut_is_readable(retention, compute_cut(), {1, 2}), ErrorCode::kTrimmed));
}

}  // namespace
}  // namespace tidemark::coordinator
