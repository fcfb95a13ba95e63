// One damaged sector of a segment is restored without another copy, and more damage never gives wrong bytes.
#include "journal/frames/segment_parity.h"

#include "journal/frames/frame_scanner.h"
#include "journal/journal_state.h"
#include "journal/log/segment_replay.h"
#include "journal_harness.h"
#include "protocol/stream_summary.h"

namespace tidemark {
namespace {

using journal::kBlockBytes;

class SegmentParityTest : public testing::Test {
 protected:
  struct StoredSegment {
    std::string path;
    Extent frames;
  };

  // A journal with indexed, sealed and active segments, whose random operations include truncations and re-encoding.
  void create_journal(uint64_t seed) {
    harness.emplace(seed);
    harness->cache->set_segment_version(journal::kSegmentVersion);
    ASSERT_OK(harness->open());
    ASSERT_OK(harness->run_random_operations(30));
    ASSERT_OK(harness->append_batches(10));
    ASSERT_OK(harness->finish_maintenance());
    ASSERT_OK(harness->append_batches(10));
    ASSERT_OK(harness->journal->check_next_files());
    harness->journal.reset();
    intact = harness->file_system.take_snapshot(JournalHarness::kDirectory);
  }

  void restore_intact_files() {
    harness->journal.reset();
    harness->file_system.set_faults({});
    harness->file_system.restore_snapshot(JournalHarness::kDirectory, intact);
  }

  std::vector<StoredSegment> list_log_segments() {
    const journal::Directory directory{harness->file_system, harness->cache, JournalHarness::kDirectory};
    journal::JournalState state(directory);
    EXPECT_TRUE(state.load());
    const journal::Layout& layout = *state.get_view()->layout;
    std::vector<StoredSegment> segments;
    for (uint32_t id = layout.segments.empty() ? layout.first_tail_segment_id : layout.segments[0].descriptor.id;;
         ++id) {
      const auto replayed = journal::replay_segment(directory, id, journal::kLastPosition, state.get_damage_log());
      if (!replayed) return segments;
      const journal::Segment& segment = replayed->writable.segment;
      segments.push_back({segment.file->get_path(), journal::make_extent(segment.descriptor.start.end_offset,
                                                                         segment.descriptor.total.end_offset)});
    }
  }

  void overwrite_sector(const std::string& path, uint64_t offset) {
    std::vector<uint8_t> bytes(kBlockBytes);
    for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(harness->random.draw_below(256));
    ASSERT_OK(harness->file_system.open_file(path, OpenMode::kExisting).value()->write(offset, bytes));
  }

  Status open_and_repair() {
    RETURN_IF_ERROR(harness->open());
    std::ignore = harness->scrub();
    std::ignore = harness->check_journal(*harness->journal);
    RETURN_IF_ERROR(harness->journal->repair_from_parity());
    RETURN_IF_ERROR(harness->scrub());
    return harness->check_journal(*harness->journal);
  }

  std::optional<JournalHarness> harness;
  MemoryFileSystem::Snapshot intact;
};

TEST_F(SegmentParityTest, RestoresEveryCorruptOrUnreadableSector) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    create_journal(seed);
    harness->cache->set_masks_unreadable_sectors(JournalHarness::kDirectory, true);
    const std::vector<StoredSegment> segments = list_log_segments();
    ASSERT_GT(segments.size(), 1);
    for (const auto& [path, frames] : segments) {
      for (uint64_t offset = 0; offset < frames.get_end(); offset += kBlockBytes) {
        SCOPED_TRACE(fmt::format("seed={} path={} offset={}", seed, path, offset));
        restore_intact_files();
        if (harness->random.draw_below(2) == 0) {
          overwrite_sector(path, offset);
        } else {
          harness->file_system.set_faults({.path_prefix = path, .unreadable_extent = {offset, 1}});
        }
        ASSERT_OK(open_and_repair());
      }
    }
  }
}

TEST_F(SegmentParityTest, ScrubRestoresADamagedParity) {
  create_journal(1);
  for (const auto& [path, frames] : list_log_segments()) {
    if (frames.length == 0) continue;
    for (const uint64_t offset : {uint64_t{0}, kBlockBytes, round_down(frames.get_end() - 1, kBlockBytes)}) {
      SCOPED_TRACE(fmt::format("path={} offset={}", path, offset));
      harness->journal.reset();
      overwrite_sector(path, offset);
      ASSERT_OK(open_and_repair());
    }
  }
}

