// How block devices are stacked on attached devices. It reads only /sys, where each `directory` is a block device's.
#pragma once

#include <set>

#include "attach/nbd_driver.h"
#include "io/files/local_files.h"

namespace tidemark::attach {

inline constexpr const char* kBlockDirectory = "/sys/class/block";

// Returns no entries if `parent` has disappeared.
std::vector<Path> list_entries(const Path& parent);

// Returns nullopt unless it is an attached device or a partition of one.
std::optional<DeviceIdentity> find_identity(const Path& directory);

// Returns the device, and those below it through device-mapper, md and loop devices.
std::set<Path> list_layers(const Path& directory);

struct PartlyAttachedArray {
  std::string kernel_name;
  std::set<std::string> device_names;        // In /dev/tidemark.
  std::set<std::string> other_member_names;  // The kernel's.
};

// Returns the md arrays that have members both on attached devices and elsewhere.
std::vector<PartlyAttachedArray> list_partly_attached_arrays();

}  // namespace tidemark::attach
