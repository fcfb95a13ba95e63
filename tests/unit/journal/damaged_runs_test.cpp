// Two copies that have lost different parts of one batch, or that store it in different encodings.
#include <gtest/gtest-spi.h>

#include "journal/frames/format.h"
#include "journal/integrity/unopened_repair.h"
#include "journal/log/delta_codec.h"
#include "journal/log/segment.h"
#include "journal_harness.h"
#include "protocol/compression.h"
#include "protocol/stream_summary.h"

namespace tidemark {
namespace {

using journal::kBlockBytes;

constexpr uint64_t kBatchCount = 4;
constexpr uint64_t kDamagedSequence = 2;
constexpr uint64_t kRecordCount = 30;  // Of each batch.
constexpr uint64_t kSectorBytes = 512;
constexpr uint64_t kFirstRecordOffset = sizeof(BatchHeader) + kRecordCount * sizeof(RecordHeader);

// The parts are sectors of one batch, by an offset in it.
constexpr uint64_t kHeaderStart = 0;
constexpr uint64_t kRecordTableMiddle = 2 * kSectorBytes;
constexpr uint64_t kRecordStart = kFirstRecordOffset + kSectorBytes;
constexpr uint64_t kRecordMiddle = kRecordStart + kSectorBytes;

class DamagedRunsTest : public testing::Test {
 protected:
  // Each block compresses to about half, and differently with each codec.
  DamagedRunsTest() {
    SeededRandom random(1);
    while (volume_.size() < kBatchCount * kRecordCount * kBlockBytes)
      volume_ += fmt::format("{:016x} is followed by the same text", random.draw_bits());
    volume_.resize(kBatchCount * kRecordCount * kBlockBytes);
  }

  void create_journal(const std::string& directory, const std::function<Batch(const Batch&)>& encode_batch) {
    const auto journal = open_journal(directory).value();
    ASSERT_OK(journal->append(std::array{make_epoch_batch(0, 1)}));
    for (uint64_t sequence = 1; sequence <= kBatchCount; ++sequence) {
      BatchBuilder builder;
      for (uint64_t index = (sequence - 1) * kRecordCount; index < sequence * kRecordCount; ++index) {
        const ByteSpan block = to_bytes(volume_).subspan(index * kBlockBytes, kBlockBytes);
        builder.add_write({{1, index + 1}}, 1, index * kBlockBytes, Buffer::copy_from(block));
      }
      ASSERT_OK(
          journal->append(std::array{encode_batch(builder.build({.epoch = 1, .sequence = sequence, .term = 1}))}));
    }
  }

  Result<std::shared_ptr<StreamJournal>> open_journal(const std::string& directory) {
    const auto cache = make_journal_cache(0);
    cache->set_segment_version(journal::kSegmentVersion);
    return StreamJournal::open(file_system_, directory, cache);
  }

  void erase_sector(const std::string& directory, uint64_t offset_in_batch, uint64_t sequence = kDamagedSequence) {
    const std::string path = directory + "/segment-0000000001";
    const std::string text = read_file_text(file_system_, path);
    size_t offset = text.find("TMB1");
    for (uint64_t count = 0; count < sequence; ++count) offset = text.find("TMB1", offset + 1);
    const auto file = file_system_.open_file(path, OpenMode::kExisting).value();
    ASSERT_OK(file->write_zeros({round_down(offset + offset_in_batch, kSectorBytes), kSectorBytes}, false));
    ASSERT_OK(file->write_zeros({kBlockBytes, kBlockBytes}, false));  // The parity.
  }

  // Returns whether the block at `index` is readable. It must then be exact.
  bool check_block(StreamJournal& journal, uint64_t index) {
    std::array<uint8_t, kBlockBytes> block{};
    if (!journal.read(1, {1, kBatchCount * kRecordCount}, index * kBlockBytes, block)) return false;
    EXPECT_EQ(to_text(block), volume_.substr(index * kBlockBytes, kBlockBytes)) << "index=" << index;
    return true;
  }

