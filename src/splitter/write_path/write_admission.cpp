#include "splitter/write_path/write_admission.h"

namespace tidemark::splitter {
namespace {

// Returns an empty list if one of `records` restores every volume.
std::vector<VolumeId> list_restored_volume_ids(std::initializer_list<const pb::GroupRecord*> records) {
  std::vector<VolumeId> volume_ids;
  for (const pb::GroupRecord* record : records) {
    if (record->restore_id() == 0) continue;
    if (record->restored_volume_ids().empty()) return {};
    std::ranges::copy(record->restored_volume_ids(), std::back_inserter(volume_ids));
  }
  return volume_ids;
}

}  // namespace

void WriteAdmission::update_restored_volume_ids(const pb::GroupRecord& record, const pb::GroupRecord& stored_record) {
  restored_volume_ids_ = list_restored_volume_ids({&record, &stored_record});
}

void WriteAdmission::update_restrictions(const pb::GroupRecord& record, const pb::GroupRecord& stored_record,
                                         const ProcessState& process) {
  restore_refusal_.reset();
  if (record.restore_id() != 0 || stored_record.restore_id() != 0) {
    restore_refusal_ = Error{ErrorCode::kFailedPrecondition,
                             fmt::format("group={} is being restored; connect again when the rollback or failback "
                                         "has finished",
                                         record.name())};
  }
  update_restored_volume_ids(record, stored_record);
  if (record.is_standby() || stored_record.is_standby() || process.has_standby_stream) {
    restore_refusal_ =
        Error{ErrorCode::kFailedPrecondition,
              fmt::format("host={} is a standby of group={}, and serves its volumes only after `tidemark switchover`",
                          process.host_name, record.name())};
    restored_volume_ids_.clear();
  }
  fence_refusal_ = process.duplicate_refusal;
  const bool has_taken_over = record.takeover_id() != 0 && stored_record.takeover_id() != 0;
  if (!has_taken_over && (record.is_fenced() || stored_record.is_fenced())) {
    fence_refusal_ = Error{ErrorCode::kPermissionDenied,
                           fmt::format("group={} has failed over, so its production volumes are read-only until "
                                       "`tidemark failback`",
                                       record.name())};
  }
  const bool needs_attachment =
      stored_record.is_detached() || stored_record.mode() != pb::MODE_ASYNC || process.has_machine_changed;
  is_holding_writes_ = process.is_awaiting_acceptance ||
                       (!has_taken_over && (record.is_quiesced() || stored_record.is_quiesced())) ||
                       (!process.is_attached && needs_attachment);
}

}  // namespace tidemark::splitter
