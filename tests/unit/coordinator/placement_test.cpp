#include "coordinator/placement/placement.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "coordinator/placement/load_model.h"
#include "protocol/group_spec.h"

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

LoadModel create_model(const pb::GroupSpec& spec, size_t appliance_count, const StreamLoads& loads) {
  LoadModel model(make_appliances(appliance_count), loads);
  model.count_group(spec);
  return model;
}

std::vector<const pb::StreamSpec*> list_streams(const pb::GroupSpec& spec) {
  std::vector<const pb::StreamSpec*> streams;
  for (const pb::StreamSpec& stream : spec.streams()) streams.push_back(&stream);
  return streams;
}

std::vector<PlacementChange> plan_changes(const pb::GroupSpec& spec, size_t appliance_count, const StreamLoads& loads) {
  return create_model(spec, appliance_count, loads).plan_changes(list_streams(spec));
}

std::optional<PlacementChange> find_best_change(const pb::GroupSpec& spec, size_t appliance_count,
                                                const StreamLoads& loads) {
  const std::vector<PlacementChange> changes = plan_changes(spec, appliance_count, loads);
  return changes.empty() ? std::nullopt : std::optional(changes.front());
}

// Returns the number of changes.
size_t balance_group(pb::GroupSpec& spec, size_t appliance_count, const StreamLoads& loads) {
  size_t change_count = 0;
  while (change_count < 10'000) {
    const std::vector<PlacementChange> changes = plan_changes(spec, appliance_count, loads);
    if (changes.empty()) break;
    for (const PlacementChange& change : changes)
      change.apply(*spec.mutable_streams(static_cast<int>(change.stream_id) - 1));
    change_count += changes.size();
  }
  return change_count;
}

constexpr uint64_t kLargeCopyBytes = 100 * kGibibyte;

StreamLoads make_equal_loads(const pb::GroupSpec& spec, uint64_t bytes_per_second, uint64_t stored_bytes) {
  StreamLoads loads;
  for (const pb::StreamSpec& stream : spec.streams()) {
    loads[stream.id()].set_bytes_per_second(bytes_per_second);
    loads[stream.id()].set_stored_bytes(stored_bytes);
  }
  return loads;
}

// Stream i + 1 writes 100 MB/s divided by 1 + i / 2.
StreamLoads make_skewed_loads(size_t stream_count) {
  StreamLoads loads;
  for (size_t index = 0; index < stream_count; ++index)
    loads[index + 1].set_bytes_per_second(200'000'000 / (2 + index));
  return loads;
}

// Returns the ratio of the busiest appliance's rate to the mean, over the first `copy_count` copies of each stream.
double compute_imbalance(const pb::GroupSpec& spec, const StreamLoads& loads, int copy_count) {
  std::map<std::string, double> rates;
  double total_rate = 0;
  double maximum_rate = 0;
  for (const pb::StreamSpec& stream : spec.streams()) {
    const auto rate = static_cast<double>(loads.at(stream.id()).bytes_per_second());
    for (int index = 0; index < copy_count; ++index) {
      maximum_rate = std::max(maximum_rate, rates[stream.appliances(index)] += rate);
      total_rate += rate;
    }
  }
  return maximum_rate / total_rate * static_cast<double>(rates.size());
}

void set_backlogged(const pb::GroupSpec& spec, StreamLoads& loads, const std::string& appliance, bool is_backlogged) {
  for (const pb::StreamSpec& stream : spec.streams()) {
    loads[stream.id()].set_is_backlogged(is_backlogged && std::ranges::count(stream.appliances(), appliance) != 0);
  }
}

class LoadModelTest : public testing::Test {
 protected:
  Placement placement{make_appliances(8)};
  pb::GroupSpec spec = place_streams(placement, 40, 2);
  StreamLoads loads = make_skewed_loads(40);
};

TEST(PlacementTest, SplitsAHostOnlyWhenAppliancesOrTheirLinksWouldIdle) {
  EXPECT_EQ(choose_stream_count(15, 40, 8), 1);
  EXPECT_EQ(choose_stream_count(15, 3, 3), 1);
  EXPECT_EQ(choose_stream_count(15, 8, 8), 2);
  EXPECT_EQ(choose_stream_count(15, 3, 8), 6);
  EXPECT_EQ(choose_stream_count(2, 1, 8), 2);
}

