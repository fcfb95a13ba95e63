#include "splitter/group/group_restore.h"

#include "base/log.h"
#include "protocol/group_spec.h"

namespace tidemark::splitter {
namespace {

// A client that has just closed its connection may still be counted.
constexpr Duration kClientDisconnectGrace = 1s;

bool is_skipped(const pb::Restore& restore, StreamId stream_id) {
  return std::ranges::count(restore.skipped_stream_ids(), stream_id) != 0;
}

}  // namespace

std::vector<Stream*> GroupRestore::list_restored_streams(const pb::Restore& restore) const {
  std::vector<Stream*> streams = streams_.list_streams();
  std::erase_if(streams, [&restore](const Stream* stream) { return is_skipped(restore, stream->get_id()); });
  return streams;
}

std::vector<StreamVolume*> GroupRestore::list_restored_volumes(const pb::Restore& restore) const {
  std::vector<StreamVolume*> members = streams_.list_volumes();
  std::erase_if(members, [&restore](const StreamVolume* member) {
    return !is_volume_restored(restore.volume_ids(), member->id);
  });
  return members;
}

std::string GroupRestore::find_refusal(const pb::Restore& restore) const {
  if (record_.is_standby()) return "it has not finished the switchover";
  for (Stream* stream : list_restored_streams(restore)) {
    if (stream->has_missing_volume()) return stream->find_recording_error();
  }
  for (const StreamVolume* member : list_restored_volumes(restore)) {
    const Status status = member->volume.check_device_presence();
    if (!status && restore.id() != record_.restore_id()) return status.error().message;
  }
  // A fenced client can no longer write, so a failback disconnects it instead.
  if (restore.kind() == pb::Restore::KIND_FAILBACK || restore.phase() != pb::Restore::PHASE_PREPARE) return "";
  for (const StreamVolume* member : list_restored_volumes(restore)) {
    const LocalVolume& volume = member->volume;
    if (volume.is_refused()) return volume.get_refusal().message;
    if (std::string refusal = find_storage_refusal(volume, restore); !refusal.empty()) return refusal;
    std::string refusal =
        volume.get_clients().find_rollback_refusal(restore.caller_processes(), restore.forgets_clients());
    if (!refusal.empty()) return refusal;
  }
  return "";
}

void GroupRestore::update_intent(const pb::GroupSpec& spec, uint64_t disk_set_id) {
  const bool ignores_restore = record_.takeover_id() != 0 || list_restored_streams(spec.restore()).empty();
  const pb::Restore restore = ignores_restore ? pb::Restore() : spec.restore();
  if (round_ && !round_->is_for(restore)) round_.reset();
  if (restore.id() != restore_.id()) {
    failback_states_.clear();
    start_time_ = host_.runtime.get_monotonic_time();
    progress_ = {};
  }
  if (restore.discards_unsaved_content()) {
    const bool is_discardable = std::ranges::count(restore.discarded_disk_set_ids(), disk_set_id) != 0;
    for (const StreamVolume* member : streams_.list_volumes())
      failback_states_[member->id].is_discardable = is_discardable;
  }
  restore_ = restore;
  refusal_ = restore.id() == 0 ? "" : find_refusal(restore);
  *record_.mutable_restored_volume_ids() = restore.volume_ids();
  const bool is_failback = restore.kind() == pb::Restore::KIND_FAILBACK;
  // The host has confirmed such a rollback earlier, although the state files that say so may not be open yet.
  const bool is_confirmed = !is_failback && restore.phase() != pb::Restore::PHASE_PREPARE;
  if (restore.id() != record_.restore_id()) record_.set_restore_id(is_confirmed || refusal_.empty() ? restore.id() : 0);
  if (record_.restore_id() != 0) record_saved_volumes();
  // A rollback that is still being prepared can be cancelled, and has then changed nothing.
  if (record_.restore_id() == 0 || (!is_failback && restore.phase() == pb::Restore::PHASE_PREPARE)) return;
  begin_restore_generation();
}

// A switchover ends only after the drain, and a failback overwrites only after the salvage.
void GroupRestore::record_saved_volumes() {
  const bool is_saving = restore_.is_switchover() || (restore_.kind() == pb::Restore::KIND_FAILBACK &&
                                                      restore_.phase() == pb::Restore::PHASE_OVERWRITE);
  for (StreamVolume* member : streams_.list_volumes()) {
    const bool is_saved = is_saving && !is_skipped(restore_, member->writer.get_stream_id());
    member->volume.get_state().set_saved_restore_id(is_saved ? restore_.id() : 0);
  }
}

void GroupRestore::begin_restore_generation() {
  for (StreamVolume* member : list_restored_volumes(restore_)) {
    VolumeClients& clients = member->volume.get_clients();
    if (clients.get_restore_generation() == restore_.id()) continue;
    if (member->volume.is_refused()) clients.assume_remote_client_if_unrecorded();
    if (restore_.forgets_clients()) clients.forget_lost_clients();
    clients.begin_restore_generation(restore_.id());
    if (restore_.is_switchover()) clients.forget_stale_callers(restore_.caller_processes());
  }
}

void GroupRestore::update_round(const pb::GroupSpec& spec) {
  for (StreamVolume* member : list_restored_volumes(restore_))
    member->volume.get_clients().forget_stale_callers(restore_.caller_processes());
  if (record_.restore_id() == 0 || round_ || !refusal_.empty()) return;
  spdlog::info("restore_round_started group={} round={} phase={}", record_.name(), restore_.round(),
               pb::Restore::Phase_Name(restore_.phase()));
  round_.emplace(host_, spec, list_restored_streams(restore_), progress_, failback_states_, on_report_change_);
}

void GroupRestore::discard_assignment() {
  round_.reset();
  restore_.Clear();
}

void GroupRestore::remove_volume(VolumeId volume_id) {
  // What a restore has found out about the previous file does not apply to the next one.
  round_.reset();
  failback_states_.erase(volume_id);
}

bool GroupRestore::is_overwriting_stream(StreamId stream_id) const {
  return record_.restore_id() != 0 && restore_.phase() != pb::Restore::PHASE_PREPARE &&
         !is_skipped(restore_, stream_id);
}

bool GroupRestore::keeps_ranges_open() const {
  return std::ranges::any_of(streams_.list_streams(),
                             [](Stream* stream) { return stream->get_writer().keeps_range_open(); });
}

Status GroupRestore::check_intent() const {
  if (restore_.id() == record_.restore_id()) return {};
  return make_error(ErrorCode::kUnavailable, "{}", refusal_);
}

void GroupRestore::add_to_report(pb::HostReport& report) const {
  if (restore_.id() == 0) return;
  pb::HostReport::RestoreProgress& progress = *report.mutable_restore();
  progress.set_id(restore_.id());
  progress.set_round(restore_.round());
  progress.set_is_done(round_ && round_->is_done() &&
                       std::ranges::none_of(list_restored_volumes(restore_), &StreamVolume::has_active_write));
  if (host_.runtime.get_monotonic_time() >= start_time_ + kClientDisconnectGrace) {
    progress.set_refusal(refusal_);
  }
  progress.set_keeps_ranges_open(keeps_ranges_open());
  progress.set_transferred_bytes(progress_.transferred_bytes);
  progress.set_remaining_bytes(progress_.remaining_bytes);
  if (round_) round_->add_to_report(progress);
}

}  // namespace tidemark::splitter
