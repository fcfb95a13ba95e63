// Which directory a group's name selects, and the expiry after a restore.
#include "coordinator/archiving/archive_forks.h"

#include <gtest/gtest.h>

#include "archive/archive_location.h"
#include "coordinator/archiving/group_definition.h"

namespace tidemark::coordinator {
namespace {

class ArchiveForksTest : public testing::Test {
 protected:
  static constexpr uint64_t kGroupId = 0x1234'0000'0000;

  ArchiveForksTest() {
    groups_.definitions.emplace_back().set_id(kGroupId);
    groups_.definition_numbers[kGroupId] = 10;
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
    return fork.directory_id();
  }
  void add_definitions(uint64_t directory_id, uint64_t count) { groups_.definition_numbers.at(directory_id) += count; }
  uint64_t get_current_id() const { return archive::get_directory_id(*find_current_definition(groups_, kGroupId)); }

  ArchivedGroups groups_;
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
