// The batches and local syncs of a synchronous stream under a steady load.
#include <gtest/gtest.h>

#include "splitter_fixture.h"

namespace tidemark::splitter {
namespace {

class SynchronousPacingTest : public SplitterTest {
 protected:
  static constexpr size_t kWriteCount = 2000;
  static constexpr Duration kWriteInterval = 500us;

  void SetUp() override {
    SplitterTest::SetUp();
    set_mode(pb::MODE_SYNC);
    write_block(0, 1);
  }

  // Each block is written once. Returns the latency of the last write.
  Duration run_steady_load() {
    for (uint64_t index = 0; index + 1 < kWriteCount; ++index) {
      start_write(index * kBlock, 2);
      world.scheduler.run_for(kWriteInterval);
    }
    const Duration start_time = world.scheduler.get_time();
    write_block((kWriteCount - 1) * kBlock, 2);
    return world.scheduler.get_time() - start_time;
  }
};

TEST_F(SynchronousPacingTest, LongLinkCarriesAboutSixteenBatchesPerRoundTrip) {
  const size_t initial_count = site.copy.batches.size();
  const Duration latency = run_steady_load();
  const auto round_trip_count = static_cast<size_t>(kWriteCount * kWriteInterval / site.link_round_trip);
  EXPECT_LE(site.copy.batches.size() - initial_count, 17 * round_trip_count);
  EXPECT_GE(latency, site.link_round_trip);
  EXPECT_LT(latency, site.link_round_trip * 9 / 8);
}

TEST_F(SynchronousPacingTest, WritesShareLocalSyncsAndAreDurableWhenAcknowledged) {
  const uint64_t initial_count = disk.get_mutation_count();
  run_steady_load();
  const uint64_t sync_count = disk.get_mutation_count() - initial_count - kWriteCount;
  EXPECT_LT(sync_count, kWriteCount / 10);
  kill_splitter();
  disk.lose_power(PowerLossMode::kDropAll);
  for (uint64_t index = 0; index < kWriteCount; ++index) ASSERT_EQ(read_production_byte(index * kBlock), 2);
}

TEST_F(SynchronousPacingTest, WriteWaitsForItsDelayedSyncWhenTheLinkBecomesShorter) {
  site.link_round_trip = 1ms;
  const PendingWrite first_write = start_write(kBlock, 2);
  world.scheduler.run_for(500us);
  write_block(2 * kBlock, 3);
  ASSERT_TRUE(wait_for_write(first_write));
  kill_splitter();
  disk.lose_power(PowerLossMode::kDropAll);
  EXPECT_EQ(read_production_byte(kBlock), 2);
  EXPECT_EQ(read_production_byte(2 * kBlock), 3);
}

}  // namespace
}  // namespace tidemark::splitter
