// Scrubs, snapshots and appends that a restart or an error interrupts.
#include "journal_scale_fixture.h"

namespace tidemark {
namespace {

TEST_F(JournalScaleTest, ScrubResumesAnInterruptedPassAfterReopening) {
  constexpr uint64_t kStepBytes = 4 * kMebibyte;
  const std::vector<uint8_t> data = draw_bytes(kMebibyte);
  for (uint64_t offset = 0; offset < 80 * kMebibyte; offset += data.size()) {
    add_write(offset, data);
    ASSERT_OK(append_batch());
  }
  ASSERT_OK(finish_maintenance({1, last_index}));
  const auto finish_pass = [&] {
    int step_count = 1;
    while (!journal->scrub_next(kStepBytes).value()) ++step_count;
    return step_count;
  };
  const int full_step_count = finish_pass();
  for (int count = 0; count < full_step_count - 2; ++count) ASSERT_OK(journal->scrub_next(kStepBytes));
  ASSERT_OK(open());
  EXPECT_LT(finish_pass(), full_step_count / 2);
  ASSERT_OK(open());
  EXPECT_EQ(finish_pass(), full_step_count);
}

TEST_F(JournalScaleTest, SnapshotResumesAfterBothSidesRestart) {
  constexpr uint64_t kVolumeBytes = 48 * kMebibyte;
  const auto write_volume = [&](uint64_t step_bytes) -> Status {
    for (uint64_t offset = 0; offset < kVolumeBytes; offset += step_bytes) {
      add_write(offset, draw_bytes(kMebibyte));
      RETURN_IF_ERROR(append_batch());
    }
    return finish_maintenance({1, last_index});
  };
  ASSERT_OK(write_volume(kMebibyte));
  auto writer = SnapshotWriter::create(file_system, "/target").value();
  auto reader = journal->open_snapshot().value();
  for (uint64_t sent_bytes = 0; sent_bytes < 40 * kMebibyte;) {
    const Buffer chunk = reader->read_chunk().value().bytes;
    sent_bytes += chunk.size();
    ASSERT_OK(writer->write_chunk(chunk));
  }
  reader.reset();
  file_system.lose_power();
  ASSERT_OK(open());
  ASSERT_OK(write_volume(12 * kMebibyte));

  writer = SnapshotWriter::resume(file_system, "/target").value();
  reader = journal->open_snapshot(writer->get_resume_token()).value();
  uint64_t resent_bytes = 0;
  for (SnapshotReader::Chunk chunk; chunk.progress == SnapshotReader::Progress::kUnfinished;) {
    chunk = reader->read_chunk().value();
    resent_bytes += chunk.bytes.size();
    ASSERT_OK(writer->write_chunk(chunk.bytes));
  }
  ASSERT_OK(writer->finish());
  EXPECT_LT(resent_bytes, kVolumeBytes / 2);
  const auto target = StreamJournal::open(file_system, "/target", make_journal_cache(kMebibyte)).value();
  std::vector<uint8_t> expected(kVolumeBytes);
  std::vector<uint8_t> actual(kVolumeBytes);
  ASSERT_OK(journal->read(kVolumeId, kMaximumGsn, 0, expected));
  ASSERT_OK(target->read(kVolumeId, kMaximumGsn, 0, actual));
  EXPECT_TRUE(actual == expected);
}

TEST_F(JournalScaleTest, SnapshotDoesNotResumeAfterADiscardOfSentDataWasCompacted) {
  add_write(0, draw_bytes(8 * kMebibyte));
  ASSERT_OK(append_batch());
  ASSERT_OK(finish_maintenance({1, last_index}));
  const auto writer = SnapshotWriter::create(file_system, "/target").value();
  ASSERT_OK(writer->write_chunk(journal->open_snapshot().value()->read_chunk().value().bytes));
  for (uint64_t offset = 0; offset < 6 * kMebibyte; offset += 512) {
    builder.add_zeros({{1, ++last_index}}, kVolumeId, {offset, 512});
  }
  ASSERT_OK(append_batch());
  ASSERT_OK(finish_maintenance({1, last_index}));
  ASSERT_OK(open());
  EXPECT_TRUE(has_error_code(journal->open_snapshot(writer->get_resume_token()), ErrorCode::kTrimmed));
}

TEST_F(JournalScaleTest, RejectsInvalidBatchesAndStaysWritable) {
  const auto build_batch = [&] { return std::exchange(builder, {}).build({.epoch = 1, .sequence = 2, .term = 1}); };
  add_write(0, encode_word(1));
  EXPECT_TRUE(has_error_code(journal->append(std::array{BatchBuilder(builder).build({.epoch = 1, .sequence = 9})}),
                             ErrorCode::kFailedPrecondition));
  last_index = 5;
  add_write(0, encode_word(6));
  ASSERT_OK(append_batch());
  ASSERT_OK(finish_maintenance({1, 6}));
  builder.add_revert({{1, 7}}, {1, 1});
  EXPECT_TRUE(has_error_code(journal->append(std::array{build_batch()}), ErrorCode::kTrimmed));
  builder.add_revert({{1, 7}}, {1, 7});
  EXPECT_TRUE(has_error_code(journal->append(std::array{build_batch()}), ErrorCode::kInvalidArgument));
  builder.add_write({{1, 7}}, kVolumeId, 0, Buffer::allocate_zeros(8), 0x1000);
  EXPECT_TRUE(has_error_code(journal->append(std::array{build_batch()}), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error_code(read_word(kMaximumGsn, UINT64_MAX - 3), ErrorCode::kInvalidArgument));
  add_write(0, encode_word(7));
  ASSERT_OK(append_batch());
}

TEST_F(JournalScaleTest, RefusesAppendsAfterFailedSyncUntilReopened) {
  add_write(0, encode_word(1));
  file_system.set_faults({.sync_error_probability = 1});
  EXPECT_TRUE(has_error_code(append_batch(), ErrorCode::kIoError));
  file_system.set_faults({});
  EXPECT_EQ(read_word(kMaximumGsn, 0), 0);
  EXPECT_TRUE(has_error_code(journal->append(std::array{make_epoch_batch(1, 2)}), ErrorCode::kIoError));
  ASSERT_OK(open());
  ASSERT_OK(journal->append(std::array{make_epoch_batch(1, 2)}));
}

TEST(JournalSnapshotTest, UnfinishedSnapshotOpensAsEmptyJournal) {
  JournalHarness harness(1);
  ASSERT_OK(harness.open());
  ASSERT_OK(harness.append_batches(40));
  harness.trim_point = harness.model.get_highest_gsn();
  ASSERT_OK(harness.finish_maintenance());
  const Buffer chunk = harness.journal->open_snapshot().value()->read_chunk()->bytes;
  const auto writer = SnapshotWriter::create(harness.file_system, "/target").value();
  EXPECT_TRUE(has_error_code(writer->finish(), ErrorCode::kFailedPrecondition));
  EXPECT_TRUE(has_error_code(writer->write_chunk(chunk.get_suffix(1)), ErrorCode::kCorruption));
  ASSERT_OK(writer->write_chunk(chunk));
  EXPECT_TRUE(has_error_code(writer->write_chunk(chunk), ErrorCode::kInvalidArgument));

  const auto target = StreamJournal::open(harness.file_system, "/target", harness.cache).value();
  EXPECT_EQ(from_proto(target->get_summary().position()), StreamPosition());
  EXPECT_EQ(target->get_usage().replica_bytes, 0);
}

}  // namespace
}  // namespace tidemark
