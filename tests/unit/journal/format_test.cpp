// Opens the journals in samples/, which earlier builds wrote, and refuses files of an unknown version.
#include <filesystem>
#include <fstream>

#include "io/files/posix_file_system.h"
#include "journal/index/index_run.h"
#include "journal/legacy/block_table.h"
#include "journal/log/segment.h"
#include "journal_harness.h"
#include "protocol/compression.h"
#include "protocol/stream_summary.h"

namespace tidemark {
namespace {

constexpr VolumeId kVolumeId = 5;
constexpr uint64_t kVolumeBytes = 16 * kKibibyte;
constexpr Gsn kPin{2, 1};
constexpr uint64_t kZerosIndex = 6;
constexpr uint64_t kRevertIndex = 7;
constexpr uint64_t kLastIndex = 9;
// From format 2 on, this many batches without records follow.
constexpr uint64_t kIdleBatchCount = 3;

// Every earlier index is pinned, so that format 2 has chained pins.
constexpr uint64_t get_trimmed_index(int version) { return version == 1 ? 2 : 3; }

// The write at `index` covers 8 KiB from 100 + 512 * index with text that is the same for every write but one byte.
Extent get_sample_extent(uint64_t index) { return {100 + 512 * index, 8 * kKibibyte}; }

uint8_t get_sample_byte(uint64_t index, uint64_t offset) {
  if (index == kZerosIndex) return 0;
  return offset == 6000 ? index : 'a' + offset * offset / 7 % 401 % 26;
}

std::vector<uint8_t> compute_sample_image(uint64_t last_index) {
  if (last_index == 0) return std::vector<uint8_t>(kVolumeBytes);
  if (last_index == kRevertIndex) return compute_sample_image(kPin.index);
  std::vector<uint8_t> image = compute_sample_image(last_index - 1);
  const Extent extent = get_sample_extent(last_index);
  for (uint64_t offset = extent.offset; offset < extent.get_end(); ++offset) {
    image[offset] = get_sample_byte(last_index, offset);
  }
  return image;
}

Batch make_sample_batch(uint64_t index) {
  const Point point{{kPin.term, index}, to_wall_time(static_cast<int64_t>(1000 * index))};
  const Extent extent = get_sample_extent(index);
  BatchBuilder builder;
  if (index == kRevertIndex) {
    builder.add_revert(point, kPin);
  } else if (index == kZerosIndex) {
    builder.add_zeros(point, kVolumeId, extent);
  } else if (index <= kLastIndex) {
    const std::vector<uint8_t> image = compute_sample_image(index);
    builder.add_write(point, kVolumeId, extent.offset,
                      Buffer::copy_from(ByteSpan(image).subspan(extent.offset, extent.length)));
  }
  BatchHeader header{.stream_id = 1, .epoch = 3, .sequence = index, .term_id = 4};
  set_watermark(header, {kPin, to_wall_time(1000)}, point);
  if (index > kLastIndex) return builder.build(header);
  return compress_batch(builder.build(header), index % 2 == 0 ? Codec::kLz4 : Codec::kNone);
}

// Run this with --gtest_also_run_disabled_tests to add the sample of a new format version.
TEST(FormatSampleWriter, DISABLED_WritesSampleOfCurrentVersion) {
  PosixFileSystem file_system;
  const std::string directory = fmt::format("{}/format-{}", TIDEMARK_SAMPLES_DIRECTORY, journal::kSegmentVersion);
  ASSERT_FALSE(std::filesystem::exists(directory));
  constexpr uint64_t kTrimmedIndex = get_trimmed_index(journal::kSegmentVersion);
  const auto cache = make_journal_cache(kMebibyte);
  cache->set_segment_version(journal::kSegmentVersion);
  const auto journal = StreamJournal::open(file_system, directory, cache).value();
  ASSERT_OK(journal->append(std::array{make_epoch_batch(1, 3)}));
  for (uint64_t index = 1; index <= kLastIndex + kIdleBatchCount; ++index) {
    journal->set_segment_bytes(index == 5 || index == 8 ? 1 : kMebibyte);
    ASSERT_OK(journal->append(std::array{make_sample_batch(index)}));
    const Gsn trim_point = index >= kTrimmedIndex ? Gsn{kPin.term, kTrimmedIndex} : Gsn();
    while (journal->run_maintenance(trim_point, {kPin, {kPin.term, 2}}).value()) continue;
  }
}

class FormatTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override { load_sample(fmt::format("format-{}", GetParam())); }

