#include "attach/block_layers.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>

namespace tidemark::attach {
namespace {

Path find_disk_directory(const Path& directory) {
  std::error_code error;
  const Path path = std::filesystem::canonical(directory, error);
  return std::filesystem::exists(directory / "partition", error) ? path.parent_path() : path;
}

// Adds the device, and those below it through device-mapper, md and loop devices.
void collect_layers(const Path& directory, std::set<Path>& layers) {
  std::error_code error;
  const Path path = std::filesystem::canonical(directory, error);
  if (error || !layers.insert(path).second) return;
  const Path disk_directory = find_disk_directory(path);
  for (const Path& member : list_entries(disk_directory / "slaves")) collect_layers(member, layers);
  std::string backing_path;
  std::getline(std::ifstream(disk_directory / "loop/backing_file"), backing_path);
  struct stat status{};
  if (stat(backing_path.c_str(), &status) != 0) return;
  const dev_t number = S_ISBLK(status.st_mode) ? status.st_rdev : status.st_dev;
  collect_layers(fmt::format("/sys/dev/block/{}:{}", major(number), minor(number)), layers);
}

}  // namespace

std::vector<Path> list_entries(const Path& parent) {
  std::vector<Path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(parent, error), end; entry != end; entry.increment(error))
    paths.push_back(entry->path());
  return paths;
}

std::optional<DeviceIdentity> find_identity(const Path& directory) {
  constexpr std::string_view kPrefix = "nbd";
  const std::string name = find_disk_directory(directory).filename();
  return name.starts_with(kPrefix) ? read_device_identity(std::stoul(name.substr(kPrefix.size()))) : std::nullopt;
}

std::set<Path> list_layers(const Path& directory) {
  std::set<Path> layers;
  collect_layers(directory, layers);
  return layers;
}

std::vector<PartlyAttachedArray> list_partly_attached_arrays() {
  std::vector<PartlyAttachedArray> arrays;
  for (const Path& directory : list_entries(kBlockDirectory)) {
    PartlyAttachedArray array{.kernel_name = directory.filename()};
    if (!array.kernel_name.starts_with("md")) continue;
    for (const Path& member : list_entries(directory / "slaves")) {
      std::set<std::string> names;
      for (const Path& layer : list_layers(member)) {
        if (const auto identity = find_identity(layer)) names.insert(identity->name);
      }
      if (names.empty()) array.other_member_names.insert(member.filename());
      array.device_names.merge(names);
    }
    if (!array.device_names.empty() && !array.other_member_names.empty()) arrays.push_back(std::move(array));
  }
  return arrays;
}

}  // namespace tidemark::attach
