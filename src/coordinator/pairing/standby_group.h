// Creates, deletes and restores the group of one direction on behalf of the other direction or of the source site. Any
// recovery appliance serves these requests.
#pragma once

#include "control/appliance_context.h"

namespace tidemark::coordinator {

void add_standby_group_handlers(ApplianceContext& appliance);

}  // namespace tidemark::coordinator
