// Merges layers, which drops the versions that no readable image has and frees the files that held them.
#pragma once

#include <list>

#include "journal/layers/layer_merge.h"
#include "journal/stream_journal.h"

namespace tidemark::journal {

// While a long merge runs, the layers that trimming adds are merged among themselves.
//
// Not thread-safe: the caller excludes all other maintenance.
class Compactor {
 public:
  Compactor(JournalState& state, SegmentPool& segment_pool) : state_(state), segment_pool_(segment_pool) {}

  // Begins a merge if one is due.
  Status plan_merges(const MaintenancePacing& pacing);
  // Does one bounded step of each merge.
  Status continue_merges();
  // Thread-safe.
  bool has_merges() const { return has_merges_; }
  void request_full_merge() { is_full_merge_requested_ = true; }  // Thread-safe.
  // Abandons the merges in progress, which began with outdated information.
  Status cancel_merges();
  // Whether trimming is too far ahead: it has added many layers, or more bytes than the progress of merges permits. The
  // log then grows to its limit, which delays appends.
  bool must_trimming_wait() const;
  void record_growth(uint64_t layer_bytes) { growth_credit_bytes_ -= static_cast<double>(layer_bytes); }
  // See CompactionInputs. Thread-safe.
  void set_segment_bytes(uint64_t bytes) { segment_bytes_ = bytes; }
  // Also those that hide no other record. Thread-safe.
  void keep_zeros_records() { keeps_zeros_records_ = true; }
  // Zeros records then hide the archived image's data.
  void set_has_archive_fetch(bool has_fetch) { has_archive_fetch_ = has_fetch; }

 private:
  bool has_pacing_merge() const { return !merges_.empty() && merges_.front().paces_trimming(); }
  void start_due_merge(const MaintenancePacing& pacing);

  JournalState& state_;
  SegmentPool& segment_pool_;
  std::list<LayerMerge> merges_;  // Of ever newer layers.
  std::atomic<uint64_t> segment_bytes_ = 64 * kMebibyte;
  std::atomic<bool> keeps_zeros_records_ = false;
  bool has_archive_fetch_ = false;
  std::atomic<bool> has_merges_ = false;
  std::atomic<bool> is_full_merge_requested_ = false;
  double growth_credit_bytes_ = 0;
};

}  // namespace tidemark::journal