  void load_sample(const std::string& name) {
    const std::filesystem::path sample = fmt::format("{}/{}", TIDEMARK_SAMPLES_DIRECTORY, name);
    ASSERT_OK(file_system.remove_path("/copy"));
    for (const auto& entry : std::filesystem::recursive_directory_iterator(sample)) {
      if (entry.is_directory()) continue;
      const std::filesystem::path path = "/copy" / entry.path().lexically_relative(sample);
      std::ifstream stream(entry.path(), std::ios::binary);
      const std::string bytes(std::istreambuf_iterator<char>(stream), {});
      ASSERT_OK(file_system.create_directories(path.parent_path()));
      ASSERT_OK(file_system.open_file(path, OpenMode::kTruncate).value()->write(0, to_bytes(bytes)));
    }
  }

  // Checks every image that the sample retains.
  Status check_sample() {
    ASSIGN_OR_RETURN(journal, StreamJournal::open(file_system, "/copy", make_journal_cache(kMebibyte)));
    for (uint64_t index = 1; index <= kLastIndex; ++index) {
      std::vector<uint8_t> image(kVolumeBytes);
      RETURN_IF_ERROR(journal->read(kVolumeId, {kPin.term, index}, 0, image));
      EXPECT_EQ(image, compute_sample_image(index)) << "index=" << index;
    }
    return {};
  }

  // Gives the first `Header` of a file an unknown format version and a valid checksum over `checked_bytes`.
  template <typename Header>
  void raise_version(const std::string& path, uint64_t owner_id, size_t checked_bytes = sizeof(Header)) {
    const auto file = file_system.open_file(path, OpenMode::kExisting).value();
    std::vector<uint8_t> bytes(checked_bytes);
    ASSERT_OK(file->read(0, bytes));
    bytes[offsetof(Header, version)] = journal::kSegmentVersion + 1;
    const uint32_t checksum = journal::compute_located_checksum(owner_id, 0, ByteSpan(bytes).subspan(sizeof(uint32_t)));
    std::ranges::copy(get_object_bytes(checksum), bytes.begin());
    ASSERT_OK(file->write(0, bytes));
  }

  void raise_metadata_version(const std::string& path) {
    const Buffer content = read_checksummed_file(file_system, path).value();
    content.data()[0] = journal::kNewestMetadataVersion + 1;
    ASSERT_OK(write_checksummed_file(file_system, path, content.get_span()));
  }

  void expect_batches(uint64_t last_index) {
    const uint64_t trimmed_index = get_trimmed_index(GetParam());
    const std::vector<Batch> batches = journal->read_batches({3, trimmed_index}, kMebibyte).value();
    ASSERT_EQ(batches.size(), last_index - trimmed_index);
    for (uint64_t index = kLastIndex + 1; index <= last_index; ++index) {
      EXPECT_EQ(to_text(batches[index - trimmed_index - 1].get_bytes().get_span()),
                to_text(make_sample_batch(index).get_bytes().get_span()));
    }
  }

