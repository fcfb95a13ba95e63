// A witness detects what the checkpoint in etcd would, and acknowledgements do not wait for etcd while one answers.
#include "control/catalog/site_epoch.h"
#include "recovery_site.h"

namespace tidemark {
namespace {

// The stream is synchronous, and has its copies on "a" and "b".
class WitnessTest : public RecoverySiteTest {
 protected:
  void SetUp() override {
    RecoverySiteTest::SetUp();
    write_blocks(20);  // Without a coordinator, the first log limit ends after a delay.
    write_synchronously();
    wait_for_witnesses({"c"});
  }

  // Returns the time until the acknowledgement.
  Duration write_synchronously() {
    const Duration start_time = world_.scheduler.get_time();
    const auto reply = run_task(append_batch(make_batch(/*sync_revision=*/1)));
    EXPECT_TRUE(reply) << reply.error().message;
    return world_.scheduler.get_time() - start_time;
  }

  Task<> attempt_write() { std::ignore = co_await append_batch(make_batch(/*sync_revision=*/1)); }

  void wait_for_witnesses(const std::vector<std::string>& names) {
    wait_for_condition(fmt::format("witnesses={}", fmt::join(names, ",")),
                       [&] { return std::ranges::equal(get_copy_set().witnesses(), names); });
    world_.scheduler.run_for(2s);
  }

  void use_two_witnesses() {
    move_copies({"a"});
    wait_for_witnesses({"b", "c"});
  }

  bool has_unwitnessed_marker() {
    return contains_name(get_node("a").disk.list_files(kDataDirectory), get_copy_directory() + "/unwitnessed");
  }

  void cut_site_power() {
    for (const char* name : {"a", "b", "c"}) crash_node(name);
    etcd_.set_quorum(true);
  }

  // Leaves the site without power. Neither etcd nor a member's disk knows of the last acknowledged write.
  void lose_last_write() {
    etcd_.set_quorum(false);
    SavedDisks disks;
    for (const pb::CopySet copy_set = get_copy_set(); const std::string& name : copy_set.in_sync())
      disks[name] = save_disk(name);
    write_synchronously();
    cut_site_power();
    for (const auto& [name, disk] : disks) replace_disk(name, disk);
  }

  void restart_stream(const std::vector<std::string>& names) {
    const uint64_t view = get_copy_set().view();
    for (const std::string& name : names) start_node(name);
    wait_for_condition("the next view", [&] { return get_copy_set().view() > view && get_report("a").has_summary(); });
  }

  bool is_loss_known() const { return get_copy_set().salvage_view() != 0; }

