// `archive rotate-key`. Every appliance has the new key in its key file before the archive has it, so an interrupted
// rotation leaves at most an unused key.
#pragma once

#include "archive/keyring.h"
#include "control/appliance_context.h"

namespace tidemark::coordinator {

// Adds `key` to the key file of every appliance of the site, all of which must be running.
Task<Status> share_archive_key(ApplianceContext& appliance, archive::Key key, bool is_imported = false);

// Adds the admin operation and its RPC handlers.
void add_key_rotation_handlers(ApplianceContext& appliance);

}  // namespace tidemark::coordinator
