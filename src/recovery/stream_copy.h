// One copy of one stream on this appliance, in whichever role the stream's copy set gives it.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "recovery/backfill/copy_suffix.h"
#include "recovery/primary.h"
#include "recovery/replication/backup_session.h"
#include "recovery/replication/view_election.h"

namespace tidemark {

// Does the I/O of a CopyRole.
class StreamCopy {
 public:
  StreamCopy(CopyResources& resources, CopyIdentity identity, std::string directory);

  const CopyIdentity& get_identity() const { return copy_.identity; }
  // Call this after a change of the mirror, of an appliance's liveness or of the free space.
  void notify_environment_changed();
  // kWrongNode in any other role. The pointer is valid until the caller suspends.
  Result<Primary*> find_primary() const;

  // The copy may be destroyed during these calls.
  Task<ReplyResult<pb::StartSession>> start_session(pb::StartSession request);
  Task<ReplyResult<pb::Replicate>> replicate(pb::Replicate request, Buffer payload);
  Task<Result<Buffer>> query(pb::QueryCopy request);
  ReplyResult<pb::GetCopyProgress> get_progress(const pb::GetCopyProgress& request);
  BackfillSource& get_backfill_source() { return backfill_source_; }

  // The copy has no data that this site epoch supersedes.
  uint32_t get_entered_site_epoch() const { return site_epoch_; }
  bool has_source_continued() const { return copy_.has_source_continued; }
  pb::CopyProgress get_stored_progress() const { return store_.get_progress(); }
  // Whether the copy is open, and etcd has its view and generation.
  bool is_mirror_recent() const { return !store_.is_closed() && store_.check_mirror_is_recent(); }
  uint64_t measure_test_image_bytes();
  // See copy_summary_suffix for the arguments.
  pb::WatchCopies::Reply::Copy build_report(Gsn first_range_end, int maximum_range_count);
  // For the child stream of `image_id`.
  void add_to_parent_report(pb::WatchCopies::Reply::Copy& report, const std::string& image_id) const;

  // Ends every role and deletes the data. Afterwards no job uses the directory, and only destruction is allowed.
  Task<Status> erase();

 private:
  static constexpr const char* kUnverifiedImageProblem =
      "no witness has recorded its last writes before a power loss, so their loss would be undetected";

  bool is_reconciled() const { return role_.get_state() != CopyRole::State::kUnreconciled && store_.is_ready(); }
  bool is_superseded() const {
    return store_.is_superseded() || (suffix_.exists() && suffix_.get_store().is_superseded());
  }
  Task<Result<Semaphore::Reservation>> lock_roles();
  void end_roles();
  Task<> run();
  Task<> register_holder();
  Task<> maintain_unwitnessed_marker();
  Task<Result<Buffer>> answer_repair_query(pb::QueryCopy request);
  Task<Status> update_role();
  Task<Status> reopen_store(bool discards_damaged_tail = false);
  Task<Status> enter_site_epoch();
  // Renames the copy's directory, and continues empty.
  Task<Status> quarantine_store();
  pb::GetCopyProgress::Reply build_poll_answer() const;
  // Returns to the previous copy if the rebuild has lost its source, or else discards it if the disk is full.
  Task<Status> resolve_previous_copy();
  Task<Result<std::optional<ViewProposal>>> propose_view(Versioned<pb::CopySet> copy_set, bool is_member);
  PrimaryObservation observe_primary(const pb::CopySet& copy_set) const;
  Task<Status> start_view(Versioned<pb::CopySet> previous_set, ViewProposal proposal);
  Task<Status> become_primary(pb::CopySet copy_set, bool is_new_history);
  Task<ReplyResult<pb::StartSession>> become_backup(pb::StartSession request);
  Task<Status> create_requested_log(pb::StartSession request);
  bool is_in_sync(const pb::CopySet& copy_set) const;
  std::string describe_problem(const pb::CopySet& copy_set) const;

  const RecordedStream stream_;
  CopyRetention retention_{stream_};
  HostedCopy copy_;
  CommitMarker commit_marker_;
  UnwitnessedMarker unwitnessed_marker_{stream_.runtime};
  // Of the copy set that this copy last tried to replace. While it is current, that commit may still take effect.
  int64_t replaced_set_revision_ = 0;
  CopyStore store_;
  CopyRole role_;
  CopySuffix suffix_{copy_, role_, store_};
  CopyMaintenance maintenance_{copy_, store_, &suffix_.get_store()};
  BackfillSource backfill_source_{copy_, store_};
  bool was_member_ = false;  // At the last update_role of a backup.
  uint32_t site_epoch_ = 0;
  // A copy with an open error attempts one repair before it tells a poll that it has no data.
  enum class PollRepair : uint8_t { kNone, kRequested, kAttempted } poll_repair_ = PollRepair::kNone;
  MonotonicTime next_open_time_;
  int64_t reported_revision_ = 0;  // Of the copy set.
  std::string problem_;
  Semaphore role_mutex_;
  std::unique_ptr<Primary> primary_;
  std::unique_ptr<BackupSession> session_;
  TaskScope tasks_;
};

}  // namespace tidemark
