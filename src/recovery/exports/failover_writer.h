// The writer of a failed-over stream, which runs on its primary copy.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "recovery/replication/replicator.h"

namespace tidemark {

// Opens an epoch in `generation`, numbers writes with the recovery coordinator's GSNs, and writes watermarks. One grant
// is requested at a time and every write is acknowledged with its GSN, so each batch covers everything up to its grant.
class FailoverWriter {
 public:
  struct Write {
    VolumeId volume_id = 0;
    Extent extent;
    Buffer data;                  // Empty for zeros.
    pb::ConnectionChange record;  // See make_write_record.
  };

  FailoverWriter(CopyContext& context, CopyStore& store, Replicator& replicator, uint32_t generation);

  uint32_t get_generation() const { return generation_; }
  // Fails if the stream is fenced, or does not hold the start of the generation because every copy was lost.
  Status check_serving() const;
  // Returns when the write is committed. It has no timeout; after an error it will not be appended.
  Task<Status> write(Write write);

 private:
  struct PendingWrite {
    Write write;
    Promise<Status> completion;
  };
  // The prefix of the queue that forms the next batch.
  struct BatchPlan {
    size_t write_count = 0;
    uint64_t record_bytes = 0;
  };

  Task<Status> enqueue_write(Write write);
  Task<> run();
  BatchPlan plan_batch() const;
  std::vector<PendingWrite> take_writes(size_t write_count);
  Task<Status> write_batch(std::vector<PendingWrite> writes);
  // Retries until it has `count` GSNs above the stream's highest.
  Task<pb::RequestGrant::Reply> request_grant(uint32_t count, bool is_activity);
  BatchHeader make_header(Point first_granted, Point last_granted, uint64_t term_id) const;
  Task<> complete_writes(std::vector<PendingWrite> writes, StreamPosition position);
  Task<> request_idle_watermarks();
  RpcCaller& get_sequencer() const;

  CopyContext& context_;
  CopyStore& store_;
  Replicator& replicator_;
  const uint32_t generation_;
  StreamPosition position_;  // Of this writer's last batch.
  Status status_;
  std::deque<PendingWrite> queue_;
  bool needs_watermark_ = true;
  Signal work_added_;
  TaskScope tasks_;
};

}  // namespace tidemark