  int count_unreadable_blocks(StreamJournal& journal) {
    int block_count = 0;
    for (uint64_t index = 0; index < kBatchCount * kRecordCount; ++index)
      block_count += check_block(journal, index) ? 0 : 1;
    return block_count;
  }

  // Opens "/copy", and repairs it from the unopened "/peer" as far as possible.
  Result<std::shared_ptr<StreamJournal>> open_repaired_copy() {
    if (!open_journal("/copy")) {
      RETURN_IF_ERROR(repair_unopened_journal(file_system_, "/copy", "/peer"));
    }
    ASSIGN_OR_RETURN(auto copy, open_journal("/copy"));
    while (const std::optional<std::string> request = copy->get_repair_request()) {
      const Result<Buffer> reply = journal::read_unopened_repair_data(file_system_, "/peer", *request);
      if (!reply || !copy->apply_repair(*request, *reply)) break;
    }
    return copy;
  }

  // Erases three sectors of one record, `stride_bytes` apart: the second in "/peer", and the others in "/copy".
  void create_interleaved_damage(uint64_t stride_bytes) {
    for (const char* directory : {"/copy", "/peer"}) create_journal(directory, std::identity());
    erase_sector("/copy", kRecordStart);
    erase_sector("/peer", kRecordStart + stride_bytes);
    erase_sector("/copy", kRecordStart + 2 * stride_bytes);
  }

  MemoryFileSystem file_system_;
  std::string volume_;
};

// The parameters are the parts that the copy and the peer have lost.
class DamagedHalvesTest : public DamagedRunsTest, public testing::WithParamInterface<std::pair<uint64_t, uint64_t>> {
 protected:
  void SetUp() override {
    for (const char* directory : {"/copy", "/peer"})
      create_journal(directory, [](const Batch& batch) { return compress_batch(batch, Codec::kLz4); });
  }
};

INSTANTIATE_TEST_SUITE_P(Parts, DamagedHalvesTest,
                         testing::Values(std::pair(kHeaderStart, kRecordStart), std::pair(kRecordStart, kHeaderStart),
                                         std::pair(kHeaderStart, kRecordTableMiddle),
                                         std::pair(kRecordTableMiddle, kHeaderStart),
                                         std::pair(kRecordStart, kRecordMiddle),
                                         std::pair(kRecordMiddle, kRecordStart)));

TEST_P(DamagedHalvesTest, RestartedCopyCombinesThem) {
  erase_sector("/copy", GetParam().first);
  erase_sector("/peer", GetParam().second);
  const auto copy = open_repaired_copy();
  ASSERT_OK(copy);
  EXPECT_EQ(count_unreadable_blocks(**copy), 0);
}

TEST_P(DamagedHalvesTest, OpenCopiesCombineThem) {
  const auto copy = open_journal("/copy").value();
  const auto peer = open_journal("/peer").value();
  erase_sector("/copy", GetParam().first);
  erase_sector("/peer", GetParam().second);
  for (int round = 0; round < 4; ++round) {
    for (const auto& [target, source] : {std::pair(copy, peer), std::pair(peer, copy)}) {
      for (uint64_t sequence = 0; sequence < kBatchCount; ++sequence)
        std::ignore = target->read_batches({1, sequence}, kMebibyte);
      const std::optional<std::string> request = target->get_repair_request();
      if (!request) continue;
      const Result<Buffer> reply = source->read_repair_data(*request);
      if (has_error_code(reply, ErrorCode::kUnavailable)) continue;
      ASSERT_OK(reply);  // Any other error would make the target accept a loss.
      ASSERT_OK(target->apply_repair(*request, *reply));
    }
  }
  EXPECT_EQ(count_unreadable_blocks(*open_journal("/copy").value()), 0);
}

TEST_F(DamagedRunsTest, CombinesInterleavedDamageOfOneRecord) {
  create_interleaved_damage(2 * kSectorBytes);
  EXPECT_EQ(count_unreadable_blocks(*open_repaired_copy().value()), 0);
}

// An expected failure: journal/bugs/interleaved_damage_is_not_combined.md.
TEST_F(DamagedRunsTest, CombinesInterleavedDamageInAdjacentSectors) {
  create_interleaved_damage(kSectorBytes);
  const int unreadable_block_count = count_unreadable_blocks(*open_repaired_copy().value());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unreadable_block_count, 0), "unreadable_block_count");
}

