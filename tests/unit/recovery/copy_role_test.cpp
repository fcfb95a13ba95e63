#include "recovery/replication/copy_role.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

TEST(CopyRoleTest, PreferredBackupThatMayDelayCommitsDoesNotTakeOverAtOnce) {
  constexpr MonotonicTime kNow{1h};
  CopyRole role;
  role.observe_view(kNow, 1);
  role.become_current_backup(1);
  const auto is_taking_over = [&](Duration current_duration, bool is_commit_late) {
    const PrimaryObservation observation{
        .is_less_preferred = true, .current_duration = current_duration, .is_commit_late = is_commit_late};
    return role.find_takeover(kNow, observation).has_value();
  };
  EXPECT_TRUE(is_taking_over(1100ms, false));
  EXPECT_FALSE(is_taking_over(1100ms, true));
  EXPECT_TRUE(is_taking_over(5s, true));
}

TEST(CopyRoleTest, PreferredBackupWithASaturatedDiskReplacesOnlyALeavingPrimary) {
  constexpr MonotonicTime kNow{1h};
  CopyRole role;
  role.observe_view(kNow, 1);
  role.become_current_backup(1);
  PrimaryObservation observation{.is_less_preferred = true, .current_duration = 1min, .has_own_saturated_disk = true};
  EXPECT_FALSE(role.find_takeover(kNow, observation));
  observation.is_leaving = true;
  EXPECT_TRUE(role.find_takeover(kNow, observation));
}

TEST(CopyRoleTest, BackupWithAStalledAppendReplacesOnlyADeadPrimary) {
  constexpr MonotonicTime kContactTime{1h};
  CopyRole role;
  role.observe_view(kContactTime, 1);
  role.become_current_backup(1);
  const auto is_taking_over = [&](bool is_alive, Duration append_idle_duration) {
    const PrimaryObservation observation{.is_alive = is_alive, .append_idle_duration = append_idle_duration};
    return role.find_takeover(kContactTime + 8s, observation).has_value();
  };
  EXPECT_FALSE(is_taking_over(true, 0s));
  EXPECT_FALSE(is_taking_over(true, 1s));
  EXPECT_TRUE(is_taking_over(true, 5s));
  EXPECT_TRUE(is_taking_over(false, 0s));
}

}  // namespace
}  // namespace tidemark
