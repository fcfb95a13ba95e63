#include "io/files/mount_instance.h"

#include <fmt/format.h>
#include <linux/btrfs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>

#include <filesystem>

#include "io/system/uuid.h"

namespace tidemark {
namespace {

// Returns an empty string if there is none.
std::string find_sysfs_directory(int descriptor) {
  struct statfs file_system{};
  struct stat status{};
  if (fstatfs(descriptor, &file_system) != 0 || fstat(descriptor, &status) != 0) return "";
  if (file_system.f_type == BTRFS_SUPER_MAGIC) {
    btrfs_ioctl_fs_info_args information{};
    if (ioctl(descriptor, BTRFS_IOC_FS_INFO, &information) != 0) return "";
    return "/sys/fs/btrfs/" + format_uuid(information.fsid);
  }
  if (file_system.f_type != EXT4_SUPER_MAGIC && file_system.f_type != XFS_SUPER_MAGIC) return "";
  std::error_code error;
  const std::filesystem::path device = std::filesystem::read_symlink(
      fmt::format("/sys/dev/block/{}:{}", major(status.st_dev), minor(status.st_dev)), error);
  if (error) return "";
  return fmt::format("/sys/fs/{}/{}", file_system.f_type == XFS_SUPER_MAGIC ? "xfs" : "ext4",
                     device.filename().string());
}

}  // namespace

// The kernel creates the directory with the superblock, and sysfs numbers its inodes in sequence. A mount identifier
// would not do, because systemd gives each run of the service a new namespace.
uint64_t read_mount_instance(const FileDescriptor& descriptor) {
  struct stat status{};
  return stat(find_sysfs_directory(descriptor.get()).c_str(), &status) == 0 ? status.st_ino : 0;
}

}  // namespace tidemark
