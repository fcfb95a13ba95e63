// `archive rotate-key`, and the distribution of keys. Every appliance has the new key in its key file before the
// archive has it, and may create archives with it only afterwards. So a refused rotation leaves at most an unused key.
#pragma once

#include "archive/archive.h"
#include "control/appliance_context.h"

namespace tidemark::coordinator {

// Adds the keys of `opened` to the key file of every appliance of the site, all of which must be running.
Task<Status> share_imported_keys(ApplianceContext& appliance, std::string url, archive::Archive opened);
// Adds the keys of the archive at `url` to the key files of the other direction that lack them.
Task<Status> share_keys_with_other_direction(ApplianceContext& appliance, std::string url);

// Adds the admin operation and its RPC handlers.
void add_key_rotation_handlers(ApplianceContext& appliance);

}  // namespace tidemark::coordinator
