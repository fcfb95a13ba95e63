// The child streams of images: their creation, placement and space, and damage, which affects only their image.
#include "protocol/extent_batch.h"
#include "recovery/storage/copy_directory.h"
#include "recovery_site.h"
#include "rpc/frame.h"

namespace tidemark {
namespace {

class ChildStreamTest : public RecoverySiteTest {
 protected:
  static constexpr uint64_t kFirstVersion = 1000;

  void SetUp() override {
    RecoverySiteTest::SetUp();
    write_blocks(kBlockCount);
    for (const char* image_id : {"image0", "image1"}) {
      create_image(image_id, get_last_gsn());
      expected_contents_[image_id] = make_image(get_last_gsn());
    }
  }
  void TearDown() override { world_.network.set_interceptor({}); }

  std::unique_ptr<BlockDevice> open_image(const std::string& image_id, const std::string& appliance = "c") {
    return open_device(appliance, get_image_export_name(image_id, "volume0"));
  }
  void write_image(const std::string& image_id, uint64_t block_index, const std::string& appliance = "c") {
    const Buffer block = make_block(next_version_++);
    ASSERT_TRUE(run_task(open_image(image_id, appliance)->write(block_index * kBlockBytes, block, true)));
    expected_contents_[image_id].replace(block_index * kBlockBytes, kBlockBytes, to_text(block.get_span()));
  }
  static std::string get_child_path(const std::string& image_id) {
    return get_child_directory(get_copy_directory(), image_id);
  }
  static StreamId get_child_id(const std::string& image_id) { return ChildStream{kStreamId, image_id}.compute_id(); }
  std::string find_child_file(const std::string& name, const std::string& image_id, const std::string& pattern) {
    const std::vector<std::string> paths = get_node(name).disk.list_files(get_child_path(image_id));
    const auto path = std::ranges::find_if(paths, [&](const std::string& each) { return each.contains(pattern); });
    return paths.at(path - paths.begin());
  }
  // Stops both members, calls `damage`, and starts them.
  void restart_members(const std::function<void()>& damage) {
    for (const char* name : {"a", "b"}) crash_node(name);
    damage();
    for (const char* name : {"a", "b"}) start_node(name);
  }
  void expect_images() {
    for (const auto& [image_id, content] : expected_contents_)
      EXPECT_TRUE(read_volume(*open_image(image_id)) == content) << image_id;
  }
  void expect_images_on_each_copy() {
    expect_images();
    for (const auto& [stopped, running] : {std::pair("a", "b"), std::pair("b", "a")}) {
      world_.scheduler.run_for(1min);
      wait_for_members("a", {"a", "b"});
      crash_node(stopped);
      wait_for_members(running, {running});
      expect_images();
      start_node(stopped);
    }
  }
  // The read fails without waiting for its timeout.
  void expect_revocation(BlockDevice& device, const std::string& image_id) {
    const Duration start_time = world_.scheduler.get_time();
    EXPECT_FALSE(run_task(device.read({0, device.get_size()})));
    EXPECT_LT(world_.scheduler.get_time() - start_time, 5s);
    wait_for_condition("the event", [&] { return has_event("image_revoked"); });
    expected_contents_.erase(image_id);
  }

