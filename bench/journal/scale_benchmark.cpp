#include <malloc.h>

#include <algorithm>
#include <cstring>

#include "benchmarks.h"
#include "io/files/posix_file_system.h"
#include "journal/stream_journal.h"
#include "support.h"

namespace tidemark::bench {
namespace {

constexpr uint64_t kWriteBytes = 8 * kKibibyte;
constexpr uint64_t kVolumeCount = 8;
constexpr uint64_t kBlocksPerVolume = 256 * kMebibyte / kWriteBytes;
constexpr uint64_t kBlockCount = kVolumeCount * kBlocksPerVolume;
constexpr uint64_t kHotBlock = 12345;
constexpr uint64_t kHotRewriteCount = 1'000'000;
constexpr uint64_t kCacheBytes = 64 * kMebibyte;
constexpr size_t kRandomReadCount = 1000;
constexpr uint64_t kSequentialReadBytes = kMebibyte;

struct Image {
  std::string name;
  Gsn gsn;
  std::vector<uint64_t> versions;  // The GSN index of each block's last write.
};

// A replica of kBlockCount blocks, then Zipf-distributed writes, among which one block is rewritten a million times.
class ScaleBenchmark {
 public:
  explicit ScaleBenchmark(const ScaleOptions& options)
      : options_(options), source_(Codec::kLz4), generator_(kWriteBytes, options.compressible_fraction) {}

  void run() {
    unwrap_result(file_system_.remove_path(options_.directory));
    build_journal();
    measure_open();
    for (const Image& image : images_) measure_random_reads(image);
    measure_hot_block_reads();
    for (const Image& image : images_) measure_sequential_reads(image);
    journal_.reset();
    unwrap_result(file_system_.remove_path(options_.directory));
  }

 private:
  Buffer get_content(uint64_t block, uint64_t version) const {
    if (block != kHotBlock) return generator_.get_block(version);
    Buffer content = Buffer::allocate_zeros(kWriteBytes);
    std::memcpy(content.data(), &version, sizeof(version));
    return content;
  }

  void open_journal() {
    journal_.reset();
    journal_ = unwrap_result(StreamJournal::open(file_system_, options_.directory, make_journal_cache(kCacheBytes)));
  }

  void open_cold_journal() {
    open_journal();
    evict_page_cache(options_.directory);
  }

  void write_block(uint64_t block) {
    versions_[block] = source_.get_last_gsn().index + 1;
    if (block == kHotBlock) hot_versions_.push_back(versions_[block]);
    source_.add_write(block / kBlocksPerVolume, block % kBlocksPerVolume * kWriteBytes,
                      get_content(block, versions_[block]));
    if (source_.get_pending_bytes() >= kMebibyte) batches_.push_back(source_.take_batch());
    if (batches_.size() == 16) commit_batches();
  }

  void commit_batches() {
    batches_.push_back(source_.take_batch());
    unwrap_result(journal_->append(std::exchange(batches_, {})));
    while (unwrap_result(journal_->run_maintenance(trim_point_, {}))) continue;
  }

  void record_image(std::string name) { images_.push_back({std::move(name), source_.get_last_gsn(), versions_}); }

  void build_journal() {
    open_journal();
    // The number of segments is that of an incompressible journal of written_bytes.
    journal_->set_segment_bytes(static_cast<uint64_t>(64.0 * kMebibyte * (1 - options_.compressible_fraction)));
    batches_.push_back(BatchSource::make_first_batch());
    for (uint64_t block = 0; block < kBlockCount; ++block) write_block(block);
    trim_point_ = source_.get_last_gsn();
    commit_batches();
    record_image("replica");

    const Stopwatch stopwatch;
    const uint64_t write_count = options_.written_bytes / kWriteBytes;
    for (uint64_t index = 1; index <= write_count; ++index) {
      write_block(choose_zipf_block(mix_bits(index), kBlockCount));
      while (hot_versions_.size() < index * kHotRewriteCount / write_count) write_block(kHotBlock);
      if (index == write_count / 100) record_image("old (1%)");
      if (index == write_count / 2) record_image("middle");
    }
    commit_batches();
    record_image("newest");
    fmt::print("built log_bytes={} record_count={} in {:.1f} s\n", journal_->get_usage().log_bytes,
               source_.get_last_gsn().index - trim_point_.index, stopwatch.get_wall_seconds());
  }

  void measure_open() {
    journal_.reset();
    evict_page_cache(options_.directory);
    const size_t heap_bytes = mallinfo2().uordblks;
    const Stopwatch stopwatch;
    open_journal();
    fmt::print("cold open: {:.3f} s, read_bytes={}, heap_bytes={}\n", stopwatch.get_wall_seconds(),
               stopwatch.get_disk_read_bytes(), mallinfo2().uordblks - heap_bytes);
  }

  void verify_block(uint64_t block, uint64_t version, ByteSpan bytes) const {
    if (std::ranges::equal(bytes, get_content(block, version).get_span())) return;
    unwrap_result<void>(make_error(ErrorCode::kInternal, "block={} differs from version={}", block, version));
  }

