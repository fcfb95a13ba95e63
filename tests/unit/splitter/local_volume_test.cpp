#include "splitter/local_volume.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/checksum.h"
#include "support/simulated_runtime.h"

namespace tidemark::splitter {
namespace {

using testing::HasSubstr;

constexpr uint64_t kSizeBytes = 4 * IntentBitmap::kMinimumRegionBytes;
constexpr const char* kPath = "/volume";
constexpr const char* kStatePath = "/volume.tidemark";

class LocalVolumeTest : public testing::Test {
 protected:
  LocalVolumeTest() {
    const auto file = *disk.open_file(kPath, OpenMode::kCreateIfMissing);
    EXPECT_TRUE(file->resize(kSizeBytes) && file->sync() && disk.sync_directory("/"));
    EXPECT_TRUE(open_volume());
    pb::GroupRecord group;
    group.set_name("group0");
    volume->protect(group, 1, 1, kSizeBytes);
    volume->get_store().get_intents().unmark_all();
    EXPECT_TRUE(run_task(volume->get_store().persist_state()));
  }

  Status run_task(Task<Status> task) { return world.scheduler.run_until_complete(std::move(task)); }

  Status open_volume(const std::string& name = "data") {
    volume.emplace(runtime, VolumeConfig{.name = name, .path = kPath}, "host0", "/run", "/var",
                   std::make_shared<IntentPolicy>());
    return run_task(volume->open());
  }

  void write_block(uint64_t offset, uint8_t value) {
    const LocalWrite write{.extent = {offset, 4096}, .data = Buffer::allocate(4096)};
    std::ranges::fill(write.data.get_span(), value);
    ASSERT_TRUE(run_task(volume->mark_and_write(write)));
    volume->get_evidence().note_write(write);
  }

  void renew_evidence(bool is_idle = false) {
    ASSERT_TRUE(run_task(volume->get_evidence().refresh_fingerprints(is_idle)) &&
                run_task(volume->get_store().persist_state()));
  }

  void stop_cleanly() {
    ASSERT_TRUE(run_task(volume->record_clean_stop()));
    volume.reset();
  }

  void crash_process() {
    volume.reset();
    disk.restart();
  }

  void lose_power() {
    volume.reset();
    disk.lose_power();
  }

  std::string get_refusal_after_restart() {
    EXPECT_TRUE(open_volume());
    return volume->is_refused() ? volume->get_refusal().message : "";
  }

