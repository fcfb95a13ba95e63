// Finds the test images that Linux would mix with their production volumes.
#pragma once

#include <set>
#include <string>

namespace tidemark::attach {

// Linux has one list of members per btrfs UUID, and a mount replaces an entry of it also for later mounts. Returns the
// names of the attached images and volumes that share a btrfs with several members, as udev has probed them.
std::set<std::string> list_btrfs_conflicts();

}  // namespace tidemark::attach
