#include "attach/btrfs_conflicts.h"

#include <systemd/sd-device.h>

#include <filesystem>
#include <map>
#include <memory>
#include <thread>

#include "attach/nbd_driver.h"

namespace tidemark::attach {
namespace {

constexpr Duration kProbeTimeout = 60s;
constexpr Duration kProbePollInterval = 100ms;

struct FileSystemMembers {
  std::set<std::string> device_names;
  std::set<std::string> member_uuids;
  bool has_image = false;
  bool has_btrfs_volume = false;  // udev hides the type of an image.
};

std::string get_property(sd_device* device, const char* name) {
  const char* value = nullptr;
  return sd_device_get_property_value(device, name, &value) < 0 ? "" : value;
}

std::optional<DeviceIdentity> find_identity(sd_device* device) {
  if (get_property(device, "DEVTYPE") == "partition" && sd_device_get_parent(device, &device) < 0) return std::nullopt;
  const char* index = nullptr;
  if (sd_device_get_sysnum(device, &index) < 0) return std::nullopt;
  return read_device_identity(std::stoul(index));
}

// udev probes a partition after it has created the links of its disk.
bool awaits_partition_probe() {
  bool has_image = false;
  bool has_unprobed_partition = false;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/sys/class/block", error)) {
    sd_device* device = nullptr;
    if (!entry.path().filename().native().starts_with("nbd") ||
        sd_device_new_from_syspath(&device, entry.path().c_str()) < 0)
      continue;
    const std::unique_ptr<sd_device, decltype(&sd_device_unref)> owner(device, sd_device_unref);
    const std::optional<DeviceIdentity> identity = find_identity(device);
    has_image |= identity && identity->is_test_image;
    has_unprobed_partition |= identity && sd_device_get_is_initialized(device) == 0;
  }
  return has_image && has_unprobed_partition;
}

}  // namespace

std::set<std::string> list_btrfs_conflicts() {
  for (Duration elapsed{}; elapsed < kProbeTimeout && awaits_partition_probe(); elapsed += kProbePollInterval)
    std::this_thread::sleep_for(kProbePollInterval);
  sd_device_enumerator* devices = nullptr;
  if (sd_device_enumerator_new(&devices) < 0) return {};
  const std::unique_ptr<sd_device_enumerator, decltype(&sd_device_enumerator_unref)> owner(devices,
                                                                                           sd_device_enumerator_unref);
  sd_device_enumerator_add_match_subsystem(devices, "block", /*match=*/1);
  sd_device_enumerator_add_match_sysname(devices, "nbd*");
  sd_device_enumerator_add_match_property(devices, "ID_FS_UUID_SUB", "?*");
  std::map<std::string, FileSystemMembers> file_systems;
  for (sd_device* device = sd_device_enumerator_get_device_first(devices); device != nullptr;
       device = sd_device_enumerator_get_device_next(devices)) {
    const std::optional<DeviceIdentity> identity = find_identity(device);
    if (!identity) continue;
    FileSystemMembers& members = file_systems[get_property(device, "ID_FS_UUID")];
    members.device_names.insert(identity->name);
    members.member_uuids.insert(get_property(device, "ID_FS_UUID_SUB"));
    members.has_image |= identity->is_test_image;
    members.has_btrfs_volume |= get_property(device, "ID_FS_TYPE") == "btrfs";
  }
  std::set<std::string> names;
  for (auto& [uuid, members] : file_systems) {
    if (members.has_image && members.has_btrfs_volume && members.member_uuids.size() > 1)
      names.merge(members.device_names);
  }
  return names;
}

}  // namespace tidemark::attach
