#include "journal/log/header_ranges.h"

#include "journal_harness.h"

namespace tidemark {
namespace {

// The model begins a range in every twentieth batch.
constexpr size_t kBatchCount = 4000;

class HeaderRangesTest : public testing::Test {
 protected:
  // Returns how many headers have more than twice the ranges that are repeated.
  size_t count_long_headers() {
    const journal::Directory directory{harness_.file_system, harness_.cache, JournalHarness::kDirectory};
    const std::vector<std::string> names = harness_.file_system.list_directory(directory.path).value();
    size_t count = 0;
    for (uint32_t id = 1; id <= names.size(); ++id) {
      const auto prologue = journal::read_segment_prologue(*journal::Segment::open(directory, {.id = id}).file, id);
      if (prologue && prologue->summary.ranges_size() > 2 * journal::HeaderRanges::kMaximumRepeatedCount) ++count;
    }
    return count;
  }

  void append_batches(size_t batch_count) {
    for (size_t index = 0; index < batch_count; index += 100) {
      ASSERT_OK(harness_.append_batches(100));
      ASSERT_OK(harness_.finish_maintenance());
    }
  }

  JournalHarness harness_{/*seed=*/2, /*segment_bytes=*/kMebibyte};
};

TEST_F(HeaderRangesTest, EveryRangeSurvivesReopeningTruncationAndTrimming) {
  ASSERT_OK(harness_.open());
  append_batches(kBatchCount);
  EXPECT_EQ(count_long_headers(), 0);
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

TEST_F(HeaderRangesTest, HeadersOfEarlierVersionsHaveEveryRange) {
  harness_.cache->set_segment_version(journal::kSegmentVersion - 1);
  ASSERT_OK(harness_.open());
  append_batches(kBatchCount);
  EXPECT_GT(count_long_headers(), 0);
}

}  // namespace
}  // namespace tidemark
