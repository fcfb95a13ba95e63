// A copy's background work that no request triggers.
#include "control/disk_reserve.h"
#include "recovery/storage/cache_sizing.h"
#include "recovery/storage/copy_scrubber.h"
#include "recovery/storage/space_share.h"
#include "recovery_site.h"

namespace tidemark {
namespace {

using MaintenanceTest = RecoverySiteTest;

TEST(ScrubBacklogTest, ExtraStepsAloneEndAPassWithinThePeriod) {
  for (const uint64_t stored_bytes : {100 * kGibibyte, 64 * 1024 * kGibibyte}) {
    ScrubBacklog backlog;
    Duration elapsed{};
    for (uint64_t scrubbed_bytes = 0; scrubbed_bytes < stored_bytes; elapsed += 500ms) {
      backlog.add_time(500ms, stored_bytes);
      if (backlog.needs_extra_step()) scrubbed_bytes += backlog.take_step_bytes(kMebibyte);
    }
    EXPECT_NEAR(to_seconds(elapsed), to_seconds(kScrubPeriod), 60);
  }
}

TEST(CacheSizingTest, FollowsTheDiskWithinTheLimitsOfTheProcess) {
  const auto choose_capacity = [](uint64_t configured_bytes, uint64_t disk_bytes, ProcessLimits limits) {
    const JournalCache::Capacity capacity = choose_cache_capacity(configured_bytes, disk_bytes, limits);
    return std::pair(capacity.page_bytes, static_cast<int>(capacity.open_file_count));
  };
  constexpr uint64_t kLargeDiskBytes = 32 * 1024 * kGibibyte;
  constexpr ProcessLimits kLargeLimits{256 * kGibibyte, 524'288};
  EXPECT_EQ(choose_capacity(0, kGibibyte, kLargeLimits), std::pair(256 * kMebibyte, 2048));
  EXPECT_EQ(choose_capacity(0, kLargeDiskBytes, kLargeLimits), std::pair(8 * kGibibyte, 65'536));
  EXPECT_EQ(choose_capacity(0, kLargeDiskBytes, {8 * kGibibyte, 4096}), std::pair(kGibibyte, 1024));
  EXPECT_EQ(choose_capacity(kMebibyte, kLargeDiskBytes, kLargeLimits), std::pair(kMebibyte, 512));
}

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

// Nothing slows the appends that fill the log up to journal_size.
TEST_F(MaintenanceTest, SpareSpaceExcludesTheGrowthOfTheLog) {
  constexpr uint64_t kCapacityBytes = 10 * kMebibyte;
  const uint64_t journal_bytes = spec_.settings().journal_size_bytes();
  MemoryFileSystem& disk = get_node("b").disk;
  disk.set_capacity(kCapacityBytes);
  while (get_report("b").log_bytes() < journal_bytes * 4 / 5) write_blocks(1);
  world_.scheduler.run_for(2s);
  const uint64_t growth_bytes = journal_bytes - get_report("b").log_bytes();
  ASSERT_LT(get_report("b").log_bytes(), journal_bytes);
  const CopyResources& resources = get_node("b").process->service.get_resources();
  const uint64_t spare_bytes =
      compute_space_share(resources.disk_space, resources.space_needs, resources.copy_space_needs.at(kStreamId))
          .spare_bytes;
  EXPECT_EQ(disk.get_used_bytes() + spare_bytes + growth_bytes + get_pin_reserve_bytes(kCapacityBytes), kCapacityBytes);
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
