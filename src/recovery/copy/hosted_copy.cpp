#include "recovery/copy/hosted_copy.h"

namespace tidemark {

Status HostedCopy::check_space_for_batch(bool has_records) const {
  if (resources.has_space_for_batch(has_records)) return {};
  TIDEMARK_PROBE("copy_backup_disk_full");
  return make_error(ErrorCode::kNoSpace, "the disk of appliance={} is full", get_appliance_name());
}

}  // namespace tidemark
