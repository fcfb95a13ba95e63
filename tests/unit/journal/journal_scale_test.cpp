// Sizes that the model test does not reach.
#include "journal_scale_fixture.h"

namespace tidemark {
namespace {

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

}  // namespace
}  // namespace tidemark
