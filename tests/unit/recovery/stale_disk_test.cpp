// What a primary refuses after the disks of all members went back in time.
#include <gmock/gmock.h>

#include "recovery_site.h"

namespace tidemark {
namespace {

// The disks return to point 1.50, after kLostPoint was committed.
class StaleDiskTest : public RecoverySiteTest {
 protected:
  static constexpr Gsn kLostPoint{kTerm, 55};

  void lose_last_writes() {
    write_blocks(50);
    const SavedDisks disks = save_member_disks();
    write_blocks(10);
    restart_on_disks(disks);
    wait_for_members("a", {"a", "b"});
  }

  // Unlike restart_on_disks, it keeps the machines running, and so their commit markers.
  void restart_processes_on_disks(const SavedDisks& disks) {
    for (const auto& [name, disk] : disks) get_node(name).process.reset();
    for (const auto& [name, disk] : disks) {
      get_node(name).disk.restart();
      replace_disk(name, disk);
      start_node(name);
    }
  }

  // Opens a range above the lost point, and trims the earlier one.
  void resume_and_trim(pb::Retention retention) {
    ASSERT_TRUE(open_epoch(2));
    BatchHeader header{.stream_id = kStreamId, .epoch = 2, .sequence = 1};
    set_watermark(header, {{kTerm, 70}}, {{kTerm, 80}});
    ASSERT_TRUE(run_task(append_batch(BatchBuilder().build(header))));
    *retention.mutable_trim_cut()->mutable_point() = to_proto(Gsn{kTerm, 80});
    pb::Retention::Pin& pin = *retention.add_pins();
    *pin.mutable_cut()->mutable_point() = to_proto(kLostPoint);
    pin.add_excluded_hosts("host0");
    put_value(kRetentionPrefix + kGroup, retention);
    world_.scheduler.run_for(2s);
    ASSERT_TRUE(open_epoch(3));
  }

  template <typename Request>
  bool is_answered(Request request) {
    return run_task(call_primary(request, {}, 5s)).has_value();
  }

