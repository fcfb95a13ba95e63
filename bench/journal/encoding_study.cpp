#include <sys/mman.h>

#include <cstring>

#include "base/checksum.h"
#include "benchmarks.h"
#include "io/files/posix_file_system.h"
#include "journal/frames/format.h"
#include "journal/index/index_entry.h"
#include "journal/log/delta_codec.h"
#include "journal/stream_journal.h"
#include "shipping.h"
#include "support.h"
#include "trace.h"

namespace tidemark::bench {
namespace {

using journal::kBlockBytes;

constexpr uint64_t kRecordOverheadBytes = sizeof(RecordHeader) + sizeof(journal::IndexEntry);

// The current content of the captured volumes.
class VolumeImages {
 public:
  VolumeImages()
      : bytes_(static_cast<uint8_t*>(
            mmap(nullptr, kTotalBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0))) {
    TIDEMARK_CHECK(bytes_ != MAP_FAILED, "cannot map size_bytes={}", kTotalBytes);
  }
  VolumeImages(const VolumeImages&) = delete;
  ~VolumeImages() { munmap(bytes_, kTotalBytes); }

  MutableByteSpan get_bytes(VolumeId volume_id, Extent extent) const {
    return {bytes_ + volume_id * kTraceVolumeBytes + extent.offset, extent.length};
  }
  void apply_write(const TraceWrite& write) const {
    std::ranges::copy(write.data.get_span(), get_bytes(write.volume_id, {write.offset, write.data.size()}).begin());
  }

