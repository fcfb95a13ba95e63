// `site recover` continues each stream from its most recent copy, and erases none.
#include <gtest/gtest-spi.h>

#include "control/catalog/site_epoch.h"
#include "journal/frames/format.h"
#include "recovery_site.h"

namespace tidemark {
namespace {

using testing::HasSubstr;

constexpr std::array kNames{"a", "b", "c"};

class SiteRecoveryTest : public RecoverySiteTest {
 protected:
  // Returns the error message, which is empty after a success.
  std::string recover_site(const std::vector<std::string>& omitted_names = {}) {
    world_.scheduler.run_for(3s);
    Json arguments{{"site", "recovery"}};
    if (!omitted_names.empty()) arguments["without_appliances"] = omitted_names;
    const auto result = run_task(get_node("c").process->context.admin.execute({kSiteRecoveryOperation, arguments}));
    return result ? "" : result.error().message;
  }

  // Runs `site recover` on the serving site. The appliances' catalogs are newer than its first read of etcd, and
  // `change_etcd` runs between their answers and its fence.
  void recover_serving_site(const std::function<void()>& change_etcd) {
    world_.scheduler.run_for(3s);
    ApplianceContext& context = get_node("c").process->context;
    pb::ApplianceRecord record = *context.mirror.get_value<pb::ApplianceRecord>(kAppliancePrefix + "c");
    record.set_name("client");
    record.set_address("client:1");
    RpcDispatcher dispatcher;
    dispatcher.add_handler<pb::GetStoredSite>(Access::kAppliances, [this](const pb::GetStoredSite&, CallContext&) {
      return answer_after_change<pb::GetStoredSite>([this] { put_value(kRetentionPrefix + kGroup, pb::Retention()); });
    });
    dispatcher.add_handler<pb::GetStoredGroup>(Access::kAppliances, [&](const pb::GetStoredGroup&, CallContext&) {
      return answer_after_change<pb::GetStoredGroup>(change_etcd);
    });
    RpcServer server(client_runtime_, dispatcher);
    ASSERT_TRUE(server.listen(record.address()));
    put_value(kAppliancePrefix + record.name(), record);
    const auto result = run_task(context.admin.execute({kSiteRecoveryOperation, Json{{"site", "recovery"}}}));
    ASSERT_TRUE(result) << result.error().message;
  }

  template <typename Request>
  Task<ReplyResult<Request>> answer_after_change(std::function<void()> change_etcd) {
    co_await sleep_for(client_runtime_, 200ms);
    change_etcd();
    co_await sleep_for(client_runtime_, 200ms);
    co_return typename Request::Reply();
  }

  void crash_site() {
    world_.scheduler.run_for(1s);
    for (const char* name : kNames) crash_node(name);
  }

  // Returns a snapshot in which "a" is the only member. Only "b" has the later writes.
  StoreSnapshot replace_sole_member() {
    crash_node("b");
    write_blocks(10);
    StoreSnapshot old_data = etcd_.read_prefix("");
    start_node("b");
    wait_for_members("a", {"a", "b"});
    crash_node("a");
    write_blocks(10);
    return old_data;
  }

  // Returns a snapshot in which "b" is the only member. The stream has continued on "a", without the last 10 writes.
  StoreSnapshot declare_sole_member_lost() {
    replace_sole_member();
    world_.scheduler.run_for(1s);
    crash_node("b");
    StoreSnapshot old_data = etcd_.read_prefix("");
    start_node("a");
    declare_lost("b");
    wait_for_members("a", {"a"});
    return old_data;
  }

  void expect_current_copies() {
    world_.scheduler.run_for(1min);
    wait_for_members("a", {"a", "b"});
    expect_copies(2, get_last_gsn());
  }

