#include "config/backing_device.h"

#include <algorithm>
#include <filesystem>

namespace tidemark {

bool is_file_system_link(std::string_view path) {
  return path.starts_with("/dev/disk/by-uuid/") || path.starts_with("/dev/disk/by-label/") ||
         path.starts_with("/dev/disk/by-id/lvm-pv-uuid-");
}

std::optional<std::vector<std::string>> select_backing_links(const SplitterConfig& config,
                                                             const std::string& kernel_name,
                                                             std::vector<std::string> links) {
  const auto is_backed_by_device = [&](const VolumeConfig& volume) {
    std::error_code error;
    return std::filesystem::weakly_canonical(volume.path, error) == "/dev/" + kernel_name ||
           std::ranges::any_of(links, [&](const std::string& link) { return volume.path == "/dev/" + link; });
  };
  if (std::ranges::none_of(config.volumes, is_backed_by_device)) return std::nullopt;
  std::erase_if(links, [](const std::string& link) { return is_file_system_link("/dev/" + link); });
  return links;
}

}  // namespace tidemark
