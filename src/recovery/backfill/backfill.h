// Brings a copy up to the start of its suffix, from any holder, and then attaches it to the suffix as its base.
#pragma once

#include <string>
#include <vector>

#include "recovery/backfill/backfill_reader.h"
#include "recovery/replication/copy_role.h"

namespace tidemark {

// It notifies the copy's `control_changed` when it ends. The arguments must outlive it, and only it may change
// `base`.
class Backfill {
 public:
  enum class State : uint8_t {
    kWaiting,    // For a holder, for other backfills, or for the placement to name this appliance.
    kReceiving,  // A holder serves it, or the base is ready to be attached.
    kComplete,   // The suffix has the whole stream.
    kFailed,     // The suffix cannot be completed.
  };

  // `suffix` must be ready.
  Backfill(HostedCopy& copy, const CopyRole& role, CopyStore& base, CopyStore& suffix, pb::StreamSummary start);

  State get_state() const { return state_; }
  const pb::StreamSummary& get_suffix_start() const { return start_; }
  // False once the archive is known not to supply a usable base.
  bool may_use_archive() const { return !is_archive_unusable_ && !copy_.get_archive_url().empty(); }
  uint64_t get_received_bytes() const { return received_bytes_; }
  // Empty unless the last attempt has failed.
  const std::string& get_problem() const { return problem_; }

 private:
  using End = pb::ReadBackfill::Reply::End;

  Task<> run();
  Task<bool> is_due();
  Task<bool> has_lost_members();
  Task<Status> complete_suffix();
  bool is_base_intact() const;
  // Truncates what the base has beyond the suffix's start or instead of it. Returns whether the rest is usable.
  Task<Result<bool>> align_base();
  std::vector<std::string> list_sources() const;
  // kNotFound if no reachable holder has the interval.
  Task<Status> fetch_from_any_holder();
  bool are_other_holders_lost() const;
  Task<Status> fetch_from_archive();
  BackfillPriority get_priority() const;
  Task<> wait_for_admission(const BackfillScheduler::QueueEntry& entry, std::string holder);
  Task<Status> fetch_interval(std::string holder);
  pb::OpenBackfill make_request() const;
  Task<Result<BackfillMessage>> receive_message(BackfillReader& reader);
  Task<Status> fetch_log(std::string holder);
  SnapshotBase choose_snapshot_base(bool has_valid_layers) const;
  Task<Result<End>> fetch_snapshot(std::string holder, SnapshotBase snapshot_base);
  Task<Status> attach_base();

  HostedCopy& copy_;
  const CopyRole& role_;
  CopyStore& base_;
  CopyStore& suffix_;
  const pb::StreamSummary start_;
  const uint64_t history_id_;
  State state_ = State::kWaiting;
  bool is_base_rejected_ = false;  // Until it is rebuilt.
  int rejection_count_ = 0;
  bool is_base_archived_ = false;
  bool is_archive_unusable_ = false;
  uint64_t received_bytes_ = 0;
  std::string problem_;
  TaskScope tasks_;
};

}  // namespace tidemark
