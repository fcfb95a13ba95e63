// The overlays of version 0.5.0 and earlier become child streams. tools/faults/upgrade.py uses those of real releases.
#include "journal/legacy/block_store.h"
#include "recovery/legacy/conversions.h"
#include "recovery/legacy/overlay_conversion.h"
#include "recovery/storage/copy_directory.h"
#include "recovery/storage/copy_state_file.h"
#include "recovery_site.h"
#include "rpc/frame.h"

namespace tidemark {
namespace {

class OverlayUpgradeTest : public RecoverySiteTest {
 protected:
  static constexpr const char* kExport = "image/image0/volume0";
  static constexpr uint64_t kFirstVersion = uint64_t{1} << 36;
  static constexpr Extent kZeros{40 * kBlockBytes, 3 * kBlockBytes};
  static constexpr uint64_t kWriteCount = 20;
  static constexpr uint64_t kFirstAppendedVersion = 10'000;

  void SetUp() override {
    RecoverySiteTest::SetUp();
    write_blocks(kBlockCount);
    create_image("image0", get_last_gsn());
    world_.scheduler.run_for(2s);
  }
  void TearDown() override { world_.network.set_interceptor({}); }

  void stop_site() {
    for (const char* name : {"a", "b", "c"}) crash_node(name);
  }
  std::unique_ptr<BlockDevice> start_site() {
    start_node("c");
    std::unique_ptr<BlockDevice> device = open_device("c", kExport);
    for (const char* name : {"a", "b"}) start_node(name);
    return device;
  }
  std::string get_overlay_path() const {
    return fmt::format("{}/overlays/{}+{}+image0", get_copy_directory(), kVolumeId, get_last_gsn());
  }

  // Stores kZeros and the first `write_count` writes. Versions before 0.5.0 did not list their overlays.
  void store_overlay(const std::string& name, uint64_t write_count, bool is_listed = true) {
    MemoryFileSystem& disk = get_node(name).disk;
    const auto store = journal::BlockStore::create({disk, make_journal_cache(0), get_overlay_path()}, {}).value();
    ASSERT_TRUE(store->write_zeros(0, kZeros));
    for (uint64_t index = 0; index < write_count; ++index)
      ASSERT_TRUE(
          store->write(0, index * kBlockBytes, make_block(1000 + index).get_span(), journal::WriteMode::kAtomic));
    ASSERT_TRUE(store->flush());

    pb::LegacyCopyState legacy_state;
    legacy_state.set_overlay_version(kFirstVersion + write_count);
    pb::StoredCopyState state = read_copy_state(disk, get_copy_directory()).value();
    ASSERT_TRUE(state.MergeFromString(legacy_state.SerializeAsString()));
    if (is_listed) list_overlay(disk, legacy_state.overlay_version(), store->get_revision());
    ASSERT_TRUE(write_copy_state(disk, get_copy_directory(), state));
  }

  void list_overlay(MemoryFileSystem& disk, uint64_t version, uint64_t table_revision) {
    pb::LegacyOverlay overlay;
    overlay.mutable_id()->set_image_id("image0");
    overlay.mutable_id()->set_volume_id(kVolumeId);
    *overlay.mutable_id()->mutable_at() = to_proto(get_last_gsn());
    overlay.set_version(version);
    overlay.set_table_revision(table_revision);
    const auto length = static_cast<uint32_t>(overlay.ByteSizeLong());
    std::string slot = std::string(to_text(get_object_bytes(length))) + overlay.SerializeAsString();
    slot.resize(kStateSlotBytes - sizeof(uint32_t));
    const uint32_t checksum = compute_crc32c(to_bytes(slot));
    const auto file = disk.open_file(get_state_path(get_copy_directory()), OpenMode::kExisting).value();
    ASSERT_TRUE(file->write(8192, to_bytes(slot.insert(0, to_text(get_object_bytes(checksum))))));
  }

  void store_checkpoint(uint64_t write_count) {
    const StoreEntry entry = etcd_.read_prefix(kCheckpointPrefix).entries.at(0);
    auto checkpoint = parse_message<pb::LegacyCheckpoint>(to_bytes(entry.value)).value();
    pb::LegacyCheckpoint::ImageVersion& image = *checkpoint.add_image_versions();
    image.set_image_id("image0");
    image.set_overlay_version(kFirstVersion + write_count);
    put_value(entry.key, checkpoint);
  }