  bool has_quarantined_copy(const std::string& name) {
    return std::ranges::any_of(get_node(name).disk.list_files(kDataDirectory), [](const std::string& path) {
      return path.starts_with(get_copy_directory() + ".abandoned-") && path.ends_with("/state");
    });
  }
};

TEST_F(SiteRecoveryTest, ContinuesFromTheCopyWithTheLatestView) {
  const StoreSnapshot old_data = etcd_.read_prefix("");
  crash_node("a");
  write_blocks(10);
  move_copies({"c"});
  write_blocks(10);
  crash_site();
  etcd_.restore_data(old_data);
  for (const char* name : kNames) start_node(name);
  ASSERT_EQ(recover_site(), "");
  set_placement({"a", "b"});
  expect_current_copies();
}

TEST_F(SiteRecoveryTest, WaitsForTheCopyThatHasReplacedTheSoleMember) {
  const StoreSnapshot old_data = replace_sole_member();
  crash_site();
  etcd_.restore_data(old_data);
  for (const char* name : {"a", "c"}) start_node(name);
  EXPECT_THAT(recover_site(), HasSubstr("appliances=b did not answer"));
  EXPECT_THAT(recover_site({"b", "d"}), HasSubstr("no appliance=d"));
  EXPECT_EQ(etcd_.read_prefix("").revision, old_data.revision);
  start_node("b");
  ASSERT_EQ(recover_site(), "");
  expect_current_copies();
  EXPECT_GT(get_copy_set().view(), get_view_base(1));
}

TEST_F(SiteRecoveryTest, MemberThatWasDownSinceTheSnapshotFollowsTheRefusalOfItsPeers) {
  const StoreSnapshot old_data = declare_sole_member_lost();
  crash_site();
  etcd_.restore_data(old_data);
  start_node("b");
  world_.scheduler.run_for(300ms);
  for (const char* name : {"a", "c"}) start_node(name);
  world_.scheduler.run_for(10s);
  for (const char* name : {"a", "c"}) crash_node(name);
  world_.scheduler.run_for(10s);
  EXPECT_EQ(etcd_.read_prefix("").revision, old_data.revision);
  for (const char* name : {"a", "c"}) start_node(name);
  EXPECT_EQ(recover_site(), "");
}

// An expected failure: journal/site-recovery.md.
TEST_F(SiteRecoveryTest, MemberThatWasDownSinceTheSnapshotServesNoOutdatedDataWithoutItsPeers) {
  const StoreSnapshot old_data = declare_sole_member_lost();
  crash_site();
  etcd_.restore_data(old_data);
  start_node("b");
  world_.scheduler.run_for(10s);
  pb::HashExtents request;
  request.set_volume_id(kVolumeId);
  *request.mutable_at() = to_proto(kMaximumGsn);
  *request.add_extents() = to_proto(Extent{last_index_ * kBlockBytes, kBlockBytes});
  request.set_block_bytes(kBlockBytes);
  const auto reply = run_task(call_primary(request));
  const ContentHash abandoned_hash = compute_content_hash(make_block(last_index_).get_span());
  const bool is_outdated = reply && reply->copies().at(0).hashes() == to_text(abandoned_hash);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_outdated), "is_outdated");
}

TEST_F(SiteRecoveryTest, FindsAViewThatNoCatalogHas) {
  const StoreSnapshot old_data = etcd_.read_prefix("");
  for (const char* name : kNames)
    get_node(name).disk.set_faults({.write_error_probability = 1, .path_prefix = "/data/catalogs"});
  replace_sole_member();
  crash_site();
  etcd_.restore_data(old_data);
  for (const char* name : kNames) start_node(name);
  wait_for_problem("b", "tidemark site recover");
  ASSERT_EQ(recover_site(), "");
  expect_current_copies();
}

TEST_F(SiteRecoveryTest, WaitsForAnUnmountedDisk) {
  replace_sole_member();
  crash_site();
  const MemoryFileSystem::Snapshot disk = save_disk("b");
  replace_disk("b");
  etcd_.erase_data();
  for (const char* name : kNames) start_node(name);
  EXPECT_THAT(recover_site(), HasSubstr("appliances=b had in-sync copies"));
  restart_on_disks({{"b", disk}});
  ASSERT_EQ(recover_site(), "");
  expect_current_copies();
}

TEST_F(SiteRecoveryTest, StreamWaitsForItsOmittedSoleMemberAndKeepsItsCopy) {
  replace_sole_member();
  crash_site();
  etcd_.erase_data();
  for (const char* name : {"a", "c"}) start_node(name);
  ASSERT_EQ(recover_site({"b"}), "");
  wait_for_problem("a", "declare-lost");
  start_node("b");
  expect_current_copies();
  EXPECT_FALSE(has_quarantined_copy("b"));
}

TEST_F(SiteRecoveryTest, OmittedCopyIsQuarantinedAlthoughALaterRecoveryPollsIt) {
  write_blocks(10);
  crash_node("b");
  ASSERT_EQ(recover_site({"b"}), "");
  write_blocks(10);
  crash_site();
  etcd_.erase_data();
  for (const char* name : kNames) start_node(name);
  ASSERT_EQ(recover_site(), "");
  expect_current_copies();
  EXPECT_TRUE(has_quarantined_copy("b"));
  EXPECT_FALSE(has_quarantined_copy("a"));
}

