#include "coordinator/archiving/group_definition.h"

#include <gtest/gtest.h>

#include "coordinator/archiving/defined_volumes.h"
#include "protocol/group_spec.h"

namespace tidemark::coordinator {
namespace {

// Runs for 10 hours, with one point per minute.
pb::ArchivedGroup build_definition(Gsn archived_gsn) {
  pb::GroupSettings settings;
  settings.set_retention_us(Duration(20min).count());
  settings.mutable_archive()->set_retention_us(Duration(4h).count());
  pb::ArchivedGroup definition;
  for (uint64_t minute = 10; minute <= 600; ++minute) {
    update_snapshot_points(definition, settings, {{1, minute}}, archived_gsn, minute * 1min);
  }
  return definition;
}

TEST(GroupDefinitionTest, KeepsOnePointPerHourBelowTheFloor) {
  const pb::ArchivedGroup definition = build_definition(kMaximumGsn);
  std::vector<uint64_t> minutes;
  for (const auto& point : definition.snapshot_points()) minutes.push_back(point.point().gsn().index());
  EXPECT_EQ(minutes, (std::vector<uint64_t>{360, 420, 480, 540, 580, 590, 600}));
  EXPECT_EQ(definition.floor().gsn().index(), 580);
}

TEST(GroupDefinitionTest, FloorDoesNotPassTheNewestArchivedPoint) {
  EXPECT_EQ(build_definition({1, 125}).floor().gsn().index(), 120);
}

TEST(GroupDefinitionTest, FloorReachesAnInsertedPoint) {
  pb::ArchivedGroup definition = build_definition({1, 125});
  const int point_count = definition.snapshot_points_size();
  for (const uint64_t minute : {125, 125, 120}) insert_snapshot_point(definition, {{1, minute}}, 600min);
  EXPECT_EQ(definition.snapshot_points_size(), point_count + 1);
  EXPECT_TRUE(std::ranges::is_sorted(definition.snapshot_points(), {},
                                     [](const auto& point) { return point.point().gsn().index(); }));
  pb::GroupSettings settings;
  settings.set_retention_us(Duration(20min).count());
  update_snapshot_points(definition, settings, {{1, 600}}, {1, 125}, 600min);
  EXPECT_EQ(definition.floor().gsn().index(), 125);
}

TEST(GroupDefinitionTest, PointBeforeAGapOutlastsTheArchiveRetention) {
  pb::ArchivedGroup definition = build_definition({1, 125});
  const pb::GroupSettings settings;
  const Duration elapsed = 1000 * 24h;
  keep_points_before_gap(definition, {{{1, 125}}}, elapsed);
  update_snapshot_points(definition, settings, {{1, 600}}, kMaximumGsn, elapsed);
  EXPECT_EQ(list_retained_gsns(definition), (std::set<Gsn>{{1, 125}}));
  EXPECT_EQ(get_window_start(definition).gsn, (Gsn{1, 125}));
  keep_points_before_gap(definition, {{{1, 126}}}, elapsed);
  update_snapshot_points(definition, settings, {{1, 600}}, kMaximumGsn, elapsed);
  EXPECT_EQ(list_retained_gsns(definition), (std::set<Gsn>{{1, 125}}));
  keep_points_before_gap(definition, {}, elapsed);
  update_snapshot_points(definition, settings, {{1, 600}}, kMaximumGsn, elapsed);
  EXPECT_TRUE(list_retained_gsns(definition).empty());
}

TEST(GroupDefinitionTest, ImportedVolumeKeepsItsSizesFromBeforeTheLayouts) {
  pb::ArchivedGroup definition;
  pb::VolumeSpec& volume = *definition.mutable_spec()->add_streams()->add_volumes();
  volume.add_sizes()->set_bytes(1);
  volume.add_sizes()->set_bytes(2);
  *volume.mutable_sizes(1)->mutable_after() = to_proto(Gsn{1, 10});
  pb::ArchivedGroup::Layout& layout = *definition.add_layouts();
  *layout.mutable_after_gsn() = to_proto(Gsn{2, 0});
  *layout.mutable_last_gsn() = to_proto(Gsn{2, 10});
  layout.add_volumes()->set_size_bytes(2);
  const pb::VolumeSpec imported = build_spec_with_layouts(definition).streams(0).volumes(0);
  EXPECT_EQ(get_volume_size(imported, {1, 10}), 1);
  EXPECT_EQ(get_volume_size(imported, {1, 11}), 2);
}

}  // namespace
}  // namespace tidemark::coordinator
