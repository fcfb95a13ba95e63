// The file operations of maintenance: their order and their number.
#include "journal_harness.h"
#include "protocol/compression.h"
#include "protocol/stream_summary.h"
#include "support/observed_file_system.h"

namespace tidemark {
namespace {

class MaintenanceCostTest : public testing::Test {
 protected:
  static constexpr VolumeId kVolumeId = 1;
  static constexpr uint64_t kWriteBytes = 8192;
  static constexpr uint64_t kWritesPerSegment = 32;

  struct Operation {
    FileOperation type = FileOperation::kRead;
    std::string path;
    uint64_t bytes = 0;
  };

  void SetUp() override {
    file_system_.set_observer([this](FileOperation type, const std::string& path, uint64_t bytes) {
      operations_.push_back({type, path, bytes});
    });
    ASSERT_OK(open_journal());
    ASSERT_OK(journal_->append(std::array{make_epoch_batch(1, 1)}));
  }

  Status open_journal() {
    journal_.reset();
    ASSIGN_OR_RETURN(journal_, StreamJournal::open(file_system_, "/copy", make_journal_cache(kMebibyte)));
    journal_->set_segment_bytes(kWritesPerSegment * kWriteBytes);
    return {};
  }

  // Each segment has one batch of incompressible writes to random blocks. The next batch seals it.
  Gsn append_segments(size_t segment_count, uint64_t block_count = 1024) {
    for (size_t index = 0; index < segment_count; ++index) {
      BatchBuilder builder;
      for (uint64_t count = 0; count < kWritesPerSegment; ++count) {
        std::vector<uint64_t> words(kWriteBytes / sizeof(uint64_t));
        std::ranges::generate(words, [&] { return random_.draw_bits(); });
        const uint64_t block_index = random_.draw_below(block_count);
        const Buffer data = Buffer::copy_from({reinterpret_cast<const uint8_t*>(words.data()), kWriteBytes});
        builder.add_write({{1, ++last_index_}}, kVolumeId, block_index * kWriteBytes, data);
        blocks_[block_index] = data;
      }
      const Batch batch = builder.build({.epoch = 1, .sequence = ++last_sequence_, .term = 1});
      EXPECT_TRUE(journal_->append(std::array{compress_batch(batch, Codec::kLz4)}));
    }
    return {1, last_index_};
  }

  Status finish_maintenance(Gsn trim_point = {}, const std::set<Gsn>& pins = {}, MaintenancePacing pacing = {}) {
    for (bool has_more_work = true; has_more_work;) {
      ASSIGN_OR_RETURN(has_more_work, journal_->run_maintenance(trim_point, pins, pacing));
    }
    return {};
  }

  // Afterwards, operations_ has only those of the step.
  Result<bool> run_step(Gsn trim_point, const std::set<Gsn>& pins = {}) {
    operations_.clear();
    return journal_->run_maintenance(trim_point, pins, {.defers_merges = true});
  }

  auto filter_operations(FileOperation type, const std::string& name_prefix) const {
    return std::views::filter(operations_, [type, prefix = "/copy" + name_prefix](const Operation& operation) {
      return operation.type == type && operation.path.starts_with(prefix);
    });
  }

  size_t count_operations(FileOperation type, const std::string& name_prefix = "") const {
    return std::ranges::distance(filter_operations(type, name_prefix));
  }

  size_t count_commits() const { return count_operations(FileOperation::kRename, "/manifest.duplicate"); }

  void check_newest_image() {
    std::vector<uint8_t> data(kWriteBytes);
    for (const auto& [block_index, expected] : blocks_) {
      ASSERT_OK(journal_->read(kVolumeId, kMaximumGsn, block_index * kWriteBytes, data));
      ASSERT_TRUE(std::ranges::equal(data, expected.get_span())) << "block_index=" << block_index;
    }
  }

