#include "splitter/standby/standby_state.h"

#include <gtest/gtest.h>

namespace tidemark::splitter {
namespace {

FollowTarget make_follow_target(uint64_t index, uint64_t follow_id = 7) {
  FollowTarget target{.follow_id = follow_id};
  target.volume.set_stream_id(3);
  target.volume.set_size_bytes(4096);
  *target.volume.mutable_gsn() = to_proto(Gsn{1, index});
  *target.volume.mutable_handover_gsn() = to_proto(Gsn{1, 5});
  return target;
}

StandbyState make_applied_state(uint64_t index) {
  StandbyState state;
  begin_copy(state, make_follow_target(index), false);
  finish_copy(state, 4096);
  return state;
}

TEST(StandbyStateTest, HandoverAppliesOnlyToTheFirstRoundOfAnUnchangedDisk) {
  StandbyState state;
  EXPECT_EQ(begin_copy(state, make_follow_target(10), false), std::nullopt);
  state.Clear();
  EXPECT_EQ(begin_copy(state, make_follow_target(10), true), (Gsn{1, 5}));
  finish_copy(state, 4096);
  EXPECT_EQ(begin_copy(state, make_follow_target(20), true), (Gsn{1, 10}));
  finish_copy(state, 4096);
  EXPECT_EQ(begin_copy(state, make_follow_target(30, 8), true), std::nullopt);
}

TEST(StandbyStateTest, InterruptedRoundResumesOnlyWithItsOwnTarget) {
  StandbyState state = make_applied_state(10);
  begin_copy(state, make_follow_target(20), false);
  EXPECT_FALSE(has_applied_target(state, make_follow_target(10)));
  EXPECT_EQ(begin_copy(state, make_follow_target(20), false), (Gsn{1, 10}));
  EXPECT_EQ(begin_copy(state, make_follow_target(30), false), std::nullopt);
  EXPECT_EQ(begin_copy(state, make_follow_target(30), false), std::nullopt);
}

TEST(StandbyStateTest, ImageThatTheJournalHasLostIsNoBase) {
  StandbyState state = make_applied_state(20);
  EXPECT_EQ(begin_copy(state, make_follow_target(10), false), std::nullopt);
  FollowTarget first_target = make_follow_target(30);
  first_target.volume.set_is_first_target(true);
  state = make_applied_state(20);
  EXPECT_EQ(begin_copy(state, first_target, false), std::nullopt);
  state = make_applied_state(30);
  EXPECT_EQ(begin_copy(state, first_target, false), (Gsn{1, 30}));
  state.Clear();
  for (const bool is_as_handed_over : {true, false})
    EXPECT_EQ(begin_copy(state, first_target, is_as_handed_over), (Gsn{1, 5}));
}

TEST(StandbyStateTest, ActivationRequiresTheExactImageOfItsCut) {
  pb::Activation activation;
  activation.set_follow_id(7);
  (*activation.mutable_cut()->mutable_overrides())[3] = to_proto(Gsn{1, 10});
  EXPECT_FALSE(has_applied_cut(make_applied_state(9), activation));
  StandbyState state = make_applied_state(10);
  EXPECT_TRUE(has_applied_cut(state, activation));
  begin_copy(state, make_follow_target(20), false);
  EXPECT_FALSE(has_applied_cut(state, activation));
  activation.set_follow_id(8);
  EXPECT_FALSE(has_applied_cut(make_applied_state(10), activation));
}

}  // namespace
}  // namespace tidemark::splitter
