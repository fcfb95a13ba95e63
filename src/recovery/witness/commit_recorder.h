// Records a primary's committed position outside the stream's copies: on a witness, and in etcd's checkpoint. After a
// power loss, nothing else shows that every copy lacks an acknowledged write. See journal/commit-witness.md.
#pragma once

#include "recovery/replication/replicator.h"
#include "recovery/witness/unwitnessed_marker.h"
#include "recovery/witness/witness_links.h"

namespace tidemark {

// Lives for one view. It also keeps the copy set's list of witnesses current.
class CommitRecorder {
 public:
  CommitRecorder(HostedCopy& copy, const CopyStore& store, Replicator& replicator,
                 UnwitnessedMarker& unwitnessed_marker);

  // Precedes the acknowledgement of a client's write. Waits until a witness or the checkpoint has the committed
  // `position`. If that takes over 1 s it returns without a record, and later calls return at once until a witness or
  // etcd has recovered. For a child stream, it always waits for the record.
  Task<> wait_for_record(StreamPosition position);
  // Selects witnesses now if the stream has begun to need them, so that its first write does not wait for etcd.
  void prepare_witnesses();
  void request_checkpoint();
  pb::CopyProgress get_committed_progress() const;
  pb::CommitWitness get_commit_witness() const;

 private:
  // Whether clients wait for the stream's commits.
  bool needs_witnesses() const;
  bool has_record(StreamPosition position) const;
  // Returns nullopt unless the copy set must be written.
  std::optional<std::vector<std::string>> plan_witness_change() const;
  void review_witnesses();
  Task<> follow_witnesses();
  Task<> record_periodically();
  Task<> write_requested_checkpoints();
  void add_checkpoint(Transaction& transaction);

  HostedCopy& copy_;
  UnwitnessedMarker& unwitnessed_marker_;
  const CopyStore& store_;
  Replicator& replicator_;
  Signal answered_;  // By a witness or by etcd.
  Signal review_requested_;
  WitnessLinks witnesses_{copy_, answered_, review_requested_};
  bool has_prepared_witnesses_ = false;
  int64_t proposal_revision_ = 0;  // A change of the witnesses may still commit while the copy set has this revision.
  bool is_checkpoint_requested_ = false;
  Signal checkpoint_requested_;
  TaskScope tasks_;
};

}  // namespace tidemark
