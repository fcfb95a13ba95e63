// One copy at steady state, with writes over whole volumes.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <fstream>
#include <thread>
#include <unordered_map>

#include "benchmarks.h"
#include "control/disk_reserve.h"
#include "coordinator/retention/kept_points.h"
#include "io/files/file_descriptor.h"
#include "io/files/posix_file_system.h"
#include "journal/stream_journal.h"
#include "operation_counter.h"
#include "support.h"

namespace tidemark::bench {
namespace {

constexpr uint64_t kWriteBytes = 8 * kKibibyte;
constexpr uint64_t kRecordOverheadBytes = 204;
constexpr uint64_t kWritesPerCommit = 64;
constexpr uint64_t kTrimsPerTurnover = 24;
constexpr uint64_t kReadBytes = kMebibyte;
constexpr uint64_t kSequentialReadBytes = 512 * kMebibyte;
constexpr size_t kRandomReadCount = 2000;
constexpr size_t kInPlaceQueueDepth = 64;
constexpr int kPhaseCount = 4;
constexpr Duration kRetention = 24h;

// Of the whole block device, so the figures need a device that nothing else uses. On tmpfs, those of the
// system calls of this process.
struct DeviceCounters {
  static DeviceCounters read(const std::string& path) {
    struct stat status{};
    stat(path.c_str(), &status);
    std::ifstream file(fmt::format("/sys/dev/block/{}:{}/stat", major(status.st_dev), minor(status.st_dev)));
    std::array<uint64_t, 7> fields{};
    if (!file) {
      return {read_io_counter("syscr") + read_io_counter("syscw"), read_io_counter("rchar"), read_io_counter("wchar")};
    }
    for (uint64_t& field : fields) file >> field;
    return {fields[0] + fields[4], fields[2] * 512, fields[6] * 512};
  }

  uint64_t request_count = 0;
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
};

struct TimeTotals {
  template <typename Function>
  void add_call(Function function) {
    const auto start_time = std::chrono::steady_clock::now();
    const std::clock_t start_clock = std::clock();
    function();
    cpu_seconds += static_cast<double>(std::clock() - start_clock) / CLOCKS_PER_SEC;
    wall_seconds += std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  }

  double wall_seconds = 0;
  double cpu_seconds = 0;
};

// The best case of a replica in place: each trim's distinct blocks, sorted, written with direct I/O at a deep queue. It
// reads no log, and stores no checksums and no pins.
class InPlaceReplica {
 public:
  InPlaceReplica(const std::string& path, uint64_t size_bytes)
      : descriptor_(open(path.c_str(), O_RDWR | O_CREAT | O_DIRECT | O_CLOEXEC, S_IRUSR | S_IWUSR)) {
    TIDEMARK_CHECK(ftruncate(descriptor_.get(), static_cast<off_t>(size_bytes)) == 0, "cannot create path={}", path);
  }

  void write_blocks(std::vector<uint64_t> blocks) {
    std::ranges::sort(blocks);
    std::vector<Extent> extents;
    for (const uint64_t block : blocks) {
      if (!extents.empty() && extents.back().get_end() > block * kWriteBytes) continue;
      if (extents.empty() || extents.back().get_end() != block * kWriteBytes || extents.back().length == kReadBytes) {
        extents.push_back({block * kWriteBytes, 0});
      }
      extents.back().length += kWriteBytes;
    }
    alignas(kWriteBytes) static std::array<uint8_t, kReadBytes> data;
    data.fill(1);
    std::atomic<size_t> next_index = 0;
    std::vector<std::jthread> threads(kInPlaceQueueDepth);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        for (size_t index = next_index++; index < extents.size(); index = next_index++) {
          const auto [offset, length] = extents[index];
          TIDEMARK_CHECK(pwrite(descriptor_.get(), data.data(), length, static_cast<off_t>(offset)) > 0, "offset={}",
                         offset);
        }
      });
    }
    threads.clear();
    fdatasync(descriptor_.get());
  }

 private:
  FileDescriptor descriptor_;
};

class SteadyBenchmark {
 public:
  explicit SteadyBenchmark(const SteadyOptions& options) : options_(options) {
    file_system_.set_observer([this](FileOperation operation, const std::string& path, uint64_t bytes) {
      operation_counter_.record_operation(operation, path, bytes);
      const bool reads_records =
          operation == FileOperation::kRead && (path.contains("/segment-") || path.contains("/data-"));
      if (reads_records || operation == FileOperation::kSync) std::this_thread::sleep_for(options_.latency_us * 1us);
    });
  }

  void run() {
    unwrap_result(file_system_.remove_path(options_.directory));
    journal_ = open_journal("/copy");
    journal_->set_segment_bytes(std::min(options_.journal_bytes / 32, 64 * kMebibyte));
    unwrap_result(journal_->append(std::array{BatchSource::make_first_batch()}));
    if (options_.is_in_place) replica_.emplace(options_.directory + "/replica", options_.volume_bytes);
    for (uint64_t block = 0; options_.is_prefilled && block < block_count_; ++block) write_block(block);
    for (int phase = 1; phase <= kPhaseCount; ++phase) measure_phase(phase);
    if (!replica_) {
      measure_reads();
      if (options_.measures_rebuild) measure_rebuild();
    }
    journal_.reset();
    unwrap_result(file_system_.remove_path(options_.directory));
  }

