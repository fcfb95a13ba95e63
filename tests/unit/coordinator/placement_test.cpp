#include "coordinator/placement.h"

#include <gmock/gmock.h>

#include <algorithm>

namespace tidemark::coordinator {
namespace {

using testing::Each;
using testing::Pair;
using testing::SizeIs;

std::set<std::string> make_appliances(size_t appliance_count) {
  std::set<std::string> names;
  for (size_t index = 0; index < appliance_count; ++index) names.insert(fmt::format("recovery{}", index));
  return names;
}

pb::GroupSpec place_streams(Placement& placement, size_t stream_count, size_t copy_count) {
  pb::GroupSpec spec;
  for (size_t index = 0; index < stream_count; ++index) {
    pb::StreamSpec& stream = *spec.add_streams();
    stream.set_id(index + 1);
    placement.add_copies(stream, copy_count);
  }
  return spec;
}

std::map<std::string, size_t> count_copies(const pb::GroupSpec& spec, int copy_index) {
  std::map<std::string, size_t> counts;
  for (const pb::StreamSpec& stream : spec.streams()) ++counts[stream.appliances(copy_index)];
  return counts;
}

TEST(PlacementTest, SplitsAHostOnlyWhenAppliancesOutnumberHosts) {
  EXPECT_EQ(choose_stream_count(15, 40, 8), 1);
  EXPECT_EQ(choose_stream_count(15, 8, 8), 1);
  EXPECT_EQ(choose_stream_count(15, 3, 8), 6);
  EXPECT_EQ(choose_stream_count(2, 1, 8), 2);
}

TEST(PlacementTest, BalancesPrimariesAndBackups) {
  Placement placement(make_appliances(8));
  const pb::GroupSpec spec = place_streams(placement, 40, 2);
  for (const int copy_index : {0, 1}) {
    EXPECT_THAT(count_copies(spec, copy_index), testing::AllOf(SizeIs(8), Each(Pair(testing::_, 5))));
  }
  for (const pb::StreamSpec& stream : spec.streams()) EXPECT_NE(stream.appliances(0), stream.appliances(1));
}

TEST(PlacementTest, SpreadsTheBackupsOfAPrimary) {
  Placement placement(make_appliances(8));
  const pb::GroupSpec spec = place_streams(placement, 40, 2);
  std::set<std::pair<std::string, std::string>> pairs;
  for (const pb::StreamSpec& stream : spec.streams()) pairs.emplace(stream.appliances(0), stream.appliances(1));
  EXPECT_GE(pairs.size(), 36);
}

TEST(PlacementTest, LeavesNothingToRebalance) {
  for (size_t appliance_count = 1; appliance_count <= 8; ++appliance_count) {
    for (size_t stream_count = 1; stream_count <= 40; ++stream_count) {
      Placement placement(make_appliances(appliance_count));
      const pb::GroupSpec spec = place_streams(placement, stream_count, 2);
      std::vector<const pb::StreamSpec*> streams;
      for (const pb::StreamSpec& stream : spec.streams()) streams.push_back(&stream);
      EXPECT_FALSE(placement.find_rebalancing_move(streams))
          << "appliance_count=" << appliance_count << " stream_count=" << stream_count;
    }
  }
}

TEST(PlacementTest, SpreadsGroupsOfOneStream) {
  pb::GroupSpec site;
  for (int group_index = 0; group_index < 16; ++group_index) {
    Placement placement(make_appliances(4));
    placement.count_other_group(site);
    site.MergeFrom(place_streams(placement, 1, 2));
  }
  for (const int copy_index : {0, 1}) {
    EXPECT_THAT(count_copies(site, copy_index), testing::AllOf(SizeIs(4), Each(Pair(testing::_, 4))));
  }
}

TEST(PlacementTest, LimitsCopiesToTheApplianceCount) {
  Placement placement(make_appliances(2));
  EXPECT_EQ(place_streams(placement, 1, 3).streams(0).appliances_size(), 2);
}

TEST(PlacementTest, RebalancesOntoANewApplianceAndThenStops) {
  Placement initial_placement(make_appliances(2));
  pb::GroupSpec spec = place_streams(initial_placement, 6, 2);
  size_t move_count = 0;
  for (; move_count < 100; ++move_count) {
    Placement placement(make_appliances(3));
    placement.count_own_group(spec);
    std::vector<const pb::StreamSpec*> streams;
    for (const pb::StreamSpec& stream : spec.streams()) streams.push_back(&stream);
    const std::optional<CopyMove> move = placement.find_rebalancing_move(streams);
    if (!move) break;
    std::ranges::replace(*spec.mutable_streams(static_cast<int>(move->stream_id) - 1)->mutable_appliances(),
                         move->from_appliance, move->to_appliance);
  }
  EXPECT_EQ(move_count, 4);
  EXPECT_THAT(count_copies(spec, 0), testing::AllOf(SizeIs(3), Each(Pair(testing::_, 2))));
}

}  // namespace
}  // namespace tidemark::coordinator