TEST(PlacementTest, BoundsTheSizeOfAStream) {
  using Streams = std::vector<std::vector<size_t>>;
  EXPECT_EQ(divide_volumes({1, 1, 1, 1, 1}, 2, 10), (Streams{{0, 2, 4}, {1, 3}}));
  EXPECT_EQ(divide_volumes({1, 1, 64, 1}, 1, 10), (Streams{{2}, {0, 1, 3}}));
  EXPECT_EQ(divide_volumes({6, 6, 6}, 1, 10), (Streams{{0}, {1}, {2}}));
  EXPECT_THAT(divide_volumes(std::vector(60, uint64_t{1} << 40), 1, kMaximumStreamBytes),
              testing::AllOf(SizeIs(15), Each(SizeIs(4))));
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

// Returns the most copies that one appliance takes from a lost one.
size_t find_largest_takeover(const pb::GroupSpec& spec) {
  std::map<std::pair<std::string, std::string>, size_t> counts;
  size_t largest_count = 0;
  for (const pb::StreamSpec& stream : spec.streams()) {
    EXPECT_THAT(stream.appliances(), Each(testing::Ne(stream.standby())));
    for (const std::string& member : stream.appliances())
      largest_count = std::max(largest_count, ++counts[{member, get_member_standby(stream, member)}]);
  }
  return largest_count;
}

// Returns the number of changes.
size_t revise_standbys(pb::GroupSpec& spec, size_t appliance_count, const std::string& unsuitable_appliance = "") {
  StandbyPlanner planner(make_appliances(appliance_count));
  for (const pb::StreamSpec& stream : spec.streams()) planner.count_stream(stream, 1);
  size_t change_count = 0;
  for (pb::StreamSpec& stream : *spec.mutable_streams()) {
    const std::string standby =
        planner.choose_standby(stream, 1, [&](const std::string& name) { return name != unsuitable_appliance; });
    if (std::exchange(*stream.mutable_standby(), standby) != standby) ++change_count;
  }
  return change_count;
}

TEST_F(LoadModelTest, StandbysShareTheCopiesOfEachAppliance) {
  EXPECT_EQ(find_largest_takeover(spec), 2);  // Seven appliances share ten copies.
  EXPECT_LE(revise_standbys(spec, 8), 2);
  EXPECT_GT(revise_standbys(spec, 24), 0);
  EXPECT_EQ(revise_standbys(spec, 24), 0);
  revise_standbys(spec, 8, "recovery3");
  EXPECT_THAT(spec.streams(), Each(testing::Property(&pb::StreamSpec::standby, testing::Ne("recovery3"))));
}

// Returns the number of overrides.
size_t revise_overrides(pb::GroupSpec& spec, size_t appliance_count) {
  StandbyPlanner planner(make_appliances(appliance_count));
  for (const pb::StreamSpec& stream : spec.streams()) planner.count_overrides(stream, 1);
  size_t override_count = 0;
  for (pb::StreamSpec& stream : *spec.mutable_streams()) {
    *stream.mutable_standby_overrides() = planner.choose_overrides(stream, 1, [](const std::string&) { return true; });
    override_count += stream.standby_overrides_size();
  }
  return override_count;
}

// With one stream per pair of eight appliances, no single standby per stream gives each survivor one copy.
TEST(PlacementTest, OverridesGiveEachSurvivorOneOfSevenCopies) {
  Placement placement(make_appliances(8));
  pb::GroupSpec spec = place_streams(placement, 28, 2);
  ASSERT_GT(find_largest_takeover(spec), 1);
  revise_overrides(spec, 8);
  EXPECT_LE(revise_overrides(spec, 8), 14);
  EXPECT_EQ(find_largest_takeover(spec), 1);
  const std::string settled = spec.DebugString();
  revise_overrides(spec, 8);
  EXPECT_EQ(spec.DebugString(), settled);
}

TEST_F(LoadModelTest, BudgetAllowsOneLateApplianceOrLinkAndNoneUnderOverload) {
  LoadModel model = create_model(spec, 8, loads);
  const auto try_evict = [&](const std::string& backup, const std::string& primary) {
    if (!model.get_replacement_budget().allows_replacement(backup, primary)) return false;
    pb::GroupLoad::Limit limit;
    limit.set_appliance(backup);
    model.add_limit(limit);
    return true;
  };
  EXPECT_TRUE(try_evict("recovery1", "recovery0"));
  EXPECT_TRUE(try_evict("recovery1", "recovery2"));
  EXPECT_FALSE(try_evict("recovery3", "recovery2"));
  EXPECT_TRUE(try_evict("recovery0", "recovery1"));
  EXPECT_FALSE(try_evict("recovery3", "recovery0"));
  for (auto& [id, load] : loads) load.set_is_backlogged(true);
  model = create_model(spec, 8, loads);
  EXPECT_FALSE(try_evict("recovery1", "recovery0"));
}

TEST(PlacementTest, LeavesNothingToRebalance) {
  for (size_t appliance_count = 1; appliance_count <= 8; ++appliance_count) {
    for (size_t stream_count = 1; stream_count <= 40; ++stream_count) {
      Placement placement(make_appliances(appliance_count));
      const pb::GroupSpec spec = place_streams(placement, stream_count, 2);
      EXPECT_FALSE(find_best_change(spec, appliance_count, {}))
          << "appliance_count=" << appliance_count << " stream_count=" << stream_count;
    }
  }
}

TEST(PlacementTest, PastBurstMovesNoCopyOfEqualStreams) {
  constexpr uint64_t kRate = 30 * kMebibyte;
  Placement placement(make_appliances(4));
  const pb::GroupSpec spec = place_streams(placement, 4, 2);
  StreamLoads loads;
  for (const pb::StreamSpec& stream : spec.streams()) loads[stream.id()].set_bytes_per_second(kRate);
  pb::GroupLoad::Stream& busiest = loads.begin()->second;
  busiest.set_bytes_per_second(4 * kRate);
  EXPECT_TRUE(find_best_change(spec, 4, loads));

  busiest.set_burst_bytes_per_second(3 * kRate);
  EXPECT_FALSE(find_best_change(spec, 4, loads));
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

TEST_F(LoadModelTest, RebalancesIdleStreamsOntoANewApplianceAndThenStops) {
  Placement initial_placement(make_appliances(2));
  spec = place_streams(initial_placement, 6, 2);
  EXPECT_EQ(balance_group(spec, 3, {}), 4);
  EXPECT_THAT(count_copies(spec, 0), testing::AllOf(SizeIs(3), Each(Pair(testing::_, 2))));
}

TEST_F(LoadModelTest, MovesSeveralCopiesAtOnceAndFewerLargeOnes) {
  Placement initial_placement(make_appliances(2));
  spec = place_streams(initial_placement, 64, 2);
  EXPECT_THAT(plan_changes(spec, 8, {}), SizeIs(16));
  loads.clear();
  for (const pb::StreamSpec& stream : spec.streams()) loads[stream.id()].set_stored_bytes(100 * kGibibyte);
  EXPECT_THAT(plan_changes(spec, 8, loads), SizeIs(4));
  EXPECT_LE(balance_group(spec, 8, {}), 100);  // At least 96 are necessary.
}

TEST_F(LoadModelTest, MovesNoCopyToAnApplianceThatRebuildsOrLacksSpace) {
  ASSERT_THAT(plan_changes(spec, 9, {}), testing::Not(testing::IsEmpty()));
  LoadModel model = create_model(spec, 9, {});
  model.count_transfer(1, "recovery0", "recovery8", true);
  EXPECT_THAT(model.plan_changes(list_streams(spec)), testing::IsEmpty());
  model = create_model(spec, 9, {});
  model.set_disk_capacity("recovery8", 0, 0);
  EXPECT_THAT(model.plan_changes(list_streams(spec)), testing::IsEmpty());
}

TEST_F(LoadModelTest, SpreadsOneBusyGroupAmongManyOverAddedAppliances) {
  Placement initial_placement(make_appliances(8));
  spec = place_streams(initial_placement, 64 + 499, 2);
  for (const pb::StreamSpec& stream : spec.streams())
    loads[stream.id()].set_bytes_per_second(uint64_t{300'000} * 8192 / (stream.id() <= 64 ? 64 : 499));
  EXPECT_LE(balance_group(spec, 16, loads), spec.streams_size());
  EXPECT_LT(compute_imbalance(spec, loads, 2), 1.1);  // One busy stream is 6% of an appliance.
  EXPECT_LT(compute_imbalance(spec, loads, 1), 1.15);
}

TEST_F(LoadModelTest, EvensOutSkewedRatesWithFewChanges) {
  ASSERT_GT(compute_imbalance(spec, loads, 2), 1.2);
  EXPECT_LE(balance_group(spec, 8, loads), 20);
  EXPECT_LT(compute_imbalance(spec, loads, 2), 1.07);
  EXPECT_LT(compute_imbalance(spec, loads, 1), 1.25);
}

TEST_F(LoadModelTest, NoiseInTheRatesStopsCausingChanges) {
  const auto balance_with_noise = [&](uint64_t round) {
    StreamLoads noisy_loads = loads;
    for (auto& [id, load] : noisy_loads)
      load.set_bytes_per_second(load.bytes_per_second() * (98 + id * round % 5) / 100);
    return balance_group(spec, 8, noisy_loads);
  };
  for (uint64_t round = 0; round < 10; ++round) balance_with_noise(round);
  for (uint64_t round = 10; round < 20; ++round) EXPECT_EQ(balance_with_noise(round), 0);
}

TEST_F(LoadModelTest, PrefersTheCopyThatStoresLess) {
  const StreamId stream_id = find_best_change(spec, 8, loads).value().stream_id;
  loads[stream_id].set_stored_bytes(100 * kGibibyte);
  EXPECT_NE(find_best_change(spec, 8, loads).value().stream_id, stream_id);
}

TEST_F(LoadModelTest, LeavesIdleCopiesBesideOneBusyStream) {
  EXPECT_FALSE(find_best_change(spec, 8, make_skewed_loads(1)));
}

TEST_F(LoadModelTest, TakesAPrimaryFromABackloggedApplianceAndDoesNotReturnIt) {
  loads = make_equal_loads(spec, 20'000'000, kLargeCopyBytes);
  pb::StreamSpec& stream = *spec.mutable_streams(0);
  EXPECT_FALSE(create_model(spec, 8, loads).find_relief({&stream}));
  loads[stream.id()].set_is_backlogged(true);
  EXPECT_FALSE(create_model(spec, 8, loads).find_relief({&stream}));
  set_backlogged(spec, loads, stream.appliances(0), true);
  pb::GroupLoad::Limit limit;
  limit.set_appliance(stream.appliances(0));
  limit.set_bytes_per_second(create_model(spec, 8, loads).get_primary_traffic(limit.appliance()));
  create_model(spec, 8, loads).find_relief({&stream}).value().apply(stream);
  EXPECT_EQ(stream.appliances(1), limit.appliance());
  for (const bool is_backlogged : {true, false}) {
    set_backlogged(spec, loads, limit.appliance(), is_backlogged);
    LoadModel model = create_model(spec, 8, loads);
    EXPECT_EQ(LoadModel(model).plan_changes({&stream}).empty(), is_backlogged);
    model.add_limit(limit);
    EXPECT_FALSE(!model.plan_changes({&stream}).empty() || model.find_relief({&stream}));
  }
  // If the backlog continues, the former primary was not its cause.
  loads[stream.id()].set_is_backlogged(true);
  LoadModel model = create_model(spec, 8, loads);
  model.add_limit(limit);
  EXPECT_FALSE(model.find_relief({&stream}));
}

TEST_F(LoadModelTest, ChangesNothingWhileOnlyOneStreamIsBacklogged) {
  ASSERT_TRUE(find_best_change(spec, 8, loads));
  for (const pb::StreamSpec& stream : spec.streams()) {
    loads[stream.id()].set_is_backlogged(true);
    EXPECT_FALSE(find_best_change(spec, 8, loads));
    EXPECT_FALSE(create_model(spec, 8, loads).find_relief({&stream}, true));
    loads[stream.id()].set_is_backlogged(false);
  }
}

TEST_F(LoadModelTest, RelievesTheApplianceThatAllBackloggedStreamsShare) {
  std::vector<const pb::StreamSpec*> streams;
  for (const pb::StreamSpec& stream : spec.streams()) {
    streams.push_back(&stream);
    loads[stream.id()].set_is_backlogged(std::ranges::count(stream.appliances(), "recovery3") != 0);
  }
  EXPECT_EQ(create_model(spec, 8, loads).find_relief(streams).value().from_appliance, "recovery3");
}

TEST_F(LoadModelTest, RelievesAnApplianceWithHalfTheSpeedOfTheOthersUntilItKeepsUp) {
  // The others receive 10 streams and send 5.
  constexpr size_t kSlowCapacity = 7;
  const std::string slow_appliance = "recovery3";
  const auto count_traffic = [&] {
    return 2 * count_copies(spec, 0)[slow_appliance] + count_copies(spec, 1)[slow_appliance];
  };
  size_t move_count = 0;
  while (std::cmp_greater(count_traffic(), kSlowCapacity)) {
    loads = make_equal_loads(spec, 20'000'000, kLargeCopyBytes);
    set_backlogged(spec, loads, slow_appliance, true);
    const PlacementChange change = create_model(spec, 8, loads).find_relief(list_streams(spec), true).value();
    ASSERT_EQ(change.from_appliance, slow_appliance);
    change.apply(*std::ranges::find(*spec.mutable_streams(), change.stream_id, &pb::StreamSpec::id));
    if (change.is_move) ++move_count;
  }
  EXPECT_EQ(move_count, 3);
}

TEST(PlacementTest, SpreadsVolumesThatExceedEveryDiskButAvoidsAFullOne) {
  Placement placement(make_appliances(4));
  for (const uint64_t index : {0, 1, 2})
    placement.set_spare_bytes(fmt::format("recovery{}", index), (10 + index) * kGibibyte);
  placement.set_spare_bytes("recovery3", kMebibyte);
  pb::GroupSpec spec;
  for (int index = 0; index < 6; ++index) {
    pb::StreamSpec& stream = *spec.add_streams();
    stream.add_volumes()->add_sizes()->set_bytes(100 * kGibibyte);
    placement.add_copies(stream, 2);
  }
  EXPECT_THAT(count_copies(spec, 0), testing::AllOf(SizeIs(3), Each(Pair(testing::_, 2))));
}

TEST(PlacementTest, ReliefPutsNoTwoBusyStreamsOnOnePairOfASmallSite) {
  Placement placement(make_appliances(4));
  const pb::GroupSpec spec = place_streams(placement, 8, 2);
  size_t refused_count = 0;
  for (const pb::StreamSpec& stream : spec.streams()) {
    StreamLoads loads = make_equal_loads(spec, 50'000'000, kLargeCopyBytes);
    set_backlogged(spec, loads, stream.appliances(0), true);
    const bool is_reverse_pair_used = std::ranges::any_of(spec.streams(), [&](const pb::StreamSpec& other) {
      return other.appliances(0) == stream.appliances(1) && other.appliances(1) == stream.appliances(0);
    });
    EXPECT_NE(create_model(spec, 4, loads).find_relief({&stream}).has_value(), is_reverse_pair_used);
    if (is_reverse_pair_used) ++refused_count;
  }
  EXPECT_GT(refused_count, 0);
}

TEST_F(LoadModelTest, FindsNoReliefWhenEveryApplianceIsBacklogged) {
  for (auto& [id, load] : loads) load.set_is_backlogged(true);
  EXPECT_FALSE(create_model(spec, 8, loads).find_relief({&spec.streams(0)}));
}

TEST_F(LoadModelTest, MovesAThirdOfTheSmallCopiesOfABackloggedApplianceAtOnce) {
  loads = make_equal_loads(spec, 20'000'000, 500 * kMebibyte);
  set_backlogged(spec, loads, "recovery3", true);
  LoadModel model = create_model(spec, 8, loads);
  const std::vector<PlacementChange> changes = model.plan_relief(list_streams(spec), false);
  std::set<std::string> targets;
  for (const PlacementChange& change : changes) {
    EXPECT_TRUE(change.is_move);
    EXPECT_EQ(change.from_appliance, "recovery3");
    EXPECT_EQ(spec.streams(static_cast<int>(change.stream_id) - 1).appliances(1), "recovery3");
    targets.insert(change.to_appliance);
  }
  EXPECT_THAT(changes, SizeIs(3));
  EXPECT_THAT(targets, SizeIs(3));
  EXPECT_FALSE(model.find_relief(list_streams(spec), true));
}

TEST_F(LoadModelTest, BackloggedSiteMovesCopiesToAnEmptyApplianceAndStopsWhenItIsAboutEven) {
  loads = make_equal_loads(spec, 20'000'000, 500 * kMebibyte);
  for (auto& [id, load] : loads) load.set_is_backlogged(true);
  size_t move_count = 0;
  while (const auto change = create_model(spec, 9, loads).find_relief(list_streams(spec))) {
    ASSERT_EQ(change->to_appliance, "recovery8");
    ASSERT_LT(++move_count, 10);
    change->apply(*spec.mutable_streams(static_cast<int>(change->stream_id) - 1));
  }
  EXPECT_GE(move_count, 6);
}

TEST_F(LoadModelTest, RelievesEachOfThreeSlowAppliancesAndNoHealthyOne) {
  const std::set<std::string> slow_appliances{"recovery3", "recovery4", "recovery6"};
  loads = make_equal_loads(spec, 20'000'000, 500 * kMebibyte);
  for (const pb::StreamSpec& stream : spec.streams()) {
    loads[stream.id()].set_is_backlogged(
        std::ranges::any_of(stream.appliances(), [&](const auto& name) { return slow_appliances.contains(name); }));
  }
  LoadModel model = create_model(spec, 8, loads);
  std::set<std::string> sources;
  for (int round = 0; round < 5; ++round) {
    for (const PlacementChange& change : model.plan_relief(list_streams(spec), false)) {
      sources.insert(change.from_appliance);
      EXPECT_FALSE(slow_appliances.contains(change.to_appliance));
    }
  }
  EXPECT_EQ(sources, slow_appliances);
}

TEST_F(LoadModelTest, SaturationAtTheStartOfACatchUpRelievesNoAppliance) {
  loads = make_equal_loads(spec, 20'000'000, 500 * kMebibyte);
  for (const pb::StreamSpec& stream : spec.streams()) {
    loads[stream.id()].set_is_backlogged(true);
    if (stream.appliances(1) == "recovery3") loads[stream.id()].add_limiting_appliances("recovery3");
  }
  EXPECT_FALSE(create_model(spec, 8, loads).find_relief(list_streams(spec), true));
}

// Two streams of `appliance` have a backlog, and its other eight have none.
void set_limiting(const pb::GroupSpec& spec, StreamLoads& loads, const std::string& appliance) {
  int stream_count = 0;
  for (const pb::StreamSpec& stream : spec.streams()) {
    if (stream.appliances(1) != appliance || ++stream_count > 2) continue;
    loads[stream.id()].set_is_backlogged(true);
    loads[stream.id()].add_limiting_appliances(appliance);
  }
}

TEST_F(LoadModelTest, RelievesAnApplianceThatLimitsOnlyAFewStreams) {
  loads = make_equal_loads(spec, 20'000'000, 500 * kMebibyte);
  set_limiting(spec, loads, "recovery3");
  LoadModel model = create_model(spec, 8, loads);
  model.count_transfer(40, "recovery6", "recovery7", /*is_rebuild=*/false);
  EXPECT_THAT(model.plan_relief(list_streams(spec), false),
              testing::AllOf(SizeIs(2), Each(testing::Field(&PlacementChange::from_appliance, "recovery3"))));
}

TEST_F(LoadModelTest, UsualVariationOfTheRatesStartsNoBalancing) {
  loads = make_equal_loads(spec, 20'000'000, 0);
  loads[1].set_bytes_per_second(40'000'000);
  EXPECT_FALSE(create_model(spec, 8, loads).exceeds_tolerance());
  EXPECT_TRUE(create_model(spec, 9, loads).exceeds_tolerance());
}

pb::GroupLoad::Limit make_relief_limit(const std::string& appliance, double received_share) {
  pb::GroupLoad::Limit limit;
  limit.set_appliance(appliance);
  limit.set_bytes_per_second(1e9);
  limit.set_received_share(received_share);
  return limit;
}

TEST_F(LoadModelTest, QueueThatMovesBetweenAppliancesRelievesAQuarterOfThem) {
  loads = make_equal_loads(spec, 20'000'000, 500 * kMebibyte);
  set_limiting(spec, loads, "recovery3");
  LoadModel model = create_model(spec, 8, loads);
  model.add_limit(make_relief_limit("recovery0", 0.1));
  EXPECT_TRUE(model.find_relief(list_streams(spec)));
  model.add_limit(make_relief_limit("recovery1", 0.1));
  EXPECT_FALSE(model.find_relief(list_streams(spec)));
}

TEST_F(LoadModelTest, ReliefThatOverloadsItsReceiversIsUndone) {
  loads = make_equal_loads(spec, 20'000'000, 500 * kMebibyte);
  set_backlogged(spec, loads, "recovery3", true);
  const std::vector<PlacementChange> reliefs = create_model(spec, 8, loads).plan_relief(list_streams(spec), false);
  for (const PlacementChange& change : reliefs) {
    pb::StreamSpec& stream = *spec.mutable_streams(static_cast<int>(change.stream_id) - 1);
    const bool has_common_receiver = std::ranges::count(stream.appliances(), "recovery0") == 0;
    PlacementChange{change.stream_id, "recovery3", has_common_receiver ? "recovery0" : change.to_appliance, true}.apply(
        stream);
  }
  for (const pb::StreamSpec& stream : spec.streams())
    loads[stream.id()].set_is_backlogged(std::ranges::count(stream.appliances(), "recovery3") == 0);
  LoadModel model = create_model(spec, 8, loads);
  model.add_limit(make_relief_limit("recovery3", 7.0 / 80));
  EXPECT_EQ(model.find_relief(list_streams(spec), false, {"recovery0"}).value().to_appliance, "recovery3");
}

TEST_F(LoadModelTest, ShrinkingBacklogMovesCopiesOnlyToAppliancesThatHaveShownRoom) {
  loads = make_equal_loads(spec, 20'000'000, 500 * kMebibyte);
  set_backlogged(spec, loads, "recovery3", true);
  const auto moves_copy = [&](double slow_committed_rate, double other_peak_rate) {
    CapacityMeter meter;
    for (const double other_rate : {other_peak_rate, 200e6, 200e6}) {
      std::map<std::string, Throughput> throughputs;
      for (const std::string& name : make_appliances(8))
        throughputs[name] = {.committed = name == "recovery3" ? slow_committed_rate : other_rate, .written = 200e6};
      meter.add_sample(throughputs, {});
    }
    LoadModel model = create_model(spec, 8, loads);
    model.set_observed_capacities(meter);
    return model.find_relief(list_streams(spec)).value_or(PlacementChange()).is_move;
  };
  EXPECT_FALSE(moves_copy(215e6, 215e6));
  EXPECT_TRUE(moves_copy(215e6, 300e6));
  EXPECT_TRUE(moves_copy(190e6, 200e6));
}

TEST_F(LoadModelTest, BusiestApplianceReturnsACopyToARelievedOneBeforeItOverloadsAThird) {
  Placement small_placement(make_appliances(8));
  spec = place_streams(small_placement, 28, 2);
  loads = make_equal_loads(spec, 20'000'000, 500 * kMebibyte);
  pb::StreamSpec& moved = *std::ranges::find_if(*spec.mutable_streams(), [](const pb::StreamSpec& stream) {
    return stream.appliances(1) == "recovery3" && stream.appliances(0) != "recovery0";
  });
  moved.set_appliances(1, "recovery0");
  set_backlogged(spec, loads, "recovery0", true);
  LoadModel model = create_model(spec, 8, loads);
  model.add_limit(make_relief_limit("recovery3", 6.0 / 56));
  EXPECT_EQ(model.find_relief(list_streams(spec)).value().to_appliance, "recovery3");
}

TEST_F(LoadModelTest, RelievedApplianceThatHasLostItsCopiesGetsCopiesUpToItsLimit) {
  loads = make_equal_loads(spec, 20'000'000, 0);
  for (std::vector<PlacementChange> changes(1); !changes.empty();) {
    LoadModel model = create_model(spec, 9, loads);
    model.add_limit(make_relief_limit("recovery8", 5.5 / 80));
    changes = model.plan_changes(list_streams(spec));
    for (const PlacementChange& change : changes)
      change.apply(*spec.mutable_streams(static_cast<int>(change.stream_id) - 1));
  }
  EXPECT_EQ(count_copies(spec, 0)["recovery8"] + count_copies(spec, 1)["recovery8"], 5);
}

TEST_F(LoadModelTest, ReliefsOfMostAppliancesLeaveThreeQuartersSuitableForReplacements) {
  LoadModel model = create_model(spec, 8, make_equal_loads(spec, 20'000'000, 0));
  for (int index = 0; index < 6; ++index)
    model.add_limit(make_relief_limit(fmt::format("recovery{}", index), 0.1 + index * 0.001));
  for (int index = 0; index < 8; ++index) EXPECT_EQ(model.is_suitable(fmt::format("recovery{}", index), 0), index >= 2);
}

TEST_F(LoadModelTest, OnlyAnApplianceWithoutACopyHasSpareSpaceForAReplacement) {
  LoadModel model = create_model(spec, 8, loads);
  const pb::StreamSpec& stream = spec.streams(0);
  EXPECT_TRUE(model.has_spare_space_for(stream));
  for (const std::string& name : make_appliances(8)) {
    if (std::ranges::count(stream.appliances(), name) == 0) model.set_disk_capacity(name, 0, kGibibyte);
  }
  EXPECT_FALSE(model.has_spare_space_for(stream));
}

CopySize get_empty_size(const std::string& /*appliance*/) { return {}; }

TEST_F(LoadModelTest, ReplacesACopyByItsStandbyUnlessThatLacksSpace) {
  for (const pb::StreamSpec& stream : spec.streams()) {
    const bool has_space = stream.id() % 2 == 0;
    LoadModel model = create_model(spec, 8, loads);
    if (!has_space) model.set_disk_capacity(stream.standby(), 0, 0);
    pb::StreamSpec repaired = stream;
    model.add_copies(repaired, 3, get_empty_size, stream.standby());
    EXPECT_EQ(repaired.appliances(2) == stream.standby(), has_space);
    EXPECT_EQ(repaired.standby().empty(), has_space);
  }
}

TEST_F(LoadModelTest, AvoidsASlowApplianceForAReplacement) {
  const auto find_replacement = [&](const std::string& slow_appliance) {
    pb::GroupLoad::Limit limit;
    limit.set_appliance(slow_appliance);
    LoadModel model = create_model(spec, 8, {});
    model.add_limit(limit);
    pb::StreamSpec stream = spec.streams(0);
    model.add_copies(stream, 3, get_empty_size);
    return stream.appliances(2);
  };
  const std::string first_choice = find_replacement("");
  EXPECT_NE(find_replacement(first_choice), first_choice);
}

TEST_F(LoadModelTest, GivesAReplacementToTheLeastLoadedAppliance) {
  Placement small_placement(make_appliances(3));
  spec = place_streams(small_placement, 4, 1);
  loads.clear();
  loads[2].set_bytes_per_second(50'000'000);
  pb::StreamSpec stream = spec.streams(2);
  create_model(spec, 3, loads).add_copies(stream, 2, get_empty_size);
  // It has two idle copies, and recovery1 has one busy copy.
  EXPECT_THAT(stream.appliances(), testing::ElementsAre("recovery2", "recovery0"));
}

}  // namespace
}  // namespace tidemark::coordinator
