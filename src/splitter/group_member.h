// A host's part of one group: its streams, and the durable record of what the group's assignments demand.
#pragma once

#include "splitter/restore/restore_round.h"
#include "splitter/standby/host_role.h"

namespace tidemark::splitter {

// Higher is newer. The version alone counts only the changes of the runs in which its volume was open.
inline auto get_record_rank(const pb::GroupRecord& record) {
  return std::tuple(record.generation(), record.mode_revision(), record.epoch(), record.version());
}

// Whatever restricts writes takes effect before it is stored; whatever permits them, or is confirmed to the
// coordinator, only afterwards.
class GroupMember {
 public:
  struct Callbacks {
    std::function<void()> on_report_change;
    std::function<void(uint64_t newest_epoch, bool is_joining)> on_epoch_superseded;  // Called from a stream's task.
  };

  GroupMember(HostContext& host, pb::GroupRecord record, Callbacks callbacks);

  const pb::GroupRecord& get_record() const { return record_; }
  GroupContext& get_context() { return context_; }
  std::vector<Stream*> list_streams() const;
  std::vector<StreamVolume*> list_volumes() const;

  void set_coordinator(const std::string& address);

  // Adds a volume whose stored state names this group.
  void adopt_volume(LocalVolume& volume);
  // Removes a volume that will be opened again.
  void detach_volume(LocalVolume& volume);
  // One of these two has happened since apply_assignment last began, a joining stream lacked a volume then, or the
  // host's role can advance.
  bool must_repeat_assignment() const {
    return has_changed_volumes_ || has_incomplete_joining_stream_ || role_.has_pending_transition(list_streams());
  }
  // Calls must not overlap. After an error, the call must be repeated, with this assignment or a newer one. See
  // Stream::open_epoch for the epochs.
  Task<Status> apply_assignment(pb::Assignment assignment, uint64_t epoch, uint64_t minimum_stream_epoch);
  // Refuses writes, durably, because the recovery site has `generation`.
  void fence(uint32_t generation);
  // Another process has the host's name. This one accepts and replicates no write until it is restarted, so that it
  // does not take over when the other stops.
  void refuse_as_duplicate(const std::string& message);
  bool is_duplicate() const { return duplicate_refusal_.has_value(); }
  // While the host's name is bound to another machine, writes wait and nothing is replicated. The next assignment
  // resumes both.
  void set_awaiting_acceptance(bool is_awaiting);
  bool is_awaiting_acceptance() const { return is_awaiting_acceptance_; }
  // Fails for a specification that is older than what the host has acted on.
  Status check_spec_revision(uint64_t spec_revision) const;
  // Fails if the host has a volume of one of `foreign_stream_ids`; see pb::Assignment.
  Status check_stream_ownership(const google::protobuf::RepeatedField<uint64_t>& foreign_stream_ids) const;
  // The host has left the group: its volumes become unprotected.
  void release_volumes();

  // The attachment is committed and each stream has been checked against the recovery site.
  bool has_started() const;
  bool has_applied_spec() const { return has_applied_spec_; }
  pb::HostReport build_report();

  // Waits a bounded time for the writes in flight and the commit of every record.
  Task<> drain();
  // Fails the waiting writes and ends the replication. If `may_detach`, every range is open and a last watermark
  // commits, it durably records that the host is detached, and returns the request without its epoch. A joining stream
  // needs no open range. Hung storage delays it for a bounded time.
  Task<std::optional<pb::DetachHost>> stop(bool may_detach);
  // Call it after the detachment, which must not wait for the storage of those streams.
  Task<> checkpoint_undrained_streams();

 private:
  Stream& find_or_create_stream(StreamId stream_id);
  void remove_unassigned_streams(const pb::GroupSpec& spec);
  void update_ordering(const pb::Assignment& assignment);
  Task<Status> apply_ordering_only();
  void update_role(const pb::Assignment& assignment);
  void update_record(const pb::GroupSpec& spec);
  void stop_replication();
  void propagate_asynchronous_mode();
  void adopt_record(const pb::GroupRecord& record);
  void adopt_later_spec_revision(const pb::GroupRecord& record);
  Task<Status> store_record();
  Task<> retry_record_stores();
  Task<Status> store_detachment();
  Task<> store_record_until_durable();
  void update_admission();
  void start_streams(const pb::Assignment& assignment, uint64_t minimum_stream_epoch);

  std::vector<Stream*> list_restored_streams(const pb::Restore& restore) const;
  std::vector<StreamVolume*> list_restored_volumes(const pb::Restore& restore) const;
  std::string find_restore_refusal(const pb::Restore& restore) const;
  void update_restore_intent(const pb::GroupSpec& spec);
  void begin_restore_generation();
  void update_restore_round(const pb::GroupSpec& spec);
  void report_role(pb::HostReport& report) const;
  void report_restore(pb::HostReport& report) const;

  bool has_active_writes() const;
  Task<bool> wait_while_committing(std::function<bool()> is_finished);

  HostContext& host_;
  std::function<void()> on_report_change_;
  GroupContext context_;
  pb::GroupRecord record_;
  pb::GroupRecord stored_record_;
  pb::GroupRecord storing_record_;  // Of the last attempt, which a repetition continues.
  MonotonicTime start_time_;
  bool is_attached_ = false;
  bool is_awaiting_acceptance_ = false;
  bool has_applied_spec_ = false;
  std::optional<Error> duplicate_refusal_;
  bool has_changed_volumes_ = false;
  bool has_incomplete_joining_stream_ = false;
  uint64_t epoch_ = 0;
  uint64_t applied_spec_revision_ = 0;
  uint64_t reported_spec_revision_ = 0;
  uint32_t applied_mode_revision_ = 0;
  std::map<StreamId, std::unique_ptr<Stream>> streams_;
  std::vector<Stream*> undrained_streams_;  // At the stop.

  pb::Restore restore_;  // The assigned one; its id is 0 if there is none or it skips every stream.
  MonotonicTime restore_start_time_;
  std::string restore_refusal_;
  CopyProgress restore_progress_;
  FailbackStates failback_states_;
  uint64_t disk_set_id_ = host_.runtime.generate_random();  // See pb::HostReport.
  std::optional<RestoreRound> restore_round_;
  HostRole role_{host_, record_, on_report_change_};
  TaskScope store_retries_;
  TaskScope tasks_;
};

}  // namespace tidemark::splitter