// The first sector of frames also has the epoch's batch, after which the peer's damaged run begins.
TEST_F(DamagedRunsTest, CombinesARecordWhosePrecedingFrameIsDamaged) {
  for (const char* directory : {"/copy", "/peer"}) create_journal(directory, std::identity());
  const auto copy = open_journal("/copy").value();
  const auto peer = open_journal("/peer").value();
  erase_sector("/copy", kRecordStart, 1);
  erase_sector("/copy", kHeaderStart, 1);
  erase_sector("/peer", kRecordMiddle, 1);
  erase_sector("/peer", kRecordTableMiddle, 1);
  ASSERT_FALSE(check_block(*copy, 0));
  const std::string request = copy->get_repair_request().value();
  ASSERT_OK(copy->apply_repair(request, peer->read_repair_data(request).value()));
  EXPECT_TRUE(check_block(*copy, 0));
}

TEST_F(DamagedRunsTest, SectorThatBothCopiesLackCostsOnlyItsRecord) {
  for (const char* directory : {"/copy", "/peer"}) {
    create_journal(directory, std::identity());
    erase_sector(directory, kRecordStart);
  }
  erase_sector("/copy", kHeaderStart);
  const auto copy = open_repaired_copy();
  ASSERT_OK(copy);
  EXPECT_EQ(count_unreadable_blocks(**copy), 1);
  EXPECT_FALSE(repair_unopened_journal(file_system_, "/peer", "/copy").value());
}

TEST_F(DamagedRunsTest, UnopenedCopyUsesReencodedBatches) {
  for (const Codec codec : {Codec::kNone, Codec::kLz4, Codec::kZstd}) {
    const std::string directory = fmt::format("/copy{}", static_cast<int>(codec));
    create_journal(directory, [&](const Batch& batch) { return compress_batch(batch, codec); });
    create_journal(directory + "-peer", [&](const Batch& batch) {
      std::vector<journal::EncodedRecord> records = journal::list_encoded_records(batch);
      for (journal::EncodedRecord& record : records)
        record.compress_data(record.stored_bytes.get_span(), codec == Codec::kZstd ? Codec::kLz4 : Codec::kZstd);
      return journal::assemble_batch(compress_batch(batch, codec).get_header(), records).value();
    });
    erase_sector(directory, kHeaderStart);
    ASSERT_FALSE(open_journal(directory));
    ASSERT_TRUE(repair_unopened_journal(file_system_, directory, directory + "-peer").value());
    EXPECT_EQ(count_unreadable_blocks(*open_journal(directory).value()), 0);
  }
}

TEST_F(DamagedRunsTest, PeerWithoutAManifestSuppliesARecordOfItsLog) {
  for (const char* directory : {"/copy", "/peer"}) create_journal(directory, std::identity());
  erase_sector("/copy", kRecordStart);
  for (const char* path : {"/peer/manifest", "/peer/manifest.duplicate"}) file_system_.flip_bit(path, 3);
  const auto copy = open_repaired_copy();
  ASSERT_OK(copy);
  EXPECT_EQ(count_unreadable_blocks(**copy), 0);
}

// Nothing in the copy confirms the peer's last batch, but the peer is complete once the copy has repaired it.
TEST_F(DamagedRunsTest, LastBatchWithoutChecksumsSurvivesInThePeer) {
  for (const char* directory : {"/copy", "/peer"}) create_journal(directory, std::identity());
  erase_sector("/peer", kHeaderStart, kBatchCount);
  erase_sector("/copy", kHeaderStart);
  const auto copy = open_repaired_copy();
  ASSERT_OK(copy);
  EXPECT_EQ(count_unreadable_blocks(**copy), 0);
}

}  // namespace
}  // namespace tidemark
