// Which directory a group's name selects, and the expiry after a restore.
#include "coordinator/archiving/archive_forks.h"

#include <gtest/gtest.h>

#include "archive/archive_location.h"
#include "control/store/keys.h"
#include "coordinator/archiving/group_definition.h"

namespace tidemark::coordinator {
namespace {

class ArchiveForksTest : public testing::Test {
 protected:
  static constexpr uint64_t kGroupId = 0x1234'0000'0000;

  ArchiveForksTest() {
    groups_.definitions.emplace_back().set_id(kGroupId);
    groups_.definition_numbers[kGroupId] = 10;
    groups_.definition_times[kGroupId] = now_;
  }

  // Returns the new directory's identifier. Later forks get lower ones.
  uint64_t add_fork() {
    pb::ArchiveLocation own;
    own.set_group_id(kGroupId);
    const pb::ArchiveFork fork = build_fork(own, groups_, 1000 - 2 * groups_.definitions.size());
    pb::ArchivedGroup& definition = groups_.definitions.emplace_back();
    definition.set_id(kGroupId);
    *definition.mutable_fork() = fork;
    groups_.definition_numbers[fork.directory_id()] = 1;
    groups_.definition_times[fork.directory_id()] = now_;
    return fork.directory_id();
  }
  void add_definitions(uint64_t directory_id, uint64_t count) {
    groups_.definition_numbers.at(directory_id) += count;
    groups_.definition_times.at(directory_id) = now_;
  }
  bool is_ambiguous(const std::string& selector = "") const {
    return !check_selection_is_unambiguous(groups_, selector);
  }
  uint64_t get_current_id() const { return archive::get_directory_id(*find_current_definition(groups_, kGroupId)); }

  ArchivedGroups groups_;
  WallTime now_;
};

TEST_F(ArchiveForksTest, ForkReplacesItsParentDespiteOneLateDefinition) {
  const uint64_t restored_id = add_fork();
  add_definitions(kGroupId, 1);
  EXPECT_EQ(get_current_id(), restored_id);
  add_definitions(kGroupId, 1);
  EXPECT_EQ(get_current_id(), kGroupId);
}

TEST_F(ArchiveForksTest, RestoreDuringADrillReplacesProduction) {
  const uint64_t drill_id = add_fork();
  add_definitions(kGroupId, 5);
  const uint64_t restored_id = add_fork();
  add_definitions(drill_id, 5);
  EXPECT_EQ(get_current_id(), restored_id);
}

TEST_F(ArchiveForksTest, DrillAfterARestoreReplacesNothing) {
  const uint64_t restored_id = add_fork();
  add_fork();
  add_definitions(restored_id, 5);
  EXPECT_EQ(get_current_id(), restored_id);
  groups_.definitions.erase(groups_.definitions.begin());
  EXPECT_EQ(get_current_id(), restored_id);
}

TEST_F(ArchiveForksTest, NameIsAmbiguousWhileAnIgnoredForkIsWrittenLast) {
  const uint64_t fork_id = add_fork();
  add_definitions(kGroupId, 5);
  now_ += 4s;
  add_definitions(fork_id, 1);
  EXPECT_FALSE(is_ambiguous());
  now_ += 1min;
  add_definitions(fork_id, 15);
  EXPECT_TRUE(is_ambiguous());
  EXPECT_FALSE(is_ambiguous(format_id(fork_id)));
  EXPECT_FALSE(is_ambiguous(format_id(kGroupId)));
  add_definitions(kGroupId, 1);
  EXPECT_FALSE(is_ambiguous());
}

TEST_F(ArchiveForksTest, NameIsAmbiguousOnceTheParentOfAnExactCloneIsWritten) {
  const uint64_t fork_id = add_fork();
  for (pb::ArchivedGroup& definition : groups_.definitions) {
    definition.add_machine_ids("machine");
    definition.add_data_directory_ids(1);
  }
  EXPECT_FALSE(is_ambiguous());
  add_definitions(kGroupId, 5);
  EXPECT_TRUE(is_ambiguous());
  pb::ArchiveLocation own;
  own.set_group_id(kGroupId);
  EXPECT_EQ(find_conflicting_directory(groups_, own), fork_id);

  groups_.definitions.back().set_machine_ids(0, "other");
  EXPECT_FALSE(is_ambiguous());
  groups_.definitions.back().set_machine_ids(0, "machine");
  groups_.definitions.back().set_data_directory_ids(0, 2);
  EXPECT_FALSE(is_ambiguous());
  EXPECT_EQ(find_conflicting_directory(groups_, own), std::nullopt);
}

TEST_F(ArchiveForksTest, CopyOfARestoredArchiveIsUnambiguous) {
  add_fork();
  groups_.definition_times.at(kGroupId) += 1h;
  EXPECT_FALSE(is_ambiguous());
}

TEST_F(ArchiveForksTest, ParentThatIsCreatedAgainMakesTheNameAmbiguous) {
  add_fork();
  groups_.definition_numbers.at(kGroupId) = 0;
  now_ += 1h;
  add_definitions(kGroupId, 1);
  EXPECT_TRUE(is_ambiguous());
}

TEST_F(ArchiveForksTest, SwitchoverDuringADrillLeavesTheNameUnambiguous) {
  constexpr uint64_t kReverseId = 0x5678'0000'0000;
  const uint64_t drill_id = add_fork();
  add_definitions(kGroupId, 5);
  groups_.definitions.emplace_back().set_id(kReverseId);
  groups_.definition_numbers[kReverseId] = 1;
  for (pb::ArchivedGroup& definition : groups_.definitions) definition.set_pairing_id(1);
  now_ += 1h;
  groups_.definition_times[kReverseId] = now_;
  add_definitions(drill_id, 900);
  EXPECT_FALSE(is_ambiguous());
  groups_.definitions.back().set_paired_directory_id(drill_id);
  EXPECT_TRUE(is_ambiguous());
}

TEST(SnapshotPointsTest, ExpiryContinuesAfterTheElapsedTimeHasMovedBack) {
  pb::GroupSettings settings;
  settings.set_retention_us(Duration(10s).count());
  pb::ArchivedGroup definition;
  update_snapshot_points(definition, settings, {{1, 1}}, kMaximumGsn, 1000s);
  for (uint64_t seconds = 0; seconds <= 30; ++seconds)
    update_snapshot_points(definition, settings, {{2, 1 + seconds}}, kMaximumGsn, std::chrono::seconds(seconds));
  EXPECT_GE(from_proto(definition.floor().gsn()), (Gsn{2, 10}));
}

}  // namespace
}  // namespace tidemark::coordinator
