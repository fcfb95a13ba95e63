// A log with damage in its unindexed segments opens up to the damage.
#include "journal/log/damaged_tail.h"

#include "journal_harness.h"

namespace tidemark {
namespace {

enum class Damage : uint8_t { kBatchHeader, kSegmentHeader, kTruncation, kDeletion };

// The parameters are the damage, and the index of the damaged segment among the unindexed ones.
class DamagedTailTest : public testing::TestWithParam<std::tuple<Damage, size_t>> {
 protected:
  void SetUp() override {
    ASSERT_OK(harness_.open());
    ASSERT_OK(harness_.append_batches(30));
    ASSERT_OK(harness_.finish_maintenance());
    const size_t segment_index = list_segments().size() - 1 + std::get<1>(GetParam());
    ASSERT_GT(list_segments().size(), 1);
    while (list_segments().size() < segment_index + 3) ASSERT_OK(harness_.append_batches(1));
    harness_.journal.reset();
    ASSERT_EQ(journal::find_intact_position(directory_).value(), std::nullopt);
    damage_segment(list_segments().at(segment_index));
    ASSERT_TRUE(has_error_code(open_journal(), ErrorCode::kCorruption));
  }

  std::vector<std::string> list_segments() {
    std::vector<std::string> paths = harness_.file_system.list_files(directory_.path);
    std::erase_if(paths, [](const std::string& path) { return !path.contains("/segment-"); });
    std::ranges::sort(paths);
    return paths;
  }

  void damage_segment(const std::string& path) {
    const auto file = harness_.file_system.open_file(path, OpenMode::kExisting).value();
    const Buffer bytes = Buffer::allocate(file->get_attributes()->size_bytes);
    ASSERT_OK(file->read(0, bytes.get_span()));
    const size_t batch_offset = to_text(bytes.get_span()).rfind("TMB1");
    const Damage damage = std::get<0>(GetParam());
    if (damage == Damage::kBatchHeader) ASSERT_OK(file->write(batch_offset, to_bytes("U")));
    if (damage == Damage::kSegmentHeader) {
      for (const uint64_t offset : {0, 4096}) ASSERT_OK(file->write(offset + 4, to_bytes("U")));
    }
    if (damage == Damage::kTruncation) ASSERT_OK(file->resize(batch_offset));
    ASSERT_OK(file->sync());
    if (damage == Damage::kDeletion) ASSERT_OK(harness_.file_system.remove_path(path));
  }

  Result<std::shared_ptr<StreamJournal>> open_journal() {
    return StreamJournal::open(harness_.file_system, directory_.path, harness_.cache);
  }

  JournalHarness harness_{1};
  const journal::Directory directory_{harness_.file_system, harness_.cache, JournalHarness::kDirectory};
};

INSTANTIATE_TEST_SUITE_P(Damages, DamagedTailTest,
                         testing::Combine(testing::Values(Damage::kBatchHeader, Damage::kSegmentHeader,
                                                          Damage::kTruncation, Damage::kDeletion),
                                          testing::Values(0, 1)));

TEST(StoredBatchTest, OnlyAnAbsentOrEmptyJournalHasNoBatch) {
  JournalHarness harness(1);
  const auto has_batch = [&] {
    return journal::has_stored_batch(harness.file_system, JournalHarness::kDirectory).value();
  };
  EXPECT_FALSE(has_batch());
  ASSERT_OK(StreamJournal::open(harness.file_system, JournalHarness::kDirectory, harness.cache));
  EXPECT_FALSE(has_batch());
  ASSERT_OK(harness.open());
  for (int round = 0; round < 30; ++round) {
    ASSERT_OK(harness.append_batches(1));
    ASSERT_OK(harness.finish_maintenance());
    harness.journal.reset();
    harness.file_system.lose_power();
    EXPECT_TRUE(has_batch()) << "round=" << round;
    ASSERT_OK(harness.open());
  }
}

TEST_P(DamagedTailTest, DamagedJournalHasABatch) {
  EXPECT_TRUE(journal::has_stored_batch(harness_.file_system, directory_.path).value());
}

TEST_P(DamagedTailTest, IntactPrefixEqualsTheModelAndAcceptsAppends) {
  const std::optional<StreamPosition> position = journal::find_intact_position(directory_).value();
  ASSERT_OK(journal::discard_damaged_tail(directory_));
  harness_.forget_acknowledgements();
  ASSERT_OK(harness_.open());
  EXPECT_EQ(from_proto(harness_.journal->get_summary().position()), position);
  EXPECT_GT(position, StreamPosition());
  ASSERT_OK(harness_.check_journal(*harness_.journal));
  ASSERT_OK(harness_.run_random_operations(50));
  ASSERT_OK(harness_.open());
  ASSERT_OK(harness_.check_journal(*harness_.journal));
  ASSERT_OK(harness_.scrub());
}

}  // namespace
}  // namespace tidemark
