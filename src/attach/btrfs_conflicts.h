// Finds the test images that Linux would mix with their production volumes, or with each other.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"

namespace tidemark::attach {

// A btrfs with several members, and its copies. Linux has one list of members per btrfs UUID, and a mount replaces an
// entry of it also for later mounts. The names are those of attached devices.
struct BtrfsCopies {
  std::set<std::string> image_names;
  std::set<std::string> volume_names;  // Only those that are members themselves, or whose partitions are.
  bool has_production_member = false;
};

using ConnectionCheck = std::function<bool(const std::string& name)>;

// Returns those with a copy on a test image, through any layers, as udev has probed them. That includes an image whose
// layers are inactive, if it has the UUID of a layer below a production member. It reads only from devices for which
// `is_connected` returns true, and ignores those that do not answer within a timeout.
Result<std::vector<BtrfsCopies>> list_btrfs_copies(const ConnectionCheck& is_connected);

// Returns the names of the test images below the block device `kernel_name`.
std::set<std::string> list_lower_images(const std::string& kernel_name);

// udev probes a partition after it has created the links of its disk. Returns at once if no image is attached.
void wait_for_partition_probes();

}  // namespace tidemark::attach
