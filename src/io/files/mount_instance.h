// Tells whether a file system has stayed mounted, in whichever mount namespace a process sees it.
#pragma once

#include <cstdint>

#include "io/files/file_descriptor.h"

namespace tidemark {

// Returns a number that changes within one boot whenever the file system of `descriptor` was unmounted everywhere. It
// is 0 for a file system without a directory in /sys/fs; ext4, XFS and btrfs have one.
uint64_t read_mount_instance(const FileDescriptor& descriptor);

}  // namespace tidemark
