// A journal with one volume, for tests that write more than a StreamModel can hold.
#pragma once

#include "journal_harness.h"
#include "protocol/compression.h"
#include "protocol/stream_summary.h"

namespace tidemark {

class JournalScaleTest : public testing::Test {
 protected:
  static constexpr VolumeId kVolumeId = 3;
  static constexpr uint64_t kPageBytes = 8192;

  void SetUp() override {
    ASSERT_OK(open());
    ASSERT_OK(journal->append(std::array{make_epoch_batch(1, 1)}));
  }

  Status open() {
    journal.reset();
    ASSIGN_OR_RETURN(journal, StreamJournal::open(file_system, "/copy", make_journal_cache(kMebibyte)));
    journal->set_segment_bytes(256 * kKibibyte);
    return {};
  }

  void add_write(uint64_t offset, ByteSpan data) {
    builder.add_write({{1, ++last_index}}, kVolumeId, offset, Buffer::copy_from(data));
  }

  std::vector<uint8_t> draw_bytes(size_t size) {
    std::vector<uint8_t> bytes(size);
    for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
      std::ranges::copy(encode_word(random.draw_bits()), &bytes[offset]);
    }
    return bytes;
  }

  Status append_batch() {
    const Batch batch = std::exchange(builder, {}).build({.epoch = 1, .sequence = ++last_sequence, .term = 1});
    return journal->append(std::array{compress_batch(batch, Codec::kLz4)});
  }

  Status finish_maintenance(Gsn trim_point = {}, const std::set<Gsn>& pins = {}) {
    while (true) {
      ASSIGN_OR_RETURN(const bool has_more_work, journal->run_maintenance(trim_point, pins));
      if (!has_more_work) return {};
    }
  }

  Result<uint64_t> read_word(Gsn at, uint64_t offset) const {
    std::array<uint8_t, sizeof(uint64_t)> bytes{};
    RETURN_IF_ERROR(journal->read(kVolumeId, at, offset, bytes));
    return std::bit_cast<uint64_t>(bytes);
  }

  static std::array<uint8_t, sizeof(uint64_t)> encode_word(uint64_t word) {
    return std::bit_cast<std::array<uint8_t, sizeof(uint64_t)>>(word);
  }

  // Writes `write_count` pages, changing `changed_bytes` of each, and returns journal bytes per written byte.
  double measure_space(size_t write_count, size_t changed_bytes) {
    std::vector<std::vector<uint8_t>> pages(16);
    for (size_t index = 0; index < write_count; ++index) {
      std::vector<uint8_t>& page = pages[index % pages.size()];
      const size_t length = page.empty() ? kPageBytes : changed_bytes;
      page.resize(kPageBytes);
      std::generate_n(page.data() + random.draw_below(kPageBytes - length + 1), length,
                      [&] { return random.draw_bits(); });
      add_write(index % pages.size() * kPageBytes, page);
      EXPECT_TRUE(append_batch() && finish_maintenance());
    }
    const uint64_t log_bytes = journal->get_usage().log_bytes;
    EXPECT_LT(file_system.get_used_bytes(), log_bytes * 5 / 4);
    return static_cast<double>(log_bytes) / static_cast<double>(write_count * kPageBytes);
  }

  MemoryFileSystem file_system;
  SeededRandom random{1};
  std::shared_ptr<StreamJournal> journal;
  BatchBuilder builder;
  uint64_t last_index = 0;
  uint64_t last_sequence = 0;
};

}  // namespace tidemark