TEST_F(SegmentParityTest, RestoredSummaryKeepsTheParity) {
  create_journal(1);
  for (const auto& [path, frames] : list_log_segments()) {
    for (uint64_t offset = round_up(frames.offset, kBlockBytes); offset < frames.get_end(); offset += kBlockBytes) {
      SCOPED_TRACE(fmt::format("path={} offset={}", path, offset));
      restore_intact_files();
      harness->file_system.flip_bit(path, journal::kSummaryOffset);
      overwrite_sector(path, offset);
      ASSERT_OK(open_and_repair());
    }
  }
}

TEST_F(SegmentParityTest, TwoDamagedSectorsGiveNoWrongBytes) {
  create_journal(2);
  const std::vector<StoredSegment> segments = list_log_segments();
  for (int round = 0; round < 50; ++round) {
    restore_intact_files();
    const auto& [path, frames] = harness->random.draw_element(segments);
    for (int count = 0; count < 2 && frames.length != 0; ++count) {
      const uint64_t offset = frames.offset + harness->random.draw_below(frames.length);
      if (round % 2 == 0) harness->file_system.flip_bit(path, offset);
      if (round % 2 != 0) overwrite_sector(path, round_down(offset, kBlockBytes));
    }
    const Status status = open_and_repair();
    EXPECT_TRUE(status || has_error_code(status, ErrorCode::kCorruption)) << status.error().message;
  }
}

class SmallSegmentParityTest : public testing::Test {
 protected:
  static constexpr const char* kPath = "/copy/segment-0000000001";

  void SetUp() override {
    cache->set_segment_version(journal::kSegmentVersion);
    ASSERT_OK(reopen());
    ASSERT_OK(stream_journal->append(std::array{make_epoch_batch(1, 1)}));
  }

  Status reopen() {
    stream_journal.reset();
    ASSIGN_OR_RETURN(stream_journal, StreamJournal::open(file_system, "/copy", cache));
    return {};
  }

  uint64_t find_last_batch_offset() {
    const Buffer content = Buffer::allocate(file_system.get_content(kPath).get_size());
    file_system.get_content(kPath).read(0, content.get_span());
    return to_text(content.get_span()).rfind("TMB1");
  }

  static Batch make_zeros_batch(uint64_t offset) {
    BatchBuilder builder;
    builder.add_zeros({{1, 1}}, 1, {offset, kBlockBytes});
    return builder.build({.stream_id = 1, .epoch = 1, .sequence = 1, .term = 1});
  }

  MemoryFileSystem file_system;
  std::shared_ptr<JournalCache> cache = make_journal_cache(0);
  std::shared_ptr<StreamJournal> stream_journal;
};

TEST_F(SmallSegmentParityTest, CorruptInheritedFieldHidesNoWatermarkFrame) {
  stream_journal->set_stores_parity_per_commit(true);
  const Batch first = make_zeros_batch(0);
  const Batch second = journal::expand_watermark_frame(first.get_header(), {});
  ASSERT_OK(stream_journal->append(std::array{first, second}));
  const uint64_t frame_offset = find_last_batch_offset() - sizeof(journal::FrameHeader);
  for (uint64_t offset = 0; offset < sizeof(journal::FrameHeader) + first.get_bytes().size(); ++offset) {
    file_system.flip_bit(kPath, frame_offset + offset);
    ASSERT_OK(reopen());
    const std::vector<Batch> batches = stream_journal->read_batches({1, 1}, kMebibyte).value();
    ASSERT_EQ(batches.size(), 1) << "offset=" << offset;
    EXPECT_EQ(to_text(batches[0].get_bytes().get_span()), to_text(second.get_bytes().get_span()));
  }
}

TEST_F(SmallSegmentParityTest, RestoresNoTruncatedBatch) {
  ASSERT_OK(stream_journal->append(std::array{make_zeros_batch(0)}));
  ASSERT_OK(stream_journal->check_next_files());
  ASSERT_OK(stream_journal->truncate({1, 0}));
  ASSERT_OK(stream_journal->append(std::array{make_zeros_batch(kBlockBytes)}));
  file_system.flip_bit(kPath, find_last_batch_offset());
  EXPECT_TRUE(has_error_code(reopen(), ErrorCode::kCorruption));
}

}  // namespace
}  // namespace tidemark
