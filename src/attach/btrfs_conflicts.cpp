#include "attach/btrfs_conflicts.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <systemd/sd-device.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <memory>
#include <thread>

#include "attach/nbd_driver.h"
#include "io/local_files.h"
#include "io/uuid.h"

namespace tidemark::attach {
namespace {

constexpr Duration kProbeTimeout = 60s;
constexpr Duration kProbePollInterval = 100ms;
constexpr const char* kBlockDirectory = "/sys/class/block";

using Device = std::unique_ptr<sd_device, decltype(&sd_device_unref)>;

struct FileSystemMembers {
  BtrfsCopies copies;
  std::set<std::string> member_uuids;
  std::set<std::string> production_layer_uuids;
};

std::vector<Path> list_entries(const Path& directory) {
  std::vector<Path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end; entry.increment(error))
    paths.push_back(entry->path());
  return paths;
}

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

Path find_disk_directory(const Path& directory) {
  std::error_code error;
  const Path path = std::filesystem::canonical(directory, error);
  return std::filesystem::exists(directory / "partition", error) ? path.parent_path() : path;
}

std::optional<DeviceIdentity> find_identity(const Path& directory) {
  constexpr std::string_view kPrefix = "nbd";
  const std::string name = find_disk_directory(directory).filename();
  return name.starts_with(kPrefix) ? read_device_identity(std::stoul(name.substr(kPrefix.size()))) : std::nullopt;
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

std::set<Path> list_layers(const Path& directory) {
  std::set<Path> layers;
  collect_layers(directory, layers);
  return layers;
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

// Returns an empty string unless the device has a btrfs superblock.
std::string read_btrfs_uuid(const Path& directory) {
  constexpr std::streamoff kSuperblockOffset = 65536;
  constexpr size_t kUuidOffset = 32;
  constexpr size_t kMagicOffset = 64;
  constexpr std::string_view kMagic = "_BHRfS_M";
  std::string bytes(kMagicOffset + kMagic.size(), '\0');
  std::ifstream("/dev" / directory.filename()).seekg(kSuperblockOffset).read(bytes.data(), std::ssize(bytes));
  return bytes.ends_with(kMagic) ? format_uuid(to_bytes(bytes).subspan(kUuidOffset)) : "";
}

void add_production_member(BtrfsCopies& copies, const Path& directory) {
  copies.has_production_member = true;
  if (const auto identity = find_identity(directory)) copies.volume_names.insert(identity->name);
}

// udev misses a new file system if mkfs ends while it probes the device.
void add_unprobed_members(BtrfsCopies& copies, const std::string& uuid, const std::vector<Path>& directories,
                          const ConnectionCheck& is_connected) {
  const auto is_attached = [](const Path& layer) { return find_identity(layer).has_value(); };
  const auto is_unavailable = [&is_connected](const Path& layer) {
    const std::optional<DeviceIdentity> identity = find_identity(layer);
    return identity && !is_connected(identity->name);
  };
  for (const Path& directory : directories) {
    if (std::ranges::none_of(list_layers(directory), is_attached) || !list_lower_images(directory.filename()).empty() ||
        std::ranges::any_of(list_layers(directory), is_unavailable) || read_btrfs_uuid(directory) != uuid) {
      continue;
    }
    add_production_member(copies, directory);
  }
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

std::vector<BtrfsCopies> list_btrfs_copies(const ConnectionCheck& is_connected) {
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
      add_unprobed_members(members.copies, uuid, unprobed_directories, is_connected);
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
  for (Duration elapsed{}; elapsed < kProbeTimeout && awaits_partition_probe(); elapsed += kProbePollInterval)
    std::this_thread::sleep_for(kProbePollInterval);
}

}  // namespace tidemark::attach
