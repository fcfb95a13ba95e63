#include "splitter/volume_state/volume_trust.h"

#include <gmock/gmock.h>

namespace tidemark::splitter {
namespace {

using enum TrustState;
using testing::HasSubstr;

// Begins with a state of format version 1, and a stream that agrees with it.
class VolumeTrustTest : public testing::Test {
 protected:
  VolumeTrustTest() {
    state.mutable_group()->set_name("group0");
    state.set_state_counter(50);
    *state.mutable_committed_position() = *summary.add_previous_epochs() = to_proto(StreamPosition{1, 9});
    summary.mutable_position()->set_epoch(3);
    summary.set_state_epoch(1);
    summary.set_state_counter(10);
    *summary.mutable_highest_gsn() = *summary.mutable_last_write()->mutable_gsn() = to_proto(Gsn{1, 7});
    *summary.add_ranges()->mutable_last() = summary.last_write();
  }

  TrustState restart(Evidence evidence) {
    trust.resume();
    if (trust.get_state() != kRefused) trust.start(evidence, /*has_marks=*/true);
    return trust.get_state();
  }

  TrustState check_epoch() {
    trust.check_epoch(summary, std::nullopt);
    return trust.get_state();
  }

  pb::VolumeState state;
  VolumeTrust trust{state};
  pb::OpenEpoch::Reply reply;
  pb::StreamSummary& summary = *reply.mutable_summary();
};

TEST_F(VolumeTrustTest, FlagsOfFormatVersionOneBecomeStates) {
  const pb::VolumeState initial_state = state;
  const auto migrate = [&](void (pb::VolumeState::*set_flag)(bool)) {
    state = initial_state;
    (state.*set_flag)(true);
    return restart(Evidence::kUnchanged);
  };
  EXPECT_EQ(restart(Evidence::kUnchanged), kKnown);
  EXPECT_EQ(migrate(&pb::VolumeState::set_legacy_is_new), kNew);
  EXPECT_EQ(migrate(&pb::VolumeState::set_legacy_is_unknown), kUnknown);
  EXPECT_EQ(migrate(&pb::VolumeState::set_legacy_is_stale), kRefused);
  EXPECT_EQ(migrate(&pb::VolumeState::set_legacy_is_partly_overwritten), kRefused);
  state = initial_state;
  state.mutable_legacy_comparison()->set_next_offset(4096);
  EXPECT_EQ(restart(Evidence::kUnchanged), kProvisional);
  EXPECT_EQ(state.trust().comparison().next_offset(), 4096);
}

TEST_F(VolumeTrustTest, OnlyAComparisonRaisesTheState) {
  EXPECT_EQ(restart(Evidence::kMatching), kProvisional);
  EXPECT_EQ(restart(Evidence::kUnchanged), kProvisional);
  EXPECT_EQ(restart(Evidence::kMissing), kUnknown);
  EXPECT_EQ(restart(Evidence::kMatching), kUnknown);
  EXPECT_DEATH(trust.adopt_epoch(reply), "event=adopt_epoch is invalid");
  trust.finish_comparison();
  EXPECT_EQ(restart(Evidence::kUnchanged), kKnown);
}

TEST_F(VolumeTrustTest, StateThatMissedAnEpochIsRefusedDespiteItsHigherCounter) {
  restart(Evidence::kUnchanged);
  EXPECT_EQ(check_epoch(), kKnown);
  summary.set_state_epoch(2);
  EXPECT_EQ(check_epoch(), kRefused);
  EXPECT_EQ(restart(Evidence::kUnchanged), kRefused);
}

TEST_F(VolumeTrustTest, MissedGenerationIsRefusedUnlessTheFailbackExcludedTheStream) {
  restart(Evidence::kUnchanged);
  summary.mutable_position()->set_epoch(get_generation_base(3) + 1);
  EXPECT_EQ(trust.find_history_change(reply), std::nullopt);
  summary.mutable_last_write()->mutable_gsn()->set_term(get_generation_base(1));
  EXPECT_EQ(trust.find_history_change(reply), pb::GAP_REASON_FAILBACK);
  EXPECT_TRUE(trust.check_restore_generation(0));
  EXPECT_EQ(check_epoch(), kKnown);
  EXPECT_FALSE(trust.check_restore_generation(3));
  EXPECT_EQ(restart(Evidence::kUnchanged), kRefused);
}

TEST_F(VolumeTrustTest, ExcludedVolumeIsNotRefusedAfterAnEpochThatCommittedNothing) {
  restart(Evidence::kUnchanged);
  const Gsn sent_gsn{1, 7};
  *summary.mutable_state_write_gsn() = to_proto(sent_gsn);
  summary.mutable_last_write()->mutable_gsn()->set_term(get_generation_base(1));
  summary.mutable_position()->set_epoch(get_generation_base(3) + 1);
  trust.adopt_epoch(reply);
  summary.mutable_position()->set_epoch(get_generation_base(3) + 2);
  EXPECT_FALSE(trust.is_stale(summary, sent_gsn));
  EXPECT_TRUE(trust.is_stale(summary, Gsn{1, 6}));
}

TEST_F(VolumeTrustTest, NewStateThatEqualsTheLastSessionIsRepairedAfterACrash) {
  const auto is_repairable_after_crash = [&](uint32_t generation, uint64_t last_write_index) {
    const uint64_t term = get_generation_base(generation) + 1;
    summary.set_state_epoch(term);
    summary.mutable_position()->set_epoch(term + 1);
    *summary.mutable_highest_gsn() = *summary.mutable_last_write()->mutable_gsn() =
        to_proto(Gsn{term, last_write_index});
    *summary.mutable_ranges(0)->mutable_first()->mutable_gsn() = to_proto(Gsn{term, 1});
    pb::SyncSession& session = *summary.add_sync_sessions();
    session.set_revision(1);
    session.set_epoch(term);
    *session.mutable_end() = *summary.mutable_consistent_gsn() = to_proto(Gsn{term, 7});
    state.clear_group();
    state = trust.protect();
    state.mutable_group()->set_mode(pb::MODE_SYNC);
    state.mutable_group()->set_mode_revision(1);
    trust.adopt_epoch(reply);
    restart(Evidence::kMatching);
    const bool is_repairable = trust.is_repairable(reply);
    trust.finish_repair();
    return is_repairable;
  };
  EXPECT_TRUE(is_repairable_after_crash(0, 7));
  EXPECT_TRUE(is_repairable_after_crash(2, 7));
  EXPECT_FALSE(is_repairable_after_crash(2, 8));
}

TEST_F(VolumeTrustTest, CopyFromJustAfterARestoreIsRefusedAfterTheNextWrite) {
  restart(Evidence::kMissing);
  trust.finish_replacement({1, 7}, 0);
  EXPECT_EQ(check_epoch(), kKnown);
  summary.mutable_last_write()->mutable_gsn()->set_index(8);
  EXPECT_EQ(check_epoch(), kRefused);
}

TEST_F(VolumeTrustTest, RecordsOfAFailoverDoNotMakeARestoredVolumeOld) {
  restart(Evidence::kMissing);
  trust.finish_replacement({1, 7}, 1);
  *summary.mutable_state_write_gsn() = to_proto(Gsn{1, 7});
  *summary.mutable_last_write()->mutable_gsn() = to_proto(Gsn{get_generation_base(2), 1});
  EXPECT_EQ(check_epoch(), kKnown);
  summary.mutable_state_write_gsn()->set_index(8);
  EXPECT_EQ(check_epoch(), kRefused);
}

TEST_F(VolumeTrustTest, PartlyOverwrittenVolumeStaysRefusedInAnotherGroup) {
  restart(Evidence::kUnchanged);
  state.mutable_group()->set_restore_id(1);
  trust.begin_overwrite();
  EXPECT_EQ(restart(Evidence::kMatching), kOverwriting);
  state = trust.unprotect(/*has_file=*/true);
  EXPECT_EQ(restart(Evidence::kUnchanged), kRefused);
  state = trust.protect();
  state.mutable_group()->set_name("group1");
  EXPECT_EQ(restart(Evidence::kUnchanged), kRefused);
  EXPECT_THAT(trust.get_refusal_cause(), HasSubstr("interrupted"));
}

TEST_F(VolumeTrustTest, FinishedRollbackIsServedOnlyIfItHasSucceededForTheGroup) {
  restart(Evidence::kUnchanged);
  state.mutable_group()->set_restore_id(5);
  trust.begin_overwrite();
  trust.confirm_rollback(5);
  EXPECT_EQ(trust.get_state(), kOverwriting);
  trust.finish_rollback(5, {1, 7});
  trust.confirm_rollback(4);
  EXPECT_EQ(restart(Evidence::kUnchanged), kOverwriting);
  EXPECT_TRUE(trust.begin_overwrite());
  trust.confirm_rollback(5);
  EXPECT_EQ(trust.get_state(), kOverwriting);
  trust.finish_rollback(5, {1, 9});
  trust.confirm_rollback(5);
  EXPECT_EQ(trust.get_state(), kKnown);
}

TEST_F(VolumeTrustTest, RollbackThatSucceedsWhileTheFileIsMissingIsServedAfterItsReturn) {
  restart(Evidence::kUnchanged);
  trust.begin_overwrite();
  trust.finish_rollback(5, {1, 7});
  trust.refuse("the file is missing");
  trust.confirm_rollback(5);
  EXPECT_EQ(trust.get_state(), kRefused);
  EXPECT_EQ(restart(Evidence::kUnchanged), kKnown);
}

TEST_F(VolumeTrustTest, WithdrawalOutlastsARestartAndAFailback) {
  restart(Evidence::kMatching);
  trust.adopt_epoch(reply);
  trust.note_unconfirmed_points();
  restart(Evidence::kMissing);
  trust.refuse_difference("it differs");
  trust.resume();
  trust.finish_replacement({1, 7}, 2);
  EXPECT_TRUE(trust.must_withdraw_points());
}

}  // namespace
}  // namespace tidemark::splitter
