#include "recovery/replication/backup_progress.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

constexpr MonotonicTime kStartTime{1h};

BackupProgress make_catching_up_backup() {
  BackupProgress progress(kStartTime, /*is_member=*/false);
  progress.begin_session();
  progress.begin_catch_up();
  return progress;
}

TEST(BackupProgressTest, IsCurrentOnlyAfterAcknowledgingTheCommittedPosition) {
  BackupProgress progress = make_catching_up_backup();
  EXPECT_FALSE(progress.is_required());
  progress.record_head_reached(kStartTime, 0s);
  EXPECT_TRUE(progress.is_required());

  progress.record_reply(kStartTime, progress.record_message({1, 4}, {1, 5}, 7));
  EXPECT_EQ(progress.get_state(), BackupProgress::State::kJoining);
  progress.record_reply(kStartTime, progress.record_message({1, 5}, {1, 5}, 7));
  EXPECT_EQ(progress.get_state(), BackupProgress::State::kCurrent);
  EXPECT_EQ(progress.get_acknowledgement().barrier, 7);
}

TEST(BackupProgressTest, JoiningBackupThatKeepsReplyingOutlastsTheStallTimeout) {
  BackupProgress progress = make_catching_up_backup();
  const BackupProgress::Acknowledgement earlier_message = progress.record_message({1, 1}, {1, 5}, 7);
  progress.record_head_reached(kStartTime, 0s);
  progress.record_reply(kStartTime + 2s, earlier_message);
  EXPECT_EQ(progress.find_removal_reason(kStartTime + 4s, true), std::nullopt);
  EXPECT_NE(progress.find_removal_reason(kStartTime + 6s, true), std::nullopt);
}

TEST(BackupProgressTest, MemberStaysRequiredWithoutASession) {
  BackupProgress progress = make_catching_up_backup();
  progress.set_member(true);
  progress.end_session(kStartTime, "reset");
  EXPECT_TRUE(progress.is_required());
  EXPECT_EQ(progress.find_removal_reason(kStartTime + 400ms, true), std::nullopt);
  EXPECT_EQ(progress.find_removal_reason(kStartTime + 600ms, true), "reset");
}

TEST(BackupProgressTest, AdmissionDelayStartsAgainWhenTheBackupFallsBehind) {
  BackupProgress progress = make_catching_up_backup();
  for (const Duration time : {0s, 1s, 3s, 4s}) progress.record_head_reached(kStartTime + time, 2s);
  EXPECT_FALSE(progress.is_required());
  progress.record_head_reached(kStartTime + 5s, 2s);
  EXPECT_TRUE(progress.is_required());
}

TEST(BackupProgressTest, MemberCannotBeRebuilt) {
  BackupProgress progress(kStartTime, /*is_member=*/true);
  progress.begin_session();
  EXPECT_DEATH(progress.begin_new_log(), "the log of a member is being replaced");
}

}  // namespace
}  // namespace tidemark
