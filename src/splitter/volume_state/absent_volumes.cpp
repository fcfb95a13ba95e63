#include "splitter/volume_state/absent_volumes.h"

#include "protocol/stream_summary.h"

namespace tidemark::splitter {
namespace {

using Absence = pb::VolumeState::Absence;

// A slot of the state file has a fixed size.
constexpr size_t kMaximumStoredBytes = 1024;

// Volumes with equal values share an entry.
pb::VolumeState pack_absences(const std::map<VolumeId, Absence>& absences) {
  pb::VolumeState state;
  std::map<std::string, Absence*> entries;
  for (const auto& [volume_id, absence] : absences) {
    Absence*& entry = entries[absence.SerializeAsString()];
    if (entry == nullptr) entry = &(*state.add_absences() = absence);
    entry->add_volume_ids(volume_id);
  }
  return state;
}

}  // namespace

AbsentVolumes::AbsentVolumes(const std::vector<StreamVolume*>& members, pb::StreamSummary summary)
    : summary_(std::move(summary)) {
  for (const StreamVolume* member : members) {
    if (!member->volume.get_trust().has_current_counter(summary_)) continue;
    has_current_state_ = true;
    for (const Absence& absence : member->volume.get_state().absences()) {
      for (const VolumeId volume_id : absence.volume_ids()) (absences_[volume_id] = absence).clear_volume_ids();
    }
  }
}

pb::StreamSummary AbsentVolumes::get_expected_summary(VolumeId volume_id) const {
  pb::StreamSummary summary = summary_;
  if (const auto entry = absences_.find(volume_id); entry != absences_.end()) {
    const Absence& absence = entry->second;
    summary.set_state_epoch(absence.state_epoch());
    summary.set_state_counter(absence.state_counter());
    *summary.mutable_last_write()->mutable_gsn() = absence.last_write_gsn();
    *summary.mutable_state_write_gsn() = absence.state_write_gsn();
  }
  return summary;
}

bool AbsentVolumes::try_add_volumes(const std::vector<VolumeId>& volume_ids, uint32_t session_revision) {
  // A session begins with every earlier write, and its revision acknowledges no later one that the stream lacks.
  const auto& sessions = summary_.sync_sessions();
  if (sessions.empty() || sessions.rbegin()->revision() != session_revision) return false;
  Absence absence;
  absence.set_state_epoch(summary_.state_epoch());
  absence.set_state_counter(summary_.state_counter());
  *absence.mutable_last_write_gsn() = summary_.last_write().gsn();
  *absence.mutable_state_write_gsn() = summary_.state_write_gsn();
  std::map<VolumeId, Absence> absences = absences_;
  for (const VolumeId volume_id : volume_ids) absences.try_emplace(volume_id, absence);
  // An unfinished resync or a withdrawn interval can include a volume that was recorded until now.
  const bool is_consistent = get_read_gsn(summary_, get_consistent_gsn(summary_)) == kMaximumGsn;
  if (absences.size() != absences_.size() && !is_consistent) return false;
  if (pack_absences(absences).ByteSizeLong() > kMaximumStoredBytes) return false;
  absences_ = std::move(absences);
  return true;
}

bool AbsentVolumes::retain_volumes(const std::vector<VolumeId>& volume_ids) {
  return std::erase_if(absences_,
                       [&](const auto& entry) { return std::ranges::count(volume_ids, entry.first) == 0; }) != 0;
}

void AbsentVolumes::update_states(const std::vector<StreamVolume*>& members) const {
  const pb::VolumeState packed = pack_absences(absences_);
  for (StreamVolume* member : members) *member->volume.get_state().mutable_absences() = packed.absences();
}

}  // namespace tidemark::splitter