  double time_block_read(uint64_t block, Gsn at, uint64_t expected_version) {
    std::array<uint8_t, kWriteBytes> bytes;
    const Stopwatch stopwatch;
    unwrap_result(journal_->read(block / kBlocksPerVolume, at, block % kBlocksPerVolume * kWriteBytes, bytes));
    const double seconds = stopwatch.get_wall_seconds();
    verify_block(block, expected_version, bytes);
    return seconds;
  }

  static void print_latencies(std::string_view name, std::vector<double> seconds) {
    const double first_seconds = seconds.front();
    std::ranges::sort(seconds);
    fmt::print("cold random read, {}: first {:.2f} ms, p50 {:.2f} ms, p99 {:.2f} ms\n", name, first_seconds * 1e3,
               seconds[seconds.size() / 2] * 1e3, seconds[seconds.size() * 99 / 100] * 1e3);
  }

  void measure_random_reads(const Image& image) {
    open_cold_journal();
    std::vector<double> seconds;
    for (size_t index = 0; index < kRandomReadCount; ++index) {
      const uint64_t block = mix_bits(~index) % kBlockCount;
      seconds.push_back(time_block_read(block, image.gsn, image.versions[block]));
    }
    print_latencies(image.name, std::move(seconds));
  }

  void measure_hot_block_reads() {
    open_cold_journal();
    std::vector<double> seconds;
    for (size_t index = 0; index < kRandomReadCount; ++index) {
      const uint64_t version = hot_versions_[1 + mix_bits(index) % (hot_versions_.size() - 1)];
      seconds.push_back(time_block_read(kHotBlock, {1, version}, version));
    }
    print_latencies("hot block at random points", std::move(seconds));
  }

  // Reads the first two volumes, and returns MB/s.
  double time_sequential_read(const Image& image) {
    const Buffer buffer = Buffer::allocate(kSequentialReadBytes);
    double seconds = 0;
    for (uint64_t block = 0; block < 2 * kBlocksPerVolume; block += kSequentialReadBytes / kWriteBytes) {
      const Stopwatch stopwatch;
      unwrap_result(journal_->read(block / kBlocksPerVolume, image.gsn, block % kBlocksPerVolume * kWriteBytes,
                                   buffer.get_span()));
      seconds += stopwatch.get_wall_seconds();
      for (uint64_t index = 0; index < kSequentialReadBytes / kWriteBytes; ++index) {
        verify_block(block + index, image.versions[block + index],
                     buffer.get_span().subspan(index * kWriteBytes, kWriteBytes));
      }
    }
    return 2e-6 * kBlocksPerVolume * kWriteBytes / seconds;
  }

  void measure_sequential_reads(const Image& image) {
    open_cold_journal();
    const double cold_rate = time_sequential_read(image);
    const double cached_rate = time_sequential_read(image);
    const auto log_block_count =
        std::ranges::count_if(image.versions, [&](uint64_t version) { return version > trim_point_.index; });
    fmt::print("sequential read, {} ({}% from the log): cold {:.0f} MB/s, cached {:.0f} MB/s\n", image.name,
               100 * log_block_count / kBlockCount, cold_rate, cached_rate);
  }

  const ScaleOptions options_;
  PosixFileSystem file_system_;
  std::shared_ptr<StreamJournal> journal_;
  BatchSource source_;
  const BlockGenerator generator_;
  std::vector<Batch> batches_;
  Gsn trim_point_;
  std::vector<uint64_t> versions_ = std::vector<uint64_t>(kBlockCount);
  std::vector<uint64_t> hot_versions_;
  std::vector<Image> images_;
};

}  // namespace

void run_scale_benchmark(const ScaleOptions& options) { ScaleBenchmark(options).run(); }

void run_insert_benchmark(const std::string& directory) {
  constexpr uint64_t kRecordCount = 4'000'000;
  constexpr uint64_t kRecordBytes = 16;
  constexpr uint64_t kRecordsPerBatch = 64;
  PosixFileSystem file_system;
  unwrap_result(file_system.remove_path(directory));
  BatchSource source(Codec::kNone);
  std::vector<Batch> batches{BatchSource::make_first_batch()};
  const Buffer data = Buffer::allocate_zeros(kRecordBytes);
  for (uint64_t index = 1; index <= kRecordCount; ++index) {
    source.add_write(index % kVolumeCount, mix_bits(index) % kGibibyte * kWriteBytes, data);
    if (index % kRecordsPerBatch == 0) batches.push_back(source.take_batch());
  }
  const auto journal = unwrap_result(StreamJournal::open(file_system, directory, make_journal_cache(kCacheBytes)));
  journal->set_segment_bytes(kMebibyte);  // As many records as 64 MiB of half-compressible 8 KiB writes.
  const Stopwatch stopwatch;
  for (const Batch& batch : batches) {
    unwrap_result(journal->append({&batch, 1}));
    while (unwrap_result(journal->run_maintenance({}, {}))) continue;
  }
  fmt::print("{:.0f} records per CPU second, with indexing and merging\n", kRecordCount / stopwatch.get_cpu_seconds());
  unwrap_result(file_system.remove_path(directory));
}

}  // namespace tidemark::bench
