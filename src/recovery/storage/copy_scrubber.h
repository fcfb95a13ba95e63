// Paces the verification of one copy's files and checksums.
#pragma once

#include <optional>

#include "recovery/storage/copy_store.h"

namespace tidemark {

// A pass covers the journal and then the overlays. See journal/scrub-pacing.md for the pauses between passes.
class CopyScrubber {
 public:
  CopyScrubber(CopyContext& context, CopyStore& store);

  // Verifies a bounded amount, if a step is due. The caller excludes the journal's other maintenance.
  Task<Status> scrub_if_due();
  // Likewise looks for deleted and truncated files. It marks the copy as damaged if it needs a rebuild.
  Task<> check_files_if_due();

 private:
  bool take_turn();
  uint64_t choose_step_bytes();

  CopyContext& context_;
  CopyStore& store_;
  const MonotonicTime start_time_;
  MonotonicTime pass_time_;
  MonotonicTime file_check_time_;
  MonotonicTime step_time_;
  double step_write_count_ = 0;  // Of the stream, at step_time_.
  std::optional<MonotonicTime> turn_time_;
  bool has_scrubbed_journal_ = false;
};

// Returns the pause after a pass of a copy that has been running for `uptime`.
Duration compute_scrub_pause(Duration uptime);

}  // namespace tidemark