 private:
  std::shared_ptr<StreamJournal> open_journal(const std::string& name) {
    return unwrap_result(
        StreamJournal::open(file_system_, options_.directory + name, make_journal_cache(64 * kMebibyte)));
  }

  uint64_t choose_block(uint64_t number) const {
    return options_.distribution == "zipf" ? choose_zipf_block(mix_bits(number), block_count_)
                                           : mix_bits(number) % block_count_;
  }

  void write_block(uint64_t block) {
    const uint64_t version = versions_[block] = source_.get_last_gsn().index + 1;
    source_.add_write(0, block * kWriteBytes, generator_.get_block(version));
    untrimmed_blocks_.push_back(block);
    if (version % kWritesPerCommit == 0) {
      const Batch batch = source_.take_batch();
      if (!replica_) append_time_.add_call([&] { unwrap_result(journal_->append({&batch, 1})); });
    }
    if (version % writes_per_trim_ != 0) return;
    if (options_.has_cold_cache) evict_page_cache(options_.directory);
    trim_time_.add_call([&] { replica_ ? replica_->write_blocks(untrimmed_blocks_) : trim_journal(); });
    untrimmed_blocks_.clear();
  }

  void trim_journal() {
    const uint64_t last_index = source_.get_last_gsn().index;
    const Gsn trim_point{1, last_index - std::min(last_index, kTrimsPerTurnover * writes_per_trim_)};
    if (options_.thinned_bytes != 0) keep_point(trim_point);
    std::set<Gsn> pins;
    for (const coordinator::KeptPoint& kept : kept_points_) pins.insert(kept.point.gsn);
    do {
      report_space();
    } while (unwrap_result(journal_->run_maintenance(trim_point, pins)));
  }

  // Thins the points as a recovery coordinator does, for thinned_size and for the free space of docs/retention.md.
  void keep_point(Gsn gsn) {
    const JournalUsage usage = journal_->get_usage();
    const uint64_t required_bytes = get_pin_reserve_bytes(options_.disk_bytes) + usage.working_bytes +
                                    std::min(2 * usage.pin_bytes, options_.disk_bytes / 5 * 2);
    const uint64_t missing_bytes = required_bytes - std::min(required_bytes, available_bytes_ + usage.garbage_bytes);
    if (missing_bytes <= usage.pin_bytes / 4) {
      kept_points_.push_back({{gsn, to_wall_time(static_cast<int64_t>(gsn.index * 1'000'000 / options_.write_rate))}});
      coordinator::apply_schedule(kept_points_, kRetention);
    }
    const uint64_t excess_bytes =
        std::max(missing_bytes, usage.pin_bytes - std::min(usage.pin_bytes, options_.thinned_bytes));
    if (excess_bytes == 0) return;
    std::map<Gsn, uint64_t> exclusive_bytes;
    for (const PinUsage& pin : journal_->list_pin_usage()) exclusive_bytes[pin.pin] = pin.exclusive_bytes;
    coordinator::drop_nearest_points(kept_points_, exclusive_bytes, excess_bytes, kRetention);
  }

  void report_space() {
    uint64_t used_bytes = 0;
    for (const auto& entry : std::filesystem::directory_iterator(options_.directory + "/copy")) {
      used_bytes += entry.file_size();
    }
    peak_used_bytes_ = std::max(peak_used_bytes_, used_bytes);
    available_bytes_ = options_.disk_bytes - std::min(options_.disk_bytes, used_bytes);
    journal_->set_available_bytes(available_bytes_);
    // As in an appliance, the log may grow by a quarter while trimming waits.
    const uint64_t reserved_bytes = get_pin_reserve_bytes(options_.disk_bytes) + options_.journal_bytes / 4;
    journal_->set_spare_bytes(available_bytes_ - std::min(available_bytes_, reserved_bytes));
  }

  void measure_phase(int phase) {
    const uint64_t write_count = round_up(options_.written_bytes / kWriteBytes / kPhaseCount, writes_per_trim_);
    append_time_ = trim_time_ = {};
    peak_used_bytes_ = 0;
    const DeviceCounters before = DeviceCounters::read(options_.directory);
    for (uint64_t count = 0; count < write_count; ++count) write_block(choose_block(source_.get_last_gsn().index));
    const DeviceCounters after = DeviceCounters::read(options_.directory);
    const JournalUsage usage = journal_->get_usage();
    const auto writes = static_cast<double>(write_count);
    fmt::print(
        "phase {}: per write: append {:.1f} us (CPU {:.1f}), maintenance {:.1f} us (CPU {:.1f}), {:.3f} requests; per "
        "host byte: written {:.2f}, read {:.2f}; replica {:.2f} per distinct byte, pins {} MB, peak {} MB\n",
        phase, 1e6 * append_time_.wall_seconds / writes, 1e6 * append_time_.cpu_seconds / writes,
        1e6 * trim_time_.wall_seconds / writes, 1e6 * trim_time_.cpu_seconds / writes,
        (after.request_count - before.request_count) / writes,
        (after.written_bytes - before.written_bytes) / writes / kWriteBytes,
        (after.read_bytes - before.read_bytes) / writes / kWriteBytes,
        static_cast<double>(usage.replica_bytes) / (versions_.size() * kWriteBytes), usage.pin_bytes / 1'000'000,
        peak_used_bytes_ / 1'000'000);
    operation_counter_.print_and_reset(write_count * kWriteBytes);
  }

