#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/content.h"
#include "common/working_set.h"

namespace tools {

struct WriteSize {
  uint32_t bytes = 0;
  double weight = 1;
};

// A part of the open-loop schedule.
struct Phase {
  double seconds = 0;
  double operations_per_second = 0;
};

// The command line of tidemark-load; main.cpp describes each field.
struct LoadOptions {
  std::string volumes_path;
  std::string group;
  std::string history_path;
  std::vector<Phase> phases;  // In a closed loop, only their total duration matters.
  uint32_t queue_depth = 0;   // 0: open loop.
  bool is_fill = false;
  uint64_t operation_limit = 0;  // 0: none.
  std::vector<WriteSize> write_sizes;
  WorkingSet working_set;
  ContentShape content_shape;
  double volume_skew = 0.99;
  double block_skew = 0.99;
  double log_fraction = 0.1;
  bool has_fua_logs = false;
  double read_fraction = 0;
  double flush_fraction = 0;
  double zero_fraction = 0;
  bool has_volatile_cache = false;
  bool requires_fresh_reads = false;
  uint32_t thread_count = 0;
  uint32_t batch_interval_us = 200;
  double warmup_seconds = 0;
  double connect_timeout_seconds = 30;
  double drain_timeout_seconds = 30;
  double reconnect_interval_seconds = 0;  // 0: never.
  double receive_pause_seconds = 0;
  uint64_t seed = 1;

  bool is_closed_loop() const { return queue_depth > 0; }
  // The share of all operations that are log writes, and also of those that are their dependent writes.
  double get_log_share() const { return log_fraction * (1 - read_fraction); }
};

}  // namespace tools