 private:
  static constexpr uint64_t kTotalBytes = kTraceVolumeCount * kTraceVolumeBytes;
  uint8_t* bytes_;
};

size_t measure_compressed(Codec codec, ByteSpan data) {
  journal::EncodedRecord record;
  record.compress_data(data, codec);
  return record.stored_bytes.size();
}

size_t measure_xor(Codec codec, ByteSpan before, ByteSpan after) {
  std::vector<uint8_t> difference(after.size());
  std::ranges::transform(before, after, difference.begin(), std::bit_xor<uint8_t>());
  return measure_compressed(codec, difference);
}

size_t measure_changed_blocks(Codec codec, ByteSpan before, ByteSpan after) {
  std::vector<uint8_t> changed;
  for (const Extent part : journal::split_extent({0, after.size()}, kBlockBytes)) {
    const ByteSpan block = after.subspan(part.offset, part.length);
    const bool is_unchanged = std::ranges::equal(block, before.subspan(part.offset, part.length));
    if (!is_unchanged && !is_all_zeros(block)) changed.insert(changed.end(), block.begin(), block.end());
  }
  return changed.empty() ? 0 : measure_compressed(codec, changed);
}

struct Candidate {
  std::string name;
  std::function<size_t(ByteSpan before, ByteSpan after)> measure;
  std::array<uint64_t, kTraceVolumeCount> stored_bytes{};
  double seconds = 0;
};

std::vector<Candidate> list_candidates() {
  std::vector<Candidate> candidates;
  for (const Codec codec : {Codec::kLz4, Codec::kZstd}) {
    const std::string name = codec == Codec::kLz4 ? "LZ4" : "zstd";
    candidates.push_back(
        {name + " before-image", [=](ByteSpan before, ByteSpan) { return measure_compressed(codec, before); }});
    candidates.push_back(
        {name + " new data", [=](ByteSpan, ByteSpan after) { return measure_compressed(codec, after); }});
    candidates.push_back({name + " without zero and unchanged blocks", std::bind_front(measure_changed_blocks, codec)});
    candidates.push_back({name + " XOR", std::bind_front(measure_xor, codec)});
    candidates.push_back({name + " smaller of XOR and new data", [=](ByteSpan before, ByteSpan after) {
                            return std::min(measure_xor(codec, before, after), measure_compressed(codec, after));
                          }});
  }
  candidates.push_back({"zstd changed ranges or new data", [](ByteSpan before, ByteSpan after) {
                          const std::optional<Buffer> delta = journal::encode_delta(before, after);
                          return delta ? delta->size() : measure_compressed(Codec::kZstd, after);
                        }});
  return candidates;
}

// Reads the volumes at the head in 1 MiB requests, skipping holes, and returns MB/s.
double verify_images(StreamJournal& journal, const VolumeImages& images) {
  const Buffer buffer = Buffer::allocate(kMebibyte);
  double seconds = 0;
  uint64_t total_bytes = 0;
  for (VolumeId volume_id = 0; volume_id < kTraceVolumeCount; ++volume_id) {
    for (const Extent part : journal::split_extent({0, kTraceVolumeBytes}, kMebibyte)) {
      const Stopwatch stopwatch;
      unwrap_result(journal.read(volume_id, kMaximumGsn, part.offset, buffer.get_span()));
      const double read_seconds = stopwatch.get_wall_seconds();
      if (std::memcmp(buffer.data(), images.get_bytes(volume_id, part).data(), part.length) != 0) {
        unwrap_result<void>(
            make_error(ErrorCode::kInternal, "volume_id={} differs at offset={}", volume_id, part.offset));
      }
      if (is_all_zeros(buffer.get_span())) continue;
      seconds += read_seconds;
      total_bytes += part.length;
    }
  }
  return static_cast<double>(total_bytes) * 1e-6 / seconds;
}

}  // namespace

void run_encoding_study(const std::string& capture_directory) {
  const VolumeImages images;
  std::vector<Candidate> candidates = list_candidates();
  std::array<double, kTraceVolumeCount> written_bytes{};
  read_trace(capture_directory, [&](const TraceWrite& write) {
    for (const Extent part :
         journal::split_extent({0, write.is_warmup ? 0 : write.data.size()}, kMaximumRecordDataBytes)) {
      const ByteSpan before = images.get_bytes(write.volume_id, {write.offset + part.offset, part.length});
      written_bytes[write.volume_id] += static_cast<double>(part.length);
      for (Candidate& candidate : candidates) {
        const auto start_time = std::chrono::steady_clock::now();
        candidate.stored_bytes[write.volume_id] +=
            kRecordOverheadBytes + candidate.measure(before, write.data.get_span().subspan(part.offset, part.length));
        candidate.seconds += std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
      }
    }
    images.apply_write(write);
  });
  const double total_bytes = written_bytes[0] + written_bytes[1];
  fmt::print("written: data {:.0f} MB, WAL {:.0f} MB\n", written_bytes[0] * 1e-6, written_bytes[1] * 1e-6);
  fmt::print("| Encoding | Data | WAL | Total | MB/s |\n|---|---|---|---|---|\n");
  for (const Candidate& candidate : candidates) {
    const auto [data_bytes, wal_bytes] = candidate.stored_bytes;
    fmt::print("| {} | {:.3f} | {:.3f} | {:.3f} | {:.0f} |\n", candidate.name, data_bytes / written_bytes[0],
               wal_bytes / written_bytes[1], (data_bytes + wal_bytes) / total_bytes,
               total_bytes * 1e-6 / candidate.seconds);
  }
}

void run_replay_benchmark(const ReplayOptions& options) {
  PosixFileSystem file_system;
  unwrap_result(file_system.remove_path(options.directory));
  const auto journal =
      unwrap_result(StreamJournal::open(file_system, options.directory, make_journal_cache(64 * kMebibyte)));
  unwrap_result(journal->append(std::array{BatchSource::make_first_batch()}));
  const auto run_maintenance = [&](Gsn trim_point) {
    const Stopwatch stopwatch;
    while (unwrap_result(journal->run_maintenance(trim_point, {}))) continue;
    return stopwatch.get_cpu_seconds();
  };
  const VolumeImages images;
  BatchSource source(options.uses_zstd ? Codec::kZstd : Codec::kLz4);
  Gsn trim_point;
  double written_bytes = 0;
  double maintenance_seconds = 0;
  FileShipper shipper(file_system, options.directory);
  std::vector<Batch> batches;
  uint64_t pending_bytes = 0;
  const auto commit_batches = [&] {
    unwrap_result(journal->append(std::exchange(batches, {})));
    pending_bytes = 0;
    shipper.skip_appended_segments();
    const double cpu_seconds = run_maintenance(trim_point);
    if (written_bytes != 0) shipper.ship_new_files();
    return cpu_seconds;
  };
  // Each write is a batch. The warm-up is trimmed, so that the log holds the measured writes only.
  read_trace(options.capture_directory, [&](const TraceWrite& write) {
    if (!write.is_warmup && trim_point.is_zero()) {
      trim_point = source.get_last_gsn();
      commit_batches();
    }
    images.apply_write(write);
    source.add_write(write.volume_id, write.offset, write.data);
    batches.push_back(source.take_batch());
    pending_bytes += write.data.size();
    if (write.is_warmup) {
      if (pending_bytes >= 64 * kMebibyte) unwrap_result(journal->append(std::exchange(batches, {})));
      if (batches.empty()) pending_bytes = 0;
      return;
    }
    written_bytes += static_cast<double>(write.data.size());
    if (pending_bytes >= 16 * kMebibyte) maintenance_seconds += commit_batches();
  });
  maintenance_seconds += commit_batches();
  fmt::print("{:.3f} journal bytes per written byte; maintenance {:.0f} MB per CPU second\n",
             static_cast<double>(journal->get_usage().log_bytes) / written_bytes,
             written_bytes * 1e-6 / maintenance_seconds);
  shipper.print_costs(maintenance_seconds);
  fmt::print("sequential read of the newest image: {:.0f} MB/s\n", verify_images(*journal, images));
  const Stopwatch trim_stopwatch;
  const double trim_cpu_seconds = run_maintenance(source.get_last_gsn());
  fmt::print("trimming: {:.0f} MB/s, {:.0f} MB per CPU second, replica_bytes={}\n",
             written_bytes * 1e-6 / trim_stopwatch.get_wall_seconds(), written_bytes * 1e-6 / trim_cpu_seconds,
             journal->get_usage().replica_bytes);
  fmt::print("sequential read of the replica: {:.0f} MB/s\n", verify_images(*journal, images));
  unwrap_result(file_system.remove_path(options.directory));
}

}  // namespace tidemark::bench