TEST_F(SiteRecoveryTest, KeepsAPinThatIsCreatedDuringThePoll) {
  write_blocks(10);
  pb::Retention retention;
  *retention.add_pins()->mutable_cut()->mutable_point() = to_proto(get_last_gsn());
  recover_serving_site([&] { put_value(kRetentionPrefix + kGroup, retention); });
  EXPECT_EQ(etcd_.read_prefix(kRetentionPrefix + kGroup).entries.at(0).value, retention.SerializeAsString());
}

TEST_F(SiteRecoveryTest, DoesNotRestoreAGroupThatIsDeletedDuringThePoll) {
  recover_serving_site([this] {
    put_value(kDeletedGroupPrefix + format_id(kGroupId), spec_);
    delete_value(kGroupPrefix + kGroup);
  });
  EXPECT_THAT(etcd_.read_prefix(kGroupPrefix).entries, testing::IsEmpty());
}

TEST_F(SiteRecoveryTest, StreamThatWasNeverServedNeedsNoConsent) {
  constexpr StreamId kNewStreamId = kStreamId + 1;
  const std::string directory =
      fmt::format("{}/copies/{}-{}", kDataDirectory, format_id(kGroupId), format_id(kNewStreamId));
  get_node("a").disk.set_faults({.write_error_probability = 1, .path_prefix = directory + "/journal"});
  pb::StreamSpec& stream = *spec_.add_streams();
  stream.set_id(kNewStreamId);
  stream.add_appliances("a");
  put_value(kGroupPrefix + kGroup, spec_);
  wait_for_condition("the first copy set", [&] { return get_copy_set(kNewStreamId).view() != 0; });
  crash_site();
  get_node("a").disk.set_faults({});
  etcd_.erase_data();
  for (const char* name : kNames) start_node(name);
  ASSERT_EQ(recover_site(), "");
  wait_for_condition("a view of the new epoch", [&] { return get_copy_set(kNewStreamId).view() > get_view_base(1); });
}

TEST_F(SiteRecoveryTest, ImageKeepsItsWrites) {
  write_blocks(10);
  create_image("image0", get_last_gsn());
  const Buffer block = make_block(1000);
  ASSERT_TRUE(run_task(open_device("c", "image/image0/volume0")->write(0, block, true)));
  crash_site();
  etcd_.erase_data();
  for (const char* name : kNames) start_node(name);
  ASSERT_EQ(recover_site(), "");
  expect_current_copies();
  crash_node("a");
  EXPECT_TRUE(read_volume(*open_device("c", "image/image0/volume0")) ==
              make_image(get_last_gsn()).replace(0, kBlockBytes, to_text(block.get_span())));
}

TEST_F(SiteRecoveryTest, ImageSurvivesTheInterruptedCreationOfItsChild) {
  write_blocks(10);
  create_image("image0", get_last_gsn());
  world_.scheduler.run_for(1s);
  const auto device = open_device("c", "image/image0/volume0");
  TaskScope scope;
  auto write = run_in_scope(scope, device->write(0, make_block(1000), true));
  get_node("a").disk.set_faults({.write_error_probability = 1, .path_prefix = get_copy_directory() + "-image-"});
  world_.scheduler.run_for(300ms);
  for (const char* name : {"a", "b"}) crash_node(name);
  std::ignore = run_task(std::move(write));
  get_node("a").disk.set_faults({});
  etcd_.erase_data();
  for (const char* name : {"a", "b"}) start_node(name);
  ASSERT_EQ(recover_site(), "");
  expect_current_copies();
  EXPECT_TRUE(run_task(open_device("c", "image/image0/volume0")->write(0, make_block(1001), true)));
}

// The parent and its child stream have the sole member "a".
class SoleChildRecoveryTest : public SiteRecoveryTest {
 protected:
  void create_sole_member_image() {
    write_blocks(10);
    crash_node("b");
    wait_for_members("a", {"a"});
    create_image("image0", get_last_gsn());
    world_.scheduler.run_for(1s);
  }

  std::string get_child_directory() { return get_copy_directory() + "-image-image0"; }

  void recover_from_empty_etcd() {
    etcd_.erase_data();
    for (const char* name : {"a", "b"}) start_node(name);
    ASSERT_EQ(recover_site(), "");
    expect_current_copies();
    world_.scheduler.run_for(5s);
  }

  void crash_before_state_is_written() {
    const auto device = open_device("c", "image/image0/volume0");
    TaskScope scope;
    auto write = run_in_scope(scope, device->write(0, make_block(1000), true));
    get_node("a").disk.set_faults({.write_error_probability = 1, .path_prefix = get_child_directory() + "/state"});
    world_.scheduler.run_for(300ms);
    crash_node("a");
    ASSERT_FALSE(run_task(std::move(write)));
    get_node("a").disk.set_faults({});
    ASSERT_THAT(get_node("a").disk.list_files(get_child_directory()), testing::Contains(HasSubstr("/segment-")));
  }

