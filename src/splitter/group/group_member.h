// A host's part of one group: applies the group's assignments to its record and its streams.
#pragma once

#include "splitter/group/group_restore.h"
#include "splitter/group/group_shutdown.h"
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
  std::vector<Stream*> list_streams() const { return streams_.list_streams(); }
  std::vector<StreamVolume*> list_volumes() const { return streams_.list_volumes(); }
  // See pb::AttachHost.
  uint64_t get_recorded_epoch() const { return recorded_epoch_; }
  const GrantPipeline& get_pipeline() const { return pipeline_; }
  SendHorizon& get_send_horizon() { return send_horizon_; }
  WriteHolds& get_write_holds() { return admission_.get_write_holds(); }

  void set_coordinator(const std::string& address);
  void set_pacing(WatermarkPacing pacing) { pipeline_.set_pacing(pacing); }
  void note_offered_point(Gsn gsn) { lag_.note_offered_point(gsn); }
  void note_covered_gsn(Gsn gsn) { lag_.note_covered_gsn(gsn); }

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
  // Whether the state files name another machine than this one.
  bool has_machine_changed() const;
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

  // See GroupShutdown for these three.
  Task<> drain_streams();
  Task<std::optional<pb::DetachHost>> stop_streams(bool may_detach);
  Task<> checkpoint_undrained_streams() { return shutdown_.checkpoint_undrained_streams(); }

 private:
  void remove_unassigned_streams(const pb::GroupSpec& spec);
  void update_ordering(const pb::Assignment& assignment);
  Task<Status> apply_ordering_only();
  void update_role(const pb::Assignment& assignment);
  void update_record(const pb::GroupSpec& spec);
  void stop_replication();
  void adopt_record(const pb::GroupRecord& record);
  void adopt_later_spec_revision(const pb::GroupRecord& record);
  void update_admission();
  void start_streams(const pb::Assignment& assignment, uint64_t minimum_stream_epoch);

  HostContext& host_;
  std::function<void()> on_report_change_;
  pb::GroupRecord record_;
  MonotonicTime start_time_ = host_.runtime.get_monotonic_time();
  bool is_attached_ = false;
  bool is_awaiting_acceptance_ = false;
  bool has_applied_spec_ = false;
  std::optional<Error> duplicate_refusal_;
  bool has_changed_volumes_ = false;
  bool has_incomplete_joining_stream_ = false;
  uint64_t epoch_ = 0;
  uint64_t recorded_epoch_ = 0;
  uint64_t applied_spec_revision_ = 0;
  uint64_t reported_spec_revision_ = 0;
  uint32_t applied_mode_revision_ = 0;
  uint64_t disk_set_id_ = host_.runtime.generate_random();  // See pb::HostReport.

  // Each component refers only to members that are declared before it.
  GrantPipeline pipeline_{host_, record_.name()};
  LagTracker lag_;
  SendHorizon send_horizon_;
  WriteAdmission admission_;
  StreamSet streams_;
  GroupRestore restore_{host_, record_, streams_, on_report_change_};
  HostRole role_{host_, record_, on_report_change_};
  GroupRecordStore record_store_{host_.runtime, record_, streams_};
  GroupShutdown shutdown_{host_.runtime, streams_, pipeline_, record_store_};
};

}  // namespace tidemark::splitter