  SimulatedWorld world{1};
  MemoryFileSystem disk;
  SimulatedRuntime runtime{world, disk};
  std::optional<LocalVolume> volume;
};

TEST_F(LocalVolumeTest, WrittenRegionIsMarkedAfterPowerLoss) {
  write_block(IntentBitmap::kMinimumRegionBytes, 1);
  lose_power();
  EXPECT_EQ(get_refusal_after_restart(), "");
  EXPECT_THAT(volume->get_store().get_intents().get_marked_extents().list_extents(),
              testing::ElementsAre(Extent{IntentBitmap::kMinimumRegionBytes, 4096}));
}

TEST_F(LocalVolumeTest, PendingRepairWriteDoesNotOverwriteClientWriteAfterRemoval) {
  write_block(0, 1);
  renew_evidence();
  // It overlaps a fingerprint, so it waits until the state is stored.
  const Promise<Status> repair_status;
  TaskScope tasks;
  tasks.spawn(detail::fulfill_promise(volume->mark_and_write({.extent = {0, 8192}}), repair_status));
  ASSERT_FALSE(repair_status.has_value());

  volume->unprotect();
  const LocalWrite client_write{.extent = {4096, 4096}, .data = Buffer::allocate(4096)};
  std::ranges::fill(client_write.data.get_span(), 2);
  ASSERT_FALSE(volume->get_file().must_delay_write(client_write));
  ASSERT_TRUE(run_task(volume->get_file().write(client_write)));

  EXPECT_TRUE(has_error_code(run_task(repair_status.wait_for_value()), ErrorCode::kFailedPrecondition));
  uint8_t byte = 0;
  disk.get_content(kPath).read(4096, {&byte, 1});
  EXPECT_EQ(byte, 2);
}

TEST_F(LocalVolumeTest, UnprotectedWriteWaitsUntilStoredFingerprintIsRemoved) {
  write_block(0, 1);
  renew_evidence(/*is_idle=*/true);
  disk.set_faults({.write_error_probability = 1, .path_prefix = kStatePath});
  volume->unprotect();
  world.scheduler.run_for(1s);
  VolumeStateStore& store = volume->get_store();
  EXPECT_EQ(store.prepare_write({4096, 4096}, /*is_zeros=*/false), WriteReadiness::kReady);
  EXPECT_EQ(store.prepare_write({0, 4096}, /*is_zeros=*/false), WriteReadiness::kBlocked);

  disk.set_faults({});
  ASSERT_TRUE(run_task(store.wait_for_readiness()));
  EXPECT_EQ(store.prepare_write({0, 4096}, /*is_zeros=*/false), WriteReadiness::kReady);
}

TEST_F(LocalVolumeTest, DelayOfConcurrentTrimsEndsWithTheCheckpointSync) {
  constexpr uint64_t kTrimBytes = 128 * kMebibyte;
  constexpr uint64_t kTrimCount = 512;
  VolumeStateStore store(runtime, "/large.tidemark", std::make_shared<IntentPolicy>());
  ASSERT_TRUE(run_task(store.load()));
  pb::VolumeState state;
  state.mutable_group()->set_name("group0");
  state.set_size_bytes(2 * kTrimCount * kTrimBytes);
  store.reset(state);
  store.get_intents().unmark_all();
  for (uint64_t index = 0; index < kTrimCount; ++index) {
    if (index == 1) store.get_intents().begin_checkpoint(/*retains_chunks=*/false);
    store.prepare_write({2 * index * kTrimBytes, kTrimBytes}, /*is_zeros=*/true);
  }
  const Promise<Status> readiness;
  TaskScope tasks;
  tasks.spawn(detail::fulfill_promise(store.wait_for_readiness(), readiness));
  world.scheduler.run_for(5s);
  ASSERT_FALSE(readiness.has_value());
  store.finish_checkpoint_sync();
  world.scheduler.run_for(1s);
  EXPECT_TRUE(readiness.has_value());
}

TEST_F(LocalVolumeTest, WriteToMarkedRegionWaitsUntilAsynchronousModeIsStored) {
  VolumeStateStore& store = volume->get_store();
  pb::GroupRecord record = volume->get_state().group();
  record.set_mode(pb::MODE_SYNC);
  store.set_group_record(record);
  write_block(0, 1);
  ASSERT_EQ(store.prepare_write({0, 4096}, /*is_zeros=*/false), WriteReadiness::kReady);
  record.set_mode(pb::MODE_ASYNC);
  store.set_group_record(record);
  EXPECT_EQ(store.prepare_write({0, 4096}, /*is_zeros=*/false), WriteReadiness::kBlocked);
  ASSERT_TRUE(run_task(store.wait_for_readiness()));
  EXPECT_EQ(store.prepare_write({0, 4096}, /*is_zeros=*/false), WriteReadiness::kReady);
}

TEST_F(LocalVolumeTest, ResyncRecordsDoNotReplaceFingerprintOfClientWrite) {
  write_block(0, 1);
  const auto old_file = disk.take_snapshot(kPath);
  write_block(4096, 2);
  const LocalWrite record{.extent = {0, 4096}, .data = Buffer::allocate(4096)};
  std::ranges::fill(record.data.get_span(), 1);
  for (int count = 0; count < 20; ++count) volume->get_evidence().note_resync_record(record);
  stop_cleanly();
  disk.restore_snapshot(kPath, old_file);
  EXPECT_THAT(get_refusal_after_restart(), HasSubstr("recently written"));
}

TEST_F(LocalVolumeTest, FileChangedAfterCleanStopIsRefusedUntilRightFileReturns) {
  const auto old_file = disk.take_snapshot(kPath);
  write_block(0, 1);
  stop_cleanly();
  const auto current_file = disk.take_snapshot(kPath);
  disk.restore_snapshot(kPath, old_file);
  EXPECT_THAT(get_refusal_after_restart(), HasSubstr("tidemark volume accept group0 data --keep recovery"));
  stop_cleanly();
  disk.restore_snapshot(kPath, current_file);
  EXPECT_EQ(get_refusal_after_restart(), "");
}

TEST_F(LocalVolumeTest, CommittedWriteIsComparedAfterPowerLossButNotAfterProcessCrashes) {
  write_block(0, 1);
  WriteLog& log = volume->get_file().get_write_log();
  log.set_first_uncommitted(log.get_uncommitted_extents().get_position());
  write_block(8192, 2);
  for (int crash_count = 0; crash_count < 2; ++crash_count) {
    crash_process();
    EXPECT_EQ(get_refusal_after_restart(), "");
    EXPECT_THAT(volume->take_initial_backlog().list_extents(), testing::ElementsAre(Extent{8192, 4096}));
  }
  lose_power();
  EXPECT_EQ(get_refusal_after_restart(), "");
  EXPECT_EQ(volume->take_initial_backlog().get_total_bytes(), 8192);
}

TEST_F(LocalVolumeTest, OverflowOfUncommittedExtentsFallsBackToTheMarks) {
  write_block(0, 1);
  write_block(8192, 2);
  for (uint64_t count = 0; count < UncommittedExtents::kEntryCount; ++count) volume->mark_backlog({8192, 512});
  crash_process();
  EXPECT_EQ(get_refusal_after_restart(), "");
  EXPECT_EQ(volume->take_initial_backlog().get_total_bytes(), 8192);
}

TEST_F(LocalVolumeTest, DamagedExtentSectorMarksWholeVolume) {
  write_block(0, 1);
  lose_power();
  disk.flip_bit(kStatePath, 2 * StateFile::kSlotBytes + 20);
  EXPECT_EQ(get_refusal_after_restart(), "");
  EXPECT_EQ(volume->take_initial_backlog().get_total_bytes(), kSizeBytes);
}

TEST_F(LocalVolumeTest, FailedSyncInvalidatesTheUncommittedExtents) {
  write_block(0, 1);
  WriteLog& log = volume->get_file().get_write_log();
  log.set_first_uncommitted(log.get_uncommitted_extents().get_position());
  crash_process();
  ASSERT_TRUE(open_volume());
  ASSERT_TRUE(volume->take_initial_backlog().is_empty());
  disk.set_faults({.sync_error_probability = 1});
  EXPECT_FALSE(run_task(volume->get_file().sync()));
  disk.set_faults({});
  crash_process();
  EXPECT_EQ(get_refusal_after_restart(), "");
  EXPECT_EQ(volume->take_initial_backlog().get_total_bytes(), 4096);
}

TEST_F(LocalVolumeTest, ZeroedExtentSectorMarksWholeVolume) {
  write_block(0, 1);
  lose_power();
  ASSERT_TRUE((*disk.open_file(kStatePath, OpenMode::kExisting))->write_zeros({2 * StateFile::kSlotBytes, 512}, false));
  EXPECT_EQ(get_refusal_after_restart(), "");
  EXPECT_EQ(volume->take_initial_backlog().get_total_bytes(), kSizeBytes);
}

TEST_F(LocalVolumeTest, TruncatedStateFileMarksWholeVolumeOnce) {
  write_block(0, 1);
  stop_cleanly();
  ASSERT_TRUE((*disk.open_file(kStatePath, OpenMode::kExisting))->resize(2 * StateFile::kSlotBytes));
  EXPECT_EQ(get_refusal_after_restart(), "");
  EXPECT_EQ(volume->take_initial_backlog().get_total_bytes(), kSizeBytes);
  volume->get_store().get_intents().unmark_all();
  stop_cleanly();
  EXPECT_EQ(get_refusal_after_restart(), "");
  EXPECT_TRUE(volume->take_initial_backlog().is_empty());
}

TEST_F(LocalVolumeTest, ExtentSectorWithItsPreviousContentMarksWholeVolume) {
  write_block(0, 1);
  std::vector<uint8_t> sector(sizeof(ExtentSector));
  disk.get_content(kStatePath).read(2 * StateFile::kSlotBytes, sector);
  write_block(8192, 2);
  stop_cleanly();
  ASSERT_TRUE((*disk.open_file(kStatePath, OpenMode::kExisting))->write(2 * StateFile::kSlotBytes, sector));
  EXPECT_EQ(get_refusal_after_restart(), "");
  EXPECT_EQ(volume->take_initial_backlog().get_total_bytes(), kSizeBytes);
}

TEST_F(LocalVolumeTest, StateFileThatWasNotLoadedIsNotReplaced) {
  EXPECT_FALSE(StateFile(disk, kStatePath).store({}, {}));
  EXPECT_TRUE(StateFile(disk, kStatePath).load()->state->has_group());
}

TEST_F(LocalVolumeTest, TouchedFileIsServedAfterAStopWithoutDigest) {
  write_block(0, 1);
  stop_cleanly();
  StateFile state_file(disk, kStatePath);
  pb::VolumeState state = state_file.load()->state.value();
  state.mutable_clean_stop()->clear_digested_bytes();
  state.mutable_clean_stop()->clear_modification_time_ns();
  ASSERT_TRUE(state_file.store(state, {}));
  EXPECT_EQ(get_refusal_after_restart(), "");
  EXPECT_TRUE(volume->get_state().may_lack_committed_writes());
  EXPECT_TRUE(volume->get_state().has_lost_cache());
}

class SampledDigestTest : public LocalVolumeTest {
 protected:
  static constexpr uint64_t kBlockCount = 800;
  static constexpr uint64_t kLastOffset = kBlockCount * 4096;

