// The read and write paths of a client's connection to a production volume.
#pragma once

#include "nbd/block_device.h"
#include "splitter/host_context.h"

namespace tidemark::splitter {

// Fails if the volume is refused or being restored, or the splitter is stopping.
Result<std::unique_ptr<BlockDevice>> open_volume_export(HostContext& host, LocalVolume& volume);

}  // namespace tidemark::splitter
