// The file `cluster-version` of a data directory. No data of the node has a format of a higher version.
#pragma once

#include "io/execution/runtime.h"

namespace tidemark {

// Gives the runtime the version in `directory`, and returns it, or 0 if the file is missing or unreadable. It blocks.
// If the release does not support that version, the error is kInvalidArgument, after which systemd does not restart.
Result<uint16_t> load_version_file(Runtime& runtime, const std::string& directory);

// Stores each message version above `loaded_version`, and then raises the storage version to it. Never returns.
Task<> maintain_version_file(Runtime& runtime, std::string directory, uint16_t loaded_version);

}  // namespace tidemark