  void SetUp() override {
    LocalVolumeTest::SetUp();
    volume->get_state().mutable_trust()->set_baseline(pb::VolumeState::Trust::BASELINE_KNOWN);
    write_block(kLastOffset, 1);
  }

  // Without note_write, they get no fingerprint.
  void write_backlog(uint64_t first_index, uint64_t end_index, char value) {
    for (uint64_t index = first_index; index < end_index; ++index) {
      const Buffer data = Buffer::copy_from(to_bytes(std::string(4096, value)));
      ASSERT_TRUE(run_task(volume->mark_and_write({.extent = {index * 4096, 4096}, .data = data})));
    }
  }

  // The sample has every second block. The complete digest fails, as it does above its size limit.
  void stop_with_sampled_digest() {
    disk.set_faults({.path_prefix = kPath, .unreadable_extent = {kLastOffset - 4096, 1}});
    stop_cleanly();
    disk.set_faults({});
  }
};

// A known issue.
TEST_F(SampledDigestTest, OldFileThatMatchesTheSampleIsRefused) {
  write_backlog(0, kBlockCount, 'x');
  const auto old_file = disk.take_snapshot(kPath);
  write_backlog(1, 2, 'y');
  stop_with_sampled_digest();
  disk.restore_snapshot(kPath, old_file);
  const std::string refusal = get_refusal_after_restart();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(refusal, ""), "refusal");
}

TEST_F(SampledDigestTest, SampledDigestRefusesAnOldFileAndDoesNotConfirmTheCurrentOne) {
  const auto old_file = disk.take_snapshot(kPath);
  write_backlog(0, kBlockCount, 'x');
  stop_with_sampled_digest();
  const auto current_file = disk.take_snapshot(kPath);
  disk.restore_snapshot(kPath, old_file);
  ASSERT_THAT(get_refusal_after_restart(), HasSubstr("left when it stopped"));
  crash_process();
  disk.restore_snapshot(kPath, current_file);
  ASSERT_TRUE((*disk.open_file(kPath, OpenMode::kExisting))->write(0, to_bytes("x")));
  EXPECT_EQ(get_refusal_after_restart(), "");
  EXPECT_TRUE(volume->get_state().may_lack_committed_writes());
}

TEST_F(LocalVolumeTest, MissingFileIsRefused) {
  volume.reset();
  ASSERT_TRUE(disk.remove_path(kPath));
  EXPECT_THAT(get_refusal_after_restart(), HasSubstr("the file is missing"));
}

TEST_F(LocalVolumeTest, OldFileAfterCrashIsRefused) {
  write_block(0, 1);
  const auto old_file = disk.take_snapshot(kPath);
  write_block(0, 2);
  renew_evidence();
  lose_power();
  disk.restore_snapshot(kPath, old_file);
  EXPECT_THAT(get_refusal_after_restart(), HasSubstr("recently written"));
}

TEST_F(LocalVolumeTest, FileWithoutLastUnflushedWriteIsRefusedAfterProcessCrashAndAfterLaterReboot) {
  write_block(0, 1);
  const auto old_file = disk.take_snapshot(kPath);
  write_block(0, 2);
  const auto current_file = disk.take_snapshot(kPath);
  crash_process();
  EXPECT_EQ(get_refusal_after_restart(), "");
  crash_process();
  disk.restore_snapshot(kPath, old_file);
  EXPECT_THAT(get_refusal_after_restart(), HasSubstr("lacks the recent write at offset=0"));
  lose_power();
  EXPECT_THAT(get_refusal_after_restart(), HasSubstr("lacks the recent write at offset=0"));
  crash_process();
  disk.restore_snapshot(kPath, current_file);
  EXPECT_EQ(get_refusal_after_restart(), "");
}

TEST_F(LocalVolumeTest, FileWithoutLastTrimIsRefusedAfterProcessCrash) {
  write_block(0, 1);
  const auto old_file = disk.take_snapshot(kPath);
  ASSERT_TRUE(run_task(volume->mark_and_write({.extent = {0, 8192}})));
  crash_process();
  disk.restore_snapshot(kPath, old_file);
  EXPECT_THAT(get_refusal_after_restart(), HasSubstr("lacks the recent write"));
}

TEST_F(LocalVolumeTest, WritesLostWithPageCacheCauseNoRefusal) {
  write_block(0, 1);
  volume.reset();
  disk.lose_power(PowerLossMode::kDropAll);
  EXPECT_EQ(get_refusal_after_restart(), "");
}

TEST_F(LocalVolumeTest, FailedOverwriteCausesNoRefusal) {
  write_block(0, 1);
  disk.set_faults({.write_error_probability = 1});
  for (int attempt = 0; attempt < 10; ++attempt) {
    EXPECT_FALSE(run_task(volume->mark_and_write({.extent = {0, 4096}, .data = Buffer::allocate_zeros(4096)})));
  }
  disk.set_faults({});
  crash_process();
  EXPECT_EQ(get_refusal_after_restart(), "");
}

TEST_F(LocalVolumeTest, IdleVolumeWithoutOneFlushedWriteIsRefusedAfterPowerLoss) {
  write_block(0, 1);
  const auto old_file = disk.take_snapshot(kPath);
  write_block(4096, 2);
  renew_evidence();
  renew_evidence();
  lose_power();
  disk.restore_snapshot(kPath, old_file);
  EXPECT_THAT(get_refusal_after_restart(), HasSubstr("recently written"));
}

TEST_F(LocalVolumeTest, EmptyFileAfterCrashIsRefusedWithoutFingerprints) {
  const auto empty_file = disk.take_snapshot(kPath);
  write_block(0, 1);
  renew_evidence();
  write_block(0, 2);
  lose_power();
  disk.restore_snapshot(kPath, empty_file);
  EXPECT_THAT(get_refusal_after_restart(), HasSubstr("it is empty"));
}

TEST_F(LocalVolumeTest, OverwrittenFingerprintsCauseNoRefusal) {
  for (uint8_t round = 0; round < 20; ++round) {
    for (uint64_t block = 0; block < 3; ++block) write_block(block * 4096, 1 + 2 * round);
    renew_evidence(round % 4 < 2);
    for (uint64_t block = 0; block < 3; ++block) {
      write_block(block * 4096, 2 + 2 * round);
      if (round % 2 == 0) ASSERT_TRUE(run_task(volume->get_file().sync()));
      lose_power();
      ASSERT_EQ(get_refusal_after_restart(), "");
    }
  }
}

TEST_F(LocalVolumeTest, TrimOfWholeVolumeCausesNoRefusal) {
  write_block(0, 1);
  renew_evidence();
  ASSERT_TRUE(run_task(volume->mark_and_write({.extent = {0, kSizeBytes}, .may_deallocate = true})));
  ASSERT_TRUE(run_task(volume->get_file().sync()));
  lose_power();
  EXPECT_EQ(get_refusal_after_restart(), "");
}

TEST_F(LocalVolumeTest, MissingFileThatCannotBeOpenedHasNotAppeared) {
  crash_process();
  ASSERT_TRUE(disk.remove_path(kStatePath) && open_volume() && disk.create_directories(kStatePath));
  world.scheduler.run_until_complete(volume->inspect_storage());
  EXPECT_THAT(volume->describe_storage_problem(), testing::HasSubstr("is a directory"));
}

TEST_F(LocalVolumeTest, DamagedStateSlotMarksWholeVolume) {
  for (const uint64_t slot_offset : {uint64_t{0}, uint64_t{StateFile::kSlotBytes}}) {
    volume->get_store().get_intents().unmark_all();
    stop_cleanly();
    disk.flip_bit(kStatePath, slot_offset + 100);
    EXPECT_EQ(get_refusal_after_restart(), "");
    EXPECT_EQ(volume->get_store().get_intents().get_marked_extents().get_total_bytes(), kSizeBytes);
  }
}

TEST_F(LocalVolumeTest, OldFileIsRefusedWhicheverStateSlotIsDamaged) {
  const auto old_file = disk.take_snapshot(kPath);
  write_block(0, 1);
  renew_evidence();
  stop_cleanly();
  disk.restore_snapshot(kPath, old_file);
  for (const uint64_t slot_offset : {uint64_t{0}, uint64_t{StateFile::kSlotBytes}}) {
    lose_power();
    const auto repair_slot = disk.flip_bit(kStatePath, slot_offset + 100);
    EXPECT_THAT(get_refusal_after_restart(), HasSubstr("is refused"));
    repair_slot();
  }
}

TEST_F(LocalVolumeTest, StateOfNewerVersionIsRejected) {
  volume.reset();
  const auto file = *disk.open_file(kStatePath, OpenMode::kExisting);
  std::vector<uint8_t> slot(StateFile::kSlotBytes);
  ASSERT_TRUE(file->read(0, slot));
  ++slot[8];
  const uint32_t checksum = compute_crc32c(ByteSpan(slot).subspan(8));
  std::memcpy(&slot[4], &checksum, sizeof(checksum));
  ASSERT_TRUE(file->write(0, slot));
  EXPECT_TRUE(has_error_code(open_volume(), ErrorCode::kIncompatibleVersion));
}

TEST_F(LocalVolumeTest, StateOfAnotherVolumeIsRejected) {
  EXPECT_TRUE(has_error_code(open_volume("other"), ErrorCode::kFailedPrecondition));
}

TEST_F(LocalVolumeTest, WriteFailsWhileItsRegionCannotBeMarked) {
  const LocalWrite write{.extent = {0, 512}, .data = Buffer::allocate_zeros(512)};
  disk.set_faults({.sync_error_probability = 1, .path_prefix = kStatePath});
  EXPECT_FALSE(run_task(volume->mark_and_write(write)));
  disk.set_faults({});
  EXPECT_TRUE(run_task(volume->mark_and_write(write)));
}

TEST_F(LocalVolumeTest, FailedSyncFailsLaterWritesAndSyncs) {
  write_block(0, 1);
  disk.set_faults({.sync_error_probability = 1});
  EXPECT_FALSE(run_task(volume->get_file().sync()));
  disk.set_faults({});
  EXPECT_FALSE(run_task(volume->get_file().sync()));
  EXPECT_FALSE(run_task(volume->mark_and_write({.extent = {0, 512}})));
  EXPECT_FALSE(run_task(volume->record_clean_stop()));
}

}  // namespace
}  // namespace tidemark::splitter
