// Verifies every checksum of a journal, a bounded amount at a time.
#pragma once

#include "journal/log/log_writer.h"

namespace tidemark::journal {

// Not thread-safe: the caller excludes all other maintenance.
class Scrubber {
 public:
  Scrubber(JournalState& state, LogWriter& log_writer) : state_(state), log_writer_(log_writer) {}

  // Returns true when a pass has ended. On kCorruption the damage is recorded, and the next call continues after it.
  // A long pass saves its position, and resumes from there when the journal is opened again.
  Result<bool> scrub_next(uint64_t maximum_bytes);

 private:
  enum class Phase : uint8_t { kSegments, kRuns, kLayerRecords, kLayerPages, kManifest };

  // Each of these verifies one unit and advances the cursor, or ends the phase. It returns the bytes that it read.
  Result<uint64_t> scrub_segment_span(const View& view);
  Result<uint64_t> scrub_run_pages(const View& view);
  Result<uint64_t> scrub_layer_window(const View& view);
  Result<uint64_t> scrub_layer_pages(const View& view);
  uint64_t begin_phase(Phase phase);
  void load_cursor();
  void save_cursor();

  JournalState& state_;
  LogWriter& log_writer_;
  Phase phase_ = Phase::kSegments;
  uint64_t object_id_ = 0;  // A segment, run or layer.
  uint64_t position_ = 0;   // A span index or page index.
  bool has_loaded_cursor_ = false;
  uint64_t unsaved_bytes_ = 0;
  std::optional<uint64_t>
      end_object_id_;  // Fixed when a phase begins, so that new segments and layers do not prolong it.
};

}  // namespace tidemark::journal
