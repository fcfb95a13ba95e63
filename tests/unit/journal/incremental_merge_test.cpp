// Merges of layers with many partitions, which take effect in several changes of the manifest.
#include "base/check.h"
#include "journal/layers/move_sorter.h"
#include "journal_harness.h"
#include "protocol/stream_summary.h"

namespace tidemark {
namespace {

constexpr uint64_t kUnitBytes = 256;
constexpr uint64_t kUnitsPerVolume = 4096;
constexpr VolumeId kVolumeCount = 2;

// Each unit of a volume repeats one word, which depends on its offset and on the GSN of its last write.
class IncrementalMergeTest : public testing::TestWithParam<uint64_t> {
 protected:
  using Image = std::array<std::array<uint64_t, kUnitsPerVolume>, kVolumeCount>;

  void SetUp() override {
    ASSERT_OK(open());
    ASSERT_OK(journal->append(std::array{make_epoch_batch(1, 1)}));
  }

  Status open() {
    journal.reset();
    ASSIGN_OR_RETURN(journal, StreamJournal::open(file_system, "/copy", make_journal_cache(kMebibyte)));
    journal->set_segment_bytes(8 * kKibibyte);
    return {};
  }

  static Buffer encode_units(std::span<const uint64_t> indexes, uint64_t first_unit) {
    std::vector<uint64_t> words;
    for (const uint64_t index : indexes) words.resize(words.size() + kUnitBytes / sizeof(index), index * ++first_unit);
    return Buffer::copy_from({reinterpret_cast<const uint8_t*>(words.data()), indexes.size() * kUnitBytes});
  }

  Status append_random_writes(uint64_t maximum_unit_count) {
    BatchBuilder builder;
    for (int count = 0; count < 64; ++count) {
      const auto volume_id = static_cast<VolumeId>(random.draw_below(kVolumeCount));
      const uint64_t unit_count = random.draw_boolean(0.8) ? 1 : random.draw_between(1, maximum_unit_count);
      const uint64_t first_unit = random.draw_below(kUnitsPerVolume - unit_count + 1);
      const std::span units = std::span(image[volume_id]).subspan(first_unit, unit_count);
      const bool is_discard = random.draw_boolean(0.03);
      ++last_gsn.index;
      std::ranges::fill(units, is_discard ? 0 : last_gsn.index);
      if (is_discard) {
        builder.add_zeros({last_gsn}, volume_id, {first_unit * kUnitBytes, unit_count * kUnitBytes});
      } else {
        builder.add_write({last_gsn}, volume_id, first_unit * kUnitBytes, encode_units(units, first_unit));
      }
    }
    return journal->append(std::array{builder.build({.epoch = 1, .sequence = ++last_sequence, .term = 1})});
  }

  Result<bool> run_maintenance() {
    std::set<Gsn> pins;
    for (const auto& [pin, pinned_image] : pinned_images) pins.insert(pin);
    return journal->run_maintenance(last_gsn, pins, {.skips_reencoding = true});
  }

  Status check_images(StreamJournal& checked) const {
    std::map<Gsn, Image> images = pinned_images;
    images[last_gsn] = image;
    std::vector<uint8_t> actual(kUnitsPerVolume * kUnitBytes);
    for (const auto& [gsn, expected] : images) {
      for (VolumeId volume_id = 0; volume_id < kVolumeCount; ++volume_id) {
        RETURN_IF_ERROR(checked.read(volume_id, gsn, 0, actual));
        if (std::ranges::equal(actual, encode_units(expected[volume_id], 0).get_span())) continue;
        return make_error(ErrorCode::kInternal, "volume_id={} is wrong at gsn={}", volume_id, gsn);
      }
    }
    return {};
  }

  // The log must be empty.
  Status check_snapshot(bool links_layers) {
    ASSIGN_OR_RETURN(const auto writer, links_layers
                                            ? SnapshotWriter::create_from_base(file_system, "/rebuilt", "/copy")
                                            : SnapshotWriter::create(file_system, "/rebuilt"));
    ASSIGN_OR_RETURN(const auto reader, journal->open_snapshot(links_layers ? writer->get_resume_token() : ""));
    for (SnapshotReader::Chunk chunk; chunk.progress == SnapshotReader::Progress::kUnfinished;) {
      ASSIGN_OR_RETURN(chunk, reader->read_chunk());
      RETURN_IF_ERROR(writer->write_chunk(chunk.bytes));
    }
    RETURN_IF_ERROR(writer->finish());
    ASSIGN_OR_RETURN(const auto rebuilt, StreamJournal::open(file_system, "/rebuilt", make_journal_cache(kMebibyte)));
    RETURN_IF_ERROR(check_images(*rebuilt));
    return file_system.remove_path("/rebuilt");
  }

  static uint64_t get_probe_count(const std::string& name) { return Probe::get_counts().at(name); }

