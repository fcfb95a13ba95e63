#include "load/statistics.h"

#include <algorithm>
#include <bit>

namespace tools {
namespace {

constexpr int kMantissaBits = 7;
constexpr size_t kBucketCount = size_t{64} << kMantissaBits;

size_t get_bucket_index(uint64_t value) {
  const int shift = std::max(0, static_cast<int>(std::bit_width(value)) - kMantissaBits - 1);
  return (static_cast<size_t>(shift) << kMantissaBits) + (value >> shift);
}

int64_t get_bucket_upper_bound(size_t index) {
  const size_t shift = std::max<size_t>(index >> kMantissaBits, 1) - 1;
  return static_cast<int64_t>(((index - (shift << kMantissaBits) + 1) << shift) - 1);
}

double convert_to_microseconds(int64_t nanoseconds) { return static_cast<double>(nanoseconds) / 1000; }

}  // namespace

LatencyHistogram::LatencyHistogram() : buckets_(kBucketCount) {}

void LatencyHistogram::record_latency(int64_t latency_ns) {
  ++buckets_[get_bucket_index(latency_ns)];
  ++count_;
  maximum_ns_ = std::max(maximum_ns_, latency_ns);
}

void LatencyHistogram::merge_from(const LatencyHistogram& other) {
  std::ranges::transform(buckets_, other.buckets_, buckets_.begin(), std::plus());
  count_ += other.count_;
  maximum_ns_ = std::max(maximum_ns_, other.maximum_ns_);
}

double LatencyHistogram::get_quantile_us(double quantile) const {
  const double rank = quantile * static_cast<double>(count_);
  size_t index = 0;
  for (uint64_t cumulative = buckets_[0]; static_cast<double>(cumulative) < rank;) cumulative += buckets_[++index];
  return convert_to_microseconds(std::min(get_bucket_upper_bound(index), maximum_ns_));
}

nlohmann::json LatencyHistogram::summarize_latency() const {
  return {{"count", count_},
          {"p50_us", get_quantile_us(0.5)},
          {"p99_us", get_quantile_us(0.99)},
          {"p999_us", get_quantile_us(0.999)},
          {"max_us", convert_to_microseconds(maximum_ns_)}};
}

void LoadStatistics::merge_from(const LoadStatistics& other) {
  writes.merge_from(other.writes);
  log_writes.merge_from(other.log_writes);
  reads.merge_from(other.reads);
  flushes.merge_from(other.flushes);
  measured_write_bytes += other.measured_write_bytes;
  acknowledged_writes += other.acknowledged_writes;
  indeterminate_writes += other.indeterminate_writes;
  unanswered_requests += other.unanswered_requests;
  error_replies += other.error_replies;
  skipped_operations += other.skipped_operations;
  corrupt_reads += other.corrupt_reads;
  stale_reads += other.stale_reads;
  disconnections += other.disconnections;
  seconds.resize(std::max(seconds.size(), other.seconds.size()));
  for (size_t index = 0; index < other.seconds.size(); ++index) {
    SecondStatistics& second = seconds[index];
    second.write_count += other.seconds[index].write_count;
    second.maximum_latency_ns = std::max(second.maximum_latency_ns, other.seconds[index].maximum_latency_ns);
  }
}

nlohmann::json LoadStatistics::summarize_run(double measured_seconds) const {
  nlohmann::json timeline = nlohmann::json::array();
  for (const SecondStatistics& second : seconds) {
    timeline.push_back(
        {{"writes", second.write_count}, {"max_us", convert_to_microseconds(second.maximum_latency_ns)}});
  }
  const auto get_rate = [&](uint64_t count) {
    return measured_seconds > 0 ? static_cast<double>(count) / measured_seconds : 0;
  };
  return {{"measured_seconds", measured_seconds},
          {"writes_per_second", get_rate(writes.get_count())},
          {"write_bytes_per_second", get_rate(measured_write_bytes)},
          {"reads_per_second", get_rate(reads.get_count())},
          {"write_latency", writes.summarize_latency()},
          {"log_write_latency", log_writes.summarize_latency()},
          {"read_latency", reads.summarize_latency()},
          {"flush_latency", flushes.summarize_latency()},
          {"acknowledged_writes", acknowledged_writes},
          {"indeterminate_writes", indeterminate_writes},
          {"unanswered_requests", unanswered_requests},
          {"error_replies", error_replies},
          {"skipped_operations", skipped_operations},
          {"corrupt_reads", corrupt_reads},
          {"stale_reads", stale_reads},
          {"disconnections", disconnections},
          {"timeline", timeline}};
}

}  // namespace tools
