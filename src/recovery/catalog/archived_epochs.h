// After a restore of a backup, only the archives show the site epochs that began after that backup.
#pragma once

#include "recovery/catalog/recovery_plan.h"

namespace tidemark {

// Raises the epoch of `plan` above that of the last archived point of each of `specs`, so that the site assigns no
// archived point again. An unreadable archive adds a warning, because it must not prevent the recovery.
Task<Status> raise_epoch_above_archives(ApplianceContext& context, std::vector<pb::GroupSpec> specs,
                                        RecoveryPlan& plan);

}  // namespace tidemark
