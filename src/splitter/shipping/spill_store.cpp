#include "splitter/shipping/spill_store.h"

#include "base/log.h"
#include "base/units.h"
#include "io/execution/ticks.h"

namespace tidemark::splitter {
namespace {

constexpr uint64_t kReserveDivisor = 20;
constexpr uint64_t kMaximumReserveBytes = 10 * kGibibyte;
constexpr Duration kSpillMeasurementInterval = 1s;
constexpr Duration kRateTimeConstant = 5s;
constexpr Duration kSpillStoreRetryDelay = 1s;
// A failure is reported for this long after the next attempt became possible.
constexpr Duration kFailureReportPeriod = 10s;

Result<DiskSpace> get_directory_space(FileSystem& file_system, const std::string& directory) {
  const Result<DiskSpace> space = file_system.get_disk_space(directory);
  if (!has_error_code(space, ErrorCode::kNotFound)) return space;
  RETURN_IF_ERROR(file_system.create_directories(directory));
  return file_system.get_disk_space(directory);
}

}  // namespace

uint64_t get_spill_reserve_bytes(const DiskSpace& space) {
  return std::min(space.total_bytes / kReserveDivisor, kMaximumReserveBytes);
}

// The deletion also discards the pages that the kernel has not written yet. The next process repeats a failed one.
SpillStore::Segment::~Segment() {
  if (is_persistent) return;
  store_.jobs_.submit_job([file_system = &store_.runtime_.get_file_system(),
                           path = get_path()] { std::ignore = file_system->remove_path(path); },
                          [used_bytes = store_.used_bytes_, size_bytes = size_bytes_] { *used_bytes -= size_bytes; });
}

Extent SpillStore::Segment::allocate_extent(uint64_t length) {
  *store_.used_bytes_ += length;
  return {std::exchange(size_bytes_, size_bytes_ + length), length};
}

SpillStore::SpillStore(Runtime& runtime, const std::string& data_directory, std::optional<uint64_t> configured_bytes)
    : runtime_(runtime),
      directory_(data_directory + "/spill"),
      segment_suffix_(fmt::format("-{:016x}.batches", runtime.generate_random())),
      configured_bytes_(configured_bytes) {
  if (is_enabled()) tasks_.spawn(measure_space());
  tasks_.spawn(measure_write_rate());
}

uint64_t SpillStore::get_capacity_bytes() const {
  const uint64_t usable_bytes = space_.available_bytes + measured_used_bytes_;
  return std::min(configured_bytes_.value_or(usable_bytes / 2),
                  usable_bytes - std::min(usable_bytes, get_spill_reserve_bytes(space_)));
}

uint64_t SpillStore::get_free_bytes() const {
  if (runtime_.get_monotonic_time() < next_attempt_time_) return 0;
  return std::max(get_capacity_bytes(), *used_bytes_) - *used_bytes_;
}

uint64_t SpillStore::estimate_encoded_bytes(uint64_t charged_bytes) const {
  if (charged_bytes_per_second_ <= bytes_per_second_) return charged_bytes;
  return static_cast<uint64_t>(static_cast<double>(charged_bytes) * bytes_per_second_ / charged_bytes_per_second_);
}

std::string SpillStore::describe_problem() const {
  if (runtime_.get_monotonic_time() < next_attempt_time_ + kFailureReportPeriod) return last_error_;
  if (space_.available_bytes >= get_spill_reserve_bytes(space_)) return "";
  return fmt::format("directory={} has less free space than the reserve of {}", directory_,
                     format_size(get_spill_reserve_bytes(space_)));
}

void SpillStore::note_failure(const Error& error) {
  if (describe_problem().empty()) spdlog::warn("spill_failed directory={} error={}", directory_, error.message);
  next_attempt_time_ = runtime_.get_monotonic_time() + kSpillStoreRetryDelay;
  last_error_ = error.message;
}

std::shared_ptr<SpillStore::Segment> SpillStore::create_segment(uint64_t stream_id) {
  return std::make_shared<Segment>(*this, fmt::format("{:016x}-{}{}", stream_id, ++segment_count_, segment_suffix_));
}

Task<> SpillStore::measure_space() {
  while (true) {
    const uint64_t used_bytes = *used_bytes_;
    auto job = [directory = directory_](FileSystem& file_system) {
      return get_directory_space(file_system, directory);
    };
    const Result<DiskSpace> space = co_await run_file_job(nullptr, std::move(job));
    if (space) {
      space_ = *space;
      measured_used_bytes_ = std::min(used_bytes, *used_bytes_);
    } else {
      note_failure(space.error());
    }
    space_measured_.notify_all();
    co_await sleep_until_tick(runtime_, kSpillMeasurementInterval);
  }
}

Task<> SpillStore::measure_write_rate() {
  while (true) {
    const MonotonicTime start_time = runtime_.get_monotonic_time();
    co_await sleep_until_tick(runtime_, kSpillMeasurementInterval);
    const double elapsed_seconds = to_seconds(runtime_.get_monotonic_time() - start_time);
    const double sample = static_cast<double>(std::exchange(period_bytes_, 0)) / elapsed_seconds;
    const double weight = bytes_per_second_ < 1 ? 1 : std::min(elapsed_seconds / to_seconds(kRateTimeConstant), 1.0);
    bytes_per_second_ += weight * (sample - bytes_per_second_);
    const double charged_sample = static_cast<double>(std::exchange(period_charged_bytes_, 0)) / elapsed_seconds;
    charged_bytes_per_second_ += weight * (charged_sample - charged_bytes_per_second_);
  }
}

}  // namespace tidemark::splitter
