// Finds the valid certificates that allow more than the inventory now does, and keeps their holders revoked.
#pragma once

#include "deployment/inventory.h"
#include "io/files/local_files.h"

namespace tidemark::deployment {

// Revokes those whose holder has lost a role or a group. A holder that is missing from the inventory only
// gets a warning, because a revocation cannot be undone and would stop a running splitter. Returns the warnings.
Result<std::vector<std::string>> revoke_withdrawn_rights(const Inventory& inventory, const Path& output_directory,
                                                         const Path& authority_directory);

// Copies the authority's revocation list into each generated directory whose own certificate it revokes, where it
// outlasts a replacement of the authority. It searches the deployments that contain either argument, if any.
Status record_revocations(const Path& authority_directory, const Path& certificate_path);

}  // namespace tidemark::deployment
