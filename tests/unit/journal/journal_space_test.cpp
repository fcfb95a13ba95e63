// The disk space that a journal takes, and trimming on a disk that is short of it.
#include "journal_scale_fixture.h"

namespace tidemark {
namespace {

// Uniformly random overwrites leave every file partly live, which is the worst case for compaction.
TEST_F(JournalScaleTest, GarbageIsBoundedAndShrinksWhenSpaceIsShort) {
  constexpr uint64_t kPageCount = 1024;
  constexpr uint64_t kVolumeBytes = kPageCount * kPageBytes;
  while (last_index < 6 * kPageCount) {
    add_write((last_index < kPageCount ? last_index : random.draw_below(kPageCount)) * kPageBytes,
              draw_bytes(kPageBytes));
    if (last_index % 32 != 0) continue;
    ASSERT_OK(append_batch());
    ASSERT_OK(finish_maintenance({1, last_index}));
    ASSERT_LT(file_system.get_used_bytes(), 2 * kVolumeBytes);
  }
  journal->set_available_bytes(kVolumeBytes / 4);
  ASSERT_OK(finish_maintenance({1, last_index}));
  EXPECT_GT(journal->get_usage().reclaimable_bytes, 0);
  journal->set_spare_bytes(0);
  file_system.set_capacity(file_system.get_used_bytes() + kVolumeBytes / 4);
  ASSERT_OK(finish_maintenance({1, last_index}));
  EXPECT_LT(file_system.get_used_bytes(), kVolumeBytes * 8 / 7);
  EXPECT_EQ(journal->get_usage().reclaimable_bytes, 0);
}

TEST_F(JournalScaleTest, TrimsALogThatIsFarLargerThanTheAvailableSpace) {
  constexpr uint64_t kPageCount = 1024;
  while (last_index < 2 * kPageCount) {
    add_write(last_index % kPageCount * kPageBytes, draw_bytes(kPageBytes));
    if (last_index % 16 == 0) ASSERT_OK(append_batch());
  }
  ASSERT_OK(finish_maintenance());
  const Result<uint64_t> expected = read_word(kMaximumGsn, kPageBytes);
  const uint64_t capacity_bytes = file_system.get_used_bytes() + kMebibyte / 2;
  file_system.set_capacity(capacity_bytes);
  for (Result<bool> has_more_work = true; *has_more_work;) {
    journal->set_available_bytes(capacity_bytes - file_system.get_used_bytes());
    journal->set_spare_bytes(0);
    has_more_work = journal->run_maintenance({1, last_index}, {});
    ASSERT_OK(has_more_work);
  }
  EXPECT_EQ(journal->get_usage().log_bytes, 0);
  EXPECT_LT(file_system.get_used_bytes(), kPageCount * kPageBytes * 9 / 8);
  EXPECT_EQ(read_word(kMaximumGsn, kPageBytes), expected.value());
}

// Every page is overwritten, and then rolled back. A pin keeps the overwritten image, as the undo bookmark does.
TEST_F(JournalScaleTest, TrimsPastARollbackThatIsFarLargerThanTheAvailableSpace) {
  constexpr uint64_t kPageCount = 1024;
  constexpr uint64_t kVolumeBytes = kPageCount * kPageBytes;
  while (last_index < 2 * kPageCount) {
    std::vector<uint8_t> page = draw_bytes(kPageBytes);
    std::ranges::copy(encode_word(last_index + 1), page.begin());
    add_write(last_index % kPageCount * kPageBytes, page);
    if (last_index % 16 == 0) ASSERT_OK(append_batch());
  }
  const Gsn target{1, kPageCount};
  const Gsn undo_pin{1, last_index};
  ASSERT_OK(finish_maintenance({1, last_index - 100}, {target}));
  builder.add_revert({{1, ++last_index}}, target);
  ASSERT_OK(append_batch());
  const Gsn revert{1, last_index};
  const uint64_t capacity_bytes = file_system.get_used_bytes() + kVolumeBytes / 8;
  file_system.set_capacity(capacity_bytes);
  for (const std::set<Gsn>& pins : {std::set{undo_pin}, std::set<Gsn>()}) {
    for (Result<bool> has_more_work = true; *has_more_work;) {
      journal->set_available_bytes(capacity_bytes - file_system.get_used_bytes());
      journal->set_spare_bytes(0);
      has_more_work = journal->run_maintenance(revert, pins);
      ASSERT_OK(has_more_work);
    }
    ASSERT_OK(open());
    EXPECT_EQ(journal->get_usage().log_bytes, 0);
    EXPECT_LT(file_system.get_used_bytes(), (1 + pins.size()) * kVolumeBytes * 9 / 8);
    for (uint64_t page_index = 0; page_index < kPageCount; ++page_index) {
      ASSERT_EQ(read_word(revert, page_index * kPageBytes), page_index + 1);
      for (const Gsn pin : pins) ASSERT_EQ(read_word(pin, page_index * kPageBytes), kPageCount + page_index + 1);
    }
  }
}

// The deltas' pages are mostly zeros, so only their uncompressed size exceeds the available space.
TEST_F(JournalScaleTest, TrimsDeltasIfTheirCompressedPagesFit) {
  constexpr uint64_t kPageCount = 1024;
  std::vector<std::vector<uint8_t>> pages(kPageCount);
  while (last_index < 2 * kPageCount) {
    std::vector<uint8_t>& page = pages[last_index % kPageCount];
    if (page.empty()) page = draw_bytes(kPageBytes / 8);
    page.resize(kPageBytes);
    std::ranges::copy(encode_word(last_index + 1), page.begin());
    add_write(last_index % kPageCount * kPageBytes, page);
    if (last_index % 16 == 0) ASSERT_TRUE(append_batch() && finish_maintenance());
  }
  journal->set_available_bytes(64 * kKibibyte);
  ASSERT_OK(finish_maintenance({1, last_index}));
  const JournalUsage usage = journal->get_usage();
  EXPECT_GT(usage.awaited_trim_bytes, 0);
  journal->set_available_bytes(usage.working_bytes);
  EXPECT_LT(usage.working_bytes, kMebibyte);
  ASSERT_OK(finish_maintenance({1, last_index}));
  EXPECT_EQ(journal->get_usage().log_bytes, 0);
  for (uint64_t index = 0; index < kPageCount; ++index) {
    ASSERT_EQ(read_word(kMaximumGsn, index * kPageBytes), kPageCount + index + 1);
  }
}

// The merges get no turn of their own, and the writer waits for the trims, as a primary at its log limit does.
TEST_F(JournalScaleTest, TrimmingDoesNotOutrunDeferredMerges) {
  constexpr uint64_t kPageCount = 2048;
  constexpr uint64_t kCapacityBytes = kPageCount * kPageBytes * 3 / 2;
  file_system.set_capacity(kCapacityBytes);
  while (last_index < 8 * kPageCount) {
    add_write(random.draw_below(kPageCount) * kPageBytes, draw_bytes(kPageBytes));
    if (last_index % 32 != 0) continue;
    ASSERT_OK(append_batch());
    while (journal->get_usage().log_bytes != 0) {
      const uint64_t available_bytes = kCapacityBytes - file_system.get_used_bytes();
      ASSERT_GT(available_bytes, kCapacityBytes / 64);
      journal->set_available_bytes(available_bytes);
      journal->set_spare_bytes(available_bytes - std::min(available_bytes, kCapacityBytes / 20));
      ASSERT_OK(journal->run_maintenance({1, last_index}, {}, {.defers_merges = true}));
    }
  }
}

// An atomic merge of the sparse files frees far more than the available space, but only when it ends.
TEST_F(JournalScaleTest, TrimmingAfterAReleasedPinLeavesTheDiskReserve) {
  constexpr uint64_t kPageCount = 2048;
  constexpr uint64_t kPagesPerBatch = 32;
  constexpr uint64_t kLogLimitBytes = 512 * kKibibyte;
  constexpr uint64_t kCapacityBytes = 37 * kMebibyte;
  const Gsn pin{1, kPageCount};
  // The second pass overwrites 11 of 12 pages, whose first versions only the pin needs.
  for (uint64_t index = 0; index < 2 * kPageCount; ++index) {
    if (index < kPageCount || index % 12 != 0) add_write(index % kPageCount * kPageBytes, draw_bytes(kPageBytes));
    if ((index + 1) % kPagesPerBatch == 0) ASSERT_OK(append_batch());
  }
  journal->set_spare_bytes(0);
  ASSERT_OK(finish_maintenance({1, last_index}, {pin}));

  file_system.set_capacity(kCapacityBytes);
  while (last_index < 3 * kPageCount) {
    while (journal->get_usage().log_bytes < kLogLimitBytes) {
      for (uint64_t index = 0; index < kPagesPerBatch; ++index)
        add_write(random.draw_below(kPageCount) * kPageBytes, draw_bytes(kPageBytes));
      ASSERT_OK(append_batch());
    }
    const uint64_t available_bytes = kCapacityBytes - file_system.get_used_bytes();
    ASSERT_GT(available_bytes, kCapacityBytes / 64);  // With less, an appliance reports disk_full.
    journal->set_available_bytes(available_bytes);
    journal->set_spare_bytes(available_bytes - std::min(available_bytes, kCapacityBytes / 20));
    ASSERT_OK(journal->run_maintenance({1, last_index}, {}, {.defers_merges = true}));
  }
}

// The first merge after the pin's release only finds the garbage. The second gets no turn, and frees it at its end.
TEST_F(JournalScaleTest, TrimmingDoesNotSpendTheCreditOfAnEarlierMerge) {
  constexpr uint64_t kPageCount = 2048;
  constexpr uint64_t kPagesPerBatch = 32;
  constexpr uint64_t kSpareBytes = 4 * kMebibyte;
  for (uint64_t index = 0; index < 2 * kPageCount; ++index) {
    if (index < kPageCount || index % 12 != 0) add_write(index % kPageCount * kPageBytes, draw_bytes(kPageBytes));
    if ((index + 1) % kPagesPerBatch == 0) ASSERT_OK(append_batch());
  }
  journal->set_spare_bytes(0);
  ASSERT_OK(finish_maintenance({1, last_index}, {Gsn{1, kPageCount}}));

  journal->set_spare_bytes(kSpareBytes);
  ASSERT_OK(journal->run_maintenance({1, last_index}, {}, {.defers_merges = true}));
  ASSERT_TRUE(journal->has_unfinished_merges());
  while (journal->has_unfinished_merges()) ASSERT_OK(journal->continue_merges());
  ASSERT_OK(journal->run_maintenance({1, last_index}, {}, {.defers_merges = true}));
  ASSERT_TRUE(journal->has_unfinished_merges());

  const uint64_t initial_bytes = file_system.get_used_bytes();
  uint64_t trimmed_bytes = 0;
  while (file_system.get_used_bytes() >= initial_bytes) {
    ASSERT_LE(trimmed_bytes, kSpareBytes / 2 + kPagesPerBatch * kPageBytes);
    if (journal->get_usage().log_bytes == 0) {
      for (uint64_t index = 0; index < kPagesPerBatch; ++index)
        add_write(random.draw_below(kPageCount) * kPageBytes, draw_bytes(kPageBytes));
      ASSERT_OK(append_batch());
    }
    ASSERT_OK(journal->run_maintenance({1, last_index}, {}, {.defers_merges = true}));
    if (journal->get_usage().log_bytes == 0) trimmed_bytes += kPagesPerBatch * kPageBytes;
  }
}

TEST_F(JournalScaleTest, FreesGarbageOfAFileWhoseLiveRecordsExceedTheAvailableSpace) {
  constexpr uint64_t kVolumeBytes = 2 * kMebibyte;
  journal->set_segment_bytes(64 * kMebibyte);
  std::vector<uint8_t> expected;
  for (int count = 0; count < 4; ++count) {
    add_write(0, expected = draw_bytes(kVolumeBytes));
    ASSERT_OK(append_batch());
  }
  journal->set_available_bytes(kVolumeBytes / 8);
  file_system.set_capacity(file_system.get_used_bytes() + kVolumeBytes / 8);
  ASSERT_OK(finish_maintenance({1, last_index}));
  EXPECT_LT(file_system.get_used_bytes(), kVolumeBytes * 9 / 8);
  std::vector<uint8_t> actual(kVolumeBytes);
  ASSERT_OK(journal->read(kVolumeId, kMaximumGsn, 0, actual));
  EXPECT_TRUE(actual == expected);
}

TEST_F(JournalScaleTest, StoresIncompressibleWritesWithSmallOverhead) {
  EXPECT_LT(measure_space(1000, kPageBytes), 1.05);
}

TEST_F(JournalScaleTest, StoresSmallChangesAsDeltas) {
  journal->set_segment_bytes(kMebibyte);
  EXPECT_LT(measure_space(4000, 100), 0.25);
}

TEST_F(JournalScaleTest, ResumesStoringDeltasAfterIncompressibleWrites) {
  journal->set_segment_bytes(kMebibyte / 4);
  const double incompressible_writes = 1500 * measure_space(1500, kPageBytes);
  EXPECT_LT(measure_space(2000, 100) - incompressible_writes / 2000, 0.45);
}

// Two watermarks per second for 2 hours, with a retention of 1 hour.
TEST_F(JournalScaleTest, IdleStreamStaysSmallAndKeepsEveryLabel) {
  constexpr uint64_t kRetainedCount = 7200;
  const auto get_point = [](uint64_t index) { return Point{{1, index}, WallTime(index * 500ms)}; };
  journal->set_segment_bytes(64 * kMebibyte);
  journal->set_segment_duration(2min);
  while (last_index < 2 * kRetainedCount - 1) {
    BatchHeader header{.epoch = 1, .sequence = ++last_sequence, .state_counter = last_index / 10};
    set_watermark(header, get_point(1), get_point(++last_index));
    ASSERT_OK(journal->append(std::array{BatchBuilder().build(header)}));
    if (last_index > kRetainedCount) ASSERT_OK(finish_maintenance({1, last_index - kRetainedCount}));
  }
  ASSERT_OK(open());
  const JournalUsage usage = journal->get_usage();
  // The duplicate of its prologue moves each segment's frames by this much.
  constexpr uint64_t kDuplicateBytes = 4096 + 24 - 512;
  EXPECT_LT(usage.log_bytes - usage.candidates.size() * kDuplicateBytes, 17 * kRetainedCount);
  for (uint64_t index = kRetainedCount; index <= last_index; index += 7) {
    pb::FindLabel request;
    request.set_time_us(to_microseconds(get_point(index).time + 1ms));
    ASSERT_EQ(from_proto(journal->find_label(request)->preceding().gsn()), get_point(index).gsn);
  }
}

TEST_F(JournalScaleTest, LargeRecycledFilesLeaveAJournalThatHasBecomeSmall) {
  std::vector<uint8_t> data(256 * kKibibyte);
  for (const size_t write_bytes : {data.size(), size_t{8}}) {
    journal->set_segment_bytes(1);
    for (int count = 0; count < 100; ++count) {
      std::generate_n(data.begin(), write_bytes, [&] { return random.draw_bits(); });
      add_write(0, ByteSpan(data).first(write_bytes));
      ASSERT_OK(append_batch());
      ASSERT_OK(finish_maintenance(last_index > 16 ? Gsn{1, last_index - 16} : Gsn()));
    }
  }
  EXPECT_LT(file_system.get_used_bytes(), 2 * data.size());
}

}  // namespace
}  // namespace tidemark
