// One copy of one stream on this appliance, in whichever role the stream's copy set gives it.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "recovery/primary.h"
#include "recovery/replication/backup_session.h"
#include "recovery/replication/view_election.h"
#include "recovery/storage/overlay_repairer.h"

namespace tidemark {

// Does the I/O of a CopyRole.
class StreamCopy {
 public:
  StreamCopy(CopyResources& resources, CopyIdentity identity, std::string directory);

  const CopyIdentity& get_identity() const { return context_.identity; }
  // Call this after a change of the mirror, of an appliance's liveness or of the free space.
  void notify_environment_changed();
  // kWrongNode in any other role. The pointer is valid until the caller suspends.
  Result<Primary*> find_primary() const;

  // The copy may be destroyed during these calls.
  Task<ReplyResult<pb::StartSession>> start_session(pb::StartSession request);
  Task<ReplyResult<pb::Replicate>> replicate(pb::Replicate request, Buffer payload);
  Task<Result<Buffer>> query(pb::QueryCopy request);
  ReplyResult<pb::GetCopyProgress> get_progress(const pb::GetCopyProgress& request);

  pb::CopyProgress get_stored_progress() const { return store_.get_progress(); }
  uint64_t measure_test_image_bytes();
  // The summary omits the ranges that end below `first_range_end`.
  pb::WatchCopies::Reply::Copy build_report(Gsn first_range_end);

  // Ends every role and deletes the data. Afterwards no job uses the directory, and only destruction is allowed.
  Task<Status> erase();

 private:
  bool is_reconciled() const { return role_.get_state() != CopyRole::State::kUnreconciled && store_.is_ready(); }
  Task<Result<Semaphore::Reservation>> lock_roles();
  void end_roles();
  Task<> run();
  Task<> register_holder();
  Task<Result<Buffer>> answer_repair_query(pb::QueryCopy request);
  Task<Status> update_role();
  Task<Status> reopen_store(bool discards_damaged_tail = false);
  // Renames the copy's directory, and continues empty.
  Task<Status> abandon_store(std::string reason);
  pb::GetCopyProgress::Reply build_poll_answer() const;
  // Returns to the previous copy if the rebuild has lost its source, or else discards it if the disk is full.
  Task<Status> resolve_previous_copy();
  Task<Result<std::optional<ViewProposal>>> propose_view(Versioned<pb::CopySet> copy_set, bool is_member);
  PrimaryObservation observe_primary(const pb::CopySet& copy_set) const;
  Task<Status> start_view(Versioned<pb::CopySet> previous_set, ViewProposal proposal);
  Task<Status> become_primary(pb::CopySet copy_set, bool is_new_history);
  Task<ReplyResult<pb::StartSession>> become_backup(pb::StartSession request);
  std::string describe_problem(const pb::CopySet& copy_set) const;

  CopyContext context_;
  CopyStore store_;
  CopyMaintenance maintenance_{context_, store_};
  OverlayRepairer overlay_repairer_{context_, store_};
  CopyRole role_;
  bool was_member_ = false;  // At the last update_role of a backup.
  MonotonicTime next_open_time_;
  int64_t reported_revision_ = 0;  // Of the copy set.
  std::string problem_;
  Semaphore role_mutex_;
  std::unique_ptr<Primary> primary_;
  std::unique_ptr<BackupSession> session_;
  TaskScope tasks_;
};

}  // namespace tidemark
