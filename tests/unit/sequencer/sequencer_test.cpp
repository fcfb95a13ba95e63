#include "sequencer/sequencer.h"

#include <gtest/gtest.h>

#include "support/simulated_runtime.h"

namespace tidemark {
namespace {

class SequencerTest : public testing::Test {
 protected:
  Task<> wait_once() { activity = co_await sequencer->wait_for_activity({3, 0}, 1s); }

  Task<> run_idle_writer(Duration hold) {
    for (Gsn gsn{3, 0};;) {
      const std::optional<Gsn> required_gsn = co_await sequencer->wait_for_activity(gsn, hold);
      if (required_gsn && *required_gsn <= gsn) continue;
      gsn = from_proto(sequencer->grant(1, false)->first().gsn());
      ++watermark_count;
    }
  }

  std::optional<Gsn> activity;
  int watermark_count = 0;
  SimulatedWorld world;
  MemoryFileSystem disk;
  SimulatedRuntime runtime{world, disk};
  std::optional<Sequencer> sequencer{std::in_place, runtime, 3, 99};
  TaskScope waits;
};

TEST_F(SequencerTest, GrantsConsecutiveRanges) {
  EXPECT_EQ(from_proto(sequencer->grant(5, true)->first().gsn()), (Gsn{3, 1}));
  EXPECT_FALSE(sequencer->grant(0, true));
  EXPECT_EQ(from_proto(sequencer->grant(1, true)->first().gsn()), (Gsn{3, 6}));
}

TEST_F(SequencerTest, WakesIdleWritersOnlyForActivity) {
  waits.spawn(wait_once());
  ASSERT_TRUE(sequencer->grant(1, false));
  world.scheduler.run_for(100ms);
  EXPECT_FALSE(waits.is_empty());
  ASSERT_TRUE(sequencer->grant(1, true));
  world.scheduler.run_for(1ms);
  EXPECT_TRUE(waits.is_empty());
  EXPECT_EQ(activity, (Gsn{3, 2}));
}

TEST_F(SequencerTest, WakesEachIdleWriterOncePerRound) {
  sequencer->set_round_interval(250ms);
  for (int writer_count = 0; writer_count < 10; ++writer_count) waits.spawn(run_idle_writer(5s));
  for (int write_count = 0; write_count < 10'000; ++write_count) {
    ASSERT_TRUE(sequencer->grant(1, true));
    world.scheduler.run_for(1ms);
  }
  EXPECT_NEAR(watermark_count, 400, 20);
}

TEST_F(SequencerTest, UsesALongHoldOnlyWithoutRecentActivity) {
  waits.spawn(run_idle_writer(5s));
  world.scheduler.run_for(10s);
  watermark_count = 0;
  world.scheduler.run_for(50s);
  EXPECT_EQ(std::exchange(watermark_count, 0), 10);
  ASSERT_TRUE(sequencer->grant(1, true));
  world.scheduler.run_for(2001ms);
  EXPECT_EQ(watermark_count, 5);
}

TEST_F(SequencerTest, EndsWaitsOnDestruction) {
  waits.spawn(wait_once());
  sequencer.reset();
  world.scheduler.run_for(1ms);
  EXPECT_TRUE(waits.is_empty());
}

}  // namespace
}  // namespace tidemark
