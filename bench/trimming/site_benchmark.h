// Runs both sites in simulated time, with recovery disks of a limited speed, and measures the lag around one fault.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "base/units.h"

namespace tidemark::simulation {

// The defaults give each appliance about a hundredth of the data and the rates of the full-size job.
struct SiteOptions {
  uint64_t seed = 1;
  size_t host_count = 16;
  size_t appliance_count = 4;
  // One large group has a volume on each host. Each small group has one volume, and their rates follow Zipf's law.
  size_t small_group_count = 0;
  double small_group_share = 0.5;  // Of the rate.
  uint64_t journal_bytes = 120'000'000;
  uint64_t small_journal_bytes = 2'000'000;
  uint64_t volume_bytes = 6 * kMebibyte;
  uint64_t small_volume_bytes = kMebibyte;
  uint64_t write_bytes = 8 * kKibibyte;
  uint64_t buffer_bytes = 16 * kMebibyte;  // Of each host, as is the spill.
  uint64_t spill_bytes = kGibibyte;
  uint64_t bytes_per_second = 3'200'000;

  uint64_t disk_bytes_per_second = 7'000'000;
  uint64_t disk_capacity_bytes = 0;        // 0 is unlimited.
  uint64_t received_bytes_per_second = 0;  // Of each recovery appliance; 0 is unlimited.
  double last_appliance_share = 1;         // Scales that limit for the last appliance.
  int sync_latency_ms = 5;
  int etcd_latency_ms = 10;
  uint64_t bandwidth_limit_bytes = 0;  // Of the large group; 0 is none.

  std::string fault = "none";
  int fault_start_seconds = 60;
  int fault_seconds = 30;
  int duration_seconds = 240;
  bool is_verbose = false;
};

// Prints a timeline to standard error, and returns the summary.
nlohmann::json run_site_benchmark(const SiteOptions& options);

}  // namespace tidemark::simulation
