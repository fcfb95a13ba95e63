// Reads the UUIDs of file systems on devices whose reads can hang.
#pragma once

#include "base/time.h"
#include "io/files/local_files.h"

namespace tidemark::attach {

// Blocks for at most `timeout`, and omits the devices that have not answered by then. The reads run in child
// processes, because a process cannot exit while the kernel waits for its read of a block device.
Result<std::vector<Path>> find_devices_with_uuid(const std::vector<Path>& device_paths, const std::string& uuid,
                                                 Duration timeout);

}  // namespace tidemark::attach