  MemoryFileSystem file_system{GetParam()};
  SeededRandom random{GetParam()};
  std::shared_ptr<StreamJournal> journal;
  Image image{};
  std::map<Gsn, Image> pinned_images;
  Gsn last_gsn{1, 0};
  uint64_t last_sequence = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, IncrementalMergeTest, testing::Range<uint64_t>(0, get_journal_seed_count() / 4));

TEST_P(IncrementalMergeTest, EveryIntermediateStateIsExactAndSurvivesPowerLoss) {
  const uint64_t initial_replacement_count = get_probe_count("journal_partitions_replaced");
  const uint64_t initial_evacuation_count = get_probe_count("journal_files_evacuated_incrementally");
  for (int round = 0; round < 60; ++round) {
    SCOPED_TRACE(round);
    for (int count = 0; count < 4; ++count) ASSERT_OK(append_random_writes(round < 20 ? 32 : 4));
    if (random.draw_boolean(0.1)) pinned_images[last_gsn] = image;
    if (pinned_images.size() > 2) pinned_images.erase(std::next(pinned_images.begin(), random.draw_below(2)));
    journal->set_spare_bytes(random.draw_below(kMebibyte));
    const bool loses_power = random.draw_boolean(0.6);
    if (loses_power) file_system.halt_after(random.draw_below(4000));
    Result<bool> has_more_work = true;
    for (uint64_t count = loses_power ? 1000 : random.draw_below(200); count > 0 && has_more_work == true; --count) {
      has_more_work = run_maintenance();
    }
    if (!file_system.is_halted()) ASSERT_OK(has_more_work);
    if (loses_power) {
      file_system.lose_power();
      ASSERT_OK(open());
    }
    ASSERT_OK(check_images(*journal));
    ASSERT_OK(journal->check_next_files());
    if (round % 5 != 0) continue;
    ASSERT_EQ(journal->scrub_next(UINT64_MAX), true);
    if (journal->get_usage().log_bytes == 0) ASSERT_OK(check_snapshot(/*links_layers=*/round % 2 == 0));
  }
  EXPECT_GT(get_probe_count("journal_partitions_replaced"), initial_replacement_count);
  EXPECT_GT(get_probe_count("journal_files_evacuated_incrementally"), initial_evacuation_count);
}

TEST_P(IncrementalMergeTest, FreesGarbageWithLessAvailableSpaceThanTheIndexTakes) {
  const auto write_and_trim = [&](int batch_count) {
    for (int count = 0; count < batch_count; ++count) ASSERT_OK(append_random_writes(1));
    while (run_maintenance().value()) continue;
    journal->request_full_merge();
    while (run_maintenance().value()) continue;
  };
  write_and_trim(256);
  pinned_images[last_gsn] = image;
  write_and_trim(128);
  pinned_images.clear();
  const JournalUsage usage = journal->get_usage();
  const uint64_t initial_used_bytes = file_system.get_used_bytes();
  const uint64_t capacity_bytes = initial_used_bytes + usage.layer_index_bytes / 2;
  EXPECT_LT(usage.working_bytes, usage.layer_index_bytes / 2);
  file_system.set_capacity(capacity_bytes);
  for (Result<bool> has_more_work = true; *has_more_work;) {
    journal->set_available_bytes(capacity_bytes - file_system.get_used_bytes());
    journal->set_spare_bytes(0);
    has_more_work = run_maintenance();
    ASSERT_OK(has_more_work);
  }
  EXPECT_LT(file_system.get_used_bytes(), initial_used_bytes - usage.pin_bytes);
  ASSERT_OK(check_images(*journal));

  const size_t file_count = file_system.list_files("/copy").size();
  ASSERT_OK(open());
  EXPECT_EQ(file_system.list_files("/copy").size(), file_count) << "the merges have left unreferenced files";
}

TEST(MoveSorterTest, ReturnsTheMovesOfEachSourceInOrderFromSeveralRuns) {
  MemoryFileSystem file_system;
  ASSERT_OK(file_system.create_directories("/copy"));
  SeededRandom random(1);
  journal::MoveSorter sorter({file_system, nullptr, "/copy"}, /*blocks_per_run=*/3);
  std::vector<std::vector<journal::Move>> expected(40);
  for (uint32_t index = 0; index < 5000; ++index) {
    const journal::Move move{static_cast<uint32_t>(random.draw_below(expected.size() / 2) * 2),
                             static_cast<uint32_t>(random.draw_bits()), index, 1};
    expected[move.source_index].push_back(move);
    ASSERT_OK(sorter.add_move(move));
  }
  EXPECT_TRUE(file_system.list_files("/copy").empty());
  for (uint32_t source_index = 0; source_index < expected.size(); ++source_index) {
    std::ranges::sort(expected[source_index]);
    EXPECT_TRUE(sorter.take_moves(source_index + 1).value() == expected[source_index]) << source_index;
  }
}

}  // namespace
}  // namespace tidemark
