#include "splitter/volume_state/state_file.h"
#include "splitter_fixture.h"

namespace tidemark::splitter {
namespace {

using ActivationTest = SplitterTest;

TEST_F(ActivationTest, RestartedHostAcknowledgesNothingBeforeItsFirstSession) {
  kill_splitter();
  {
    StateFile file(disk, kStatePath);
    pb::VolumeState state = file.load().value().state.value_or(pb::VolumeState());
    state.mutable_group()->set_active_pair_epoch(1);
    ASSERT_TRUE(file.store(state, {}));
  }
  site.assignment.set_mode(pb::MODE_SYNC);
  site.assignment.set_mode_revision(site.assignment.mode_revision() + 1);
  site.assignment.set_awaits_sessions(true);
  site.publish_assignment();
  site.is_holding_grants = true;
  start_splitter();
  const PendingWrite write = start_write(0, 1);
  world.scheduler.run_for(2s);
  EXPECT_FALSE(write.has_value());

  site.is_holding_grants = false;
  site.assignment.set_awaits_sessions(false);
  site.publish_assignment();
  ASSERT_TRUE(wait_for_write(write));
  EXPECT_EQ(site.build_image()[0], 1);
}

}  // namespace
}  // namespace tidemark::splitter
