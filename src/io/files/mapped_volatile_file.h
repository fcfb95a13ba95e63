// The VolatileFile of a real process: one shared mapping, so that a write costs no system call.
#pragma once

#include "io/files/file_descriptor.h"
#include "io/files/file_system.h"

namespace tidemark {

// `descriptor` is `path`, open for reading and writing. The first call installs a SIGBUS handler, so that a failed file
// system discards later writes instead of ending the process.
Result<std::unique_ptr<VolatileFile>> map_volatile_file(const std::string& path, const FileDescriptor& descriptor,
                                                        uint64_t size_bytes);

}  // namespace tidemark
