#include "base/checksum.h"
#include "splitter/volume_state/volume_state_store.h"
#include "splitter/volume_state/volume_trust.h"
#include "splitter/write_path/deferred_write_log.h"
#include "splitter/write_path/flush_predictor.h"
#include "splitter_fixture.h"

namespace tidemark::splitter {
namespace {

// Each test begins with an acknowledged write of 2 at kOffset that the volume's file lacks.
class DeferredWritesTest : public SplitterTest {
 protected:
  static constexpr uint64_t kOffset = 10 * kBlock;

  void SetUp() override {
    config.defers_writes = true;
    config.marked_chunk_bytes = config.deferral_threshold = 0;
    SplitterTest::SetUp();
    world.scheduler.run_for(1min);  // The marks of the initial copy are retired.
    write_block(0, 1);
    world.scheduler.run_for(1s);
    write_block(kOffset, 2);
    ASSERT_EQ(read_production_byte(kOffset), 0);
  }

  Result<Buffer> read_block() { return world.scheduler.run_until_complete(device->read({kOffset, kBlock})); }
  Status flush_volume() { return world.scheduler.run_until_complete(device->flush()); }
};

TEST_F(DeferredWritesTest, ReadReturnsTheWrite) { EXPECT_EQ(*read_block().value().data(), 2); }

TEST_F(DeferredWritesTest, BlockStatusListsTheWrite) {
  EXPECT_THAT(world.scheduler.run_until_complete(device->list_data_extents({kOffset, kBlock})).value(),
              testing::ElementsAre(Extent{kOffset, kBlock}));
}

TEST_F(DeferredWritesTest, FlushMakesTheWriteDurable) {
  ASSERT_TRUE(flush_volume());
  kill_splitter();
  disk.lose_power(PowerLossMode::kDropAll);
  EXPECT_EQ(read_production_byte(kOffset), 2);
}

TEST_F(DeferredWritesTest, StartAfterACrashAppliesAndReplicatesTheWritesInOrder) {
  ASSERT_TRUE(wait_for_write(start_write(kOffset, 3, 512)));
  kill_splitter();
  ASSERT_EQ(read_production_byte(kOffset), 0);
  start_splitter();
  wait_for_replication();
  EXPECT_EQ(read_production_byte(kOffset), 3);
  EXPECT_EQ(read_production_byte(kOffset + 512), 2);
}

TEST_F(DeferredWritesTest, LaterFuaWriteIsNotOverwrittenAfterACrash) {
  ASSERT_TRUE(wait_for_write(start_write(kOffset, 3, kBlock, /*force_unit_access=*/true)));
  kill_splitter();
  start_splitter();
  wait_for_replication();
  EXPECT_EQ(read_production_byte(kOffset), 3);
}

TEST_F(DeferredWritesTest, FileThatAppearsAfterTheStartReceivesTheWrite) {
  kill_splitter();
  ASSERT_TRUE(disk.rename_path(kPath, "/hidden"));
  start_splitter();
  ASSERT_TRUE(disk.rename_path("/hidden", kPath));
  wait_for_replication();
  EXPECT_EQ(read_production_byte(kOffset), 2);
}

TEST_F(DeferredWritesTest, LossOfTheRuntimeDirectoryBeginsARestoreGeneration) {
  const uint64_t restore_generation = device->get_restore_generation();
  kill_splitter();
  ASSERT_TRUE(disk.remove_path(config.runtime_directory));
  start_splitter();
  wait_for_replication();
  EXPECT_NE(device->get_restore_generation(), restore_generation);
}

TEST_F(DeferredWritesTest, VolumeWaitsUntilItsWriteLogCanBeOpened) {
  kill_splitter();
  ASSERT_TRUE(disk.rename_path("/volume.tidemark.writes", "/hidden") &&
              disk.create_directories("/volume.tidemark.writes"));
  start_splitter();
  EXPECT_EQ(device, nullptr);
  ASSERT_TRUE(disk.remove_path("/volume.tidemark.writes") && disk.rename_path("/hidden", "/volume.tidemark.writes"));
  wait_for_replication();
  EXPECT_EQ(read_production_byte(kOffset), 2);
}

TEST_F(DeferredWritesTest, NoWriteIsDeferredWithoutTheWriteLogInTheRuntimeDirectory) {
  stop_splitter();
  const std::string path = config.runtime_directory + "/host0/data.writes";
  ASSERT_TRUE(disk.remove_path(path) && disk.create_directories(path));
  start_splitter();
  for (const uint64_t offset : {2 * kOffset, 3 * kOffset}) {
    world.scheduler.run_for(1s);
    write_block(offset, 3);
    EXPECT_EQ(read_production_byte(offset), 3);
  }
}

class UnprotectedDeferredWritesTest : public DeferredWritesTest {
 protected:
  void SetUp() override {
    DeferredWritesTest::SetUp();
    kill_splitter();
    VolumeStateStore store(runtime.emplace(world, disk), kStatePath, std::make_shared<IntentPolicy>());
    ASSERT_TRUE(world.scheduler.run_until_complete(store.load()));
    store.reset(VolumeTrust(store.get_state()).unprotect(/*has_file=*/true));
    ASSERT_TRUE(world.scheduler.run_until_complete(store.persist_state()));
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

TEST_F(DeferredWritesTest, CleanStopNeedsNoRuntimeDirectoryAfterwards) {
  const uint64_t restore_generation = device->get_restore_generation();
  stop_splitter();
  ASSERT_TRUE(disk.remove_path(config.runtime_directory));
  EXPECT_EQ(read_production_byte(kOffset), 2);
  start_splitter();
  EXPECT_EQ(device->get_restore_generation(), restore_generation);
}

TEST_F(DeferredWritesTest, FullDiskFailsRequestsAndIsReportedUntilTheWriteFits) {
  disk.set_capacity(disk.get_used_bytes());
  EXPECT_TRUE(has_error_code(flush_volume(), ErrorCode::kNoSpace));
  EXPECT_FALSE(read_block());
  world.scheduler.run_for(1s);
  EXPECT_THAT(site.last_report.streams(0).problem(), testing::HasSubstr("cannot store its cached writes"));
  EXPECT_FALSE(wait_for_write(start_write(2 * kOffset, 3)));
  disk.set_capacity(std::nullopt);
  world.scheduler.run_for(1s);
  EXPECT_EQ(read_production_byte(kOffset), 2);
  wait_for_replication();
}

TEST_F(DeferredWritesTest, RecordIsNotSentBeforeItsMarkIsDurable) {
  world.scheduler.run_for(1s);
  disk.set_faults({.write_error_probability = 1, .path_prefix = kStatePath});
  write_block(2 * kOffset, 3);
  world.scheduler.run_for(2s);
  EXPECT_EQ(site.build_image()[2 * kOffset], 0);
  EXPECT_EQ(read_production_byte(2 * kOffset), 0);
  disk.set_faults({});
  world.scheduler.run_for(1s);
  wait_for_replication();
  EXPECT_EQ(read_production_byte(2 * kOffset), 3);
}

TEST(DeferredWriteLogTest, WritesWrapAroundTheRing) {
  MemoryFileSystem disk;
  const auto open_log = [&] {
    return DeferredWriteLog(*disk.open_volatile_file("/log", DeferredWriteLog::kFileBytes));
  };
  DeferredWriteLog log = open_log();
  log.reset(1);
  LocalWrite write{.extent = {512, 3 * kMebibyte}, .data = Buffer::allocate(3 * kMebibyte)};
  for (size_t index = 0; index < write.data.size(); ++index) write.data.data()[index] = index % 251;
  write.data_checksum = compute_crc32c(write.data.get_span());
  log.append_write(write);
  log.append_write(write);
  EXPECT_FALSE(log.has_room(write.extent.length));
  log.discard_writes({&write, 1});
  log.append_write(write);

  EXPECT_FALSE(open_log().list_writes(2));
  const std::vector<LocalWrite> writes = open_log().list_writes(1).value();
  ASSERT_EQ(writes.size(), 2);
  EXPECT_EQ(writes.back().extent, write.extent);
  EXPECT_TRUE(std::ranges::equal(writes.back().data.get_span(), write.data.get_span()));
}

TEST(DeferredWriteLogTest, EntryOfAnotherProcessIsRejected) {
  MemoryFileSystem disk;
  const auto open_log = [&] {
    return DeferredWriteLog(*disk.open_volatile_file("/log", DeferredWriteLog::kFileBytes));
  };
  DeferredWriteLog other_log = open_log();
  other_log.reset(1);
  open_log().reset(2);
  const Buffer data = Buffer::allocate_zeros(512);
  other_log.append_write({.extent = {0, 512}, .data = data, .data_checksum = compute_crc32c(data.get_span())});
  EXPECT_FALSE(open_log().list_writes(2));
}

TEST(FlushPredictorTest, PredictsOnlyWhileTheIntervalIsConstant) {
  FlushPredictor predictor;
  const auto run_interval = [&](int write_count) {
    std::vector<bool> predictions(write_count);
    std::generate(predictions.begin(), predictions.end(), [&] { return predictor.record_write(); });
    predictor.record_flush();
    return predictions;
  };
  for (int count = 0; count < 4; ++count) EXPECT_THAT(run_interval(2), testing::Each(false));
  EXPECT_THAT(run_interval(2), testing::ElementsAre(false, true));
  EXPECT_THAT(run_interval(3), testing::ElementsAre(false, true, false));
  EXPECT_THAT(run_interval(3), testing::Each(false));
}

}  // namespace
}  // namespace tidemark::splitter
