// A host's part of a group's rollback or failback, across its rounds.
#pragma once

#include "splitter/group/stream_set.h"
#include "splitter/restore/restore_round.h"

namespace tidemark::splitter {

// It changes `record` in memory only. `host`, `record` and `streams` must outlive it.
class GroupRestore {
 public:
  GroupRestore(HostContext& host, pb::GroupRecord& record, const StreamSet& streams,
               std::function<void()> on_report_change)
      : host_(host), record_(record), streams_(streams), on_report_change_(std::move(on_report_change)) {}

  // Adopts the restore of `spec`, and sets the record's `restore_id` unless the host refuses it. See pb::HostReport for
  // `disk_set_id`.
  void update_intent(const pb::GroupSpec& spec, uint64_t disk_set_id);
  // Starts the assigned round, unless it exists or is refused. The record must be durable.
  void update_round(const pb::GroupSpec& spec);
  // Invalidates the clients that may have cached the earlier content of the restored volumes.
  void begin_restore_generation();

  // Call it before a stream is destroyed. The next update_round starts the round again.
  void cancel_round() { round_.reset(); }
  // Also discards the assigned restore, until the next update_intent.
  void discard_assignment();
  // Call it before the volume is detached.
  void remove_volume(VolumeId volume_id);

  bool is_switchover() const { return restore_.is_switchover(); }
  bool is_overwriting_stream(StreamId stream_id) const;
  // Whether some stream still applies pb::Restore::keeps_ranges_open.
  bool keeps_ranges_open() const;
  // kUnavailable, with the refusal, if the record lacks the assigned restore.
  Status check_intent() const;
  void add_to_report(pb::HostReport& report) const;

 private:
  void record_saved_volumes();
  std::vector<Stream*> list_restored_streams(const pb::Restore& restore) const;
  std::vector<StreamVolume*> list_restored_volumes(const pb::Restore& restore) const;
  std::string find_refusal(const pb::Restore& restore) const;

  HostContext& host_;
  pb::GroupRecord& record_;
  const StreamSet& streams_;
  std::function<void()> on_report_change_;
  pb::Restore restore_;  // The assigned one; its id is 0 if there is none or it skips every stream.
  MonotonicTime start_time_;
  std::string refusal_;
  CopyProgress progress_;
  FailbackStates failback_states_;
  std::optional<RestoreRound> round_;
};

}  // namespace tidemark::splitter
