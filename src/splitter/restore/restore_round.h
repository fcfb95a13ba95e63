// A host's part of one round of a rollback or failback.
#pragma once

#include <set>

#include "splitter/restore/volume_failback.h"
#include "splitter/stream.h"

namespace tidemark::splitter {

// Returns why the last inspection of `volume` prevents a rollback or switchover, or an empty string.
std::string find_storage_refusal(const LocalVolume& volume, const pb::Restore& restore);

// It runs from construction until it is done, repeating the failed steps whose errors are not permanent. Every step may
// be repeated after a crash. The restore's intent must be durable, and `streams`, `progress` and `failback_states` must
// outlive the round.
class RestoreRound {
 public:
  RestoreRound(HostContext& host, const pb::GroupSpec& spec, const std::vector<Stream*>& streams,
               CopyProgress& progress, FailbackStates& failback_states, std::function<void()> on_report_change);

  bool is_for(const pb::Restore& restore) const {
    return restore.id() == restore_.id() && restore.round() == restore_.round();
  }
  bool is_done() const { return remaining_stream_count_ == 0; }
  // Adds what keeps the round from finishing, and the saved bytes.
  void add_to_report(pb::HostReport::RestoreProgress& report) const;

 private:
  Task<> restore_stream(Stream& stream);
  // Returns nullptr unless the volume is rolled back to a point of the other direction.
  const pb::PairedVolume* find_paired_image(const StreamVolume& member) const;
  Task<Status> check_storage(StreamWriter& writer);
  Task<Status> check_paired_images(StreamWriter& writer);
  Task<Status> roll_back_stream(Stream& stream);
  // Returns whether a backlog remains, whose writes the recovery site may not list as changes.
  Task<Result<bool>> wait_for_backlog(StreamWriter& writer);
  Task<Status> roll_back_volume(StreamVolume& member, ScanSlots& slots, bool has_backlog);
  Task<Status> copy_changes_since_target(StreamVolume& member, ScanSlots& slots, bool has_backlog);
  Task<> wait_for_other_streams(StreamId stream_id);
  Task<Status> commit_revert(StreamWriter& writer, uint64_t epoch);
  Task<Status> fail_back_stream(StreamWriter& writer);
  Task<Status> fail_back_volume(StreamVolume& member, ScanSlots& slots);
  Gsn get_target(const StreamWriter& writer) const { return get_stream_gsn(restore_.cut(), writer.get_stream_id()); }

  HostContext& host_;
  pb::Restore restore_;
  uint32_t generation_;
  bool is_before_downtime_;            // The other site serves the volumes.
  bool restores_every_volume_ = true;  // That the host has in the group.
  CopyProgress& progress_;
  FailbackStates& failback_states_;
  std::function<void()> on_report_change_;
  std::map<VolumeId, uint64_t> volume_sizes_;  // In the specification.
  std::map<StreamId, std::string> problems_;
  // Each of these ends the round unfinished; the coordinator then replaces it.
  std::string refusal_;
  std::string failure_;
  bool has_unsaved_content_ = false;
  size_t stream_count_ = 0;
  size_t remaining_stream_count_ = 0;
  // The barrier of a rollback.
  std::set<StreamId> copied_stream_ids_;
  Signal stream_copied_;
  TaskScope tasks_;
};

}  // namespace tidemark::splitter