  // etcd is lost too, right after the write. With `has_old_catalog`, the member's catalog lacks the child's checkpoint.
  // `lost_path` is appended to the child's directory.
  void lose_path_after_first_write(bool has_old_catalog, const std::string& lost_path = "/state") {
    crash_node("c");
    MemoryFileSystem& disk = get_node("a").disk;
    auto device = open_device("a", "image/image0/volume0");
    TaskScope scope;
    auto write = run_in_scope(scope, device->write(0, make_block(1000), true));
    // The catalog is saved with the child's copy set before the child has a checkpoint.
    disk.set_faults({.write_error_probability = 1, .path_prefix = get_child_directory()});
    world_.scheduler.run_for(300ms);
    const MemoryFileSystem::Snapshot old_catalogs = disk.take_snapshot("/data/catalogs");
    // The next attempt to save the catalog follows a delay.
    disk.set_faults({.write_error_probability = 1, .path_prefix = "/data/catalogs"});
    wait_for_condition("the child's checkpoint", [&] {
      return !etcd_.read_prefix(kCheckpointPrefix + format_id(list_child_ids().at(0))).entries.empty();
    });
    world_.scheduler.run_for(100ms);
    disk.set_faults({});
    ASSERT_TRUE(run_task(std::move(write)));
    device.reset();  // Its destructor uses the process of node "a".
    crash_node("a");
    if (has_old_catalog) disk.restore_snapshot("/data/catalogs", old_catalogs);
    ASSERT_TRUE(disk.remove_path(get_child_directory() + lost_path));
    etcd_.erase_data();
    start_node("c");
    recover_from_empty_etcd();
  }
};

TEST_F(SoleChildRecoveryTest, InterruptedCreationKeepsTheImage) {
  create_sole_member_image();
  const auto device = open_device("c", "image/image0/volume0");
  TaskScope scope;
  auto write = run_in_scope(scope, device->write(0, make_block(1000), true));
  get_node("a").disk.set_faults({.write_error_probability = 1, .path_prefix = get_child_directory()});
  world_.scheduler.run_for(300ms);
  crash_node("a");
  std::ignore = run_task(std::move(write));
  get_node("a").disk.set_faults({});
  recover_from_empty_etcd();
  ASSERT_FALSE(has_event("image_revoked"));
  EXPECT_TRUE(run_task(open_device("c", "image/image0/volume0")->write(0, make_block(1001), true)));
}

TEST_F(SoleChildRecoveryTest, CreationThatLeftAnEmptyJournalKeepsTheImage) {
  create_sole_member_image();
  crash_before_state_is_written();
  ASSERT_TRUE(get_node("a").disk.remove_path(get_child_directory() + "/state"));
  recover_from_empty_etcd();
  ASSERT_FALSE(has_event("image_revoked"));
  EXPECT_TRUE(run_task(open_device("c", "image/image0/volume0")->write(0, make_block(1001), true)));
}

TEST_F(SoleChildRecoveryTest, CreationThatLeftAnEmptyStateFileKeepsTheImage) {
  create_sole_member_image();
  crash_before_state_is_written();
  recover_from_empty_etcd();
  ASSERT_FALSE(has_event("image_revoked"));
  EXPECT_TRUE(run_task(open_device("c", "image/image0/volume0")->write(0, make_block(1001), true)));
}

TEST_F(SoleChildRecoveryTest, MissingStateFileOfAWrittenChildRevokesTheImage) {
  create_sole_member_image();
  lose_path_after_first_write(/*has_old_catalog=*/false);
  EXPECT_TRUE(has_event("image_revoked"));
}

TEST_F(SoleChildRecoveryTest, MissingStateFileRevokesTheImageBeforeItsCheckpointIsSaved) {
  create_sole_member_image();
  lose_path_after_first_write(/*has_old_catalog=*/true);
  EXPECT_TRUE(has_event("image_revoked"));
}

TEST_F(SoleChildRecoveryTest, MissingDirectoryRevokesTheImageBeforeItsCheckpointIsSaved) {
  create_sole_member_image();
  lose_path_after_first_write(/*has_old_catalog=*/false, "");
  EXPECT_TRUE(has_event("image_revoked"));
}