  MemoryFileSystem disk_;
  ObservedFileSystem file_system_{disk_};
  std::vector<Operation> operations_;
  std::shared_ptr<StreamJournal> journal_;
  SeededRandom random_{1};
  std::map<uint64_t, Buffer> blocks_;  // The newest content, by block index.
  uint64_t last_index_ = 0;
  uint64_t last_sequence_ = 0;
};

TEST_F(MaintenanceCostTest, StepTrimsBeforeItIndexes) {
  const Gsn trim_point = append_segments(1);
  append_segments(2);
  ASSERT_OK(finish_maintenance());
  append_segments(2);
  ASSERT_OK(run_step(trim_point));
  EXPECT_EQ(journal_->get_usage().floor_gsn, trim_point);
  auto index_writes = filter_operations(FileOperation::kWrite, "/index-");
  ASSERT_FALSE(index_writes.empty());
  EXPECT_LT(&filter_operations(FileOperation::kRename, "/manifest").back(), &index_writes.front());
}

TEST_F(MaintenanceCostTest, SegmentsBelowTheTrimPointAreNeitherIndexedNorRead) {
  const Gsn trim_point = append_segments(4);
  append_segments(1);
  ASSERT_OK(run_step(trim_point));
  EXPECT_EQ(journal_->get_usage().floor_gsn, trim_point);
  EXPECT_EQ(count_operations(FileOperation::kWrite, "/index-"), 0);
  EXPECT_EQ(count_operations(FileOperation::kRead), 0);
  EXPECT_EQ(count_operations(FileOperation::kSync), 5);  // The layer, both manifests, and twice their directory.
  disk_.lose_power();
  ASSERT_OK(open_journal());
  EXPECT_EQ(journal_->get_usage().floor_gsn, trim_point);
  check_newest_image();
}

// Each step trims a segment, ends a pin and indexes a segment, and every fourth merges runs. The power loss undoes what
// the last step has staged.
TEST_F(MaintenanceCostTest, StepCommitsTheManifestOnlyForItsNewLayers) {
  constexpr uint64_t kLogSegmentCount = 12;
  for (uint64_t index = 0; index < kLogSegmentCount; ++index) {
    append_segments(1);
    ASSERT_OK(finish_maintenance());
  }
  for (uint64_t step_index = 1; step_index <= 24; ++step_index) {
    append_segments(1);
    const Gsn trim_point{1, step_index * kWritesPerSegment};
    ASSERT_OK(run_step(trim_point, {Gsn{1, trim_point.index - 1}}));
    ASSERT_EQ(journal_->get_usage().floor_gsn, trim_point);
    ASSERT_EQ(count_commits(), count_operations(FileOperation::kSync, "/layer-"));
    if (step_index % 5 != 0) continue;
    disk_.lose_power();
    ASSERT_OK(open_journal());
    ASSERT_FALSE(journal_->has_index_damage());
    check_newest_image();
  }
}

// One directory sync covers both manifests, so a power loss can leave either of them older.
TEST_F(MaintenanceCostTest, EitherManifestSufficesAfterPowerLossAtEveryOperationOfAStep) {
  const Gsn trim_point = append_segments(2);
  append_segments(2);
  ASSERT_OK(finish_maintenance());
  append_segments(3);
  const MemoryFileSystem::Snapshot snapshot = disk_.take_snapshot("/copy");
  bool has_finished = false;
  for (uint64_t mutation_count = 0; !has_finished; ++mutation_count) {
    for (const std::string path : {"/copy/manifest", "/copy/manifest.duplicate"}) {
      SCOPED_TRACE(fmt::format("mutation_count={} path={}", mutation_count, path));
      disk_.restore_snapshot("/copy", snapshot);
      ASSERT_OK(open_journal());
      disk_.halt_after(mutation_count);
      has_finished = finish_maintenance(trim_point).has_value();
      disk_.lose_power();
      disk_.flip_bit(path, 0);
      ASSERT_OK(open_journal());
      ASSERT_FALSE(journal_->has_index_damage());
      check_newest_image();
    }
  }
}

// Uniform writes leave every file partly live. The disk has twice the size of the volume.
TEST_F(MaintenanceCostTest, BacklogDefersCopyingWithinTheSpareSpace) {
  constexpr uint64_t kBlockCount = 1024;
  constexpr uint64_t kCapacityBytes = 2 * kBlockCount * kWriteBytes;
  constexpr uint64_t kReserveBytes = kCapacityBytes / 20;
  disk_.set_capacity(kCapacityBytes);
  uint64_t peak_bytes = 0;
  const auto measure_copied_bytes = [&](size_t segment_count, bool has_backlog) {
    operations_.clear();
    peak_bytes = 0;
    for (size_t index = 0; index < segment_count; ++index) {
      const Gsn trim_point = append_segments(1, kBlockCount);
      for (Result<bool> has_more_work = true; has_more_work.value();) {
        const uint64_t available_bytes = kCapacityBytes - disk_.get_used_bytes();
        peak_bytes = std::max(peak_bytes, disk_.get_used_bytes());
        journal_->set_available_bytes(available_bytes);
        journal_->set_spare_bytes(available_bytes - std::min(available_bytes, kReserveBytes));
        has_more_work = journal_->run_maintenance(trim_point, {}, {.has_backlog = has_backlog});
      }
    }
    uint64_t bytes = 0;
    for (const Operation& write : filter_operations(FileOperation::kWrite, "/data-")) bytes += write.bytes;
    return bytes;
  };
  measure_copied_bytes(256, /*has_backlog=*/false);
  const uint64_t normal_bytes = measure_copied_bytes(32, /*has_backlog=*/false);
  const uint64_t normal_peak_bytes = peak_bytes;
  EXPECT_LT(measure_copied_bytes(32, /*has_backlog=*/true), normal_bytes * 4 / 5);
  measure_copied_bytes(256, /*has_backlog=*/true);
  EXPECT_LT(peak_bytes, kCapacityBytes - kReserveBytes);
  measure_copied_bytes(32, /*has_backlog=*/false);
  EXPECT_LT(disk_.get_used_bytes(), normal_peak_bytes);
  check_newest_image();
}

TEST_F(MaintenanceCostTest, BacklogSkipsTheSamplesOfReencoding) {
  append_segments(2);
  operations_.clear();
  ASSERT_OK(finish_maintenance({}, {}, {.has_backlog = true}));
  EXPECT_EQ(count_operations(FileOperation::kRead), 0);
  append_segments(1);
  ASSERT_OK(finish_maintenance());
  EXPECT_GT(count_operations(FileOperation::kRead, "/segment-"), 0);
}

TEST_F(MaintenanceCostTest, FinishedMaintenanceLeavesNothingStaged) {
  const Gsn trim_point = append_segments(1);
  append_segments(4);
  ASSERT_OK(finish_maintenance(trim_point));
  disk_.lose_power();
  ASSERT_OK(open_journal());
  ASSERT_EQ(run_step(trim_point), false);
  EXPECT_EQ(count_operations(FileOperation::kWrite), 0);
}

}  // namespace
}  // namespace tidemark
