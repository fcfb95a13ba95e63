#include "journal/log/header_ranges.h"

#include "journal_harness.h"

namespace tidemark {
namespace {

// The model begins a range in every twentieth batch.
constexpr size_t kBatchCount = 4000;

class HeaderRangesTest : public testing::Test {
 protected:
  // Returns the segments whose headers have more than `range_count` ranges.
  std::vector<uint32_t> list_long_headers(int range_count = 2 * journal::HeaderRanges::kMaximumRepeatedCount) {
    const size_t file_count = harness_.file_system.list_directory(directory_.path).value().size();
    std::vector<uint32_t> ids;
    for (uint32_t id = 1; id <= file_count; ++id) {
      const auto prologue = journal::read_segment_prologue(*journal::Segment::open(directory_, {.id = id}).file, id);
      if (prologue && prologue->summary.ranges_size() > range_count) ids.push_back(id);
    }
    return ids;
  }

  // Overwrites the header and its duplicate.
  void corrupt_header(uint32_t segment_id) {
    const auto file = journal::Segment::open(directory_, {.id = segment_id}).file->open().value();
    ASSERT_OK(file->write(0, std::vector<uint8_t>(32 * kKibibyte)));
  }

  void append_batches(size_t batch_count) {
    for (size_t index = 0; index < batch_count; index += 100) {
      ASSERT_OK(harness_.append_batches(100));
      ASSERT_OK(harness_.finish_maintenance());
    }
  }

  JournalHarness harness_{/*seed=*/2, /*segment_bytes=*/kMebibyte};
  const journal::Directory directory_{harness_.file_system, harness_.cache, JournalHarness::kDirectory};
};

TEST_F(HeaderRangesTest, EveryRangeSurvivesReopeningTruncationAndTrimming) {
  ASSERT_OK(harness_.open());
  append_batches(kBatchCount);
  EXPECT_TRUE(list_long_headers().empty());
  ASSERT_OK(harness_.open());
  ASSERT_OK(harness_.check_summary(*harness_.journal));

  ASSERT_OK(harness_.truncate(kBatchCount * 3 / 4));
  ASSERT_OK(harness_.check_summary(*harness_.journal));
  append_batches(kBatchCount / 2);
  const std::vector<Point> labels = harness_.model.list_labels();
  for (const size_t percent : {10, 50, 70}) {
    harness_.trim_point = labels[labels.size() * percent / 100].gsn;
    ASSERT_OK(harness_.finish_maintenance());
    ASSERT_OK(harness_.open());
    ASSERT_OK(harness_.check_summary(*harness_.journal));
  }
}

TEST_F(HeaderRangesTest, CorruptHeaderOfAnOldSegmentCostsAtMostTheRangesOfACorruptPredecessor) {
  ASSERT_OK(harness_.open());
  append_batches(kBatchCount);
  const std::vector<uint32_t> ids = list_long_headers(journal::HeaderRanges::kMaximumRepeatedCount);
  ASSERT_GE(ids.size(), 2);
  const int range_count = harness_.journal->get_summary().ranges_size();
  for (const uint32_t id : std::span(ids).first(2)) corrupt_header(id);
  ASSERT_OK(harness_.open());
  ASSERT_OK(harness_.check_summary(*harness_.journal));

  corrupt_header(ids[1] - 1);
  harness_.journal.reset();
  const auto journal = StreamJournal::open(harness_.file_system, directory_.path, harness_.cache);
  ASSERT_OK(journal);
  EXPECT_GT((*journal)->get_summary().ranges_size(), range_count * 9 / 10);
}

TEST_F(HeaderRangesTest, HeadersOfEarlierVersionsHaveEveryRange) {
  harness_.cache->set_segment_version(journal::kSegmentVersion - 1);
  ASSERT_OK(harness_.open());
  append_batches(kBatchCount);
  EXPECT_FALSE(list_long_headers().empty());
}

}  // namespace
}  // namespace tidemark