TEST_F(SiteRecoveryTest, ImageThatOnlyAnOmittedApplianceHasIsQuarantined) {
  write_blocks(10);
  world_.scheduler.run_for(1s);
  const StoreSnapshot old_data = etcd_.read_prefix("");
  const SavedDisks old_disks{{"a", save_disk("a")}, {"c", save_disk("c")}};
  create_image("image0", get_last_gsn());
  ASSERT_TRUE(run_task(open_device("c", "image/image0/volume0")->write(0, make_block(1000), true)));
  crash_node("b");
  etcd_.restore_data(old_data);
  restart_on_disks(old_disks);
  ASSERT_EQ(recover_site({"b"}), "");
  start_node("b");
  expect_current_copies();
  EXPECT_THAT(get_node("b").disk.list_files(kDataDirectory), testing::Contains(HasSubstr("image0.abandoned-")));
}

TEST_F(SiteRecoveryTest, RunningCopyIsQuarantinedIfItIsOmitted) {
  write_blocks(10);
  ASSERT_EQ(recover_site({"a"}), "");
  write_blocks(10);
  expect_current_copies();
  EXPECT_TRUE(has_quarantined_copy("a"));
}

TEST_F(SiteRecoveryTest, LateCopyWithALaterViewDoesNotReplaceTheCopyOfARestoredSite) {
  crash_node("b");
  write_blocks(10);
  const StoreSnapshot old_data = etcd_.read_prefix("");
  const SavedDisks old_disks{{"a", save_disk("a")}, {"c", save_disk("c")}};
  start_node("b");
  wait_for_members("a", {"a", "b"});
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    restart_on_disks(save_member_disks());
    world_.scheduler.run_for(10s);
  }
  crash_node("b");
  etcd_.restore_data(old_data);
  restart_on_disks(old_disks);
  ASSERT_TRUE(open_epoch(2));
  write_blocks(kBlockCount);
  start_node("b");
  EXPECT_THAT(recover_site(), HasSubstr("have diverged"));
  EXPECT_FALSE(get_store_status("b"));
  ASSERT_EQ(recover_site({"b"}), "");
  expect_current_copies();
  EXPECT_TRUE(has_quarantined_copy("b"));
}

TEST_F(SiteRecoveryTest, RestartWithoutCatalogsNeedsNoCommand) {
  write_blocks(10);
  crash_site();
  const uint64_t previous_view = get_copy_set().view();
  for (const char* name : {"a", "b"}) {
    ASSERT_TRUE(get_node(name).disk.remove_path("/data/catalogs"));
    start_node(name);
  }
  wait_for_condition("a view without appliance=c", [&] { return get_copy_set().view() > previous_view; });
}

TEST_F(SiteRecoveryTest, FilesOfThePreviousVersionRefuseAnOldEtcdUntilTheyAreConverted) {
  const StoreSnapshot old_data = etcd_.read_prefix("");
  write_blocks(200);
  trim_log();
  crash_site();
  pb::EtcdProgress progress;
  pb::EtcdProgress::Group& group = *progress.add_groups();
  group.set_name(kGroup);
  group.set_id(kGroupId);
  group.set_retention_revision(etcd_.read_prefix(kRetentionPrefix).entries.at(0).revision);
  pb::ArchivedSpecs archive;
  *archive.add_specs() = spec_;
  const StoreSnapshot current_data = etcd_.read_prefix("");
  etcd_.restore_data(old_data);
  for (const char* name : kNames) {
    MemoryFileSystem& disk = get_node(name).disk;
    ASSERT_TRUE(disk.remove_path("/data/catalogs"));
    ASSERT_TRUE(journal::write_metadata_file(disk, "/data/etcd-progress", progress));
    ASSERT_TRUE(journal::write_metadata_file(disk, "/data/specifications", archive));
    start_node(name);
  }
  EXPECT_THAT(recover_site(), HasSubstr("an earlier version"));
  EXPECT_FALSE(get_store_status("a"));
  etcd_.restore_data(current_data);
  expect_current_copies();
  EXPECT_FALSE(get_node("a").disk.open_file("/data/specifications", OpenMode::kExisting));
  // Release 0.5.0 uses the first entry and refuses etcd. Release 0.6.0 uses the last.
  ASSERT_TRUE(journal::read_metadata_file(get_node("a").disk, "/data/etcd-progress", progress));
  ASSERT_EQ(progress.groups_size(), 2);
  EXPECT_EQ(progress.groups(0).spec_revision(), UINT64_MAX);
  EXPECT_EQ(progress.groups(1).spec_revision(), 0);
  crash_site();
  etcd_.restore_data(old_data);
  for (const char* name : kNames) start_node(name);
  ASSERT_EQ(recover_site(), "");
  expect_current_copies();
}

}  // namespace
}  // namespace tidemark