  void recover_site(Json arguments) {
    world_.scheduler.run_for(3s);
    arguments["site"] = "recovery";
    const auto result = run_task(get_node("a").process->context.admin.execute({kSiteRecoveryOperation, arguments}));
    ASSERT_TRUE(result) << result.error().message;
    wait_for_members("a", {"a", "b"});
  }
};

TEST_F(WitnessTest, WritesDoNotWaitForEtcd) {
  EXPECT_EQ(get_report("a").commit_witness(), pb::COMMIT_WITNESS_APPLIANCE);
  etcd_.set_quorum(false);
  for (int index = 0; index < 20; ++index) {
    EXPECT_LT(write_synchronously(), 20ms);
    world_.scheduler.run_for(500ms);
  }
  EXPECT_FALSE(has_unwitnessed_marker());
}

TEST_F(WitnessTest, ExposesTheLossOfOneWrite) {
  lose_last_write();
  restart_stream({"a", "b", "c"});
  EXPECT_TRUE(is_loss_known());
}

TEST_F(WitnessTest, PowerLossDuringAWriteIsNoLoss) {
  for (Duration delay = 0us; delay < 2ms; delay += 100us) {
    TaskScope writes;
    writes.spawn(attempt_write());
    world_.scheduler.run_for(delay);
    writes.cancel_all();
    cut_site_power();
    restart_stream({"a", "b", "c"});
    ASSERT_FALSE(is_loss_known()) << "delay_us=" << delay.count();
    ASSERT_FALSE(get_report("a").is_restart_unverified());
    ASSERT_TRUE(open_epoch(position_.epoch + 1));
    write_synchronously();
    wait_for_witnesses({"c"});
  }
}

TEST_F(WitnessTest, RestartWaitsForALateWitness) {
  lose_last_write();
  for (const char* name : {"a", "b"}) start_node(name);
  world_.scheduler.run_for(5min);
  wait_for_problem("a", "waiting for the witness on appliance=c");
  restart_stream({"c"});
  EXPECT_TRUE(is_loss_known());
}

TEST_F(WitnessTest, RestartContinuesWithoutAWitnessThatIsDeclaredLostOrRemoved) {
  for (const bool is_removed : {false, true}) {
    write_synchronously();
    cut_site_power();
    is_removed ? delete_value(kAppliancePrefix + "c") : declare_lost("c");
    restart_stream({"a", "b"});
    EXPECT_FALSE(is_loss_known());
    wait_for_witnesses({});
    expect_copies(2, get_last_gsn());
    start_node("c");
    wait_for_witnesses({"c"});
  }
}

TEST_F(WitnessTest, RestartOfProcessesNeedsNoWitness) {
  for (const char* name : {"a", "b", "c"}) {
    get_node(name).process.reset();
    get_node(name).disk.restart();
  }
  restart_stream({"a", "b"});
  expect_copies(2, get_last_gsn());
}

TEST_F(WitnessTest, RestartWithAnEmptyWitnessIsReportedAsUnverified) {
  lose_last_write();
  replace_disk("c");
  restart_stream({"a", "b", "c"});
  world_.scheduler.run_for(10s);
  EXPECT_TRUE(get_report("a").is_restart_unverified());
}

TEST_F(WitnessTest, UnreadableWitnessCountsAsEmpty) {
  cut_site_power();
  get_node("c").disk.set_faults({.path_prefix = "/data/copies/witness", .unreadable_extent = {0, 512}});
  restart_stream({"a", "b", "c"});
  EXPECT_TRUE(get_report("a").is_restart_unverified());
}

TEST_F(WitnessTest, OnlyTheSlotsOfDeletedStreamsAreReused) {
  lose_last_write();
  start_node("c");
  pb::RecordCommit request;
  request.mutable_progress()->set_history_id(1);
  request.mutable_progress()->set_view(1);
  for (int round = 0; round < 3; ++round) {
    world_.scheduler.run_for(2min);
    for (int index = 0; index < 100; ++index) {
      request.set_stream_id(request.stream_id() + 1000);
      ASSERT_TRUE(run_task(get_client("c").call(request, 1s)));
    }
  }
  EXPECT_EQ(get_node("c").disk.get_content("/data/copies/witness").get_size(), 128 * 64);
  crash_node("c");
  restart_stream({"a", "b", "c"});
  EXPECT_TRUE(is_loss_known());
}

TEST_F(WitnessTest, EmptyWitnessOfAnIdleStreamReceivesTheRecordAgain) {
  etcd_.set_quorum(false);
  const SavedDisks disks = save_member_disks();
  write_synchronously();
  restart_on_disks({{"c", nullptr}});
  world_.scheduler.run_for(4s);
  cut_site_power();
  for (const auto& [name, disk] : disks) replace_disk(name, disk);
  restart_stream({"a", "b", "c"});
  EXPECT_TRUE(is_loss_known());
}

TEST_F(WitnessTest, CheckpointBoundsWhatAnOldWitnessHides) {
  SavedDisks disks = save_member_disks();
  disks["c"] = save_disk("c");
  write_synchronously();
  world_.scheduler.run_for(1100ms);
  restart_on_disks(disks);
  restart_stream({});
  EXPECT_TRUE(is_loss_known());
}

TEST_F(WitnessTest, RemovalOfAWitnessCheckpointsItsRecord) {
  const SavedDisks disks = save_member_disks();
  write_synchronously();
  crash_node("c");
  wait_for_condition("the removal", [&] { return get_copy_set().witnesses().empty(); });
  restart_on_disks(disks);
  restart_stream({});
  EXPECT_TRUE(is_loss_known());
}

TEST_F(WitnessTest, CheckpointsReplaceAWitnessWhoseDiskFails) {
  get_node("c").disk.set_faults({.sync_error_probability = 1});
  write_synchronously();
  wait_for_witnesses({});
  EXPECT_EQ(get_report("a").commit_witness(), pb::COMMIT_WITNESS_ETCD);
  const SavedDisks disks = save_member_disks();
  write_synchronously();
  restart_on_disks(disks);
  restart_stream({});
  EXPECT_TRUE(is_loss_known());
}

TEST_F(WitnessTest, WitnessWhoseRemovalMayCommitDoesNotCount) {
  etcd_.set_quorum(false);
  get_node("c").disk.set_faults({.sync_error_probability = 1});
  TaskScope writes;
  writes.spawn(attempt_write());
  world_.scheduler.run_for(20ms);
  get_node("c").disk.set_faults({});
  world_.scheduler.run_for(5s);
  EXPECT_EQ(get_report("a").commit_witness(), pb::COMMIT_WITNESS_ETCD);
  etcd_.set_quorum(true);
  wait_for_condition("the witness", [&] { return get_report("a").commit_witness() == pb::COMMIT_WITNESS_APPLIANCE; });
}

TEST_F(WitnessTest, SecondWitnessReplacesASilentOneWithoutEtcd) {
  use_two_witnesses();
  for (const char* name : {"b", "c"}) {
    world_.network.block_traffic(name, "a");
    const Duration start_time = world_.scheduler.get_time();
    lose_last_write();
    EXPECT_LT(world_.scheduler.get_time() - start_time, 20ms);
    world_.network.unblock_traffic(name, "a");
    restart_stream({"a", "b", "c"});
    EXPECT_EQ(get_copy_set().salvage_view(), get_copy_set().view());
    ASSERT_TRUE(open_epoch(position_.epoch + 1));
    write_synchronously();
    wait_for_witnesses({"b", "c"});
  }
}

TEST_F(WitnessTest, WitnessThatGetsACopyIsReplaced) {
  move_copies({"a", "c"});
  wait_for_witnesses({"b"});
  lose_last_write();
  restart_stream({"a", "b", "c"});
  EXPECT_TRUE(is_loss_known());
}

TEST_F(WitnessTest, AsynchronousStreamHasNone) {
  write_blocks(1);
  wait_for_witnesses({});
  EXPECT_EQ(get_report("a").commit_witness(), pb::COMMIT_WITNESS_NONE);
}

TEST_F(WitnessTest, SiteRecoveryKeepsTheWitness) {
  lose_last_write();
  etcd_.restore_data({});
  for (const char* name : {"a", "b", "c"}) start_node(name);
  recover_site({});
  EXPECT_TRUE(is_loss_known());
}

TEST_F(WitnessTest, SiteRecoveryDoesNotWaitForAnOmittedWitness) {
  write_synchronously();
  cut_site_power();
  etcd_.restore_data({});
  for (const char* name : {"a", "b"}) start_node(name);
  recover_site({{"without_appliances", {"c"}}});
  expect_copies(2, get_last_gsn());
  start_node("c");
  wait_for_witnesses({"c"});
}

}  // namespace
}  // namespace tidemark
