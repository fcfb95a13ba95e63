// Decides from the appliances' free space whether optional pins are accepted and kept.
#pragma once

#include "coordinator/copy_monitor.h"

namespace tidemark::coordinator {

// Returns kNoSpace if an appliance of the group has too little free space for a new test image or held bookmark.
Status check_space_for_pin(const CopyMonitor& copies);

// Returns the appliances of the group that are so short of space that test images must be revoked.
std::set<std::string> list_exhausted_appliances(const CopyMonitor& copies);
// Returns whether a report that is requested now shows `appliance` as exhausted.
Task<bool> confirm_exhaustion(CopyMonitor& copies, std::string appliance);

// Returns how many bytes the thinned history must free on the appliance of `report`, to leave `margin_bytes` more than
// it needs.
uint64_t compute_missing_bytes(const pb::WatchCopies::Reply& report, uint64_t margin_bytes = 0);
// Whether that is not 0 on some appliance of the group, or its disk is full.
bool lacks_space_for_history(const CopyMonitor& copies);

}  // namespace tidemark::coordinator
