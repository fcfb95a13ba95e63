#include "sequencer/sequencer.h"

#include <gtest/gtest.h>

#include "support/simulated_runtime.h"

namespace tidemark {
namespace {

class SequencerTest : public testing::Test {
 protected:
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
  waits.spawn(sequencer->wait_for_activity({3, 0}, 1s));
  ASSERT_TRUE(sequencer->grant(1, false));
  world.scheduler.run_for(100ms);
  EXPECT_FALSE(waits.is_empty());
  ASSERT_TRUE(sequencer->grant(1, true));
  world.scheduler.run_for(1ms);
  EXPECT_TRUE(waits.is_empty());
}

TEST_F(SequencerTest, EndsWaitsOnDestruction) {
  waits.spawn(sequencer->wait_for_activity({3, 0}, 1s));
  sequencer.reset();
  world.scheduler.run_for(1ms);
  EXPECT_TRUE(waits.is_empty());
}

}  // namespace
}  // namespace tidemark
