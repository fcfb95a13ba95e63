// Paces the verification of one copy's files and checksums.
#pragma once

#include <optional>

#include "recovery/storage/copy_store.h"

namespace tidemark {

inline constexpr Duration kScrubPeriod = 14 * 24h;

// The bytes by which a pass is behind the rate that ends it within kScrubPeriod. It does no I/O.
class ScrubBacklog {
 public:
  void add_time(Duration elapsed, uint64_t stored_bytes);
  // Whether it needs more than the steps that the appliance's copies take in turns.
  bool needs_extra_step() const;
  // Returns the size of the next step, which is at least `minimum_bytes`, and deducts it.
  uint64_t take_step_bytes(uint64_t minimum_bytes);

 private:
  double bytes_ = 0;
};

// See journal/scrub-pacing.md for the rate, and for the pauses between passes.
class CopyScrubber {
 public:
  CopyScrubber(const HostedCopy& copy, CopyStore& store);

  // Verifies a bounded amount, if a step is due. The caller excludes the journal's other maintenance.
  Task<Status> scrub_if_due();
  // Likewise looks for deleted and truncated files. It marks the copy as damaged if it needs a rebuild.
  Task<> check_files_if_due();

 private:
  void update_backlog();
  bool take_turn();
  uint64_t choose_step_bytes();

  const HostedCopy& copy_;
  CopyStore& store_;
  const MonotonicTime start_time_;
  MonotonicTime pass_time_;
  MonotonicTime file_check_time_;
  ScrubBacklog backlog_;
  MonotonicTime backlog_time_;
  MonotonicTime step_time_;
  double step_write_count_ = 0;  // Of the stream, at step_time_.
  std::optional<MonotonicTime> turn_time_;
};

// Returns the pause after a pass of a copy that has been running for `uptime`.
Duration compute_scrub_pause(Duration uptime);

}  // namespace tidemark
