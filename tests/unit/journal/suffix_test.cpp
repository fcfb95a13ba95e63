// A suffix follows a journal through random operations, is backfilled from it, and must then match the model.
#include "journal_harness.h"
#include "protocol/stream_summary.h"

namespace tidemark {
namespace {

StreamPosition get_end_position(StreamJournal& journal) { return from_proto(journal.get_summary().position()); }

// A copy of the harness's journal that joins at the head.
class JoiningJournal {
 public:
  static constexpr const char* kBaseDirectory = "/base";
  static constexpr const char* kSuffixDirectory = "/suffix";

  explicit JoiningJournal(JournalHarness& harness) : harness_(harness) {}

  Status create_suffix() {
    start_ = harness_.journal->get_summary();
    RETURN_IF_ERROR(StreamJournal::create_suffix(harness_.file_system, kSuffixDirectory, start_, kBaseDirectory));
    ASSIGN_OR_RETURN(suffix, open_journal(kSuffixDirectory));
    return {};
  }

  // kTrimmed if the source is truncated below the suffix's start.
  Status follow_operations(size_t operation_count) {
    for (size_t index = 0; index < operation_count; ++index) {
      RETURN_IF_ERROR(harness_.run_random_operation());
      RETURN_IF_ERROR(suffix->truncate(get_end_position(*harness_.journal)));
      RETURN_IF_ERROR(copy_batches(*suffix, get_end_position(*harness_.journal)));
      if (harness_.random.draw_boolean(0.2))
        RETURN_IF_ERROR(suffix->run_maintenance(harness_.trim_point, harness_.pins));
    }
    return {};
  }

  // Random operations follow each chunk. kTrimmed if they make the source trim what the base still lacks.
  Status rebuild_base(size_t operations_per_chunk) {
    base.reset();
    ASSIGN_OR_RETURN(const auto writer, SnapshotWriter::create(harness_.file_system, kBaseDirectory));
    ASSIGN_OR_RETURN(const auto reader, harness_.journal->open_snapshot({}, start_));
    for (SnapshotReader::Chunk chunk; chunk.progress == SnapshotReader::Progress::kUnfinished;) {
      ASSIGN_OR_RETURN(chunk, reader->read_chunk());
      RETURN_IF_ERROR(writer->write_chunk(chunk.bytes));
      RETURN_IF_ERROR(follow_operations(operations_per_chunk));
    }
    RETURN_IF_ERROR(writer->finish());
    ASSIGN_OR_RETURN(base, open_journal(kBaseDirectory));
    return extend_base();
  }

  Status extend_base() { return copy_batches(*base, from_proto(start_.position())); }

  Status attach_base() {
    Status status = suffix->attach_base(*base);
    if (!has_error_code(status, ErrorCode::kUnavailable)) return status;
    for (bool has_more_work = true; has_more_work;) {
      ASSIGN_OR_RETURN(has_more_work, base->run_maintenance(harness_.trim_point, harness_.pins));
    }
    return suffix->attach_base(*base);
  }

  // Makes the complete suffix the base.
  Status promote_suffix() {
    base = suffix = nullptr;
    RETURN_IF_ERROR(harness_.file_system.remove_path(kBaseDirectory));
    RETURN_IF_ERROR(harness_.file_system.rename_path(kSuffixDirectory, kBaseDirectory));
    ASSIGN_OR_RETURN(base, open_journal(kBaseDirectory));
    return {};
  }

  Result<std::shared_ptr<StreamJournal>> open_journal(const std::string& directory) {
    ASSIGN_OR_RETURN(auto journal, StreamJournal::open(harness_.file_system, directory, harness_.cache));
    journal->set_segment_bytes(segment_bytes);
    return journal;
  }

  Status copy_batches(StreamJournal& target, StreamPosition last) {
    while (get_end_position(target) < last) {
      ASSIGN_OR_RETURN(const std::vector<Batch> batches, harness_.journal->read_batches(get_end_position(target), 1));
      RETURN_IF_ERROR(target.append(std::span(batches).first(1)));
    }
    return {};
  }

  uint64_t segment_bytes = 25 * kKibibyte;
  std::shared_ptr<StreamJournal> base;
  std::shared_ptr<StreamJournal> suffix;

