// Damage to an overlay affects only its image, is repaired from the other copy, and never spreads to it.
#include "recovery/storage/overlay_set.h"
#include "recovery_site.h"

namespace tidemark {
namespace {

class OverlayDamageTest : public RecoverySiteTest {
 protected:
  static constexpr uint64_t kFirstVersion = 1000;

  void SetUp() override {
    RecoverySiteTest::SetUp();
    write_blocks(kBlockCount);
    for (const char* image_id : {"image0", "image1"}) {
      create_image(image_id, get_last_gsn());
      expected_contents_[image_id] = make_image(get_last_gsn());
      for (uint64_t index = 0; index < 4; ++index) write_image(image_id, index);
    }
  }
  std::unique_ptr<BlockDevice> open_image(const std::string& image_id) {
    return open_device("c", get_image_export_name(image_id, "volume0"));
  }
  void write_image(const std::string& image_id, uint64_t block_index) {
    const Buffer block = make_block(next_version_++);
    ASSERT_TRUE(run_task(open_image(image_id)->write(block_index * kBlockBytes, block, true)));
    expected_contents_[image_id].replace(block_index * kBlockBytes, kBlockBytes, to_text(block.get_span()));
  }
  std::string get_overlay_path(const std::string& image_id) const {
    return fmt::format("{}/overlays/{}+{}+{}", get_copy_directory(), kVolumeId, get_last_gsn(), image_id);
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

  std::map<std::string, std::string> expected_contents_;
  uint64_t next_version_ = kFirstVersion;
};

TEST_F(OverlayDamageTest, MissingDirectoryIsReplaced) {
  restart_members([&] { ASSERT_TRUE(get_node("a").disk.remove_path(get_overlay_path("image0"))); });
  expect_images_on_each_copy();
}

TEST_F(OverlayDamageTest, OldTableIsReplaced) {
  const std::string path = get_overlay_path("image0") + "/table";
  const MemoryFileSystem::Snapshot old_table = get_node("a").disk.take_snapshot(path);
  write_image("image0", 10);
  restart_members([&] { get_node("a").disk.restore_snapshot(path, old_table); });
  expect_images_on_each_copy();
}

TEST_F(OverlayDamageTest, CorruptMetadataOfDifferentImagesIsReplacedBothWays) {
  restart_members([&] {
    get_node("a").disk.flip_bit(get_overlay_path("image0") + "/chunks", 6);
    get_node("b").disk.flip_bit(get_overlay_path("image1") + "/table", 300);
  });
  expect_images_on_each_copy();
  wait_for_members("a", {"a", "b"});
  expect_copies(2, get_last_gsn());
}

TEST_F(OverlayDamageTest, ReplacementOnTheBackupKeepsConcurrentWrites) {
  restart_members([&] { ASSERT_TRUE(get_node("b").disk.remove_path(get_overlay_path("image0"))); });
  for (uint64_t index = 0; index < 300; ++index) write_image("image0", 2 + index % 50);
  expect_images_on_each_copy();
}

TEST_F(OverlayDamageTest, WriteWaitsForTheReplacementOnThePrimary) {
  ASSERT_TRUE(get_node("a").disk.remove_path(get_overlay_path("image0") + "/chunks"));
  // They span the detection and the replacement.
  const Duration deadline = world_.scheduler.get_time() + 4s;
  for (uint64_t index = 0; world_.scheduler.get_time() < deadline; ++index) {
    write_image("image0", index % kBlockCount);
    ASSERT_TRUE(read_volume(*open_image("image0")) == expected_contents_["image0"]) << "index=" << index;
  }
  EXPECT_TRUE(has_event("copy_repaired"));
  expect_images_on_each_copy();
}

TEST_F(OverlayDamageTest, CorruptBlockEvictsNoCopy) {
  restart_members([&] {
    ASSERT_GT(corrupt_block("a", kFirstVersion), 0);
    ASSERT_GT(corrupt_block("b", kFirstVersion + 1), 0);
  });
  world_.scheduler.run_for(1min);
  EXPECT_FALSE(has_event("copy_removed"));
  expect_images_on_each_copy();
}

TEST_F(OverlayDamageTest, OutdatedOverlayIsNoReplacement) {
  crash_node("b");
  write_image("image0", 10);
  crash_node("a");
  ASSERT_TRUE(get_node("a").disk.remove_path(get_overlay_path("image0")));
  for (const char* name : {"a", "b"}) start_node(name);
  wait_for_members("a", {"a", "b"});
  for (const char* name : {"a", "b"}) wait_for_problem(name, "no other copy has them");
  EXPECT_FALSE(run_task(open_image("image0")->read({10 * kBlockBytes, kBlockBytes})));
  delete_value(kImagePrefix + "image0");
  expected_contents_.erase("image0");
  expect_images_on_each_copy();
}

TEST_F(OverlayDamageTest, CorruptBlockOfTheOnlyCopyDoesNotPreventASecondCopy) {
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

TEST_F(OverlayDamageTest, CorruptBlockWaitsForADiskThatIsNotMounted) {
  crash_node("b");
  const MemoryFileSystem::Snapshot disk = save_disk("b");
  ASSERT_GT(corrupt_block("a", kFirstVersion), 0);
  restart_on_disks({{"b", nullptr}});
  world_.scheduler.run_for(1min);
  restart_on_disks({{"b", disk}});
  wait_for_members("a", {"a", "b"});
  expect_images_on_each_copy();
}

TEST_F(OverlayDamageTest, DataFileThatIsMissingAtTheStartIsNoticedBeforeTheScrub) {
  crash_node("b");
  ASSERT_TRUE(get_node("b").disk.remove_path(get_overlay_path("image0") + "/slot0-0000000000"));
  start_node("b");
  world_.scheduler.run_for(3s);
  crash_node("a");
  expect_images();
}

TEST_F(OverlayDamageTest, ReadFailsWithoutRetriesIfEveryCopyLacksTheDataFile) {
  restart_members([&] {
    for (const char* name : {"a", "b"})
      ASSERT_TRUE(get_node(name).disk.remove_path(get_overlay_path("image0") + "/slot0-0000000000"));
  });
  wait_for_members("a", {"a", "b"});
  wait_for_problem("a", "no other copy has them");
  const Duration start_time = world_.scheduler.get_time();
  EXPECT_FALSE(run_task(open_image("image0")->read({0, kBlockBytes})));
  EXPECT_LT(world_.scheduler.get_time() - start_time, 5s);
}

TEST_F(OverlayDamageTest, CorruptTableSectorIsRepairedWithoutDiscardingTheOthers) {
  restart_members([&] {
    get_node("a").disk.flip_bit(get_overlay_path("image0") + "/table", 512 + 300);
    ASSERT_GT(corrupt_block("b", kFirstVersion), 0);
  });
  expect_images_on_each_copy();
  EXPECT_FALSE(has_event("blocks_lost"));
}

TEST_F(OverlayDamageTest, OnlyCopyWithACorruptTableSectorMovesItsOtherBlocks) {
  set_placement({"a"});
  world_.scheduler.run_for(5s);
  crash_node("a");
  get_node("a").disk.flip_bit(get_overlay_path("image0") + "/table", 512 + 300);
  start_node("a");
  set_placement({"c"});
  wait_for_members("c", {"c"});
  expect_images();
}

TEST_F(OverlayDamageTest, OverlayThatIsMissingBeforeItWasListedIsReplaced) {
  restart_members([&] {
    for (const char* name : {"a", "b"}) {
      const auto state_file = get_node(name).disk.open_file(get_copy_directory() + "/state", OpenMode::kExisting);
      ASSERT_TRUE((*state_file)->resize(8192));
    }
    ASSERT_TRUE(get_node("a").disk.remove_path(get_overlay_path("image0")));
  });
  expect_images_on_each_copy();
}

TEST_F(OverlayDamageTest, SoleMemberWithACorruptBlockStaysInSync) {
  crash_node("b");
  ASSERT_GT(corrupt_block("a", kFirstVersion), 0);
  wait_for_problem("a", "declare-lost group0 b");
  EXPECT_TRUE(get_report("a").is_in_sync());
}

TEST_F(OverlayDamageTest, RestartResendsOnlyTheOverlaysThatDiffer) {
  crash_node("b");
  write_image("image1", 10);
  MemoryFileSystem& disk = get_node("b").disk;
  const uint64_t used_bytes = disk.get_used_bytes(get_overlay_path("image0"));
  start_node("b");
  wait_for_members("a", {"a", "b"});
  // A block that is written again goes to its other slot.
  EXPECT_EQ(disk.get_used_bytes(get_overlay_path("image0")), used_bytes);
  expect_images_on_each_copy();
}

TEST(OverlaySetTest, ZerosAreReadAsRanges) {
  MemoryFileSystem disk;
  OverlaySet overlays(disk, "/copy", make_journal_cache(0),
                      [](const pb::OverlayId&, uint64_t, MutableByteSpan) { return Status(); });
  ASSERT_TRUE(overlays.load(0));
  pb::ReadOverlay request;
  request.mutable_id()->set_image_id("image0");
  request.set_maximum_bytes(kMebibyte);
  ASSERT_TRUE(overlays.apply_writes({{request.id(), {0, 100 * kGibibyte}}}, 1));
  const std::vector<OverlayWrite> writes = overlays.read_blocks(request).value();
  EXPECT_EQ(writes.back().extent.get_end(), 100 * kGibibyte);
  EXPECT_TRUE(std::ranges::all_of(writes, [](const OverlayWrite& write) { return write.data.empty(); }));
}

}  // namespace
}  // namespace tidemark
