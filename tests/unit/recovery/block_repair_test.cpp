// A block is lost only if no copy has it.
#include "recovery_site.h"

namespace tidemark {
namespace {

class StoredBlockTest : public RecoverySiteTest {
 protected:
  // Returns the path and the offset of the block of `version`, for each file of the appliance `name` that has it.
  std::vector<std::pair<std::string, size_t>> find_block_locations(const std::string& name, uint64_t version) {
    MemoryFileSystem& disk = get_node(name).disk;
    const Buffer block = make_block(version);
    std::vector<std::pair<std::string, size_t>> locations;
    for (const std::string& path : disk.list_files(get_copy_directory())) {
      const Buffer content = Buffer::allocate(disk.get_content(path).get_size());
      disk.get_content(path).read(0, content.get_span());
      const size_t offset = to_text(content.get_span()).find(to_text(block.get_span()));
      if (offset != std::string_view::npos) locations.emplace_back(path, offset);
    }
    EXPECT_FALSE(locations.empty()) << "no file has the block of version=" << version;
    return locations;
  }
};

// The parameter is whether trimming has passed the corrupt blocks.
class BlockRepairTest : public StoredBlockTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr Gsn kPoint{kTerm, 60};

  void SetUp() override {
    RecoverySiteTest::SetUp();
    write_blocks(kPoint.index);
    create_image("image0", kPoint);
  }
  void write_and_trim() {
    write_blocks(200);
    if (GetParam()) trim_log({kPoint});
    world_.scheduler.run_for(2s);
  }
  // Corrupts a block of "a", and both manifests of the stopped "b". Returns the functions that restore those two.
  std::vector<std::function<void()>> corrupt_block_and_manifests() {
    crash_node("b");
    write_and_trim();
    EXPECT_GT(corrupt_block("a", 30), 0);
    const std::string path = get_copy_directory() + "/journal/manifest";
    return {get_node("b").disk.flip_bit(path, 3), get_node("b").disk.flip_bit(path + ".duplicate", 3)};
  }
  void expect_no_loss(const std::vector<std::string>& members) {
    world_.scheduler.run_for(2min);
    wait_for_members(members.front(), members);
    expect_copies(members.size(), kPoint);
    EXPECT_FALSE(has_event("blocks_lost"));
  }
};

INSTANTIATE_TEST_SUITE_P(LogAndLayers, BlockRepairTest, testing::Bool());

TEST_P(BlockRepairTest, CopyOutsideTheSetSuppliesTheBlock) {
  crash_node("b");
  write_and_trim();
  ASSERT_GT(corrupt_block("a", 30), 0);
  start_node("b");
  expect_no_loss({"a", "b"});
}

TEST_P(BlockRepairTest, CopyOutsideThePlacementIsAwaited) {
  crash_node("b");
  write_and_trim();
  ASSERT_GT(corrupt_block("a", 30), 0);
  set_placement({"a", "c"});
  world_.scheduler.run_for(2min);
  wait_for_problem("a", "declare-lost group0 b");
  start_node("b");
  expect_no_loss({"a", "c"});
}

TEST_P(BlockRepairTest, CopyWithoutAnIntactManifestSuppliesTheBlock) {
  corrupt_block_and_manifests();
  start_node("b");
  expect_no_loss({"a", "b"});
}

TEST_P(BlockRepairTest, CopyWithoutAnIntactManifestIsAwaited) {
  std::vector<std::function<void()>> undo_steps = corrupt_block_and_manifests();
  for (const auto& [path, offset] : find_block_locations("b", 30))
    undo_steps.push_back(get_node("b").disk.flip_bit(path, offset));
  start_node("b");
  world_.scheduler.run_for(2min);
  wait_for_problem("a", "declare-lost group0 b");
  for (const auto& undo : undo_steps) undo();
  expect_no_loss({"a", "b"});
}

TEST_P(BlockRepairTest, CopiesWithDifferentCorruptBlocksRepairEachOther) {
  write_and_trim();
  ASSERT_GT(corrupt_block("a", 30), 0);
  ASSERT_GT(corrupt_block("b", 31), 0);
  expect_no_loss({"a", "b"});
}

// Each image of one of these records also needs the next one, which is corrupt in the other copy.
TEST_P(BlockRepairTest, CopiesWithOverlappingCorruptRecordsRepairEachOther) {
  constexpr uint64_t kOffset = kBlockCount * kBlockBytes;
  constexpr uint64_t kFirstVersion = 1000;
  std::string expected(3 * kBlockBytes, '\0');
  for (uint64_t index = 0; index < 4; ++index) {
    const Buffer block = make_block(kFirstVersion + index);
    expected.replace(index * kBlockBytes / 2, kBlockBytes, to_text(block.get_span()));
    BatchBuilder builder;
    builder.add_write({{kTerm, ++last_index_}}, kVolumeId, kOffset + index * kBlockBytes / 2, block);
    ASSERT_TRUE(run_task(append_batch(builder.build(
        {.stream_id = kStreamId, .epoch = position_.epoch, .sequence = ++position_.sequence, .term = kTerm}))));
  }
  write_and_trim();
  for (uint64_t index = 0; index < 4; ++index)
    ASSERT_GT(corrupt_block(index % 2 == 0 ? "a" : "b", kFirstVersion + index), 0);
  expect_no_loss({"a", "b"});
  pb::HashExtents request;
  request.set_volume_id(kVolumeId);
  *request.mutable_at() = to_proto(kMaximumGsn);
  *request.add_extents() = to_proto(Extent{kOffset, expected.size()});
  request.set_block_bytes(expected.size());
  request.set_from_every_copy(true);
  const auto reply = run_task(call_primary(request));
  ASSERT_TRUE(reply) << reply.error().message;
  const ContentHash expected_hash = compute_content_hash(to_bytes(expected));
  for (const auto& copy : reply->copies()) EXPECT_EQ(copy.hashes(), to_text(expected_hash));
}

TEST_P(BlockRepairTest, BlockThatIsCorruptInBothCopiesFailsAlone) {
  write_and_trim();
  for (const char* name : {"a", "b"}) ASSERT_GT(corrupt_block(name, 30), 0);
  ASSERT_GT(corrupt_block("a", 31), 0);
  world_.scheduler.run_for(2min);
  wait_for_members("a", {"a", "b"});
  EXPECT_TRUE(has_event("blocks_lost"));
  const auto device = open_device("c", "image/image0/volume0");
  for (uint64_t index = 1; index <= kPoint.index; ++index) {
    const Result<Buffer> block = run_task(device->read({index * kBlockBytes, kBlockBytes}));
    ASSERT_EQ(block.has_value(), index != 30) << "index=" << index;
    if (block) EXPECT_TRUE(std::ranges::equal(block->get_span(), make_block(index).get_span())) << "index=" << index;
  }
}

// The parameters are the writes whose batch headers are corrupt in the copies "a" and "b". They are in one span.
class HeaderRepairTest : public StoredBlockTest, public testing::WithParamInterface<std::pair<int, int>> {
 protected:
  void corrupt_batch_header(const std::string& name, uint64_t version) {
    for (const auto& [path, offset] : find_block_locations(name, version))
      get_node(name).disk.flip_bit(path, offset - 1);
  }
};

INSTANTIATE_TEST_SUITE_P(Writes, HeaderRepairTest,
                         testing::Values(std::pair(2, 5), std::pair(5, 2), std::pair(1, 6), std::pair(2, 3),
                                         std::pair(3, 2)));

TEST_P(HeaderRepairTest, CopiesWithDifferentCorruptHeadersRepairEachOther) {
  write_blocks(6);
  corrupt_batch_header("a", GetParam().first);
  corrupt_batch_header("b", GetParam().second);
  world_.scheduler.run_for(30min);
  EXPECT_TRUE(has_event("copy_repaired"));
  for (const char* name : {"a", "b"}) crash_node(name);
  for (const char* name : {"a", "b"}) start_node(name);
  world_.scheduler.run_for(1min);
  ASSERT_FALSE(has_event("copy_damaged"));
  expect_copies(2, get_last_gsn());
}

TEST_P(HeaderRepairTest, CopiesThatRestartBeforeTheRepairRepairEachOther) {
  write_blocks(6);
  for (const char* name : {"a", "b"}) crash_node(name);
  corrupt_batch_header("a", GetParam().first);
  corrupt_batch_header("b", GetParam().second);
  for (const char* name : {"a", "b"}) start_node(name);
  world_.scheduler.run_for(1min);
  EXPECT_FALSE(has_event("copy_salvaged"));
  expect_copies(2, get_last_gsn());
}

TEST_P(HeaderRepairTest, CopiesWithTheSameCorruptHeaderAreIntactOnceItIsTrimmed) {
  write_blocks(6);
  for (const char* name : {"a", "b"}) corrupt_batch_header(name, GetParam().first);
  for (const char* name : {"a", "b"}) wait_for_problem(name, "corrupt data is not repaired");
  write_blocks(100);
  trim_log();
  wait_for_condition("two intact copies", [&] { return get_report("a").is_in_sync() && get_report("b").is_in_sync(); });
  expect_copies(2, get_last_gsn());
}

TEST_P(HeaderRepairTest, RepairableHeaderRequestsNoTrim) {
  write_blocks(6);
  world_.scheduler.run_for(10min);  // The next scrub pass is minutes away.
  crash_node("b");
  wait_for_members("a", {"a"});
  corrupt_batch_header("a", GetParam().first);
  corrupt_batch_header("b", GetParam().second);
  start_node("b");
  for (Duration elapsed{}; elapsed < 20s; elapsed += 1ms) {
    world_.scheduler.run_for(1ms);
    ASSERT_TRUE(from_proto(get_report("a").unreadable_log_gsn()).is_zero());
  }
  EXPECT_TRUE(has_event("copy_repaired"));
  expect_copies(2, get_last_gsn());
}

// The parameter is the prefix of the file's name.
class OnlyCopyMetadataTest : public RecoverySiteTest, public testing::WithParamInterface<std::string> {};

INSTANTIATE_TEST_SUITE_P(Files, OnlyCopyMetadataTest, testing::Values("manifest", "segment-"));

TEST_P(OnlyCopyMetadataTest, CopyReopensWithACorruptChecksum) {
  crash_node("b");
  write_blocks(6);
  crash_node("a");
  MemoryFileSystem& disk = get_node("a").disk;
  std::vector<std::string> paths = disk.list_files(get_copy_directory());
  std::erase_if(paths, [](const std::string& path) { return !path.contains("/" + GetParam()); });
  disk.flip_bit(std::ranges::min(paths), 0);
  start_node("a");
  world_.scheduler.run_for(1min);
  EXPECT_TRUE(get_report("a").is_in_sync());
  expect_copies(1, get_last_gsn());
}

class UnreadableSectorTest : public StoredBlockTest {
 protected:
  void make_block_unreadable(const std::string& name, uint64_t version) {
    for (const auto& [path, offset] : find_block_locations(name, version))
      get_node(name).disk.set_faults({.path_prefix = path, .unreadable_extent = {offset + 100, 1}});
  }
};

TEST_F(UnreadableSectorTest, UnreadableSectorOfThePrimaryDoesNotDelayAThirdCopy) {
  write_blocks(60);
  world_.scheduler.run_for(10min);  // The next scrub pass is minutes away.
  make_block_unreadable("a", 30);
  set_placement({"a", "b", "c"});
  world_.scheduler.run_for(10s);
  EXPECT_THAT(get_copy_set().in_sync(), testing::Contains("c"));
  EXPECT_TRUE(has_event("copy_disk_error"));
}

TEST_F(UnreadableSectorTest, CopyIsRebuiltInOtherFiles) {
  write_blocks(200);
  trim_log();
  write_blocks(20);
  MemoryFileSystem& disk = get_node("b").disk;
  const std::string path = find_block_locations("b", 180).at(0).first;
  disk.set_faults({.read_error_probability = 1, .path_prefix = path});
  wait_for_condition("the file's removal", [&] { return !disk.open_file(path, OpenMode::kExisting); });
  disk.set_faults({});
  wait_for_members("a", {"a", "b"});
  expect_copies(2, get_last_gsn());
}

TEST_F(UnreadableSectorTest, DifferentUnreadableSectorsOfBothCopiesLoseNoBlock) {
  constexpr uint64_t kWriteCount = 60;
  write_blocks(kWriteCount);
  world_.scheduler.run_for(2s);  // The sealed segments are indexed.
  create_image("image0", {kTerm, kWriteCount});
  const std::string expected_content = read_volume(*open_device("c", "image/image0/volume0"));
  make_block_unreadable("a", 5);
  make_block_unreadable("b", 30);
  world_.scheduler.run_for(3min);
  wait_for_condition("a second copy", [&] {
    if (!from_proto(get_report(get_copy_set().primary()).unreadable_log_gsn()).is_zero())
      trim_log({{kTerm, kWriteCount}});
    return get_report("a").is_in_sync() && get_report("b").is_in_sync();
  });
  EXPECT_TRUE(read_volume(*open_device("c", "image/image0/volume0")) == expected_content);
  EXPECT_TRUE(has_event("copy_repaired"));
}

TEST_F(UnreadableSectorTest, UnreadableSectorInAnUnindexedSegmentLosesNoBlock) {
  write_blocks(3);  // They stay in the active segment.
  make_block_unreadable("a", 2);
  world_.scheduler.run_for(30min);
  EXPECT_TRUE(has_event("copy_disk_error"));
  EXPECT_EQ(get_copy_set().in_sync_size(), 2);
  expect_copies(2, get_last_gsn());
}

// The parameters are the unreadable writes of the copies "a" and "b". Write 50 is in the unindexed segment.
class UnindexedSectorTest : public UnreadableSectorTest, public testing::WithParamInterface<std::pair<int, int>> {};

INSTANTIATE_TEST_SUITE_P(Writes, UnindexedSectorTest, testing::Values(std::pair(20, 50), std::pair(50, 20)));

TEST_P(UnindexedSectorTest, CopyWithAnUnreadableUnindexedSegmentRepairsTheOther) {
  write_blocks(60);
  world_.scheduler.run_for(2s);
  make_block_unreadable("a", GetParam().first);
  make_block_unreadable("b", GetParam().second);
  world_.scheduler.run_for(30min);
  EXPECT_FALSE(has_event("blocks_lost"));
  EXPECT_TRUE(has_event("copy_repaired"));
  for (const char* name : {"a", "b"}) EXPECT_EQ(get_report(name).problem(), "") << "appliance=" << name;
  expect_copies(2, get_last_gsn());
}

TEST_F(UnreadableSectorTest, CopiesThatBothFailToOpenRepairEachOther) {
  write_blocks(60);
  world_.scheduler.run_for(2s);
  make_block_unreadable("a", 50);
  make_block_unreadable("b", 56);
  world_.scheduler.run_for(30min);
  EXPECT_FALSE(has_event("blocks_lost"));
  EXPECT_TRUE(has_event("copy_repaired"));
  expect_copies(2, get_last_gsn());
}

TEST_F(UnreadableSectorTest, MaintenanceDoesNotCloseTheOnlyMember) {
  crash_node("b");
  write_blocks(6);
  create_image("image0", {kTerm, 6});
  auto device = open_device("a", "image/image0/volume0");
  ASSERT_TRUE(run_task(device->read({6 * kBlockBytes, kBlockBytes})));
  make_block_unreadable("a", 3);
  world_.scheduler.run_for(60s);
  ASSERT_TRUE(run_task(device->read({6 * kBlockBytes, kBlockBytes})));
  write_blocks(40);
  world_.scheduler.run_for(2s);  // The segment is sealed and indexed.
  device.reset();                // Its destructor uses the process of node "a".
  crash_node("a");
  start_node("a");
  EXPECT_TRUE(run_task(open_device("c", "image/image0/volume0")->read({6 * kBlockBytes, kBlockBytes})));
}

class SegmentParityTest : public UnreadableSectorTest {
 protected:
  SegmentParityTest() { cluster_version_ = get_release().maximum_cluster_version; }
};

TEST_F(SegmentParityTest, OnlyMemberRepairsAnUnreadableSectorWithoutARestart) {
  crash_node("b");
  write_blocks(60);
  make_block_unreadable("a", 30);
  world_.scheduler.run_for(2min);
  start_node("b");
  wait_for_members("a", {"a", "b"});
  EXPECT_FALSE(has_event("blocks_lost"));
  expect_copies(2, {kTerm, 30});
}

TEST_F(SegmentParityTest, OnlyCopyRepairsATrimmedSegment) {
  move_copies({"a"});
  write_blocks(60);
  trim_log();
  world_.scheduler.run_for(2s);
  ASSERT_EQ(corrupt_block("a", 58), 1);
  world_.scheduler.run_for(30min);
  EXPECT_FALSE(has_event("blocks_lost"));
  expect_copies(1, get_last_gsn());
}

TEST_F(SegmentParityTest, FirstReadOfACorruptBlockWaitsForItsRepair) {
  move_copies({"a"});
  write_blocks(60);
  create_image("image0", get_last_gsn());
  const auto device = open_device("c", "image/image0/volume0");
  ASSERT_EQ(corrupt_block("a", 58), 1);
  EXPECT_EQ(read_volume(*device), make_image(get_last_gsn()));
}

TEST_F(SegmentParityTest, CopiesRestartWithTheSameUnreadableHeader) {
  write_blocks(6);
  world_.scheduler.run_for(5s);
  write_blocks(1);  // Its sync makes the stored parity durable.
  for (const char* name : {"a", "b"}) crash_node(name);
  for (const char* name : {"a", "b"}) make_block_unreadable(name, 3);
  for (const char* name : {"a", "b"}) start_node(name);
  world_.scheduler.run_for(1min);
  EXPECT_FALSE(has_event("copy_salvaged"));
  expect_copies(2, get_last_gsn());
}

TEST_F(SegmentParityTest, OnlyMemberRestartsWithAnUnreadableUnindexedHeader) {
  crash_node("b");
  write_blocks(6);
  create_image("image0", {kTerm, 6});
  const auto device = open_device("c", "image/image0/volume0");
  ASSERT_TRUE(run_task(device->read({6 * kBlockBytes, kBlockBytes})));
  crash_node("a");
  make_block_unreadable("a", 3);
  start_node("a");
  world_.scheduler.run_for(60s);
  const bool is_intact_block_readable = run_task(device->read({6 * kBlockBytes, kBlockBytes})).has_value();
  EXPECT_TRUE(is_intact_block_readable);
  expect_copies(1, get_last_gsn());
}

TEST_F(UnreadableSectorTest, TransientSectorErrorOfTheOnlyMemberLosesNoBlock) {
  crash_node("b");
  write_blocks(6);
  make_block_unreadable("a", 3);
  world_.scheduler.run_for(60s);
  get_node("a").disk.set_faults({});
  start_node("b");
  wait_for_members("a", {"a", "b"});
  expect_copies(2, get_last_gsn());
}

// The parameter is whether trimming has passed the sector.
class OnlyCopySectorTest : public UnreadableSectorTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(LogAndLayers, OnlyCopySectorTest, testing::Bool());

TEST_P(OnlyCopySectorTest, SecondCopyIsBuiltWithoutTheUnreadableBlocks) {
  constexpr uint64_t kWriteCount = 60;
  crash_node("b");
  write_blocks(kWriteCount);
  if (GetParam()) {
    write_blocks(200);
    trim_log({{kTerm, kWriteCount}});
  }
  world_.scheduler.run_for(2s);  // The sealed segments are indexed.
  create_image("image0", {kTerm, kWriteCount});
  make_block_unreadable("a", 30);
  start_node("b");
  // The sector can also hold a batch header, which the coordinator trims.
  wait_for_condition("a second copy", [&] {
    if (!from_proto(get_report("a").unreadable_log_gsn()).is_zero()) trim_log({{kTerm, kWriteCount}});
    return get_copy_set().in_sync_size() == 2;
  });
  crash_node("a");
  const auto device = open_device("c", "image/image0/volume0");
  for (uint64_t index = 1; index <= kWriteCount; ++index) {
    const Result<Buffer> data = run_task(device->read({index * kBlockBytes, kBlockBytes}));
    if (index != 29) ASSERT_EQ(data.has_value(), index != 30) << "index=" << index;
    if (data) EXPECT_TRUE(std::ranges::equal(data->get_span(), make_block(index).get_span())) << "index=" << index;
  }
}

}  // namespace
}  // namespace tidemark
