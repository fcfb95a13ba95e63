#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <vector>

namespace tools {

// A log-linear histogram with a relative error below 1%.
class LatencyHistogram {
 public:
  LatencyHistogram();

  void record_latency(int64_t latency_ns);
  void merge_from(const LatencyHistogram& other);
  uint64_t get_count() const { return count_; }

  // The count, and percentiles and the maximum in microseconds.
  nlohmann::json summarize_latency() const;

 private:
  double get_quantile_us(double quantile) const;

  std::vector<uint64_t> buckets_;
  uint64_t count_ = 0;
  int64_t maximum_ns_ = 0;
};

// The writes acknowledged during one second of the run.
struct SecondStatistics {
  uint64_t write_count = 0;
  int64_t maximum_latency_ns = 0;
};

// The histograms and measured_write_bytes omit operations scheduled during the warm-up.
struct LoadStatistics {
  LatencyHistogram writes;  // Includes the log writes, and trim and write-zeroes requests.
  LatencyHistogram log_writes;
  LatencyHistogram reads;
  LatencyHistogram flushes;
  uint64_t measured_write_bytes = 0;
  uint64_t acknowledged_writes = 0;
  uint64_t indeterminate_writes = 0;  // Issued, and never answered.
  uint64_t unanswered_requests = 0;   // Outstanding on an open connection after the drain timeout.
  uint64_t error_replies = 0;
  uint64_t skipped_operations = 0;  // Never issued: no connection, a full backlog, or the end of the run.
  uint64_t corrupt_reads = 0;
  uint64_t stale_reads = 0;
  uint64_t disconnections = 0;
  std::vector<SecondStatistics> seconds;

  void merge_from(const LoadStatistics& other);
  nlohmann::json summarize_run(double measured_seconds) const;
};

}  // namespace tools
