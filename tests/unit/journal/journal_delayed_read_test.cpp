// A read that is delayed at a chosen file while maintenance runs on another thread.
#include <future>

#include "base/scope_exit.h"
#include "journal_harness.h"
#include "protocol/stream_summary.h"

namespace tidemark {
namespace {

using ReadCallback = std::function<void(const std::string& path)>;

class ObservedFile final : public File {
 public:
  ObservedFile(std::shared_ptr<File> file, std::string path, const ReadCallback& after_read)
      : file_(std::move(file)), path_(std::move(path)), after_read_(after_read) {}

  Status read(uint64_t offset, MutableByteSpan destination) override {
    const ScopeExit notify([this] { after_read_(path_); });
    return file_->read(offset, destination);
  }
  bool try_read_cached(uint64_t /*offset*/, MutableByteSpan /*destination*/) override { return false; }
  Status write(uint64_t offset, ByteSpan source) override { return file_->write(offset, source); }
  Status write_vector(uint64_t offset, std::span<const ByteSpan> sources) override {
    return file_->write_vector(offset, sources);
  }
  Status write_zeros(Extent extent, bool may_deallocate) override { return file_->write_zeros(extent, may_deallocate); }
  Status resize(uint64_t size_bytes) override { return file_->resize(size_bytes); }
  Status sync() override { return file_->sync(); }
  Status evict_cached_pages() override { return file_->evict_cached_pages(); }
  Status sync_extents(std::span<const Extent> extents) override { return file_->sync_extents(extents); }
  Result<std::optional<Extent>> find_next_data(uint64_t offset) override { return file_->find_next_data(offset); }
  Result<FileAttributes> get_attributes() override { return file_->get_attributes(); }
  Status lock_exclusively() override { return file_->lock_exclusively(); }

 private:
  std::shared_ptr<File> file_;
  std::string path_;
  const ReadCallback& after_read_;
};

// Calls `after_read` on the reading thread, without any lock of `disk`.
class ObservedFileSystem final : public FileSystem {
 public:
  Result<std::shared_ptr<File>> open_file(const std::string& path, OpenMode mode) override {
    ASSIGN_OR_RETURN(std::shared_ptr<File> file, disk.open_file(path, mode));
    return std::make_shared<ObservedFile>(std::move(file), path, after_read);
  }
  Result<std::unique_ptr<VolatileFile>> open_volatile_file(const std::string& path, uint64_t size_bytes) override {
    return disk.open_volatile_file(path, size_bytes);
  }
  Status create_directories(const std::string& path) override { return disk.create_directories(path); }
  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    return disk.list_directory(path);
  }
  Status rename_path(const std::string& old_path, const std::string& new_path) override {
    return disk.rename_path(old_path, new_path);
  }
  Status link_file(const std::string& existing_path, const std::string& new_path) override {
    return disk.link_file(existing_path, new_path);
  }
  Status remove_path(const std::string& path) override { return disk.remove_path(path); }
  Status sync_directory(const std::string& path) override { return disk.sync_directory(path); }
  Result<DiskSpace> get_disk_space(const std::string& path) override { return disk.get_disk_space(path); }

  MemoryFileSystem disk;
  ReadCallback after_read = [](const std::string& /*path*/) {};
};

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

  ObservedFileSystem file_system_;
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
  file_system_.after_read = [&](const std::string& path) {
    if (!path.starts_with("/copy/layer-") || has_trim_started.exchange(true)) return;
    trim = std::async(std::launch::async, [&] { return trim_log({}); });
    EXPECT_EQ(trim.wait_for(300ms), std::future_status::timeout);
  };
  std::vector<uint8_t> data(kBlockBytes);
  ASSERT_OK(journal_->read(kVolumeId, pin, 0, data));

  ASSERT_TRUE(has_trim_started);
  ASSERT_OK(trim.get());
  EXPECT_EQ(data, std::vector<uint8_t>(kBlockBytes, static_cast<uint8_t>(pin.index)));
  EXPECT_TRUE(has_error_code(journal_->read(kVolumeId, pin, 0, data), ErrorCode::kTrimmed));
}

}  // namespace
}  // namespace tidemark
