#include "attach/btrfs_conflicts.h"

#include <systemd/sd-device.h>

#include <filesystem>
#include <map>
#include <memory>
#include <thread>

#include "attach/block_layers.h"
#include "attach/uuid_probe.h"

namespace tidemark::attach {
namespace {

constexpr Duration kBtrfsConflictsProbeTimeout = 60s;
constexpr Duration kReadTimeout = 10s;
constexpr Duration kProbePollInterval = 100ms;

using Device = std::unique_ptr<sd_device, decltype(&sd_device_unref)>;

struct FileSystemMembers {
  BtrfsCopies copies;
  std::set<std::string> member_uuids;
  std::set<std::string> production_layer_uuids;
};

// Each `directory` in this file is a block device's in /sys. Returns null if the device has disappeared.
Device open_device(const Path& directory) {
  sd_device* device = nullptr;
  sd_device_new_from_syspath(&device, directory.c_str());
  return {device, sd_device_unref};
}

std::string get_property(const Device& device, const char* name) {
  const char* value = nullptr;
  return !device || sd_device_get_property_value(device.get(), name, &value) < 0 ? "" : value;
}

bool awaits_partition_probe() {
  bool has_image = false;
  bool has_unprobed_partition = false;
  for (const Path& directory : list_entries(kBlockDirectory)) {
    const std::optional<DeviceIdentity> identity = find_identity(directory);
    if (!identity) continue;
    const Device device = open_device(directory);
    has_image |= identity->is_test_image;
    has_unprobed_partition |= device && sd_device_get_is_initialized(device.get()) == 0;
  }
  return has_image && has_unprobed_partition;
}

void add_production_member(BtrfsCopies& copies, const Path& directory) {
  copies.has_production_member = true;
  if (const auto identity = find_identity(directory)) copies.volume_names.insert(identity->name);
}

// udev misses a new file system if mkfs ends while it probes the device.
Status add_unprobed_members(BtrfsCopies& copies, const std::string& uuid, const std::vector<Path>& directories,
                            const ConnectionCheck& is_connected) {
  const auto is_attached = [](const Path& layer) { return find_identity(layer).has_value(); };
  const auto is_unavailable = [&is_connected](const Path& layer) {
    const std::optional<DeviceIdentity> identity = find_identity(layer);
    return identity && !is_connected(identity->name);
  };
  std::vector<Path> device_paths;
  for (const Path& directory : directories) {
    const std::set<Path> layers = list_layers(directory);
    if (std::ranges::any_of(layers, is_attached) && list_lower_images(directory.filename()).empty() &&
        std::ranges::none_of(layers, is_unavailable)) {
      device_paths.push_back("/dev" / directory.filename());
    }
  }
  ASSIGN_OR_RETURN(const std::vector<Path> member_paths, find_devices_with_uuid(device_paths, uuid, kReadTimeout));
  for (const Path& path : member_paths) add_production_member(copies, kBlockDirectory / path.filename());
  return {};
}

void add_member(FileSystemMembers& members, const Path& directory, const Device& device) {
  std::set<std::string> image_names = list_lower_images(directory.filename());
  if (image_names.empty()) {
    if (get_property(device, "ID_FS_TYPE") != "btrfs") return;  // A backing device, or a snapshot of one.
    add_production_member(members.copies, directory);
    for (const Path& layer : list_layers(directory))
      members.production_layer_uuids.insert(get_property(open_device(layer), "ID_FS_UUID"));
  }
  members.copies.image_names.merge(image_names);
  members.member_uuids.insert(get_property(device, "ID_FS_UUID_SUB"));
}

}  // namespace

Result<std::vector<BtrfsCopies>> list_btrfs_copies(const ConnectionCheck& is_connected) {
  std::map<std::string, FileSystemMembers> file_systems;
  std::map<std::string, std::set<std::string>> image_names_by_uuid;
  std::vector<Path> unprobed_directories;
  for (const Path& directory : list_entries(kBlockDirectory)) {
    const Device device = open_device(directory);
    const std::string uuid = get_property(device, "ID_FS_UUID");
    if (uuid.empty()) {
      unprobed_directories.push_back(directory);
      continue;
    }
    if (const auto identity = find_identity(directory); identity && identity->is_test_image)
      image_names_by_uuid[uuid].insert(identity->name);
    if (get_property(device, "ID_FS_TYPE") == "btrfs" || get_property(device, "TIDEMARK_BTRFS") == "1")
      add_member(file_systems[uuid], directory, device);
  }
  std::vector<BtrfsCopies> copies;
  for (auto& [uuid, members] : file_systems) {
    std::set<std::string>& names = members.copies.image_names;
    for (const std::string& layer_uuid : members.production_layer_uuids)
      std::ranges::copy(image_names_by_uuid[layer_uuid], std::inserter(names, names.end()));
    if (names.empty() || members.member_uuids.size() < 2) continue;
    if (!members.copies.has_production_member)
      RETURN_IF_ERROR(add_unprobed_members(members.copies, uuid, unprobed_directories, is_connected));
    copies.push_back(std::move(members.copies));
  }
  return copies;
}

std::set<std::string> list_lower_images(const std::string& kernel_name) {
  std::set<std::string> names;
  for (const Path& layer : list_layers(Path(kBlockDirectory) / kernel_name)) {
    if (const auto identity = find_identity(layer); identity && identity->is_test_image) names.insert(identity->name);
  }
  return names;
}

void wait_for_partition_probes() {
  for (Duration elapsed{}; elapsed < kBtrfsConflictsProbeTimeout && awaits_partition_probe();
       elapsed += kProbePollInterval)
    std::this_thread::sleep_for(kProbePollInterval);
}

}  // namespace tidemark::attach
