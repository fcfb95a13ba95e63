// The journal of a child stream tells written bytes from those that its parent supplies.
#include "base/extent_set.h"
#include "journal_harness.h"
#include "protocol/stream_summary.h"

namespace tidemark {
namespace {

class ChildJournalTest : public testing::Test {
 protected:
  static constexpr VolumeId kVolumeId = 3;
  static constexpr uint64_t kSegmentBytes = 64 * kKibibyte;
  static constexpr Extent kVolume{0, 64 * kMebibyte};

  void SetUp() override {
    journal_ = open_journal("/child");
    ASSERT_OK(journal_->append(std::array{make_epoch_batch(1, 1)}));
  }

  std::shared_ptr<StreamJournal> open_journal(const std::string& directory) {
    std::shared_ptr<StreamJournal> journal = StreamJournal::open(disk_, directory, make_journal_cache(0)).value();
    journal->keep_zeros_records();
    journal->set_segment_bytes(kSegmentBytes);
    return journal;
  }

  // Appends unaligned records below `end_offset`, and trims to the head.
  void write_randomly(size_t batch_count, uint64_t end_offset, int zeros_per_write) {
    for (size_t batch_index = 0; batch_index < batch_count; ++batch_index) {
      BatchBuilder builder;
      for (int record_index = 0; record_index < 50; ++record_index) {
        const uint64_t length = random_.draw_between(1, 2000);
        const Extent extent{random_.draw_between(0, end_offset - length), length};
        written_.add(extent);
        ++head_.index;
        if (record_index % (zeros_per_write + 1) != 0) {
          builder.add_zeros({head_}, kVolumeId, extent);
          continue;
        }
        const Buffer data = Buffer::allocate(length);
        std::ranges::generate(data.get_span(), [this] { return static_cast<uint8_t>(random_.draw_bits()); });
        builder.add_write({head_}, kVolumeId, extent.offset, data);
      }
      ASSERT_OK(journal_->append(
          std::array{builder.build({.stream_id = 1, .epoch = 1, .sequence = ++sequence_, .term = head_.term})}));
      while (journal_->run_maintenance(head_, {}, {.defers_sealing = true}).value()) continue;
    }
  }

  std::vector<Extent> list_written_extents(StreamJournal& journal) const {
    ExtentSet extents;
    for (uint64_t offset = 0; offset < kVolume.length;) {
      const auto page = journal.list_written_extents(kVolumeId, {}, head_, {offset, kVolume.length - offset}).value();
      for (const pb::Extent& extent : page.extents()) extents.add(from_proto(extent));
      offset = page.next_offset();
    }
    return extents.list_extents();
  }

  MemoryFileSystem disk_;
  SeededRandom random_{1};
  std::shared_ptr<StreamJournal> journal_;
  ExtentSet written_;
  Gsn head_{1, 0};
  uint64_t sequence_ = 0;
};

TEST_F(ChildJournalTest, ZerosRecordsOutlastTrimmingCompactionAndASnapshot) {
  write_randomly(600, kVolume.length, 24);
  ASSERT_FALSE(journal_->get_usage().floor_gsn.is_zero());
  EXPECT_TRUE(list_written_extents(*journal_) == written_.list_extents());

  const auto reader = journal_->open_snapshot().value();
  const auto writer = SnapshotWriter::create(disk_, "/rebuilt").value();
  for (SnapshotReader::Chunk chunk; chunk.progress == SnapshotReader::Progress::kUnfinished;) {
    chunk = reader->read_chunk().value();
    ASSERT_OK(writer->write_chunk(chunk.bytes));
  }
  ASSERT_OK(writer->finish());
  const std::shared_ptr<StreamJournal> rebuilt = open_journal("/rebuilt");
  const auto get_position = [](StreamJournal& journal) { return from_proto(journal.get_summary().position()); };
  while (get_position(*rebuilt) != get_position(*journal_))
    ASSERT_OK(rebuilt->append(journal_->read_batches(get_position(*rebuilt), kMebibyte).value()));
  EXPECT_TRUE(list_written_extents(*rebuilt) == written_.list_extents());
}

TEST_F(ChildJournalTest, OverwritesTakeBoundedSpace) {
  constexpr uint64_t kWrittenRangeBytes = 256 * kKibibyte;
  write_randomly(1000, kWrittenRangeBytes, 0);
  EXPECT_LT(disk_.get_used_bytes("/child"), journal_->get_summary().written_bytes_total() / 10);
}

TEST_F(ChildJournalTest, TrimmingToTheHeadSealsNoPartialSegment) {
  write_randomly(5, kVolume.length, 49);
  EXPECT_EQ(journal_->get_usage().candidates.size(), 1);
  EXPECT_TRUE(journal_->get_usage().floor_gsn.is_zero());
}

}  // namespace
}  // namespace tidemark
