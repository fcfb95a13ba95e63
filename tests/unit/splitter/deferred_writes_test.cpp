#include "base/checksum.h"
#include "base/object_bytes.h"
#include "splitter/volume_state/volume_state_store.h"
#include "splitter/volume_state/volume_trust.h"
#include "splitter/write_path/deferred_write_log.h"
#include "splitter_fixture.h"

namespace tidemark::splitter {
namespace {

// Each test begins after the crash of a process of version 0.5.0 that had acknowledged two writes from its log: a block
// of 2 at kOffset, and then 3 in its second sector.
class DeferredWritesTest : public SplitterTest {
 protected:
  static constexpr uint64_t kOffset = 10 * kBlock;
  static constexpr uint64_t kLogId = 7;

  void SetUp() override {
    SplitterTest::SetUp();
    world.scheduler.run_for(1min);  // The marks of the initial copy are retired.
    write_block(0, 1);
    world.scheduler.run_for(1s);
    restore_generation = device->get_restore_generation();
    kill_splitter();
    update_state([](VolumeStateStore& store) { store.get_state().set_deferred_log_id(kLogId); });
    write_log(kLogId);
  }

  void update_state(const std::function<void(VolumeStateStore&)>& update) {
    VolumeStateStore store(runtime.emplace(world, disk), kStatePath, std::make_shared<IntentPolicy>());
    ASSERT_TRUE(world.scheduler.run_until_complete(store.load()));
    update(store);
    ASSERT_TRUE(world.scheduler.run_until_complete(store.persist_state()));
  }

  // The data of the first entry wraps around the ring.
  void write_log(uint64_t entry_log_id) {
    using Fields = std::array<uint64_t, 3>;
    constexpr uint64_t kRingBytes = kDeferredWriteLogBytes - sizeof(Fields);
    constexpr uint64_t kBeginPosition = kRingBytes - 100;
    const auto file =
        *disk.open_volatile_file(config.runtime_directory + "/host0/data.deferred", kDeferredWriteLogBytes);
    uint64_t position = kBeginPosition;
    const auto append_bytes = [&](ByteSpan bytes) {
      for (const uint8_t byte : bytes) file->write(sizeof(Fields) + (position++ % kRingBytes), {&byte, 1});
    };
    const auto append_entry = [&](Extent extent, uint8_t value) {
      const std::vector<uint8_t> data(extent.length, value);
      const std::array covered_fields{entry_log_id, position, extent.offset, extent.length};
      const Fields entry{extent.offset, extent.length,
                         compute_crc32c(get_object_bytes(covered_fields), compute_crc32c(data))};
      append_bytes(get_object_bytes(entry));
      append_bytes(data);
    };
    append_entry({kOffset, kBlock}, 2);
    append_entry({kOffset + 512, 512}, 3);
    const Fields header{kLogId, kBeginPosition, position};
    file->write(0, get_object_bytes(header));
  }

  uint64_t restore_generation = 0;
};

TEST_F(DeferredWritesTest, StartAppliesAndReplicatesTheWritesInOrder) {
  start_splitter();
  wait_for_replication();
  EXPECT_EQ(read_production_byte(kOffset), 2);
  EXPECT_EQ(read_production_byte(kOffset + 512), 3);
  EXPECT_EQ(device->get_restore_generation(), restore_generation);
}

TEST_F(DeferredWritesTest, LaterWriteIsNotOverwrittenAfterAnotherCrash) {
  start_splitter();
  write_block(kOffset, 4);
  kill_splitter();
  start_splitter();
  wait_for_replication();
  EXPECT_EQ(read_production_byte(kOffset), 4);
}

TEST_F(DeferredWritesTest, EntriesOfAnotherProcessAreRejected) {
  write_log(kLogId + 1);
  start_splitter();
  wait_for_replication();
  EXPECT_EQ(read_production_byte(kOffset), 0);
  EXPECT_NE(device->get_restore_generation(), restore_generation);
}

TEST_F(DeferredWritesTest, FileThatAppearsAfterTheStartReceivesTheWrite) {
  ASSERT_TRUE(disk.rename_path(kPath, "/hidden"));
  start_splitter();
  ASSERT_TRUE(disk.rename_path("/hidden", kPath));
  wait_for_replication();
  EXPECT_EQ(read_production_byte(kOffset), 2);
}

TEST_F(DeferredWritesTest, LossOfTheRuntimeDirectoryBeginsARestoreGeneration) {
  ASSERT_TRUE(disk.remove_path(config.runtime_directory));
  start_splitter();
  wait_for_replication();
  EXPECT_NE(device->get_restore_generation(), restore_generation);
}

TEST_F(DeferredWritesTest, CleanStopNeedsNoRuntimeDirectoryAfterwards) {
  start_splitter();
  stop_splitter();
  ASSERT_TRUE(disk.remove_path(config.runtime_directory));
  EXPECT_EQ(read_production_byte(kOffset), 2);
  start_splitter();
  EXPECT_EQ(device->get_restore_generation(), restore_generation);
}

TEST_F(DeferredWritesTest, VolumeWaitsUntilItsWriteLogCanBeOpened) {
  ASSERT_TRUE(disk.rename_path("/volume.tidemark.writes", "/hidden") &&
              disk.create_directories("/volume.tidemark.writes"));
  start_splitter();
  EXPECT_EQ(device, nullptr);
  ASSERT_TRUE(disk.remove_path("/volume.tidemark.writes") && disk.rename_path("/hidden", "/volume.tidemark.writes"));
  wait_for_replication();
  EXPECT_EQ(read_production_byte(kOffset), 2);
}

class UnprotectedDeferredWritesTest : public DeferredWritesTest {
 protected:
  void SetUp() override {
    DeferredWritesTest::SetUp();
    update_state(
        [](VolumeStateStore& store) { store.reset(VolumeTrust(store.get_state()).unprotect(/*has_file=*/true)); });
  }
};

TEST_F(UnprotectedDeferredWritesTest, SameDiskReceivesTheWrite) {
  start_splitter();
  EXPECT_EQ(read_production_byte(kOffset), 2);
}

TEST_F(UnprotectedDeferredWritesTest, AnotherDiskKeepsItsContent) {
  ASSERT_TRUE((*disk.open_file(kPath, OpenMode::kExisting))->write_zeros({0, FakeSite::kVolumeBytes}, true));
  start_splitter();
  EXPECT_EQ(read_production_byte(kOffset), 0);
}

}  // namespace
}  // namespace tidemark::splitter