  bool is_readable(Gsn at) {
    pb::ReadExtents request;
    request.set_volume_id(kVolumeId);
    *request.mutable_at() = to_proto(at);
    *request.add_extents() = to_proto(Extent{0, kBlockBytes});
    return is_answered(request);
  }
};

TEST_F(StaleDiskTest, RestoreCannotReadOrCompareALostPoint) {
  lose_last_writes();
  EXPECT_TRUE(is_readable({kTerm, 50}));
  EXPECT_FALSE(is_readable(kLostPoint));
  pb::ListChangedExtents request;
  *request.mutable_at() = to_proto(kMaximumGsn);
  *request.mutable_extent() = to_proto(Extent{0, kBlockBytes});
  EXPECT_TRUE(is_answered(request));
  *request.mutable_since() = to_proto(kLostPoint);
  EXPECT_FALSE(is_answered(request));
}

TEST_F(StaleDiskTest, FailoverCannotRevertToALostPoint) {
  lose_last_writes();
  ASSERT_TRUE(open_epoch(get_generation_base(1)));
  pb::BeginGeneration request;
  request.set_generation(1);
  *request.mutable_first_point()->mutable_gsn() = to_proto(Gsn{get_generation_base(1), 1});
  *request.mutable_target() = to_proto(kLostPoint);
  EXPECT_FALSE(is_answered(request));
  *request.mutable_target() = to_proto(Gsn{kTerm, 50});
  EXPECT_TRUE(is_answered(request));
}

TEST_F(StaleDiskTest, LostPinIsRefusedAfterTrimmingHasRemovedTheGap) {
  lose_last_writes();
  create_image("image0", kLostPoint);
  resume_and_trim({});
  EXPECT_FALSE(run_task(open_device("c", "image/image0/volume0")->read({0, kBlockBytes})));
}

TEST_F(StaleDiskTest, LostPinStaysRefusedAfterTheAdoption) {
  lose_last_writes();
  pb::Retention retention;
  pb::Retention::Adoption& adoption = (*retention.mutable_adoptions())[kStreamId];
  adoption.set_restart_view(get_copy_set().view());
  *adoption.add_lost_gsns() = to_proto(kLostPoint);
  resume_and_trim(retention);
  EXPECT_FALSE(is_readable(kLostPoint));
  EXPECT_TRUE(is_readable({kTerm, 90}));
}

TEST_F(StaleDiskTest, ResentBatchesMakeThePointReadableAgain) {
  lose_last_writes();
  last_index_ = position_.sequence = 50;
  write_blocks(10);
  expect_copies(2, kLostPoint);
}

TEST_F(StaleDiskTest, FailedOverStreamDoesNotCoverItsLostPoints) {
  write_blocks(5);
  fail_over(1, get_last_gsn());
  const auto device = open_device("c", "group/group0/volume0");
  ASSERT_TRUE(run_task(device->write(0, make_block(1000), false)));
  const SavedDisks disks = save_member_disks();
  ASSERT_TRUE(run_task(device->write(0, make_block(1001), false)));
  const Gsn lost_point = last_grant_;
  restart_on_disks(disks);
  for (const char* name : {"a", "b"}) declare_lost(name);
  EXPECT_TRUE(has_error_code(run_task(device->write(kBlockBytes, make_block(1002), false)), ErrorCode::kConflict));
  ASSERT_TRUE(run_task(open_device("c", "group/group0/volume0")->write(kBlockBytes, make_block(1002), false)));
  const pb::StreamSummary summary = get_report(get_copy_set().primary()).summary();
  EXPECT_GT(from_proto(summary.ranges().rbegin()->first().gsn()), lost_point);
}

TEST_F(StaleDiskTest, SynchronousStreamKnowsThatItsDisksWentBack) {
  const SavedDisks disks = save_member_disks();
  const BatchHeader header{.sync_revision = 1, .stream_id = kStreamId, .epoch = 1, .sequence = 1};
  ASSERT_TRUE(run_task(append_batch(BatchBuilder().build(header))));
  world_.scheduler.run_for(2s);
  restart_on_disks(disks);
  wait_for_members("a", {"a", "b"});
  EXPECT_GT(get_copy_set().salvage_view(), 0);
}

TEST_F(StaleDiskTest, CommitMarkerExposesTheLossOfOneWrite) {
  write_blocks(5);
  const SavedDisks disks = save_member_disks();
  write_blocks(1);
  restart_processes_on_disks(disks);
  wait_for_members("a", {"a", "b"});
  EXPECT_GT(get_copy_set().salvage_view(), 0);
}

TEST_F(StaleDiskTest, CommitMarkerExposesTheLossOfAWriteThatPrecededADelayedTakeover) {
  write_blocks(5);
  // The takeover by "b" gets no answer from etcd, and "b" continues as the backup.
  etcd_.set_quorum(false);
  world_.network.block_traffic("a", "b");
  world_.scheduler.run_for(2s);
  world_.network.unblock_traffic("a", "b");
  write_blocks(1);
  const SavedDisks disks = save_member_disks();
  write_blocks(1);
  pb::CopySet copy_set = get_copy_set();
  ASSERT_EQ(copy_set.in_sync_size(), 2);
  copy_set.set_view(copy_set.view() + 1);
  copy_set.set_primary("b");
  copy_set.clear_in_sync();
  copy_set.add_in_sync("b");
  put_value(etcd_.read_prefix(kCopySetPrefix).entries.at(0).key, copy_set);
  restart_processes_on_disks(disks);
  crash_node("a");
  etcd_.set_quorum(true);
  wait_for_condition("the next view", [&] { return get_copy_set().view() > copy_set.view(); });
  EXPECT_GT(get_copy_set().salvage_view(), 0);
}

TEST_F(StaleDiskTest, CommitMarkerAcceptsCurrentDisks) {
  write_blocks(5);
  restart_processes_on_disks(save_member_disks());
  wait_for_members("a", {"a", "b"});
  EXPECT_EQ(get_copy_set().salvage_view(), 0);
}

TEST_F(StaleDiskTest, FailedOverStreamWaitsForTheOperatorIfItsDisksPrecedeTheCheckpoint) {
  write_blocks(5);
  fail_over(1, get_last_gsn());
  const auto device = open_device("c", "group/group0/volume0");
  ASSERT_TRUE(run_task(device->write(0, make_block(1000), false)));
  const SavedDisks disks = save_member_disks();
  ASSERT_TRUE(run_task(device->write(0, make_block(1001), false)));
  world_.scheduler.run_for(2s);
  restart_on_disks(disks);
  wait_for_problem("a", "the group is failed over");
}

}  // namespace
}  // namespace tidemark
