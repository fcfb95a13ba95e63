// The writer of a failed-over stream, which runs on its primary copy.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "recovery/copy/local_copy.h"
#include "recovery/exports/volume_write.h"
#include "recovery/witness/commit_recorder.h"

namespace tidemark {

// Opens an epoch in `generation`, numbers writes with the recovery coordinator's GSNs, and writes watermarks. Grants
// are pipelined but used in ascending order, and every write is acknowledged with its GSN, so each batch covers
// everything up to its last grant.
class FailoverWriter {
 public:
  FailoverWriter(const HostedCopy& stream, CopyStore& store, Replicator& replicator, CommitRecorder& recorder,
                 uint32_t generation);

  uint32_t get_generation() const { return generation_; }
  // Fails if the stream is fenced, or does not hold the start of the generation because every copy was lost.
  Status check_serving() const;
  // Returns when `writes` are committed in one batch, and recorded. It has no timeout; after an error they will not be
  // appended.
  Task<Status> write_all(std::vector<VolumeWrite> writes);
  Task<Status> write(VolumeWrite write) { return write_all({std::move(write)}); }

 private:
  // A request for the GSNs of consecutive entries of the queue. Without writes, it is for a watermark.
  struct Grant {
    uint32_t get_gsn_count() const { return std::max(write_count, 1U); }
    Point get_point(uint32_t index) const;

    uint32_t request_count = 0;
    uint32_t write_count = 0;
    uint64_t record_bytes = 0;
    bool is_answered = false;
    pb::RequestGrant::Reply reply;  // Empty if the request failed.
  };

  Task<Status> enqueue_writes(std::vector<VolumeWrite> writes);
  Task<> run();
  Task<> request_grants();
  Task<> request_grant(std::shared_ptr<Grant> grant);
  // Returns the leading grants that can form the next batch: those of one term that ascend from the stream's highest
  // GSN.
  std::vector<Grant> list_usable_grants() const;
  Task<Status> write_batch(std::vector<Grant> grants);
  BatchHeader make_header(Point first_granted, Point last_granted, uint64_t term_id) const;
  Task<> request_idle_watermarks();
  RpcCaller& get_sequencer() const;

  const HostedCopy& stream_;
  CopyStore& store_;
  Replicator& replicator_;
  CommitRecorder& recorder_;
  const uint32_t generation_;
  StreamPosition position_;  // Of this writer's last batch.
  Status status_;
  std::deque<WriteRequest> queue_;
  std::deque<std::shared_ptr<Grant>> grants_;  // For a prefix of `queue_`, in its order.
  bool needs_watermark_ = true;
  Signal work_added_;
  Signal grant_answered_;
  TaskScope tasks_;
};

}  // namespace tidemark
