// A copy's background work that no request triggers.
#include "recovery/storage/copy_scrubber.h"
#include "recovery_site.h"

namespace tidemark {
namespace {

using MaintenanceTest = RecoverySiteTest;

TEST(ScrubPauseTest, GrowsWithTheUptimeToOneDay) {
  EXPECT_EQ(compute_scrub_pause(0s), 10s);
  EXPECT_EQ(compute_scrub_pause(4h), 1h);
  EXPECT_EQ(compute_scrub_pause(30 * 24h), 24h);
}

TEST_F(MaintenanceTest, ScrubPausesLongerAsTheCopyAgesAndStillFindsDamage) {
  write_blocks(10);
  world_.scheduler.run_for(5min);
  ASSERT_GT(corrupt_block("b", 5), 0);
  wait_for_condition("the first repair", [&] { return get_report("b").repair_count() == 1; });
  world_.scheduler.run_for(2s);
  ASSERT_GT(corrupt_block("b", 5), 0);
  world_.scheduler.run_for(1min);
  EXPECT_EQ(get_report("b").repair_count(), 1);
  wait_for_condition("the second repair", [&] { return get_report("b").repair_count() == 2; });
}

TEST_F(MaintenanceTest, RemovedVolumeIsNotVerified) {
  write_blocks(1);
  spec_.mutable_streams(0)->mutable_volumes(0)->set_id(kVolumeId + 1);
  put_value(kGroupPrefix + kGroup, spec_);
  world_.scheduler.run_for(1s);
  pb::HashExtents request;
  request.set_volume_id(kVolumeId);
  *request.mutable_at() = to_proto(get_last_gsn());
  *request.add_extents() = to_proto(Extent{0, kBlockBytes});
  request.set_block_bytes(kBlockBytes);
  request.set_from_every_copy(true);
  EXPECT_TRUE(has_error_code(run_task(call_primary(request)), ErrorCode::kFailedPrecondition));
}

TEST_F(MaintenanceTest, RemovedVolumeReleasesItsReplicaOnceItsRecordsAreTrimmed) {
  write_blocks(300);
  trim_log();
  write_blocks(1);
  const auto set_volume_id = [this](VolumeId volume_id) {
    spec_.mutable_streams(0)->mutable_volumes(0)->set_id(volume_id);
    put_value(kGroupPrefix + kGroup, spec_);
    world_.scheduler.run_for(30s);
  };
  set_volume_id(kVolumeId + 1);
  // The copies compare only a volume that the specification has.
  set_volume_id(kVolumeId);
  expect_copies(2, get_last_gsn());
  set_volume_id(kVolumeId + 1);
  write_blocks(20);
  trim_log();
  for (const char* name : {"a", "b"}) {
    wait_for_condition("the release", [&] { return get_report(name).replica_bytes() < kBlockCount * kBlockBytes / 4; });
  }
}

}  // namespace
}  // namespace tidemark
