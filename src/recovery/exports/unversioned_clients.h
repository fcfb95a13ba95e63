// Keeps a client that gives no restore generation from writing its cache to a later generation of a failed-over export.
//
// etcd counts each export name's connections of such clients, until they detach. While the count belongs to an earlier
// generation, also of a deleted group, the name is read-only without a generation.
#pragma once

#include <string>

#include "control/control_mirror.h"

namespace tidemark {

// kPermissionDenied if the client may be stale. After another error, the count may be too high.
Task<Status> add_unversioned_client(ControlMirror& mirror, std::string export_name, uint64_t restore_generation,
                                    bool forgets_earlier_clients);
// Call it at most once for each success of add_unversioned_client.
Task<Status> remove_unversioned_client(ControlMirror& mirror, std::string export_name, uint64_t restore_generation);

}  // namespace tidemark