  // Returns the seconds that the read of the newest image took.
  double read_and_verify(uint64_t first_block, MutableByteSpan bytes) {
    TimeTotals time;
    time.add_call([&] { unwrap_result(journal_->read(0, kMaximumGsn, first_block * kWriteBytes, bytes)); });
    for (uint64_t index = 0; index < bytes.size() / kWriteBytes; ++index) {
      const auto version = versions_.find(first_block + index);
      const Buffer expected =
          version == versions_.end() ? Buffer::allocate_zeros(kWriteBytes) : generator_.get_block(version->second);
      TIDEMARK_CHECK(std::ranges::equal(bytes.subspan(index * kWriteBytes, kWriteBytes), expected.get_span()),
                     "block={} is wrong", first_block + index);
    }
    return time.wall_seconds;
  }

  void measure_reads() {
    evict_page_cache(options_.directory);
    const Buffer buffer = Buffer::allocate(kReadBytes);
    std::vector<double> latencies;
    latencies.reserve(kRandomReadCount);
    for (size_t index = 0; index < kRandomReadCount; ++index) {
      latencies.push_back(read_and_verify(choose_block(mix_bits(index) % source_.get_last_gsn().index),
                                          buffer.get_span().first(kWriteBytes)));
    }
    std::ranges::sort(latencies);
    evict_page_cache(options_.directory);
    double seconds = 0;
    for (uint64_t offset = 0; offset < kSequentialReadBytes; offset += kReadBytes) {
      seconds += read_and_verify(offset / kWriteBytes, buffer.get_span());
    }
    fmt::print("cold reads of the newest image: random p50 {:.2f} ms, p99 {:.2f} ms; sequential {:.0f} MB/s\n",
               1e3 * latencies[kRandomReadCount / 2], 1e3 * latencies[kRandomReadCount * 99 / 100],
               1e-6 * kSequentialReadBytes / seconds);
  }

  void measure_rebuild() {
    evict_page_cache(options_.directory);
    const auto reader = unwrap_result(journal_->open_snapshot());
    const auto writer = unwrap_result(SnapshotWriter::create(file_system_, options_.directory + "/rebuilt"));
    TimeTotals read_time;
    TimeTotals write_time;
    uint64_t sent_bytes = 0;
    for (SnapshotReader::Chunk chunk; chunk.progress == SnapshotReader::Progress::kUnfinished;) {
      read_time.add_call([&] { chunk = unwrap_result(reader->read_chunk()); });
      write_time.add_call([&] { unwrap_result(writer->write_chunk(chunk.bytes)); });
      sent_bytes += chunk.bytes.size();
    }
    write_time.add_call([&] { unwrap_result(writer->finish()); });
    fmt::print("rebuild: {} MB, read in {:.1f} s, written in {:.1f} s\n", sent_bytes / 1'000'000,
               read_time.wall_seconds, write_time.wall_seconds);
  }

  const SteadyOptions options_;
  const uint64_t block_count_ = options_.volume_bytes / kWriteBytes;
  const uint64_t stored_write_bytes_ =
      static_cast<uint64_t>(kWriteBytes * (1 - options_.compressible_fraction)) + kRecordOverheadBytes;
  const uint64_t writes_per_trim_ =
      round_up(options_.journal_bytes / stored_write_bytes_ / kTrimsPerTurnover, kWritesPerCommit);
  const BlockGenerator generator_{kWriteBytes, options_.compressible_fraction};
  OperationCounter operation_counter_;
  PosixFileSystem disk_;
  ObservedFileSystem file_system_{disk_};
  std::shared_ptr<StreamJournal> journal_;
  std::optional<InPlaceReplica> replica_;
  BatchSource source_{Codec::kLz4};
  std::unordered_map<uint64_t, uint64_t> versions_;  // By block.
  std::vector<uint64_t> untrimmed_blocks_;
  std::vector<coordinator::KeptPoint> kept_points_;
  uint64_t available_bytes_ = options_.disk_bytes;
  uint64_t peak_used_bytes_ = 0;
  TimeTotals append_time_;
  TimeTotals trim_time_;
};

}  // namespace

void run_steady_benchmark(const SteadyOptions& options) { SteadyBenchmark(options).run(); }

}  // namespace tidemark::bench
