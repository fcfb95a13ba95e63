// A backup's end of one replication session.
#pragma once

#include <optional>
#include <utility>

#include "recovery/copy_maintenance.h"
#include "recovery/copy_store.h"

namespace tidemark {

// Applies a primary's messages in order. Create it after CopyStore::drain. Destruction fails the calls in progress.
class BackupSession {
 public:
  // `is_reconciled` is the copy's flag: set when the backup becomes current, cleared when a rebuild begins.
  BackupSession(CopyContext& context, CopyStore& store, CopyMaintenance& maintenance, bool& is_reconciled,
                const pb::StartSession& request);

  uint64_t get_view() const { return view_; }
  uint64_t get_session_number() const { return session_number_; }
  const pb::StartSession::Reply& get_start_reply() const { return start_reply_; }
  bool is_current() const { return is_current_ && !failure_; }
  // How long the backup has been current.
  Duration get_current_duration() const { return is_current() ? context_.get_time() - current_since_ : 0us; }
  bool is_takeover_requested() const { return is_takeover_requested_; }
  // Empty while the backup is current.
  std::string describe_problem() const;

  Task<ReplyResult<pb::Replicate>> replicate(pb::Replicate request, Buffer payload);

 private:
  Task<ReplyResult<pb::Replicate>> apply_in_order(pb::Replicate request, Buffer payload);
  pb::Replicate::Reply build_reply();
  Task<Status> apply_operation(const pb::Replicate& request, Buffer payload);
  Task<Status> append_batches(const pb::Replicate::Append& append, Buffer payload);
  Task<Status> update_overlays(const pb::OverlayUpdate& update, Buffer payload);
  Task<Status> begin_rebuild();
  Task<Status> finish_rebuild(uint64_t history_id);
  Status check_free_space(bool has_records) const;

  CopyContext& context_;
  CopyStore& store_;
  CopyMaintenance& maintenance_;
  bool& is_reconciled_;
  const uint64_t view_;
  const uint64_t session_number_;
  pb::StartSession::Reply start_reply_;
  uint64_t next_index_ = 0;
  bool is_applying_ = false;
  std::optional<Error> failure_;
  bool is_current_ = false;
  MonotonicTime current_since_;
  bool is_takeover_requested_ = false;
  uint64_t received_bytes_ = 0;
  Signal applied_;
  TaskScope tasks_;
};

}  // namespace tidemark
