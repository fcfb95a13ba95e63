// Lets a synchronous stream record without its missing or refused volumes, and recognize them when they return.
//
// The epochs and state counters of that time make an absent volume's state look old. So a file in the data directory
// keeps the summary's values from before, and that volume must reach those instead.
#pragma once

#include "splitter/host_context.h"

namespace tidemark::splitter {

class AbsentVolumes {
 public:
  explicit AbsentVolumes(pb::StreamSummary summary = {}) : summary_(std::move(summary)) {}
  // Ignores a file that is missing, corrupt, or from before the stream's last recording epoch. That can only refuse a
  // volume.
  static Task<Result<AbsentVolumes>> load(HostContext& host, StreamId stream_id, pb::StreamSummary summary);

  // Returns the summary for VolumeTrust::check_epoch.
  pb::StreamSummary get_expected_summary(VolumeId volume_id) const;
  // Whether the stream's newest image has every write that `volume_ids` have acknowledged. `session_revision` is that
  // of the group's present synchronous mode.
  bool has_acknowledged_writes(const std::vector<VolumeId>& volume_ids, uint32_t session_revision) const;
  // Returns the record of the summary's epoch, in which exactly `volume_ids` are absent.
  pb::AbsenceRecord build_record(const std::vector<VolumeId>& volume_ids) const;

 private:
  pb::StreamSummary summary_;
  pb::AbsenceRecord record_;
};

// The states of the stream's other volumes must be stored. Calls must not overlap.
Task<Status> store_absence_record(HostContext& host, StreamId stream_id, const pb::AbsenceRecord& record);

}  // namespace tidemark::splitter