  void store_committed_image() {
    stop_site();
    for (const char* name : {"a", "b"}) store_overlay(name, kWriteCount);
    store_checkpoint(kWriteCount);
  }

  static Buffer make_appended_block(uint64_t index) {
    const Buffer block = make_block(kFirstAppendedVersion + index);
    if (index % 10 < 2) std::ranges::fill(block.get_span().subspan(kBlockBytes / 2), 0);
    return block;
  }

  // Adds blocks beyond the end of the volume to the overlay.
  void append_blocks(const std::string& name, uint64_t block_count) {
    const auto store =
        journal::BlockStore::open({get_node(name).disk, make_journal_cache(0), get_overlay_path()}, {}).value();
    for (uint64_t index = 0; index < block_count; ++index) {
      ASSERT_TRUE(store->write(0, (kBlockCount + index) * kBlockBytes, make_appended_block(index).get_span(),
                               journal::WriteMode::kAtomic));
    }
    ASSERT_TRUE(store->flush());
  }

  std::shared_ptr<StreamJournal> convert_copy(const std::string& name) {
    MemoryFileSystem& disk = get_node(name).disk;
    const std::string directory = get_child_directory(get_copy_directory(), "image0");
    EXPECT_TRUE(detach_overlays(disk, get_copy_directory()));
    EXPECT_TRUE(convert_child_copy({disk, make_journal_cache(0), directory}, 1));
    return StreamJournal::open(disk, directory + "/journal", make_journal_cache(0)).value();
  }

  // Also checks the data of the readable blocks.
  std::vector<uint64_t> list_unreadable_blocks(BlockDevice& device) {
    std::vector<uint64_t> indexes;
    for (uint64_t index = 0; index < kWriteCount; ++index) {
      const Result<Buffer> block = run_task(device.read({index * kBlockBytes, kBlockBytes}));
      if (!block) indexes.push_back(index);
      if (block) EXPECT_TRUE(std::ranges::equal(block->get_span(), make_block(1000 + index).get_span()));
    }
    return indexes;
  }

