// The state of one view that a primary shares with its links to the backups.
#pragma once

#include <deque>

#include "recovery/storage/copy_store.h"

namespace tidemark {

struct ReplicationWindow {
  StreamPosition get_committed_position() const { return from_proto(committed.position()); }

  uint64_t view = 0;
  uint64_t history_id = 0;
  // Starts as the primary's whole log, which is committed only once barrier 1 is confirmed.
  pb::StreamSummary committed;
  std::deque<Batch> uncommitted_batches;  // Those after `committed`.
  uint64_t uncommitted_bytes = 0;
  CommitLagMeter lag;
  // The LogLimiter sets these two.
  uint64_t log_limit_bytes = 0;     // The coordinator's. 0 is no limit.
  uint64_t trim_backlog_bytes = 0;  // Of the primary's own log.
  bool awaits_thinning = false;
  // A backup confirms a barrier by acknowledging, in this view, everything that was sent to it before the request.
  uint64_t requested_barrier = 1;
  Semaphore overlay_mutex;  // Orders the writes to test images with the copying of overlays.
  Signal changed;           // A batch or a barrier was added.
};

}  // namespace tidemark
