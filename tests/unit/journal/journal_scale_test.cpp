// Sizes that the model test does not reach, concurrency, and space.
#include <atomic>
#include <future>
#include <thread>

#include "io/execution/worker_pool.h"
#include "journal_harness.h"
#include "protocol/compression.h"
#include "protocol/stream_summary.h"

namespace tidemark {
namespace {

constexpr VolumeId kVolumeId = 3;
constexpr uint64_t kPageBytes = 8192;

class JournalScaleTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(open());
    ASSERT_OK(journal->append(std::array{make_epoch_batch(1, 1)}));
  }

  Status open() {
    journal.reset();
    ASSIGN_OR_RETURN(journal, StreamJournal::open(file_system, "/copy", make_journal_cache(kMebibyte)));
    journal->set_segment_bytes(256 * kKibibyte);
    return {};
  }

  void add_write(uint64_t offset, ByteSpan data) {
    builder.add_write({{1, ++last_index}}, kVolumeId, offset, Buffer::copy_from(data));
  }

  std::vector<uint8_t> draw_bytes(size_t size) {
    std::vector<uint8_t> bytes(size);
    for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
      std::ranges::copy(encode_word(random.draw_bits()), &bytes[offset]);
    }
    return bytes;
  }

  Status append_batch() {
    const Batch batch = std::exchange(builder, {}).build({.epoch = 1, .sequence = ++last_sequence, .term = 1});
    return journal->append(std::array{compress_batch(batch, Codec::kLz4)});
  }

  Status finish_maintenance(Gsn trim_point = {}, const std::set<Gsn>& pins = {}) {
    while (true) {
      ASSIGN_OR_RETURN(const bool has_more_work, journal->run_maintenance(trim_point, pins));
      if (!has_more_work) return {};
    }
  }

  Result<uint64_t> read_word(Gsn at, uint64_t offset) const {
    std::array<uint8_t, sizeof(uint64_t)> bytes{};
    RETURN_IF_ERROR(journal->read(kVolumeId, at, offset, bytes));
    return std::bit_cast<uint64_t>(bytes);
  }

  static std::array<uint8_t, sizeof(uint64_t)> encode_word(uint64_t word) {
    return std::bit_cast<std::array<uint8_t, sizeof(uint64_t)>>(word);
  }

  // Writes `write_count` pages, changing `changed_bytes` of each, and returns journal bytes per written byte.
  double measure_space(size_t write_count, size_t changed_bytes) {
    std::vector<std::vector<uint8_t>> pages(16);
    for (size_t index = 0; index < write_count; ++index) {
      std::vector<uint8_t>& page = pages[index % pages.size()];
      const size_t length = page.empty() ? kPageBytes : changed_bytes;
      page.resize(kPageBytes);
      std::generate_n(page.data() + random.draw_below(kPageBytes - length + 1), length,
                      [&] { return random.draw_bits(); });
      add_write(index % pages.size() * kPageBytes, page);
      EXPECT_TRUE(append_batch() && finish_maintenance());
    }
    const uint64_t log_bytes = journal->get_usage().log_bytes;
    EXPECT_LT(file_system.get_used_bytes(), log_bytes * 5 / 4);
    return static_cast<double>(log_bytes) / static_cast<double>(write_count * kPageBytes);
  }

  MemoryFileSystem file_system;
  SeededRandom random{1};
  std::shared_ptr<StreamJournal> journal;
  BatchBuilder builder;
  uint64_t last_index = 0;
  uint64_t last_sequence = 0;
};