  void expect_writes_on_each_copy(BlockDevice& device, uint64_t write_count = kWriteCount) {
    std::string content = make_image(get_last_gsn()).replace(kZeros.offset, kZeros.length, kZeros.length, '\0');
    for (uint64_t index = 0; index < write_count; ++index)
      content.replace(index * kBlockBytes, kBlockBytes, to_text(make_block(1000 + index).get_span()));
    EXPECT_TRUE(read_volume(device) == content);
    for (const char* name : {"a", "b"}) {
      wait_for_members("a", {"a", "b"});
      EXPECT_THAT(get_node(name).disk.list_files(kDataDirectory),
                  testing::Not(testing::Contains(testing::HasSubstr("/overlays/"))));
      crash_node(name);
      EXPECT_TRUE(read_volume(device) == content) << "without appliance=" << name;
      start_node(name);
    }
  }
};

TEST_F(OverlayUpgradeTest, EqualOverlaysBecomeEqualLogsWithoutATransfer) {
  store_committed_image();
  uint64_t sent_bytes = 0;
  world_.network.set_interceptor([&](SimulatedNetwork::InterceptedMessage message) {
    const Frame frame = parse_frame(message.bytes).value();
    if (frame.header.method_id == get_method_id<pb::Replicate>()) sent_bytes += frame.message.payload.size();
    message.transmit();
  });
  const auto device = start_site();
  expect_writes_on_each_copy(*device);
  EXPECT_EQ(sent_bytes, 0);
  ASSERT_TRUE(run_task(device->write(kWriteCount * kBlockBytes, make_block(1000 + kWriteCount), false)));
  expect_writes_on_each_copy(*device, kWriteCount + 1);
}

TEST_F(OverlayUpgradeTest, UnacknowledgedWriteOfOneCopyEndsUpOnBoth) {
  stop_site();
  store_overlay("a", kWriteCount);
  store_overlay("b", kWriteCount + 1);
  store_checkpoint(kWriteCount);
  expect_writes_on_each_copy(*start_site(), kWriteCount + 1);
}

TEST_F(OverlayUpgradeTest, CopyOutsideTheSetServesNoOlderBlocks) {
  crash_node("a");
  wait_for_members("b", {"b"});
  stop_site();
  store_overlay("a", 5, /*is_listed=*/false);
  store_overlay("b", kWriteCount, /*is_listed=*/false);
  for (const char* name : {"a", "c"}) start_node(name);
  const auto device = open_device("c", kExport);
  EXPECT_FALSE(run_task(device->read({0, device->get_size()})));
  start_node("b");
  expect_writes_on_each_copy(*device);
}

TEST_F(OverlayUpgradeTest, UnlistedOverlayThatThePrimaryLacksIsReplaced) {
  stop_site();
  store_overlay("b", kWriteCount, /*is_listed=*/false);
  expect_writes_on_each_copy(*start_site());
}

TEST_F(OverlayUpgradeTest, ListedOverlayThatThePrimaryLacksIsReplaced) {
  store_committed_image();
  ASSERT_TRUE(get_node("a").disk.remove_path(get_overlay_path()));
  expect_writes_on_each_copy(*start_site());
}

TEST_F(OverlayUpgradeTest, OverlayWithAnOldTableIsReplaced) {
  stop_site();
  store_overlay("a", 5);
  list_overlay(get_node("a").disk, kFirstVersion + kWriteCount, /*table_revision=*/1000);
  store_overlay("b", kWriteCount);
  expect_writes_on_each_copy(*start_site());
}

TEST_F(OverlayUpgradeTest, IntactCopyReplacesOneWithACorruptBlock) {
  store_committed_image();
  ASSERT_GT(corrupt_block("a", 1003), 0);
  expect_writes_on_each_copy(*start_site());
}

TEST_F(OverlayUpgradeTest, IntactCopyReplacesOneWithACorruptTableSector) {
  store_committed_image();
  get_node("a").disk.flip_bit(get_overlay_path() + "/table", 300);
  expect_writes_on_each_copy(*start_site());
}

TEST_F(OverlayUpgradeTest, OnlyABlockThatIsCorruptOnEveryCopyFails) {
  store_committed_image();
  for (const char* name : {"a", "b"}) ASSERT_GT(corrupt_block(name, 1003), 0);
  const auto device = start_site();
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    const Result<Buffer> block = run_task(device->read({index * kBlockBytes, kBlockBytes}));
    ASSERT_EQ(block.has_value(), index != 3) << "index=" << index;
    if (block) EXPECT_TRUE(std::ranges::equal(block->get_span(), make_block(1000 + index).get_span()));
  }
}

TEST_F(OverlayUpgradeTest, CopiesWithDifferentCorruptBlocksLoseNoBlock) {
  store_committed_image();
  ASSERT_GT(corrupt_block("a", 1003), 0);
  ASSERT_GT(corrupt_block("b", 1007), 0);
  expect_writes_on_each_copy(*start_site());
}

// The corrupt blocks end up in an indexed segment, whose data is not verified when the journal is opened.
class LargeOverlayUpgradeTest : public OverlayUpgradeTest {
 protected:
  void store_damaged_image() {
    store_committed_image();
    for (const char* name : {"a", "b"}) append_blocks(name, 20'000);
    ASSERT_GT(corrupt_block("a", 1003), 0);
    ASSERT_GT(corrupt_block("b", 1007), 0);
  }
};

TEST_F(LargeOverlayUpgradeTest, ScrubRepairsBothCopies) {
  store_damaged_image();
  const auto device = start_site();
  world_.scheduler.run_for(60s);
  expect_writes_on_each_copy(*device);
}

TEST_F(LargeOverlayUpgradeTest, OutageBeforeTheScrubLosesNoBlock) {
  store_damaged_image();
  const auto device = start_site();
  EXPECT_THAT(list_unreadable_blocks(*device), testing::IsEmpty());
  crash_node("a");
  EXPECT_THAT(list_unreadable_blocks(*device), testing::IsSubsetOf({7}));
  start_node("a");
  wait_for_condition("the repair", [&] { return list_unreadable_blocks(*device).empty(); });
}

TEST_F(OverlayUpgradeTest, BlockThatIsCorruptOnEveryCopyPreventsNoOtherRepair) {
  store_committed_image();
  for (const uint64_t version : {1002, 1003}) ASSERT_GT(corrupt_block("a", version), 0);
  for (const uint64_t version : {1003, 1004}) ASSERT_GT(corrupt_block("b", version), 0);
  const auto device = start_site();
  EXPECT_THAT(list_unreadable_blocks(*device), testing::ElementsAre(3));
  for (const char* name : {"a", "b"}) {
    wait_for_members("a", {"a", "b"});
    crash_node(name);
    EXPECT_THAT(list_unreadable_blocks(*device), testing::ElementsAre(3)) << "without appliance=" << name;
    start_node(name);
  }
}

TEST_F(OverlayUpgradeTest, CorruptBlockOfTheOnlyOverlayPreventsNoSecondCopy) {
  stop_site();
  store_overlay("a", kWriteCount);
  store_checkpoint(kWriteCount);
  ASSERT_GT(corrupt_block("a", 1003), 0);
  const auto device = start_site();
  EXPECT_THAT(list_unreadable_blocks(*device), testing::ElementsAre(3));
  wait_for_members("a", {"a", "b"});
  crash_node("a");
  EXPECT_THAT(list_unreadable_blocks(*device), testing::ElementsAre(3));
}

TEST_F(OverlayUpgradeTest, DamagedCopiesRepairEveryBatchOfEachOther) {
  constexpr uint64_t kAppendedBlockCount = 3000;
  store_committed_image();
  std::vector<std::shared_ptr<StreamJournal>> journals;
  for (const char* name : {"a", "b"}) {
    append_blocks(name, kAppendedBlockCount);
    for (uint64_t index = journals.size(); index < kAppendedBlockCount; index += 250)
      ASSERT_GT(corrupt_block(name, kFirstAppendedVersion + index), 0);
    journals.push_back(convert_copy(name));
  }
  const Buffer block = Buffer::allocate(kBlockBytes);
  for (const size_t copy_index : {0, 1}) {
    StreamJournal& journal = *journals[copy_index];
    const Gsn at = from_proto(journal.get_summary().highest_gsn());
    for (uint64_t index = 0; index < kAppendedBlockCount; ++index) {
      const Status status = journal.read(kVolumeId, at, (kBlockCount + index) * kBlockBytes, block.get_span());
      ASSERT_EQ(has_error_code(status, ErrorCode::kCorruption), index % 250 == copy_index) << "index=" << index;
    }
    while (const std::optional<std::string> request = journal.get_repair_request()) {
      const Result<Buffer> reply = journals[1 - copy_index]->read_repair_data(*request);
      ASSERT_TRUE(reply) << reply.error().message;
      ASSERT_TRUE(journal.apply_repair(*request, *reply));
    }
    for (uint64_t index = 0; index < kAppendedBlockCount; ++index) {
      ASSERT_TRUE(journal.read(kVolumeId, at, (kBlockCount + index) * kBlockBytes, block.get_span()));
      ASSERT_TRUE(std::ranges::equal(block.get_span(), make_appended_block(index).get_span())) << "index=" << index;
    }
  }
}

TEST_F(OverlayUpgradeTest, DamagedCopiesOfDifferentVersionsShareNoRecordDespiteEqualChecksums) {
  store_committed_image();
  list_overlay(get_node("b").disk, kFirstVersion + kWriteCount + 1, /*table_revision=*/0);
  ASSERT_GT(corrupt_block("a", 1003), 0);
  ASSERT_GT(corrupt_block("b", 1007), 0);
  EXPECT_NE(convert_copy("a")->get_summary().highest_gsn().term(),
            convert_copy("b")->get_summary().highest_gsn().term());
}

TEST_F(OverlayUpgradeTest, MissingDataFileBecomesLostRecords) {
  store_committed_image();
  append_blocks("a", 1000);
  ASSERT_TRUE(get_node("a").disk.remove_path(get_overlay_path() + "/slot0-0000000000"));
  const auto journal = convert_copy("a");
  const Gsn at = from_proto(journal->get_summary().highest_gsn());
  const Buffer block = Buffer::allocate(kBlockBytes);
  EXPECT_TRUE(has_error_code(journal->read(kVolumeId, at, 0, block.get_span()), ErrorCode::kLostData));
}

TEST_F(OverlayUpgradeTest, DamagedCopiesOfDifferentVersionsLoseNoBlock) {
  stop_site();
  store_overlay("a", kWriteCount);
  store_overlay("b", kWriteCount + 1);
  store_checkpoint(kWriteCount);
  ASSERT_GT(corrupt_block("a", 1003), 0);
  ASSERT_GT(corrupt_block("b", 1007), 0);
  expect_writes_on_each_copy(*start_site(), kWriteCount + 1);
}

TEST_F(OverlayUpgradeTest, CopyWithACorruptTableSectorGetsTheOtherCopysBlocks) {
  stop_site();
  store_overlay("a", kWriteCount);
  store_overlay("b", kWriteCount + 1);
  store_checkpoint(kWriteCount);
  ASSERT_GT(corrupt_block("a", 1003), 0);
  get_node("b").disk.flip_bit(get_overlay_path() + "/table", 300);
  EXPECT_THAT(list_unreadable_blocks(*start_site()), testing::ElementsAre(3));
}

TEST_F(OverlayUpgradeTest, CopyWithoutItsDataFileGetsTheOtherCopysBlocks) {
  store_committed_image();
  for (const char* name : {"a", "b"}) append_blocks(name, 1000);
  ASSERT_TRUE(get_node("a").disk.remove_path(get_overlay_path() + "/slot0-0000000000"));
  ASSERT_GT(corrupt_block("b", 1007), 0);
  EXPECT_THAT(list_unreadable_blocks(*start_site()), testing::ElementsAre(7));
}

TEST_F(OverlayUpgradeTest, CopyWithoutAnAcknowledgedWriteSuppliesNoBlock) {
  stop_site();
  store_overlay("a", kWriteCount);
  store_overlay("b", kWriteCount - 1);
  store_checkpoint(kWriteCount);
  ASSERT_GT(corrupt_block("a", 1003), 0);
  EXPECT_THAT(list_unreadable_blocks(*start_site()), testing::ElementsAre(3));
}

TEST_F(OverlayUpgradeTest, ImageWhoseCheckpointEveryDiskLacksIsRevoked) {
  stop_site();
  store_overlay("a", kWriteCount - 1);
  store_checkpoint(kWriteCount);
  const auto device = start_site();
  EXPECT_FALSE(run_task(device->read({0, device->get_size()})));
  wait_for_condition("the event", [&] { return has_event("image_revoked"); });
}

TEST_F(OverlayUpgradeTest, ConversionWaitsForDiskSpace) {
  store_committed_image();
  MemoryFileSystem& disk = get_node("b").disk;
  disk.set_capacity(disk.get_used_bytes() + kWriteCount * kBlockBytes / 2);
  const std::string directory = get_child_directory(get_copy_directory(), "image0");
  ASSERT_TRUE(detach_overlays(disk, get_copy_directory()));
  EXPECT_TRUE(has_error_code(convert_child_copy({disk, make_journal_cache(0), directory}, 1), ErrorCode::kUnavailable));
  disk.set_capacity(std::nullopt);
  expect_writes_on_each_copy(*start_site());
}

TEST_F(OverlayUpgradeTest, ConversionGivesTheSameLogAfterAPowerLossAtEachOperation) {
  stop_site();
  store_overlay("a", kWriteCount, /*is_listed=*/false);
  MemoryFileSystem& disk = get_node("a").disk;
  const MemoryFileSystem::Snapshot unconverted_disk = save_disk("a");
  const std::string directory = get_child_directory(get_copy_directory(), "image0");
  const auto convert = [&]() -> Result<std::string> {
    RETURN_IF_ERROR(detach_overlays(disk, get_copy_directory()));
    RETURN_IF_ERROR(convert_child_copy({disk, make_journal_cache(0), directory}, 1));
    RETURN_IF_ERROR(read_copy_state(disk, directory));
    ASSIGN_OR_RETURN(const auto journal, StreamJournal::open(disk, directory + "/journal", make_journal_cache(0)));
    ASSIGN_OR_RETURN(const std::vector<Batch> batches, journal->read_batches({}, kGibibyte));
    std::string log;
    for (const Batch& batch : batches) log += to_text(batch.get_bytes().get_span());
    return log;
  };
  const std::string expected_log = convert().value();
  ASSERT_GT(expected_log.size(), kWriteCount * kBlockBytes);
  for (const PowerLossMode mode : {PowerLossMode::kDropAll, PowerLossMode::kTear}) {
    bool was_interrupted = true;
    for (uint64_t operation_count = 0; was_interrupted; ++operation_count) {
      replace_disk("a", unconverted_disk);
      disk.halt_after(operation_count);
      std::ignore = convert();
      was_interrupted = disk.is_halted();
      disk.lose_power(mode);
      ASSERT_TRUE(convert().value_or("") == expected_log) << "operation_count=" << operation_count;
    }
  }
}

}  // namespace
}  // namespace tidemark
