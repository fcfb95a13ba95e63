// A read that is delayed at a chosen file while maintenance runs on another thread.
#include <future>

#include "journal_harness.h"
#include "protocol/stream_summary.h"
#include "support/observed_file_system.h"

namespace tidemark {
namespace {

class JournalDelayedReadTest : public testing::Test {
 protected:
  static constexpr StreamId kStreamId = 1;
  static constexpr VolumeId kVolumeId = 1;
  static constexpr uint64_t kEpoch = 1;
  static constexpr uint64_t kBlockBytes = 4096;

  void SetUp() override { append_batch(make_epoch_batch(kStreamId, kEpoch)); }

  void append_batch(const Batch& batch) { ASSERT_OK(journal_->append({&batch, 1})); }

  // Fills the block with the index of the write's GSN, and returns that GSN.
  Gsn write_block(uint64_t block_index) {
    ++last_gsn_.index;
    const std::vector<uint8_t> data(kBlockBytes, static_cast<uint8_t>(last_gsn_.index));
    BatchBuilder builder;
    builder.add_write({last_gsn_}, kVolumeId, block_index * kBlockBytes, Buffer::copy_from(data));
    BatchHeader header{.stream_id = kStreamId, .epoch = kEpoch, .sequence = last_gsn_.index};
    set_watermark(header, {{last_gsn_.term, 1}}, {last_gsn_});
    append_batch(builder.build(header));
    return last_gsn_;
  }

  Status trim_log(const std::set<Gsn>& pins) const {
    for (bool has_more_work = true; has_more_work;) {
      ASSIGN_OR_RETURN(has_more_work, journal_->run_maintenance(last_gsn_, pins));
    }
    return {};
  }

  MemoryFileSystem disk_;
  ObservedFileSystem file_system_{disk_};
  std::shared_ptr<JournalCache> cache_ = make_journal_cache(kMebibyte);
  std::shared_ptr<StreamJournal> journal_ = StreamJournal::open(file_system_, "/copy", cache_).value();
  Gsn last_gsn_{1, 0};
};

TEST_F(JournalDelayedReadTest, CompactionKeepsTheFilesOfAnEndedPinUntilItsReadEnds) {
  const Gsn pin = write_block(0);
  write_block(0);
  ASSERT_OK(trim_log({pin}));
  for (uint64_t block_index = 0; block_index < 16; ++block_index) write_block(block_index);

  // Maintenance starts when the reader has located the pin's record. It cannot end before the read does, so the reader
  // always continues after the timeout.
  std::future<Status> trim;
  std::atomic<bool> has_trim_started = false;
  file_system_.set_observer([&](FileOperation operation, const std::string& path, uint64_t /*bytes*/) {
    if (operation != FileOperation::kRead || !path.starts_with("/copy/layer-") || has_trim_started.exchange(true))
      return;
    trim = std::async(std::launch::async, [&] { return trim_log({}); });
    EXPECT_EQ(trim.wait_for(300ms), std::future_status::timeout);
  });
  std::vector<uint8_t> data(kBlockBytes);
  ASSERT_OK(journal_->read(kVolumeId, pin, 0, data));

  ASSERT_TRUE(has_trim_started);
  ASSERT_OK(trim.get());
  EXPECT_EQ(data, std::vector<uint8_t>(kBlockBytes, static_cast<uint8_t>(pin.index)));
  EXPECT_TRUE(has_error_code(journal_->read(kVolumeId, pin, 0, data), ErrorCode::kTrimmed));
}

}  // namespace
}  // namespace tidemark