// Odd GSNs rewrite one word, and even GSNs write one word each in a block of their own.
TEST_F(JournalScaleTest, FindsEveryVersionInMultiLevelRuns) {
  constexpr uint64_t kWriteCount = 120'000;
  constexpr uint64_t kHotOffset = kWriteCount * kPageBytes / 2 + 100;
  while (last_index < kWriteCount) {
    add_write(last_index % 2 == 0 ? kHotOffset : (last_index + 1) * kPageBytes, encode_word(last_index + 1));
    if (last_index % 500 == 0) ASSERT_OK(append_batch());
    if (last_index % 2000 == 0) ASSERT_OK(finish_maintenance());
  }
  ASSERT_OK(open());
  for (int sample = 0; sample < 2000; ++sample) {
    const uint64_t at = random.draw_between(1, kWriteCount);
    const uint64_t even_index = 2 * random.draw_between(1, kWriteCount / 2);
    ASSERT_EQ(read_word({1, at}, kHotOffset), at - (at + 1) % 2);
    ASSERT_EQ(read_word({1, at}, even_index * kPageBytes), even_index <= at ? even_index : 0);
  }

  pb::ListChangedExtents request;
  request.set_volume_id(kVolumeId);
  *request.mutable_since() = to_proto(Gsn{1, 1000});
  *request.mutable_at() = to_proto(kMaximumGsn);
  uint64_t extent_count = 0;
  for (uint64_t offset = 0; offset < 2 * kGibibyte;) {
    *request.mutable_extent() = to_proto(Extent{offset, 2 * kGibibyte - offset});
    const auto reply = journal->list_changed_extents(request);
    ASSERT_OK(reply);
    ASSERT_LT(reply->extents_size(), kWriteCount / 4);
    extent_count += reply->extents_size();
    offset = reply->next_offset();
  }
  EXPECT_EQ(extent_count, (kWriteCount - 1000) / 2 + 1);

  const Gsn pin{1, 5001};
  ASSERT_OK(finish_maintenance({1, 30'000}, {pin}));
  EXPECT_TRUE(has_error_code(read_word({1, 5003}, kHotOffset), ErrorCode::kTrimmed));
  for (uint64_t index = 2; index <= 40'000; index += 2) {
    ASSERT_EQ(read_word(pin, index * kPageBytes), index <= pin.index ? index : 0);
    ASSERT_EQ(read_word(kMaximumGsn, index * kPageBytes), index);
  }
}

TEST_F(JournalScaleTest, ReportsBoundedCandidatesAndReleasesEverything) {
  journal->set_segment_bytes(1);
  while (last_index < 500) {
    add_write(0, encode_word(last_index + 1));
    ASSERT_OK(append_batch());
  }
  ASSERT_OK(finish_maintenance());
  const JournalUsage usage = journal->get_usage();
  EXPECT_LE(usage.candidates.size(), 64);
  EXPECT_EQ(usage.candidates[5].last_gsn, (Gsn{1, 5}));
  EXPECT_EQ(usage.candidates.back().last_gsn, (Gsn{1, 500}));
  uint64_t total_bytes = 0;
  for (const TrimCandidate& candidate : usage.candidates) total_bytes += candidate.bytes;
  EXPECT_EQ(total_bytes, usage.log_bytes);

  ASSERT_OK(finish_maintenance({1, 500}, {{1, 7}}));
  EXPECT_EQ(journal->get_usage().log_bytes, 0);
  EXPECT_GT(journal->get_usage().pin_bytes, 0);
  ASSERT_OK(finish_maintenance({1, 500}));
  EXPECT_EQ(journal->get_usage().pin_bytes, 0);
  EXPECT_LT(file_system.get_used_bytes(), 100 * kKibibyte);
  EXPECT_EQ(read_word(kMaximumGsn, 0), 500);
  EXPECT_TRUE(has_error_code(journal->truncate({1, 499}), ErrorCode::kTrimmed));
  EXPECT_TRUE(has_error_code(journal->read_batches({1, 499}, 1), ErrorCode::kTrimmed));
}

TEST_F(JournalScaleTest, ManifestStaysSmallWithThousandsOfSegments) {
  const auto append_segments = [&](uint64_t last_segment_index) -> Status {
    journal->set_segment_bytes(1);
    while (last_index < last_segment_index) {
      add_write(0, encode_word(last_index + 1));
      RETURN_IF_ERROR(append_batch());
      if (last_index % 16 == 0) RETURN_IF_ERROR(finish_maintenance());
    }
    return finish_maintenance();
  };
  ASSERT_OK(append_segments(2500));
  ASSERT_OK(journal->truncate({1, last_index = last_sequence = 1500}));
  ASSERT_OK(open());
  ASSERT_OK(append_segments(3200));
  EXPECT_LT(file_system.get_content("/copy/manifest").get_size(), 140 * kKibibyte);
  file_system.flip_bit("/copy/segments-0000000001", 100);
  ASSERT_EQ(journal->scrub_next(UINT64_MAX), true);
  ASSERT_OK(finish_maintenance({1, 1100}));
  EXPECT_FALSE(file_system.open_file("/copy/segments-0000000000", OpenMode::kExisting));
  const uint64_t log_bytes = journal->get_usage().log_bytes;
  file_system.lose_power();
  ASSERT_OK(open());
  EXPECT_EQ(journal->get_usage().log_bytes, log_bytes);
  for (uint64_t index = 1100; index <= last_index; ++index) ASSERT_EQ(read_word({1, index}, 0), index);
}

TEST_F(JournalScaleTest, DeletesLargePinInBoundedSteps) {
  constexpr uint64_t kWriteBytes = 20 * kMebibyte;
  for (int count = 0; count < 2; ++count) {
    add_write(0, draw_bytes(kWriteBytes));
    ASSERT_OK(append_batch());
  }
  ASSERT_OK(finish_maintenance({1, 2}, {{1, 1}}));
  EXPECT_EQ(journal->get_usage().pin_bytes, kWriteBytes);
  const uint64_t used_bytes = file_system.get_used_bytes();
  ASSERT_EQ(journal->run_maintenance({1, 2}, {}), true);
  EXPECT_TRUE(has_error_code(read_word({1, 1}, 0), ErrorCode::kTrimmed));
  EXPECT_LT(used_bytes, file_system.get_used_bytes() + kWriteBytes / 2);
  for (bool has_more_work = true; has_more_work;) {
    const uint64_t previous_bytes = file_system.get_used_bytes();
    has_more_work = journal->run_maintenance({1, 2}, {}).value();
    EXPECT_LT(previous_bytes, file_system.get_used_bytes() + kWriteBytes / 2);
  }
  EXPECT_GE(used_bytes - file_system.get_used_bytes(), kWriteBytes);
}

// Each pin is followed by a write of one word, and the last one also by a write of everything.
TEST_F(JournalScaleTest, PinsShareBlocksAndSurviveTheReleaseOfNewerPins) {
  constexpr uint64_t kVolumeBytes = 36 * kMebibyte;
  constexpr uint64_t kPinCount = 16;
  constexpr uint64_t kLastOffset = kVolumeBytes - sizeof(uint64_t);
  const auto fill_volume = [&] {
    std::vector<uint8_t> data = draw_bytes(kVolumeBytes);
    for (const uint64_t offset : {uint64_t{0}, kLastOffset})
      std::ranges::copy(encode_word(last_index + 1), &data[offset]);
    add_write(0, data);
    return append_batch();
  };
  ASSERT_OK(fill_volume());
  std::set<Gsn> pins;
  while (pins.size() < kPinCount) {
    pins.insert({1, last_index});
    add_write(0, encode_word(last_index + 1));
    ASSERT_OK(append_batch());
  }
  ASSERT_OK(fill_volume());
  const Gsn trim_point{1, last_index};
  ASSERT_OK(finish_maintenance(trim_point, pins));
  EXPECT_EQ(journal->get_usage().pin_bytes, kVolumeBytes + (kPinCount - 1) * sizeof(uint64_t));
  for (const PinUsage& usage : journal->list_pin_usage()) EXPECT_EQ(usage.exclusive_bytes, sizeof(uint64_t));

  const Gsn newest_pin = pins.extract(std::prev(pins.end())).value();
  ASSERT_OK(journal->run_maintenance(trim_point, pins));
  ASSERT_OK(open());
  EXPECT_TRUE(has_error_code(read_word(newest_pin, 0), ErrorCode::kTrimmed));
  for (const size_t kept_count : {kPinCount - 1, uint64_t{2}, uint64_t{1}}) {
    pins.erase(std::next(pins.begin(), static_cast<ptrdiff_t>(kept_count)), pins.end());
    ASSERT_OK(finish_maintenance(trim_point, pins));
    for (const Gsn pin : pins) {
      EXPECT_EQ(read_word(pin, 0), pin.index);
      EXPECT_EQ(read_word(pin, kLastOffset), 1);
    }
    EXPECT_EQ(journal->get_usage().pin_bytes, kVolumeBytes + (kept_count - 1) * sizeof(uint64_t));
  }
  EXPECT_EQ(journal->list_pin_usage().at(0).exclusive_bytes, kVolumeBytes);
}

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

TEST_F(JournalScaleTest, DiscardOfATebibyteChangesOnlyTheExtentsThatHadData) {
  constexpr uint64_t kVolumeBytes = 1024 * kGibibyte;
  add_write(kVolumeBytes / 2, draw_bytes(kPageBytes));
  for (uint64_t offset = 0; offset < kVolumeBytes; offset += 2 * kGibibyte) {
    builder.add_zeros({{1, ++last_index}}, kVolumeId, {offset, 2 * kGibibyte});
  }
  ASSERT_OK(append_batch());
  pb::ListChangedExtents request;
  request.set_volume_id(kVolumeId);
  *request.mutable_at() = to_proto(Gsn{1, last_index});
  *request.mutable_extent() = to_proto(Extent{0, kVolumeBytes});
  for (const Gsn trim_point : {Gsn(), Gsn{1, last_index}}) {
    ASSERT_OK(finish_maintenance(trim_point, {{1, 1}}));
    request.clear_since();
    EXPECT_EQ(journal->list_changed_extents(request)->extents_size(), 0);
    *request.mutable_since() = to_proto(Gsn{1, 1});
    const pb::ListChangedExtents::Reply reply = journal->list_changed_extents(request).value();
    ASSERT_EQ(reply.extents_size(), 1);
    EXPECT_EQ(from_proto(reply.extents(0)), (Extent{kVolumeBytes / 2, kPageBytes}));
    EXPECT_EQ(reply.next_offset(), kVolumeBytes);
  }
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

// In a worker, large reads are decoded by several threads.
TEST(JournalConcurrencyTest, MatchesModelWithParallelWork) {
  std::promise<Status> status;
  WorkerPool pool(4, 4);
  const auto run_model = [] -> Status {
    JournalHarness harness(11);
    RETURN_IF_ERROR(harness.open());
    for (int round = 0; round < 8; ++round) {
      harness.trim_point = harness.model.get_highest_gsn();
      RETURN_IF_ERROR(harness.append_batches(100));
      harness.pins.insert(harness.model.get_highest_gsn());
      RETURN_IF_ERROR(harness.finish_maintenance());
      RETURN_IF_ERROR(harness.check_journal(*harness.journal));
    }
    return {};
  };
  pool.submit_job([&] { status.set_value(run_model()); });
  const Status result = status.get_future().get();
  ASSERT_OK(result);
}

// Readers check pins and random points while one thread appends and another trims, re-encodes and scrubs.
TEST(JournalConcurrencyTest, ReadsAreExactOrRefusedWhileTrimming) {
  JournalHarness harness(7);
  ASSERT_OK(harness.open());
  StreamJournal& journal = *harness.journal;
  std::set<Gsn> pins;
  for (int index = 1; index <= 900; ++index) {
    if (index % 200 == 0) pins.insert(harness.model.get_highest_gsn());
    harness.model.generate_batch(index % 300 == 0 ? std::optional(*pins.rbegin()) : std::nullopt);
  }
  const std::vector<Point> labels = harness.model.list_labels();
  const auto count_appended_labels = [&] {
    return std::ranges::upper_bound(labels, from_proto(journal.get_summary().highest_gsn()), {}, &Point::gsn) -
           labels.begin();
  };
  std::atomic<bool> has_appended = false;
  std::atomic<uint64_t> exact_read_count = 0;
  const auto read_images = [&](uint64_t seed) {
    SeededRandom random(seed);
    while (!has_appended) {
      const int64_t index = count_appended_labels() - 1 - static_cast<int64_t>(random.draw_below(250));
      if (index < 0) continue;
      const Gsn at = std::min(labels[index].gsn, random.draw_boolean() ? random.draw_element(pins) : kMaximumGsn);
      const VolumeWindow& window = random.draw_element(kVolumeWindows);
      std::vector<uint8_t> image(window.extent.length);
      const Status status = journal.read(window.volume_id, at, window.extent.offset, image);
      if (has_error_code(status, ErrorCode::kTrimmed) && !pins.contains(at)) continue;
      EXPECT_TRUE(status && image == harness.model.compute_image(window, at)) << format_gsn(at);
      ++exact_read_count;
    }
  };
  const std::array<std::jthread, 3> threads{
      std::jthread(read_images, 1), std::jthread(read_images, 2), std::jthread([&] {
        while (!has_appended) {
          EXPECT_TRUE(journal.run_maintenance(labels[std::max<int64_t>(count_appended_labels() - 150, 0)].gsn, pins));
          EXPECT_TRUE(journal.scrub_next(kKibibyte));
        }
      })};
  for (const StreamModel::ModelBatch& batch : harness.model.get_batches()) {
    EXPECT_TRUE(journal.append({&batch.batch, 1}));
    const uint64_t previous_count = exact_read_count;
    while (exact_read_count == previous_count && count_appended_labels() > 0) std::this_thread::yield();
  }
  has_appended = true;
  EXPECT_EQ(journal.get_repair_request(), std::nullopt);
}

}  // namespace
}  // namespace tidemark