  std::map<std::string, std::string> expected_contents_;
  uint64_t next_version_ = kFirstVersion;
};

TEST_F(ChildStreamTest, ImageThatIsOnlyReadHasNoStream) {
  expect_images();
  ASSERT_TRUE(run_task(open_image("image0")->list_data_extents({0, kBlockBytes})));
  EXPECT_TRUE(etcd_.read_prefix(kChildPrefix).entries.empty());
  write_image("image1", 0);
  EXPECT_THAT(list_child_ids(), testing::ElementsAre(get_child_id("image1")));
}

TEST_F(ChildStreamTest, FirstWriteSurvivesTheLossOfThePrimary) {
  get_node("b").process->runtime.set_job_delays({.maximum_delay = 100ms});
  write_image("image0", 0);
  crash_node("a");
  expect_images();
}

class InterruptedChildCreationTest : public ChildStreamTest, public testing::WithParamInterface<int> {};

TEST_P(InterruptedChildCreationTest, BackupFinishesTheFirstWrite) {
  const auto device = open_image("image0");
  TaskScope scope;
  auto write = run_in_scope(scope, device->write(0, make_block(kFirstVersion), false));
  world_.scheduler.run_for(GetParam() * 1ms);
  crash_node("a");
  ASSERT_TRUE(run_task(std::move(write)));
  expected_contents_["image0"].replace(0, kBlockBytes, to_text(make_block(kFirstVersion).get_span()));
  expect_images();
  start_node("a");
  wait_for_members("a", {"a", "b"});
  crash_node("b");
  expect_images();
}

TEST_P(InterruptedChildCreationTest, UnmountedDisksTakeNoWrite) {
  const auto device = open_image("image0");
  TaskScope scope;
  auto write = run_in_scope(scope, device->write(0, make_block(kFirstVersion), false));
  world_.scheduler.run_for(GetParam() * 1ms);
  for (const char* name : {"a", "b"}) crash_node(name);
  const SavedDisks disks = save_member_disks();
  restart_on_disks({{"a", nullptr}, {"b", nullptr}});
  world_.scheduler.run_for(20s);
  restart_on_disks(disks);
  std::ignore = run_task(std::move(write));
  write_image("image0", 0);
  expect_images();
}

INSTANTIATE_TEST_SUITE_P(DelaysInMilliseconds, InterruptedChildCreationTest, testing::Range(0, 120, 4));

TEST_F(ChildStreamTest, EtcdFromDuringTheCreationErasesNoWrite) {
  // Without a later catalog, the appliances do not refuse that etcd.
  world_.scheduler.run_for(1s);
  SavedDisks old_catalogs;
  for (const char* name : {"a", "b", "c"}) old_catalogs[name] = get_node(name).disk.take_snapshot("/data/catalogs");
  auto device = open_image("image0");
  TaskScope scope;
  auto write = run_in_scope(scope, device->write(0, make_block(kFirstVersion), true));
  while (etcd_.read_prefix(kCopySetPrefix + format_id(get_child_id("image0"))).entries.empty())
    world_.scheduler.run_for(1ms);
  const StoreSnapshot old_data = etcd_.read_prefix("");
  ASSERT_TRUE(run_task(std::move(write)));
  device.reset();
  write_image("image0", 0);
  for (const char* name : {"a", "b", "c"}) crash_node(name);
  for (const auto& [name, catalogs] : old_catalogs) get_node(name).disk.restore_snapshot("/data/catalogs", catalogs);
  etcd_.restore_data(old_data);
  for (const char* name : {"a", "b", "c"}) start_node(name);
  world_.scheduler.run_for(10s);
  EXPECT_TRUE(read_volume(*open_image("image0", "a")) == expected_contents_["image0"]);
}

// As the key sweeper of a running appliance of version 0.5.0 does.
class SweptChildTest : public ChildStreamTest {
 protected:
  void sweep_child_keys() {
    for (const std::string& prefix : {kCopySetPrefix, kCheckpointPrefix, kHolderPrefix}) {
      const StoreSnapshot snapshot = etcd_.read_prefix(prefix + format_id(get_child_id("image0")));
      for (const StoreEntry& entry : snapshot.entries) delete_value(entry.key);
    }
  }
};

TEST_F(SweptChildTest, RunningCopiesRestoreTheirSet) {
  for (uint64_t index = 0; index < 10; ++index) {
    write_image("image0", index);
    sweep_child_keys();
    world_.scheduler.run_for(index * 20ms);
    sweep_child_keys();
  }
  expect_images_on_each_copy();
}

TEST_F(SweptChildTest, RestartedAppliancesAcceptEtcd) {
  write_image("image0", 0);
  world_.scheduler.run_for(1s);
  restart_members([&] { sweep_child_keys(); });
  expect_images();
  restart_members([] {});
  expect_images_on_each_copy();
}

TEST_F(SweptChildTest, OutdatedCopyServesNoOlderBlock) {
  write_image("image0", 0);
  crash_node("b");
  write_image("image0", 0);
  crash_node("a");
  sweep_child_keys();
  start_node("b");
  EXPECT_FALSE(run_task(open_image("image0")->read({0, kBlockBytes})));
  start_node("a");
  expect_images_on_each_copy();
}

TEST_F(SweptChildTest, PrimaryWithoutTheWritesDoesNotCreateTheChildAgain) {
  write_image("image0", 0);
  crash_node("b");
  wait_for_members("a", {"a"});
  crash_node("a");
  ASSERT_TRUE(get_node("a").disk.remove_path(get_child_path("image0")));
  sweep_child_keys();
  start_node("a");
  wait_for_problem("a", "has the image's writes");
  start_node("b");
  expect_images_on_each_copy();
}

TEST_F(ChildStreamTest, ApplianceThatMissedTheFirstWriteServesNoOlderBlock) {
  const auto stale_device = open_image("image0");
  world_.network.block_traffic(etcd_.get_name(), "c");
  write_image("image0", 0, "b");
  EXPECT_FALSE(run_task(stale_device->read({0, kBlockBytes})));
  world_.network.unblock_traffic(etcd_.get_name(), "c");
  EXPECT_TRUE(read_volume(*stale_device) == expected_contents_["image0"]);
}

TEST_F(ChildStreamTest, WrittenImageTakesNewConnectionsAndWritesWithoutEtcd) {
  write_image("image0", 0);
  wait_for_condition("a witness", [&] { return !get_copy_set(get_child_id("image0")).witnesses().empty(); });
  etcd_.set_quorum(false);
  write_image("image0", 1);
  expect_images();
}

TEST_F(ChildStreamTest, WriteWithoutAWitnessWaitsForEtcd) {
  write_image("image0", 0, "a");
  wait_for_condition("a witness", [&] { return !get_copy_set(get_child_id("image0")).witnesses().empty(); });
  const auto device = open_image("image0", "a");
  etcd_.set_quorum(false);
  crash_node("c");
  const auto write_block = [&] { return device->write(0, make_block(next_version_), true); };
  EXPECT_FALSE(run_task(run_with_timeout(client_runtime_, 10s, write_block())));
  etcd_.set_quorum(true);
  EXPECT_TRUE(run_task(write_block()));
}

TEST_F(ChildStreamTest, ChildFollowsThePlacementOfItsParentWithItsZeros) {
  const auto device = open_image("image0");
  for (uint64_t index = 0; index < 2000; ++index) {
    const Extent extent{index * 97, 50};
    ASSERT_TRUE(run_task(device->write_zeros(extent, true, false)));
    expected_contents_["image0"].replace(extent.offset, extent.length, extent.length, '\0');
  }
  world_.scheduler.run_for(1min);
  set_placement({"c"});
  wait_for_members("c", {"c"});
  for (const char* name : {"a", "b"})
    wait_for_condition("the deletion", [&] { return !get_node(name).disk.list_directory(get_child_path("image0")); });
  expect_images();
}

TEST_F(ChildStreamTest, OverwritesTakeBoundedSpaceAndNoHistory) {
  constexpr uint64_t kWriteCount = 3000;
  const uint64_t log_bytes = get_report("a").log_bytes();
  auto device = open_image("image0");
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    if (index == kWriteCount / 2) {
      restart_members([] {});
      device = open_image("image0");
    }
    ASSERT_TRUE(run_task(device->write(index % 16 * kBlockBytes, make_block(kFirstVersion + index), false)));
  }
  for (const char* name : {"a", "b"})
    EXPECT_LT(get_node(name).disk.get_used_bytes(get_child_path("image0")), kWriteCount * kBlockBytes / 5);
  EXPECT_EQ(get_report("a").log_bytes(), log_bytes);
}

TEST_F(ChildStreamTest, ApplianceThatWasDownDeletesTheRestOfAClosedImage) {
  write_image("image0", 0);
  crash_node("b");
  // As after an interrupted deletion.
  ASSERT_TRUE(invalidate_copy_directory(get_node("b").disk, get_child_path("image0")));
  delete_value(kImagePrefix + "image0");
  start_node("b");
  wait_for_condition("the deletion", [&] { return !get_node("b").disk.list_directory(get_child_path("image0")); });
  EXPECT_FALSE(has_event("copies_unknown"));
}

TEST_F(ChildStreamTest, TestImageLiesOverItsSalvageImage) {
  constexpr Extent kSalvaged{2 * kBlockBytes, kBlockBytes};
  create_image("salvage", get_last_gsn());
  auto image =
      parse_message<pb::ImageRecord>(to_bytes(etcd_.read_prefix(kImagePrefix + "salvage").entries.at(0).value)).value();
  image.mutable_salvage();
  put_value(kImagePrefix + "salvage", image);
  pb::WriteSalvage write;
  write.set_volume_id(kVolumeId);
  write.set_salvage_id("salvage");
  *write.add_extents() = to_proto(kSalvaged);
  const BufferChain payload{encode_extent_batch(kStreamId, kVolumeId, {kSalvaged}, make_block(999))};
  ASSERT_TRUE(run_task(call_primary(write, payload)));
  image.mutable_salvage()->set_is_complete(true);
  put_value(kImagePrefix + "salvage", image);
  EXPECT_TRUE(has_error_code(run_task(call_primary(write, payload)), ErrorCode::kFailedPrecondition));
  const std::string content =
      make_image(get_last_gsn()).replace(kSalvaged.offset, kBlockBytes, to_text(make_block(999).get_span()));

  pb::HashExtents request;
  request.set_volume_id(kVolumeId);
  request.set_salvage_id("salvage");
  *request.mutable_at() = to_proto(get_last_gsn());
  *request.add_extents() = to_proto(Extent{kBlockBytes, 3 * kBlockBytes});
  request.set_block_bytes(kBlockBytes);
  std::string expected_hashes;
  for (const uint64_t index : {1, 2, 3})
    expected_hashes += to_text(compute_content_hash(to_bytes(content.substr(index * kBlockBytes, kBlockBytes))));
  EXPECT_TRUE(run_task(call_primary(request)).value().copies(0).hashes() == expected_hashes);

  for (const char* image_id : {"salvage-first", "salvage-second"}) {
    create_image(image_id, get_last_gsn());
    expected_contents_[image_id] = content;
  }
  ASSERT_TRUE(run_task(open_image("salvage-first")->write_zeros({kSalvaged.offset - 10, 20}, true, false)));
  expected_contents_["salvage-first"].replace(kSalvaged.offset - 10, 20, 20, '\0');
  expect_images_on_each_copy();
}

class ChildDamageTest : public ChildStreamTest {
 protected:
  void SetUp() override {
    ChildStreamTest::SetUp();
    for (const char* image_id : {"image0", "image1"}) {
      for (uint64_t index = 0; index < 4; ++index) write_image(image_id, index);
    }
  }
};

TEST_F(ChildDamageTest, MissingDirectoryIsReplaced) {
  restart_members([&] { ASSERT_TRUE(get_node("a").disk.remove_path(get_child_path("image0"))); });
  expect_images_on_each_copy();
}

TEST_F(ChildDamageTest, RebuildOfTheParentLeavesItsChildrenAlone) {
  std::set<StreamId> rebuilt_ids;
  world_.network.set_interceptor([&](SimulatedNetwork::InterceptedMessage message) {
    const Frame frame = parse_frame(message.bytes).value();
    if (frame.header.method_id != get_method_id<pb::StartSession>()) return message.transmit();
    const auto request = parse_message<pb::StartSession>(frame.message.body.get_span()).value();
    if (request.creation_case() != pb::StartSession::CREATION_NOT_SET) rebuilt_ids.insert(request.stream_id());
    message.transmit();
  });
  restart_members([&] {
    for (const char* name : {"manifest", "manifest.duplicate"})
      get_node("b").disk.flip_bit(get_copy_directory() + "/journal/" + name, 6);
  });
  expect_images_on_each_copy();
  EXPECT_THAT(rebuilt_ids, testing::ElementsAre(kStreamId));
}

TEST_F(ChildDamageTest, OldJournalIsReplaced) {
  const std::string path = get_child_path("image0") + "/journal";
  const MemoryFileSystem::Snapshot old_journal = get_node("a").disk.take_snapshot(path);
  write_image("image0", 10);
  restart_members([&] { get_node("a").disk.restore_snapshot(path, old_journal); });
  expect_images_on_each_copy();
}

TEST_F(ChildDamageTest, CorruptMetadataOfDifferentImagesIsReplacedBothWays) {
  restart_members([&] {
    for (const char* name : {"manifest", "manifest.duplicate"})
      get_node("a").disk.flip_bit(get_child_path("image0") + "/journal/" + name, 6);
    for (const uint64_t offset : {6, 4096 + 6})
      get_node("b").disk.flip_bit(find_child_file("b", "image1", "/segment-"), offset);
  });
  expect_images_on_each_copy();
  wait_for_members("a", {"a", "b"});
  expect_copies(2, get_last_gsn());
}

TEST_F(ChildDamageTest, ReplacementOnTheBackupKeepsConcurrentWrites) {
  restart_members([&] { ASSERT_TRUE(get_node("b").disk.remove_path(get_child_path("image0"))); });
  for (uint64_t index = 0; index < 300; ++index) write_image("image0", 2 + index % 50);
  expect_images_on_each_copy();
}

TEST_F(ChildDamageTest, WritesContinueDuringTheReplacementOfThePrimary) {
  ASSERT_TRUE(get_node("a").disk.remove_path(find_child_file("a", "image0", "/segment-")));
  // They span the detection and the replacement.
  const Duration deadline = world_.scheduler.get_time() + 4s;
  for (uint64_t index = 0; world_.scheduler.get_time() < deadline; ++index) {
    write_image("image0", 1 + index % (kBlockCount - 1));
    ASSERT_TRUE(read_volume(*open_image("image0")) == expected_contents_["image0"]) << "index=" << index;
  }
  EXPECT_TRUE(has_event("copy_damaged"));
  expect_images_on_each_copy();
}

TEST_F(ChildDamageTest, CorruptBlockEvictsNoCopy) {
  restart_members([&] {
    ASSERT_GT(corrupt_block("a", kFirstVersion), 0);
    ASSERT_GT(corrupt_block("b", kFirstVersion + 1), 0);
  });
  world_.scheduler.run_for(1min);
  EXPECT_FALSE(has_event("copy_removed"));
  expect_images_on_each_copy();
}

TEST_F(ChildDamageTest, CorruptBlocksInTheLayersOfBothCopiesAreRepaired) {
  world_.scheduler.run_for(30s);
  restart_members([&] {
    ASSERT_GT(corrupt_block("a", kFirstVersion + 3), 0);
    ASSERT_GT(corrupt_block("b", kFirstVersion), 0);
  });
  expect_images_on_each_copy();
  EXPECT_FALSE(has_event("blocks_lost"));
}

TEST_F(ChildDamageTest, OutdatedCopyIsNoReplacement) {
  const auto device = open_image("image0");
  crash_node("b");
  write_image("image0", 10);
  crash_node("a");
  ASSERT_TRUE(get_node("a").disk.remove_path(get_child_path("image0")));
  for (const char* name : {"a", "b"}) start_node(name);
  expect_revocation(*device, "image0");
  expect_images_on_each_copy();
}

TEST_F(ChildDamageTest, CopyOutsideTheSetContinuesOnlyTheImageWhoseWritesItHas) {
  const auto device = open_image("image0");
  crash_node("b");
  wait_for_members("a", {"a"});
  write_image("image0", 10);
  crash_node("a");
  start_node("b");
  declare_lost("a");
  expect_revocation(*device, "image0");
  expect_images();
}

TEST_F(ChildDamageTest, ImageWaitsForADiskThatIsNotMounted) {
  crash_node("b");
  wait_for_members("a", {"a"});
  write_image("image0", 10);
  const MemoryFileSystem::Snapshot disk = save_disk("a");
  restart_on_disks({{"a", nullptr}});
  start_node("b");
  world_.scheduler.run_for(1min);
  restart_on_disks({{"a", disk}});
  expect_images_on_each_copy();
}

TEST_F(ChildDamageTest, WriteErrorsOfTheOnlyMemberRevokeNoImage) {
  set_placement({"a"});
  wait_for_members("a", {"a"});
  world_.scheduler.run_for(1min);
  crash_node("a");
  get_node("a").disk.set_faults({.write_error_probability = 1,
                                 .sync_error_probability = 1,
                                 .path_prefix = get_child_path("image0") + "/journal"});
  start_node("a");
  world_.scheduler.run_for(1min);
  get_node("a").disk.set_faults({});
  EXPECT_FALSE(has_event("image_revoked"));
  expect_images();
}

TEST_F(ChildDamageTest, CorruptBlockOfTheOnlyCopyDoesNotPreventASecondCopy) {
  crash_node("b");
  replace_disk("b");
  ASSERT_GT(corrupt_block("a", kFirstVersion), 0);
  start_node("b");
  wait_for_problem("a", "declare-lost group0 b");
  declare_lost("b");
  wait_for_members("a", {"a", "b"});
  wait_for_condition("the event", [&] { return has_event("blocks_lost"); });
  crash_node("a");
  const auto device = open_image("image0");
  EXPECT_FALSE(run_task(device->read({0, kBlockBytes})));
  EXPECT_TRUE(to_text(run_task(device->read({kBlockBytes, kBlockBytes})).value().get_span()) ==
              expected_contents_["image0"].substr(kBlockBytes, kBlockBytes));
}

TEST_F(ChildDamageTest, CorruptBlockWaitsForADiskThatIsNotMounted) {
  crash_node("b");
  const MemoryFileSystem::Snapshot disk = save_disk("b");
  ASSERT_GT(corrupt_block("a", kFirstVersion), 0);
  restart_on_disks({{"b", nullptr}});
  world_.scheduler.run_for(1min);
  restart_on_disks({{"b", disk}});
  wait_for_members("a", {"a", "b"});
  expect_images_on_each_copy();
}

TEST_F(ChildDamageTest, DataFileThatIsMissingAtTheStartIsNoticedBeforeTheScrub) {
  crash_node("b");
  ASSERT_TRUE(get_node("b").disk.remove_path(find_child_file("b", "image0", "/segment-")));
  start_node("b");
  world_.scheduler.run_for(3s);
  crash_node("a");
  expect_images();
}

TEST_F(ChildDamageTest, ImageIsRevokedIfEveryCopyLacksTheDataFile) {
  const auto device = open_image("image0");
  restart_members([&] {
    for (const char* name : {"a", "b"})
      ASSERT_TRUE(get_node(name).disk.remove_path(find_child_file(name, "image0", "/segment-")));
  });
  expect_revocation(*device, "image0");
  expect_images();
}

TEST_F(ChildDamageTest, OnlyCopyWithACorruptBlockMovesItsOtherBlocks) {
  set_placement({"a"});
  world_.scheduler.run_for(5s);
  ASSERT_GT(corrupt_block("a", kFirstVersion), 0);
  set_placement({"c"});
  wait_for_members("c", {"c"});
  EXPECT_FALSE(run_task(open_image("image0")->read({0, kBlockBytes})));
  write_image("image0", 0);
  expect_images();
}

TEST_F(ChildDamageTest, CorruptBlockLeavesTheParentInSync) {
  crash_node("b");
  ASSERT_GT(corrupt_block("a", kFirstVersion), 0);
  wait_for_problem("a", "declare-lost group0 b");
  EXPECT_TRUE(get_report("a").is_in_sync());
  EXPECT_TRUE(get_report("a").has_unsynced_child());
}

TEST_F(ChildDamageTest, RestartResendsOnlyTheMissedWrites) {
  crash_node("b");
  write_image("image1", 10);
  uint64_t sent_bytes = 0;
  world_.network.set_interceptor([&](SimulatedNetwork::InterceptedMessage message) {
    const Frame frame = parse_frame(message.bytes).value();
    if (frame.header.method_id == get_method_id<pb::Replicate>()) sent_bytes += frame.message.payload.size();
    message.transmit();
  });
  start_node("b");
  wait_for_members("a", {"a", "b"});
  world_.network.set_interceptor({});
  EXPECT_THAT(sent_bytes, testing::AllOf(testing::Gt(kBlockBytes), testing::Lt(2 * kBlockBytes)));
  expect_images_on_each_copy();
}

}  // namespace
}  // namespace tidemark
