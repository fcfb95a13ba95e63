#include "recovery/copy/hosted_copy.h"

namespace tidemark {

Status HostedCopy::check_space_for_batch(SpaceClass space_class) const {
  if (resources.has_space_for_batch(space_class)) return {};
  TIDEMARK_PROBE("copy_backup_disk_full");
  return make_error(ErrorCode::kNoSpace, "the disk of appliance={} is full", get_appliance_name());
}

SpaceClass HostedCopy::classify_batch(const Batch& batch) const {
  const BatchHeader& header = batch.get_header();
  if (header.record_count == 0) return classify_watermark(header.sequence);
  const bool is_revert = header.record_count == 1 && batch.get_record_header(0).type == RecordType::kRevert;
  return is_revert ? SpaceClass::kFence : SpaceClass::kWrites;
}

SpaceClass HostedCopy::classify_watermark(uint64_t sequence) const {
  if (sequence <= 1) return SpaceClass::kFence;
  const auto spec = get_group_spec();
  if (spec->restore().kind() == pb::Restore::KIND_ROLLBACK && spec->restore().phase() == pb::Restore::PHASE_OVERWRITE)
    return SpaceClass::kOverwriteWatermark;
  return spec->has_restore() || spec->is_quiesced() ? SpaceClass::kRestoreWatermark : SpaceClass::kWatermark;
}

}  // namespace tidemark
