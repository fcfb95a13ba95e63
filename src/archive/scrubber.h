// Finds the missing and damaged objects of a stream, and marks their spans.
#pragma once

#include "archive/stream_writer.h"

namespace tidemark::archive {

// An inventory compares a listing with the spans' sizes. A pass reads every block, and also clears the mark of a span
// that is intact again. Both become rarer as the stream ages, so that their cost stays proportional to its size.
class Scrubber {
 public:
  Scrubber(Archive archive, StreamWriter& writer);

  // Returns whether more work is due. A new `scrub_id` other than 0 starts a pass at once, which is not paced while
  // that identifier is passed.
  Task<Result<bool>> run_next_step(uint64_t scrub_id);
  uint64_t get_completed_scrub_id() const { return completed_scrub_id_; }
  // Reads every block of `span`, and marks nothing.
  static Task<Status> read_span(Archive archive, Span span);
  // Verifies `spans` now, after a read of them has failed. It may overlap with run_next_step.
  Task<Status> verify_spans(std::vector<Span> spans);

 private:
  // Reads the leaves of a span's frames, and then those of its index.
  class SpanVerifier {
   public:
    SpanVerifier(const Archive& archive, const Span& span, uint64_t skipped_leaf_count);

    // Returns the bytes that it has read.
    Task<Result<uint64_t>> verify_next_leaves();
    bool is_finished() const { return cursors_.empty(); }
    SpanId get_span_id() const { return span_id_; }
    uint64_t get_verified_leaf_count() const { return std::max(leaf_count_, skipped_leaf_count_); }

   private:
    Archive archive_;
    SpanId span_id_;
    std::deque<TreeCursor> cursors_;
    uint64_t skipped_leaf_count_;
    uint64_t leaf_count_ = 0;
  };

  Duration get_stream_age(WallTime time) const { return time - to_wall_time(progress_.first_time_us()); }
  bool is_pass_due() const;
  void begin_pass();
  std::optional<Span> find_next_span() const;
  Task<Status> verify_next_blocks(Span span);
  Task<Status> record_verdict(const Span& span, Status verdict);
  Task<Status> take_inventory();

  const Archive archive_;
  StreamWriter& writer_;
  pb::ArchiveScrub& progress_ = writer_.get_scrub_progress();
  std::optional<SpanVerifier> verifier_;
  MonotonicTime next_read_time_ = archive_.runtime.get_monotonic_time();
  MonotonicTime inventory_time_ = next_read_time_;
  uint64_t started_scrub_id_ = 0;
  uint64_t completed_scrub_id_ = 0;
};

}  // namespace tidemark::archive
