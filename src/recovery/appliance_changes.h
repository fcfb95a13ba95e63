// Ends the holds of WatchCopies when something changes that the reports of all copies of an appliance show.
#pragma once

#include "recovery/copy/copy_resources.h"

namespace tidemark {

// Never returns.
Task<> report_appliance_changes(CopyResources& resources);

}  // namespace tidemark
