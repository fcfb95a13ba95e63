#include "config/backing_device.h"

#include <algorithm>
#include <filesystem>

namespace tidemark {

bool is_file_system_link(std::string_view path) {
  return path.starts_with("/dev/disk/by-uuid/") || path.starts_with("/dev/disk/by-label/") ||
         path.starts_with("/dev/disk/by-id/lvm-pv-uuid-");
}

bool is_backing_device(const SplitterConfig& config, const std::string& kernel_name,
                       const std::vector<std::string>& links) {
  const auto is_backed_by_device = [&](const VolumeConfig& volume) {
    std::error_code error;
    return std::filesystem::weakly_canonical(volume.path, error) == "/dev/" + kernel_name ||
           std::ranges::any_of(links, [&](const std::string& link) { return volume.path == "/dev/" + link; });
  };
  return std::ranges::any_of(config.volumes, is_backed_by_device);
}

}  // namespace tidemark
