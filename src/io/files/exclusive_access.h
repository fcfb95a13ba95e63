// Keeps other programs from writing a file or block device, by the conventions that each kind of program follows.
#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "io/files/file_descriptor.h"

namespace tidemark {

// Returns a path that names the open file, also after a rename.
std::string get_descriptor_path(const FileDescriptor& descriptor);
// Returns the name of a writable loop device that is backed by the file.
std::optional<std::string> find_loop_device(const FileDescriptor& descriptor);

// Opens the file of `descriptor` again, even if its path has changed. `path` is for error messages.
Result<FileDescriptor> reopen_file(const FileDescriptor& descriptor, const std::string& path, int flags);

// Excludes mounts, device-mapper, md and mkfs until the returned descriptor is closed. It takes no flock, because udev
// postpones a device's events while one is held. kFailedPrecondition if the device is in use.
Result<FileDescriptor> claim_block_device(const FileDescriptor& descriptor, const std::string& path);

// Takes an flock until `descriptor` is closed. kFailedPrecondition if the file is locked or backs a loop device.
Status lock_regular_file(const FileDescriptor& descriptor, const std::string& path);

// Locks the file as QEMU locks an image that it writes, until `descriptor` is closed. kFailedPrecondition on a
// conflict.
Status lock_image(const FileDescriptor& descriptor, const std::string& path);

}  // namespace tidemark