 private:
  JournalHarness& harness_;
  pb::StreamSummary start_;
};

class SuffixModelTest : public testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, SuffixModelTest, testing::Range<uint64_t>(0, get_journal_seed_count()));

TEST_P(SuffixModelTest, MatchesModelAfterEachOfSeveralJoins) {
  JournalHarness harness(GetParam() * 1000);
  ASSERT_OK(harness.open());
  JoiningJournal copy(harness);
  const auto join = [&]() -> Status {
    RETURN_IF_ERROR(copy.create_suffix());
    RETURN_IF_ERROR(copy.follow_operations(harness.random.draw_choice<size_t>({0, 10, 40, 120})));
    if (!copy.base || !copy.extend_base()) RETURN_IF_ERROR(copy.rebuild_base(harness.random.draw_below(20)));
    RETURN_IF_ERROR(copy.follow_operations(harness.random.draw_choice<size_t>({0, 10, 80})));
    return copy.attach_base();
  };
  for (int join_count = 0, attempt_count = 0; join_count < 4; ++attempt_count) {
    ASSERT_LT(attempt_count, 60);
    ASSERT_OK(harness.run_random_operations(harness.random.draw_below(40)));
    const Status joined = join();
    if (has_error_code(joined, ErrorCode::kTrimmed)) {
      copy.base = copy.suffix = nullptr;
      continue;
    }
    ASSERT_OK(joined);
    ++join_count;
    ASSERT_OK(harness.check_journal(*copy.suffix));
    const Status followed = copy.follow_operations(20);
    if (has_error_code(followed, ErrorCode::kTrimmed)) {
      copy.base = copy.suffix = nullptr;
      continue;
    }
    ASSERT_OK(followed);
    ASSERT_OK(copy.promote_suffix());
    copy.base->request_full_merge();
    while (copy.base->run_maintenance(harness.trim_point, harness.pins).value()) continue;
    ASSERT_OK(harness.check_journal(*copy.base));
    while (!copy.base->scrub_next(kMebibyte).value()) continue;
    ASSERT_EQ(copy.base->get_repair_request(), std::nullopt);
    // The source's later truncations must not reach this copy, which no longer follows them.
    harness.minimum_batch_count = harness.model.get_batches().size();
  }
}

class SuffixTest : public testing::Test {
 protected:
  // Leaves `batch_count` batches in the base and in the suffix.
  static Status fill_journals(JournalHarness& harness, JoiningJournal& copy, size_t batch_count) {
    RETURN_IF_ERROR(harness.open());
    RETURN_IF_ERROR(harness.append_batches(batch_count));
    RETURN_IF_ERROR(copy.create_suffix());
    RETURN_IF_ERROR(harness.append_batches(batch_count));
    RETURN_IF_ERROR(copy.copy_batches(*copy.suffix, get_end_position(*harness.journal)));
    while (copy.suffix->run_maintenance({}, {}).value()) continue;
    return copy.rebuild_base(0);
  }

  JournalHarness harness_{7};
  JoiningJournal copy_{harness_};
};

TEST_F(SuffixTest, RefusesEveryImageUntilItsBaseIsAttached) {
  ASSERT_OK(fill_journals(harness_, copy_, 10));
  EXPECT_TRUE(has_error_code(harness_.check_image(*copy_.suffix, kMaximumGsn), ErrorCode::kUnavailable));
  EXPECT_FALSE(copy_.suffix->list_written_extents(1, {}, kMaximumGsn, {0, kMebibyte}));
  EXPECT_TRUE(has_error_code(copy_.suffix->read_batches({}, kMebibyte), ErrorCode::kTrimmed));
  ASSERT_OK(copy_.attach_base());
  ASSERT_OK(harness_.check_journal(*copy_.suffix));
}

TEST_F(SuffixTest, RefusesABaseThatEndsElsewhere) {
  ASSERT_OK(fill_journals(harness_, copy_, 10));
  ASSERT_OK(copy_.base->truncate(harness_.model.get_batches()[8].batch.get_header().get_position()));
  EXPECT_TRUE(has_error_code(copy_.attach_base(), ErrorCode::kFailedPrecondition));
  EXPECT_TRUE(copy_.suffix->get_suffix_start());
}

TEST_F(SuffixTest, SegmentPagesDescribeTheGapInSegmentIds) {
  copy_.segment_bytes = 1;
  ASSERT_OK(fill_journals(harness_, copy_, 1100));
  ASSERT_OK(copy_.attach_base());
  ASSERT_OK(copy_.promote_suffix());
  const std::vector<Point> labels = harness_.model.list_labels();
  for (const size_t percentage : {0, 49, 60}) {
    harness_.trim_point = labels[labels.size() * percentage / 100].gsn;
    while (copy_.base->run_maintenance(harness_.trim_point, {}).value()) continue;
    copy_.base.reset();
    copy_.base = copy_.open_journal(JoiningJournal::kBaseDirectory).value();
    ASSERT_OK(harness_.check_journal(*copy_.base));
  }
}

TEST_F(SuffixTest, AttachmentSurvivesPowerLossAtEveryFileOperation) {
  for (uint64_t mutation_count = 0;; ++mutation_count) {
    SCOPED_TRACE(mutation_count);
    JournalHarness harness(7);
    JoiningJournal copy(harness);
    ASSERT_OK(fill_journals(harness, copy, 10));
    harness.file_system.halt_after(mutation_count);
    const Status status = copy.attach_base();
    harness.file_system.lose_power();
    copy.base = copy.suffix = nullptr;
    copy.suffix = copy.open_journal(JoiningJournal::kSuffixDirectory).value();
    if (copy.suffix->get_suffix_start()) {
      ASSERT_FALSE(status);
      copy.base = copy.open_journal(JoiningJournal::kBaseDirectory).value();
      ASSERT_OK(copy.attach_base());
    }
    ASSERT_OK(copy.promote_suffix());
    ASSERT_OK(harness.check_journal(*copy.base));
    if (!status) continue;
    EXPECT_GT(mutation_count, 10);
    break;
  }
}

}  // namespace
}  // namespace tidemark