  const uint64_t last_stored_index = kLastIndex + (GetParam() == 1 ? 0 : kIdleBatchCount);
  MemoryFileSystem file_system;
  std::shared_ptr<StreamJournal> journal;
};

INSTANTIATE_TEST_SUITE_P(Versions, FormatTest, testing::Range(1, journal::kSegmentVersion + 1));

// The samples that have block stores.
using BlockStoreFormatTest = FormatTest;

INSTANTIATE_TEST_SUITE_P(Versions, BlockStoreFormatTest, testing::Values(1, 2));

TEST_P(FormatTest, ReadsAndTrimsStoredSample) {
  ASSERT_OK(check_sample());
  EXPECT_EQ(from_proto(journal->get_summary().position()), (StreamPosition{3, last_stored_index}));
  EXPECT_EQ(journal->scrub_next(UINT64_MAX), true);
  expect_batches(last_stored_index);
  while (journal->run_maintenance({kPin.term, kLastIndex}, {}).value()) continue;
  std::vector<uint8_t> image(kVolumeBytes);
  ASSERT_OK(journal->read(kVolumeId, kMaximumGsn, 0, image));
  EXPECT_EQ(image, compute_sample_image(kLastIndex));
}

TEST_P(FormatTest, MigrationSurvivesPowerLossAtEveryFileOperation) {
  const MemoryFileSystem::Snapshot original = file_system.take_snapshot("/copy");
  const auto migrate = [&] -> Status {
    RETURN_IF_ERROR(check_sample());
    for (bool has_more_work = true; has_more_work;) {
      ASSIGN_OR_RETURN(has_more_work, journal->run_maintenance({}, {kPin, {kPin.term, 2}}));
    }
    return {};
  };
  for (uint64_t mutation_count = 0;; ++mutation_count) {
    SCOPED_TRACE(mutation_count);
    file_system.restore_snapshot("/copy", original);
    file_system.halt_after(mutation_count);
    const bool has_finished = migrate().has_value();
    file_system.lose_power();
    ASSERT_OK(migrate());
    ASSERT_OK(check_sample());
    for (const std::string& path : file_system.list_files("/copy")) {
      ASSERT_FALSE(path.contains("/replica/") || path.contains("/pin-")) << path;
    }
    if (has_finished) break;
  }
}

// Version 0.3.0 had retired the pin at index 2, and was overwriting the replica in a trim to index 4.
TEST_P(BlockStoreFormatTest, MigratesAnInterruptedTrimWithATornBlock) {
  load_sample("format-2-interrupted");
  file_system.flip_bit("/copy/replica/slot0-0000000000", GetParam() * journal::kBlockBytes);
  journal = StreamJournal::open(file_system, "/copy", make_journal_cache(kMebibyte)).value();
  for (bool has_more_work = true; has_more_work; has_more_work = journal->run_maintenance({}, {kPin}).value()) {
    for (uint64_t index = 1; index <= kLastIndex; ++index) {
      std::vector<uint8_t> image(kVolumeBytes);
      const Status status = journal->read(kVolumeId, {kPin.term, index}, 0, image);
      EXPECT_TRUE(index == 2 || index == 3 ? has_error_code(status, ErrorCode::kTrimmed)
                                           : status && image == compute_sample_image(index))
          << "index=" << index;
    }
  }
  EXPECT_TRUE(has_error_code(file_system.list_directory("/copy/replica"), ErrorCode::kNotFound));
}

TEST_P(FormatTest, SnapshotIsCompleteAtEveryStepOfTheMigration) {
  ASSERT_OK(check_sample());
  const std::set<Gsn> pins{kPin, {kPin.term, 2}};
  const MemoryFileSystem::Snapshot original = file_system.take_snapshot("/copy");
  for (const uint64_t trim_index : {get_trimmed_index(GetParam()), kLastIndex}) {
    journal.reset();
    file_system.restore_snapshot("/copy", original);
    ASSERT_OK(check_sample());
    do {
      ASSERT_OK(file_system.remove_path("/rebuilt"));
      const auto writer = SnapshotWriter::create(file_system, "/rebuilt").value();
      const auto reader = journal->open_snapshot({}).value();
      for (SnapshotReader::Chunk chunk{.progress = SnapshotReader::Progress::kUnfinished};
           chunk.progress == SnapshotReader::Progress::kUnfinished;) {
        chunk = reader->read_chunk().value();
        ASSERT_OK(writer->write_chunk(chunk.bytes));
      }
      ASSERT_OK(writer->finish());
      const auto rebuilt = StreamJournal::open(file_system, "/rebuilt", make_journal_cache(kMebibyte)).value();
      const std::vector<Batch> batches =
          journal->read_batches(from_proto(rebuilt->get_summary().position()), kMebibyte).value();
      if (!batches.empty()) ASSERT_OK(rebuilt->append(batches));
      for (const uint64_t index : {uint64_t{1}, uint64_t{2}, trim_index, kLastIndex}) {
        std::vector<uint8_t> image(kVolumeBytes);
        ASSERT_OK(rebuilt->read(kVolumeId, {kPin.term, index}, 0, image));
        ASSERT_EQ(image, compute_sample_image(index)) << "index=" << index;
      }
    } while (journal->run_maintenance({kPin.term, trim_index}, pins).value());
  }
}

TEST_P(BlockStoreFormatTest, ConvertedJournalDoesNotExtendABaseThatPrecedesItsReplica) {
  ASSERT_OK(check_sample());
  while (journal->run_maintenance({}, {}).value()) continue;
  const auto base = StreamJournal::open(file_system, "/base", make_journal_cache(kMebibyte)).value();
  ASSERT_OK(base->append(std::array{make_epoch_batch(1, 3), make_sample_batch(1)}));
  while (base->run_maintenance(kPin, {}).value()) continue;
  const auto writer = SnapshotWriter::create_from_base(file_system, "/rebuilt", "/base").value();
  EXPECT_TRUE(has_error_code(journal->open_snapshot(writer->get_resume_token()), ErrorCode::kTrimmed));
}

TEST_P(FormatTest, ExtendsAndRepairsStoredActiveSegment) {
  ASSERT_OK(check_sample());
  const uint64_t last_index = last_stored_index + kIdleBatchCount;
  for (uint64_t index = last_stored_index + 1; index <= last_index; ++index) {
    ASSERT_OK(journal->append(std::array{make_sample_batch(index)}));
  }
  ASSERT_OK(check_sample());
  file_system.restore_snapshot("/peer", file_system.take_snapshot("/copy"));
  const auto peer = StreamJournal::open(file_system, "/peer", make_journal_cache(kMebibyte)).value();

  const auto file = file_system.open_file("/copy/segment-0000000004", OpenMode::kExisting).value();
  ASSERT_OK(file->write(file->get_attributes()->size_bytes - 1, std::array<uint8_t, 1>{0xff}));
  ASSERT_TRUE(has_error_code(journal->scrub_next(UINT64_MAX), ErrorCode::kCorruption));
  const std::string request = journal->get_repair_request().value();
  ASSERT_OK(journal->apply_repair(request, peer->read_repair_data(request).value()));
  expect_batches(last_index);
}

TEST_P(FormatTest, RefusesUnknownVersionInEachKindOfFile) {
  const MemoryFileSystem::Snapshot intact = file_system.take_snapshot("/copy");
  // From format 3 on, the manifest and the segment's header keep their intact duplicates.
  std::vector<std::function<void()>> modifications{
      [&] { raise_metadata_version("/copy/manifest"); },
      [&] { raise_version<journal::SegmentHeader>("/copy/segment-0000000004", 4); },
      [&] { raise_version<journal::IndexPageHeader>("/copy/index-0000000001", 1, journal::kIndexPageBytes); }};
  if (GetParam() < journal::kLayersVersion) {
    modifications.emplace_back([&] { raise_metadata_version("/copy/pin-2.1/chunks"); });
    modifications.emplace_back([&] { raise_version<journal::TableSector>("/copy/replica/table", 0); });
  } else {
    modifications.emplace_back(
        [&] { raise_version<journal::IndexPageHeader>("/copy/layer-0000000001", 1, journal::kIndexPageBytes); });
  }
  for (size_t index = 0; index < modifications.size(); ++index) {
    file_system.restore_snapshot("/copy", intact);
    modifications[index]();
    EXPECT_TRUE(has_error_code(check_sample(), ErrorCode::kIncompatibleVersion)) << "index=" << index;
  }
}

}  // namespace
}  // namespace tidemark
