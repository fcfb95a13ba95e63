#include <gtest/gtest.h>

#include "splitter/volume_state/volume_state_store.h"
#include "support/simulated_runtime.h"

namespace tidemark::splitter {
namespace {

constexpr uint64_t kMarkedVolumeBytes = 1024 * kGibibyte;

// Writers that scatter marks over a large volume.
struct MarkingVolume {
  explicit MarkingVolume(uint64_t seed) : world(seed), disk(seed) {
    pb::VolumeState state;
    state.mutable_group()->set_name("group0");
    state.set_size_bytes(kMarkedVolumeBytes);
    store.reset(state);
    store.get_intents().unmark_all();
    EXPECT_TRUE(world.scheduler.run_until_complete(store.persist_state()));
  }

  Task<> admit_writes(size_t write_count, Duration maximum_pause) {
    for (size_t index = 0; index < write_count; ++index) {
      const Extent extent{round_down(runtime.generate_random() % kMarkedVolumeBytes, kBlockBytes), kBlockBytes};
      Status status;
      while (status && store.prepare_write(extent, /*is_zeros=*/false) != WriteReadiness::kReady) {
        status = co_await store.wait_for_readiness();
      }
      if (status) admitted_extents.add(extent);
      co_await sleep_for(runtime, world.scheduler.get_random().draw_duration(1us, maximum_pause));
    }
  }

  SimulatedWorld world;
  MemoryFileSystem disk;
  SimulatedRuntime runtime{world, disk};
  VolumeStateStore store{runtime, "/state", std::make_shared<IntentPolicy>()};
  ExtentSet admitted_extents;
  TaskScope writers;
};

TEST(MarkAppendTest, PowerLossKeepsTheMarkOfEveryAdmittedWrite) {
  for (uint64_t seed = 1; seed <= 600; ++seed) {
    MarkingVolume volume(seed);
    const double error_probability = seed % 2 == 0 ? 0.02 : 0;
    volume.disk.set_faults({.write_error_probability = error_probability, .sync_error_probability = error_probability});
    for (int count = 0; count < 16; ++count) volume.writers.spawn(volume.admit_writes(1000, 300us));
    ASSERT_TRUE(volume.world.scheduler.run_until(
        [&] { return volume.admitted_extents.get_total_bytes() >= seed / 2 * kBlockBytes; }));
    if (seed % 3 == 0) std::ignore = volume.world.scheduler.run_until_complete(volume.store.persist_state());
    volume.runtime.kill();
    volume.disk.lose_power(PowerLossMode::kDropAll);
    volume.disk.set_faults({});

    LoadedState loaded = StateFile(volume.disk, "/state").load().value();
    WriteIntents intents(std::make_shared<IntentPolicy>());
    intents.load(loaded.state.value(), std::move(loaded.sectors));
    volume.admitted_extents.remove(intents.get_marked_extents());
    ASSERT_TRUE(volume.admitted_extents.is_empty()) << "seed=" << seed;
  }
}

TEST(MarkAppendTest, WritesOfOneTurnShareOneSector) {
  MarkingVolume volume(1);
  volume.world.scheduler.run_until_complete(volume.admit_writes(1, 1us));
  const uint64_t initial_bytes = volume.disk.get_written_bytes_total();
  for (int count = 0; count < 32; ++count) volume.writers.spawn(volume.admit_writes(1, 1us));
  volume.world.scheduler.run_until_complete(volume.writers.wait_until_empty());
  EXPECT_EQ(volume.admitted_extents.get_total_bytes(), 33 * kBlockBytes);
  EXPECT_EQ(volume.disk.get_written_bytes_total() - initial_bytes, sizeof(ExtentSector));
}

class SectorAppendTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(file.store({}, {}) && file.store({}, create_sectors(1))); }
  static std::vector<IndexedSector> create_sectors(uint32_t entry_count) { return {{0, {.entry_count = entry_count}}}; }

  MemoryFileSystem disk;
  StateFile file{disk, "/state"};
};

TEST_F(SectorAppendTest, LateAppendDoesNotReplaceANewerVersion) {
  ASSERT_TRUE(file.append_sectors(create_sectors(3)) && file.append_sectors(create_sectors(2)));
  EXPECT_EQ(StateFile(disk, "/state").load().value().sectors.at(0).content.entry_count, 3U);
}

TEST_F(SectorAppendTest, LateAppendFailsIfTheNewerVersionWasNotSynced) {
  disk.set_faults({.sync_error_probability = 1});
  ASSERT_FALSE(file.append_sectors(create_sectors(3)));
  disk.set_faults({});
  EXPECT_FALSE(file.append_sectors(create_sectors(2)));
  EXPECT_TRUE(file.store({}, create_sectors(4)) && file.append_sectors(create_sectors(5)));
}

}  // namespace
}  // namespace tidemark::splitter
