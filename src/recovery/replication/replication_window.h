// The state of one view that a primary shares with its links to the backups.
#pragma once

#include <deque>

#include "recovery/storage/copy_store.h"

namespace tidemark {

struct ReplicationWindow {
  StreamPosition get_committed_position() const { return from_proto(committed.position()); }
  void record_departure(MonotonicTime now, std::optional<pb::StreamSummary> summary) {
    departure = std::move(summary);
    departure_time = now;
    bytes_since_departure = 0;
  }

  uint64_t view = 0;
  uint64_t history_id = 0;
  // Starts as the primary's whole log, which is committed only once barrier 1 is confirmed.
  pb::StreamSummary committed;
  std::deque<Batch> uncommitted_batches;  // Those after `committed`.
  uint64_t uncommitted_bytes = 0;
  // What the member that left last is known to have. A suffix that begins there completes that copy.
  std::optional<pb::StreamSummary> departure;
  MonotonicTime departure_time;
  uint64_t bytes_since_departure = 0;
  CommitLagMeter lag;
  uint64_t log_limit_bytes = 0;   // The coordinator's, from the LogLimiter. 0 is no limit.
  bool has_paced_append = false;  // A batch waits for the rate limit of a copy.
  // A backup confirms a barrier by acknowledging, in this view, everything that was sent to it before the request.
  uint64_t requested_barrier = 1;
  Signal changed;  // A batch or a barrier was added.
};

}  // namespace tidemark
