#include "support.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <cmath>
#include <cstring>
#include <ctime>
#include <filesystem>
#include <fstream>

#include "protocol/compression.h"
#include "protocol/stream_summary.h"

namespace tidemark::bench {
namespace {

constexpr uint64_t kSectorBytes = 512;
constexpr uint64_t kPoolBytes = 16 * kMebibyte;

double read_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }
uint64_t read_disk_read_bytes() { return read_io_counter("read_bytes"); }
uint64_t read_disk_written_bytes() { return read_io_counter("write_bytes"); }

}  // namespace

uint64_t read_io_counter(const std::string& name) {
  std::ifstream file("/proc/self/io");
  for (std::string word; file >> word;) {
    uint64_t value = 0;
    if (word == name + ":" && file >> value) return value;
  }
  return unwrap_result<uint64_t>(make_error(ErrorCode::kNotFound, "/proc/self/io has no field name={}", name));
}

Stopwatch::Stopwatch()
    : start_cpu_seconds_(read_cpu_seconds()),
      start_read_bytes_(read_disk_read_bytes()),
      start_written_bytes_(read_disk_written_bytes()) {
  start_time_ = std::chrono::steady_clock::now();
}

double Stopwatch::get_wall_seconds() const {
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time_).count();
}
double Stopwatch::get_cpu_seconds() const { return read_cpu_seconds() - start_cpu_seconds_; }
uint64_t Stopwatch::get_disk_read_bytes() const { return read_disk_read_bytes() - start_read_bytes_; }
uint64_t Stopwatch::get_disk_written_bytes() const { return read_disk_written_bytes() - start_written_bytes_; }

void evict_page_cache(const std::string& directory) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    const int descriptor = entry.is_regular_file() ? open(entry.path().c_str(), O_RDONLY | O_CLOEXEC) : -1;
    if (descriptor < 0) continue;
    fdatasync(descriptor);
    posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
    close(descriptor);
  }
}

Batch BatchSource::make_first_batch() { return make_epoch_batch(1, 1); }

void BatchSource::add_write(VolumeId volume_id, uint64_t offset, const Buffer& data) {
  ++last_index_;
  builder_.add_write({get_last_gsn(), to_wall_time(static_cast<int64_t>(last_index_))}, volume_id, offset, data);
}

Batch BatchSource::take_batch() {
  const BatchHeader header{.stream_id = 1, .epoch = 1, .sequence = ++last_sequence_, .term = 1, .term_id = 1};
  return compress_batch(std::exchange(builder_, {}).build(header), codec_);
}

BlockGenerator::BlockGenerator(uint64_t block_bytes, double compressible_fraction)
    : block_bytes_(block_bytes), pool_(Buffer::allocate_zeros(kPoolBytes + block_bytes)) {
  for (size_t index = 0; index < pool_.size(); ++index) {
    if (static_cast<double>(index % kSectorBytes) >= kSectorBytes * compressible_fraction)
      pool_.data()[index] = mix_bits(index);
  }
}

Buffer BlockGenerator::get_block(uint64_t number) const {
  return pool_.get_slice(mix_bits(number) % kPoolBytes, block_bytes_);
}

uint64_t mix_bits(uint64_t value) { return XXH3_64bits(&value, sizeof(value)); }

uint64_t choose_zipf_block(uint64_t random_bits, uint64_t block_count) {
  const double fraction = static_cast<double>(random_bits >> 11) * 0x1p-53;
  return mix_bits(static_cast<uint64_t>(std::pow(static_cast<double>(block_count), fraction))) % block_count;
}

}  // namespace tidemark::bench
