// The output of capture-postgres as one day of writes, with the coordinator's schedule of kept points.
#include <xxhash.h>

#include <deque>
#include <unordered_map>

#include "benchmarks.h"
#include "coordinator/retention/kept_points.h"
#include "io/files/posix_file_system.h"
#include "journal/stream_journal.h"
#include "protocol/compression.h"
#include "support.h"
#include "trace.h"

namespace tidemark::bench {
namespace {

constexpr uint64_t kBlockBytes = 4096;
constexpr int64_t kTurnoverCount = 100;
constexpr Duration kRetention = 24h;
constexpr uint64_t kVerifiedVersionStride = 16;

struct BlockVersion {
  uint64_t index = 0;  // Of its GSN.
  uint64_t hash = 0;
  uint64_t compressed_bytes = 0;
};

class ThinningBenchmark {
 public:
  explicit ThinningBenchmark(const ReplayOptions& options) : options_(options) {}

  void run() {
    read_trace(options_.capture_directory,
               [&](const TraceWrite& write) { day_bytes_ += write.is_warmup ? 0 : write.data.size(); });
    unwrap_result(file_system_.remove_path(options_.directory));
    journal_ = unwrap_result(StreamJournal::open(file_system_, options_.directory, make_journal_cache(64 * kMebibyte)));
    journal_->set_segment_bytes(day_bytes_ / kTurnoverCount / 32);
    unwrap_result(journal_->append(std::array{BatchSource::make_first_batch()}));
    read_trace(options_.capture_directory, [&](const TraceWrite& write) { append_write(write); });
    commit_batch();
    trim_journal(source_.get_last_gsn());

    const auto [minimum_bytes, image_bytes] = verify_and_compute_minimum();
    fmt::print(
        "{} MB written in the day; {} kept points over {:.1f} h; minimum {} MB, of which the newest image is {} MB\n",
        day_bytes_ / 1'000'000, kept_points_.size(),
        to_seconds(kept_points_.back().point.time - kept_points_.front().point.time) / 3600, minimum_bytes / 1'000'000,
        image_bytes / 1'000'000);
    for (const uint64_t available_bytes : {UINT64_MAX, minimum_bytes / 4}) {
      journal_->set_available_bytes(available_bytes);
      trim_journal(source_.get_last_gsn());
      const JournalUsage usage = journal_->get_usage();
      fmt::print("with {} free space: replica {} MB, pins {} MB, together {:.2f} times the minimum\n",
                 available_bytes == UINT64_MAX ? "ample" : "little", usage.replica_bytes / 1'000'000,
                 usage.pin_bytes / 1'000'000,
                 static_cast<double>(usage.replica_bytes + usage.pin_bytes) / minimum_bytes);
    }
    verify_and_compute_minimum();
    unwrap_result(file_system_.remove_path(options_.directory));
  }

 private:
  void append_write(const TraceWrite& write) {
    source_.add_write(write.volume_id, write.offset, write.data);
    std::array<uint8_t, kBlockBytes> compressed;
    const Extent extent{write.offset, write.data.size()};
    for (uint64_t offset = round_down(extent.offset, kBlockBytes); offset < extent.get_end(); offset += kBlockBytes) {
      BlockVersion& version = versions_[offset + write.volume_id].emplace_back(source_.get_last_gsn().index);
      // The few partial writes of ext4 count as empty, and are not verified.
      if (offset < extent.offset || offset + kBlockBytes > extent.get_end()) continue;
      const ByteSpan block = write.data.get_span().subspan(offset - extent.offset, kBlockBytes);
      const size_t size = compress_bytes(Codec::kLz4, block, compressed);
      version.hash = XXH3_64bits(block.data(), block.size());
      version.compressed_bytes = size == 0 ? kBlockBytes : size;
    }
    if (!write.is_warmup) written_bytes_ += write.data.size();
    const WallTime time(std::chrono::seconds(kRetention / 1s * written_bytes_ / day_bytes_));
    if (!candidates_.empty() && candidates_.back().time == time) candidates_.pop_back();
    candidates_.push_back({source_.get_last_gsn(), time});
    if (source_.get_pending_bytes() < kMebibyte) return;
    commit_batch();
    const auto retained = std::ranges::lower_bound(candidates_, time - kRetention / kTurnoverCount, {}, &Point::time);
    trim_journal(retained->gsn);
  }

  void commit_batch() { unwrap_result(journal_->append(std::array{source_.take_batch()})); }

  void trim_journal(Gsn trim_point) {
    for (; candidates_.front().gsn < trim_point; candidates_.pop_front()) kept_points_.push_back({candidates_.front()});
    coordinator::apply_schedule(kept_points_, kRetention);
    pins_.clear();
    for (const coordinator::KeptPoint& kept : kept_points_) pins_.insert(kept.point.gsn);
    while (unwrap_result(journal_->run_maintenance(trim_point, pins_))) continue;
  }

  // The minimum has each block version that a kept point or the newest image needs once, compressed with LZ4.
  std::pair<uint64_t, uint64_t> verify_and_compute_minimum() {
    uint64_t minimum_bytes = 0;
    uint64_t image_bytes = 0;
    std::array<uint8_t, kBlockBytes> block;
    for (const auto& [key, versions] : versions_) {
      image_bytes += versions.back().compressed_bytes;
      for (size_t index = 0; index < versions.size(); ++index) {
        const auto pin = pins_.lower_bound({1, versions[index].index});
        const Gsn at = pin == pins_.end() ? kMaximumGsn : *pin;
        if (index + 1 < versions.size() && versions[index + 1].index <= at.index) continue;
        minimum_bytes += versions[index].compressed_bytes;
        if (versions[index].hash == 0 || mix_bits(key + index) % kVerifiedVersionStride != 0) continue;
        unwrap_result(journal_->read(key % kBlockBytes, at, round_down(key, kBlockBytes), block));
        TIDEMARK_CHECK(XXH3_64bits(block.data(), block.size()) == versions[index].hash, "key={} is wrong at gsn={}",
                       key, at);
      }
    }
    return {minimum_bytes, image_bytes};
  }

  const ReplayOptions options_;
  PosixFileSystem file_system_;
  std::shared_ptr<StreamJournal> journal_;
  BatchSource source_{Codec::kLz4};
  uint64_t day_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  std::deque<Point> candidates_;
  std::vector<coordinator::KeptPoint> kept_points_;
  std::set<Gsn> pins_;
  std::unordered_map<uint64_t, std::vector<BlockVersion>> versions_;  // By the block's offset plus its volume.
};

}  // namespace

void run_thinning_benchmark(const ReplayOptions& options) { ThinningBenchmark(options).run(); }

}  // namespace tidemark::bench
