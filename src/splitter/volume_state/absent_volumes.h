// Lets a synchronous stream record without its missing or refused volumes, and recognize them when they return.
//
// The epochs and state counters of that time make an absent volume's state look old. So the recorded volumes' states
// keep the summary's values from before, and the absent one must reach those instead.
#pragma once

#include "splitter/write_path/stream_record.h"

namespace tidemark::splitter {

class AbsentVolumes {
 public:
  // Uses only the states of `members` that are current by `summary`.
  AbsentVolumes(const std::vector<StreamVolume*>& members, pb::StreamSummary summary);

  // Otherwise nothing tells an absent volume's state from an old one.
  bool has_current_state() const { return has_current_state_; }
  // Returns the summary for VolumeTrust::check_epoch.
  pb::StreamSummary get_expected_summary(VolumeId volume_id) const;

  // Adds `volume_ids`, unless the stream's newest image may lack a write that one of them has acknowledged, or a state
  // file has no room for them. `session_revision` is that of the group's present synchronous mode.
  bool try_add_volumes(const std::vector<VolumeId>& volume_ids, uint32_t session_revision);
  // Removes every other volume, and returns whether there was one.
  bool retain_volumes(const std::vector<VolumeId>& volume_ids);
  // Changes the states in memory.
  void update_states(const std::vector<StreamVolume*>& members) const;

 private:
  pb::StreamSummary summary_;
  std::map<VolumeId, pb::VolumeState::Absence> absences_;  // Without their volume_ids.
  bool has_current_state_ = false;
};

}  // namespace tidemark::splitter
